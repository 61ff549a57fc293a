"""An executor's access to the bytes that a Location refers to."""

from reorder.protocol.identifiers import Epoch
from reorder.protocol.messages import Location
from reorder.storage.arena_mapping import ArenaMapping, PeerArenas, map_own_arenas
from reorder.storage.interface import ArenaUnavailableError
from reorder.storage.page_checksums import BlockPart
from reorder.storage.segment import map_segment


class LocationMapper:
    """Construct it after fork and before confinement. Later it opens files only for reading."""

    def __init__(self, store_descriptors: list[int]) -> None:
        self._inputs = map_own_arenas(store_descriptors, writable=False)
        self._outputs = map_own_arenas(store_descriptors, writable=True)
        self._peers = PeerArenas(is_inheritable=True)
        self._task_overflow_blocks: set[tuple[Location, BlockPart | None]] = set()
        self._task_peers: dict[int, ArenaMapping] = {}
        self._task_segments: dict[tuple[str, BlockPart | None], memoryview] = {}

    def map_input(self, location: Location, part: BlockPart | None = None) -> memoryview:
        """Return the bytes at location, read-only by page protection. With part, only part may be read."""
        if location.is_segment:
            return self._map_segment(location, part)
        arena = self._inputs.get(location.token)
        if arena is None:
            arena = self._task_peers[location.token] = self._peers.map_arena(location)
        if location.overflow_checksum is not None and (location, part) not in self._task_overflow_blocks:
            arena.verify_checksum(location, part)
            self._task_overflow_blocks.add((location, part))
        return arena.get_view(location)

    def map_output(self, location: Location) -> memoryview:
        """Return the writable bytes at a location in an arena of the executor's own node."""
        arena = self._outputs.get(location.token)
        if arena is None or location.is_segment:
            raise ArenaUnavailableError(f"output {location} is not in an arena of this node")
        view = arena.get_view(location)
        arena.prepare_write(location.offset, location.nbytes)
        return view

    def map_private(self, address: int, nbytes: int) -> memoryview | None:
        """Return a copy-on-write view of a range of an input, or None if no own memory arena has it."""
        for arena in self._inputs.values():
            if (view := arena.map_private(address, nbytes)) is not None:
                return view
        return None

    @property
    def has_peer_inputs(self) -> bool:
        """Whether the task has mapped a block of another node, whose lease can end at any time."""
        return bool(self._task_peers)

    def check_epoch(self, epoch: Epoch) -> None:
        """Call after reading the inputs: they were valid if no peer has left epoch."""
        for arena in self._task_peers.values():
            if arena.get_epoch() != epoch:
                raise ArenaUnavailableError(
                    f"arena {arena.token} is in epoch {arena.get_epoch()}, expected {epoch}"
                )

    def finish_task(self) -> None:
        """Unmap the segments of the task. The page cache keeps the data."""
        self._task_peers.clear()
        self._task_segments.clear()
        self._task_overflow_blocks.clear()

    def forget_peers(self) -> None:
        """Unmap the arenas of other nodes, so that the memory of a terminated node is released."""
        self._peers.clear()

    def _map_segment(self, location: Location, part: BlockPart | None) -> memoryview:
        view = self._task_segments.get((location.path, part))
        if view is None:
            view = self._task_segments[location.path, part] = map_segment(location, part).view
        return view[location.offset :]
