"""The block store as a node uses it, so that a simulator can substitute its own."""

from collections.abc import Callable, Iterable
from typing import Protocol, TypeVar

from reorder.protocol.identifiers import Epoch, VersionId
from reorder.protocol.messages import Location
from reorder.protocol.version import BlockKey
from reorder.storage.page_checksums import BlockPart

Result = TypeVar("Result")

CACHE_VERSION_ID = VersionId(0)
"""No version has this id. Its keys name blocks that the store discards before it refuses an allocation."""


class StorageFullError(Exception):
    """Neither the memory nor the disk of the node has space for an allocation."""


class CorruptSegmentError(Exception):
    """A segment file is missing, truncated or fails its checksum."""

    def __init__(self, path: str) -> None:
        super().__init__(path)
        self.path = path

    def __str__(self) -> str:
        return f"segment {self.path} is missing or corrupt"


class ArenaUnavailableError(Exception):
    """The owner of an arena has exited, or has left the epoch in which it granted the lease."""


class Buffer:
    """The bytes of one block. location is valid and stable while the buffer is pinned."""

    __slots__ = ("location", "nbytes")

    def __init__(self, location: Location) -> None:
        self.location = location
        self.nbytes = location.nbytes


class Store(Protocol):
    """Every method is called, and every callback runs, on the node's event-loop thread."""

    def set_loss_handler(self, handler: Callable[[], None]) -> None:
        """Call handler whenever keys disappear with an unusable segment, or return with a readable one."""

    def allocate(self, nbytes: int, spare_bytes: int = 0) -> Buffer:
        """Return an unnamed, 64-byte aligned buffer with one pin, or raise StorageFullError. Never waits.

        It is in memory only if spare_bytes stay free there.
        """

    def insert(self, key: BlockKey, buffer: Buffer) -> None:
        """Name a filled buffer, unless key exists. The caller keeps its pin."""

    def alias(self, key: BlockKey, source_key: BlockKey) -> None:
        """Give the bytes of source_key a second name, unless key exists. KeyError if source_key is absent."""

    def get_aliases(self, key: BlockKey, max_count: int) -> list[BlockKey]:
        """Return the names other than key among the oldest max_count of its buffer. key may be absent."""

    def acquire(self, key: BlockKey) -> Buffer | None:
        """Pin and return the buffer of key, or return None if key is absent."""

    def retain(self, buffer: Buffer) -> None:
        """Add a pin to a pinned buffer."""

    def release(self, buffer: Buffer) -> None:
        """Remove one pin. A buffer with no name and no pin is recycled."""

    def discard(self, key: BlockKey) -> None:
        """Remove a name, if present, and its segment."""

    def discard_version(self, version_id: VersionId) -> None:
        """Discard every key of one version."""

    def __contains__(self, key: BlockKey) -> bool:
        """Return whether key names a buffer."""

    def get_keys(self) -> list[BlockKey]:
        """Return all names."""

    def get_memory(self, buffer: Buffer) -> memoryview:
        """Return the writable bytes of a freshly allocated buffer."""

    def start_job(
        self,
        function: Callable[[list[memoryview]], Result],
        buffers: list[Buffer],
        callback: Callable[[Result], None],
    ) -> Callable[[], None]:
        """Run function on a worker thread, with the writable bytes of freshly allocated buffers.

        Keep buffers pinned until callback, which runs after this method returns, or until the returned
        function has been called. That blocks until function has run.
        """

    def open_memory(
        self, buffer: Buffer, callback: Callable[[memoryview | None], None], part: BlockPart | None = None
    ) -> None:
        """Pass the bytes of a pinned buffer to callback, or None if its segment is corrupt or missing.

        For a buffer in memory, callback runs before this method returns. With part, only part may be read.
        """

    def copy_from(
        self, location: Location, epoch: Epoch, buffer: Buffer, callback: Callable[[bool], None]
    ) -> None:
        """Fill buffer from a lease on this host. callback runs after this method returns.

        Its argument is False if the source was unavailable, corrupt or no longer in epoch.
        """

    def set_epoch(self, epoch: Epoch) -> None:
        """Publish epoch to the readers of the arenas. Call it before ending the leases of the old epoch."""

    def discard_segment(self, path: str) -> None:
        """Forget a segment that a reader could not use, and the names whose only copy it was.

        If path is that of the overflow arena, its corrupt blocks are forgotten a little later.
        """

    def persist(self, keys: Iterable[BlockKey], callback: Callable[[str | None], None]) -> None:
        """Make keys durable, then pass None or an error text to callback. Discarded keys count as done."""

    def persist_revocably(self, keys: Iterable[BlockKey], callback: Callable[[str | None], None]) -> None:
        """Like persist, but after an error, later writes can reclaim the disk space that it has taken."""

    def handle_tick(self, now: float) -> None:
        """Start write-behind and return idle memory to the system. now is monotonic, in seconds."""

    def get_unbacked_bytes(self) -> int:
        """Return the bytes of the memory arena that take no memory: never used, or returned to the system."""

    def release_memory(self, unbacked_bytes: int) -> None:
        """Raise get_unbacked_bytes toward unbacked_bytes, with free pages and blocks that have a segment.

        If those do not suffice, write other unpinned blocks, which a later call can evict.
        """

    def is_releasing_memory(self) -> bool:
        """Return whether release_memory awaits a write. That ends with its success, failure or timeout."""

    def reserve_memory(self, unbacked_bytes: int) -> None:
        """Until the next call, evict or overflow where an allocation would leave fewer unbacked_bytes."""

    def is_disk_suspect(self) -> bool:
        """Return whether the disk has failed a probe, or is being probed after an error."""

    def get_metrics(self) -> dict[str, float]:
        """Return memory_used_bytes, memory_peak_bytes, disk_used_bytes, spilled_bytes and block_count."""

    def get_arena_descriptors(self) -> list[int]:
        """Return the file descriptors that a forked executor must keep open."""

    def close(self) -> None:
        """Stop the worker threads and release the arenas. Segments stay; pending callbacks never run."""
