"""The second copies that cuts need before they commit.

Copies start in the order of their commands, within a budget of bytes in flight. The budget is small while
only background commands are open, so that their copies delay the inputs of tasks little.
"""

from collections import OrderedDict
from functools import partial
from math import inf

from reorder.node.context import EpochContext
from reorder.node.transfer.copying import BlockCopier, BlockCopy
from reorder.node.transfer.events import BlockFailure, CopyEnded
from reorder.node.transfer.partial_copies import PartialCopies
from reorder.protocol.identifiers import VersionId
from reorder.protocol.messages import FaultKind, Replicate, TaskFault
from reorder.protocol.version import BlockKey, Version

FOREGROUND_FRACTION = 0.25
"""Share of the arena that copies in flight may take while the program waits for them."""
MAX_BACKGROUND_BYTES = 1 << 23
RELEASE_TIMEOUT = 12.0
"""A failed write to disk waits this long for the release of a former shard: two retries of a repair.

It waits longer while repairs progress.
"""


class _OpenCommand:
    def __init__(self, command: Replicate, keys: set[BlockKey], missing_keys: set[BlockKey]) -> None:
        self.command = command
        self.keys = keys
        self.missing_keys = missing_keys
        self.has_failed = False
        self.former_shard_count = 0
        """When its latest write to disk began."""
        self.awaits_release = False
        """That write has failed, and is repeated once a former shard has freed its disk space."""


class Replicator:
    def __init__(self, context: EpochContext, copier: BlockCopier, partial_copies: PartialCopies) -> None:
        self._partial_copies = partial_copies
        self._context = context
        self._store = context.store
        self._copier = copier
        self._commands: dict[int, _OpenCommand] = {}
        self._queue: OrderedDict[BlockKey, Version] = OrderedDict()
        self._active: dict[BlockKey, BlockCopy] = {}
        self._active_bytes = 0
        self._former_shards = {
            number
            for number, shard in enumerate(context.view.shards)
            if context.index in shard.former_holders
        }
        """Those whose release is still expected in this epoch."""
        self._release_deadline = inf

    @property
    def pending_count(self) -> int:
        return len(self._queue) + len(self._active)

    def handle_released_shards(self, shards: list[int]) -> None:
        self._former_shards.difference_update(shards)
        self._release_deadline = inf

    def handle_tick(self, now: float, is_repair_stalled: bool) -> None:
        for state in [state for state in self._commands.values() if state.awaits_release]:
            self._release_deadline = min(self._release_deadline, now + RELEASE_TIMEOUT)
            if now >= self._release_deadline and is_repair_stalled:
                self._former_shards.clear()
            if len(self._former_shards) < state.former_shard_count:
                state.awaits_release = False
                self._finish_copies(state)

    def add_command(self, command: Replicate) -> None:
        blocks = self._context.iterate_held_blocks(command.versions)
        versions = {(version.id, block): version for version, block in blocks}
        missing = {key: version for key, version in versions.items() if key not in self._store}
        self._queue.update((key, version) for key, version in missing.items() if key not in self._active)
        state = self._commands[command.sequence] = _OpenCommand(command, set(versions), set(missing))
        if not missing:
            self._finish_copies(state)

    def cancel_commands(self) -> None:
        """Copies in flight continue, because the next command probably needs them."""
        self._commands.clear()
        self._queue.clear()

    def forget_versions(self, version_ids: set[VersionId]) -> None:
        """Cancel the copies of freed versions, which then count as done."""
        if not (self._commands or self._active):
            return
        for key in [key for key in self._queue if key[0] in version_ids]:
            del self._queue[key]
        for key in [key for key in self._active if key[0] in version_ids]:
            self._copier.cancel_copy(self._remove_active(key))
        for state in list(self._commands.values()):
            freed_keys = {key for key in state.keys if key[0] in version_ids}
            state.keys -= freed_keys
            self._remove_missing_keys(state, freed_keys)

    def start_copies(self) -> None:
        if not self._queue:
            return
        is_background = all(state.command.is_background for state in self._commands.values())
        max_bytes = FOREGROUND_FRACTION * self._context.member.memory_bytes
        if is_background:
            max_bytes = min(max_bytes, MAX_BACKGROUND_BYTES)
        delayed = {}
        while self._queue and self._active_bytes < max_bytes:
            key, version = self._queue.popitem(last=False)
            if key in self._store:
                self._end_block(key, None)
            elif key in self._partial_copies.cancelled_keys:
                delayed[key] = version
            else:
                self._active[key] = self._copier.start_copy(version, key[1], is_background=is_background)
                self._active_bytes += version.get_region_nbytes(version.get_block_region(key[1]))
        self._queue.update(delayed)

    def handle_copy_end(self, event: CopyEnded) -> None:
        if (key := (event.version.id, event.block)) in self._active:
            self._remove_active(key)
            self._end_block(key, event.failure)

    def _remove_active(self, key: BlockKey) -> BlockCopy:
        copy = self._active.pop(key)
        self._active_bytes -= copy.version.get_region_nbytes(copy.version.get_block_region(key[1]))
        return copy

    def _end_block(self, key: BlockKey, failure: BlockFailure | None) -> None:
        for state in list(self._commands.values()):
            if failure is not None and key in state.missing_keys:
                self._record_failure(state, failure, key[0])
            self._remove_missing_keys(state, {key})

    def _remove_missing_keys(self, state: _OpenCommand, keys: set[BlockKey]) -> None:
        if state.missing_keys:
            state.missing_keys -= keys
            if not state.missing_keys:
                self._finish_copies(state)

    def _record_failure(self, state: _OpenCommand, failure: BlockFailure, version_id: int = 0) -> None:
        state.has_failed = True
        detail = f"node {self._context.member.node_id}: {failure.text}".encode()
        self._context.tree.replicas.record_fault(
            TaskFault((state.command.sequence, 0, version_id), failure.kind, detail)
        )

    def _finish_copies(self, state: _OpenCommand) -> None:
        if state.command.durable and state.keys and not state.has_failed:
            state.former_shard_count = len(self._former_shards)
            self._store.persist_revocably(sorted(state.keys), partial(self._finish_command, state))
        else:
            self._finish_command(state, None)

    def _finish_command(self, state: _OpenCommand, disk_error: str | None) -> None:
        if disk_error is not None and state.former_shard_count:
            state.awaits_release = True
            return
        if self._commands.pop(state.command.sequence, None) is None:
            return
        if not state.has_failed and not all(key in self._store for key in state.keys):
            return  # A segment was corrupt, so the store has requested an epoch that repairs it.
        if disk_error is not None:
            self._record_failure(state, BlockFailure(FaultKind.STORAGE_FULL, disk_error))
        self._context.tree.replicas.finish_command(state.command.sequence)
