"""Decides how a new epoch regains the uncommitted work: by a restricted replay, or by a full one."""

import logging
from collections import Counter
from collections.abc import Callable
from math import inf

from reorder.driver.core.commit import Committer
from reorder.driver.core.finished_passes import FinishedPasses, PassTracker
from reorder.driver.core.finished_writes import add_finished_blocks, can_keep_writes, collect_finished_writes
from reorder.driver.core.limits import Limits
from reorder.driver.core.observation import ObservationTracker
from reorder.driver.core.replay_plan import UnrestrictableReplayError
from reorder.driver.core.restricted_replay import RestrictedReplay
from reorder.driver.core.resumption import keep_finished_blocks
from reorder.driver.core.tables import RenameTables
from reorder.driver.core.versions import VersionTable
from reorder.driver.core.window import Window
from reorder.driver.entry import Entry, Load
from reorder.primitives.expressions import has_source
from reorder.protocol.cluster import View
from reorder.protocol.version import Version

logger = logging.getLogger(__name__)

MIN_REPLAY_SECONDS = 0.05
"""Launches that ran for no longer are replayed in full, which needs no listing and no plan."""
MIN_SOURCE_REPLAY_SECONDS = 1.0
"""Launches that read a file count for no less, because the program may have removed that file since."""
MAX_UNRETIRED_SECONDS = 1.0
"""An unretired launch counts for no more, because it may only have waited for a silent node."""
PLANNED_BLOCKS_PER_SECOND = 5000
"""Per second that the launches ran. Planning then takes at most about a third of that time."""
LISTING_TIMEOUT_SECONDS = 0.5
"""The window then runs ahead of the replay, so that a further silent node does not idle all others."""

_NO_LOAD = Load()


def _measure_running_seconds(entries: list[Entry]) -> float:
    """Return the time during which at least one of the consecutive, complete entries was running."""
    seconds = end_time = 0.0
    for entry in entries:
        if entry.records:
            seconds += max(0.0, entry.complete_time - max(entry.dispatch_time, end_time))
            end_time = entry.complete_time
    return seconds


