"""Messages by which the new primary of a shard takes over the results that the previous one has kept."""

from reorder.protocol.messages import Message


class ResultRequest(Message):
    """The answer is one ResultHeader and its ResultFragments, in one stream, or ResultsExhausted."""

    shards: list[int]


class ResultHeader(Message):
    record: bytes
    """An encoded node.scheduling.reuse.CachedResult."""
    output_sizes: list[int]
    squash_count: int
    """The Squash commands that the sender has received. A receiver with another count drops the result."""


class ResultFragment(Message):
    output_index: int
    offset: int
    data: memoryview


class ResultsExhausted(Message):
    pass


ResultMessage = ResultRequest | ResultHeader | ResultFragment | ResultsExhausted
