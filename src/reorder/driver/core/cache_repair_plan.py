"""Plans the stages that compute the missing blocks of a cached result again, under their old keys.

They evaluate the expression of the result, which verifies each user's function against its digests. The file
of a rechunk in it is decoded once, into a buffer that has only the ranges that those blocks need.
"""

from collections.abc import Callable, Hashable, Iterator
from itertools import count, cycle

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.core import partial_stages
from reorder.primitives.buffers import make_region_view, plan_buffer_loop
from reorder.primitives.expressions import (
    Concatenate,
    Expression,
    Reads,
    Source,
    Stored,
    Take,
    collect_reads,
    get_read_amplification,
    get_read_grid,
    get_structure_key,
    has_rechunk,
    has_source,
    is_rechunk,
    iterate_nodes,
)
from reorder.primitives.payload import IndexPayload
from reorder.primitives.planning import ClusterShape, get_output_blocks
from reorder.primitives.recomputation import make_placeholder
from reorder.primitives.shared_reads import MAX_READ_AMPLIFICATION
from reorder.primitives.stage import AxisMap, Operand, Output, Stage, make_identity_axes
from reorder.protocol.cluster import View
from reorder.protocol.grid import Region, get_bounds, get_chunk_counts, make_full_region, replace_range
from reorder.protocol.identifiers import VersionId, VersionSerial
from reorder.protocol.version import Version, encode_dtype

MAX_MISSING_FRACTION = 0.6
"""Of the blocks. The ordinary plan of a launch then takes little longer, and its buffers are bounded."""
MAX_RUN_COUNT = 4096
"""Of consecutive missing blocks. The driver sends no heartbeat while it follows their reads."""


class UnrepairableCacheError(Exception):
    """args[0] is the reason."""


