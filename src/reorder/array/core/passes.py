"""Divides a consumer of a file into passes, if its tiles cut across the chunks and the data does not fit."""

from collections.abc import Iterator

from reorder.array.core.array import Array
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.redistribution import iterate_slabs
from reorder.array.core.views import make_region_view
from reorder.primitives.planning import get_output_blocks, plan_loop
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.primitives.tiling import get_box_region
from reorder.protocol.grid import Grid, Region, make_full_region

PASS_FRACTION = 0.75
"""Of the free capacity, for the inputs of one pass."""


def iterate_passes(array: Array, tiles: Grid) -> Iterator[tuple[Region, Array]]:
    """Yield (region, view) for slabs of whole tiles, each of which plan_file_reads can buffer."""
    policy, expression, axes = (
        MaterializationPolicy(array.session),
        array.get_expression(),
        make_identity_axes(array.ndim),
    )
    loop = plan_loop(tiles, [Operand(expression, axes)], False, array.session.cluster_shape, 0)
    if policy.can_buffer(expression) or not policy.is_amplified(
        expression, get_output_blocks(loop, axes, array.shape)
    ):
        yield make_full_region(array.shape), array
        return
    for box in iterate_slabs(tiles, int(PASS_FRACTION * array.session.get_free_bytes()) // array.itemsize):
        region = get_box_region(tiles, box)
        yield region, array.make_view(make_region_view(region))
