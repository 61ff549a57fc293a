"""Plans a shuffle of two steps among many nodes in waves, so that both steps overlap the reads of its file.

With consecutive blocks on each node, no intermediate block is complete before its sources have read nearly
everything. Here each executor reads one block per wave. A row of consecutive executors exchanges the blocks
of a wave, and each of them sends its intermediate block on while it reads the next.
See journal/decisions/shuffle-waves.md.
"""

from itertools import pairwise, product
from math import ceil, prod
from typing import NamedTuple

from reorder.primitives.planning import ClusterShape
from reorder.primitives.tiling import count_tiles, merge_runs
from reorder.protocol.grid import (
    Chunks,
    Grid,
    get_bounds,
    get_chunk_counts,
    group_chunks,
    make_regular_chunks,
)

MIN_WAVE_COUNT = 3
MAX_LOAD_RATIO = 1.2
"""Of the intermediate bytes of the busiest executor to an even share."""
COUNT_FACTORS = (0.75, 0.8, 0.85, 0.9, 0.95, 1, 1.05, 1.1, 1.15, 1.2, 1.25, 1.3)
"""The candidates for the number of intermediate blocks along one axis, relative to the geometric mean."""
MAX_SPLIT_AXES = 3


class WavePlan(NamedTuple):
    middle_blocks: Grid
    period: int
    """The blocks of one wave, in the file's layout and in the intermediate one."""


def _merge_evenly(chunks: Chunks, count: int) -> Chunks:
    bounds = get_bounds(chunks)
    cuts = [bounds[index * (len(bounds) - 1) // count] for index in range(count + 1)]
    return merge_runs((stop - start, 1) for start, stop in pairwise(cuts))


def plan_waves(cluster: ClusterShape, source_blocks: Grid, blocks: Grid) -> WavePlan | None:
    """Return the plan, if only the first axis of source_blocks is split and only the others of blocks."""
    source_count, (first_count, *counts) = count_tiles(source_blocks), get_chunk_counts(blocks)
    executor_count = cluster.executor_count
    if (first_count, source_count) != (1, get_chunk_counts(source_blocks)[0]):
        return None
    if source_count < MIN_WAVE_COUNT * executor_count or sum(count > 1 for count in counts) > MAX_SPLIT_AXES:
        return None

    def compute_load_ratio(group_counts: tuple[int, ...]) -> float:
        row_length = prod(group_counts)
        pairs = zip(counts, group_counts, strict=True)
        size_ratio = prod(ceil(count / group_count) * group_count / count for count, group_count in pairs)
        return size_ratio * executor_count / max(1e-9, executor_count // row_length * row_length)

    candidates = [
        sorted({min(count, max(1, round(factor * count**0.5))) for factor in COUNT_FACTORS})
        for count in counts
    ]
    group_counts = min(product(*candidates), key=compute_load_ratio)
    if compute_load_ratio(group_counts) > MAX_LOAD_RATIO:
        return None
    row_length = prod(group_counts)
    rows = group_chunks(source_blocks[0], make_regular_chunks(source_count, row_length))
    middle_blocks = (rows, *map(_merge_evenly, blocks[1:], group_counts))
    return WavePlan(middle_blocks, executor_count // row_length * row_length)
