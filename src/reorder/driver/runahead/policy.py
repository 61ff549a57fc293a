"""Decides when a fork is likely to repay its cost. It reads no clock. See journal/decisions/runahead.md."""

from collections.abc import Hashable
from dataclasses import dataclass

FORK_SECONDS = 0.008
FORK_SECONDS_PER_BYTE = 0.020 / (1 << 30)
"""Estimate for a heap in 4 KiB pages, used for growth since the last measured fork."""

EVIDENCE_FORK_COSTS = 2
"""Fork at once if earlier launches from the line were followed by this much waiting before a sync point."""
UNKNOWN_LINE_FORK_COSTS = 32
"""Without history and outside a loop, fork after this much waiting, which bounds the loss near 3%."""
KNOWN_LINE_FORK_COSTS = 64
"""If the history predicts no gain, fork only in a wait so long that the cost is negligible."""
BACKOFF_FACTOR = 8
MISPREDICTION_FORK_COSTS = 4
"""A misprediction also occupies executors with wrong tasks, and restarts those that it must kill."""
MAX_BACKOFF = 1024

ROUND_TRIP_SECONDS = 0.001
OVERLAP_FRACTION = 0.2
"""An adopted launch is credited with a round trip and this fraction of a blocking wait."""
MAX_LINES = 4096


@dataclass
class _LineHistory:
    following_seconds: float | None = None
    """Waiting between the line's first wait and the next sync point, when the line last ran."""
    backoff: int = 1


class ForkPolicy:
    """A line is any hashable that identifies a call site. An interval lasts until a sync point or a fork."""

    def __init__(self) -> None:
        self._lines: dict[Hashable, _LineHistory] = {}
        self._interval_seconds = 0.0
        self._first_waits: dict[Hashable, tuple[float, float]] = {}
        """For each line of this interval, _interval_seconds before and after its first wait."""
        self._measured_seconds, self._measured_heap_bytes = FORK_SECONDS, 0
        self.fork_seconds = FORK_SECONDS
        """Estimated cost of the next fork."""

    def record_heap_size(self, heap_bytes: int) -> None:
        growth = heap_bytes - self._measured_heap_bytes
        self.fork_seconds = max(FORK_SECONDS, self._measured_seconds + growth * FORK_SECONDS_PER_BYTE)

    def record_fork(self, seconds: float, heap_bytes: int) -> None:
        self._measured_seconds, self._measured_heap_bytes = seconds, heap_bytes
        self.record_heap_size(heap_bytes)

    def get_fork_delay(self, line: Hashable, is_in_loop: bool) -> float:
        """Return how long a wait at line must last before a fork is due."""
        history = self._lines.get(line) or _LineHistory()
        cost = self.fork_seconds * history.backoff
        evidence = history.following_seconds or 0.0
        if line in self._first_waits:
            evidence = max(evidence, self._interval_seconds - self._first_waits[line][0])
        if evidence >= EVIDENCE_FORK_COSTS * cost:
            return 0.0
        if history.following_seconds is None:
            if is_in_loop:
                return EVIDENCE_FORK_COSTS * cost
            return max(0.0, UNKNOWN_LINE_FORK_COSTS * cost - self._interval_seconds)
        return KNOWN_LINE_FORK_COSTS * cost

    def record_wait(self, line: Hashable, seconds: float) -> None:
        """Record a wait that no prediction shortened."""
        self._first_waits.setdefault(line, (self._interval_seconds, self._interval_seconds + seconds))
        self._interval_seconds += seconds

    def end_interval(self) -> None:
        for line, (_, end) in self._first_waits.items():
            self._get_history(line).following_seconds = self._interval_seconds - end
        self._clear_interval()

    def record_outcome(
        self, line: Hashable, adopted_count: int, blocking_seconds: float, is_mispredicted: bool = False
    ) -> None:
        """Record that a fork at line, where a wait took blocking_seconds, got adopted_count waits right."""
        history = self._get_history(line)
        cost_factor = MISPREDICTION_FORK_COSTS if is_mispredicted else 1
        gain = adopted_count * (ROUND_TRIP_SECONDS + OVERLAP_FRACTION * blocking_seconds)
        if gain >= cost_factor * self.fork_seconds:
            history.following_seconds, history.backoff = adopted_count * blocking_seconds, 1
        else:
            history.following_seconds = 0.0
            history.backoff = min(history.backoff * BACKOFF_FACTOR * cost_factor**2, MAX_BACKOFF)
        self._clear_interval()

    def record_repetition(self, line: Hashable) -> None:
        """Record that the launches after line are predicted without a fork."""
        self._get_history(line).following_seconds = 0.0
        self._clear_interval()

    def _clear_interval(self) -> None:
        self._first_waits.clear()
        self._interval_seconds = 0.0

    def _get_history(self, line: Hashable) -> _LineHistory:
        if line not in self._lines and len(self._lines) >= MAX_LINES:
            del self._lines[next(iter(self._lines))]
        return self._lines.setdefault(line, _LineHistory())
