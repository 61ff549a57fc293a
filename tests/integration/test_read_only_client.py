"""connect(read_only=True) beside a writing client. NumPy and plain xarray are the oracles."""

import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
from hypothesis import HealthCheck, given, settings
from hypothesis.extra import numpy as numpy_strategies
from jupyter_client.manager import start_new_kernel

import reorder as ro
from reorder.driver.core.reads import BlockReader
from reorder.read_only import pieces
from tests import capacity_support
from tests.scratch_support import connect_with_scratch, list_scratch_arrays
from tests.support import connect_to_empty_cluster, wait_until

VALUES = np.arange(12 * 10 * 8.0).reshape(12, 10, 8)


def unpublish_all(client):
    for name in client.get_published_names():
        client.unpublish(name)


@pytest.fixture
def writer(client):
    yield client
    unpublish_all(client)


@pytest.fixture
def reader(shared_cluster):
    with ro.connect(shared_cluster, read_only=True) as reader:
        yield reader


@pytest.fixture
def pulls(monkeypatch):
    """The (block, region) of each pull of this process."""
    recorded, send_pull = [], BlockReader._send_pull

    def record_pull(self, transfer, *args, **kwargs):
        recorded.append((transfer.key[1], transfer.request.missing_parts[transfer.key][0]))
        send_pull(self, transfer, *args, **kwargs)

    monkeypatch.setattr(BlockReader, "_send_pull", record_pull)
    return recorded


def make_dataset():
    return xr.Dataset(
        {
            "tas": (("time", "y", "x"), VALUES, {"units": "K"}),
            "day": ("time", np.arange(12).astype("M8[D]").astype("M8[ns]")),
            "label": ("y", np.array(list("abcdefghij"), object)),
        },
        {"time": xr.date_range("2000", periods=12, calendar="noleap"), "y": np.arange(10) / 2},
        {"title": "run"},
    )


def test_selections_equal_those_of_numpy(writer, reader):
    writer.publish("x", ro.asarray(VALUES, chunks=(2, 5, 4)))
    x = reader.get_published("x")
    assert (x.shape, x.dtype, len(x), x.nbytes) == (VALUES.shape, VALUES.dtype, 12, VALUES.nbytes)
    mask = VALUES[:, :, 0] % 3 == 0
    for key in [
        np.s_[[7, 1, -1]],
        np.s_[:, [[0], [9]], [1, 7, 3]],
        np.s_[[1, 2], :, [3, -4]],
        np.s_[3, :, [3, 4]],
        np.s_[::-1, None, 2, [0, 0]],
        np.s_[:, []],
        np.s_[[], []],
        np.s_[..., np.array(2)],
        mask,
        (mask, slice(1, 3)),
        True,
    ]:
        np.testing.assert_array_equal(x[key].compute(), VALUES[key], strict=True)
    np.testing.assert_array_equal(x.T[1:][:, 2], VALUES.T[1:][:, 2])
    assert (float(x[1, 2, 3]), list(x[0, 0])) == (VALUES[1, 2, 3], list(VALUES[0, 0]))
    with pytest.raises(IndexError, match="index 10 is out of bounds for axis 1"):
        x[0, [10]]

    @settings(max_examples=30, suppress_health_check=list(HealthCheck))
    @given(numpy_strategies.basic_indices(VALUES.shape, allow_newaxis=True))
    def check_basic_key(key):
        np.testing.assert_array_equal(x[key].compute(), np.asarray(VALUES[key]), strict=True)

    check_basic_key()


def test_empty_slice_with_a_negative_step_selects_nothing(writer, reader):
    expected = make_dataset().tas
    writer.publish("tas", expected.chunk(time=5))
    for key in np.s_[-30::-1, 2:5:-1, -13:3:-2]:
        actual = reader.get_published("tas")
        xr.testing.assert_identical(actual.isel(time=key).compute(), expected.isel(time=key))
        xr.testing.assert_identical(actual[::-2][key, [1, 0]].compute(), expected[::-2][key, [1, 0]])


def test_selections_of_a_transposed_variable(writer, reader):
    expected = make_dataset().tas
    writer.publish("tas", expected.chunk(time=5))
    for key in np.s_[(2, 1, 4), ::-3, [5, 1], (1, [2, 0], slice(3))]:
        actual = reader.get_published("tas")[1:, [7, 0, 3]].transpose("x", "y", "time")
        xr.testing.assert_identical(actual[key].compute(), expected[1:, [7, 0, 3]].T[key])


