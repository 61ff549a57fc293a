"""Copies blocks that other nodes of the same host have leased. See journal/decisions/same-host-copy.md."""

from collections.abc import Callable
from functools import partial
from itertools import pairwise

from reorder.protocol.block_bytes import copy_bytes
from reorder.protocol.identifiers import Epoch
from reorder.protocol.messages import Location
from reorder.storage.arena_mapping import ArenaMapping, PeerArenas
from reorder.storage.interface import ArenaUnavailableError
from reorder.storage.mapping import round_up
from reorder.storage.segment import compute_checksum
from reorder.storage.workers import WorkerPool

INLINE_BYTES = 64 << 10
"""Up to this size, a copy between memory arenas costs less than the transfer to a thread."""
PART_BYTES = 8 << 20


class Copier:
    def __init__(self, workers: WorkerPool) -> None:
        self._workers = workers
        self._peers = PeerArenas(is_inheritable=False)

    def start_copy(
        self,
        source: Location,
        epoch: Epoch,
        arena: ArenaMapping,
        target: Location,
        callback: Callable[[bool], None],
    ) -> None:
        """Copy source to target, which is in arena. callback runs after this method returns."""
        offset, stop = target.offset, target.offset + target.nbytes
        target_view = arena.get_view(target)
        if source.is_segment:
            function = partial(copy_segment, source, arena, target_view, offset)
            self._workers.submit_read(function, lambda is_valid: callback(bool(is_valid)))
            return
        try:
            peer = self._peers.map_arena(source)
            view = peer.get_view(source)
        except ArenaUnavailableError:
            self._workers.schedule(partial(callback, False))
            return
        if source.overflow_checksum is not None:
            self._workers.submit_read(
                partial(copy_segment, source, arena, target_view, offset),
                lambda is_valid: callback(bool(is_valid) and peer.get_epoch() == epoch),
            )
            return
        if not view or (len(view) <= INLINE_BYTES and not peer.is_file_backed and not arena.is_file_backed):
            target_view[:] = view
            self._workers.schedule(partial(callback, peer.get_epoch() == epoch))
            return
        boundaries = [offset, stop]
        if source.nbytes > PART_BYTES:
            boundaries[1:1] = range(round_up(offset + 1, PART_BYTES), stop, PART_BYTES)
        remaining_count = len(boundaries) - 1

        def finish_part(_: None) -> None:
            nonlocal remaining_count
            remaining_count -= 1
            if not remaining_count:
                callback(peer.get_epoch() == epoch)

        for start, end in pairwise(boundaries):
            part = slice(start - offset, end - offset)
            self._workers.submit(
                partial(_copy_range, view[part], arena, target_view[part], start), finish_part
            )

    def forget_peers(self) -> None:
        self._peers.clear()


def _copy_range(source: memoryview, arena: ArenaMapping, target: memoryview, offset: int) -> None:
    arena.prepare_write(offset, len(target))
    copy_bytes(target, source)


def copy_segment(source: Location, arena: ArenaMapping, target: memoryview, offset: int) -> bool:
    arena.prepare_write(offset, len(target))
    with open(source.path, "rb") as file:
        file.seek(source.offset)
        expected = source.token if source.is_segment else source.overflow_checksum
        return file.readinto(target) == source.nbytes and compute_checksum(target) == expected
