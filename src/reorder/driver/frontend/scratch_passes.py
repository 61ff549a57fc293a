"""Rewrites a launch so that what does not fit on the nodes goes to scratch.

An *exported* stage runs in slabs of its blocks. Each slab is followed by a stage that writes one object per
block, and by the release of each block that has been written. Nodes issue tasks in the order of stages, so a
slab's blocks are freed before much of the next slab exists, without a barrier. A user's function therefore
stays confined, and only the built-in writer runs in an executor that can create objects.
"""

from collections.abc import Callable, Hashable, Sequence
from functools import partial, reduce
from math import prod
from typing import Protocol

import numpy as np
from msgspec.structs import replace

from reorder.driver.frontend.failed_launch import OriginalOperands
from reorder.driver.frontend.passes import GOLDEN_FRACTION, PassPlanner, find_shared_reads, find_slabs
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.buffers import iterate_slabs, make_region_view
from reorder.primitives.expressions import (
    Expression,
    Literal,
    Overlay,
    Source,
    Stored,
    Strided,
    get_structure_key,
)
from reorder.primitives.payload import pack_importable
from reorder.primitives.planning import get_output_blocks, plan_ordered_loop, plan_tile_loop
from reorder.primitives.recomputation import get_digest_layout
from reorder.primitives.scratch_arrays import ScratchArray, WriterPayload
from reorder.primitives.scratch_layout import ScratchLayout
from reorder.primitives.shared_reads import (
    SharedReads,
    count_work,
    get_loop_box,
    get_operand_blocks,
    is_operand_amplified,
    make_gated_read,
    needs_confinement,
)
from reorder.primitives.shuffle_levels import (
    RESULT_READ_COUNT,
    SLAB_FRACTION,
    TEMPORARY_READ_COUNT,
    Exchange,
    plan_shuffle,
)
from reorder.primitives.stage import Loop, Operand, Output, Stage, make_identity_axes
from reorder.primitives.tiling import get_box_region, get_max_chunk, get_tile_elements, merge_runs, slice_grid
from reorder.protocol.grid import (
    Grid,
    Region,
    get_bounds,
    get_grid_shape,
    get_region_shape,
    group_chunks,
    make_full_region,
    make_regular_chunks,
    merge_regions,
)
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Version

MIN_RANGE_BYTES = 256 << 10
MIN_REMOTE_RANGE_BYTES = 1 << 20
"""A request to an object store costs more than a read of a file."""
MIN_SPILL_AMPLIFICATION = 1.8
"""An input goes through scratch if passes would decode or compute it more often than this."""


class ScratchAllocator(Protocol):
    @property
    def is_remote(self) -> bool: ...

    def create_array(self, layout: ScratchLayout, dtype_code: str) -> tuple[ScratchArray, Source]: ...


