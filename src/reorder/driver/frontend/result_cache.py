"""Finds the cached blocks of results that are not stored, and gives a launch the plan that uses them.

driver.core.cached_versions decides how long they stay on the nodes.
"""

from collections.abc import Hashable, Sequence
from copy import copy
from typing import Protocol

from msgspec.structs import replace

from reorder.driver.call_site import CallerState
from reorder.driver.core.cached_versions import WORKING_BYTES_FACTOR
from reorder.driver.core.requests import SyncLevel
from reorder.driver.entry import CachePlan, Load
from reorder.driver.frontend.batch import make_log_record
from reorder.driver.frontend.cache_planning import (
    CacheItem,
    CachePlanner,
    StorageBudget,
    get_cache_key,
    get_owners,
    has_stable_key,
)
from reorder.driver.frontend.progressive_release import ReplacementHistory
from reorder.driver.frontend.rechunk_planning import split_rechunk
from reorder.driver.frontend.submission import LaunchQueue
from reorder.driver.frontend.waiting import Waiter
from reorder.driver.launch import Launch, Origin
from reorder.primitives.expressions import (
    Blockwise,
    Expression,
    get_nbytes,
    get_structure_key,
    has_source,
    is_kernel,
    is_rechunk,
    iterate_nodes,
)
from reorder.primitives.recomputation import get_recorded_serial, is_recomputed
from reorder.primitives.stage import Stage, count_peak_bytes
from reorder.protocol.cluster import View
from reorder.protocol.grid import split_region
from reorder.protocol.identifiers import VersionSerial

USABLE_FRACTION = 0.98
"""Of the free storage. The rest is for the small results that follow, which would evict a full cache."""

WORKING_SET_FACTOR = 3
"""Operations on a stored array store their results too, so it must leave capacity for them."""


class CachingSession(Protocol):
    """The part of a session that a ResultCache uses."""

    queue: LaunchQueue
    waiter: Waiter

    def get_free_bytes(self) -> int: ...

    def allocate_temporary_serial(self) -> VersionSerial: ...


def copy_launch(launch: Launch) -> Launch:
    """Return a launch with the same results, whose stages can be rewritten separately."""
    result = copy(launch)
    result.stages = [replace(stage) for stage in launch.stages]
    pairs = zip(launch.stages, result.stages, strict=True)
    result.regrouped_stage = next((new for old, new in pairs if old is launch.regrouped_stage), None)
    result.properties = launch.properties._replace(is_fallible=True)
    return result


