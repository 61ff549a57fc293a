"""The members that are leaving and still have blocks, as sources of a repair."""

from bisect import bisect
from collections import Counter
from itertools import accumulate

from reorder.protocol.cluster import View
from reorder.protocol.version import BlockKey

_GOLDEN_RATIO = 0.6180339887
"""Its consecutive multiples are spread evenly modulo 1."""


class DrainingSources:
    def __init__(self, view: View) -> None:
        shards = {number: shard for number, shard in enumerate(view.shards) if shard.former_holders}
        holders = {index for shard in view.shards for index in shard.holders} if shards else set()
        self.by_shard = {
            number: indices
            for number, shard in shards.items()
            if (indices := [index for index in shard.former_holders if index not in holders])
        }
        """The former holders that hold no shard any more."""
        self._loads = Counter(index for indices in self.by_shard.values() if indices[1:] for index in indices)

    def choose_sources(self, shard: int, key: BlockKey) -> list[int]:
        """Return the preferred source of key, if any. A member with many shards to send gets few of each."""
        if len(indices := self.by_shard.get(shard, [])) < 2:
            return indices
        bounds = list(accumulate(1 / self._loads[index] for index in indices))
        return [indices[bisect(bounds, (key[0] % 1024 + key[1]) * _GOLDEN_RATIO % 1 * bounds[-1])]]