class RepairPlanner:
    def __init__(self, view: View, cluster: ClusterShape, allocate_id: Callable[[], VersionId]) -> None:
        self._view = view
        self._cluster = cluster
        self._allocate_id = allocate_id
        self._serials = map(VersionSerial, count(-1, -1))
        self.stages: list[Stage] = []
        self.temporaries: dict[Version, int] = {}
        """With the bytes of their blocks."""

    def add_result(
        self, values: Expression, original: Expression, get_missing_blocks: Callable[[Version], list[int]]
    ) -> None:
        """values joins cached versions, and original computes them. This can raise UnrepairableCacheError."""
        regions = dict(_locate_versions(values, make_full_region(values.shape)))
        missing = {version: blocks for version in regions if (blocks := get_missing_blocks(version))}
        block_count = sum(version.placement.block_count for version in regions)
        if sum(map(len, missing.values())) > MAX_MISSING_FRACTION * block_count:
            raise UnrepairableCacheError("most of its blocks are missing")
        rechunks: dict[Hashable, tuple[Expression, Version]] = {}
        expression = self._replace_rechunks(original, rechunks)
        reads: Reads = []
        runs = [(version, run) for version, blocks in missing.items() for run in _find_runs(version, blocks)]
        if len(runs) > MAX_RUN_COUNT:
            raise UnrepairableCacheError(f"its missing blocks form {len(runs)} runs")
        for version, run in runs:
            collect_reads(make_region_view(expression, regions[version]), run, reads)
        buffers = {
            placeholder: self._add_buffer(node, [region for item, region in reads if item is placeholder])
            for node, placeholder in rechunks.values()
        }
        has_file = any(type(node) is Source for node in iterate_nodes(expression))
        for version, blocks in missing.items():
            part = make_region_view(expression, regions[version])
            if has_file and get_read_amplification(part, version.blocks) > MAX_READ_AMPLIFICATION:
                raise UnrepairableCacheError("each of its blocks would decode the chunks of many others")
            self._add_fill(version, blocks, partial_stages.replace_versions(part, buffers.get))

    def _replace_rechunks(
        self, node: Expression, rechunks: dict[Hashable, tuple[Expression, Version]]
    ) -> Expression:
        """Replace each rechunk by a placeholder, and add both to rechunks."""
        if not is_rechunk(node):
            children = tuple([self._replace_rechunks(child, rechunks) for child in node.get_children()])
            return node if children == node.get_children() else node.replace_children(children)
        if has_rechunk(node.get_children()[0]):
            raise UnrepairableCacheError("it rechunks another rechunk")
        # A file that was opened again may have changed.
        key = get_structure_key(node), *[id(x.source) for x in iterate_nodes(node) if type(x) is Source]
        return Stored(rechunks.setdefault(key, (node, make_placeholder(node.shape, node.dtype)))[1])

    def _add_buffer(self, rechunk: Expression, regions: list[Region]) -> Expression:
        """Return an expression with the shape of rechunk, and with its values in regions."""
        if not regions:
            return rechunk
        indices = [_unite_ranges(spans) for spans in zip(*regions, strict=True)]
        hull = tuple([(int(items[0]), int(items[-1]) + 1) for items in indices])
        selection = make_region_view(rechunk.get_children()[0], hull)
        loop = plan_buffer_loop(self._cluster, selection, get_read_grid(selection), 0)
        axes, cells = list[AxisMap | None](make_identity_axes(len(hull))), get_read_grid(selection)
        for axis, (start, stop) in enumerate(hull):
            if len(indices[axis]) == stop - start or get_chunk_counts(loop.blocks)[axis] > 1:
                indices[axis] = np.arange(start, stop)
                continue
            shape = (*selection.shape[:axis], len(indices[axis]), *selection.shape[axis + 1 :])
            selection = Take(
                selection, shape, axis, IndexPayload((indices[axis] - start).tobytes()), cells[axis]
            )
            axes[axis] = None
        blocks = get_output_blocks(loop, tuple(axes), selection.shape)
        dtype_code = encode_dtype(selection.dtype)
        buffer = Version(next(self._serials), dtype_code, blocks, loop.placement, self._allocate_id())
        self.temporaries[buffer] = buffer.nbytes
        self.stages.append(Stage(loop, (Operand(selection, tuple(axes)),), (Output(buffer, tuple(axes)),)))
        result: Expression = Stored(buffer)
        for axis, (items, length) in enumerate(zip(indices, rechunk.shape, strict=True)):
            if len(items) < length:
                positions = np.minimum(items.searchsorted(np.arange(length)), len(items) - 1)
                shape = (*result.shape[:axis], length, *result.shape[axis + 1 :])
                result = Take(result, shape, axis, IndexPayload(positions.astype(np.int64).tobytes()))
        return result

    def _add_fill(self, version: Version, blocks: list[int], values: Expression) -> None:
        """If few nodes have taken over the blocks, all nodes compute them, and those few copy them."""
        view, target = self._view, version
        primaries = {view.get_block_shard(version, block).holders[0] for block in blocks}
        if has_source(values) and 2 * len(primaries) <= len(view.members):
            shards = {shard.holders[0]: index for index, shard in enumerate(view.shards)}.values()
            placement = version.placement.assign_blocks(dict(zip(blocks, cycle(shards))))
            target = replace(version, serial=next(self._serials), placement=placement, id=self._allocate_id())
            self.temporaries[target] = len(blocks) * version.get_region_nbytes(version.get_block_region(0))
        self.stages.append(
            partial_stages.select_blocks(partial_stages.make_fill_stage(values, target), blocks)
        )
        if target is not version:
            self.stages.append(partial_stages.make_copy_stage(target, version, blocks))


def _locate_versions(values: Expression, region: Region) -> Iterator[tuple[Version, Region]]:
    """Yield each version that values joins, with its part of region, which is that of values."""
    if type(values) is Stored:
        yield values.version, region
        return
    assert type(values) is Concatenate
    bounds = [region[values.axis][0] + bound for bound in get_bounds(values.lengths)]
    for child, start, stop in zip(values.operands, bounds, bounds[1:], strict=False):
        yield from _locate_versions(child, replace_range(region, values.axis, start, stop))


def _find_runs(version: Version, blocks: list[int]) -> list[Region]:
    """Return the regions of blocks, which are sorted. Neighbors along the last split axis are merged."""
    row_length = next((length for length in reversed(version.block_counts) if length > 1), 1)
    indices = np.asarray(blocks)
    is_first = (np.diff(indices, prepend=-2) != 1) | (indices % row_length == 0)
    runs = []
    for first, last in zip(indices[is_first].tolist(), indices[np.roll(is_first, -1)].tolist(), strict=True):
        pairs = zip(version.get_block_region(first), version.get_block_region(last), strict=True)
        runs.append(tuple([(start, stop) for (start, _), (_, stop) in pairs]))
    return runs


def _unite_ranges(spans: tuple[tuple[int, int], ...]) -> NDArray[np.int64]:
    """Return the sorted indices that are in any of spans."""
    mask = np.zeros(max(stop for _, stop in spans), bool)
    for start, stop in set(spans):
        mask[start:stop] = True
    return np.flatnonzero(mask).astype(np.int64)
