"""Messages between a node and its executors."""

import struct
from enum import IntEnum

from msgspec import Struct

from reorder.primitives.stage import Environment
from reorder.protocol.grid import Region
from reorder.protocol.messages import Location, TaskSummary
from reorder.protocol.version import BlockKey

FRAME_HEADER = struct.Struct("<Q")
FORGET_PEERS_FRAME = FRAME_HEADER.pack(0)
"""A member has left. Its memory stays allocated until every executor that mapped it lets go."""


class InputPart(Struct, array_like=True, gc=False):
    key: BlockKey
    dtype_code: str
    region: Region
    """The region of the version that source holds."""
    source: Location | bytes


class TaskRequest(Struct, array_like=True, gc=False):
    epoch: int
    stage: bytes
    environment: Environment
    block: int
    inputs: list[InputPart]
    outputs: list[Location]
    side_effects: bool
    is_predicted: bool
    payloads: dict[bytes, bytes | None]
    """The large payloads of the launch. None stands for one that came with the previous request."""
    return_time: float = 0.0
    """As in protocol.messages.Dispatch."""


class TaskStatus(IntEnum):
    SUCCESS = 0
    EXCEPTION = 1
    """detail is the serialized exception."""
    CORRUPT_INPUT = 2
    """detail is the path of the segment."""
    UNAVAILABLE_INPUT = 3
    """The owner of a leased block has died or left the epoch."""
    PREMATURE_READ = 4


class TaskResult(Struct, array_like=True, gc=False):
    status: TaskStatus
    tile: int
    detail: bytes
    outputs: list[tuple[str, str]]
    """(channel, text), as in protocol.messages.TaskOutput."""
    summary: TaskSummary = TaskSummary()
    """Set on SUCCESS."""
    has_executor_read_files: bool = False
    """Some user task of this executor has read a file, whose contents a library may have cached."""
    read_bytes: int = 0
    """Bytes that the task read from files."""
    diagnostics: str = ""
    """On EXCEPTION: what the task printed, logged and warned."""
