"""Checkpoints keep values and metadata, and write only what has changed."""

import datetime
import os
import shutil
import tarfile
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from click.testing import CliRunner

import reorder as ro
from reorder.cli import main
from reorder.files.checkpoints import layout
from reorder.files.checkpoints.maintenance import prune_checkpoints, verify_checkpoint
from reorder.files.object_store.block_store import open_block_store
from reorder.xarray.checkpoints import publish_checkpoint
from tests.fixtures import write_checkpoint

VALUES = np.random.default_rng(0).random((400, 64, 96), np.float32)


@pytest.fixture(autouse=True)
def use_small_objects(monkeypatch):
    monkeypatch.setattr(layout, "GROUPED_BOX_BYTES", 1 << 20)


def run_command(*arguments):
    result = CliRunner().invoke(main, ["checkpoint", *map(str, arguments)])
    return result.exit_code, result.output


def list_object_files(directory):
    return sorted(directory.glob("objects/*/*"), key=os.path.getsize)


def count_stored_bytes(directory):
    return sum(map(os.path.getsize, list_object_files(directory)))


def test_arrays_of_each_kind(any_mode_client, tmp_path):
    expected = {
        "tiled": VALUES,
        "scalar": np.array(2.5),
        "empty": np.zeros((3, 0)),
        "flags": VALUES[:, 0] > 0.5,
        "times": np.arange(20_000).astype("M8[s]"),
        "text": np.array(["a", "bcd", "é"]),
        "complex": (VALUES[0] * 1j).astype(np.complex128),
        "records": np.array([(1, 2.0), (3, 4.0)], [("a", "i2"), ("b", "f8")]),
        "objects": np.array(["a", None, 3], object),
    }
    arrays = {name: ro.asarray(values, chunks=37) for name, values in expected.items()}
    arrays["view"], expected["view"] = arrays["tiled"][::-3, 5].T, VALUES[::-3, 5].T
    arrays["formula"], expected["formula"] = ro.arange(10), np.arange(10)
    record = any_mode_client.checkpoint(tmp_path, arrays)
    assert (record.number, record.names) == (1, tuple(expected))
    restored = ro.restore(tmp_path)
    for name, values in expected.items():
        assert (type(restored[name]), restored[name].chunks) == (ro.Array, arrays[name].chunks)
        np.testing.assert_array_equal(restored[name].compute(), values, strict=True)
    np.testing.assert_array_equal(restored["tiled"][7::5, 3, 50:].compute(), VALUES[7::5, 3, 50:])
    np.testing.assert_array_equal(ro.map_blocks(np.sqrt, restored["tiled"]).compute(), np.sqrt(VALUES))


def make_datasets():
    time = pd.date_range("2000-01-01", periods=400, freq="6h")
    base = xr.Dataset(
        {"tas": (("time", "y", "x"), VALUES, {"units": "K"}), "area": (("y", "x"), VALUES[0])},
        {"time": time, "y": np.arange(64.0), "height": 2.0, "x": [f"station {index}" for index in range(96)]},
        {"range": np.array([1, 2], "f4"), "scale": np.float32("nan"), "nested": {1: (b"x", None, [np.inf])}},
    )
    base.attrs["created"] = datetime.datetime(2020, 1, 2, tzinfo=datetime.UTC)
    base.tas.encoding = {"dtype": np.dtype("i2"), "scale_factor": 0.01, "_FillValue": np.int16(-1)}
    base["tas"] = base.tas.chunk(time=100, chunked_array_type="reorder")
    small = base.isel(time=slice(8), y=slice(4), x=slice(3))
    return {
        "dataset": base,
        "array": small.tas,
        "calendar": base.assign_coords(time=xr.date_range("0001", periods=400, calendar="360_day")),
        "zone": small.assign_coords(time=time[:8].tz_localize("Europe/Paris")),
        "periods": small.assign_coords(time=pd.period_range("2000", periods=8, freq="M")),
        "stacked": small.stack(cell=("y", "x")),
        "binned": small.groupby_bins("y", [-1, 1, 5]).mean(),
        "categories": small.assign_coords(x=pd.Categorical(["a", "b", "a"])),
        "labels": small.assign_coords(x=pd.Index(["a", "b", "c"]), y=pd.RangeIndex(4)),
        "tree": xr.DataTree.from_dict({"/": small[["area"]], "/child": small}),
    }


