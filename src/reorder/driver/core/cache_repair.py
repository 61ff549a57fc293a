"""Restores the blocks that a new epoch lacks of the cached results that one entry reads.

See journal/decisions/cache-repair.md.
"""

from collections.abc import Callable

from msgspec.structs import replace

from reorder.driver.core.block_listing import BlockIndex
from reorder.driver.core.cache_repair_plan import RepairPlanner, UnrepairableCacheError
from reorder.driver.core.dispatch import ENCODING_ERRORS, Dispatcher
from reorder.driver.entry import CachedResult, Entry, Load
from reorder.primitives.expressions import get_versions
from reorder.primitives.pins import pin_registry
from reorder.protocol.messages import TaskOutput


class CacheRepair:
    """Lasts for at most one epoch, while entry is the oldest of the window and is queued."""

    def __init__(
        self, entry: Entry, results: list[CachedResult], dispatcher: Dispatcher, planner: RepairPlanner
    ) -> None:
        self.entry = entry
        self.results = results
        self._versions = [version for result in results for version in result.versions]
        self._dispatcher = dispatcher
        self._planner = planner
        self._listing_sequence = dispatcher.list_blocks(self._versions)
        self._step: Entry | None = None
        self._outputs: list[TaskOutput] = []
        self.block_count = 0
        """That were missing."""

    def advance(self, reserve_storage: Callable[[int], bool]) -> bool:
        """Return whether all blocks exist, or raise UnrepairableCacheError.

        Call this before the window collects its reports, which may hold a fault of the repair.
        """
        tree = self._dispatcher.tree
        if self._step is None:
            # A cut has cancelled the listing. A new one must not clear the fault of an open Replicate.
            if tree.replicas.value < self._listing_sequence and not tree.replicas.open_count:
                self._listing_sequence = self._dispatcher.list_blocks(self._versions)
            return tree.replicas.value >= self._listing_sequence and not self._dispatch_step(reserve_storage)
        if (fault := tree.launches.fault) is not None:
            raise UnrepairableCacheError(f"a task ended with {fault.kind.name}")
        self._outputs += [output for output in tree.outputs if output.key[0] == self._step.sequence]
        if tree.launches.value < self._step.sequence:
            return False
        if pin_registry.compare_outputs(self._outputs, keeps_digests=False):
            raise UnrepairableCacheError("its source has changed")
        self._step = None
        return True

    def _dispatch_step(self, reserve_storage: Callable[[int], bool]) -> bool:
        """Return False if no block is missing."""
        dispatcher, planner, plan = self._dispatcher, self._planner, self.entry.cache_plan
        index, dispatcher.tree.listings = BlockIndex(dispatcher.view, dispatcher.tree.listings), []
        missing = {version: sorted({*index.get_missing_blocks(version)}) for version in self._versions}
        self.block_count = sum(map(len, missing.values()))
        if not self.block_count:
            return False
        assert plan is not None
        for values, original in plan.originals.items():
            if any(map(missing.get, get_versions(values))):
                planner.add_result(values, original, missing.__getitem__)
        if not reserve_storage(nbytes := sum(planner.temporaries.values())):
            raise UnrepairableCacheError(f"buffers of {nbytes:,} bytes do not fit")
        step = Entry([], {}, Load(), self.entry.origin, is_replay=True)
        for stage in planner.stages:
            inputs = [version for operand in stage.operands for version in get_versions(operand.expression)]
            if not all(version.id for version in inputs):
                raise UnrepairableCacheError("an input of its expression has been freed")
            step.records.append(replace(plan.records[0], stage=stage, inputs=inputs, reported_operands=()))
        try:
            dispatcher.dispatch_entry(step)
        except ENCODING_ERRORS as error:
            raise UnrepairableCacheError(f"its stages could not be encoded: {error!r}") from None
        self._step = step
        return True

    def close(self) -> None:
        """Stop the tasks that still run, and free the temporaries. Call this once."""
        if self._step is not None:
            self._dispatcher.squash_after((self._step.sequence, -1, -1))
        self._dispatcher.send_frees([(item.id, item.placement) for item in self._planner.temporaries])

    @property
    def has_unchecked_blocks(self) -> bool:
        """Whether blocks may have been computed from a pinned source that has changed."""
        return self._step is not None
