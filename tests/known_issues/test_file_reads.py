"""Open bugs of reads from files. The README's known issues describe them."""

import shutil
from contextlib import suppress

import netCDF4
import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from tests.integration.test_reopened_files import write_forecast

pytestmark = pytest.mark.long


_TOO_MANY_CELLS = pytest.mark.xfail(
    strict=True, raises=ro.CorruptSourceError, reason="above MAX_CANDIDATE_CELLS"
)


@pytest.mark.parametrize("chunk_count", [256, pytest.param(4000, marks=_TOO_MANY_CELLS)])
def test_many_chunks_that_two_assignments_cover_are_not_read(client, tmp_path, chunk_count):
    zarr.create_array(tmp_path, data=np.ones((2, chunk_count)), chunks=(2, 1))
    (tmp_path / "c/0/1").write_bytes(b"corrupt")
    array = ro.from_zarr(tmp_path, chunks=-1)
    array[0], array[1] = 2, 3
    assert np.median(array, 0).compute().tolist() == [2.5] * chunk_count


@pytest.mark.xfail(strict=True, raises=ro.SourceChangedError, reason="the opening reads no chunk to compare")
def test_append_of_another_program_to_a_partial_chunk_keeps_the_old_values(client, tmp_path):
    stored = zarr.create_array(tmp_path, data=np.ones(5), chunks=(2,))
    array = ro.from_zarr(tmp_path)
    stored.append(np.ones(1))
    assert array.sum().item() == 5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="HDF5 shares the metadata of the open handle")
def test_overwritten_file_is_opened_again_beside_a_handle_of_the_program(client, tmp_path):
    write_forecast(path := tmp_path / "latest.nc", 1, 0.125)
    write_forecast(tmp_path / "download.nc", 101, 0.5)
    with netCDF4.Dataset(path) as handle:
        assert handle["day"][0] == 1
        shutil.copy(tmp_path / "download.nc", path)
        with suppress(OSError), xr.open_dataset(path, chunks={}) as new:
            assert new.day.values.tolist() == new.rain.max("station").values.tolist() == [101, 102, 103, 104]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new entry hides the rename of a directory")
def test_older_chunk_directory_that_is_moved_in_and_gets_a_new_entry_is_detected(client, tmp_path):
    for value in (1, 2):
        zarr.create_array(tmp_path / str(value), data=np.full(4, value), chunks=(2,))
    array = ro.from_zarr(tmp_path / "1")
    shutil.rmtree(tmp_path / "1/c")
    (tmp_path / "2/c").rename(tmp_path / "1/c")
    (tmp_path / "1/c/2").touch()
    with suppress(ro.SourceChangedError):
        assert array.sum().item() == 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only direct sources have a fingerprint")
def test_source_of_a_nested_virtual_dataset_is_checked(client, tmp_path):
    def write_values(value):
        with h5py.File(tmp_path / "new.h5", "w") as file:
            file["t"] = np.full(4, value, float)
        (tmp_path / "new.h5").rename(tmp_path / "day.h5")

    h5py = pytest.importorskip("h5py")
    write_values(1)
    for name, source_name in (("month.h5", "day.h5"), ("year.h5", "month.h5")):
        (layout := h5py.VirtualLayout((4,), float))[:] = h5py.VirtualSource(source_name, "t", (4,))
        with h5py.File(tmp_path / name, "w") as file:
            file.create_virtual_dataset("t", layout)
    with xr.open_dataset(tmp_path / "year.h5", engine="netcdf4", chunks={}) as opened:
        write_values(2)
        with suppress(ro.SourceChangedError):
            assert opened.t.sum().item() == 4


@pytest.mark.xfail(strict=True, raises=ro.SourceChangedError, reason="the update replaces the file by a copy")
def test_dataset_without_chunks_is_chunked_after_an_update_of_its_netcdf_file(client, tmp_path):
    write_forecast(path := tmp_path / "a.nc", 1)
    with xr.open_dataset(path) as opened:
        xr.Dataset({"other": ("y", np.ones(2))}).to_netcdf(path, mode="a")
        assert opened.rain.chunk().max().item() == 4
