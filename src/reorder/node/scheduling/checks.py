"""Lets a retry run some of the tiles that it could reuse, and compares their results with the kept ones.

Input keys cannot cover everything that a function may depend on, such as shared memory or a device.
"""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.node.scheduling.results import BlockResult

MIN_REUSED_PER_CHECK = 8
"""Every block that has other tiles to run is checked if it reuses this many, as that adds little time."""


class ReuseCheck(NamedTuple):
    units: range
    digest: int | None
    """Of the kept outputs of units."""
    sent_results: frozenset[Any]
    """What units sent to the driver."""

    def is_confirmed(self, digest: int | None, result: BlockResult) -> bool:
        return digest == self.digest and self.sent_results <= result.get_sent_results()


def choose_checked_units(result: BlockResult, matches: NDArray[np.bool_], seed: int) -> range:
    """Return matching units to run again. Units whose output was captured together stay together."""
    ranks = np.flatnonzero(matches)
    is_grouped = np.zeros(len(matches), bool)
    for units in result.outputs:
        is_grouped[units.start : units.stop] = True
    if len(single_ranks := ranks[~is_grouped[ranks]]):
        candidates = [range(rank, rank + 1) for rank in single_ranks.tolist()]
    else:
        groups = [units for units in result.outputs if matches[units.start]]
        least_count = min(map(len, groups))
        candidates = [units for units in groups if len(units) == least_count]
    return candidates[hash((seed, len(candidates))) % len(candidates)]
