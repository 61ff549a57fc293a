"""Rewrites the stages whose tasks would repeat each other's reads, so that they read from buffers instead.

If the buffers do not fit, the stage runs in passes over slabs of its tiles, all inside its launch. A pass is:
the stages that fill its buffers, the stage itself, a barrier that reads one element of each of its blocks,
and the release of the buffers. The buffers of the next pass wait for that barrier. Slabs follow the C order
of tiles, so the least (stage, tile) that fails is the least tile.
"""

from collections.abc import Callable, Collection, Hashable, Iterator, Sequence
from contextlib import contextmanager
from contextvars import ContextVar
from copy import copy
from itertools import product
from math import prod

import numpy as np
from msgspec.structs import replace

from reorder.driver.core.partial_stages import replace_versions
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.buffers import iterate_slabs, make_region_view, plan_buffer_loop
from reorder.primitives.expressions import (
    Concatenate,
    Expression,
    Gather,
    Overlay,
    Stored,
    get_nbytes,
    get_versions,
)
from reorder.primitives.payload import IndexPayload
from reorder.primitives.planning import get_output_blocks, plan_tile_loop
from reorder.primitives.recomputation import get_digest_layout
from reorder.primitives.shared_reads import SharedReads, get_loop_box, needs_confinement
from reorder.primitives.stage import (
    AxisMap,
    Loop,
    Operand,
    Output,
    Stage,
    make_identity_axes,
    map_tile_ranges,
)
from reorder.primitives.tiling import (
    count_tiles,
    get_box_region,
    get_max_chunk,
    get_tile_elements,
    make_single_tile,
    slice_grid,
)
from reorder.protocol.grid import (
    Grid,
    Region,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
    get_grid_shape,
    get_region_shape,
    group_chunks,
    make_regular_chunks,
    select_chunks,
)
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Placement, Version, encode_dtype

INNER_BUFFER_WEIGHT = 1.5
"""The share of the budget for the buffers that fill a buffer, relative to its own. They include halos."""
GOLDEN_FRACTION = (5**0.5 - 1) / 2
"""Any number of its multiples is spread evenly over a ring."""


_known_reads: ContextVar[dict[object, SharedReads] | None] = ContextVar("known_reads", default=None)


@contextmanager
def memoize_shared_reads() -> Iterator[None]:
    """Analyze each stage once within this context. Several planners ask about the stages of one launch."""
    token = _known_reads.set({})
    try:
        yield
    finally:
        _known_reads.reset(token)


def find_shared_reads(stage: Stage) -> SharedReads:
    """The caller may change the attribute nodes of the result."""
    options = stage.per_tile, stage.lazy_operands, stage.is_confined
    if (known := _known_reads.get()) is None:
        return SharedReads(stage.loop, stage.operands, *options)
    key = stage.loop, options, *[(operand.expression, operand.axes) for operand in stage.operands]
    if key not in known:
        known[key] = SharedReads(stage.loop, stage.operands, *options)
    shared = copy(known[key])
    shared.nodes = dict(shared.nodes)
    return shared


def count_shared_bytes(stages: Sequence[Stage]) -> int:
    """Return the size of everything that stages should read from buffers."""
    return sum(get_nbytes(node) for stage in stages for node in find_shared_reads(stage).nodes.values())


