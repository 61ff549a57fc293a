"""The buffer of a pass is spread evenly over the nodes, also if its slab cuts the file's chunks."""

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.primitives.buffers import plan_buffer_loop
from reorder.primitives.tiling import get_box_region
from reorder.protocol.grid import get_region_shape


@pytest.mark.parametrize("rows", [slice(87, 174), slice(6, 93), slice(87, 183)], ids=str)
def test_slab_across_a_chunk_boundary_is_spread_evenly(client, tmp_path, rows):
    zarr.create_array(tmp_path, shape=(7300, 270, 360), dtype="f4", chunks=(30, 90, 180))
    slab = ro.from_zarr(tmp_path).transpose(1, 2, 0)[rows]
    cluster = slab.session.cluster_shape._replace(
        shard_count=32, shards_per_executor=8, node_count=4, max_block_elements=1 << 20
    )
    loop, element_counts = plan_buffer_loop(cluster, slab.get_expression(), slab.tiles, 0), np.zeros(4)
    for block in range(loop.placement.block_count):
        region = get_box_region(loop.tiles, loop.get_tile_ranges(block))
        element_counts[loop.placement.get_shard(block) // 8] += np.prod(get_region_shape(region))
    assert element_counts.sum() == slab.size
    assert element_counts.max() < 1.1 * element_counts.mean()