class ResultCache:
    def __init__(self, session: CachingSession) -> None:
        self._session = session
        self._items: dict[Hashable, CacheItem] = {}
        self._forwarded_items: list[CacheItem] = []
        """Filled by the last forwarded pass. They have a key once their launches have adopted its digests."""
        self._history = ReplacementHistory()
        self._rechunk_bytes: dict[Hashable, int] = {}
        """By structure key, of the latest rechunks with no other fallible launch between them."""
        self._rechunk_index = 0

    def get_capacity_bytes(self) -> int:
        """Return the storage for cached results and buffers, which have no backup."""
        session = self._session
        return int(USABLE_FRACTION * session.queue.channel.limits.replica_count * session.get_free_bytes())

    def can_hold(self, nbytes: int) -> bool:
        """Return whether one copy of nbytes fits, once everything else has been evicted."""
        return nbytes <= self.get_capacity_bytes()

    def admit_rechunk(self, node: Blockwise, origin: Origin) -> bool:
        """Return whether the cache can hold node, beside the other variables of its dataset.

        The answer decides the order of later sums, so it must not depend on what is cached now.
        """
        queue, key, nbytes = self._session.queue, get_structure_key(node), get_nbytes(node)
        limits = queue.channel.limits
        if nbytes > limits.replica_count * limits.capacity_bytes or not has_stable_key(node):
            return False
        if queue.last_fallible_index != self._rechunk_index:
            self._rechunk_bytes = {}
        self.wait_for_free_storage()
        sizes = self._rechunk_bytes | {key: nbytes}
        if not split_rechunk(node, self.get_capacity_bytes() - sum(sizes.values())):
            return False
        self._rechunk_bytes, self._rechunk_index = sizes, origin.launch_index
        return True

    def is_relevant(self, launch: Launch, shared_bytes: int) -> bool:
        """Return whether launch may read or fill the cache. Its tasks share reads of shared_bytes."""
        if launch.properties.has_side_effects:
            return False
        shapes = {item.node.shape for item in self._items.values() if item.result.is_on_nodes}
        channel = self._session.queue.channel
        return (
            launch.cached_rechunk is not None
            or WORKING_SET_FACTOR * shared_bytes > channel.limits.capacity_bytes - channel.stored_bytes
            or any(
                stage.digested
                or any(
                    is_recomputed(node) or is_rechunk(node) or (node.shape in shapes and has_source(node))
                    for operand in stage.operands
                    for node in iterate_nodes(operand.expression)
                )
                for stage in launch.stages
            )
        )

    def wait_for_free_storage(self) -> None:
        """Wait until earlier launches have retired, and until large arrays that were dropped are freed."""
        session, queue = self._session, self._session.queue
        if queue.is_predicting:
            queue.stop_runahead("result that is not stored")
        queue.flush_batch()
        session.waiter.wait_until(lambda: queue.channel.retired_load >= queue.submitted_load)
        dead_bytes = queue.channel.inspect_core(lambda core: core.tables.reclaimable_bytes)
        if dead_bytes > (1 - USABLE_FRACTION) * session.get_free_bytes():
            session.waiter.wait_for_level(SyncLevel.COMMITTED)

    def get_spare_bytes(self, expression: Expression) -> int:
        """Return the capacity for one copy that a reader of expression can use beside its cached inputs."""
        free_bytes = self._session.get_free_bytes()
        kernels = filter(is_kernel, iterate_nodes(expression)) if self._items else ()
        results = {item.result for node in kernels if (item := self._items.get(get_cache_key(node)))}
        cached_bytes = sum(result.nbytes for result in results if result.is_on_nodes)
        spare_bytes = free_bytes - cached_bytes // self._session.queue.channel.limits.replica_count
        return max(spare_bytes, int((1 - USABLE_FRACTION) * free_bytes))

    def get_readable_items(self) -> dict[Hashable, CacheItem]:
        return {key: item for key, item in self._items.items() if item.result.is_readable}

    def plan_launch(
        self,
        launch: Launch,
        caller: CallerState,
        buffer_bytes: int,
        stage_indices: Sequence[int],
        result_bytes: int,
    ) -> CachePlan | None:
        """Return the plan that uses the cache, if there is one. launch is from copy_launch, and is changed.

        buffer_bytes and stage_indices are those of the PassPlanner of the ordinary plan. launch stores
        result_bytes.
        """
        session, queue = self._session, self._session.queue
        items = self.get_readable_items()
        for key, item in self._items.items():
            if item.result.is_replaced or item.result.has_failed_replacement:
                self._history.record_replacement(key, item.node)
            if item.result.has_failed_replacement:  # A later launch would fill the same node.
                self._history.record_use(key)
        if launch.cached_rechunk is not None:  # The program starts again from the file.
            self._history.forget_key(get_cache_key(launch.cached_rechunk))
        if not queue.batch:  # A launch that is held for forwarding has not filled its items yet.
            self._items = items
        replica_count, free_bytes = queue.channel.limits.replica_count, session.get_free_bytes()
        cache_bytes = self.get_capacity_bytes()
        factor = max(WORKING_BYTES_FACTOR, replica_count)
        cache_bytes -= factor * count_peak_bytes(launch.stages)
        # A large stored result has no backup before it retires, so its inputs can use that storage.
        backup_bytes = (factor - 1) * result_bytes if WORKING_SET_FACTOR * result_bytes > free_bytes else 0
        budget = StorageBudget(cache_bytes + backup_bytes, buffer_bytes, free_bytes // WORKING_SET_FACTOR)
        planner = CachePlanner(
            launch, items, budget, session.allocate_temporary_serial, queue.channel.view, self._history
        )
        if not planner.rewrite_launch():
            return None
        record, used_items = make_log_record(launch, caller), [*planner.reads, *planner.fills]
        nbytes = _count_working_bytes(launch.stages, used_items)
        if view := queue.channel.view:
            nbytes += _count_copied_bytes(view, launch.stages, used_items) // WORKING_BYTES_FACTOR
        consumed_items, saved_bytes = planner.consumed, planner.saved_bytes
        used_bytes = sum(item.result.nbytes for item in used_items) + factor * nbytes - saved_bytes
        excess_bytes = used_bytes - self.get_capacity_bytes()
        if backup_bytes and excess_bytes > 0:
            consumed_items, saved_bytes = used_items, saved_bytes + min(backup_bytes, excess_bytes)
        self._add_items(planner.fills)
        return CachePlan(
            list(record.stages),
            Load(1, record.load.tasks, nbytes),
            [item.result for item in planner.reads],
            [item.result for item in planner.fills],
            {item.values: item.get_original() for item in planner.reads},
            find_ordinary_ends(stage_indices, planner.stage_indices),
            [item.result for item in consumed_items],
            saved_bytes,
        )

    def _add_items(self, items: Sequence[CacheItem]) -> None:
        self._forwarded_items = [item for item in items if get_recorded_serial(item.node) is not None]
        self._items.update(
            (get_cache_key(item.node), item) for item in items if get_recorded_serial(item.node) is None
        )

    def take_forwarded_items(self) -> list[CacheItem]:
        items, self._forwarded_items = self._forwarded_items, []
        return items

    def adopt_items(self, items: Sequence[CacheItem], results: Sequence[Expression]) -> None:
        """Give items, which a forwarded pass has filled, to the results of the launch that it has run."""
        for item in items:
            assert type(item.node) is Blockwise
            node = results[item.node.output_index]
            item.result.owners = get_owners(node)
            self._items[get_cache_key(node)] = item._replace(node=node)


def find_ordinary_ends(ordinary_indices: Sequence[int], cached_indices: Sequence[int]) -> list[int]:
    """Return CachePlan.ordinary_ends. The arguments are the stage_indices of the two planners."""
    ends = {index: end for end, index in enumerate(ordinary_indices, 1)}
    return [ends.get(index, len(ordinary_indices)) for index in cached_indices]


def _count_working_bytes(stages: Sequence[Stage], items: Sequence[CacheItem]) -> int:
    """Return the peak bytes of stages, without what they add to the cache or free of it."""
    cached = {version for item in items for version in item.result.versions}
    return count_peak_bytes(
        replace(stage, outputs=tuple([item for item in stage.outputs if item.version not in cached]))
        for stage in stages
        if stage.released not in cached
    )


def _count_copied_bytes(view: View, stages: Sequence[Stage], items: Sequence[CacheItem]) -> int:
    """Estimate the cached bytes that streaming tasks, which hold all of their inputs, copy between hosts."""
    cached = {version for item in items for version in item.result.versions}
    executor_count = sum(member.executor_count for member in view.members)

    def get_domain(shard: int) -> object:
        holders = view.shards[shard].holders if shard < len(view.shards) else ()
        return view.members[holders[0]].memory_domain if holders else None

    def count_stage_bytes(stage: Stage) -> int:
        placement = stage.loop.placement
        domain = get_domain(placement.get_shard(block := placement.block_count // 2))
        return min(executor_count, placement.block_count) * sum(
            version.get_region_nbytes(part)
            for version, region in set(stage.get_block_reads(block))
            if version in cached
            for index, part in split_region(version.blocks, region)
            if get_domain(version.placement.get_shard(index)) != domain
        )

    return max((count_stage_bytes(stage) for stage in stages if stage.lazy_operands), default=0)
