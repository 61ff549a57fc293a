"""The client writes an automatic checkpoint itself while a launch of the program runs."""

import importlib
import sys
import time
from contextlib import ExitStack

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.files.checkpoints.catalog import read_manifest
from reorder.files.checkpoints.maintenance import prune_checkpoints
from reorder.files.object_store.block_store import open_block_store
from tests.checkpoint_support import read_saved_arrays
from tests.integration.test_automatic_checkpoints import start_cluster
from tests.integration.test_opened_versions import serve_directory


@pytest.mark.long
def test_periodic_checkpoint_is_written_during_a_launch(tmp_path):
    def wait_for_checkpoint(tile):
        deadline = time.monotonic() + 60
        (tmp_path / "started").touch()
        while not (tmp_path / "manifest-2").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        return tile + (tmp_path / "manifest-2").exists()

    with (
        ro.LocalCluster(2, "256MiB", executors_per_node=1, checkpoint=tmp_path) as cluster,
        ro.connect(cluster) as client,
    ):
        client.publish("first", x := ro.zeros(1))
        client.publish("second", x)
        client._checkpointer._is_due = (tmp_path / "started").exists  # The interval ends in the launch.
        assert float(ro.map_blocks(wait_for_checkpoint, x, dtype=x.dtype)[0]) == 1


@pytest.mark.long
@pytest.mark.parametrize("mode", ["precise", "deferred"])
def test_next_cluster_resumes_what_was_written_while_every_executor_was_busy(tmp_path, mode):
    values = np.random.default_rng(0).random((40, 300, 200))
    dataset = xr.Dataset({"tas": (("time", "y", "x"), values[:, ::-2])}, {"time": np.arange(40)}, {"step": 2})
    dataset["label"] = ("time", np.array(["a", "bc"] * 20, object))

    def wait_for_checkpoint(tile):
        deadline = time.monotonic() + 60
        (tmp_path / "started").touch()
        while not (tmp_path / "automatic/2").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        return tile

    with start_cluster(tmp_path, hosts=2) as cluster, ro.connect(cluster, mode=mode) as client:
        client.publish("unchanged", ro.asarray(-values, chunks=(4, -1, -1)))
        array = ro.asarray(values, chunks=(4, -1, -1)).persist()
        distributed = dataset.copy(data={"tas": array[:, ::-2], "label": ro.asarray(dataset.label.values)})
        client.publish("dataset", distributed)
        client._checkpointer._is_due = (tmp_path / "started").exists
        float(ro.map_blocks(wait_for_checkpoint, array, dtype=array.dtype).sum())
        client._checkpointer.stop_thread()
    store = open_block_store(tmp_path)
    assert read_manifest(store, 2).unverified_arrays == {"unchanged": ""}
    with start_cluster(tmp_path, nodes=1) as cluster, ro.connect(cluster) as client:
        xr.testing.assert_identical(client.get_published("dataset").compute(), dataset)
        np.testing.assert_array_equal(client.get_published("unchanged"), -values)
    path = min(tmp_path.glob("objects/*/*"), key=lambda path: path.stat().st_mtime_ns)
    path.write_bytes(path.read_bytes()[:-1] + bytes([path.read_bytes()[-1] ^ 1]))
    with pytest.raises(ro.CorruptSourceError, match=f"nothing was pruned.*{path}"):
        prune_checkpoints(store, 1)


def is_written_during_a_launch(client, directory, timeout):
    """The interval ends in the launch. The store in directory must have one checkpoint."""

    def wait_for_checkpoint(tile):
        deadline = time.monotonic() + timeout
        (directory / "started").touch()
        while not (directory / "automatic/2").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        return tile + (directory / "automatic/2").exists()

    client._checkpointer._is_due = (directory / "started").exists
    is_written = float(ro.map_blocks(wait_for_checkpoint, ro.zeros(1), dtype=float)[0]) == 1
    client._checkpointer.stop_thread()
    return is_written


def publish_reference(client, name, array):
    """Like publish with allow_references=True, of an array that does not fit."""
    client.session.publish(name, [(array.get_expression(), array.tiles)])


@pytest.mark.long
def test_reference_to_a_file_is_written_during_a_launch(tmp_path):
    values, files, url = np.arange(24.0).reshape(6, 4), tmp_path / "files", tmp_path / "checkpoint"
    zarr.create_array(files / "a.zarr", data=values, chunks=(2, 4))
    xr.Dataset({"t": (("y", "x"), values)}).to_netcdf(files / "a.nc")
    with ExitStack() as stack:
        client = stack.enter_context(ro.connect(stack.enter_context(start_cluster(url))))
        client.publish("first", ro.zeros(1))
        arrays = {
            "zarr": ro.from_zarr(files / "a.zarr"),
            "netcdf": stack.enter_context(xr.open_dataset(files / "a.nc", chunks={"y": 2})).t.data,
            "pinned": ro.from_zarr(f"{stack.enter_context(serve_directory(files))}/a.zarr"),
        }
        for name, array in arrays.items():
            publish_reference(client, name, array[::-2].T)
        assert is_written_during_a_launch(client, url, timeout=60)
        zarr.open_array(files / "a.zarr")[:] = 0
        with pytest.raises(ro.SourceChangedError):
            arrays["pinned"].compute()
    with start_cluster(url, nodes=1) as cluster, ro.connect(cluster) as client:
        for name in arrays:
            np.testing.assert_array_equal(client.get_published(name), values[::-2].T)


ENGINE_MODULE = """
import numpy as np
import xarray as xr
from xarray.core import indexing

SCALE = 1

def install_offset():
    np.test_offset = 100

class ScaledArray(xr.backends.BackendArray):
    shape, dtype = (6,), np.dtype(float)

    def __init__(self, path):
        self.path = path

    def __getitem__(self, key):
        values = np.fromfile(self.path) * SCALE + getattr(np, "test_offset", 0)
        support = indexing.IndexingSupport.BASIC
        return indexing.explicit_indexing_adapter(key, self.shape, support, values.__getitem__)

class ScaledBackend(xr.backends.BackendEntrypoint):
    def open_dataset(self, filename_or_obj, *, drop_variables=None):
        return xr.Dataset({"v": ("x", indexing.LazilyIndexedArray(ScaledArray(str(filename_or_obj))))})
"""


@pytest.mark.long
def test_reference_is_written_with_the_captured_engine_and_the_setups_during_a_launch(
    tmp_path, monkeypatch, request
):
    (module_path := tmp_path / "scaled_engine.py").write_text(ENGINE_MODULE)
    np.arange(6.0).tofile(tmp_path / "v.bin")
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(np, "test_offset", 0, raising=False)
    engine = importlib.import_module("scaled_engine")
    request.addfinalizer(lambda: sys.modules.pop("scaled_engine"))
    engine.SCALE = 3
    with start_cluster(url := tmp_path / "store") as cluster, ro.connect(cluster) as client:
        client.register_setup(engine.install_offset)
        client.publish("first", ro.zeros(1))
        array = xr.open_dataset(tmp_path / "v.bin", engine=engine.ScaledBackend, chunks={"x": 2}).v.data
        publish_reference(client, "second", array)
        module_path.write_text(ENGINE_MODULE.replace("* SCALE", "* -SCALE"))
        assert is_written_during_a_launch(client, url, timeout=60)
        np.testing.assert_array_equal(read_saved_arrays(url)["second"], np.arange(6.0) * 3 + 100)