class PassPlanner:
    """Replaces the stages of one launch. Their outputs keep their versions, unless those would not fit."""

    def __init__(
        self,
        launch: Launch,
        buffer_bytes: int,
        allocate_serial: Callable[[], VersionSerial],
        cached_versions: Collection[Version] = (),
    ) -> None:
        """An output of up to buffer_bytes is assembled from its passes. A larger one concatenates them.

        So does each of cached_versions.
        """
        self.stage_indices: list[int] = []
        """For each new stage, the index of the stage that it is a part of."""
        self._cached_versions = cached_versions
        self._launch = launch
        self._buffer_bytes = buffer_bytes
        self._allocate_serial = allocate_serial
        self._barrier: Operand | None = None
        self._joined: dict[Version, Expression] = {}
        self._last_passes: list[Stage] = []
        """Of the latest stage that was divided, with its own operands in place of buffers."""

    def rewrite_launch(self) -> None:
        launch = self._launch
        stages, reported = launch.stages, launch.reported_operands
        launch.stages, launch.reported_operands = [], {}
        for index, stage in enumerate(stages):
            if self._joined:
                stage.operands = stage.map_operands(self.replace_joined).operands
            results = self._add_stage(stage, reported.get(index), self._buffer_bytes, stage is stages[-1])
            for output, result in zip(stage.outputs, results, strict=False):
                if type(result) is Stored and result.version is output.version:
                    continue
                if self._should_join(stage, output.version):
                    self._joined[output.version] = result
                else:
                    self._assemble_version(output.version, result)
            self.stage_indices += [index] * (len(launch.stages) - len(self.stage_indices))
        if any(version in self._joined for _, value in launch.writes for version in value.versions):
            launch.writes = [
                (register, value.replace_expression(self.replace_joined(value.expression)))
                for register, value in launch.writes
            ]

    def divide_last_stage(self, launch: Launch) -> bool:
        """Make launch, a copy from before rewrite_launch, write the same versions without any buffer.

        Return False unless the passes of its last stage are all that separates their results.
        """
        stage, index = launch.stages[-1], len(launch.stages) - 1
        if self._joined.keys() != {output.version for output in stage.outputs}:
            return False
        reported = launch.reported_operands.get(index) or stage.operands
        launch.stages[index:] = [replace(item) for item in self._last_passes]
        launch.reported_operands = launch.reported_operands | dict.fromkeys(
            range(index, len(launch.stages)), reported
        )
        launch.writes, launch.regrouped_stage = self._launch.writes, None
        return True

    def _should_join(self, stage: Stage, version: Version) -> bool:
        return len(stage.outputs) * version.nbytes > self._buffer_bytes or version in self._cached_versions

    def replace_joined(self, node: Expression) -> Expression:
        return replace_versions(node, self._joined.get)

    def _add_stage(
        self,
        stage: Stage,
        reported: tuple[Operand, ...] | None,
        budget: int,
        is_last: bool,
        is_buffer: bool = False,
    ) -> list[Expression]:
        """Add stage with buffers of at most budget bytes, and return its outputs."""
        shared = find_shared_reads(stage)
        can_regroup = stage.per_tile or is_buffer or stage is self._launch.regrouped_stage
        can_regroup |= any(output.version in self._cached_versions for output in stage.outputs)
        can_regroup |= stage.kernel is None and bool(shared.exchange_keys)
        boxes, inner_budget = self._plan_boxes(stage, shared, budget, can_regroup)
        if not boxes:
            return self._append_stage(stage, reported, is_buffer)
        # All passes share this tuple, by which a fault recognizes them.
        reported = reported or stage.operands
        keeps_buffers = is_last and len(boxes) == 1
        marked = self._add_marker(stage) if _is_sink(stage) and not keeps_buffers else stage
        parts, passes = [], []
        # The passes of a stored result would otherwise put their few blocks on the same nodes.
        is_stored = stage is self._launch.regrouped_stage and stage.digested is None
        shard_step = GOLDEN_FRACTION * stage.loop.placement.shard_count * is_stored
        for index, box in enumerate(boxes):
            operands, buffers = self._add_buffers(stage, shared, box, inner_budget)
            part = (
                marked
                if len(boxes) == 1
                else self._restrict_stage(marked, box, can_regroup, int(index * shard_step))
            )
            passes.append(part)
            results = self._append_stage(replace(part, operands=operands), reported, is_buffer)
            parts.append(results[len(marked.outputs) - len(stage.outputs) :])
            if not keeps_buffers:
                self._release_buffers(part.outputs[0].version, buffers)
        self._last_passes = passes
        return [
            _join_passes(
                [(box, part[index]) for box, part in zip(boxes, parts, strict=True)], _get_spec(output)
            )
            for index, output in enumerate(stage.outputs)
        ]

    def _append_stage(
        self, stage: Stage, reported: tuple[Operand, ...] | None, is_buffer: bool = False
    ) -> list[Expression]:
        if is_buffer and self._barrier is not None:
            reported = reported or stage.operands
            stage = replace(stage, operands=(*stage.operands, self._barrier))
        if reported:
            self._launch.reported_operands[len(self._launch.stages)] = reported
        self._launch.stages.append(stage)
        return [Stored(output.version) for output in stage.outputs]

    def _plan_boxes(
        self, stage: Stage, shared: SharedReads, budget: int, can_regroup: bool
    ) -> tuple[list[Region], int]:
        """Return the tiles of each pass, and the budget of inner buffers. Drop oversized nodes of shared."""
        loop, whole = stage.loop, get_loop_box(stage.loop)
        if (
            not shared.nodes
            or stage.base is not None
            or not (_is_sink(stage) or _has_only_filled_blocks(stage.outputs[0]))
        ):
            return [], 0
        while regions := shared.find_regions(whole):
            inner_count = max(shared.count_levels(shared.nodes[key]) for key in regions) - 1
            own_budget = int(budget / (1 + INNER_BUFFER_WEIGHT * inner_count))
            units = tuple([((1, count),) for _, count in whole]) if can_regroup else loop.blocks
            boxes = find_slabs(shared, loop.tiles, units, own_budget)
            is_useful = len(boxes) == 1 or len(boxes) < loop.placement.block_count
            if boxes and (is_useful or shared.required_keys or shared.exchange_keys):
                return boxes, budget - max(map(shared.count_bytes, boxes))
            if not (optional := [key for key in regions if key not in shared.required_keys]):
                return find_slabs(shared, loop.tiles, units, None), 0
            first = shared.find_regions(loop.get_tile_ranges(0))
            del shared.nodes[
                max(
                    optional, key=lambda key: sum(prod(get_region_shape(item)) for item in first.get(key, ()))
                )
            ]
        return [], 0

    def _add_buffers(
        self, stage: Stage, shared: SharedReads, box: Region, budget: int
    ) -> tuple[tuple[Operand, ...], list[Version]]:
        """Fill the buffers of a pass. Return the operands that read them, and the buffers."""
        launch, tiles = self._launch, stage.loop.tiles
        tiles = slice_grid(tiles, get_box_region(tiles, box))
        replacements: dict[Hashable, Expression] = {}
        buffers: list[Version] = []
        for key, regions in shared.find_regions(box).items():
            node, patches = shared.nodes[key], []
            axes = make_identity_axes(ndim := len(node.shape))
            for region in regions:
                values = make_region_view(node, region)
                loop = plan_buffer_loop(
                    launch.session.cluster_shape, values, tiles, launch.origin.launch_index
                )
                output = self._make_output(loop, OutputSpec(values.shape, node.dtype, axes))
                buffer_stage = Stage(loop, (Operand(values, axes),), (output,))
                buffer_stage.is_confined = stage.is_confined or needs_confinement(node)
                patches += self._add_stage(buffer_stage, None, budget, False, True)
                buffers += get_versions(patches[-1])
            starts = tuple([start for region in regions for start, _ in region])
            replacements[key] = (
                patches[0]
                if patches[0].shape == node.shape
                else Overlay(
                    node.shape, encode_dtype(node.dtype), (node, *patches), starts, (1,) * ndim * len(patches)
                )
            )
        return stage.map_operands(lambda node: shared.replace_nodes(node, replacements)).operands, buffers

    def _make_output(self, loop: Loop, spec: OutputSpec) -> Output:
        blocks = get_output_blocks(loop, spec.axes, spec.shape)
        serial = self._allocate_serial()
        return Output(Version(serial, encode_dtype(spec.dtype), blocks, loop.placement), spec.axes)

    def _add_marker(self, stage: Stage) -> Stage:
        """Give a sink a first output that a barrier can wait for."""
        output = self._make_output(stage.loop, OutputSpec(*get_digest_layout(stage.loop.tiles)))
        return replace(stage, outputs=(output, *stage.outputs), digested=())

    def _restrict_stage(self, stage: Stage, box: Region, can_regroup: bool, first_shard: int = 0) -> Stage:
        """Return the stage that runs the tiles in box, under their indices in the whole loop."""
        tiles = stage.loop.tiles
        if can_regroup:
            loop = self._launch.plan_loop(slice_grid(tiles, get_box_region(tiles, box)), (), per_tile=True)
            blocks = loop.blocks
            # That plan counts only the axes of the loop, and a tile can also have whole core dimensions.
            if get_tile_elements(blocks) > get_tile_elements(stage.loop.blocks):
                blocks = tuple(
                    make_regular_chunks(stop - start, min(stop - start, get_max_chunk(chunks)))
                    for chunks, (start, stop) in zip(stage.loop.blocks, box, strict=True)
                )
        else:
            blocks = slice_grid(stage.loop.blocks, box)
        shard_count = stage.loop.placement.shard_count
        placement = Placement(count_tiles(blocks), shard_count, first_shard % shard_count)
        loop = Loop(tiles, blocks, placement, tuple([start for start, _ in box]))
        specs = [_restrict_output(_get_spec(output), tiles, box) for output in stage.outputs]
        return replace(stage, loop=loop, outputs=tuple([self._make_output(loop, spec) for spec in specs]))

    def _release_buffers(self, result: Version, buffers: Sequence[Version]) -> None:
        """Free buffers once every block of result exists, and make later buffers wait for that."""
        corners: Expression = Stored(result)
        if result.shape:
            points = np.array(list(product(*[get_bounds(chunks)[:-1] for chunks in result.blocks])), np.int64)
            axes = tuple(range(len(result.shape)))
            corners = Gather(corners, (len(points),), axes, IndexPayload(points.T.tobytes()), result.blocks)
        whole = (None,) * len(corners.shape)
        loop = plan_tile_loop(make_single_tile((1,)), result.placement.shard_count)
        output = self._make_output(loop, OutputSpec(corners.shape, result.dtype, whole))
        self._append_stage(Stage(loop, (Operand(corners, whole),), (output,)), None)
        self._barrier = Operand(make_region_view(Stored(output.version), ((0, 1),) * len(whole)), whole)
        for buffer in buffers:
            blocks = (((1, buffer.placement.block_count),),)
            self._append_stage(
                Stage(Loop(blocks, blocks, buffer.placement), (self._barrier,), (), released=buffer), None
            )

    def _assemble_version(self, version: Version, values: Expression) -> None:
        axes = make_identity_axes(len(version.shape))
        loop = replace(plan_tile_loop(version.blocks, 1), placement=version.placement)
        self._append_stage(Stage(loop, (Operand(values, axes),), (Output(version, axes),)), None)


