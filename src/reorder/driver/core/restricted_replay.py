"""Restores the blocks of retired launches that a new epoch lacks.

See journal/decisions/restricted-replay.md.
"""

from collections import deque
from collections.abc import Callable

from reorder.driver.core.block_listing import BlockIndex
from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.core.replay_plan import Planning, ReplayPlanner, ReplayStep, UnrestrictableReplayError
from reorder.driver.core.versions import VersionTable
from reorder.driver.entry import Entry, Load
from reorder.protocol.identifiers import NO_SEQUENCE
from reorder.protocol.version import Version


class RestrictedReplay:
    """Lasts for at most one epoch. A block that it has restored is verified, so the next one keeps it."""

    def __init__(
        self,
        entries: list[Entry],
        resumed_versions: list[Version],
        max_cost: float,
        dispatcher: Dispatcher,
        needs_listing: bool,
    ) -> None:
        """entries have retired and stay so. The nodes also keep resumed_versions, which are not restored.

        With needs_listing, the nodes list their blocks even if entries have no versions.
        """
        self._entries = entries
        self._max_cost = max_cost
        self._dispatcher = dispatcher
        self._kept = [version for entry in entries for version in entry.get_output_versions() if version.id]
        self._is_planned = not (self._kept or needs_listing)
        self._kept += resumed_versions
        self._listing_sequence = NO_SEQUENCE
        self._planning: Planning[None] | None = None
        self._queued: deque[ReplayStep] = deque()
        self._running: deque[ReplayStep] = deque()
        self.load = Load()
        """Of the running steps."""
        self._follows_launches = False
        """The window has dispatched launches while the listing was overdue."""
        self.has_dispatched = False
        self.tile_count = 0

    @property
    def is_listing(self) -> bool:
        return bool(self._listing_sequence) and self._planning is None

    @property
    def is_dispatched(self) -> bool:
        return self._is_planned and not self._queued

    @property
    def needs_epoch(self) -> bool:
        """Steps must precede the launches that wait for them. A Squash would discard their finished tasks."""
        return self._follows_launches and bool(self._queued)

    @property
    def is_finished(self) -> bool:
        return self.is_dispatched and not self._running

    def advance(self, is_live: Callable[[Version], bool], versions: VersionTable, limit: Load) -> None:
        """Take the next steps, within the limit of the window, or raise UnrestrictableReplayError."""
        dispatcher, tree = self._dispatcher, self._dispatcher.tree
        if not self._is_planned:
            self._listing_sequence = self._listing_sequence or dispatcher.list_blocks(self._kept)
            if tree.replicas.value < self._listing_sequence:
                return
            self._follows_launches = dispatcher.last_sequence > self._listing_sequence
            self.has_dispatched = self._follows_launches
            self._planning = self._planning or self._plan_steps(is_live, versions)
            next(self._planning, None)
            if not self._is_planned:
                return
        if self.needs_epoch:
            return
        fault = tree.launches.fault
        if fault is not None and self._running and fault.key[0] <= self._running[-1].entry.sequence:
            raise UnrestrictableReplayError(f"a task ended with {fault.kind.name}")
        while self._running and self._running[0].entry.sequence <= tree.launches.value:
            step = self._running.popleft()
            self.load = self.load.subtract(step.entry.load)
            self._free_versions(step.dead_versions)
        while self._queued and (not self._running or self._fits_beside_running(self._queued[0], limit)):
            self._running.append(step := self._queued.popleft())
            self.load, self.has_dispatched = self.load.add(step.entry.load), True
            dispatcher.dispatch_entry(step.entry)
        if self.is_finished:
            dispatcher.keep_blocks(self._kept)

    def _fits_beside_running(self, step: ReplayStep, limit: Load) -> bool:
        return not step.follows_pass and self.load.add(step.entry.load).is_within(limit)

    def _plan_steps(self, is_live: Callable[[Version], bool], versions: VersionTable) -> Planning[None]:
        view, tree = self._dispatcher.view, self._dispatcher.tree
        index, tree.listings = BlockIndex(view, tree.listings), []
        part_count = max(member.executor_count for member in view.members)
        planner = ReplayPlanner(self._entries, index, is_live, self._max_cost, part_count)
        try:
            self._queued += yield from planner.plan_steps(versions.allocate_id)
        except RecursionError:
            raise UnrestrictableReplayError("an expression is nested too deeply to be rewritten") from None
        self._is_planned, self.tile_count = True, planner.tile_count

    def _free_versions(self, versions: list[Version]) -> None:
        self._dispatcher.send_frees([(version.id, version.placement) for version in versions])

    def free_temporaries(self) -> None:
        """Call this after the steps have been squashed."""
        self._free_versions([item for step in (*self._running, *self._queued) for item in step.dead_versions])