class ScratchPlanner(PassPlanner):
    """Exports one stage, if any, and the inputs that passes would decode or compute again and again."""

    def __init__(
        self,
        launch: Launch,
        buffer_bytes: int,
        allocate_serial: Callable[[], VersionSerial],
        allocator: ScratchAllocator,
        exported_stage: Stage | None,
    ) -> None:
        super().__init__(launch, buffer_bytes, allocate_serial)
        self.is_scratch_used = False
        self._allocator = allocator
        self._exported_stage = exported_stage
        self._result_arrays: list[tuple[ScratchArray, Source]] = []
        self._repeated_arrays: list[tuple[ScratchArray, Source]] = []
        """Those of another plan of the same launch, which this one has yet to write."""
        self._min_range_bytes = MIN_REMOTE_RANGE_BYTES if allocator.is_remote else MIN_RANGE_BYTES

    def create_alternative(self, launch: Launch) -> "ScratchPlanner":
        """Return a planner that writes the same result, for a copy of the launch with other operands."""
        planner = ScratchPlanner(
            launch, self._buffer_bytes, self._allocate_serial, self._allocator, launch.stages[-1]
        )
        planner._repeated_arrays = list(self._result_arrays)
        return planner

    def _create_array(
        self, layout: ScratchLayout, dtype_code: str, is_result: bool
    ) -> tuple[ScratchArray, Source]:
        self.is_scratch_used = True
        layout = layout.adapt_to_object_store() if self._allocator.is_remote else layout
        if is_result and self._repeated_arrays:
            assert self._repeated_arrays[0][0].layout == layout
            return self._repeated_arrays.pop(0)
        created = self._allocator.create_array(layout, dtype_code)
        self._result_arrays += [created] * is_result
        return created

    def _add_stage(
        self,
        stage: Stage,
        reported: tuple[Operand, ...] | None,
        budget: int,
        is_last: bool,
        is_buffer: bool = False,
    ) -> list[Expression]:
        is_exported = stage is self._exported_stage
        if is_exported and stage.kernel is None and is_operand_amplified(stage.loop, stage.operands[0]):
            expression, blocks = stage.operands[0].expression, stage.outputs[0].version.blocks
            return [self._shuffle_expression(expression, blocks, budget, is_result=True)[0]]
        if not (is_buffer or reported) and (spilled := self._spill_inputs(stage, budget)) is not stage:
            reported = OriginalOperands(stage.operands)
            stage.operands = spilled.operands  # The launch refers to stage by identity.
        if not is_exported:
            return super()._add_stage(stage, reported, budget, is_last, is_buffer)
        if stage.per_tile:  # The slabs must follow the order of the tiles.
            stage = replace(stage, loop=plan_ordered_loop(stage.loop))
        ranges = [self._choose_ranges(stage.loop, output) for output in stage.outputs]
        return list(self._export_stage(stage, reported, ranges, budget, is_result=True)[0])

    def _should_join(self, stage: Stage, version: Version) -> bool:
        return stage is self._exported_stage or super()._should_join(stage, version)

    def _spill_inputs(self, stage: Stage, budget: int) -> Stage:
        """Return stage with reads of scratch in place of what its passes would repeat, innermost first."""
        skipped_keys: set[Hashable] = set()
        while True:
            shared = find_repeated_reads(stage)
            nodes = {key: node for key, node in shared.nodes.items() if key not in skipped_keys}
            if not nodes:
                return stage
            key = min(nodes, key=lambda key: shared.count_levels(nodes[key]))
            shared.nodes = {key: (node := nodes[key])}
            skipped_keys.add(key)
            if (region := _find_repeated_region(shared, stage, key, budget)) is None:
                continue
            values = make_region_view(node, region)
            ranges = slice_grid(_find_task_grid(shared, stage, key), region)
            source, markers = self._shuffle_expression(values, ranges, budget, is_result=False)
            result = make_gated_read(source, Stored(self._join_markers(markers)))
            skipped_keys.add(get_structure_key(result))
            if result.shape != node.shape:
                # No task reads the other elements.
                zero = Literal((), source.dtype_code, pack_importable(np.zeros((), node.dtype)))
                base = Strided(zero, node.shape, (), ((),) * len(region))
                starts = tuple([start for start, _ in region])
                result = Overlay(node.shape, source.dtype_code, (base, result), starts, (1,) * len(region))
                skipped_keys.add(get_structure_key(result))
            stage = stage.map_operands(partial(shared.replace_nodes, replacements={key: result}))

    def _choose_ranges(self, loop: Loop, output: Output) -> Grid:
        version = output.version
        tiles = tuple(
            merge_runs(((length, 1),) if axis is None else axis.chunks or loop.tiles[axis.loop_axis])
            for axis, length in zip(output.axes, version.shape, strict=True)
        )
        is_large = get_tile_elements(tiles) * version.dtype.itemsize >= self._min_range_bytes
        return tiles if is_large else get_output_blocks(loop, output.axes, version.shape)

    def _shuffle_expression(
        self, expression: Expression, ranges: Grid, budget: int, is_result: bool
    ) -> tuple[Source, list[Version]]:
        """Write expression in blocks of whole chunks, for readers of ranges. Return as _export_stage does."""
        cluster, axes = self._launch.session.cluster_shape, make_identity_axes(len(ranges))
        read_count = RESULT_READ_COUNT if is_result else TEMPORARY_READ_COUNT
        loop, levels, exchange = plan_shuffle(
            cluster, expression, ranges, self._min_range_bytes, budget, read_count
        )
        spec, operands = OutputSpec(expression.shape, expression.dtype, axes), [Operand(expression, axes)]
        for index, level in enumerate(levels, 1):
            stage = Stage(loop, tuple(operands), (self._make_output(loop, spec),))
            is_last = index == len(levels)
            if exchange and index == 1:
                layout = ScratchLayout(exchange.objects, level, expression.dtype.itemsize, is_last)
                source, markers = self._export_exchange(stage, exchange, layout, is_result and is_last)
            else:
                (source,), markers = self._export_stage(
                    stage, None, [level], budget, is_result and is_last, is_last
                )
            if not is_last:
                gate = Stored(self._join_markers(markers))
                loop = plan_tile_loop(level, cluster.shard_count)
                operands = [Operand(source, axes), Operand(gate, (None,) * len(axes))]
        return source, markers

    def _export_exchange(
        self, stage: Stage, exchange: Exchange, layout: ScratchLayout, is_result: bool
    ) -> tuple[Source, list[Version]]:
        """Like _export_stage, but each writer gathers its object from the blocks of a whole slab.

        A slab waits for the writers of the last but one, so that the reads overlap with the writes.
        """
        version = stage.outputs[0].version
        array, source = self._create_array(layout, version.dtype_code, is_result)
        markers, barriers, shard_count = list[Version](), [self._barrier], version.placement.shard_count
        for slab in iterate_slabs(exchange.cells, exchange.slab_elements):
            region = get_box_region(exchange.cells, slab)
            box = get_box_region(stage.loop.blocks, _find_cell_box(version.blocks, region))
            first_shard = int(len(markers) * GOLDEN_FRACTION * shard_count) % shard_count
            part = self._restrict_stage(stage, box, False, first_shard)
            self._barrier = barriers[-2:][0]
            self._append_stage(part, stage.operands, is_buffer=True)
            loop = plan_tile_loop(slice_grid(exchange.objects, region), shard_count, first_shard)
            first_object = tuple([start for start, _ in _find_cell_box(exchange.objects, region)])
            buffer = part.outputs[0].version
            marker = self._add_writer(buffer, loop, array, first_object, is_result)
            markers.append(self._join_markers([marker]))
            self._release_buffers(markers[-1], [buffer])
            barriers.append(self._barrier)
        return source, markers

    def _export_stage(
        self,
        stage: Stage,
        reported: tuple[Operand, ...] | None,
        ranges: Sequence[Grid],
        budget: int,
        is_result: bool,
        has_faces: bool = True,
    ) -> tuple[list[Source], list[Version]]:
        """Return the outputs of stage in scratch, and versions that exist once all have been written."""
        loop, reported = stage.loop, reported or stage.operands
        arrays, sources = [], []
        for output, grid in zip(stage.outputs, ranges, strict=True):
            version = output.version
            blocks = get_output_blocks(loop, output.axes, version.shape)
            layout = ScratchLayout(blocks, grid, version.dtype.itemsize, has_faces)
            array, source = self._create_array(layout, version.dtype_code, is_result)
            arrays.append(array)
            sources.append(source)
        if stage.per_tile:
            exports = map(Operand, sources, [output.axes for output in stage.outputs])
            stage = replace(stage, exports=tuple(exports))
        shared, slab_bytes = find_shared_reads(stage), int(SLAB_FRACTION * budget)
        boxes, inner_budget = self._plan_boxes(stage, shared, slab_bytes, can_regroup=False)
        all_markers, block_count = list[Version](), 0
        for box in boxes or [get_loop_box(loop)]:
            operands, buffers = (
                self._add_buffers(stage, shared, box, inner_budget) if boxes else (stage.operands, [])
            )
            # Slabs continue each other's placement, unless they follow that of their buffers.
            markers, block_count = [], 0 if buffers else block_count
            for slab in _split_box(stage, box, slab_bytes):
                part = self._restrict_stage(replace(stage, operands=operands), slab, False, block_count)
                block_count += part.loop.placement.block_count
                self._append_stage(part, reported)
                for output, array in zip(part.outputs, arrays, strict=True):
                    first_block = _find_first_block(loop, slab, output)
                    markers.append(self._export_blocks(output.version, array, first_block, is_result))
            if buffers:
                self._release_buffers(self._join_markers(markers), buffers)
            all_markers += markers
        return sources, all_markers

    def _export_blocks(
        self, version: Version, array: ScratchArray, first_block: tuple[int, ...], is_result: bool
    ) -> Version:
        """Write and release each block of version. Return the marker."""
        loop = replace(plan_tile_loop(version.blocks, 1), placement=version.placement)
        marker = self._add_writer(version, loop, array, first_block, is_result)
        operand = Operand(Stored(marker), get_digest_layout(loop.tiles)[2])
        self._append_stage(Stage(loop, (operand,), (), released=version), None)
        return marker

    def _add_writer(
        self, version: Version, loop: Loop, array: ScratchArray, first_block: tuple[int, ...], is_result: bool
    ) -> Version:
        """Write each tile of loop as one object. Return the marker, which has one element per object."""
        marker = self._make_output(loop, OutputSpec(*get_digest_layout(loop.tiles)))
        kernel = array.pack_writer(first_block)
        operand = Operand(Stored(version), make_identity_axes(len(loop.tiles)))
        writer = Stage(loop, (operand,), (marker,), WriterPayload(kernel.data) if is_result else kernel)
        writer.takes_context = writer.writes_scratch = True
        writer.buffers_object = self._allocator.is_remote
        self._append_stage(writer, None)
        return marker.version

    def _join_markers(self, markers: Sequence[Version]) -> Version:
        """Return a version with one element, which exists once all of markers do."""
        if len(markers) > 1:  # No task then waits for the blocks of more than one slab.
            markers = [self._join_markers([marker]) for marker in markers]
        first = make_region_view(Stored(markers[0]), ((0, 1),) * len(markers[0].shape))
        whole = (None,) * len(first.shape)
        operands = [
            Operand(first, whole),
            *[Operand(Stored(item), (None,) * len(item.shape)) for item in markers],
        ]
        shard_count = markers[0].placement.shard_count
        loop = plan_tile_loop((((1, 1),),), shard_count, len(self._launch.stages) % shard_count)
        output = self._make_output(loop, OutputSpec(first.shape, first.dtype, whole))
        self._append_stage(Stage(loop, tuple(operands), (output,)), None)
        return output.version


