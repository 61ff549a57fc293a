"""Results that fit in the cluster as a whole, and not on the nodes that would hold or read them."""

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.array.core.blockwise import choose_loop_tiles
from reorder.primitives.tiling import count_tiles, get_tile_elements

CHUNKS = ((23 * 128, *[16] * 23), (1024,))
"""The first tile has 23 MiB. Its two nodes have 43 MiB each, so they cannot hold it twice."""


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(4, "112MiB", executors_per_node=1, disk_limit="1MiB") as cluster:
        yield cluster


def add_in_place(array):
    array += 1
    return array


def assign_column(array):
    array[:, 5] = 0
    return array


@pytest.mark.long
@pytest.mark.parametrize(
    "function",
    [
        pytest.param(lambda array: array + 1, id="arithmetic"),
        pytest.param(
            lambda array: getattr(array, "map_blocks", lambda _: -array)(np.negative), id="function"
        ),
        add_in_place,
        assign_column,
    ],
)
def test_result_that_would_overfill_a_node_is_not_stored(cluster, function):
    values = np.arange(sum(CHUNKS[0]) * 1024.0).reshape(-1, 1024)
    with ro.connect(cluster) as client:
        result = function(array := ro.asarray(values, chunks=CHUNKS).persist())
        client.sync()
        np.testing.assert_array_equal(result.max(axis=0), function(values).max(axis=0))
        del array


def test_product_with_a_small_matrix_splits_the_axes_of_the_large_operand(client):
    """Tiles along the new axis would each read the whole of maps."""
    maps = ro.zeros((12, 24, 24), chunks=(1, 24, 24))
    tiles = choose_loop_tiles([(maps, "tyx"), (np.eye(12), "st")], "syx")
    assert count_tiles(tiles) == 12 and 12 * get_tile_elements(tiles[1:]) == 24 * 24


@pytest.mark.long
@pytest.mark.xfail(
    strict=True, raises=ro.ClusterMemoryError, reason="a pass limits only the sum of its buffers"
)
def test_buffer_of_few_large_chunks_fits_on_its_nodes(tmp_path):
    """Four chunks of 24 MiB fit in the cluster's budget, but one of three nodes gets two of them."""
    zarr.create_array(tmp_path, shape=(32, 384, 1024), chunks=(8, 384, 1024), dtype=float, fill_value=1)
    with (
        ro.LocalCluster(3, "112MiB", executors_per_node=1, disk_limit="20MiB") as cluster,
        ro.connect(cluster),
    ):
        assert (np.median(ro.from_zarr(tmp_path), axis=0) == 1).all()