def _get_spec(output: Output) -> OutputSpec:
    return OutputSpec(output.version.shape, output.version.dtype, output.axes)


def _is_sink(stage: Stage) -> bool:
    """Return whether stage writes no element."""
    return not stage.outputs or not (stage.per_tile or any(output.version.nbytes for output in stage.outputs))


def _has_only_filled_blocks(output: Output) -> bool:
    return all(size for chunks in output.version.blocks for size, _ in chunks)


def find_slabs(shared: SharedReads, tiles: Grid, units: Grid, budget: int | None) -> list[Region]:
    """Return boxes of tiles whose buffers fit in budget, or nothing. They consist of whole cells of units.

    With budget=None, each box is one cell.
    """
    cells = tuple(map(group_chunks, tiles, units))
    max_elements = 0 if budget is None else prod(get_grid_shape(tiles))
    while True:
        boxes = []
        for slab in iterate_slabs(cells, max_elements):
            boxes.append(box := get_box_region(units, slab))
            if budget is not None and (nbytes := shared.count_bytes(box)) > budget:
                if prod(get_region_shape(slab)) == 1:
                    return []
                size = prod(get_region_shape(get_box_region(tiles, box)))
                max_elements = min(max_elements - 1, int(size * min(0.95, budget / nbytes)))
                break
        else:
            return boxes


