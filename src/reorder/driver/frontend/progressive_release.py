"""Plans to free each block of a cached input as soon as the blocks that are computed from it exist.

A new result then takes the storage of its input, so that x = f(x) needs little more than one copy.
See journal/decisions/cached-rechunks.md.
"""

from collections.abc import Callable, Hashable, Sequence
from itertools import product
from math import ceil
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.driver.core.block_sizes import get_block_bytes, get_primaries
from reorder.driver.core.cached_versions import WORKING_BYTES_FACTOR
from reorder.driver.core.limits import USABLE_STORAGE_FRACTION
from reorder.driver.core.partial_stages import replace_versions
from reorder.driver.frontend.block_faces import plan_faces
from reorder.primitives.buffers import make_region_view
from reorder.primitives.expressions import Expression, Reads, Stored, Strided, collect_reads
from reorder.primitives.shared_reads import get_loop_box
from reorder.primitives.stage import AxisMap, Loop, Operand, Stage
from reorder.protocol.cluster import View
from reorder.protocol.grid import (
    Region,
    encode_chunks,
    get_bounds,
    get_chunk_counts,
    make_regular_chunks,
    replace_range,
)
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Version

TIME_STEP_COUNT = 64
"""The use of storage is estimated at this many moments of a stage."""

MAX_REPLACED_NODES = 16

MIN_BUSY_FRACTION = 1 / 4
"""Of the executors of a node. The others wait for storage if the outputs of all their tasks do not fit."""

_Indices = NDArray[np.intp]


class ReplacementHistory:
    """A launch cannot know whether the program will drop its input, so a wrong guess is made only once."""

    def __init__(self) -> None:
        self._nodes: dict[Hashable, Expression] = {}
        """By cache key, the latest inputs that a result has replaced. A key is valid while its node lives."""
        self._used_keys: set[Hashable] = set()

    def record_replacement(self, key: Hashable, node: Expression) -> None:
        self._nodes[key] = node
        if len(self._nodes) > MAX_REPLACED_NODES:
            self.forget_key(next(iter(self._nodes)))

    def record_use(self, key: Hashable) -> None:
        """The program reads the values of key, which are not cached."""
        if key in self._nodes:
            self._used_keys.add(key)

    def forget_key(self, key: Hashable) -> None:
        self._nodes.pop(key, None)
        self._used_keys.discard(key)

    def may_replace(self, key: Hashable) -> bool:
        return key not in self._used_keys


class _ReaderRanges(NamedTuple):
    """A block with index i on version_axis is read only by tasks in starts[i]:stops[i] of loop_axis."""

    loop_axis: int
    version_axis: int
    starts: _Indices
    stops: _Indices
    includes_edges: bool
    """The first and the last tasks of loop_axis may read it too, as with a periodic boundary."""
    is_reversed: bool
    """starts and stops count the tasks from the end of loop_axis."""

    def count_readers(self) -> float:
        return float((self.stops - self.starts).mean()) + 2 * self.includes_edges


class ReleasePlan(NamedTuple):
    stages: list[Stage]
    """They must directly follow the stage that reads the versions."""
    saved_bytes: int
    """An estimate of how much less than its inputs and outputs together that stage then needs."""
    face_stages: list[Stage]
    """They must precede that stage, and it must read them through use_faces."""
    faced_values: dict[Version, Expression]

    @property
    def face_bytes(self) -> int:
        """Return the storage that face_stages reserve."""
        return WORKING_BYTES_FACTOR * sum(stage.get_allocated_bytes() for stage in self.face_stages)

    def use_faces(self, stage: Stage) -> Stage:
        return stage.map_operands(lambda node: replace_versions(node, self.faced_values.get))