def test_views_patches_and_dtypes(writer, reader):
    def make_arrays(convert):
        x, patched = convert(VALUES), convert(VALUES.copy())
        patched[3, 2:4] = -1
        return {
            "view": x[::-2].transpose(2, 0, 1),
            "view reshaped": x[1:].reshape(-1, 4),
            "patched": patched,
            "joined": np.concatenate([x, x[:2] + 1]),
            "imaginary": (x * 1j).imag,
            "broadcast": np.broadcast_to(x[0, 0], (3, 8)),
            "scalar": x.sum(),
            "empty": x[:0],
            "strings": convert(np.array(["a", "bc", "def"])),
            "records": convert(np.array([(1, 2.0), (3, 4.0)], "i2,>f8")),
            "objects": convert(np.array([None, "a", 3], object)),
        }

    for name, array in make_arrays(lambda values: ro.asarray(values, chunks=2)).items():
        writer.publish(name, array)
    expected = make_arrays(np.asarray)
    assert reader.get_published_names() == sorted(expected)
    for name, values in expected.items():
        np.testing.assert_array_equal(reader.get_published(name).compute(), np.asarray(values), strict=True)


def test_only_the_selected_parts_are_downloaded(writer, reader, pulls, monkeypatch):
    values = np.random.default_rng(0).random((48, 256, 256))
    writer.publish("x", ro.asarray(values, chunks=(8, -1, -1)))
    x = reader.get_published("x")
    assert pulls == []
    np.testing.assert_array_equal(x[10:15, 5], values[10:15, 5])
    assert pulls == [(1, ((10, 15), (5, 6), (0, 256)))]
    pulls.clear()
    np.testing.assert_array_equal(x[::20], values[::20])
    assert sorted(region[0] for _, region in pulls) == [(0, 1), (20, 21), (40, 41)]
    pulls.clear()
    monkeypatch.setattr(pieces, "MAX_BATCH_BYTES", 3 << 20)
    np.testing.assert_array_equal(x, values)
    assert sorted(region[0] for _, region in pulls)[:2] == [(0, 6), (6, 8)]


