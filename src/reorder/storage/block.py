"""The store's record of one buffer: its names, its pins and its copies."""

from dataclasses import dataclass, field

from reorder.protocol.messages import Location
from reorder.protocol.version import BlockKey
from reorder.storage.arena import MemoryArena, OverflowArena
from reorder.storage.interface import Buffer
from reorder.storage.segment_writer import WriteJob


@dataclass(slots=True)
class Segment:
    """One file, with a hard link per key. A link outlives its key while the buffer still needs the path."""

    location: Location
    paths: dict[BlockKey, str]
    sync_error: OSError | None = None
    """Set once an fsync has failed, after which the file cannot become durable."""
    durable_keys: set[BlockKey] = field(default_factory=set)


class Block(Buffer):
    """location refers to arena, or to segment if arena is None. size is the length of the arena range."""

    __slots__ = ("arena", "job", "keys", "pin_count", "segment", "size")

    def __init__(self, location: Location, arena: MemoryArena | OverflowArena | None, size: int) -> None:
        self.location = location
        self.nbytes = location.nbytes
        self.arena = arena
        self.size = size
        self.pin_count = 1
        self.keys: list[BlockKey] = []
        self.segment: Segment | None = None
        self.job: WriteJob | None = None

    def get_arena(self) -> MemoryArena | OverflowArena:
        if self.arena is None:
            raise ValueError(f"the buffer at {self.location} is not in an arena")
        return self.arena

    def get_arena_view(self) -> memoryview:
        return self.get_arena().mapping.get_view(self.location)
