"""Executor processes: forks them, exchanges frames with them, and notices when they end."""

import asyncio
import logging
import os
import platform
import signal
import socket
import sys
import time
from collections.abc import Callable, Container
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from msgspec import json, msgpack
from msgspec.structs import replace

from reorder.confinement.filters import is_confinement_available
from reorder.executor.dispatch_level import get_dispatch_level, make_level_environment
from reorder.executor.messages import (
    FORGET_PEERS_FRAME,
    FRAME_HEADER,
    STACK_SIGNAL,
    TRIM_HEAP_FRAME,
    ExecutorConfig,
    TaskRequest,
    TaskResult,
    TaskStatus,
)
from reorder.executor.output_files import OutputFiles, read_file_end, remove_runtime_frames
from reorder.executor.result_frames import ResultFrameReader
from reorder.executor.worker import run_executor
from reorder.linux import create_memory_file, read_cpu_seconds
from reorder.node.descendants import assign_process_tag, kill_tagged_processes
from reorder.node.effect_fence import EffectFence
from reorder.node.forking import MAX_STOPPED_CHECKS, fork_child, is_child_stopped
from reorder.node.relay_pool import RelayPool
from reorder.primitives.execution import (
    CURRENT_TILE,
    KEYS_REQUESTED,
    PROGRESS_BYTES,
    STOP_REQUESTED,
    map_progress,
)
from reorder.protocol.dispatch_level import DispatchLevel

EXECUTOR_OOM_SCORE = 1000
"""The maximum, because a process without privileges may only raise its score."""
MIN_DESCRIBED_TILE_SECONDS = 0.25
STACK_POLL_SECONDS = 0.001
MAX_STACK_POLLS = 50
_RESEND_STATUSES = (TaskStatus.STALE_EXECUTOR, TaskStatus.NETWORK_REQUIRED)

_encode_request = msgpack.Encoder().encode
_logger = logging.getLogger(__name__)


def _raise_oom_score() -> None:
    """If the host runs out of memory, the kernel must kill this child, and not the node with its blocks."""
    Path("/proc/self/oom_score_adj").write_text(str(EXECUTOR_OOM_SCORE))


class RunningTile(NamedTuple):
    slot: int
    tile: int
    seconds: float
    stack: str
    """Innermost call first, as faulthandler formats it."""


class _Executor:
    def __init__(self, slot: int, config: ExecutorConfig, connection: socket.socket) -> None:
        self.slot = slot
        self.side_effects = not config.is_confined
        self.connection = connection
        self.relay = config.relay
        self.pid = 0
        self.process_tag: int | None = None
        """Of its latest unconfined task."""
        self.progress = map_progress(config.progress)
        self.output_files = config.output_files
        self.is_outdated = False
        """It runs no further task, because of its dispatch level or of the state that a task left."""
        self.sampled_tile = -1
        self.tile_start_time = 0.0
        self.request: TaskRequest | None = None
        self.held_frame: bytes | None = None
        """The encoded request, while a task with side effects waits for the node's lease."""
        self.results = ResultFrameReader(connection)
        self.unsent = memoryview(b"")
        self.stopped_count = 0
        self.is_killed = False
        self.digests: set[bytes] = set()
        self.stage_bytes = b""
        self.squashed_sequence: int | None = None
        self.has_free_heap = False
        """It has run a task since the last TRIM_HEAP_FRAME."""


