"""Restores the blocks of retired launches that a new epoch lacks. See journal/restricted-replay.md.

The launches stay retired. Until the replay ends, nothing retires, commits or is read, but younger launches
may run: a task waits for a missing block as for any other.
"""

from collections import Counter, deque

from reorder.driver.core.block_listing import BlockIndex
from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.core.replay_plan import ReplayPlanner, ReplayStep, UnrestrictableReplayError
from reorder.driver.core.tables import RenameTables
from reorder.driver.core.versions import VersionTable
from reorder.driver.entry import Entry, Load
from reorder.protocol.identifiers import NO_SEQUENCE

MIN_REPLAY_SECONDS = 0.05
"""Launches that ran for less than this are replayed in full, which needs no listing and no plan."""
PLANNED_BLOCKS_PER_SECOND = 5000
"""Per second that the launches ran. Planning then takes at most about a quarter of that time."""
MAX_PLANNED_BLOCKS = 50_000
"""The I/O thread sends no heartbeat while it plans."""


def measure_running_seconds(entries: list[Entry]) -> float:
    """Return the time during which at least one of the consecutive entries was running."""
    seconds = end_time = 0.0
    for entry in entries:
        if entry.records:
            seconds += max(0.0, entry.complete_time - max(entry.dispatch_time, end_time))
            end_time = entry.complete_time
    return seconds


def can_restrict_replay(entries: list[Entry]) -> bool:
    return any(entry.records for entry in entries) and measure_running_seconds(entries) >= MIN_REPLAY_SECONDS


class RestrictedReplay:
    """Lasts for at most one epoch. A block that it has restored is verified, so the next one keeps it."""

    def __init__(
        self,
        entries: list[Entry],
        tables: RenameTables,
        versions: VersionTable,
        dispatcher: Dispatcher,
        statistics: Counter[str],
    ) -> None:
        self._entries = entries
        self._tables = tables
        self._versions = versions
        self._dispatcher = dispatcher
        self._statistics = statistics
        self._kept = [version for entry in entries for version in entry.get_output_versions() if version.id]
        self._listing_sequence = NO_SEQUENCE
        self._is_planned = False
        self._queued: deque[ReplayStep] = deque()
        self._running: deque[ReplayStep] = deque()
        self.load = Load()
        """Of the running steps."""
        self.has_dispatched = False

    @property
    def is_dispatched(self) -> bool:
        """Whether younger launches may be dispatched."""
        return self._is_planned and not self._queued

    @property
    def is_finished(self) -> bool:
        return self.is_dispatched and not self._running

    def advance(self, limit: Load) -> None:
        """Take the next steps, within the bounds of the window, or raise UnrestrictableReplayError."""
        dispatcher, tree = self._dispatcher, self._dispatcher.tree
        if not self._listing_sequence:
            self._listing_sequence = dispatcher.list_blocks(self._kept)
        if not self._is_planned:
            if tree.replicas.value < self._listing_sequence:
                return
            self._plan_steps()
        fault = tree.launches.fault
        if fault is not None and self._running and fault.key[0] <= self._running[-1].entry.sequence:
            raise UnrestrictableReplayError(f"a task ended with {fault.kind.name}")
        while self._running and self._running[0].entry.sequence <= tree.launches.value:
            self._free_temporaries(self._running.popleft())
        while self._queued and (
            not self._running or self.load.add(self._queued[0].entry.load).is_within(limit)
        ):
            self._running.append(step := self._queued.popleft())
            self.load, self.has_dispatched = self.load.add(step.entry.load), True
            dispatcher.dispatch_entry(step.entry)
        if self.is_finished:
            dispatcher.keep_blocks(self._kept)
            self._statistics["replays_restricted"] += 1

    def _plan_steps(self) -> None:
        view, tree = self._dispatcher.view, self._dispatcher.tree
        max_cost = min(MAX_PLANNED_BLOCKS, PLANNED_BLOCKS_PER_SECOND * measure_running_seconds(self._entries))
        index, tree.listings = BlockIndex(view, tree.listings), []
        part_count = max(member.executor_count for member in view.members)
        planner = ReplayPlanner(self._entries, index, self._tables.is_live, max_cost, part_count)
        self._queued += planner.plan_steps(self._versions.allocate_id)
        self._is_planned = True
        self._statistics["tasks_recomputed"] += planner.tile_count

    def _free_temporaries(self, step: ReplayStep) -> None:
        self.load = self.load.subtract(step.entry.load)
        self._dispatcher.send_frees([(version.id, version.placement) for version in step.dead_versions])

    def abandon(self) -> None:
        """Free the temporaries. Call this after the steps have been squashed."""
        steps = (*self._running, *self._queued) if self.has_dispatched else ()
        self._dispatcher.send_frees(
            [(item.id, item.placement) for step in steps for item in step.dead_versions]
        )
