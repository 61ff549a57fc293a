"""open_mfdataset joins runs of similar files itself, and describes them by one table."""

import os
import warnings

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.array.core.materialization import MaterializationPolicy
from reorder.driver.core.dispatch import Dispatcher
from reorder.errors import SourceChangedError
from reorder.files import dataset_headers, file_series, selections
from reorder.xarray.compat import many_files, opening

FILE_COUNT = 12
NESTED = {"combine": "nested", "concat_dim": "time"}
MINIMAL = {"data_vars": "minimal", "coords": "minimal", "compat": "override"}


@pytest.fixture(autouse=True)
def small_limits(client, monkeypatch):
    monkeypatch.setattr(opening, "MIN_DISTRIBUTED_FILE_COUNT", 2)
    monkeypatch.setattr(many_files, "MIN_SUMMARIZED_FILE_COUNT", 2)
    monkeypatch.setattr(file_series, "PAGE_ROW_COUNT", 5)
    for module in (file_series, many_files):
        monkeypatch.setattr(module, "MIN_SERIES_LENGTH", 2)


@pytest.fixture
def opened_paths(monkeypatch):
    """The files that xarray handles in the client."""
    paths, open_dataset = [], dataset_headers.FileHeaders.open_dataset

    def record_path(headers, path):
        paths.append(path)
        return open_dataset(headers, path)

    monkeypatch.setattr(dataset_headers.FileHeaders, "open_dataset", record_path)
    return paths


def make_dataset(index, calendar="standard"):
    """Each has its own length, packing, attributes and time units."""
    length = 2 + index % 2
    values = index + np.arange(length * 12.0).reshape(length, 3, 4)
    values[0, 0, 0] = np.nan
    time_attributes = {
        "units": f"{('days', 'hours')[index % 2]} since {2000 + index}-01-01",
        "calendar": calendar,
    }
    dataset = xr.Dataset(
        {"tas": (("time", "y", "x"), values, {"units": f"unit {index}"})},
        {"time": ("time", np.arange(length), time_attributes), "y": [1, 2, 3], "x": np.arange(4.0)},
        {"history": f"file {index}"},
    )
    dataset.tas.encoding = {
        "dtype": "i2",
        "scale_factor": 0.5,
        "add_offset": 1.0 * index,
        "_FillValue": -index - 1,
    }
    return dataset


def write_files(directory, change=lambda dataset, index: dataset, count=FILE_COUNT, prefix="", **options):
    paths = [str(directory / f"{prefix}{index:03}.nc") for index in range(count)]
    for index, path in enumerate(paths):
        change(make_dataset(index), index).to_netcdf(path, **options)
    return paths


def open_files(paths, **options):
    return xr.open_mfdataset(paths, chunked_array_type="reorder", **options)


