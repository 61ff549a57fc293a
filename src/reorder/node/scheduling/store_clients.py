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


class StoreClients:
    """The processes of each kind take at most the share beside the arena, or there is only one of them."""

    def __init__(self, arena_bytes: int) -> None:
        self.nbytes = 0
        self._max_slot_count = max(1, compute_share_bytes(arena_bytes) // CLIENT_PROCESS_BYTES)
        self._relay_count = compute_relay_count(arena_bytes)
        self._slots: dict[_Process, set[int]] = {process: set() for process in _Process}
        self._use_times: dict[int, float] = {}
        """By slot with an UNCONFINED_EXECUTOR: the first tick after its last task has started or run."""
        self._is_relayed_task_delayed = False
        """Since the last tick, a task that needs no such executor has lacked memory."""
        self._processes: dict[int, _Process | None] = {}
        """By hash of an encoded stage, so that its expressions are traversed once and are not retained."""

    def filter_slots(self, task: Task, idle_slots: Collection[int]) -> Collection[int]:
        """Return those of idle_slots in which task may run, in their order."""
        process = self._get_process(task)
        if (
            process is None
            or process is _Process.SHARED_RELAY
            or len(self._slots[process]) < self._max_slot_count
        ):
            return idle_slots
        return [slot for slot in idle_slots if slot in self._slots[process]]

    def makes_requests(self, task: Task) -> bool:
        """Return whether the executor of task itself talks to an object store."""
        return self._get_process(task) is _Process.UNCONFINED_EXECUTOR

    def record_slot(self, task: Task, slot: int) -> None:
        if (process := self._get_process(task)) is _Process.SHARED_RELAY:
            slot %= self._relay_count
        elif process is _Process.UNCONFINED_EXECUTOR:
            self._use_times.pop(slot, None)
        if process is not None and slot not in self._slots[process]:
            self._slots[process].add(slot)
            self.nbytes += RELAY_PROCESS_BYTES if process is _Process.SHARED_RELAY else CLIENT_PROCESS_BYTES

    def record_shortage(self, task: Task) -> None:
        if self._slots[_Process.UNCONFINED_EXECUTOR]:
            self._is_relayed_task_delayed |= self._get_process(task) not in (
                None,
                _Process.UNCONFINED_EXECUTOR,
            )

    def end_idle_executors(self, running: Mapping[int, Task], now: float) -> list[EndUnconfinedExecutor]:
        """Give the memory of the executors that have read an archive to the tasks that use scratch."""
        slots, actions = self._slots[_Process.UNCONFINED_EXECUTOR], []
        for slot in list(slots):
            if slot in running and self._get_process(running[slot]) is not _Process.SHARED_RELAY:
                self._use_times[slot] = now
            idle_seconds = now - self._use_times.setdefault(slot, now)
            if self._is_relayed_task_delayed and idle_seconds >= IDLE_CLIENT_SECONDS:
                slots.remove(slot)
                self.nbytes -= CLIENT_PROCESS_BYTES
                actions.append(EndUnconfinedExecutor(slot))
        self._is_relayed_task_delayed = False
        return actions

    def _get_process(self, task: Task) -> _Process | None:
        launch, stage_index = task.launch, task.key[1]
        if (key := hash(launch.get_stage_bytes(stage_index))) not in self._processes:
            if len(self._processes) >= MAX_KNOWN_STAGES:
                self._processes.clear()
            self._processes[key] = _find_process(launch.descriptor.stages[stage_index], launch.payloads)
        process = self._processes[key]
        is_relayed = process in (_Process.SCRATCH_READER, _Process.SCRATCH_WRITER)
        has_setups = launch.descriptor.environments[stage_index].setups
        return _Process.SHARED_RELAY if is_relayed and not has_setups else process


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
