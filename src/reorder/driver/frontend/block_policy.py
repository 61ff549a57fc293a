"""Runs a user's function on a small array as one block, once that function has proved cheap.

A block costs its node and executor about as much as 20 cheap tiles, and every further node adds a message. No
value depends on the choice, because planning derives no block boundaries from those of a small version. See
journal/decisions/small-launches.md.
"""

from collections.abc import Callable, Hashable

from reorder.driver.entry import Entry, EntryState
from reorder.protocol.messages import LaunchSummary

MAX_MEAN_BLOCK_SECONDS = 0.002
"""Separate blocks that take less, including their issue, may be faster as one."""
MERGED_SECONDS = 0.001
MERGED_FACTOR = 2
"""One block is faster than separate ones if it takes MERGED_SECONDS, or this many times their mean."""
SLOW_SECONDS = 0.02
"""One sample above this ends the merging. A shorter one may be a delay of the operating system."""
SAMPLE_COUNT = 3
BACKOFF_FACTOR = 8
MAX_FUNCTIONS = 256


class FunctionCost:
    """The recent launches of one function on one tile grid."""

    def __init__(self) -> None:
        self.is_merged = False
        self._sample: Entry | None = None
        self._contrary_count = 0
        """Consecutive samples that favor the other choice."""
        self._required_count = SAMPLE_COUNT
        self._max_merged_seconds = MERGED_SECONDS

    def offer_sample(self, entry: Entry) -> None:
        """entry was planned with the current is_merged. A running sample is kept until it is complete."""
        if self._sample is None or self._sample.state != EntryState.DISPATCHED:
            self._sample = entry

    def update_choice(self) -> bool:
        """Evaluate the sample if it is complete. Return whether is_merged has changed."""
        if (entry := self._sample) is None or entry.state < EntryState.COMPLETE:
            return False
        self._sample = None
        return self.record_summary(entry.summary)

    def record_summary(self, summary: LaunchSummary) -> bool:
        seconds = summary.total_seconds
        if self.is_merged:
            self._contrary_count = self._contrary_count + 1 if seconds > self._max_merged_seconds else 0
            if self._contrary_count < SAMPLE_COUNT and seconds < SLOW_SECONDS:
                return False
            self._required_count *= BACKOFF_FACTOR
        else:
            is_cheap = seconds < MAX_MEAN_BLOCK_SECONDS * summary.block_count
            self._contrary_count = (
                self._contrary_count + 1 if is_cheap and not summary.reused_tile_count else 0
            )
            if self._contrary_count < self._required_count:
                return False
            self._max_merged_seconds = max(MERGED_SECONDS, MERGED_FACTOR * seconds / summary.block_count)
        self.is_merged, self._contrary_count = not self.is_merged, 0
        return True


class BlockPolicy:
    def __init__(self, stop_runahead: Callable[[str], None]) -> None:
        self._stop_runahead = stop_runahead
        self._costs: dict[Hashable, FunctionCost] = {}

    def get_cost(self, key: Hashable, is_predicting: bool) -> FunctionCost:
        """The runahead fork measures nothing, so it ends when a choice changes."""
        if (cost := self._costs.get(key)) is None:
            if len(self._costs) >= MAX_FUNCTIONS:
                self._costs.clear()
            cost = self._costs[key] = FunctionCost()
        elif not is_predicting and cost.update_choice():
            self._stop_runahead("block count")
        return cost
