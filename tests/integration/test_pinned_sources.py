"""A chunk of a source without versions keeps the values of its first read, or reading it raises."""

import subprocess
import sys
import threading
import time

import numpy as np
import pytest
import xarray as xr
import zarr
from xarray.core import indexing

import reorder as ro
from tests import capacity_support
from tests.integration.test_opened_versions import serve_directory

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore::UserWarning")]

VALUES = np.arange(1.0, 71.0).reshape(10, 7)


@pytest.fixture
def url(tmp_path):
    with serve_directory(tmp_path, has_validators=False) as url:
        yield url


@pytest.mark.parametrize("shards", [None, (8, 6)])
def test_selections_share_their_pins(client, tmp_path, url, shards):
    stored = zarr.create_array(tmp_path, data=VALUES, chunks=(4, 3), shards=shards)
    array = ro.from_zarr(url, chunks=(3, 5))
    np.testing.assert_array_equal(array[1:7:2, 2:5].compute(), VALUES[1:7:2, 2:5])
    stored[5, 4], stored[9, 6] = -1, -2
    np.testing.assert_array_equal(array[:4].compute(), VALUES[:4])
    assert array[9, 6].item() == -2
    with pytest.raises(ro.SourceChangedError, match="was modified after it was first read"):
        array[5].max().item()
    stored[5, 4] = VALUES[5, 4]
    np.testing.assert_array_equal(array[:9].compute(), VALUES[:9])


def test_append_to_a_partial_chunk_is_no_change(client, tmp_path, url):
    stored = zarr.create_array(tmp_path, data=np.array([1.0, 2.0, 0.0]), chunks=(2,))
    array = ro.from_zarr(url)
    assert array.sum().item() == 3
    stored.append(np.ones(3))
    assert array.compute().tolist() == [1, 2, 0]


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_new_packing_is_detected_before_the_first_read(client, tmp_path, url, zarr_format):
    def write_dataset(scale):
        encoding = {"t": {"dtype": "i2", "scale_factor": scale, "_FillValue": -1}}
        dataset = xr.Dataset({"t": ("x", np.full(4, 8.0))})
        dataset.to_zarr(tmp_path / "a", mode="w", encoding=encoding, zarr_format=zarr_format)

    write_dataset(1.0)
    opened = xr.open_zarr(f"{url}/a")
    write_dataset(0.5)
    with pytest.raises(ro.SourceChangedError, match="was replaced"):
        opened.t.max().item()


def test_chunk_with_new_codecs_is_changed_and_not_corrupt(client, tmp_path, url):
    zarr.create_array(tmp_path, data=VALUES)
    array = ro.from_zarr(url)
    zarr.create_array(tmp_path, data=VALUES, compressors=None, overwrite=True)
    with pytest.raises(ro.SourceChangedError, match="was replaced"):
        array.max().item()


def require_positive(values):
    if (values < 0).any():
        raise ValueError("negative")
    return values


def test_failed_launches_pin_nothing(client, tmp_path, url):
    stored = zarr.create_array(tmp_path, data=-VALUES, chunks=(5, 7))
    (tmp_path / "c/1/0").write_bytes(b"corrupt")
    array = ro.from_zarr(url)
    with pytest.raises(ro.CorruptSourceError):
        array.sum().item()
    stored[:] = -VALUES
    with pytest.raises(ValueError, match="negative"):
        ro.map_blocks(require_positive, array, dtype=float).compute()
    assert len(ro.get_fault().find_failures()) == 2
    stored[:] = VALUES
    np.testing.assert_array_equal(ro.map_blocks(require_positive, array, dtype=float).compute(), VALUES)


def test_change_takes_precedence_over_the_error_that_it_causes(client, tmp_path, url):
    stored = zarr.create_array(tmp_path, data=VALUES, chunks=(5, 7))
    array = ro.from_zarr(url)
    assert array.sum().item() == VALUES.sum()
    stored[7] = -1
    with pytest.raises(ro.SourceChangedError, match="c/1/0"):
        ro.map_blocks(require_positive, array, dtype=float).compute()
    with pytest.raises(ro.SourceChangedError, match="c/1/0"), np.errstate(invalid="raise"):
        np.sqrt(array).sum().item()


def test_change_squashes_the_later_launches_of_a_deferred_block(client, tmp_path, url):
    stored = zarr.create_array(tmp_path, data=VALUES, chunks=(5, 7))
    array, counter = ro.from_zarr(url), ro.zeros(4)
    assert array.sum().item() == VALUES.sum()
    stored[7] = -1
    with pytest.raises(ro.SourceChangedError, match="c/1/0"), ro.deferred():
        counter += 1
        counter += array.max()
        counter += 10
    assert counter.compute().tolist() == [1] * 4


def test_change_is_not_written(client, tmp_path, url):
    stored = zarr.create_array(tmp_path / "source", data=VALUES, chunks=(5, 7))
    array = ro.from_zarr(f"{url}/source")
    assert array.sum().item() == VALUES.sum()
    stored[7] = -1
    with pytest.raises(ro.SourceChangedError):
        ro.to_zarr(array + 1, tmp_path / "result")
    assert not (tmp_path / "result").exists()


def open_hidden_file(path, shape):
    class HiddenArray(xr.backends.BackendArray):
        def __init__(self, path):
            self.path_parts, self.shape, self.dtype = [path[:-1], path[-1]], shape, VALUES.dtype

        def __getitem__(self, key):
            return np.fromfile("".join(self.path_parts)).reshape(self.shape)[key.tuple]

    class HiddenBackend(xr.backends.BackendEntrypoint):
        def open_dataset(self, filename_or_obj, *, drop_variables=None):
            return xr.Dataset({"t": (("y", "x"), indexing.LazilyIndexedArray(HiddenArray(path)))})

    return xr.open_dataset("name", engine=HiddenBackend)


