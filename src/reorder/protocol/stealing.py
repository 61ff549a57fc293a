"""Messages by which a node, the thief, runs a subtask of a slow block, a crashed task or a backup task."""

from msgspec import Struct

from reorder.protocol.bulk import BufferLease
from reorder.protocol.grid import Region
from reorder.protocol.identifiers import RequestId, SequenceNumber
from reorder.protocol.messages import Dispatch, Message


class WorkOffer(Message):
    """The sender has subtasks that wait for an executor. The offer stands until a WorkRefusal."""


class WorkRequest(Message):
    """The sender has an idle executor. The answer is one WorkGrant or WorkRefusal."""


class WorkRefusal(Message):
    pass


class BackupOffer(Message):
    """A task of the sender is blocked or starved. Only a receiver that would run a backup of it answers."""

    offer_id: RequestId
    sequence: SequenceNumber
    stage_index: int
    tile_count: int
    seconds: float
    """The task's running time, discounted if the sender's last backups have lost."""


class BackupRequest(Message):
    """The first one for an offer is answered by a WorkGrant."""

    offer_id: RequestId


class BackupCancel(Message):
    request_id: RequestId
    """Of the WorkGrant."""


class WorkGrant(Message):
    """The answer is one WorkResult."""

    request_id: RequestId
    launch: Dispatch
    stage_index: int
    tiles: Region | int
    """The tile ranges of a subtask, or the index of a whole block."""
    squash_count: int
    """The Squash commands that the primary has received. A thief with another count returns the subtask."""
    is_requested: bool = True
    """Whether this answers a WorkRequest."""
    payloads: dict[bytes, bytes] | None = None
    """Those of launch, on a second try. The receiver's own may have been replaced since the dispatch."""
    is_backup: bool = False


class ExecutorCrash(Struct, frozen=True, array_like=True):
    """The executor of a running task has ended. A negative exit_code is a signal number."""

    exit_code: int
    tile: int
    output: str
    """What the tile printed, and its Python stack."""


class WorkResult(Message):
    request_id: RequestId
    result: bytes | None = None
    """An encoded executor.messages.TaskResult, or None if the primary has to run the subtask itself."""
    seconds: float = 0.0
    outputs: BufferLease | None = None
    crash: ExecutorCrash | None = None


NegotiationMessage = WorkOffer | WorkRequest | WorkRefusal | BackupOffer | BackupRequest
"""No task waits for one of these, so their loss needs no new epoch."""
StealingMessage = NegotiationMessage | WorkGrant | WorkResult | BackupCancel