def test_xarray_objects(client, tmp_path):
    expected = make_datasets()
    client.checkpoint(tmp_path, {**expected, "step": 12})
    restored = ro.restore(tmp_path)
    assert restored.pop("step") == 12
    assert isinstance(restored["dataset"].tas.data, ro.Array)
    assert isinstance(restored["dataset"].area.data, np.ndarray)
    assert restored["dataset"].tas.encoding == expected["dataset"].tas.encoding
    assert restored["dataset"].indexes["time"].freq == "6h"
    assert type(restored["dataset"].attrs["scale"]) is np.float32
    for name, data in expected.items():
        xr.testing.assert_identical(restored[name].compute(), data.compute())
        for key, index in data.xindexes.items():
            actual_index = restored[name].xindexes[key].index
            assert (type(actual_index), actual_index.dtype) == (type(index.index), index.index.dtype)


@pytest.mark.parametrize("file_name", ["data.nc", "format2.zarr", "format3.zarr"])
@pytest.mark.filterwarnings("ignore::UserWarning", "ignore::FutureWarning")
def test_expression_of_a_file_is_written_by_value(client, tmp_path, file_name):
    time = xr.date_range("2000", periods=10, calendar="noleap")
    data = xr.Dataset(
        {"a": (("time", "x"), VALUES[:10, 0, :2])}, {"time": time, "x": np.array(["u", "v"], "O")}
    )
    (source_directory := tmp_path / "source").mkdir()
    if file_name == "data.nc":
        data.to_netcdf(source_directory / file_name, encoding={"a": {"zlib": True}})
    else:
        data.to_zarr(source_directory / file_name, zarr_format=int(file_name[6]))
    with xr.open_dataset(source_directory / file_name, chunks={}) as opened:
        client.checkpoint(tmp_path / "checkpoints", {"opened": opened, "derived": opened.a * 2})
    source_directory.rename(tmp_path / "moved")
    restored = ro.restore(tmp_path / "checkpoints")
    xr.testing.assert_identical(restored["opened"].compute(), data)
    xr.testing.assert_identical(restored["derived"].compute(), data.a * 2)
    for name, variable in opened.variables.items():
        np.testing.assert_equal(restored["opened"][name].encoding, variable.encoding)


@pytest.mark.parametrize(
    ("values", "message"),
    [
        ({"a": xr.DataArray([1], attrs={"parser": os.path.join})}, "'a/parser' holds a builtins.function"),
        (
            {"a": xr.Dataset(coords=xr.Coordinates.from_xindex(xr.indexes.RangeIndex.arange(3, dim="x")))},
            "drop_i",
        ),
        ({1: np.zeros(1)}, "must be a str"),
        (xr.Dataset(), "must be a dict"),
    ],
)
def test_refused_values_write_nothing(client, tmp_path, values, message):
    with pytest.raises(TypeError, match=message):
        client.checkpoint(tmp_path / "new", values)
    assert not (tmp_path / "new").exists()
    with pytest.raises(FileNotFoundError, match="no checkpoint"):
        ro.restore(tmp_path / "new")


def test_only_changes_are_written(client, tmp_path):
    array, expected = ro.asarray(VALUES, chunks=(-1, 32, 32)), VALUES.copy()
    full_bytes = client.checkpoint(tmp_path, {"a": array}).written_bytes
    assert full_bytes == count_stored_bytes(tmp_path)
    assert client.checkpoint(tmp_path, {"a": array}).written_bytes < 1000
    history = []
    for start in range(0, 400, 28):  # More changes than one header may have earlier objects.
        for target in (array, expected):
            target[start : start + 4] += 1
        record = client.checkpoint(tmp_path, {"a": array})
        history.append((record, expected.copy()))
    assert history[0][0].written_bytes < 0.1 * full_bytes
    assert max(record.written_bytes for record, _ in history) < 0.3 * full_bytes
    for record, values in history[::6]:
        np.testing.assert_array_equal(ro.restore(tmp_path, record.number)["a"].compute(), values)
    assert client.checkpoint(tmp_path, {"a": array}, incremental=False).written_bytes > 0.9 * full_bytes


