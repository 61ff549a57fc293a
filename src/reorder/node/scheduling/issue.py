"""Gives ready tasks to executors, oldest first. It outlives epochs, as the executors do."""

import signal
from heapq import heappop, heappush
from typing import Protocol

from reorder.executor.messages import InputPart, TaskRequest, TaskResult, TaskStatus
from reorder.node.context import EpochContext
from reorder.node.scheduling.task import BlockTask, Executors
from reorder.node.transfer.fetch import Transfer
from reorder.node.transfer.supply import BlockSupply
from reorder.protocol.messages import FaultKind, Location
from reorder.protocol.version import BlockKey, Version
from reorder.storage.interface import StorageFullError

MAX_ATTEMPTS = 3
USER_KILL_DELAY = 0.04
"""Seconds that a squashed task may stay in one tile. A new executor has to fault in all its memory again."""
BUILTIN_KILL_DELAY = 0.4
"""The same for a built-in kernel, which cannot stop between tiles but whose work is bounded."""
PREEMPTION_DELAY = 0.5
"""Seconds that a ready task waits for a core that a younger task holds."""


class TaskOwner(Protocol):
    """The scheduler of the epoch that a task belongs to."""

    context: EpochContext
    supply: BlockSupply

    def require_local_block(self, task: BlockTask, key: BlockKey, version: Version) -> None: ...

    def complete_task(self, task: BlockTask, outputs: list[tuple[str, str]]) -> None: ...

    def fail_task(self, task: BlockTask, kind: FaultKind, detail: bytes, tile: int | None = None) -> None: ...

    def cancel_task(self, task: BlockTask) -> None: ...

    def release_task(self, task: BlockTask, corrupt_transfer: Transfer | None = None) -> None: ...

    def release_buffers(self, task: BlockTask) -> None: ...


