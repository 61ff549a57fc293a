"""Work that could never finish is refused at its line."""

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.driver.frontend.front_end import FrontEnd
from tests.capacity_support import connect_with_capacity, open_archive


@pytest.fixture
def field(tmp_path):
    """It has four times the capacity of its cluster."""
    zarr.create_array(tmp_path / "archive", shape=(480, 256, 256), chunks=(8, 256, 256), dtype="f4")
    with (
        ro.LocalCluster(2, "96MiB", executors_per_node=1, disk_limit="1MiB") as cluster,
        ro.connect(cluster.address, max_block_elements=1 << 19, runahead=False),
    ):
        yield ro.from_zarr(tmp_path / "archive")


def forbid_launches(monkeypatch):
    monkeypatch.setattr(FrontEnd, "_run_fallible_launch", lambda *_: pytest.fail("the launch was admitted"))


@pytest.mark.long
def test_sorts_along_alternating_axes_are_refused(field, monkeypatch):
    for _ in range(3):
        field = (field + np.sort(field.reshape(480, -1), axis=1).reshape(field.shape)) / 2
        field = (field + np.sort(field, axis=0)) / 2
    forbid_launches(monkeypatch)
    with pytest.raises(ro.ClusterMemoryError, match="write an intermediate result"):
        field.max()


@pytest.mark.long
def test_flat_sort_across_the_tiles_of_an_unstored_result_is_refused(field, monkeypatch):
    series = field.rechunk((-1, 32, 32)).map_blocks(np.negative, dtype="f4")
    forbid_launches(monkeypatch)
    with pytest.raises(ro.ClusterMemoryError, match="write an intermediate result"):
        np.sort(series, axis=None)


@pytest.mark.long
def test_one_costly_block_does_not_get_a_launch_refused(tmp_path, monkeypatch):
    zarr.create_array(tmp_path, shape=(4096, 128, 128), chunks=(2, 128, 128), dtype="f4")
    with (
        ro.LocalCluster(2, "256MiB", executors_per_node=1, disk_limit="1MiB") as cluster,
        ro.connect(cluster.address, max_block_elements=1 << 15),
    ):
        field = ro.from_zarr(tmp_path)
        field = np.concatenate([field[:2048], np.sort(field, axis=0)[2000:2001], field[2049:]])
        forbid_launches(monkeypatch)
        with pytest.raises(pytest.fail.Exception, match="was admitted"):
            field.max()


@pytest.mark.long
def test_chain_that_needs_a_new_executor_within_each_task_is_refused(shared_cluster, tmp_path):
    def set_option(tile):
        dask.config.set(scheduler="synchronous")
        return tile + 1

    dask, weights = pytest.importorskip("dask"), np.ones(1)
    with (
        connect_with_capacity(shared_cluster, 0.1),
        pytest.raises(ro.ClusterMemoryError, match="leaves state"),
    ):
        values = open_archive(tmp_path).map_blocks(set_option, dtype=float)
        values.map_blocks(lambda tile: tile * weights, dtype=float).sum().item()
