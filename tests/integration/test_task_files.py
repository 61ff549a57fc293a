"""A task neither loses a write to a copy of a file handle nor destroys a file by a failed write."""

import os
import pickle
import tempfile
from functools import partial
from pathlib import Path

import dask
import numpy as np
import pytest
import xarray as xr

import reorder as ro

PACKING = {"rain": {"dtype": "int16", "scale_factor": 0.01, "_FillValue": -1}}
HANDLE_FACTORIES = {
    "memmap": lambda path: np.lib.format.open_memmap(path, "w+", float, (20_000,)),
    "memmap view": lambda path: np.asarray(np.memmap(path, float, "w+", shape=4))[::2],
    "strided view": lambda path: np.lib.stride_tricks.as_strided(np.memmap(path, float, "w+", shape=4)),
    "text file": lambda path: open(path, "w+"),  # noqa: SIM115
    "temporary directory": lambda path: tempfile.TemporaryDirectory(dir=path.parent),
}


def compute_delayed_calls(function, items):
    return list(dask.compute(*map(dask.delayed(function), items), scheduler="reorder"))


@pytest.fixture(params=[ro.map, compute_delayed_calls], ids=["map", "delayed"])
def map_function(request, client):
    return request.param


def write_dataset(dataset, path, **options):
    if path.suffix == ".zarr":
        dataset.to_zarr(path, mode="w", consolidated=False, **options)
    else:
        dataset.to_netcdf(path, **options)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("name", HANDLE_FACTORIES)
def test_file_handle_is_refused_as_an_argument(map_function, tmp_path, name):
    handle = HANDLE_FACTORIES[name](tmp_path / "values")
    with pytest.raises(pickle.PicklingError, match=r"an argument of a task holds .* another process"):
        map_function(repr, [handle, handle])


@pytest.mark.filterwarnings("ignore::ResourceWarning")
@pytest.mark.parametrize("name", HANDLE_FACTORIES)
def test_file_handle_is_refused_as_a_result(map_function, tmp_path, name):
    create_handle = HANDLE_FACTORIES[name]
    with pytest.raises(pickle.PicklingError, match=r"the result of a task holds .* another process"):
        map_function(lambda path: {"output": create_handle(path)}, [tmp_path / "values"])


def test_read_only_memmap_and_computed_values_are_copied(map_function, tmp_path):
    np.save(path := tmp_path / "values.npy", np.ones(2))
    items = [np.load(path, "r"), np.load(path, "r+") + 1]
    assert np.array(map_function(np.negative, items)).tolist() == [[-1, -1], [-2, -2]]
    assert map_function(partial(np.load, mmap_mode="r"), [path])[0].tolist() == [1, 1]


def test_memmap_passes_between_the_calls_of_one_chain_only(client, tmp_path):
    def fill_output(output, value):
        output[:] = value
        output.flush()

    output = dask.delayed(np.lib.format.open_memmap)(path := tmp_path / "values.npy", "w+", float, (2,))
    dask.delayed(fill_output)(output, 3).compute(scheduler="reorder")
    assert np.load(path).tolist() == [3, 3]
    with pytest.raises(pickle.PicklingError, match=r"writable np\.memmap"):
        dask.delayed(fill_output)(output, dask.delayed(int)("4")).compute(scheduler="reorder")


@pytest.mark.parametrize("name", ["rain.nc", "rain.zarr"])
@pytest.mark.parametrize("failure", ["attribute", "overflow"])
def test_failed_write_in_a_task_leaves_the_old_files(map_function, tmp_path, name, failure):
    def rewrite_file(path):
        dataset = xr.Dataset({"rain": ("time", [1000.0 if failure == "overflow" else 2.0])})
        if failure == "attribute":  # The library rejects it after it has replaced the file.
            dataset.attrs["note"] = np.ones((2, 2)) if path.suffix == ".nc" else {"day": Path()}
        write_dataset(dataset, path, encoding=PACKING)

    write_dataset(xr.Dataset({"rain": ("time", [1.0])}), tmp_path / name)
    expected = read_files(tmp_path)
    with pytest.raises((ValueError, TypeError), match=r"rain|attribute|JSON"):
        map_function(rewrite_file, [tmp_path / name])
    assert read_files(tmp_path) == expected


@pytest.mark.parametrize("earlier_write_count", [0, 4])
def test_failed_save_mfdataset_writes_no_file(tmp_path, earlier_write_count):
    def save_files(values):
        datasets = [xr.Dataset({"rain": ("time", [value], {}, PACKING["rain"])}) for value in values]
        datasets[0].attrs = {}  # The executor restores the modules of a function that assigns attributes.
        xr.save_mfdataset(datasets, [tmp_path / "a.nc", tmp_path / "b.nc"])

    with ro.LocalCluster(2, "512MiB", executors_per_node=1) as cluster, ro.connect(cluster.address):
        for _ in range(earlier_write_count):
            ro.map(save_files, [[1.0, 2.0]], side_effects=True)
        expected = read_files(tmp_path)
        with pytest.raises(ValueError, match="rain"):
            ro.map(save_files, [[3.0, 1000.0]], side_effects=True)
    assert read_files(tmp_path) == expected


@pytest.mark.parametrize("suffix", [".nc", ".zarr"])
def test_writes_of_tasks_replace_no_executor(tmp_path, suffix):
    def write_file(index):
        write_dataset(xr.Dataset({"rain": ("time", [1.0])}), tmp_path / f"{index}{suffix}")
        return os.getpid()

    with ro.LocalCluster(2, "512MiB", executors_per_node=1) as cluster, ro.connect(cluster.address):
        pids = {ro.map(write_file, [index], side_effects=True)[0] for index in range(5)}
    assert len(pids) <= 2


def test_live_array_of_a_file_that_a_task_rewrites_raises(map_function, tmp_path):
    write_dataset(xr.Dataset({"rain": ("time", [1.0])}), path := tmp_path / "rain.nc")
    with xr.open_dataset(path, chunks={}) as dataset:
        original = dataset.rain
    map_function(lambda path: write_dataset(xr.load_dataset(path) * 2, path), [path])
    assert xr.load_dataset(path).rain.values.tolist() == [2]
    with pytest.raises(ro.SourceChangedError):
        original.compute()


@pytest.mark.filterwarnings("ignore:Consolidated metadata")
def test_tasks_write_regions_and_groups_of_one_store(client, tmp_path):
    def write_parts(index):
        part = xr.Dataset({"rain": ("time", [index + 1.0])}, {"time": [index]})
        part.to_zarr(tmp_path / "regions.zarr", region="auto")
        part.to_zarr(tmp_path / "groups.zarr", group=f"day{index}", mode="a")

    template = xr.Dataset({"rain": ("time", np.full(12, np.nan))}, {"time": np.arange(12)})
    template.to_zarr(tmp_path / "regions.zarr", encoding={"rain": {"chunks": (1,)}})
    xr.Dataset().to_zarr(tmp_path / "groups.zarr")
    ro.map(write_parts, range(12), side_effects=True)
    assert xr.load_dataset(tmp_path / "regions.zarr").rain.values.tolist() == list(range(1, 13))
    for index in range(12):
        group = xr.open_zarr(tmp_path / "groups.zarr", f"day{index}", consolidated=False)
        assert group.rain.values.tolist() == [index + 1]
