"""The interface through which a state machine moves array bytes between hosts.

A transfer is a one-sided read. The owner of a block pins it and sends a Lease with its location. The reader
then reads a region of that location into its own buffer, without any step of the owner's state machine.
"""

from collections import deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from errno import EHOSTUNREACH
from math import prod
from typing import Any, Protocol

from msgspec import Struct
from numpy.typing import NDArray

from reorder.protocol.cluster import Member
from reorder.protocol.grid import Region, get_region_shape
from reorder.protocol.identifiers import Epoch, RequestId, SequenceNumber
from reorder.protocol.messages import Lease, Location, Message, make_pull
from reorder.protocol.version import BlockKey, Version

MAX_REMOTE_INLINE_BYTES = 1 << 16
"""Up to this size, bytes travel in a message. A lease costs another round trip and a data connection."""
MAX_READ_ATTEMPTS = 5
"""For bytes that have only one source. After the last attempt, a new epoch replays their launch."""
MAX_STALL_COUNT = 2
"""Of a part's first source. A stall takes a whole timeout, whereas a dead transfer process shows at once."""


class LeasedRegion(Struct, frozen=True, array_like=True, gc=False):
    """A region of the C-ordered block at location. It is readable while its owner is in epoch."""

    epoch: Epoch
    location: Location
    block_shape: tuple[int, ...]
    itemsize: int
    region: Region

    @classmethod
    def from_lease(cls, lease: Lease, version: Version, block: int, region: Region) -> "LeasedRegion":
        """region is in coordinates of the version."""
        pull = make_pull(lease.epoch, lease.request_id, version, block, region)
        return cls(lease.epoch, lease.location, pull.block_shape, pull.itemsize, pull.region)

    @classmethod
    def from_buffer(cls, epoch: Epoch, location: Location) -> "LeasedRegion":
        return cls(epoch, location, (location.nbytes,), 1, ((0, location.nbytes),))

    @property
    def nbytes(self) -> int:
        return prod(get_region_shape(self.region)) * self.itemsize


class BufferLease(Struct, frozen=True, array_like=True):
    """Buffers without a block key. They stay pinned until ReleaseBuffers or the end of the epoch."""

    request_id: RequestId
    sources: list[Location | bytes]
    """A small buffer is given as its bytes."""
    access_key: bytes


class ReleaseBuffers(Message):
    request_id: RequestId


class Upload(Message):
    """A block that the driver supplies for the launch with this sequence number."""

    sequence: SequenceNumber
    key: BlockKey
    source: LeasedRegion | bytes
    """A small block is given as its bytes."""
    access_key: bytes = b""


class ConnectionRequest(Struct, tag=True, array_like=True):
    """Asks the driver, which does not listen, to dial service at the sender and to serve its leases there."""

    service: str
    follows_failure: bool
    """The previous connection has failed, so the driver should look for another route."""


@dataclass(eq=False, slots=True)
class BulkRead:
    peer: str
    access_key: bytes
    """From the Lease of peer."""
    source: LeasedRegion
    target: Location | memoryview
    """Receives source in C order. A node passes a location in its arenas, and the driver its own memory."""
    on_end: Callable[[OSError | None], None]
    """Runs exactly once, when nothing can write to target any more. None means that target is complete and
    authenticated, TimeoutError that the connection stalled, and EHOSTUNREACH that no route exists."""
    priority: tuple[int, ...] = ()
    """Among the reads that wait for one peer, the least goes first."""
    finished_offsets: set[int] = field(default_factory=set)
    """Where the parts of target begin that are complete and authenticated, even if the read fails.

    The network adds to it, and skips the parts of an earlier read of the same region. One must be left.
    """
    target_offset: int = 0
    """Where source begins in target. finished_offsets are relative to it."""
    is_commit_copy: bool = False
    """These have connections of their own, so that no input of a task queues behind their credit."""


class BulkNetwork(Protocol):
    """Transfer processes in production, a simulator in tests. No method runs on_end before it returns."""

    access_key: bytes
    """What a peer needs to read from this process."""

    def start_read(self, read: BulkRead) -> None: ...

    def cancel_read(self, read: BulkRead) -> None:
        """End read soon. Its target must stay allocated until on_end."""


class DriverBulkNetwork(BulkNetwork, Protocol):
    def lease_array(self, values: NDArray[Any]) -> Location:
        """Let peers read values, in C order, for as long as the caller keeps it. It must not change."""


class RetrySources:
    """Where a part is requested after failed reads: its first source, each other copy, the first again."""

    def __init__(self, first: Member, others: Iterable[Member]) -> None:
        self._first = self._current = first
        self._remaining = deque([first, *(member for member in others if member is not first), *[first] * 3])
        self._stall_count = 0

    def take_source(self, error: OSError | None) -> Member | None:
        """Return the next source, if any. error ended the last attempt; None means an absent block."""
        if error is not None and error.errno == EHOSTUNREACH:
            return None  # No route exists, so only an eviction helps. Each further attempt could stall too.
        self._stall_count += self._current is self._first and isinstance(error, TimeoutError)
        while self._remaining:
            self._current = self._remaining.popleft()
            if self._current is not self._first or self._stall_count < MAX_STALL_COUNT:
                return self._current
        return None
