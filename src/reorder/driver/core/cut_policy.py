"""When to commit. See journal/decisions/retired-observation.md and cut-cost.md."""

from enum import IntEnum
from math import inf, sqrt

from reorder.driver.entry import Entry
from reorder.protocol.cluster import View

COPY_TIME_FACTOR = 10
"""A busy cluster runs this many times as long as a cut would take before it takes one unasked."""
FAILURE_INTERVAL_FACTOR = 240
"""The assumed time between failures, as a multiple of commit_interval, for Young's checkpoint interval."""
MAX_INTERVAL_FACTOR = 600
"""Whatever a cut costs, it is taken after this multiple of commit_interval."""
MAX_UNCOMMITTED_ENTRIES = 16384
MAX_UNCOMMITTED_LOG_BYTES = 1 << 28
"""Of the uploads and payloads that the driver keeps for a replay."""
MIN_LARGE_CUT_BYTES = 1 << 24
"""A smaller cut is not worth abandoning, and its duration says little about bandwidth."""
NETWORK_BYTES_PER_SECOND = 100e6
SHARED_MEMORY_BYTES_PER_SECOND = 500e6
"""Per node, until a large cut has been timed."""
REPLAY_STEP_SECONDS = 0.002
"""What a replay spends on each entry beside its tasks."""
RETRY_SECONDS = 5.0
"""After a cut that nothing required has failed."""


class CutUrgency(IntEnum):
    NONE = 0
    BACKGROUND = 1
    """The copies have the lowest priority, and the cut is abandoned if a large version in it dies."""
    FORCED = 2
    """The cut keeps its versions until it ends. If it fails, nothing is rolled back."""
    REQUIRED = 3
    """The program cannot continue without it. If it fails, the uncommitted launches are rolled back."""


class Backlog:
    """Consecutive entries that have retired and not committed."""

    def __init__(self, start_time: float = 0.0) -> None:
        self.entries: list[Entry] = []
        self.start_time = start_time
        """When the work began that a replay would repeat, and not before the previous cut."""
        self.last_retire_time = 0.0
        self.replay_seconds = 0.0
        """The sum of CutPolicy.estimate_replay_seconds over entries."""
        self.log_bytes = 0
        self.has_launches = False
        """As opposed to drops alone."""
        self.needs_prompt_commit = False

    def add_entry(self, entry: Entry, now: float, replay_seconds: float = 0.0) -> None:
        if not self.entries:
            self.start_time = max(self.start_time, entry.dispatch_time or now)
        self.last_retire_time = now
        self.entries.append(entry)
        self.replay_seconds += replay_seconds
        self.log_bytes += entry.log_bytes
        self.has_launches |= entry.origin is not None
        self.needs_prompt_commit |= entry.needs_prompt_commit

    def extend(self, younger: "Backlog") -> None:
        self.replay_seconds += younger.replay_seconds
        for entry in younger.entries:
            self.add_entry(entry, younger.last_retire_time)


class CutPolicy:
    """Weighs the time that a cut takes against the work that a replay would repeat."""

    def __init__(self, commit_interval: float) -> None:
        self._interval = commit_interval
        self._assumed_seconds_per_byte = 0.0
        self._measured_seconds_per_byte: float | None = None
        self._retry_time = 0.0
        self._node_count = self._executor_count = 1

    @property
    def _seconds_per_byte(self) -> float:
        return self._measured_seconds_per_byte or self._assumed_seconds_per_byte

    def handle_view(self, view: View) -> None:
        self._node_count = max(1, len(view.members))
        self._executor_count = sum(member.executor_count for member in view.members)
        is_one_host = len({member.memory_domain for member in view.members}) == 1
        rate = SHARED_MEMORY_BYTES_PER_SECOND if is_one_host else NETWORK_BYTES_PER_SECOND
        self._assumed_seconds_per_byte = (view.replica_count - 1) / (rate * self._node_count)
        self._retry_time = 0.0

    def record_copy(self, nbytes: int, seconds: float) -> None:
        if nbytes >= MIN_LARGE_CUT_BYTES:
            self._measured_seconds_per_byte = seconds / nbytes

    def record_failure(self, now: float) -> None:
        self._retry_time = now + RETRY_SECONDS

    def is_full(self, backlog: Backlog) -> bool:
        """Whether no further entry may retire until backlog is in a cut."""
        max_entry_count = MAX_UNCOMMITTED_ENTRIES if self._interval else 1
        return len(backlog.entries) >= max_entry_count or backlog.log_bytes >= MAX_UNCOMMITTED_LOG_BYTES

    def estimate_replay_seconds(self, entry: Entry) -> float:
        """Return the time to restore the mean node's share of the retired entry.

        The entry's duration is that of its slowest node. Executors that wait for inputs may also wait for
        that node, so their time counts for at most one transfer of the outputs.
        """
        if not entry.is_reproducible:
            return inf  # Every uncommitted launch may have to run again.
        summary = entry.summary
        parallelism = max(self._node_count, min(self._executor_count, summary.block_count))
        idle_seconds = sum([times.transfer for times in (summary.stage_times or {}).values()])
        transfer_seconds = min(idle_seconds / parallelism, entry.load.nbytes * self._seconds_per_byte)
        return REPLAY_STEP_SECONDS + summary.executor_seconds / parallelism + transfer_seconds

    def compute_max_age(self, new_bytes: int) -> float:
        """Return the seconds of work that justify a copy of new_bytes."""
        copy_seconds = new_bytes * self._seconds_per_byte
        optimal_age = sqrt(2 * copy_seconds * FAILURE_INTERVAL_FACTOR * self._interval)
        max_age = max(self._interval, optimal_age, COPY_TIME_FACTOR * copy_seconds)
        return min(max_age, MAX_INTERVAL_FACTOR * self._interval)

    def _is_cut_due(self, backlog: Backlog, new_bytes: int, now: float) -> bool:
        age = now - backlog.start_time
        if new_bytes >= MIN_LARGE_CUT_BYTES and age < MAX_INTERVAL_FACTOR * self._interval:
            age = min(age, backlog.replay_seconds)
        return age >= self.compute_max_age(new_bytes)

    def get_urgency(
        self, backlog: Backlog, new_bytes: int, is_idle: bool, is_under_pressure: bool, now: float
    ) -> CutUrgency:
        """Return the urgency of a cut that no call waits for, and that would copy new_bytes.

        is_under_pressure: failures keep coming, a node is leaving, or a commit would free much memory
        or release the output of tasks.
        """
        if not backlog.entries:
            return CutUrgency.NONE
        if backlog.needs_prompt_commit or self.is_full(backlog):
            return CutUrgency.REQUIRED
        if now < self._retry_time:
            return CutUrgency.NONE
        if is_under_pressure or self._is_cut_due(backlog, new_bytes, now):
            return CutUrgency.FORCED
        if is_idle and now - backlog.last_retire_time >= self._interval:
            return CutUrgency.BACKGROUND if new_bytes >= MIN_LARGE_CUT_BYTES else CutUrgency.FORCED
        return CutUrgency.NONE