@pytest.mark.parametrize("shape", [(64, 32, 32), (65536,)])
def test_unsorted_points_are_downloaded_in_batches(writer, reader, monkeypatch, shape):
    values = np.random.default_rng(0).random(shape)
    writer.publish("x", ro.asarray(values, chunks=(shape[0] // 16, *shape[1:])))
    monkeypatch.setattr(pieces, "MAX_BATCH_BYTES", values.nbytes // 8)
    reader.max_gather_bytes = values.nbytes // 4
    x, key = (
        reader.get_published("x"),
        tuple(np.random.default_rng(1).integers(shape, size=(40, 50, len(shape))).T),
    )
    np.testing.assert_array_equal(x[key], values[key])
    np.testing.assert_array_equal(x[key][5:, ::2].T, values[key][5:, ::2].T)


def test_unsorted_series_are_downloaded_in_batches(writer, reader, monkeypatch):
    values = np.random.default_rng(0).random((6, 128, 128))
    writer.publish("x", ro.asarray(values, chunks=(-1, 16, 32)))
    monkeypatch.setattr(pieces, "MAX_BATCH_BYTES", values.nbytes // 64)
    reader.max_gather_bytes = values.nbytes // 12
    rows, columns = np.random.default_rng(1).integers(128, size=(2, 1000))
    actual = reader.get_published("x")[:, rows, columns][1:4, 10:]
    np.testing.assert_array_equal(actual, values[1:4, rows[10:], columns[10:]])


def test_xarray_objects_load_lazily(writer, reader, pulls):
    expected = make_dataset()
    dataset = expected.chunk(time=2)
    writer.publish("ds", dataset)
    writer.publish("tas", dataset.tas)
    writer.publish("tree", xr.DataTree.from_dict({"child": dataset}))
    assert reader.get_published_names() == ["ds", "tas", "tree"]
    pulls.clear()
    actual = reader.get_published("ds")
    assert "tas" in repr(actual) and "tas" in actual._repr_html_()
    assert pulls == []
    xr.testing.assert_identical(actual.tas.sel(time="2000-01-04"), expected.tas.sel(time="2000-01-04"))
    assert {region for _, region in pulls} == {((3, 4), (0, 10), (0, 8))}
    points = {"y": xr.DataArray([9, 0, 3], dims="p"), "x": xr.DataArray([1, 7, 7], dims="p")}
    for indexers in [points, {"time": [5, 1, 1], "x": [0, 7], "y": 2}, {"time": slice(None, None, -3)}]:
        xr.testing.assert_identical(actual.isel(indexers), expected.isel(indexers))
    xr.testing.assert_identical(
        actual.transpose("x", ...).isel(x=[1]), expected.transpose("x", ...).isel(x=[1])
    )
    xr.testing.assert_identical(actual.tas.isel(x=1).mean("time"), expected.tas.isel(x=1).mean("time"))
    xr.testing.assert_identical(actual.copy(deep=True).load(), expected)
    actual.tas[0] = -1
    xr.testing.assert_identical(reader.get_published("tas"), expected.tas)
    xr.testing.assert_identical(reader.get_published("tree")["child"].to_dataset(), expected)


def test_launches_and_bad_arguments_raise(writer, reader):
    writer.publish("x", ro.asarray(VALUES))
    x = reader.get_published("x")
    for operation in [x.sum, lambda: x + 1, lambda: np.mean(x), lambda: x.__setitem__(0, 1)]:
        with pytest.raises(TypeError, match="read-only client cannot"):
            operation()
    with pytest.raises(AttributeError, match="read-only client has no attribute 'publish'"):
        reader.publish("y", x)
    with pytest.raises(KeyError, match=r"name='y'; published names: \['x'\]"):
        reader.get_published("y")
    with pytest.raises(TypeError, match="cannot be pickled"):
        pickle.dumps(x)
    with pytest.raises(ValueError, match="read_only=True needs address"):
        ro.connect(read_only=True)
    reader.max_gather_bytes = 1000
    with pytest.raises(MemoryError, match="max_gather_bytes=1000"):
        x.compute()
    reader.close()
    with pytest.raises(ro.ClusterError, match="closed"):
        x[0, 0].compute()


def test_reader_starts_no_epoch_and_needs_no_writer(shared_cluster):
    with connect_to_empty_cluster(shared_cluster) as writer:
        writer.publish("x", x := ro.asarray(VALUES))
        x += 1
        writer.sync()
        before = shared_cluster.get_status()
        reader = ro.connect(shared_cluster, read_only=True)
        np.testing.assert_array_equal(published := reader.get_published("x"), VALUES)
        after = shared_cluster.get_status()
        assert (after.epoch, after.driver, after.cut_number) == (
            before.epoch,
            before.driver,
            before.cut_number,
        )
    np.testing.assert_array_equal(published, VALUES)
    with ro.connect(shared_cluster) as writer:
        np.testing.assert_array_equal(published, VALUES)
        writer.unpublish("x")
        with pytest.raises(ro.DiscardedArrayError, match=r"call get_published\('x'\) again"):
            published.compute()


def test_concurrent_replacements_never_give_a_mixed_value(writer, reader):
    is_done = threading.Event()

    def publish_step(step):
        variable = ("x", ro.full(1 << 17, step, chunks=1 << 14))
        writer.publish("ds", xr.Dataset({"a": variable, "b": ("x", variable[1] + 1)}, attrs={"step": step}))

    def read_steps():
        steps = set()
        while len(steps) < 5 and not is_done.is_set():
            try:
                dataset = reader.get_published("ds").load()
            except ro.DiscardedArrayError:
                continue
            assert (dataset.a.values == dataset.step).all() and (dataset.b.values == dataset.step + 1).all()
            steps.add(dataset.step)

    publish_step(step := 0)
    with ThreadPoolExecutor(2) as pool:
        futures = [pool.submit(read_steps) for _ in range(2)]
        try:
            while not all(future.done() for future in futures):
                publish_step(step := step + 1)
                is_done.wait(0.02 * (step % 20))
        finally:
            is_done.set()
    assert [future.result() for future in futures] == [None, None]


def test_arrays_in_scratch(shared_cluster, reader, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path) as writer:
        series = capacity_support.open_archive(tmp_path).rechunk(capacity_support.SERIES_CHUNKS)
        writer.publish("series", series)
        writer.publish("sine", np.sin(series))
        del series
        assert len(list_scratch_arrays(tmp_path)) == 2
        published = reader.get_published("series")
        np.testing.assert_array_equal(published[[9, 2], 3:], capacity_support.VALUES[[9, 2], 3:])
        np.testing.assert_array_equal(reader.get_published("sine")[::5], writer.get_published("sine")[::5])
        unpublish_all(writer)
        wait_until(lambda: not list_scratch_arrays(tmp_path))
        with pytest.raises(ro.DiscardedArrayError, match="name='series'"):
            published.compute()


@pytest.mark.parametrize("archive_multiple", [0.1, 0.7])
def test_references_to_files_and_checkpoints(shared_cluster, reader, tmp_path, archive_multiple):
    with capacity_support.connect_with_capacity(shared_cluster, archive_multiple) as writer:
        archive = capacity_support.open_archive(tmp_path)
        writer.checkpoint(tmp_path / "checkpoint", {"x": archive})
        arrays = {"file": archive, "restored": ro.restore(tmp_path / "checkpoint")["x"]}
        arrays["rechunked"] = archive.rechunk(capacity_support.SERIES_CHUNKS)
        for name, array in arrays.items():
            writer.publish(name, array, allow_references=True)
            np.testing.assert_array_equal(
                reader.get_published(name)[3::7, 2], capacity_support.VALUES[3::7, 2]
            )
        unpublish_all(writer)


def test_unstored_formula_is_read_only_if_it_is_exactly_rounded(shared_cluster, reader, tmp_path):
    values = capacity_support.VALUES
    with capacity_support.connect_with_capacity(shared_cluster, 0.5) as writer:
        joined = np.concatenate([capacity_support.open_archive(tmp_path), ro.asarray(values[:2])])
        writer.publish("sum", (joined + 1)[-2:])
        writer.publish("sine", sine := np.sin(joined)[-2:])
        np.testing.assert_array_equal(reader.get_published("sum"), values[:2] + 1)
        with pytest.raises(TypeError, match=r"must call publish\('sine', array.persist\(\)\)"):
            reader.get_published("sine").compute()
        writer.publish("sine", sine.persist())
        np.testing.assert_array_equal(reader.get_published("sine"), sine)
        unpublish_all(writer)


WRITER_CELLS = [
    """
import os, time, numpy as np, xarray as xr, reorder as ro
client = ro.connect(address)
values = np.arange(24 * 90 * 180.0).reshape(24, 90, 180)
labels = {"time": xr.date_range("2000", periods=24, freq="MS")}
tas = xr.DataArray(values, labels, ("time", "lat", "lon"), attrs={"units": "K"}).chunk(time=2)
client.publish("ds", tas.to_dataset(name="tas"))
""",
    """
def wait_for_reader(tile):
    open(directory + "/started", "w").close()
    while not os.path.exists(directory + "/finished"):
        time.sleep(0.05)
    return tile + 1

assert (ro.map_blocks(wait_for_reader, tas.data, dtype=float) == values + 1).all()
""",
]
READER_CELL = """
import numpy as np, pytest, reorder as ro
client = ro.connect(address, read_only=True)
assert client.get_published_names() == ["ds"]
ds = client.get_published("ds")
mesh = ds.tas.sel(time="2000-03-01").plot()
assert (mesh.get_array() == np.arange(2 * 90 * 180, 3 * 90 * 180).reshape(90, 180)).all()
assert mesh.colorbar.ax.get_ylabel() == "tas [K]"
with pytest.raises(ro.ClusterError, match="no client is connected"):
    ro.zeros(3)
"""


@pytest.mark.long
def test_second_kernel_plots_while_the_first_waits_for_a_launch(shared_cluster, tmp_path):
    connect_to_empty_cluster(shared_cluster).close()
    prefix = f"address, directory = {shared_cluster.address!r}, {str(tmp_path)!r}\n"
    kernels, outputs = [start_new_kernel() for _ in range(2)], []
    (_, writer), (_, reader) = kernels

    def run_cell(kernel, source):
        reply = kernel.execute_interactive(prefix + source, timeout=60, output_hook=outputs.append)["content"]
        assert reply["status"] == "ok", reply.get("evalue")

    try:
        run_cell(writer, WRITER_CELLS[0])
        writer.execute(WRITER_CELLS[1])
        wait_until((tmp_path / "started").exists)
        run_cell(reader, READER_CELL)
        assert any("image/png" in output["content"].get("data", ()) for output in outputs)
        (tmp_path / "finished").touch()
        assert writer.get_shell_msg(timeout=60)["content"]["status"] == "ok"
        run_cell(writer, "client.unpublish('ds'); client.close()")
    finally:
        (tmp_path / "finished").touch()
        for manager, kernel in kernels:
            kernel.stop_channels()
            manager.shutdown_kernel(now=True)
