"""A selection of scattered points from files or scratch reads each chunk once. NumPy is the oracle."""

from itertools import product
from unittest.mock import patch

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.array.core import point_reads
from reorder.driver.launch import Launch
from reorder.errors import CorruptSourceError
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.scratch_support import connect_with_scratch, list_scratch_arrays
from tests.support import wait_until

SITES = np.random.default_rng(0).integers((-20, -24), (20, 24), (12, 2))
ROWS, COLUMNS = SITES[np.random.default_rng(1).integers(len(SITES), size=60)].T
KEYS = [
    (slice(None), ROWS, COLUMNS),
    (slice(None, None, -3), ROWS.reshape(6, 10), COLUMNS.reshape(6, 10)),
    (COLUMNS, slice(2, 17), ROWS),
    (COLUMNS, ROWS, COLUMNS[::-1]),
    (ROWS[:10], ROWS[:20].reshape(2, 10), None),
]


@pytest.fixture(params=["precise", "deferred"])
def scratch_client(request, shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, mode=request.param) as client:
        yield client


@pytest.fixture
def packing_of_small_chunks(monkeypatch):
    monkeypatch.setattr(point_reads, "MIN_DECODED_ELEMENTS", 0)


def test_points_from_scratch_equal_numpy(scratch_client, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    for key in KEYS:
        np.testing.assert_array_equal(series[key], VALUES[key])
        np.testing.assert_array_equal((series + 1)[:, ::-1][key], (VALUES + 1)[:, ::-1][key])


def test_points_from_scratch_are_read_by_parallel_tasks(scratch_client, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    with patch.object(Launch, "create_register", autospec=True, side_effect=Launch.create_register) as spy:
        stations = series[:, ROWS, COLUMNS]
    (stage,) = spy.call_args.args[0].stages  # A buffer of the 12 distinct points would be a single task.
    assert stage.loop.placement.block_count > 1
    np.testing.assert_array_equal(stations, VALUES[:, ROWS, COLUMNS])


def test_points_do_not_keep_their_array_in_scratch(scratch_client, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    assert len(list_scratch_arrays(tmp_path)) == 1
    stations = series[:, ro.asarray(ROWS, chunks=7), ro.asarray(COLUMNS, chunks=7)]
    del series
    scratch_client.sync()
    wait_until(lambda: not list_scratch_arrays(tmp_path))
    expected = VALUES[:, ROWS, COLUMNS]
    np.testing.assert_array_equal(stations, expected)
    stations[:, 0] = expected[:, 0] = -1  # Other indices select the same stored point.
    np.testing.assert_array_equal(stations, expected)


def compute_rolling_mean(values):
    array = xr.DataArray(values, dims=("time", "row", "column"))
    return array.rolling(row=3, column=3, center=True, min_periods=1).mean().data


def test_points_of_a_stencil_do_not_keep_its_input_in_scratch(scratch_client, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    stations = compute_rolling_mean(series)[:, ROWS, COLUMNS]
    del series
    scratch_client.sync()
    wait_until(lambda: not list_scratch_arrays(tmp_path))
    np.testing.assert_allclose(stations, compute_rolling_mean(VALUES)[:, ROWS, COLUMNS], atol=1e-12)


@pytest.mark.usefixtures("packing_of_small_chunks")
@pytest.mark.parametrize("function", [compute_rolling_mean, lambda x: x.cumsum(0), lambda x: x.cumsum(2)])
def test_points_of_a_kernel_over_a_file_equal_numpy(shared_cluster, tmp_path, function):
    with connect_with_capacity(shared_cluster, 0.9):
        result, expected = function(open_archive(tmp_path, (10, 4, 5))), function(VALUES)
        for key in KEYS:
            np.testing.assert_allclose(result[key], expected[key], atol=1e-12)


def test_index_error_from_scratch_is_raised_at_its_line(scratch_client, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    rows = ro.asarray(np.where(np.arange(60) == 31, 20, ROWS), chunks=7)
    with pytest.raises(IndexError, match="index 20 is out of bounds for axis 1"):
        series[:, rows, COLUMNS]
    rows[31] = ROWS[31]
    np.testing.assert_array_equal(series[:, rows, COLUMNS], VALUES[:, ROWS, COLUMNS])


@pytest.mark.usefixtures("client", "packing_of_small_chunks")
def test_points_from_a_file_equal_numpy(tmp_path):
    archive = open_archive(tmp_path, (10, 4, 5))
    for key in KEYS:
        selection, expected = archive[key], VALUES[key]
        np.testing.assert_array_equal(selection, expected)
        np.testing.assert_array_equal(selection[1:], expected[1:])
        np.testing.assert_array_equal((selection * selection[::-1] + 1).T, (expected * expected[::-1] + 1).T)
    selection = xr.DataArray(archive)[:, xr.Variable("station", ROWS), xr.Variable("station", COLUMNS)]
    np.testing.assert_array_equal(selection, VALUES[:, ROWS, COLUMNS])


@pytest.mark.usefixtures("packing_of_small_chunks")
def test_points_from_a_file_decode_each_needed_chunk_once(client, tmp_path):
    stations = open_archive(tmp_path, (24, 4, 5))[:, ROWS, COLUMNS]
    chunk_indices = set(zip(ROWS % 20 // 4, COLUMNS % 24 // 5, strict=True))
    expected_bytes = sum(
        (tmp_path / f"archive/c/0/{row}/{column}").stat().st_size for row, column in chunk_indices
    )
    client.sync()
    assert client.get_stats()["bytes_read"] == 0
    np.testing.assert_array_equal(stations, VALUES[:, ROWS, COLUMNS])
    client.sync()
    wait_until(lambda: client.get_stats()["bytes_read"] >= expected_bytes)
    assert client.get_stats()["bytes_read"] == expected_bytes


@pytest.mark.usefixtures("client", "packing_of_small_chunks")
def test_damaged_chunk_is_reported_by_the_read(tmp_path):
    zarr.create_array(tmp_path / "archive", data=VALUES, chunks=(24, 4, 5))
    (tmp_path / f"archive/c/0/{ROWS[0] % 20 // 4}/{COLUMNS[0] % 24 // 5}").write_bytes(b"damaged")
    stations = ro.from_zarr(tmp_path / "archive")[:, ROWS, COLUMNS]
    with pytest.raises(CorruptSourceError, match="cannot decode"):
        np.asarray(stations)


@pytest.mark.parametrize("key", [(slice(None), [], []), ([], [], slice(None)), (slice(None), [])])
@pytest.mark.parametrize("archive_multiple", [0.25, 0.9])
def test_operations_on_no_points_equal_numpy(shared_cluster, tmp_path, key, archive_multiple):
    with connect_with_scratch(shared_cluster, tmp_path, archive_multiple):
        archive = open_archive(tmp_path)
        for array, function, axis in product(
            [archive, archive.rechunk(SERIES_CHUNKS)], [np.sum, np.sort, np.cumsum], [0, -1]
        ):
            expected = function((VALUES > 0)[key], axis)
            np.testing.assert_array_equal(function((array > 0)[key], axis), expected, strict=True)
