"""Plans the variant of a launch that reads unstored results from the cache, and that adds them to it.

The launch keeps its ordinary plan, and the I/O thread selects one of the two at each dispatch.
See journal/decisions/result-cache.md.
"""

from bisect import bisect_right
from collections.abc import Callable, Hashable, Iterator, Sequence
from math import prod
from typing import NamedTuple

from msgspec.structs import replace

from reorder.driver.core.cached_versions import WORKING_BYTES_FACTOR
from reorder.driver.entry import CachedResult
from reorder.driver.frontend.cached_selections import align_take, separate_points
from reorder.driver.frontend.failed_launch import OriginalOperands
from reorder.driver.frontend.passes import PassPlanner, count_shared_bytes, find_shared_reads
from reorder.driver.frontend.progressive_release import ReleasePlan, ReplacementHistory, plan_release
from reorder.driver.frontend.rechunk_planning import get_slab_axis, plan_slab_stage, split_rechunk
from reorder.driver.launch import Launch
from reorder.primitives.buffers import make_region_view, plan_buffer_loop
from reorder.primitives.expressions import (
    Blockwise,
    Concatenate,
    Expression,
    Source,
    Stored,
    get_nbytes,
    get_read_grid,
    get_structure_key,
    get_versions,
    has_rechunk,
    has_source,
    is_kernel,
    is_rechunk,
    iterate_nodes,
)
from reorder.primitives.planning import get_output_blocks
from reorder.primitives.recomputation import (
    get_digest_version,
    get_recorded_serial,
    is_recomputed,
    make_placeholder,
)
from reorder.primitives.shared_reads import get_loop_box
from reorder.primitives.stage import Axes, Loop, Operand, Output, Stage, make_identity_axes
from reorder.protocol.cluster import View
from reorder.protocol.grid import (
    encode_chunks,
    get_bounds,
    get_region_shape,
    is_empty_region,
    make_full_region,
    replace_range,
)
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Version, encode_dtype

MIN_CACHED_FRACTION = 1 / 3
"""Of a result. A smaller part would take all free storage, and save little of a consumer's time."""

MIN_BUFFER_FRACTION = 1 / 3
"""Of the ordinary buffers. A whole cached result leaves this much, and so at most triples the passes."""

MIN_REFILL_FRACTION = 1 / 4
"""A stage that reads this much of a rechunk that is not cached usually decodes most of its file."""

MIN_SPARE_FRACTION = 0.1
"""Of the cache. A result that leaves less replaces its inputs, because one node may already be full."""

_NO_RESULT = CachedResult([], 0, set())


class CacheItem(NamedTuple):
    node: Expression
    values: Expression
    """Of node, or of a leading part of one of its axes. It reads only the versions of result."""
    result: CachedResult

    def get_replacement(self, node: Expression) -> Expression:
        """Return an expression with the value of node, which equals self.node."""
        if self.values.shape == node.shape:
            return self.values
        axis = next(axis for axis, length in enumerate(node.shape) if length != self.values.shape[axis])
        start, stop = self.values.shape[axis], node.shape[axis]
        remainder = make_region_view(node, replace_range(make_full_region(node.shape), axis, start, stop))
        lengths = encode_chunks([start, stop - start])
        return Concatenate(node.shape, encode_dtype(node.dtype), (self.values, remainder), axis, lengths)

    def get_original(self) -> Expression:
        """Return an expression with the value of self.values that does not read the cache."""
        return make_region_view(self.node, make_full_region(self.values.shape))


_ItemFinder = Callable[[Expression], CacheItem | None]


def get_cache_key(node: Expression) -> Hashable:
    """Return a key that only expressions with the values of node have, for as long as node is alive."""
    if type(node) is Blockwise and (digests := get_digest_version(node)):
        return digests, node.output_index
    # A file that was opened again may have changed.
    payload_ids = tuple([id(item.source) for item in iterate_nodes(node) if type(item) is Source])
    return get_structure_key(node), payload_ids


def get_owners(node: Expression) -> set[Version]:
    """Return versions that every expression with the key of node keeps alive."""
    return {digests} if (digests := get_digest_version(node)) else set(get_versions(node))


class StorageBudget(NamedTuple):
    cache_bytes: int
    """For cached results and buffers, which have no backup."""
    buffer_bytes: int
    """What the ordinary plan may use for buffers."""
    min_node_bytes: int
    """Up to this size, only a recomputed result is cached. MaterializationPolicy can store the others."""


