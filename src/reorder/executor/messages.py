"""Messages between a node and its executors."""

import signal
import struct
from enum import IntEnum
from typing import Any

from msgspec import Struct

from reorder.executor.output_files import OutputFiles
from reorder.primitives.stage import Environment
from reorder.protocol.grid import Region
from reorder.protocol.identifiers import Epoch
from reorder.protocol.messages import Location, TaskSummary
from reorder.protocol.version import BlockKey

FRAME_HEADER = struct.Struct("<Q")
MAX_TASK_RESULT_BYTES = 16 << 20
STACK_SIGNAL = signal.SIGURG
"""Makes an executor write its Python stack to OutputFiles.stack."""
FORGET_PEERS_FRAME = FRAME_HEADER.pack(0)
"""A member has left. Its memory stays allocated until every executor has unmapped it."""
TRIM_HEAP_FRAME = FRAME_HEADER.pack(1) + b"\0"
"""The other process of the slot takes over, and with it the slot's allowance of free heap memory."""


class ExecutorConfig(Struct, frozen=True):
    """The descriptors that an executor inherits, and its settings."""

    connection: int
    arenas: list[int]
    progress: int
    """A memory file of PROGRESS_BYTES."""
    output_files: OutputFiles
    is_confined: bool
    heap_bytes: int
    relay: int
    """The socket of the node's relay for this slot. It is closed before the first task."""

    @property
    def descriptors(self) -> set[int]:
        return {self.connection, self.progress, self.relay, *self.arenas, *self.output_files}


class InputPart(Struct, array_like=True, gc=False):
    key: BlockKey
    dtype_code: str
    region: Region
    """The region of the version that source holds."""
    source: Location | bytes
    offset: int = 0
    """Of region in source. The source may be an output of the task, if the part has arrived in place."""


class TaskRequest(Struct, array_like=True, gc=False):
    epoch: Epoch
    stage: bytes
    """Empty if it is that of the previous request."""
    environment: Environment
    block: int
    inputs: list[InputPart]
    outputs: list[Location]
    side_effects: bool
    is_predicted: bool
    payloads: dict[bytes, bytes | None]
    """The large payloads of the launch. None stands for one that came with the previous request."""
    has_returned: bool = False
    """As in protocol.messages.Dispatch."""
    is_probe: bool = False
    """Run nothing, and return only input_keys."""
    collects_faults: bool = False
    """Continue after a failing tile, and return all failures."""
    sequence: int = 0
    squashed_sequence: int | None = None
    """The oldest launch that was squashed since this executor's previous request. The pool sets it."""
    is_splittable: bool = False
    """The task stops once its results exceed MAX_TASK_RESULT_BYTES. The other tiles run as subtasks."""
    writes_scratch: bool = False
    """Run in an executor that is not confined, like a task with side_effects, but without a lease."""
    import_settings: bytes = b""
    """The encoded Environment of a function inside the task, with whose variables and setups it starts."""
    tile_ranges: Region | None = None
    """Of a subtask. Its block is an index into the stage that derive_stage returns for them."""


class TaskStatus(IntEnum):
    SUCCESS = 0
    EXCEPTION = 1
    """detail is the serialized exception."""
    CORRUPT_INPUT = 2
    """detail is the path of the segment."""
    UNAVAILABLE_INPUT = 3
    """The owner of a leased block has died or left the epoch."""
    PREMATURE_READ = 4
    STOPPED = 5
    """The node asked the task to stop. tile is the first that has not run; the earlier ones are valid."""
    STALE_EXECUTOR = 6
    """The task has not run, and needs a new executor. The pool resends it with detail as import_settings."""
    NETWORK_REQUIRED = 7
    """A built-in task needs the unconfined executor. The pool handles this status itself."""


class TaskResult(Struct, array_like=True, gc=False):
    status: TaskStatus
    tile: int
    detail: bytes
    outputs: list[tuple[str, Any]]
    """(channel, text), as in protocol.messages.TaskOutput."""
    summary: TaskSummary = TaskSummary()
    """Its digest is set only on SUCCESS."""
    read_bytes: int = 0
    """Bytes that the task read from files."""
    input_keys: bytes = b""
    """As in primitives.input_keys, if the node asked for them."""
    failures: list[tuple[int, bytes]] = []
    """(tile, serialized exception) in tile order, for a request with collects_faults."""
    recomputed_tile_counts: dict[str, int] = {}
    """By the label of a launch whose result is not stored."""
    full_detail: bytes = b""
    """As in protocol.messages.TaskFault."""
