"""A retry reuses finished tiles only while a sample of them still gives the same values."""

import ctypes
import time

import numpy as np
import pytest
import scipy.ndimage
import xarray as xr
import zarr

import reorder as ro
from reorder.user_code import classification
from tests.faults.test_finished_work import client as client
from tests.faults.test_finished_work import cluster as cluster


def make_function(path):
    """Return a function whose result depends on the mode bits of path, which no input key covers."""
    encoded_path = bytes(path)

    def add_mode(tile):
        time.sleep(0.12)
        if np.any(tile < 0):
            raise ValueError("negative input")
        return tile + (100 if ctypes.CDLL(None).access(encoded_path, 1) == 0 else 0)

    return add_mode


def map_tiles(function, values):
    return ro.map_blocks(function, ro.asarray(np.array(values), chunks=1), dtype=int).compute().tolist()


@pytest.mark.long
@pytest.mark.parametrize("apply", [map_tiles, ro.map])
@pytest.mark.parametrize(("tile_count", "failing_index"), [(3, 2), (12, 11), (36, 7)])
def test_retry_runs_in_full_if_a_kept_tile_is_stale(
    client, tmp_path, monkeypatch, apply, tile_count, failing_index
):
    """The classifier is made to miss ctypes, so only the sample can detect the change."""
    monkeypatch.setattr(classification, "has_untracked_file_access", lambda *arguments: False)
    path = tmp_path / "switch"
    path.touch(0o600)
    function, values = make_function(path), list(range(tile_count))
    with pytest.raises(ValueError, match="negative"):
        apply(function, [-1 if value == failing_index else value for value in values])
    path.chmod(0o700)
    assert apply(function, values) == [value + 100 for value in values]
    assert client.get_stats()["stale_reissues"] == 1


def repeat_slowly(item):
    time.sleep(0.12)
    if item is None:
        raise ValueError("missing item")
    return item * 2


@pytest.mark.long
def test_retry_of_map_reuses_the_items_around_a_repaired_one_of_another_length(client):
    items = [str(index) for index in range(24)]
    with pytest.raises(ValueError, match="missing"):
        ro.map(repeat_slowly, [*items[:-1], None])
    items[0] = "a longer item"
    assert ro.map(repeat_slowly, items) == [item * 2 for item in items]
    statistics = client.get_stats()
    assert statistics["tasks_reused"] >= 12 and statistics["stale_reissues"] == 0


def test_retry_of_map_reuses_large_results(client):
    def make_text(item):
        return repeat_slowly(item) * 50_000

    items = [str(index) for index in range(24)]
    with pytest.raises(ValueError, match="missing"):
        ro.map(make_text, [*items[:-1], None])
    assert ro.map(make_text, items) == [item * 100_000 for item in items]
    statistics = client.get_stats()
    assert statistics["tasks_reused"] >= 12 and statistics["stale_reissues"] == 0


def negate_slowly(tile):
    time.sleep(0.12)
    if np.any(tile < 0):
        raise ValueError("negative input")
    return -tile


def open_netcdf_files(directory, values, indices):
    for index in indices:
        dataset = xr.Dataset({"v": ("time", values[index : index + 1])}, {"time": [index]})
        dataset.to_netcdf(directory / "new", encoding={"v": {"scale_factor": 0.5}})
        (directory / "new").replace(directory / f"{index:02}.nc")
    with xr.open_mfdataset(sorted(directory.glob("*.nc")), chunks={}) as archive:
        return archive.v.data


def open_zarr_store(directory, values, indices):
    array = zarr.open_array(directory / "v.zarr", mode="a", shape=values.shape, chunks=1, dtype=float)
    array[list(indices)] = values[list(indices)]
    return ro.from_zarr(directory / "v.zarr")


@pytest.mark.long
@pytest.mark.parametrize("open_archive", [open_netcdf_files, open_zarr_store])
def test_retry_after_reopening_reuses_only_the_unchanged_files(client, tmp_path, open_archive):
    values = np.r_[1.0:18, -1]
    with pytest.raises(ValueError, match="negative"):
        ro.map_blocks(negate_slowly, open_archive(tmp_path, values, range(18)), dtype=float)
    values[[1, 17]] = 100
    result = ro.map_blocks(negate_slowly, open_archive(tmp_path, values, [1, 17]), dtype=float)
    np.testing.assert_array_equal(result, -values)
    statistics = client.get_stats()
    assert statistics["tasks_reused"] >= 9 and statistics["stale_reissues"] == 0


@pytest.mark.long
def test_retry_of_a_scipy_function_reuses_tiles(client):
    def smooth_tile(tile):
        time.sleep(0.12)
        if tile[0] < 0:
            raise ValueError("negative input")
        return scipy.ndimage.uniform_filter(tile, 1)

    with pytest.raises(ValueError, match="negative"):
        map_tiles(smooth_tile, [*range(35), -1])
    assert map_tiles(smooth_tile, range(36)) == list(range(36))
    assert client.get_stats()["tasks_reused"] > 0
