"""Sources of other libraries' backends keep the values of their opening, or raise."""

import gc
import os
import time
import zipfile

import numpy as np
import pytest
import xarray as xr
from xarray.core import indexing

import reorder as ro
from reorder.array.core.materialization import MaterializationPolicy
from reorder.errors import SourceChangedError
from reorder.files.object_store.publication import PLACEHOLDER
from tests.support import connect_to_empty_cluster


@pytest.fixture
def open_binary():
    """The classes are local, so that they are pickled by value."""

    class BinaryArray(xr.backends.BackendArray):
        shape, dtype = (6,), np.dtype(float)

        def __init__(self, path_parts):
            self.path_parts = path_parts

        def __getitem__(self, key):
            values = np.fromfile("".join(self.path_parts))
            support = indexing.IndexingSupport.BASIC
            return indexing.explicit_indexing_adapter(key, self.shape, support, values.__getitem__)

    def open_binary(path, hides_path=False, parts=None, **options):
        class BinaryBackend(xr.backends.BackendEntrypoint):
            def open_dataset(self, filename_or_obj, *, drop_variables=None):
                names = parts or ([f"{path}"[:-1], f"{path}"[-1]] if hides_path else [str(path)])
                return xr.Dataset({"v": ("x", indexing.LazilyIndexedArray(BinaryArray(names)))})

        return xr.open_dataset(path, engine=BinaryBackend, **options).v

    return open_binary


def test_relative_path_is_resolved_at_opening(client, open_binary, tmp_path, monkeypatch):
    variables = []
    for value in (1.0, 5.0):
        (directory := tmp_path / str(value)).mkdir()
        monkeypatch.chdir(directory)
        np.full(6, value).tofile("v.bin")
        variables.append(open_binary("v.bin"))
    assert (variables[1].chunk(x=2) - variables[0].chunk(x=2)).values.tolist() == [4] * 6


def test_change_between_opening_and_chunking_is_detected(client, open_binary, tmp_path):
    np.ones(6).tofile(path := tmp_path / "v.bin")
    variable = open_binary(path)
    np.zeros(6).tofile(path)
    with pytest.raises(SourceChangedError, match=r"v\.bin was modified"):
        variable.chunk(x=2).sum().item()


def test_values_are_kept_when_a_write_replaces_the_file(client, open_binary, tmp_path):
    np.ones(6).tofile(path := tmp_path / "v.bin")
    variable = open_binary(path, chunks={"x": 2})
    xr.Dataset({"t": ("x", np.zeros(9))}).to_netcdf(path)
    assert variable.values.tolist() == [1] * 6


def test_launch_on_an_unidentified_file_commits_before_it_returns(client, open_binary, tmp_path):
    np.ones(6).tofile(path := tmp_path / "v.bin")
    variable = open_binary(path, hides_path=True, chunks={"x": 2})
    total = variable.data.sum()
    assert not client.session.queue.channel.has_uncommitted_launches
    os.remove(path)
    assert total.item() == 6


def test_retry_reuses_no_tile_of_an_earlier_opening(client, open_binary, tmp_path):
    def validate_tile(tile):
        time.sleep(0.3)
        if tile.max() > 40:
            raise ValueError("too large")
        return tile

    def load_values():
        variable = open_binary(path, hides_path=True, chunks={"x": 1})
        return xr.apply_ufunc(validate_tile, variable, dask="parallelized", output_dtypes=[float]).values

    (np.arange(6.0) * 10).tofile(path := tmp_path / "v.bin")
    with pytest.raises(ValueError, match="too large"):
        load_values()
    np.arange(6.0).tofile(path)
    assert load_values().tolist() == list(range(6))


def test_publish_stores_a_variable_whose_reader_is_not_stored(client, open_binary, tmp_path):
    np.ones(6).tofile(path := tmp_path / "v.bin")
    client.publish("binary", open_binary(path, chunks={"x": 2}))
    os.remove(path)
    assert client.get_published("binary").values.tolist() == [1] * 6
    client.unpublish("binary")