def plan_release(
    stage: Stage, versions: Sequence[Version], view: View, allocate_serial: Callable[[], VersionSerial]
) -> ReleasePlan | None:
    """Return how to free versions, which only stage reads, while it runs. stage must cover its whole loop."""
    marker = stage.outputs[0]
    placements = [stage.loop.placement, *(version.placement for version in versions)]
    if (
        not all(size for chunks in marker.version.blocks for size, _ in chunks)  # Nothing waits for those.
        or any(placement.shard_count > len(view.shards) for placement in placements)
        or not all(shard.holders for shard in view.shards)
    ):
        return None
    slab_reads = _collect_slab_reads(stage)
    reads = [item for slabs in slab_reads.values() for slab in slabs for item in slab]
    faces = {
        version: plan_faces(version, [region for item, region in reads if item is version], allocate_serial)
        for version in versions
    }
    face_stages = [item for face_plan in faces.values() for item in face_plan.stages]
    plan = ReleasePlan([], 0, face_stages, {version: item.values for version, item in faces.items()})
    if face_stages:
        slab_reads = _collect_slab_reads(plan.use_faces(stage))
    ranges = {version: _find_reader_ranges(version, slab_reads) for version in versions}
    stages = [_make_release_stage(stage, version, items) for version, items in ranges.items()]
    for release, face_plan in zip(stages, faces.values(), strict=True):
        for copy in (item.outputs[0].version for item in face_plan.stages):
            axes = tuple([AxisMap(axis, chunks) for axis, chunks in enumerate(copy.blocks)])
            release.operands += (Operand(Stored(copy), axes),)
    nbytes = sum(version.nbytes for version in (*versions, *(item.version for item in stage.outputs)))
    return plan._replace(stages=stages, saved_bytes=nbytes - _estimate_peak_bytes(stage, ranges, view))


def _collect_slab_reads(stage: Stage) -> dict[int, list[Reads]]:
    """Return, by split axis of the loop, what all the blocks with each index on that axis read."""
    loop, slab_reads = stage.loop, dict[int, list[Reads]]()
    for axis, bounds in enumerate(map(get_bounds, loop.blocks)):
        for index in range(len(bounds) - 1) if len(bounds) > 2 else ():
            box = replace_range(get_loop_box(loop), axis, bounds[index], bounds[index + 1])
            reads: Reads = []
            for operand in stage.operands:
                collect_reads(operand.expression, operand.get_region(loop, box), reads)
            slab_reads.setdefault(axis, []).append(reads)
    return slab_reads


def _find_reader_ranges(version: Version, slab_reads: dict[int, list[Reads]]) -> list[_ReaderRanges]:
    """Return, for each split axis of the loop, the narrowest ranges along any axis of version."""
    result = []
    for loop_axis, slabs in slab_reads.items():
        regions = [[region for item, region in reads if item is version] for reads in slabs]
        candidates = [
            _ReaderRanges(
                loop_axis, axis, *_bound_readers(version, axis, items[::step]), includes_edges, step < 0
            )
            for step in (1, -1)
            for items, includes_edges in ((regions, False), ([[], *regions[1:-1], []], True))
            for axis in range(len(version.shape))
        ]
        result.append(min(candidates, key=_ReaderRanges.count_readers))
    return result


def _bound_readers(version: Version, axis: int, regions: list[list[Region]]) -> tuple[_Indices, _Indices]:
    """Return non-empty ranges of slabs with ascending starts. regions has what each slab reads of version."""
    bounds = np.asarray(get_bounds(version.blocks[axis]))
    starts, stops = np.full(len(bounds) - 1, len(regions) - 1), np.ones(len(bounds) - 1, np.intp)
    for index, slab_regions in enumerate(regions):
        for start, stop in (region[axis] for region in slab_regions):
            blocks = slice(bounds.searchsorted(start, "right") - 1, bounds.searchsorted(stop))
            starts[blocks] = np.minimum(starts[blocks], index)
            stops[blocks] = index + 1
    starts = np.minimum.accumulate(starts[::-1])[::-1]
    return starts, np.maximum(stops, starts + 1)


