"""P4: a function's result that fits is stored, and one that does not can be made again or is refused."""

import shutil

import numpy as np
import pytest
import zarr
from scipy import stats

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.scratch_support import assert_single_decoding


def add_noise_to_one_tile(tile, block_id, seed):
    """SciPy has the global generator, so this function names no source of random numbers."""
    if block_id != (0, 3, 2):
        return tile
    if seed is not None:
        stats.uniform.random_state.seed(seed)
    return tile + stats.uniform.random_state.rand()


def add_entropy_to_one_tile(tile, block_id, seed):
    return tile + (np.random.default_rng(seed).uniform() if block_id == (0, 3, 2) else 0)


@pytest.mark.long_except("1.2")
@pytest.mark.parametrize("capacity", [1.2, 1.6, 2.5])
def test_result_of_a_cached_rechunk_outlasts_its_file_and_a_node(tmp_path, capacity):
    with (
        ro.LocalCluster(3, "256MiB", executors_per_node=1) as cluster,
        connect_with_capacity(cluster, capacity) as client,
    ):
        result = open_archive(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(np.negative, dtype=float)
        assert_single_decoding(client, tmp_path)
        shutil.rmtree(tmp_path / "archive")
        cluster.kill_node(0)
        np.testing.assert_array_equal(result, -VALUES)


@pytest.mark.parametrize("function", [add_noise_to_one_tile, add_entropy_to_one_tile])
def test_unfit_result_with_one_random_tile_is_refused_at_its_line(shared_cluster, tmp_path, function):
    with connect_with_capacity(shared_cluster, 0.4):
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        with pytest.raises(ro.ClusterMemoryError, match="irreproducible"):
            series.map_blocks(function, seed=None, dtype=float)
        result = series.map_blocks(function, seed=1, dtype=float)
        assert np.count_nonzero(np.asarray(result) - VALUES) == 24 * 4 * 5


@pytest.mark.long
@pytest.mark.parametrize("has_scratch", [False, True])
def test_result_whose_backups_would_overfill_one_node_commits(tmp_path, has_scratch):
    values = np.random.default_rng(0).integers(0, 100, (42, 480, 480)).astype(float)
    zarr.create_array(tmp_path / "archive", data=values, chunks=(1, 480, 480))
    with (
        ro.LocalCluster(4, "128MiB", executors_per_node=1, disk_limit="1MiB") as cluster,
        ro.connect(cluster.address, scratch=tmp_path / "scratch" if has_scratch else None) as client,
    ):
        result = ro.from_zarr(tmp_path / "archive").rechunk((-1, 80, 80)).map_blocks(np.negative, dtype=float)
        client.sync()
        np.testing.assert_array_equal(result.min(axis=0), -values.max(axis=0))
