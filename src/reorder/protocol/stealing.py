"""Messages by which an idle node, the thief, runs a subtask of a slow block for the block's primary."""

from reorder.protocol.bulk import BufferLease
from reorder.protocol.grid import Region
from reorder.protocol.identifiers import RequestId
from reorder.protocol.messages import Dispatch, Message


class WorkOffer(Message):
    """The sender has subtasks that wait for an executor. The offer stands until a WorkRefusal."""


class WorkRequest(Message):
    """The sender has an idle executor. The answer is one WorkGrant or WorkRefusal."""


class WorkRefusal(Message):
    pass


class WorkGrant(Message):
    """The answer is one WorkResult."""

    request_id: RequestId
    launch: Dispatch
    stage_index: int
    tile_ranges: Region
    squash_count: int
    """The Squash commands that the primary has received. A thief with another count returns the subtask."""


class WorkResult(Message):
    request_id: RequestId
    result: bytes | None = None
    """An encoded executor.messages.TaskResult, or None if the primary has to run the subtask itself."""
    seconds: float = 0.0
    outputs: BufferLease | None = None


NegotiationMessage = WorkOffer | WorkRequest | WorkRefusal
"""No task waits for one of these, so their loss needs no new epoch."""
StealingMessage = NegotiationMessage | WorkGrant | WorkResult