@pytest.mark.parametrize("axis", range(3))
def test_change_of_one_percent_writes_at_most_five(client, tmp_path, axis):
    array = ro.asarray(VALUES, chunks=(-1, 32, 32))
    full_bytes = client.checkpoint(tmp_path, {"a": array}).written_bytes
    array[(slice(None),) * axis + (slice(7, 7 - VALUES.shape[axis] // -100),)] += 1
    assert client.checkpoint(tmp_path, {"a": array}).written_bytes < 0.05 * full_bytes
    np.testing.assert_array_equal(ro.restore(tmp_path)["a"].compute(), array.compute())


@pytest.mark.parametrize("dtype", ["f4", "c16", "U3"])
def test_random_changes_survive_prunes_and_damaged_bases(client, tmp_path, dtype):
    generator, store = np.random.default_rng(0), open_block_store(tmp_path)
    values = (1000 * VALUES[:90]).astype(dtype)
    full_bytes = client.checkpoint(tmp_path, {"a": values}).written_bytes
    for step in range(24):
        starts = generator.integers(values.shape)
        key = tuple(slice(start, start + generator.choice([1, 4, 99])) for start in starts)
        values[key] = np.roll(values, 1, step % 3)[key]
        if step % 8 == 7:
            flip_byte(path := list_object_files(tmp_path)[-1], int(generator.integers(path.stat().st_size)))
        number = client.checkpoint(tmp_path, {"a": values}).number
        prune_checkpoints(store, 1)
        assert list(verify_checkpoint(store, number, set())) == []
        np.testing.assert_array_equal(ro.restore(tmp_path)["a"], values)
        assert count_stored_bytes(tmp_path) < 4 * full_bytes


@pytest.mark.parametrize("convert", [np.asarray, ro.asarray])
def test_padding_of_a_structured_dtype_does_not_damage_a_delta(client, tmp_path, convert):
    generator, dtype = np.random.default_rng(0), np.dtype([("flag", "u1"), ("count", "i8")], align=True)
    values = np.frombuffer(bytearray(generator.bytes(5 * 211 * 188 * 16)), dtype).reshape(5, 211, 188)
    for column in range(4):
        values["count"][:, :, 50 * column] += 1
        record = client.checkpoint(tmp_path, {"a": convert(values)})
        assert column == 0 or record.written_bytes < 0.05 * values.nbytes
        assert list(verify_checkpoint(open_block_store(tmp_path), record.number, set())) == []
        np.testing.assert_array_equal(np.asarray(ro.restore(tmp_path)["a"])["count"], values["count"])


def test_appended_array_keeps_its_objects(client, tmp_path):
    full_bytes = client.checkpoint(
        tmp_path, {"a": ro.asarray(VALUES[:350], chunks=(50, -1, -1))}
    ).written_bytes
    record = client.checkpoint(tmp_path, {"a": ro.asarray(VALUES, chunks=(50, -1, -1))})
    assert record.written_bytes < 0.2 * full_bytes
    np.testing.assert_array_equal(ro.restore(tmp_path)["a"].compute(), VALUES)


def test_resumption_on_another_cluster(client, tmp_path):
    client.publish("a", ro.asarray(VALUES, chunks=(20, 16, -1)))
    client.publish("labelled", xr.DataArray(ro.asarray(VALUES[0]), dims=("y", "x"), attrs={"units": "K"}))
    full_bytes = client.checkpoint(tmp_path).written_bytes
    for name in client.get_published_names():
        client.unpublish(name)
    with pytest.raises(ValueError, match="no name is published"):
        client.checkpoint(tmp_path)
    with ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster:
        (tmp_path / "objects").rename(tmp_path / "hidden")
        with ro.connect(cluster.address) as other:
            assert publish_checkpoint(other.session, open_block_store(tmp_path), "cluster").number == 1
            (tmp_path / "hidden").rename(tmp_path / "objects")
            assert other.checkpoint(tmp_path).written_bytes == 0
        with ro.connect(cluster.address) as other:
            assert other.get_published("labelled").attrs == {"units": "K"}
            array = other.get_published("a").persist()
            array[:2] = 0
            assert other.checkpoint(tmp_path, {"a": array}).written_bytes < 0.1 * full_bytes
            np.testing.assert_array_equal(ro.restore(tmp_path)["a"][2:].compute(), VALUES[2:])


def test_error_of_an_earlier_launch_writes_nothing(client, tmp_path):
    array = ro.arange(8, chunks=2)
    with pytest.raises(ZeroDivisionError), ro.deferred():
        ro.map_blocks(lambda tile: 1 // 0, array, dtype=int)
        client.checkpoint(tmp_path, {"a": array})
    assert list(tmp_path.glob("manifest-*")) == []


def flip_byte(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


DAMAGES = {
    "missing": Path.unlink,
    "truncated": lambda path: os.truncate(path, path.stat().st_size - 1),
    "header": lambda path: flip_byte(path, 0),
    "page": lambda path: flip_byte(path, -20),
}


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("index", [0, -1], ids=["table", "box"])
def test_damaged_object_is_named(client, tmp_path, damage, index):
    array = ro.asarray(VALUES, chunks=(100, -1, -1))
    client.checkpoint(tmp_path, {"a": array})
    assert run_command("verify", tmp_path) == (0, "Checkpoint 1: intact\n")
    DAMAGES[damage](path := list_object_files(tmp_path)[index])
    with pytest.raises(ro.CorruptSourceError, match=str(path)):
        ro.restore(tmp_path)["a"].sum().compute()
    status, output = run_command("verify", tmp_path)
    assert (status, str(path) in output) == (1, True)
    client.checkpoint(tmp_path, {"a": array})
    np.testing.assert_array_equal(ro.restore(tmp_path)["a"].compute(), VALUES)


def test_damaged_page_beside_a_changed_page_is_written_again(client, tmp_path):
    array = ro.asarray(VALUES, chunks=-1)
    full_bytes = client.checkpoint(tmp_path, {"a": array}).written_bytes
    flip_byte(list_object_files(tmp_path)[-1], -20)
    array[0] = 0
    assert client.checkpoint(tmp_path, {"a": array}).written_bytes < 1.01 * full_bytes
    assert run_command("prune", tmp_path, "--keep", 1)[0] == 0
    assert run_command("verify", tmp_path)[0] == 0
    np.testing.assert_array_equal(ro.restore(tmp_path)["a"][1:].compute(), VALUES[1:])


@pytest.mark.parametrize("index", [0, -1], ids=["table", "box"])
def test_restored_array_without_its_objects_is_not_checkpointed(client, tmp_path, index):
    client.checkpoint(tmp_path, {"a": ro.asarray(VALUES, chunks=(100, -1, -1))})
    restored = ro.restore(tmp_path)
    (path := list_object_files(tmp_path)[index]).unlink()
    with pytest.raises(ro.CorruptSourceError, match=str(path)):
        client.checkpoint(tmp_path, restored)
    assert not (tmp_path / "manifest-2").exists()


@pytest.mark.parametrize("damage", ["missing", "truncated"])
def test_restored_array_repairs_an_incomplete_copy(client, tmp_path, damage):
    client.checkpoint(tmp_path / "original", {"a": ro.asarray(VALUES, chunks=(100, -1, -1))})
    copy = shutil.copytree(tmp_path / "original", tmp_path / "copy")
    DAMAGES[damage](list_object_files(copy)[-1])
    client.checkpoint(copy, ro.restore(tmp_path / "original"))
    np.testing.assert_array_equal(ro.restore(copy)["a"].compute(), VALUES)


def test_prune_keeps_the_last_complete_checkpoint(client, tmp_path):
    client.checkpoint(tmp_path, {"a": ro.asarray(VALUES)})
    old_paths = list_object_files(tmp_path)
    client.checkpoint(tmp_path, {"a": ro.asarray(VALUES + 1)})
    (path := [item for item in list_object_files(tmp_path) if item not in old_paths][-1]).unlink()
    status, output = run_command("prune", tmp_path, "--keep", 1)
    assert (status, str(path) in output) == (1, True)
    np.testing.assert_array_equal(ro.restore(tmp_path, 1)["a"].compute(), VALUES)


def test_damaged_manifest_is_named(client, tmp_path):
    for step in (1, 2):
        client.checkpoint(tmp_path, {"a": ro.full(4, step)})
    flip_byte(tmp_path / "manifest-2", -9)
    with pytest.raises(ro.CorruptSourceError, match="manifest-2"):
        ro.restore(tmp_path)
    assert "manifest-2" in run_command("list", tmp_path)[1]
    assert run_command("prune", tmp_path, "--keep", 1)[0] == 1
    assert ro.restore(tmp_path, 1)["a"].compute().tolist() == [1] * 4
    assert client.checkpoint(tmp_path, {"a": ro.full(4, 3)}).number == 3
    assert ro.restore(tmp_path, 1)["a"].compute().tolist() == [1] * 4
    assert run_command("prune", tmp_path, "--keep", 1)[0] == 0
    assert run_command("verify", tmp_path)[0] == 0
    assert ro.restore(tmp_path)["a"].compute().tolist() == [3] * 4


def test_format_version_1_opens(client, tmp_path):
    with tarfile.open(Path(write_checkpoint.__file__).with_name("checkpoint-v1.tar.gz")) as archive:
        archive.extractall(tmp_path, filter="data")
    assert run_command("verify", tmp_path) == (0, "Checkpoint 2: intact\nCheckpoint 3: intact\n")
    assert client.checkpoint(tmp_path, ro.restore(tmp_path)).number == 5
    for number, step in [(2, 1), (3, 2), (5, 2)]:
        restored, expected = ro.restore(tmp_path, number), write_checkpoint.create_values(step)
        assert (restored["step"], restored["options"]) == (step, expected["options"])
        assert restored["dataset"].tas.encoding == expected["dataset"].tas.encoding
        for name in ("state", "empty"):
            np.testing.assert_array_equal(restored[name].compute(), expected[name], strict=True)
        for name in ("dataset", "stacked", "tree"):
            xr.testing.assert_identical(restored[name].compute(), expected[name])


def test_later_format_is_refused(client, tmp_path):
    client.checkpoint(tmp_path, {"a": 1})
    path = tmp_path / "manifest-1"
    path.write_text(path.read_text().replace('"format_version": 2', '"format_version": 3'))
    with pytest.raises(ValueError, match="format_version=3"):
        client.checkpoint(tmp_path, {"a": 2})


def test_prune_keeps_what_restored_arrays_need(client, tmp_path):
    for step in range(3):
        full_bytes = client.checkpoint(tmp_path, {"a": ro.asarray(VALUES + step)}).written_bytes
    first, second = (ro.restore(tmp_path, number)["a"] for number in (1, 2))
    assert "--release 1" in run_command("prune", tmp_path, "--keep", 1)[1]
    np.testing.assert_array_equal(first.compute(), VALUES)
    run_command("prune", tmp_path, "--keep", 1, "--release", 1)
    with pytest.raises(ro.CorruptSourceError, match="pruned"):
        first.compute()
    np.testing.assert_array_equal(second.compute(), VALUES + 1)
    client.close()
    assert run_command("prune", tmp_path, "--keep", 1)[1].endswith("Kept: 3\n")
    assert count_stored_bytes(tmp_path) == full_bytes
    assert [line.split()[0] for line in run_command("list", tmp_path)[1].splitlines()] == ["NUMBER", "3"]


def test_published_reference_keeps_its_hold(shared_cluster, client, tmp_path):
    client.checkpoint(tmp_path, {"a": ro.arange(5)})
    array = ro.restore(tmp_path)["a"]
    client.session.publish("a", [(array.get_expression(), array.tiles)], False)
    client.close()
    assert len(list(tmp_path.glob("holds/1-*"))) == 1
    with ro.connect(shared_cluster.address) as other:
        assert other.get_published("a").sum() == 10
        other.unpublish("a")


def test_prune_refuses_another_directory(tmp_path):
    (path := tmp_path / "objects" / ("0" * 32) / "data").parent.mkdir(parents=True)
    path.touch()
    status, output = run_command("prune", tmp_path, "--keep", 1)
    assert (status, "no checkpoint" in output, path.exists()) == (1, True, True)
