"""Limits and counts the processes that load the client library of an object store, and then keep it."""

from collections.abc import Collection, Mapping
from enum import Enum, auto

from reorder.node.config import (
    CLIENT_PROCESS_BYTES,
    RELAY_PROCESS_BYTES,
    compute_relay_count,
    compute_share_bytes,
)
from reorder.node.scheduling.actions import EndUnconfinedExecutor
from reorder.node.scheduling.task import Task
from reorder.primitives.expressions import Source, iterate_leaves
from reorder.primitives.payload import Payload
from reorder.primitives.stage import Stage

CLIENT_LIBRARIES = (b"s3fs", b"gcsfs", b"adlfs")
"""The pickle of a source or a sink names the library that loading it imports."""
RELAYED_WRITER_BYTES = 32 << 20
MAX_KNOWN_STAGES = 1024
IDLE_CLIENT_SECONDS = 2.0
"""After this long, an unconfined executor may end. A new one takes about a second to import the library."""


class _Process(Enum):
    """What a slot keeps beside its confined executor, once it has run a task that needs it."""

    UNCONFINED_EXECUTOR = auto()
    SCRATCH_READER = auto()
    SCRATCH_WRITER = auto()
    SHARED_RELAY = auto()
    """Replaces the last two, unless the launch has setups. See node.relay_pool."""
    RELAYED_WRITER = auto()
    """Uses SHARED_RELAY, and so has only the codecs."""


_SHARED_BYTES = {_Process.SHARED_RELAY: RELAY_PROCESS_BYTES, _Process.RELAYED_WRITER: RELAYED_WRITER_BYTES}
"""Any number of slots may use these."""
_RELAYED_PROCESSES = {
    _Process.SCRATCH_READER: _Process.SHARED_RELAY,
    _Process.SCRATCH_WRITER: _Process.RELAYED_WRITER,
}


class StoreClients:
    """The processes of each kind take at most the share beside the arena, or there is only one of them.

    While scratch is in use the arena has few blocks, so further unconfined executors start if memory is free.
    """

    def __init__(self, arena_bytes: int) -> None:
        self.nbytes = 0
        self._max_slot_count = max(1, compute_share_bytes(arena_bytes) // CLIENT_PROCESS_BYTES)
        self._relay_count = compute_relay_count(arena_bytes)
        self._slots: dict[_Process, set[int]] = {process: set() for process in _Process}
        self._use_times: dict[tuple[_Process, int], float] = {}
        """By kind and slot: the first tick after the last task of that process has started or run."""
        self._delayed_processes: set[_Process | None] = set()
        """Of the tasks that have lacked memory since the last tick."""
        self._processes: dict[int, _Process | None] = {}
        """By hash of an encoded stage, so that its expressions are traversed once and are not retained."""

    @property
    def writer_count(self) -> int:
        return len(self._slots[_Process.RELAYED_WRITER]) + len(self._slots[_Process.SCRATCH_WRITER])

    def _is_at_limit(self, process: _Process) -> bool:
        return process not in _SHARED_BYTES and len(self._slots[process]) >= self._max_slot_count

    def _may_exceed_limit(self, process: _Process | None) -> bool:
        return process is _Process.UNCONFINED_EXECUTOR and bool(self._slots[_Process.SHARED_RELAY])

    def filter_slots(self, task: Task, idle_slots: Collection[int]) -> Collection[int]:
        """Return those of idle_slots in which task may run, in their order."""
        if (process := self._get_process(task)) is None or not self._is_at_limit(process):
            return idle_slots
        slots = [slot for slot in idle_slots if slot in self._slots[process]]
        return slots or (idle_slots if self._may_exceed_limit(process) else [])

    def get_start_bytes(self, task: Task, running: Collection[Task]) -> int:
        """Return the memory of a process beyond the limit, if task would start one beside running."""
        process = _Process.UNCONFINED_EXECUTOR
        if not (self._may_exceed_limit(process) and self._is_at_limit(process) and self.makes_requests(task)):
            return 0
        return CLIENT_PROCESS_BYTES * (self._slots[process] <= {item.attempt.slot for item in running})

    def makes_requests(self, task: Task) -> bool:
        """Return whether the executor of task itself talks to an object store."""
        return self._get_process(task) is _Process.UNCONFINED_EXECUTOR

    def record_slot(self, task: Task, slot: int) -> None:
        if (process := self._get_process(task)) in _SHARED_BYTES:
            self._add_process(_Process.SHARED_RELAY, slot % self._relay_count)
        if process is not None and process is not _Process.SHARED_RELAY:
            self._add_process(process, slot)
            self._use_times.pop((process, slot), None)

    def _add_process(self, process: _Process, slot: int) -> None:
        if slot not in self._slots[process]:
            self._slots[process].add(slot)
            self.nbytes += _SHARED_BYTES.get(process, CLIENT_PROCESS_BYTES)

    def record_shortage(self, task: Task) -> None:
        if self.nbytes:
            self._delayed_processes.add(self._get_process(task))

    def end_idle_executors(self, running: Mapping[int, Task], now: float) -> list[EndUnconfinedExecutor]:
        """End those beyond the limit, and those whose memory another kind of task of a store lacks."""
        actions = []
        for process in (_Process.UNCONFINED_EXECUTOR, _Process.RELAYED_WRITER):
            slots, is_memory_needed = self._slots[process], bool(self._delayed_processes - {None, process})
            for slot in list(slots):
                if slot in running and self._get_process(running[slot]) is not _Process.SHARED_RELAY:
                    self._use_times[process, slot] = now
                is_idle = now - self._use_times.setdefault((process, slot), now) >= IDLE_CLIENT_SECONDS
                is_excess = self._may_exceed_limit(process) and len(slots) > self._max_slot_count
                if is_idle and (is_memory_needed or is_excess):
                    slots.remove(slot)
                    self.nbytes -= _SHARED_BYTES.get(process, CLIENT_PROCESS_BYTES)
                    actions.append(EndUnconfinedExecutor(slot))
        self._delayed_processes.clear()
        return actions

    def _get_process(self, task: Task) -> _Process | None:
        launch, stage_index = task.launch, task.key[1]
        if (key := hash(launch.get_stage_bytes(stage_index))) not in self._processes:
            if len(self._processes) >= MAX_KNOWN_STAGES:
                self._processes.clear()
            self._processes[key] = _find_process(launch.descriptor.stages[stage_index], launch.payloads)
        process = self._processes[key]
        if process is None or launch.descriptor.environments[stage_index].setups:
            return process
        return _RELAYED_PROCESSES.get(process, process)


def _find_process(stage: Stage, payloads: dict[bytes, bytes | None]) -> _Process | None:
    def needs_client(payload: Payload) -> bool:
        data = payloads.get(payload.data) or payload.data
        return any(name in data for name in CLIENT_LIBRARIES)

    if stage.kernel is not None and not stage.per_tile and needs_client(stage.kernel):
        return _Process.SCRATCH_WRITER if stage.writes_scratch else _Process.UNCONFINED_EXECUTOR
    leaves = (leaf for operand in stage.operands for leaf in iterate_leaves(operand.expression))
    sources = {leaf.source.data: leaf for leaf in leaves if type(leaf) is Source}
    if not (remote_sources := [leaf for leaf in sources.values() if needs_client(leaf.source)]):
        return None
    if stage.writes_scratch:
        return _Process.SCRATCH_WRITER
    is_relayed = all(leaf.scratch_name for leaf in remote_sources)
    return _Process.SCRATCH_READER if is_relayed else _Process.UNCONFINED_EXECUTOR