def _make_release_stage(stage: Stage, version: Version, ranges: list[_ReaderRanges]) -> Stage:
    """Return the stage whose task for each block of version waits for the results of all of its readers."""
    marker, by_loop_axis = stage.outputs[0], {item.loop_axis: item for item in ranges}
    choices: list[list[tuple[tuple[int, int], AxisMap | None]]] = []
    results: Expression = Stored(marker.version)
    for axis, (axis_map, chunks) in enumerate(zip(marker.axes, marker.version.blocks, strict=True)):
        length = get_bounds(chunks)[-1]
        if axis_map is None or (item := by_loop_axis.get(axis_map.loop_axis)) is None:
            choices.append([((0, length), None)])
            continue
        if item.is_reversed:
            results, chunks = _reverse_axis(results, axis), chunks[::-1]
        bounds = np.asarray(get_bounds(chunks))
        cuts = np.array([0, *bounds[item.starts[1:]], bounds[-1]])
        # One element of the last reader's block suffices.
        after = max(0, int((bounds[item.stops - 1] + 1 - cuts[1:]).max()))
        readers = AxisMap(item.version_axis, encode_chunks(np.diff(cuts).tolist()), 0, after)
        edges = [((0, 1), None), ((length - 1, length), None)] if item.includes_edges else []
        choices.append([((0, length), readers), *edges])
    blocks = tuple([make_regular_chunks(count, 1) for count in version.block_counts])
    operands = [
        Operand(
            make_region_view(results, tuple([span for span, _ in choice])),
            tuple([axis_map for _, axis_map in choice]),
        )
        for choice in product(*choices)
    ]
    return Stage(Loop(blocks, blocks, version.placement), tuple(operands), (), released=version)


def _reverse_axis(values: Expression, axis: int) -> Expression:
    offsets, steps = [0] * len(values.shape), np.eye(len(values.shape), dtype=int)
    offsets[axis], steps[axis, axis] = values.shape[axis] - 1, -1
    return Strided(values, values.shape, tuple(offsets), tuple(map(tuple, steps.tolist())))


def _estimate_peak_bytes(stage: Stage, ranges: dict[Version, list[_ReaderRanges]], view: View) -> int:
    """Assume that each node runs its tasks in order, and that all nodes finish together."""
    node_count, counts = len(view.members), get_chunk_counts(stage.loop.blocks)
    nodes = get_primaries(stage.loop.placement, view)
    task_counts = np.bincount(nodes, minlength=node_count)
    ranks = np.empty_like(nodes)
    ranks[np.argsort(nodes, kind="stable")] = np.concatenate([np.arange(count) for count in task_counts])
    executor_counts = np.array([ceil(MIN_BUSY_FRACTION * member.executor_count) for member in view.members])
    start_steps, end_steps = (
        np.minimum(TIME_STEP_COUNT, TIME_STEP_COUNT * (ranks + delay) // task_counts[nodes])
        for delay in (0, executor_counts[nodes])
    )
    changes = np.zeros((node_count, TIME_STEP_COUNT + 1))
    for output in stage.outputs:
        np.add.at(changes, (nodes, start_steps), get_block_bytes(output.version))
    for version, items in ranges.items():
        holders, sizes = get_primaries(version.placement, view), get_block_bytes(version)
        release_steps = _find_last_steps(end_steps.reshape(counts), version, items)
        np.add.at(changes[:, 0], holders, sizes)
        np.add.at(changes, (holders, release_steps), -sizes)
    peaks = changes.cumsum(axis=1).max(axis=1)
    # The capacity already leaves a margin for a node with more than its share.
    return int(max(peaks.sum(), USABLE_STORAGE_FRACTION * node_count * peaks.max()))


def _find_last_steps(end_steps: _Indices, version: Version, ranges: list[_ReaderRanges]) -> _Indices:
    """Return, for each block of version, the latest of the end_steps of its readers."""
    block_indices = np.indices(version.block_counts).reshape(len(version.shape), -1)
    key = [np.zeros(block_indices.shape[1], np.intp)] * end_steps.ndim
    for loop_axis, version_axis, starts, stops, includes_edges, is_reversed in ranges:
        if is_reversed:
            end_steps = np.flip(end_steps, loop_axis)
        if includes_edges:
            end_steps = np.maximum(
                end_steps, end_steps.take([0, -1], loop_axis).max(loop_axis, keepdims=True)
            )
        if len(set(starts)) == len(set(stops)) == 1:
            end_steps = end_steps.max(loop_axis, keepdims=True)
            continue
        parts = [end_steps.take(range(*span), loop_axis) for span in zip(starts, stops, strict=True)]
        end_steps = np.stack([part.max(loop_axis) for part in parts], loop_axis)
        key[loop_axis] = block_indices[version_axis]
    return np.broadcast_to(end_steps[tuple(key)], block_indices.shape[1])
