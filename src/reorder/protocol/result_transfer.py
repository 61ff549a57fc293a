"""Messages by which the new primary of a shard takes over the results that the previous one has kept."""

from reorder.protocol.bulk import BufferLease, ReleaseBuffers
from reorder.protocol.messages import Message


class ResultRequest(Message):
    """The answer is one ResultHeader or ResultsExhausted."""

    shards: list[int]


class ResultHeader(Message):
    record: bytes
    """An encoded node.scheduling.reuse.KeptResult."""
    outputs: BufferLease
    squash_count: int
    """The Squash commands that the sender has received. A receiver with another count drops the result."""


class ResultsExhausted(Message):
    pass


ResultMessage = ResultRequest | ResultHeader | ResultsExhausted | ReleaseBuffers
