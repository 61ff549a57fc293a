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


@pytest.mark.long
@pytest.mark.parametrize(("chunk_index", "expected"), [(3, slice(300, 310)), (2, slice(200, 300))])
def test_fault_of_a_corrupt_chunk_excludes_the_rest_of_its_block(tmp_path, chunk_index, expected):
    zarr.create_array(tmp_path, data=np.ones((310, 90, 180), "f4"), chunks=(100, 90, 180))
    (tmp_path / f"c/{chunk_index}/0/0").write_bytes(b"corrupt")
    with (
        ro.LocalCluster(nodes=4, executors_per_node=1, memory_limit="512MiB") as cluster,
        ro.connect(cluster),
    ):
        with pytest.raises(ro.CorruptSourceError) as caught:
            np.median(ro.from_zarr(tmp_path), axis=0).compute()
        assert ro.get_fault(caught.value).tile_slices == (expected, slice(0, 90), slice(0, 180))