def _restrict_output(output: OutputSpec, tiles: Grid, box: Region) -> OutputSpec:
    """Return output with empty chunks for the tiles outside box."""
    counts = get_chunk_counts(tiles)

    def restrict_axis(axis: AxisMap) -> AxisMap:
        start, stop = box[axis.loop_axis]
        runs = (
            (0, start),
            *select_chunks(axis.chunks or tiles[axis.loop_axis], start, stop),
            (0, counts[axis.loop_axis] - stop),
        )
        return AxisMap(axis.loop_axis, tuple(run for run in runs if run[1]))

    shape = get_region_shape(map_tile_ranges(tiles, box, output.axes, output.shape))
    return OutputSpec(shape, output.dtype, tuple(axis and restrict_axis(axis) for axis in output.axes))


def _join_passes(
    parts: Sequence[tuple[Region, Expression]], output: OutputSpec, loop_axis: int = 0
) -> Expression:
    """Return the whole output from (box, result) of each pass."""
    if len(parts) == 1:
        return parts[0][1]
    groups: dict[tuple[int, int], list[tuple[Region, Expression]]] = {}
    for part in parts:
        groups.setdefault(part[0][loop_axis], []).append(part)
    pieces = [_join_passes(group, output, loop_axis + 1) for group in groups.values()]
    if len(pieces) == 1:
        return pieces[0]
    axis = next(axis for axis, item in enumerate(output.axes) if item and item.loop_axis == loop_axis)
    lengths = [piece.shape[axis] for piece in pieces]
    shape = (*pieces[0].shape[:axis], sum(lengths), *pieces[0].shape[axis + 1 :])
    return Concatenate(shape, encode_dtype(output.dtype), tuple(pieces), axis, encode_chunks(lengths))