class CachePlanner:
    """Rewrites the stages of launch, which is a copy that has not been divided into passes."""

    def __init__(
        self,
        launch: Launch,
        items: dict[Hashable, CacheItem],
        budget: StorageBudget,
        allocate_serial: Callable[[], VersionSerial],
        view: View | None,
        history: ReplacementHistory,
    ) -> None:
        self._view = view
        self._history = history
        self._launch = launch
        self._items = dict(items)
        self._budget = budget
        self._allocate_serial = allocate_serial
        self._originals: dict[Expression, Expression] = {}
        """Of the nodes some of whose descendants have been replaced."""
        self.reads: list[CacheItem] = []
        self.fills: list[CacheItem] = []
        self.consumed: list[CacheItem] = []
        """Those of reads and fills whose storage a later fill takes over."""
        self._slab_bytes = 0
        """Of the largest buffer of a rechunk."""
        self.saved_bytes = 0
        self._release: tuple[Version, ReleasePlan] | None = None
        """With the first output of the stage that reads consumed."""
        self.stage_indices: list[int] = []
        """For each stage of the result, the index of the stage of the unplanned launch that it serves."""

    def _get_free_bytes(self) -> int:
        used_bytes = sum(item.result.nbytes for item in (*self.reads, *self.fills)) - self.saved_bytes
        return self._budget.cache_bytes - used_bytes

    def rewrite_launch(self) -> bool:
        """Return whether the launch uses the cache, and still writes the same versions."""
        launch, indices = self._launch, list[int]()
        stages, reported, writes = launch.stages, launch.reported_operands, launch.writes
        launch.stages, launch.reported_operands = [], {}
        if (rechunk := launch.cached_rechunk) is not None and get_cache_key(rechunk) not in self._items:
            self._fill_rechunk(rechunk)
        for index, stage in enumerate(stages):
            self._add_stage(stage, reported.get(index))
            indices += [index] * (len(launch.stages) - len(indices))
        if not (self.reads or self.fills) or self._get_free_bytes() < 0:
            return False
        cached_versions = {version for item in self.fills for version in item.result.versions}
        buffer_bytes = min(self._budget.buffer_bytes, self._get_free_bytes() // WORKING_BYTES_FACTOR)
        if self._slab_bytes and not is_rechunk(self.fills[-1].node):
            # The buffers of the slabs are gone before the later result grows.
            growth_bytes = self.fills[-1].result.nbytes - self.saved_bytes
            self.saved_bytes += max(0, min(growth_bytes, WORKING_BYTES_FACTOR * self._slab_bytes))
            buffer_bytes = max(buffer_bytes, self._slab_bytes)
        if buffer_bytes < int(MIN_BUFFER_FRACTION * self._count_buffer_bytes(launch.stages)) - 1:
            return False
        planner = PassPlanner(launch, buffer_bytes, self._allocate_serial, cached_versions)
        planner.rewrite_launch()
        for stage in launch.stages:
            stage.operands = stage.map_operands(separate_points).operands
        self.stage_indices = [indices[index] for index in planner.stage_indices]
        self.fills = [item._replace(values=planner.replace_joined(item.values)) for item in self.fills]
        for item in self.fills:
            item.result.versions = get_versions(item.values)
        return launch.writes is writes and self._insert_release_stages()

    def _insert_release_stages(self) -> bool:
        """Return False if passes have divided the stage that consumes inputs, or a later one reads them."""
        if self._release is None:
            return True
        launch, (marker, release) = self._launch, self._release
        versions = {version for item in self.consumed for version in item.result.versions}
        *others, index = [
            index for index, stage in enumerate(launch.stages) if not versions.isdisjoint(_get_inputs(stage))
        ]
        if all(output.version is not marker for output in launch.stages[index].outputs):
            return False
        for outputs in (launch.stages[other].outputs for other in others):  # The barriers between slabs.
            if not outputs or outputs[0].version.placement.block_count > 1 or not outputs[0].version.nbytes:
                return False
            for stage in release.stages:
                stage.operands += (Operand(Stored(outputs[0].version), (None,) * len(outputs[0].axes)),)
        before, after = len(release.face_stages), len(release.stages)
        reader = release.use_faces(launch.stages[index])
        launch.stages[index : index + 1] = [*release.face_stages, reader, *release.stages]
        self.stage_indices[index:index] = [self.stage_indices[index]] * (before + after)
        launch.reported_operands = {
            key + before * (key >= index) + after * (key > index): operands
            for key, operands in launch.reported_operands.items()
        }
        return True

    def _count_buffer_bytes(self, stages: Sequence[Stage]) -> int:
        return min(self._budget.buffer_bytes, max(count_shared_bytes([stage]) for stage in stages))

    def _add_stage(self, original: Stage, reported: tuple[Operand, ...] | None) -> None:
        stage = self._read_cache(original)
        # A writer is usually the last consumer.
        can_fill = not self._launch.properties.stages_files
        for node in self._find_rechunks(stage) if can_fill else ():
            if item := self._fill_rechunk(node):
                stage = self._substitute_item(stage, item)
        if stage.digested:
            stage = self._add_value_outputs(stage)
        if can_fill:
            for node in self._find_candidates(stage):
                stage = self._fill_cache(stage, node)
        self._append_stage(stage, reported or OriginalOperands(original.operands))
        if original is self._launch.regrouped_stage:
            self._launch.regrouped_stage = stage

    def _append_stage(self, stage: Stage, reported: tuple[Operand, ...]) -> None:
        self._launch.reported_operands[len(self._launch.stages)] = reported
        self._launch.stages.append(stage)

    # Reading

    def substitute_cached_inputs(self) -> list[CacheItem]:
        """Unlike rewrite_launch, add no stage and fill nothing. Return the items that the launch reads."""
        launch = self._launch
        originals = {index: OriginalOperands(stage.operands) for index, stage in enumerate(launch.stages)}
        launch.reported_operands = originals | launch.reported_operands
        launch.stages = list(map(self._read_cache, launch.stages))
        return self.reads

    def _read_cache(self, stage: Stage) -> Stage:
        """A file is replaced only where stage would buffer it. Other readers report a change of it."""
        is_buffered = bool(find_shared_reads(stage).nodes)
        shapes = {item.node.shape for item in self._items.values()}

        def find_item(node: Expression) -> CacheItem | None:
            if node.shape not in shapes or not (is_buffered or is_kernel(node)):
                return None
            item = self._items.get(get_cache_key(node))
            if item is not None and all(item.result is not other.result for other in self.reads + self.fills):
                self.reads.append(item)
            return item

        return self._replace_operands(stage, find_item)

    def _replace_operands(self, stage: Stage, find_item: _ItemFinder) -> Stage:
        return stage.map_operands(lambda node: self._replace_node(node, find_item))

    def _replace_node(self, node: Expression, find_item: _ItemFinder) -> Expression:
        if not has_source(node):
            return node
        original = self._originals.get(node, node)
        if (item := find_item(original)) is not None and item.values.shape == node.shape:
            return item.values
        children = tuple([self._replace_node(child, find_item) for child in node.get_children()])
        if children != node.get_children():
            self._originals[node := align_take(node.replace_children(children))] = original
        return node if item is None else item.get_replacement(node)

    # Filling

    def _find_rechunks(self, stage: Stage) -> list[Expression]:
        """Return the rechunks, as before any replacement, of which stage reads a large part."""
        box, nodes = get_loop_box(stage.loop), {}
        stack = [(item.expression, item.get_region(stage.loop, box), True) for item in stage.operands]
        while stack:
            node, region, is_direct = stack.pop()
            if is_empty_region(region) or not has_rechunk(node):
                continue
            if not is_rechunk(node):
                is_direct &= get_digest_version(node) is None
                stack += [(*item, is_direct) for item in node.get_child_regions(region)]
            elif prod(get_region_shape(region)) >= MIN_REFILL_FRACTION * prod(node.shape):
                key = get_cache_key(original := self._originals.get(node, node))
                nodes[key] = original
                if is_direct:
                    self._history.record_use(key)
        return [node for key, node in nodes.items() if key not in self._items and has_stable_key(node)]

    def _fill_rechunk(self, node: Expression) -> CacheItem | None:
        """Add the stages that cache node, if it fits."""
        assert type(node) is Blockwise
        nbytes, versions = get_nbytes(node), []
        read_count, axis = len(self.reads), get_slab_axis(node)
        self._read_cache(plan_slab_stage(node, make_full_region(node.shape)))
        spare_bytes = min(self._get_free_bytes() - nbytes, WORKING_BYTES_FACTOR * self._budget.buffer_bytes)
        if not (slabs := split_rechunk(node, spare_bytes)):
            del self.reads[read_count:]
            return None
        for slab in slabs:
            stage = plan_slab_stage(node, slab)
            (operand,) = stage.operands
            versions.append(self._make_version(operand.expression, stage.loop, operand.axes))
            stage.outputs = (Output(versions[-1], operand.axes),)
            self._append_stage(self._read_cache(stage), OriginalOperands([operand]))
            self._slab_bytes = max(self._slab_bytes, versions[-1].nbytes)
        values: Expression = Stored(versions[0])
        if len(versions) > 1:
            lengths = encode_chunks([version.shape[axis] for version in versions])
            values = Concatenate(node.shape, node.dtype_code, tuple(map(Stored, versions)), axis, lengths)
        self.fills.append(item := CacheItem(node, values, CachedResult(versions, nbytes, get_owners(node))))
        self._items[get_cache_key(node)] = item
        return item

    def _reserve_fill(self, stage: Stage, missing_bytes: float) -> bool:
        """Return whether the outputs of stage fit. Beside its inputs they lack missing_bytes."""
        is_tight = missing_bytes > -MIN_SPARE_FRACTION * self._budget.cache_bytes
        return (is_tight and self._consume_inputs(stage, max(1, missing_bytes))) or missing_bytes <= 0

    def _consume_inputs(self, stage: Stage, missing_bytes: float) -> bool:
        """Let stage free its cached inputs as it proceeds, if that saves missing_bytes."""
        inputs = _get_inputs(stage)
        earlier_inputs = {version for item in self._launch.stages for version in _get_inputs(item)}
        items = [
            item
            for item in (*self.reads, *self.fills)
            if inputs.issuperset(item.result.versions)
            and earlier_inputs.isdisjoint(item.result.versions)
            and self._history.may_replace(get_cache_key(item.node))
        ]
        if not items or self._release or self._view is None or count_shared_bytes([stage]):
            return False
        versions = [version for item in items for version in item.result.versions]
        release = plan_release(stage, versions, self._view, self._allocate_serial)
        if release is None or release.saved_bytes - release.face_bytes < missing_bytes:
            return False
        self.consumed, self.saved_bytes = items, release.saved_bytes
        self._release = stage.outputs[0].version, release
        return True

    def _add_value_outputs(self, stage: Stage) -> Stage:
        """Let a stage that keeps digests also write its results, if they all fit."""
        assert stage.digested
        digests = stage.outputs[0].version
        nodes = {
            node.output_index: node
            for _, value in self._launch.writes
            if type(node := value.expression) is Blockwise and get_digest_version(node) is digests
        }
        reserved_bytes = WORKING_BYTES_FACTOR * MIN_BUFFER_FRACTION * self._count_buffer_bytes([stage])
        nbytes = sum(map(get_nbytes, nodes.values()))
        if len(nodes) < len(stage.digested):
            return stage
        outputs = [
            Output(self._make_version(nodes[index], stage.loop, output.axes), output.axes)
            for index, output in enumerate(stage.digested)
        ]
        fill = replace(stage, outputs=(*stage.outputs, *outputs))
        missing_bytes = nbytes + reserved_bytes - self._get_free_bytes()
        if not self._reserve_fill(fill, missing_bytes):
            return stage
        for index, output in enumerate(outputs):
            self._add_item(nodes[index], output.version)
        return fill

    def _make_version(self, values: Expression, loop: Loop, axes: Axes) -> Version:
        blocks = get_output_blocks(loop, axes, values.shape)
        return Version(self._allocate_serial(), encode_dtype(values.dtype), blocks, loop.placement)

    def _add_item(self, node: Expression, version: Version) -> None:
        """version will have the values of node, or a leading part of them."""
        item = CacheItem(node, Stored(version), CachedResult([version], version.nbytes, get_owners(node)))
        self.fills.append(item)
        self._items[get_cache_key(node)] = item

    def _find_candidates(self, stage: Stage) -> list[Expression]:
        """Return the outermost recomputed results and buffered expressions that stage reads whole."""
        shared, candidates = find_shared_reads(stage), {}
        # After a launch with a large result, a program usually continues from that.
        min_bytes = 2 * sum(item.version.nbytes for item in stage.outputs)
        for node in _iterate_covered_nodes(
            stage, lambda item: is_recomputed(item) or shared.is_selected(item)
        ):
            original, nbytes = self._originals.get(node, node), get_nbytes(node)
            is_unstored = is_recomputed(node) or nbytes > self._budget.min_node_bytes
            if is_unstored and nbytes > min_bytes and has_stable_key(original):
                candidates[get_cache_key(original)] = node
        return [node for key, node in candidates.items() if key not in self._items]

    def _fill_cache(self, stage: Stage, node: Expression) -> Stage:
        """Add a stage that caches as much of node as fits, and return stage with operands that read it."""
        fill = self._plan_fill(node, stage)
        original = self._originals.get(node, node)
        placeholder = CacheItem(original, Stored(make_placeholder(node.shape, node.dtype)), _NO_RESULT)
        remaining_stages = [fill, self._substitute_item(stage, placeholder)]
        buffer_bytes = WORKING_BYTES_FACTOR * self._count_buffer_bytes(remaining_stages)
        missing_bytes = get_nbytes(node) + MIN_BUFFER_FRACTION * buffer_bytes - self._get_free_bytes()
        # Another reader of the inputs in stage or after it would need them again.
        is_last_reader = _get_inputs(remaining_stages[1]).isdisjoint(
            version for item in (*self.reads, *self.fills) for version in item.result.versions
        )
        if not (self._reserve_fill(fill, missing_bytes) if is_last_reader else missing_bytes <= 0):
            fraction = (self._get_free_bytes() - buffer_bytes) / get_nbytes(node)
            if not is_recomputed(node) or (part := _select_leading_part(node, fraction)) is None:
                return stage
            fill = self._plan_fill(part, stage)
        (operand,) = fill.operands
        self._add_item(original, fill.outputs[0].version)
        self._append_stage(fill, OriginalOperands([Operand(self.fills[-1].get_original(), operand.axes)]))
        return self._substitute_item(stage, self.fills[-1])

    def _substitute_item(self, stage: Stage, item: CacheItem) -> Stage:
        shape, key = item.node.shape, get_cache_key(item.node)
        return self._replace_operands(
            stage, lambda node: item if node.shape == shape and get_cache_key(node) == key else None
        )

    def _plan_fill(self, values: Expression, consumer: Stage) -> Stage:
        launch, axes = self._launch, make_identity_axes(len(values.shape))
        original = self._originals.get(values, values)
        if has_rechunk(original):
            loop = launch.plan_loop(get_read_grid(original), [Operand(original, axes)])
        else:
            cluster, seed = launch.session.cluster_shape, launch.origin.launch_index
            loop = plan_buffer_loop(cluster, values, consumer.loop.tiles, seed)
        return Stage(loop, (Operand(values, axes),), (Output(self._make_version(values, loop, axes), axes),))


def _get_inputs(stage: Stage) -> set[Version]:
    return {version for operand in stage.operands for version in get_versions(operand.expression)}


def has_stable_key(node: Expression) -> bool:
    """Return whether later launches can find node, and would compute the same values or raise."""
    return (type(node) is Blockwise and node.call.is_verified) or all(
        item.is_verified if type(item) is Source else get_recorded_serial(item) is None
        for item in iterate_nodes(node)
    )


def _iterate_covered_nodes(stage: Stage, is_candidate: Callable[[Expression], bool]) -> Iterator[Expression]:
    """Yield the outermost candidates of which stage reads every element."""
    box = get_loop_box(stage.loop)
    stack = [(item.expression, item.get_region(stage.loop, box)) for item in stage.operands]
    while stack:
        node, region = stack.pop()
        if get_region_shape(region) != node.shape or not has_source(node):
            continue
        if is_candidate(node):
            yield node
            continue
        # The region of a sparse selection is a bounding box.
        stack += [
            (child, part)
            for child, part in node.get_child_regions(region)
            if is_kernel(node) or prod(child.shape) <= prod(node.shape)
        ]


def _select_leading_part(node: Expression, max_fraction: float) -> Expression | None:
    """Return at most max_fraction of node, in whole cells of its first axis that has several."""
    for axis, bounds in enumerate(map(get_bounds, get_read_grid(node))):
        if len(bounds) > 2:
            length = bounds[max(0, bisect_right(bounds, max_fraction * bounds[-1]) - 1)]
            region = replace_range(make_full_region(node.shape), axis, 0, length)
            return make_region_view(node, region) if length >= MIN_CACHED_FRACTION * bounds[-1] else None
    return None