@pytest.mark.parametrize("engine", ["zarr", "netcdf4", "scipy"])
def test_saved_selection_outlasts_its_file_and_a_variable_that_does_not_fit_does_not(
    client, tmp_path, engine, monkeypatch
):
    monkeypatch.setattr(
        MaterializationPolicy, "can_keep", lambda policy, expression: 10 not in expression.shape
    )
    monkeypatch.setattr("reorder.files.selections.get_nbytes", lambda expression: 1 << 60)
    path, values = tmp_path / "a", np.arange(40.0).reshape(10, 4)
    dataset = xr.Dataset({"t": (("time", "x"), values), "start": ("time", xr.date_range("2000", periods=10))})
    dataset.to_zarr(path, zarr_format=2) if engine == "zarr" else dataset.to_netcdf(path, engine=engine)
    opened = xr.open_dataset(path, engine=engine, chunks={"time": 3})
    bytes_stored = client.get_stats()["bytes_stored"]
    client.publish("whole", opened, allow_references=True)
    assert client.get_stats()["bytes_stored"] == bytes_stored
    client.publish("part", opened.isel(time=slice(2)))
    view, indexed = opened.t.data.T[1:, 4:6], opened.t.isel(time=[9, 7])
    for _ in range(2):
        client.sync(durable=True, allow_references=True)
    os.rename(path, tmp_path / "b")
    np.testing.assert_array_equal(client.get_published("part").t, values[:2])
    np.testing.assert_array_equal(view.compute(), values.T[1:, 4:6])
    np.testing.assert_array_equal(indexed, values[[9, 7]])
    with pytest.raises(SourceChangedError):
        client.get_published("whole").load()
    for name in ("whole", "part"):
        client.unpublish(name)
    del opened, view, indexed
    client.sync(durable=True)


def test_dropped_variable_in_a_reference_cycle_does_not_fail_a_durable_sync(client, tmp_path, monkeypatch):
    monkeypatch.setattr(MaterializationPolicy, "can_keep", lambda policy, expression: False)
    monkeypatch.setattr("reorder.files.selections.get_nbytes", lambda expression: 1 << 60)
    ro.to_zarr(ro.arange(4.0), path := tmp_path / "a")
    cycle = [ro.from_zarr(path)]
    cycle.append(cycle)
    with pytest.raises(ro.ClusterMemoryError, match="allow_references"):
        client.sync(durable=True)
    gc.disable()
    try:
        del cycle
        client.sync(durable=True)
    finally:
        gc.enable()


def test_saved_variable_outlasts_its_file(client, tmp_path):
    xr.Dataset({"t": ("x", np.arange(4.0))}).to_netcdf(path := tmp_path / "a.nc")
    opened = xr.open_dataset(path, chunks={"x": 2})
    client.publish("whole", opened)
    client.sync(durable=True)
    os.remove(path)
    published = client.get_published("whole")
    client.unpublish("whole")
    assert published.t.values.tolist() == opened.t.values.tolist() == [0, 1, 2, 3]


def test_assignment_outlasts_its_client_if_the_reader_is_not_stored(shared_cluster, open_binary, tmp_path):
    np.ones(6).tofile(path := tmp_path / "v.bin")
    client = connect_to_empty_cluster(shared_cluster)
    values = open_binary(path, chunks={"x": 2}).data
    values[:2] = 5
    client.session.close(keep_arrays=True)
    client.close()
    with ro.connect(shared_cluster.address) as client:
        assert [array.tolist() for array in client.recover_arrays().values()] == [[5, 5, 1, 1, 1, 1]]


def test_change_of_a_file_below_a_named_directory_is_detected(client, open_binary, tmp_path):
    np.ones(6).tofile(path := tmp_path / "v.bin")
    variable = open_binary(tmp_path, parts=[str(tmp_path), "/v.bin"], chunks={"x": 2})
    (tmp_path / "unrelated.txt").write_text("new")
    assert variable.sum().item() == 6
    np.zeros(6).tofile(path)
    with pytest.raises(SourceChangedError, match=r"v\.bin was modified"):
        variable.max().item()


@pytest.mark.parametrize("name", ["inner.vrt", "outer.vrt", "zip://{}/a.zip!a.tif", "/vsizip/a.zip/a.tif"])
def test_change_of_a_file_behind_a_raster_is_detected(client, tmp_path, monkeypatch, name):
    rioxarray, raster_files = pytest.importorskip("rioxarray"), pytest.importorskip("rasterio.shutil")
    monkeypatch.chdir(tmp_path)

    def write_raster(value):
        coordinates = {"y": np.arange(4.0), "x": np.arange(4.0)}
        xr.DataArray(np.full((4, 4), value), coordinates).rio.to_raster("new.tif")
        os.replace("new.tif", "a.tif")
        with zipfile.ZipFile("a.zip", "w") as archive:
            archive.write("a.tif")

    write_raster(1.0)
    raster_files.copy("a.tif", "inner.vrt", driver="VRT")
    (tmp_path / "outer.vrt").write_text((tmp_path / "inner.vrt").read_text().replace("a.tif", "inner.vrt"))
    raster = rioxarray.open_rasterio(name.format(tmp_path), chunks=2)
    assert raster.sum().item() == 16
    write_raster(2.0)
    with pytest.raises(SourceChangedError, match=r"a\.(tif|zip) was modified"):
        raster.max().item()


def test_placeholder_of_an_unfinished_publication_raises_source_changed_error(client, tmp_path):
    (tmp_path / "zarr.json").write_bytes(PLACEHOLDER)
    with pytest.raises(SourceChangedError, match="is replacing"):
        ro.from_zarr(tmp_path)
