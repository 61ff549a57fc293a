"""Analyses that fail, exceed memory or lose their driver."""

import glob
import os
import subprocess
import sys
import threading
from contextlib import contextmanager, suppress

import numpy as np
import pandas as pd
import psutil
import pytest
import xarray as xr
import zarr

import reorder as ro
from tests.support import get_next_lineno, wait_until

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

MEBIBYTE = 1 << 20


def regress_cells(predictor, response):
    design = np.stack([np.ones(predictor.shape), predictor - predictor[..., :1]], axis=-1)
    transposed = design.swapaxes(-1, -2)
    return np.linalg.solve(transposed @ design, transposed @ response[..., None])[..., 1, 0]


def regress(ice):
    month = xr.DataArray(np.arange(12.0), dims="time")
    return xr.apply_ufunc(
        regress_cells, ice, month, input_core_dims=[["time"]] * 2, dask="parallelized", output_dtypes=[float]
    )


def test_singular_cells_raise_once_and_a_masked_retry_succeeds(client, sample_data):
    path = sample_data / "sic_SImon_CCCma-CanESM5_ssp245_r13i1p2f1_2020.nc"
    local = xr.load_dataset(path).siconc
    ice = xr.open_dataset(path, chunks={"time": -1, "j": 10, "i": 90}).siconc.reset_coords(drop=True)
    varies = ice.max("time") > ice.min("time")
    is_constant = (local.max("time") == local.min("time")).values
    first_tile = min((row // 10, column // 90) for row, column in np.argwhere(is_constant))
    row, column = 10 * first_tile[0], 90 * first_tile[1]
    first_region = {"time": slice(0, 12), "j": slice(row, row + 10), "i": slice(column, column + 90)}
    for attempt in range(3):
        with pytest.raises(np.linalg.LinAlgError) as caught:
            regress(ice)
        fault = ro.get_fault(caught.value)
        assert (fault.tile_index, fault.filename) == (first_tile, __file__)
        assert fault.tile_slices == tuple(first_region.values())
        assert fault.indexers == first_region
        assert is_constant[fault.tile_slices[1:]].any()
        assert len(client.get_faults()) == attempt + 1
    client.sync()
    task_count = client.get_stats()["tasks_committed"]
    np.testing.assert_array_equal(varies, local.max("time") > local.min("time"))
    client.sync()
    assert client.get_stats()["tasks_committed"] == task_count
    np.testing.assert_allclose(regress(ice.where(varies)), regress(local.where(varies.values)), rtol=1e-9)


@contextmanager
def record_peak_memory(cluster):
    """Yield a list that receives samples of the private memory of the largest node with its executors."""
    groups = [[node, *node.children(recursive=True)] for node in map(psutil.Process, cluster.node_pids)]
    samples, is_done = [], threading.Event()

    def measure_memory():
        with suppress(psutil.NoSuchProcess):
            infos = [[process.memory_info() for process in group] for group in groups]
            samples.append(max(sum(info.rss - info.shared for info in group) for group in infos))

    def sample_memory():
        while not is_done.wait(0.005):
            measure_memory()

    measure_memory()
    thread = threading.Thread(target=sample_memory)
    thread.start()
    try:
        yield samples
    finally:
        is_done.set()
        thread.join()


@pytest.mark.long
@pytest.mark.parametrize("frequency", ["D", "MS"])
def test_climatology_of_three_times_the_memory(tmp_path, frequency):
    """The disks cannot hold the data either: reductions must stream, and storing the anomaly must fail."""
    step_count, pattern = 1536, np.arange(256 * 256, dtype=np.float32).reshape(256, 256) % 100
    time = pd.date_range("1900-01-01", periods=step_count, freq=frequency)
    offsets = xr.DataArray(np.arange(step_count, dtype=np.float32) % 17, {"time": time})
    options = {"nodes": 2, "executors_per_node": 1, "memory_limit": "64MiB", "disk_limit": "64MiB"}
    with ro.LocalCluster(**options) as cluster, ro.connect(cluster.address) as client:
        offsets.to_dataset(name="offset").to_zarr(tmp_path, consolidated=False)
        shape, names = (step_count, 256, 256), ("time", "y", "x")
        stored = zarr.create_array(
            tmp_path / "t", shape=shape, chunks=(8, 256, 256), dtype="f4", dimension_names=names
        )
        for start in range(0, step_count, 256):
            stored[start : start + 256] = offsets.values[start : start + 256, None, None] + pattern
        assert stored.nbytes == 3 * 2 * 64 * MEBIBYTE
        t = xr.open_zarr(tmp_path, consolidated=False).t
        with record_peak_memory(cluster) as samples:
            climatology = t.groupby("time.month").mean()
            expected = offsets.groupby("time.month").mean().values[:, None, None] + pattern
            np.testing.assert_allclose(climatology, expected, rtol=1e-5)
            anomaly = t.groupby("time.month") - climatology
            expected_anomaly = offsets.groupby("time.month") - offsets.groupby("time.month").mean()
            np.testing.assert_allclose(anomaly.max(), expected_anomaly.max(), rtol=1e-4)
            with pytest.raises(MemoryError) as caught:
                lineno = get_next_lineno()
                anomaly.persist()
        assert max(samples) - samples[0] < 64 * MEBIBYTE
        assert ro.get_fault(caught.value).lineno == lineno
        np.testing.assert_allclose(climatology + 1, expected + 1, rtol=1e-5)
        assert (client.get_stats()["node_count"], client.get_stats()["recoveries"]) == (2, 0)


def test_long_window_over_single_step_tiles(shared_cluster, client):
    values = np.random.default_rng(0).normal(size=(400, 100, 100)).astype(np.float32)
    values[::50, 3] = np.nan
    local = xr.DataArray(values, dims=["time", "y", "x"])
    t = local.chunk(time=1)
    client.sync()
    with record_peak_memory(shared_cluster) as samples:
        rolling = t.rolling(time=100, center=True)
        results = [rolling.mean(), rolling.construct("window").mean("window")]
        client.sync()
    assert max(samples) - samples[0] < 5 * values.nbytes
    assert client.get_stats()["window_peak_bytes"] < 6 * values.nbytes
    rolling = local[:, :5].rolling(time=100, center=True)
    for actual, expected in zip(
        results, [rolling.mean(), rolling.construct("window").mean("window")], strict=True
    ):
        np.testing.assert_allclose(actual[:, :5], expected, atol=1e-6)


WRITER = """
import itertools, sys
import numpy as np, xarray as xr, reorder as ro

with ro.connect(sys.argv[1], min_block_elements=1):
    for number in itertools.count(1):
        array = ro.full((60, 500), float(number), chunks=(3, 100))
        if sys.argv[3] == "array":
            ro.to_zarr(array, sys.argv[2] + "/t", overwrite=True)
        else:
            xr.Dataset({"t": (("y", "x"), array)}).reorder.to_zarr(sys.argv[2], overwrite=True)
        print(number, flush=True)
"""


@pytest.mark.long
@pytest.mark.parametrize("kind", ["array", "dataset"])
def test_killed_driver_leaves_the_old_or_the_new_store(shared_cluster, tmp_path, kind):
    path = tmp_path / "store"
    parent = path if kind == "array" else tmp_path
    # Kill once the attempt exists, and once its tasks have begun to publish chunks.
    for pattern in (
        ".*.reorder-*/staged",
        ".*.reorder-*/staged/c/*" if kind == "array" else ".*/staged/t/c/*",
    ):
        command = [sys.executable, "-W", "ignore", "-c", WRITER, shared_cluster.address, path, kind]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as writer:
            try:
                assert writer.stdout.readline() == "1\n"
                wait_until(lambda pattern=pattern: glob.glob(pattern, root_dir=parent))
            finally:
                writer.kill()
            last_number = 1 + len(writer.stdout.readlines())
        assert np.unique(zarr.open_array(path / "t")[...]).tolist() in ([last_number], [last_number + 1])
    with ro.connect(shared_cluster.address) as client:
        client.recover_arrays()
        ro.to_zarr(np.zeros(3), path / "t" if kind == "array" else path, overwrite=True)
    assert len(os.listdir(parent)) == 1


@pytest.mark.long
def test_write_survives_a_node_loss_and_a_late_task(tmp_path):
    values = np.random.default_rng(0).random((64, 2000))
    with (
        ro.LocalCluster(nodes=3, executors_per_node=1, failure_timeout=1.0) as cluster,
        ro.connect(cluster.address, min_block_elements=1) as client,
    ):
        array = ro.asarray(values, chunks=(2, 2000))
        client.sync()
        cluster.pause_node(1)
        ro.to_zarr(array, tmp_path / "store")
        ro.to_zarr(array + 1, tmp_path / "store", overwrite=True)
        cluster.resume_node(1)
        wait_until(lambda: client.get_stats()["node_count"] == 3)
        np.testing.assert_array_equal(ro.from_zarr(tmp_path / "store").persist().compute(), values + 1)
    assert os.listdir(tmp_path) == ["store"]
