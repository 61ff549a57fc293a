"""Keeps the versions of cached results on the nodes, without a backup, until their storage is needed.

No register and no cut refers to them, and the front end plans as if they took no storage. An entry that reads
or fills the cache also has a plan that does neither, so any of them may be freed between two dispatches.
A new epoch keeps them, and their first reader waits for a CacheRepair. See journal/decisions/result-cache.md.
"""

import logging
from collections import Counter
from collections.abc import Collection, Iterable

import numpy as np
from numpy.typing import NDArray

from reorder.driver.core.block_sizes import count_member_bytes
from reorder.driver.core.cache_repair import CacheRepair
from reorder.driver.core.cache_repair_plan import RepairPlanner, UnrepairableCacheError
from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.core.limits import USABLE_STORAGE_FRACTION, Limits
from reorder.driver.core.versions import VersionTable
from reorder.driver.core.window import Window
from reorder.driver.entry import CachedResult, CachePlan, Entry
from reorder.protocol.cluster import View
from reorder.protocol.messages import TaskProperties
from reorder.protocol.version import Version

logger = logging.getLogger(__name__)

WORKING_BYTES_FACTOR = 2
"""A byte that a launch allocates reserves this many: for its backup, or for the transfers of a shuffle."""


class CachedVersions:
    def __init__(self, versions: VersionTable, statistics: Counter[str]) -> None:
        self._versions = versions
        self._statistics = statistics
        self._results: dict[CachedResult, None] = {}
        """From their first dispatch on, least recently used first."""
        self._unlisted: set[CachedResult] = set()
        """Those that were filled in an earlier epoch, and may lack blocks."""
        self._repair: CacheRepair | None = None
        self._member_bytes: dict[CachedResult, NDArray[np.float64]] = {}
        """In this epoch."""

    @property
    def is_repairing(self) -> bool:
        return self._repair is not None

    def get_versions(self) -> list[Version]:
        return [version for result in self._results if result.is_on_nodes for version in result.versions]

    def count_bytes(self) -> int:
        """Any thread may call this."""
        return sum([result.nbytes for result in list(self._results) if result.is_on_nodes])

    def prepare_dispatch(
        self, entry: Entry, window: Window, limits: Limits, stored_bytes: int, is_restoring: bool
    ) -> bool:
        """Select the plan of entry, and evict results until it fits. Return False if it has to wait.

        is_restoring means that a restricted replay is in progress.
        """
        if self.is_repairing:
            return False
        if not self._results and entry.cache_plan is None:
            return True
        self._results = {result: None for result in self._results if result.is_on_nodes}
        factor = max(WORKING_BYTES_FACTOR, limits.replica_count)
        max_bytes = limits.replica_count * (limits.capacity_bytes - stored_bytes)
        if plan := entry.cache_plan:
            is_usable = not (plan.consumed and entry.dispatch_time)
            is_usable &= all(result.is_on_nodes and result.consumer in (None, plan) for result in plan.reads)
            needed_bytes = factor * plan.load.nbytes + _sum_bytes(plan.results) - plan.saved_bytes
            is_usable &= window.dispatcher.can_replicate  # Otherwise its results could not be observed.
            self._select_plan(entry, plan if is_usable and needed_bytes <= max_bytes else None)
        own = []
        if plan := entry.cache_plan:
            if plan.consumed and any(item.cache_plan for item in window.running):
                return False
            if unlisted := [result for result in plan.reads if result in self._unlisted]:
                if not (is_restoring or window.complete or window.running):
                    planner = RepairPlanner(
                        window.dispatcher.view, limits.cluster_shape, self._versions.allocate_id
                    )
                    self._repair = CacheRepair(entry, unlisted, window.dispatcher, planner)
                return False
            own, max_bytes = plan.results, max_bytes + plan.saved_bytes
        max_bytes -= factor * (window.dispatched_bytes + entry.load.nbytes)
        if plan or _sum_bytes({*self._results, *own}) > max_bytes:
            older = (*window.complete, *window.running)
            kept = {
                *own,
                *(result for item in older if item.cache_plan for result in item.cache_plan.results),
            }
            if _sum_bytes(kept) > max(0, max_bytes):
                return False
            self._evict_results(kept, max_bytes, window, limits)
        for result in own:
            self._results.pop(result, None)
            self._results[result] = None
            self._unlisted.discard(result)
        for result in plan.fills if plan else ():
            result.consumer = None  # In a replay. Its former consumer must not free it while entry runs.
        for result in plan.consumed if plan else ():
            result.consumer = plan
        return True

    def advance_repair(self, window: Window, limits: Limits, stored_bytes: int) -> None:
        """Call this before the window collects its reports."""
        if (repair := self._repair) is None:
            return

        def reserve_storage(nbytes: int) -> bool:
            assert repair.entry.cache_plan is not None
            reads = repair.entry.cache_plan.reads
            max_bytes = limits.replica_count * (limits.capacity_bytes - stored_bytes) - nbytes
            if _sum_bytes(reads) > max_bytes:
                return False
            self._evict_results(reads, max_bytes, window, limits)
            return True

        try:
            if repair.advance(reserve_storage):
                self._statistics["cache_blocks_repaired"] += repair.block_count
                self._unlisted.difference_update(repair.results)
                self._close_repair()
        except UnrepairableCacheError as error:
            logger.info("Discarding a cached result that lacks blocks, because %s", error)
            self._close_repair()
            for result in repair.results:
                self._free_result(result)

    def _close_repair(self) -> None:
        repair, self._repair = self._repair, None
        if repair is not None:
            repair.close()
            for result in repair.results if repair.has_unchecked_blocks else ():
                self._free_result(result)

    def end_epoch(self, keeps_results: bool) -> None:
        """No entry may be dispatched."""
        self._close_repair()
        if not keeps_results:
            self.free_results()
        self._unlisted, self._member_bytes = set(self._results), {}

    def _evict_results(
        self, kept: Collection[CachedResult], max_bytes: int, window: Window, limits: Limits
    ) -> None:
        """Free the least recently used results until the others and kept have at most max_bytes."""
        for result in [result for result in self._results if result.is_on_nodes and result not in kept]:
            if not self._can_hold({*self._results, *kept}, max_bytes, window.dispatcher.view, limits):
                self._free_result(result)
                self._statistics["cache_evictions"] += 1
        window.dispatcher.send_frees(self._versions.take_freed())

    def _can_hold(self, results: set[CachedResult], max_bytes: int, view: View, limits: Limits) -> bool:
        """Return whether results have at most max_bytes, and fit on each member."""
        if _sum_bytes(results) > max_bytes:
            return False
        self._member_bytes = {
            item: self._member_bytes[item]
            if item in self._member_bytes
            else count_member_bytes(item.versions, view)
            for item in results
        }
        sizes = np.array([member.memory_bytes + member.disk_bytes for member in view.members])
        other_fraction = (limits.replica_count * limits.capacity_bytes - max_bytes) / sizes.sum()
        return bool(
            np.all(sum(self._member_bytes.values()) <= (USABLE_STORAGE_FRACTION - other_fraction) * sizes)
        )

    def end_entry(self, entry: Entry, is_retired: bool = False) -> None:
        """Free what remains of the inputs that entry has consumed. It will not run with its plan again."""
        if self._repair is not None and self._repair.entry is entry:
            self._close_repair()
        for result in entry.cache_plan.consumed if entry.cache_plan else ():
            if result.consumer is entry.cache_plan:
                result.is_replaced = is_retired
                if entry.dispatch_time:
                    self._free_result(result)
                result.consumer = None

    def _select_plan(self, entry: Entry, plan: CachePlan | None) -> None:
        """Give entry the records of plan. With None, it has its ordinary plan from now on."""
        assert entry.cache_plan is not None
        uses_cache = entry.records is entry.cache_plan.records
        if plan is not None and not uses_cache:
            plan.ordinary_records, plan.ordinary_load = entry.records, entry.load
            plan.ordinary_properties = entry.properties
            entry.records, entry.load = plan.records, plan.load
            # The two plans have different digests, so the program must not see it before its commit.
            entry.properties |= TaskProperties.IRREPRODUCIBLE
            self._statistics["cache_hits"] += len(plan.reads)
        elif plan is None and uses_cache:
            self.end_entry(entry)
            entry.records, entry.load = entry.cache_plan.ordinary_records, entry.cache_plan.ordinary_load
            entry.properties = entry.cache_plan.ordinary_properties
            for version in entry.get_kept_versions():
                self._versions.free_version(version)
            entry.kept_outputs = {}
        entry.cache_plan = plan

    def handle_full_storage(self, window: Window) -> None:
        """A node is full. Run the entries again, without the results that they do not read.

        If there are none, empty the cache, and give the entries their ordinary plans.
        """
        self._close_repair()
        for result in self._results:
            result.has_failed_replacement = result.consumer is not None
        window.requeue_entries()
        reads = {result for entry in window.queued if entry.cache_plan for result in entry.cache_plan.reads}
        unused = [result for result in self._results if result.is_on_nodes and result not in reads]
        for entry in window.queued:
            if entry.cache_plan is not None and not unused:
                self._select_plan(entry, None)
        for result in unused or list(self._results):
            self._free_result(result)
        window.dispatcher.send_frees(self._versions.take_freed())

    def evict_all_results(self, dispatcher: Dispatcher) -> None:
        """A refill lacks space. No entry may be dispatched."""
        self._statistics["cache_evictions"] += sum(result.is_on_nodes for result in self._results)
        self.free_results()
        dispatcher.send_frees(self._versions.take_freed())

    def release_owner(self, version: Version) -> None:
        """version is dead, and so is every expression that contains it."""
        for result in [result for result in self._results if version in result.owners]:
            self._free_result(result)

    def free_results(self) -> None:
        """No entry may be dispatched."""
        for result in list(self._results):
            self._free_result(result)

    def _free_result(self, result: CachedResult) -> None:
        if self._repair is not None and result in self._repair.results:
            self._close_repair()
        self._results.pop(result, None)
        self._unlisted.discard(result)
        for version in result.versions:
            self._versions.free_version(version)


def _sum_bytes(results: Iterable[CachedResult]) -> int:
    return sum([result.nbytes for result in results])