class IssueQueue:
    def __init__(self, executors: Executors, slot_count: int) -> None:
        self._executors = executors
        self._slot_count = slot_count
        self._idle_slots = dict.fromkeys(range(slot_count))
        self._ready: list[tuple[BlockTask, TaskOwner]] = []
        self._running: dict[int, tuple[BlockTask, TaskOwner]] = {}
        self.finished_count = 0

    @property
    def running_count(self) -> int:
        return len(self._running)

    def add_task(self, task: BlockTask, owner: TaskOwner) -> None:
        task.deadline = None
        heappush(self._ready, (task, owner))

    def stop_task(self, slot: int) -> None:
        self._executors.stop_task(slot)

    def issue_tasks(self) -> None:
        while self._ready and self._idle_slots:
            task, owner = heappop(self._ready)
            if task.is_cancelled or (request := self._build_request(task, owner)) is None:
                continue
            # The executor that last ran this shard probably has its blocks in cache and in its page table.
            slot = task.shard % self._slot_count
            if slot not in self._idle_slots:
                slot = next(reversed(self._idle_slots))
            del self._idle_slots[slot]
            task.slot, task.deadline, task.is_killed = slot, None, False
            self._running[slot] = (task, owner)
            self._executors.start_task(slot, request)

    def _build_request(self, task: BlockTask, owner: TaskOwner) -> TaskRequest | None:
        store, launch = owner.context.store, task.launch
        inputs = []
        for key, version in task.local_blocks.items():
            if (buffer := store.acquire(key)) is None:
                # Corrupt, and a new epoch is on its way; or freed under a prediction that cannot be adopted.
                owner.release_buffers(task)
                owner.require_local_block(task, key, version)
                return None
            task.input_buffers.append(buffer)
            inputs.append(
                InputPart(key, version.dtype_code, version.get_block_region(key[1]), buffer.location)
            )
        for transfer in task.transfers:
            version = transfer.version
            region = version.get_block_region(transfer.key[1]) if transfer.is_lease else transfer.region
            inputs.append(InputPart(transfer.key, version.dtype_code, region, transfer.source or b""))
        try:
            for output in task.stage.outputs:
                nbytes = output.version.get_region_nbytes(output.version.get_block_region(task.block))
                task.output_buffers.append(store.allocate(nbytes))
        except StorageFullError as error:
            owner.fail_task(
                task, FaultKind.STORAGE_FULL, f"node {owner.context.member.node_id}: {error}".encode()
            )
            return None
        return TaskRequest(
            owner.context.epoch,
            launch.get_stage_bytes(task.key[1]),
            launch.descriptor.environments[task.key[1]],
            task.block,
            inputs,
            [buffer.location for buffer in task.output_buffers],
            launch.side_effects,
            launch.is_predicted,
            launch.payloads,
        )

    def _vacate_slot(self, slot: int) -> tuple[BlockTask, TaskOwner]:
        task, owner = self._running.pop(slot)
        self._idle_slots[slot] = None
        task.slot = None
        return task, owner

    def handle_result(self, slot: int, result: TaskResult) -> None:
        task, owner = self._vacate_slot(slot)
        self.finished_count += 1
        if task.is_cancelled:
            owner.release_task(task)
        elif result.status == TaskStatus.SUCCESS:
            owner.complete_task(task, result.outputs)
        elif result.status == TaskStatus.EXCEPTION:
            owner.fail_task(task, FaultKind.EXCEPTION, result.detail, result.tile)
        elif result.status == TaskStatus.PREMATURE_READ:
            owner.fail_task(task, FaultKind.PREMATURE_READ, b"")
        elif result.status == TaskStatus.CORRUPT_INPUT:
            self._handle_corrupt_input(task, owner, result.detail.decode())
        else:
            # The task stays open, so that its launch cannot complete before the new epoch replays it.
            owner.release_task(task)
            owner.context.request_epoch()

    def _handle_corrupt_input(self, task: BlockTask, owner: TaskOwner, path: str) -> None:
        leases = (t for t in task.transfers if isinstance(t.source, Location) and t.source.path == path)
        lease = next(leases, None)
        owner.release_task(task, lease)
        if lease is None:
            owner.supply.discard_corrupt_segment(path)

    def handle_exit(self, slot: int, exit_code: int, tile: int) -> None:
        """The executor of a running task has ended. A negative exit_code is a signal number."""
        task, owner = self._vacate_slot(slot)
        tile = max(tile, task.key[2])
        task.crash_count += not task.is_killed
        if task.is_cancelled:
            owner.release_task(task)
        elif exit_code == -signal.SIGSYS and not task.launch.side_effects:
            owner.fail_task(task, FaultKind.EXTERNAL_EFFECT, b"", tile)
        elif task.crash_count >= MAX_ATTEMPTS:
            cause = signal.strsignal(-exit_code) if exit_code < 0 else f"exit code {exit_code}"
            detail = f"{cause}, {task.crash_count} attempts, node {owner.context.member.node_id}"
            owner.fail_task(task, FaultKind.EXECUTOR_CRASH, detail.encode(), tile)
        else:
            owner.release_buffers(task)
            self.add_task(task, owner)

    def handle_tick(self, now: float) -> None:
        """Kill executors that run squashed work, or that keep an older task from a core."""
        for slot, (task, owner) in list(self._running.items()):
            limit = task.launch.limit
            if (
                limit
                and not task.is_cancelled
                and (*task.key[:2], self._executors.get_current_tile(slot)) > limit
            ):
                owner.cancel_task(task)
            delay = USER_KILL_DELAY if task.stage.per_tile else BUILTIN_KILL_DELAY
            if task.is_cancelled and self._has_waited(task, now, delay):
                self._kill_task(slot, task)
        while self._ready and self._ready[0][0].is_cancelled:
            heappop(self._ready)
        if self._ready and self._running and not any(task.is_killed for task, _ in self._running.values()):
            oldest = self._ready[0][0]
            slot, (youngest, _) = max(self._running.items(), key=lambda item: item[1][0].key)
            if (
                oldest < youngest
                and not youngest.launch.side_effects
                and self._has_waited(oldest, now, PREEMPTION_DELAY)
            ):
                self._kill_task(slot, youngest)

    @staticmethod
    def _has_waited(task: BlockTask, now: float, delay: float) -> bool:
        if task.deadline is None:
            task.deadline = now + delay
        return now >= task.deadline

    def _kill_task(self, slot: int, task: BlockTask) -> None:
        if not task.is_killed:
            task.is_killed = True
            self._executors.kill_task(slot)