def test_chunkings_of_an_engine_with_a_hidden_input_share_their_pins(client, tmp_path):
    VALUES.tofile(path := str(tmp_path / "t.bin"))
    opened = open_hidden_file(path, VALUES.shape)
    np.testing.assert_array_equal(opened.t.chunk(y=4, x=3)[5:].values, VALUES[5:])
    np.where(VALUES[8, 1] == VALUES, 0, VALUES).tofile(path)
    np.testing.assert_array_equal(opened.t[7::-2, [5, 0]].chunk(y=1).values, VALUES[7::-2, [5, 0]])
    with pytest.raises(ro.SourceChangedError, match=r"\[8:10, 0:3\] was modified"):
        opened.copy(deep=True).t[::2].chunk().sum().item()


@pytest.mark.parametrize("side_effects", [False, True])
def test_function_with_effects_gets_no_changed_values(client, tmp_path, url, side_effects):
    def write_minimum(values):
        (tmp_path / f"minimum {values.min()}").touch()
        return values

    stored = zarr.create_array(tmp_path / "source", data=VALUES, chunks=(5, 7))
    array = ro.from_zarr(f"{url}/source")
    assert array.sum().item() == VALUES.sum()
    stored[7] = -1
    with pytest.raises(ro.SourceChangedError, match="c/1/0"):
        ro.map_blocks(write_minimum, array, dtype=float, side_effects=side_effects)
    assert not (tmp_path / "minimum -1.0").exists()
    stored[7] = VALUES[7]
    ro.map_blocks(write_minimum, array, dtype=float, side_effects=side_effects)
    assert (tmp_path / "minimum 36.0").exists()


def test_pins_outlast_the_nodes_that_made_them(tmp_path, url):
    stored = zarr.create_array(tmp_path, data=VALUES, chunks=(1, 7))
    with (
        ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, min_block_elements=1),
    ):
        array = ro.from_zarr(url)
        assert array.sum().item() == VALUES.sum()
        cluster.kill_node(0)
        np.testing.assert_array_equal(array.compute(), VALUES)
        stored[3] = -1
        with pytest.raises(ro.SourceChangedError, match="c/3/0"):
            array.compute()


NEXT_CLIENT_PROGRAM = """
import sys, pytest, reorder as ro

with ro.connect(sys.argv[1]) as client:
    [array] = [client.get_published("a")] if sys.argv[2] == "publish" else client.recover_arrays().values()
    assert array[-1].min().item() == -1
    with pytest.raises(ro.SourceChangedError, match="after it was first read"):
        array[0].min().item()
"""


@pytest.mark.parametrize("operation", ["publish", "sync"])
def test_pins_of_a_reference_reach_the_next_client(tmp_path, url, operation):
    values = capacity_support.VALUES
    stored = zarr.create_array(tmp_path, data=values, chunks=(len(values) // 4, *values.shape[1:]))
    with ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster:
        with capacity_support.connect_with_capacity(cluster, 0.5) as client:
            array = ro.from_zarr(url)
            assert array[0].min().item() == values[0].min()
            if operation == "publish":
                client.publish("a", array, allow_references=True)
            else:
                client.sync(durable=True, allow_references=True)
        stored[:] = -1
        subprocess.run([sys.executable, "-c", NEXT_CLIENT_PROGRAM, cluster.address, operation], check=True)


def test_change_is_detected_in_a_slow_launch_that_loses_a_node(tmp_path, url):
    def copy_slowly(values):
        time.sleep(0.1)
        return values

    values = np.arange(90.0)
    stored = zarr.create_array(tmp_path, data=values, chunks=(1,))
    with (
        ro.LocalCluster(nodes=4, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, min_block_elements=1) as client,
    ):
        array = ro.from_zarr(url)
        (timer := threading.Timer(1.5, cluster.kill_node, [0])).start()
        np.testing.assert_array_equal(ro.map_blocks(copy_slowly, array, dtype=float).compute(), values)
        timer.join()
        assert client.get_stats()["recoveries"]
        stored[:] = -1
        for index in range(len(values)):
            with pytest.raises(ro.SourceChangedError, match=f"c/{index} was"):
                array[index].item()


def test_reads_in_the_client_are_compared(client, tmp_path, url):
    stored = zarr.create_array(tmp_path, data=-VALUES, chunks=(5, 7))
    array = ro.from_zarr(url)
    assert array.sum().item() == -VALUES.sum()
    with pytest.raises(ValueError, match="negative"):
        ro.map_blocks(require_positive, array, dtype=float)
    fault, stored[:] = ro.get_fault(), VALUES
    for read_inputs in (lambda: fault.inputs, fault.rerun_task, fault.find_failures):
        with pytest.raises(ro.SourceChangedError, match="c/0/0"):
            read_inputs()


def test_task_reports_the_digests_of_many_cells(client, tmp_path):
    """The report exceeds MAX_REMOTE_INLINE_BYTES. The first chunking sets the cells."""
    length = 4_000
    np.ones(length).tofile(path := tmp_path / "t.bin")
    opened = open_hidden_file(str(path), (1, length))
    opened.t.chunk(x=1)
    assert opened.t.chunk(-1).sum().item() == length
    np.append(np.ones(length - 1), 2).tofile(path)
    with pytest.raises(ro.SourceChangedError, match=f":{length}] was modified"):
        opened.t.chunk(-1).sum().item()