class ReplayController:
    """While is_restoring, nothing may retire, commit, fail or be read."""

    def __init__(
        self,
        window: Window,
        committer: Committer,
        tables: RenameTables,
        versions: VersionTable,
        observations: ObservationTracker,
        statistics: Counter[str],
        get_cached_versions: Callable[[], list[Version]],
    ) -> None:
        self._get_cached_versions = get_cached_versions
        self._window = window
        self._committer = committer
        self._tables = tables
        self._versions = versions
        self._observations = observations
        self._statistics = statistics
        self._restricted: RestrictedReplay | None = None
        self._seconds = 0.0
        """What a full replay would repeat, as of the end of the last epoch."""
        self._listing_deadline: float | None = None
        self._is_listing_overdue = False
        self._is_copying = False
        self._tracker: PassTracker | None = None
        self._finished_passes: FinishedPasses | None = None
        """Those that the restricted replay keeps."""

    @property
    def is_restoring(self) -> bool:
        return self._restricted is not None

    @property
    def admits_dispatch(self) -> bool:
        """Whether the window may dispatch. Its tasks wait for a missing block as for any other."""
        return self._restricted is None or self._restricted.is_dispatched or self._is_listing_overdue

    @property
    def needs_epoch(self) -> bool:
        return self._restricted is not None and self._restricted.needs_epoch

    @property
    def load(self) -> Load:
        return _NO_LOAD if self._restricted is None else self._restricted.load

    def end_epoch(self, view: View, now: float) -> None:
        """Queue the unretired entries again. No cut may be in progress."""
        window = self._window
        self._seconds = _measure_running_seconds(self._committer.backlog.entries)
        self._seconds += min(window.measure_running_seconds(now), MAX_UNRETIRED_SECONDS)
        tracker, self._tracker = self._track_passes(now), None
        passes = self._finished_passes = tracker.take_finished_passes() if tracker else None
        if passes is not None:
            self._seconds += now - passes.entry.dispatch_time
        stages = (record.stage for entry in self._committer.backlog.entries for record in entry.records)
        if any(has_source(operand.expression) for stage in stages for operand in stage.operands):
            self._seconds = max(self._seconds, MIN_SOURCE_REPLAY_SECONDS)
        oldest = next((entry for entry in window.get_entries() if entry.records), None)
        if oldest is not None and oldest.sequence and can_keep_writes(oldest):
            oldest.finished_writes = collect_finished_writes(oldest, window.dispatcher.view.epoch)
        if view.dispatch_level != window.dispatcher.view.dispatch_level:
            window.discard_kept_outputs()  # Built-in code now gives other bits, and no digest would show it.
            for entry in window.get_entries():
                entry.finished_writes = None
        elif self._seconds > MIN_REPLAY_SECONDS:
            keep_finished_blocks(window.get_entries())
        window.reset_entries()
        if passes is not None:
            passes.restore_entry(self._versions)
        for entry in window.queued:
            entry.is_replay = True

    def begin_epoch(self, forces_cuts: bool) -> None:
        # A listing that arrived after its timeout shows a slow node, and the next one may be as late.
        self._listing_deadline = inf if self.needs_epoch else None
        self._is_listing_overdue = self._is_copying = False
        # Only a full replay commits on its way, and so advances between failures that keep coming.
        is_starved, self._restricted = self.is_restoring and forces_cuts, None
        has_writes = any(entry.finished_writes for entry in self._window.queued)
        if is_starved or (self._seconds <= MIN_REPLAY_SECONDS and not has_writes):
            self.replay_in_full()
            return
        passes = self._finished_passes
        self._restricted = RestrictedReplay(
            [*self._committer.backlog.entries, *([passes.log_entry] if passes else [])],
            [
                *(version for entry in self._window.queued for version in entry.get_kept_versions()),
                *self._get_cached_versions(),
            ],
            PLANNED_BLOCKS_PER_SECOND * self._seconds,
            self._window.dispatcher,
            needs_listing=has_writes,
        )

    def advance(self, limit: Load, now: float) -> None:
        """Call this before the window collects its reports, which may hold a fault of the replay."""
        if (replay := self._restricted) is None or not self._window.dispatcher.can_dispatch:
            return
        queued_writes = [entry.finished_writes for entry in self._window.queued if entry.finished_writes]
        for listing in self._window.dispatcher.tree.listings:
            for writes in queued_writes:
                add_finished_blocks(writes, listing.finished)
            listing.finished = []
        try:
            if self._finished_passes is not None and not self._finished_passes.entry.finished_stage_count:
                raise UnrestrictableReplayError("the launch whose passes were being restored is squashed")
            replay.advance(self._is_live, self._versions, limit)
        except UnrestrictableReplayError as error:
            logger.info("Replaying every uncommitted launch, because %s", error)
            self.replay_in_full()
            return
        if self._listing_deadline is None:
            self._listing_deadline = now + LISTING_TIMEOUT_SECONDS
        self._is_listing_overdue = replay.is_listing and now >= self._listing_deadline and not queued_writes
        if replay.is_finished:
            self._restricted = self._finished_passes = None
            self._statistics.update(replays_restricted=1, tasks_recomputed=replay.tile_count)

    def start_copies(self) -> None:
        """A cut will follow the replay, so let the backups copy now. They wait for a missing block."""
        replay, dispatcher = self._restricted, self._window.dispatcher
        if replay is None or not replay.has_dispatched or self._is_copying or not dispatcher.can_replicate:
            return
        written_keys = {key for entry in self._window.get_entries() for key in entry.writes}
        self._committer.start_early_copies(dispatcher, self._tables.get_unreplicated_versions(written_keys))
        self._is_copying = True

    def _is_live(self, version: Version) -> bool:
        passes = self._finished_passes
        return self._tables.is_live(version) or (passes is not None and version in passes.live_versions)

    def _track_passes(self, now: float) -> PassTracker | None:
        """Return the tracker of the oldest entry, if that runs or resumes."""
        entry, tracker = self._window.get_oldest_entry(), self._tracker
        if entry is None or not (entry.sequence or entry.finished_stage_count):
            tracker = None
        elif tracker is None or tracker.entry is not entry or tracker.sequence != entry.sequence:
            tracker = PassTracker(entry, self._committer.policy, now)
        self._tracker = tracker
        return tracker

    def copy_finished_passes(self, limits: Limits, now: float) -> None:
        """Call this on each tick."""
        if not self.is_restoring and self._committer.is_idle and (tracker := self._track_passes(now)):
            free_bytes = (limits.capacity_bytes - self._tables.stored_bytes) * limits.replica_count
            tracker.copy_results(self._window.dispatcher, free_bytes - tracker.entry.load.nbytes, now)

    def discard_uncommitted(self) -> list[Entry]:
        """Return to the committed state, and return the entries that had retired since."""
        self._observations.discard_uncommitted()
        return self._committer.discard_uncommitted()

    def replay_in_full(self) -> None:
        """Discard every uncommitted block, and queue the retired entries again."""
        window, entries = self._window, self.discard_uncommitted()
        replay, self._restricted, self._finished_passes = self._restricted, None, None
        window.discard_kept_outputs()
        if any(entry.records for entry in entries):
            for entry in window.queued:
                if not entry.runs_alone:  # Its inputs have not been observed, so no digest verifies them.
                    entry.finished_writes = None
        if replay is not None and replay.has_dispatched:
            window.requeue_entries(entries)
            replay.free_temporaries()
        else:
            # A Squash or a Free would also discard the results of slow tasks, which the replay reuses.
            window.reset_entries(entries)
            self._versions.take_freed()
        window.dispatcher.keep_blocks(self._get_cached_versions())
        for entry in entries:
            entry.is_replay = True
        self._statistics["replays_full"] += any(entry.records for entry in entries)
