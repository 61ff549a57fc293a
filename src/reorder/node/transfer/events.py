"""What the components of the transfer layer tell each other. TransferEngine routes these in order."""

from collections import deque
from typing import NamedTuple

from reorder.protocol.messages import FaultKind, describe_lost_key
from reorder.protocol.version import BlockKey, Version


class BlockFailure(NamedTuple):
    kind: FaultKind
    text: str

    @classmethod
    def from_lost_key(cls, key: BlockKey) -> "BlockFailure":
        return cls(FaultKind.DATA_LOST, describe_lost_key(key))


class InputResolved(NamedTuple):
    """One block or part that consumer requested is available, or has failed."""

    consumer: object
    failure: BlockFailure | None = None


class BlockAwaited(NamedTuple):
    """A consumer waits for a block that this node lacks, so its repair is urgent."""

    key: BlockKey


class CopyEnded(NamedTuple):
    version: Version
    block: int
    is_repair: bool
    failure: BlockFailure | None


EventQueue = deque[InputResolved | BlockAwaited | CopyEnded]