def find_repeated_reads(stage: Stage) -> SharedReads:
    """Like find_shared_reads, with the files of streaming tasks, which no buffer could hold."""
    if stage.lazy_operands and any(is_operand_amplified(stage.loop, item) for item in stage.operands):
        stage = replace(stage, lazy_operands=False)
    return find_shared_reads(stage)


def _find_repeated_region(shared: SharedReads, stage: Stage, key: Hashable, budget: int) -> Region | None:
    """Return what stage reads of its only shared node, if passes would repeat the work of that too often."""
    loop, node = stage.loop, shared.nodes[key]
    regions = shared.find_regions(get_loop_box(loop)).get(key)
    if not regions or node.dtype.hasobject or needs_confinement(node):
        return None
    region = reduce(merge_regions, regions)
    if prod(get_region_shape(region)) * node.dtype.itemsize <= budget:
        return None
    has_passes = key in find_shared_reads(stage).nodes
    boxes = find_slabs(shared, loop.tiles, loop.blocks, budget) if has_passes else []
    count = len(boxes) or loop.placement.block_count
    sample = boxes[count // 2] if boxes else loop.get_tile_ranges(count // 2)
    work = count * sum(count_work(node, item) for item in shared.find_regions(sample).get(key, ()))
    return region if work > MIN_SPILL_AMPLIFICATION * count_work(node, region) else None


def _find_task_grid(shared: SharedReads, stage: Stage, key: Hashable) -> Grid:
    """Return a partition of the only shared node into about the regions that the tasks of stage read."""
    loop, shape = stage.loop, shared.nodes[key].shape
    boxes = map(loop.get_tile_ranges, (0, loop.placement.block_count // 2))
    regions = next(filter(None, (shared.find_regions(box).get(key) for box in boxes)), None)
    lengths = get_region_shape(regions[0] if regions else make_full_region(shape))
    grid = tuple(map(make_regular_chunks, shape, lengths))
    for operand in stage.operands:
        if operand.expression.shape == shape:  # Its blocks are exact, whereas a region includes halos.
            blocks = get_operand_blocks(loop, operand)
            sizes = map(get_max_chunk, blocks)
            if get_grid_shape(blocks) == shape and all(
                size <= length < 2 * size for size, length in zip(sizes, lengths, strict=True)
            ):
                return blocks
    return grid


def _split_box(stage: Stage, box: Region, max_bytes: int) -> list[Region]:
    """Split a box of tiles between blocks, into slabs with at most max_bytes of outputs or with one block."""
    loop = stage.loop
    blocks = slice_grid(loop.blocks, box)
    cells = tuple(map(group_chunks, slice_grid(loop.tiles, get_box_region(loop.tiles, box)), blocks))
    max_elements = max_bytes * prod(get_grid_shape(loop.tiles)) // stage.get_allocated_bytes()
    return [
        tuple([(start + at, stop + at) for (start, stop), (at, _) in zip(ranges, box, strict=True)])
        for ranges in (get_box_region(blocks, slab) for slab in iterate_slabs(cells, max_elements))
    ]


def _find_cell_box(grid: Grid, region: Region) -> Region:
    """Return the indices of the cells of grid that region consists of."""
    pairs = zip(map(get_bounds, grid), region, strict=True)
    return tuple([(bounds.index(start), bounds.index(stop)) for bounds, (start, stop) in pairs])


def _find_first_block(loop: Loop, box: Region, output: Output) -> tuple[int, ...]:
    """Return the index, on each axis of output, of the block at the start of a box of tiles."""
    indices = [get_bounds(chunks).index(start) for chunks, (start, _) in zip(loop.blocks, box, strict=True)]
    return tuple([0 if axis is None else indices[axis.loop_axis] for axis in output.axes])