def add_static_variables(dataset, index):
    mask = np.full((3, 4), index // 6)
    return dataset.assign(mask=(("y", "x"), mask), crs=0).assign_coords(
        height=2.0, area=(("y", "x"), mask * 0)
    )


def add_bounds(dataset, index):
    dataset = make_dataset(index, "360_day")
    dataset.time.attrs["bounds"] = "bounds"
    return dataset.assign(bounds=(("time", "edge"), dataset.time.values[:, None] + [0, 1]))


def add_strings(dataset, index):
    """As expver in the files of ERA5. xarray loads such a variable when it opens the file."""
    return dataset.assign_coords(expver=("time", [f"{index:04}"] * dataset.sizes["time"]))


def unpack_later_files(dataset, index):
    return dataset.drop_encoding().astype("f4") if index >= 6 else dataset


CASES = {
    "packing and time units": (lambda dataset, index: dataset, {}, 2),
    "chunks": (lambda dataset, index: dataset, {"chunks": {"time": 2, "x": 3}}, 2),
    "undecoded": (lambda dataset, index: dataset, {**NESTED, "decode_cf": False}, 2),
    "last axis": (lambda dataset, index: dataset.transpose("y", "x", "time"), {}, 2),
    "no index": (lambda dataset, index: dataset.drop_vars("time"), NESTED, 2),
    "dtypes": (unpack_later_files, {}, 4),
    "cftime bounds": (add_bounds, {}, 2),
    "strings": (add_strings, {}, 2),
    "chunked strings": (add_strings, {"chunks": {"time": 2}}, 2),
    "static variables": (add_static_variables, {}, 4),
    "first static variables": (add_static_variables, MINIMAL, 2),
    "different static variables": (add_static_variables, {"data_vars": "different", "compat": "equals"}, 4),
    "missing variable": (
        lambda dataset, index: dataset.assign(pr=dataset.tas) if index > 5 else dataset,
        NESTED,
        4,
    ),
    "other grid": (
        lambda dataset, index: dataset.assign_coords(x=dataset.x + index // 6),
        {**NESTED, "join": "outer"},
        4,
    ),
    "compared attributes": (lambda dataset, index: dataset, {"combine_attrs": "drop_conflicts"}, FILE_COUNT),
    "repeated file": (lambda dataset, index: make_dataset(min(index, 10)), {}, FILE_COUNT),
    "preprocess": (
        lambda dataset, index: dataset,
        {"preprocess": lambda item: item.isel(x=[3, 0], y=1)},
        FILE_COUNT,
    ),
    "new dimension": (lambda dataset, index: dataset.isel(time=0), NESTED, FILE_COUNT),
}


@pytest.mark.parametrize("case", CASES)
def test_result_equals_that_of_separate_files(case, tmp_path, opened_paths, monkeypatch):
    change, options, opened_count = CASES[case]
    paths = write_files(tmp_path, change)
    paths = paths if "combine" in options else paths[::-1]
    with warnings.catch_warnings(record=True, action="always", category=FutureWarning) as caught:
        actual = open_files(paths, **options)
        assert len(opened_paths) == opened_count
        messages = {str(item.message) for item in caught if item.category is FutureWarning}
        caught.clear()
        monkeypatch.setattr(opening, "MIN_DISTRIBUTED_FILE_COUNT", 1000)
        expected = open_files(paths, **options)
        assert messages == {str(item.message) for item in caught if item.category is FutureWarning}
    assert list(actual.variables) == list(expected.variables)
    for name, variable in expected.variables.items():
        assert (actual[name].chunks, actual[name].dtype) == (variable.chunks, variable.dtype)
        np.testing.assert_equal(actual[name].encoding, variable.encoding)
    assert list(map(type, actual.indexes.values())) == list(map(type, expected.indexes.values()))
    xr.testing.assert_identical(actual.compute(), expected.compute())
    selection = {"time": slice(None, None, -5), "x": [1, 0]}
    xr.testing.assert_identical(actual.isel(selection).compute(), expected.isel(selection).compute())


@pytest.mark.parametrize("options", [{"engine": "netcdf4"}, {"engine": "scipy"}, {"format": "NETCDF3_64BIT"}])
def test_variables_in_separate_files_equal_numpy_backed_xarray(options, tmp_path, opened_paths):
    paths = write_files(tmp_path, **options)
    paths += write_files(tmp_path, lambda dataset, index: dataset.rename(tas="pr"), prefix="pr", **options)
    expected = xr.combine_by_coords(map(xr.load_dataset, paths), combine_attrs="override")
    expected.attrs = {"history": "file 5"}
    actual = open_files(
        sorted(paths, key=lambda path: path[-6:]), attrs_file=paths[5], engine=options.get("engine")
    )
    xr.testing.assert_identical(actual.compute(), expected)
    assert len(opened_paths) == 7


@pytest.mark.parametrize("preprocess", [None, lambda dataset: dataset.isel(x=slice(2))])
def test_launch_size_does_not_grow_with_file_count(preprocess, tmp_path, monkeypatch):
    paths = write_files(tmp_path, lambda dataset, index: dataset.isel(time=[0]), count=120)
    sizes, dispatch_entry = {}, Dispatcher.dispatch_entry

    def record_size(dispatcher, entry):
        dispatch_entry(dispatcher, entry)
        sizes[count] = max(sizes.get(count, 0), len(entry.descriptor))

    for count in (60, 120):
        dataset = open_files(paths[:count], preprocess=preprocess)
        with monkeypatch.context() as patch:
            patch.setattr(Dispatcher, "dispatch_entry", record_size)
            assert float(dataset.tas[:, 0, 1].sum()) == sum(range(1, count + 1))
    assert sizes[120] < sizes[60] + 60 < 4000


def test_changed_file_is_detected_only_where_it_is_read(tmp_path):
    paths = write_files(tmp_path)
    dataset = open_files(paths)
    make_dataset(7).to_netcdf(tmp_path / "new.nc")
    os.replace(tmp_path / "new.nc", paths[7])
    assert float(dataset.tas.sel(time="2006").max()) == 29
    with pytest.raises(SourceChangedError, match=r"007\.nc"):
        dataset.tas.sum().compute()


def test_write_stores_only_the_file_that_it_replaces(client, tmp_path):
    paths = write_files(tmp_path)
    expected = xr.concat(map(xr.load_dataset, paths), "time")
    dataset = open_files(paths)
    client.sync()
    stored_bytes = client.get_stats()["bytes_stored"]
    make_dataset(20).to_netcdf(paths[7])
    client.sync()
    assert client.get_stats()["bytes_stored"] - stored_bytes == make_dataset(7).tas.nbytes
    xr.testing.assert_identical(dataset.compute(), expected)


def test_unreadable_file_raises_or_is_ignored(tmp_path):
    paths = write_files(tmp_path)
    (tmp_path / "005.nc").write_text("not NetCDF")
    with pytest.raises(ValueError, match="did not find a match"):
        open_files(paths)
    expected = xr.concat(map(xr.load_dataset, paths[:5] + paths[6:]), "time")
    xr.testing.assert_identical(open_files(paths, errors="ignore").compute(), expected)


def test_later_client_reads_a_published_series(client, shared_cluster, tmp_path, monkeypatch):
    paths = write_files(tmp_path)
    monkeypatch.setattr(MaterializationPolicy, "can_keep", lambda policy, expression: False)
    monkeypatch.setattr(selections, "_read_large_references", lambda *arguments: {})
    client.publish("series", open_files(paths), allow_references=True)
    client.close()
    with ro.connect(shared_cluster) as later_client:
        dataset = later_client.get_published("series")
        later_client.unpublish("series")
        xr.testing.assert_identical(dataset.compute(), xr.concat(map(xr.load_dataset, paths), "time"))
        os.remove(paths[7])
        with pytest.raises(SourceChangedError, match=r"007\.nc"):
            dataset.compute()