class ExecutorPool:
    """Each slot has a confined process and, from its first task with side effects, an unconfined one."""

    def __init__(
        self,
        arena_descriptors: list[int],
        heap_bytes: int,
        on_result: Callable[[int, TaskResult], None],
        on_exit: Callable[[int, int, int], None],
        relay_count: int = 1,
        spare_slots: Container[int] = (),
    ) -> None:
        """An executor keeps heap_bytes of free memory between stages, or none in one of spare_slots."""
        self._spare_slots = spare_slots
        self._loop = asyncio.get_running_loop()
        self._arena_descriptors = arena_descriptors
        self._heap_bytes = heap_bytes
        self._on_result = on_result
        self._on_exit = on_exit
        self._executors: dict[tuple[int, bool], _Executor] = {}
        self._unreaped: list[_Executor] = []
        self._busy: dict[int, _Executor] = {}
        self._crash_outputs: dict[int, str] = {}
        self._fence = EffectFence(fork_child)
        self._relays = RelayPool(relay_count, _raise_oom_score)
        self._epoch = 0
        self._dispatch_level = get_dispatch_level()
        self._environment: dict[str, str] | None = None
        # Executors need the cached results of these two, each of which costs a subprocess.
        platform.processor()
        is_confinement_available()
        # uvloop's add_signal_handler refuses SIGCHLD, and pidfd_open needs Linux 5.3.
        signal.signal(signal.SIGCHLD, lambda *_: self._loop.call_soon_threadsafe(self._reap_executors))
        signal.siginterrupt(signal.SIGCHLD, False)

    def get_pids(self) -> list[int]:
        return [*(executor.pid for executor in self._executors.values()), *self._relays.get_pids()]

    def start_executor(self, slot: int, side_effects: bool = False) -> _Executor:
        node_end, executor_end = socket.socketpair()
        config = ExecutorConfig(
            executor_end.fileno(),
            self._arena_descriptors,
            create_memory_file("reorder-progress"),
            OutputFiles.create(),
            not side_effects,
            0 if slot in self._spare_slots else self._heap_bytes,
            self._relays.get_descriptor(slot),
        )
        os.ftruncate(config.progress, PROGRESS_BYTES)
        executor = _Executor(slot, config, node_end)
        executor.pid = fork_child(lambda: self._enter_executor(config), config.descriptors)
        if side_effects:  # The processes that its tasks start inherit the group, and are killed with it.
            with suppress(PermissionError):  # It has set the group itself, and started a new interpreter.
                os.setpgid(executor.pid, executor.pid)
        executor_end.close()
        os.close(config.progress)
        node_end.setblocking(False)
        self._executors[slot, side_effects] = executor
        self._unreaped.append(executor)
        self._loop.add_reader(node_end.fileno(), self._receive_result, executor)
        return executor

    def _enter_executor(self, config: ExecutorConfig) -> None:
        if not config.is_confined:
            os.setpgid(0, 0)
        _raise_oom_score()
        if self._environment is None:
            run_executor(config)
            return
        for descriptor in config.descriptors:
            os.set_inheritable(descriptor, True)
        arguments = [sys.executable, "-P", "-m", "reorder.executor", json.encode(config).decode()]
        os.execve(sys.executable, arguments, self._environment | {"PYTHONPATH": os.pathsep.join(sys.path)})

    def set_dispatch_level(self, level: DispatchLevel | None) -> None:
        """Run all later tasks at level. NumPy selects its kernels on import, so that takes new executors."""
        if level is not None and level != self._dispatch_level:
            _logger.info("Executors now use the cluster's %s", level)
            self._dispatch_level, self._environment = level, make_level_environment(level)
            for executor in self._executors.values():
                executor.is_outdated = True

    def _get_executor(self, slot: int, side_effects: bool) -> _Executor:
        executor = self._executors.get((slot, side_effects))
        if executor is not None and not executor.is_outdated:
            return executor
        if executor is not None:
            self._kill_executor(executor)
        return self.start_executor(slot, side_effects)

    def start_task(self, slot: int, request: TaskRequest) -> None:
        executor = self._get_executor(slot, request.side_effects or request.writes_scratch)
        progress = executor.progress
        progress[CURRENT_TILE], progress[STOP_REQUESTED], progress[KEYS_REQUESTED] = -1, 0, 0
        self._send_task(executor, request)

    def _send_task(self, executor: _Executor, request: TaskRequest) -> None:
        self._busy[executor.slot], executor.request, executor.sampled_tile = executor, request, -1
        executor.has_free_heap = True
        other = self._executors.get((executor.slot, not executor.side_effects))
        if other is not None and other.has_free_heap:
            other.has_free_heap = False
            self._send_frame(other, TRIM_HEAP_FRAME)
        if request.payloads:
            payloads = {
                key: None if key in executor.digests else data for key, data in request.payloads.items()
            }
            executor.digests = set(payloads)
            request = replace(request, payloads=payloads)
        if request.stage == executor.stage_bytes:
            request = replace(request, stage=b"")
        else:
            executor.stage_bytes = request.stage
        if executor.squashed_sequence is not None:
            request = replace(request, squashed_sequence=executor.squashed_sequence)
            executor.squashed_sequence = None
        frame = _encode_request(request)
        self._release_frame(executor, FRAME_HEADER.pack(len(frame)) + frame, request.side_effects)

    def _release_frame(self, executor: _Executor, frame: bytes, side_effects: bool) -> None:
        is_held = False
        if side_effects:
            executor.process_tag = assign_process_tag(executor.pid)
            is_held = not self._fence.protect_process(executor.pid, executor.process_tag)
        executor.held_frame = frame if is_held else None
        if not is_held:
            self._send_frame(executor, frame)

    def set_lease(self, epoch: int, deadline: float) -> None:
        """Let tasks with side effects run until deadline, and start those of epoch that wait for it."""
        self._epoch = epoch
        self._fence.set_deadline(deadline)
        for executor in self._busy.values():
            if executor.held_frame is not None and not executor.is_killed:
                if self._is_task_current(executor):
                    self._release_frame(executor, executor.held_frame, side_effects=True)
                else:
                    self.kill_task(executor.slot)

    def _is_task_current(self, executor: _Executor) -> bool:
        request = executor.request
        return request is not None and request.epoch >= self._epoch and not executor.progress[STOP_REQUESTED]

    def report_squash(self, sequence: int) -> None:
        """Tell each executor, with its next task, that the launches from sequence on have been discarded."""
        for executor in self._executors.values():
            if executor.squashed_sequence is None or sequence < executor.squashed_sequence:
                executor.squashed_sequence = sequence

    def forget_peers(self) -> None:
        for executor in self._executors.values():
            self._send_frame(executor, FORGET_PEERS_FRAME)

    def _send_frame(self, executor: _Executor, frame: bytes) -> None:
        executor.unsent = memoryview(bytes(executor.unsent) + frame)
        self._send_request(executor)
        if executor.unsent:
            self._loop.add_writer(executor.connection.fileno(), self._continue_request, executor)

    def _send_request(self, executor: _Executor) -> None:
        try:
            executor.unsent = executor.unsent[executor.connection.send(executor.unsent) :]
        except BlockingIOError:
            pass
        except ConnectionError:
            executor.unsent = memoryview(b"")

    def _continue_request(self, executor: _Executor) -> None:
        self._send_request(executor)
        if not executor.unsent:
            self._loop.remove_writer(executor.connection.fileno())

    def stop_task(self, slot: int) -> None:
        self._busy[slot].progress[STOP_REQUESTED] = 1

    def request_keys(self, slot: int) -> None:
        """Have the running task return its input_keys."""
        self._busy[slot].progress[KEYS_REQUESTED] = 1

    def kill_stopped_executors(self) -> None:
        """Kill each busy executor that a signal has kept stopped for MAX_STOPPED_CHECKS calls."""
        self._sample_tiles()
        for executor in self._busy.values():
            executor.stopped_count = executor.stopped_count + 1 if is_child_stopped(executor.pid) else 0
            if executor.stopped_count == MAX_STOPPED_CHECKS:
                self._kill_executor(executor)

    def _sample_tiles(self) -> None:
        for executor in self._busy.values():
            if (tile := executor.progress[CURRENT_TILE]) != executor.sampled_tile:
                executor.sampled_tile, executor.tile_start_time = tile, time.monotonic()

    def describe_longest_tile(self) -> RunningTile | None:
        """Return the tile that has run longest, unless all are short. Blocks until its stack is written.

        The signal can interrupt a system call of compiled code, so call this only before cancelling tasks.
        """
        self._sample_tiles()
        executors = [item for item in self._busy.values() if item.sampled_tile >= 0]
        executor = min(executors, key=lambda item: item.tile_start_time, default=None)
        if executor is None or time.monotonic() - executor.tile_start_time < MIN_DESCRIBED_TILE_SECONDS:
            return None
        os.kill(executor.pid, STACK_SIGNAL)
        stack = ""
        for _ in range(MAX_STACK_POLLS):
            time.sleep(STACK_POLL_SECONDS)
            previous_stack, stack = stack, read_file_end(executor.output_files.stack)
            if stack and stack == previous_stack:
                break
        os.ftruncate(executor.output_files.stack, 0)
        seconds = time.monotonic() - executor.tile_start_time
        return RunningTile(executor.slot, executor.sampled_tile, seconds, remove_runtime_frames(stack))

    def kill_task(self, slot: int) -> None:
        self._busy[slot].is_killed = True
        self._kill_executor(self._busy[slot])

    def end_unconfined_executor(self, slot: int) -> None:
        if (executor := self._executors.get((slot, True))) is not None and executor.request is None:
            executor.is_outdated = True
            self._kill_executor(executor)

    def _kill_executor(self, executor: _Executor) -> None:
        """If it runs a task, kill the processes that tasks have started too."""
        self._loop.remove_reader(executor.connection.fileno())
        kills_group = executor.side_effects and executor.request is not None
        (os.killpg if kills_group else os.kill)(executor.pid, signal.SIGKILL)
        if executor.process_tag and executor.request is not None and executor.request.side_effects:
            kill_tagged_processes({executor.process_tag})

    def get_current_tile(self, slot: int) -> int:
        return self._busy[slot].progress[CURRENT_TILE]

    def get_cpu_seconds(self, slot: int) -> float:
        return read_cpu_seconds(self._busy[slot].pid)

    def get_crash_output(self, slot: int) -> str:
        """Return the text and the Python stack of the tile during which the slot's executor last ended."""
        return self._crash_outputs.get(slot, "")

    def _receive_result(self, executor: _Executor) -> None:
        try:
            if (result := executor.results.receive_result()) is None:
                return
        except ConnectionError:
            self._kill_executor(executor)
            return
        request, executor.request = executor.request, None
        executor.is_outdated |= self._fence.release_process(executor.pid)
        if request is not None and result.status in _RESEND_STATUSES:
            executor.is_outdated |= result.status == TaskStatus.STALE_EXECUTOR
            needs_network = result.status == TaskStatus.NETWORK_REQUIRED
            successor = self._get_executor(executor.slot, executor.side_effects or needs_network)
            successor.progress[:] = executor.progress
            self._send_task(
                successor, replace(request, import_settings=result.detail or request.import_settings)
            )
        else:
            del self._busy[executor.slot]
            self._on_result(executor.slot, result)

    def _reap_executors(self) -> None:
        ended_relays = self._relays.reap_relays()
        for executor in self._executors.values() if ended_relays else ():
            executor.is_outdated |= executor.relay in ended_relays
        for executor in list(self._unreaped):
            if os.waitid(os.P_PID, executor.pid, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                self._kill_executor(executor)  # Until it is reaped, the id of its group cannot be reused.
                self._handle_exit(executor, os.waitstatus_to_exitcode(os.waitpid(executor.pid, 0)[1]))

    def _handle_exit(self, executor: _Executor, exit_code: int) -> None:
        slot, tile = executor.slot, executor.progress[CURRENT_TILE]
        output = executor.output_files.read_tile_output(executor.progress)
        self._unreaped.remove(executor)
        self._loop.remove_reader(executor.connection.fileno())
        self._loop.remove_writer(executor.connection.fileno())
        executor.connection.close()
        for descriptor in executor.output_files:
            os.close(descriptor)
        if self._executors.get((slot, executor.side_effects)) is executor:
            del self._executors[slot, executor.side_effects]
        if self._fence.release_process(executor.pid) and not executor.is_killed:
            _logger.warning("Executor pid=%d was killed because the node's lease expired", executor.pid)
            executor.is_killed = True
            if executor.request is not None and self._is_task_current(executor):
                self.start_task(slot, executor.request)
        if self._busy.get(slot) is executor:
            del self._busy[slot]
            self._crash_outputs[slot] = remove_runtime_frames(output)
            if not executor.is_killed and exit_code != -signal.SIGSYS:
                _logger.warning(
                    "Executor pid=%d crashed: exit_code=%d, tile=%d", executor.pid, exit_code, tile
                )
            self._on_exit(slot, exit_code, tile)

    def close(self) -> None:
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        self._fence.close()
        self._relays.close()
        for executor in self._unreaped:
            self._kill_executor(executor)
        while self._unreaped:
            os.waitpid(self._unreaped.pop().pid, 0)
