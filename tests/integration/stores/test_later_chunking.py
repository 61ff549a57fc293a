"""A dataset in a bucket has the version of its opening, however late it is chunked."""

import socket
from contextlib import nullcontext, suppress

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.files import opened_arrays
from reorder.files.object_store.fsspec_clients import S3Client
from tests.support import wait_until

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore::UserWarning")]


@pytest.fixture
def stored(url, options):
    arguments = {"chunks": (2,), "dimension_names": ["x"], "storage_options": options}
    return zarr.create_array(url, name="t", data=np.ones(5), **arguments)


@pytest.fixture
def opened(stored, url, options):
    dataset = xr.open_zarr(url, chunks=None, consolidated=False, storage_options=options)
    opening_time = opened_arrays.read_server_time(stored)
    wait_until(lambda: opened_arrays.read_server_time(stored) > opening_time)
    return dataset


def test_update_by_another_program_is_detected(stored, opened):
    stored[0] = 2
    assert opened.t.chunk(2)[2:].sum().item() == 3
    with pytest.raises(ro.SourceChangedError, match="c/0 was modified"):
        opened.t.chunk(2).sum().item()


def test_append_by_another_program_is_no_change(stored, opened):
    stored.append(np.full(4, 2.0))
    assert opened.t.chunk(2).sum().item() == 5


def test_own_update_is_visible(opened, url, options):
    xr.Dataset({"t": ("x", np.full(5, 2.0))}).to_zarr(
        url, mode="r+", consolidated=False, storage_options=options
    )
    assert opened.t.chunk(2).sum().item() == 10


def test_earlier_version_of_a_netcdf_object_is_read(tmp_path, options):
    pytest.importorskip("h5netcdf")
    file_system = pytest.importorskip("s3fs").S3FileSystem(version_aware=True, **options)
    file_system.makedirs("versions", exist_ok=True)
    file_system.make_bucket_versioned("versions")
    version_ids = []
    for value in (1.0, 2.0):
        data = bytes(xr.Dataset({"t": ("x", np.full(4, value))}).to_netcdf(engine="h5netcdf"))
        version_ids.append(
            file_system.call_s3("put_object", Bucket="versions", Key="a.nc", Body=data)["VersionId"]
        )
    for version_id, expected in zip(version_ids, (4, 8), strict=True):
        file = file_system.open("versions/a.nc", version_id=version_id)
        assert xr.open_dataarray(file, engine="h5netcdf", chunks=2).sum().item() == expected


def test_refused_connection_raises_os_error(options, monkeypatch):
    monkeypatch.setattr(pytest.importorskip("s3fs").S3FileSystem, "retries", 1)
    with socket.socket() as unused:
        unused.bind(("127.0.0.1", 0))
        endpoint = f"http://127.0.0.1:{unused.getsockname()[1]}"
        options = {**options, "endpoint_url": endpoint, "config_kwargs": {"retries": {"max_attempts": 0}}}
        with pytest.raises(ConnectionError, match="cannot reach"):
            xr.open_zarr("s3://bucket/a.zarr", storage_options=options)


@pytest.mark.parametrize("change", ["shift", "append", "own_shift"])
def test_old_coordinates_label_no_new_values_on_a_service_without_a_clock(url, options, monkeypatch, change):
    monkeypatch.setattr(opened_arrays, "read_server_time", lambda _: None)
    arguments = {"consolidated": False, "storage_options": options}
    xr.Dataset({"t": ("day", np.arange(4.0))}, {"day": np.arange(4)}).to_zarr(url, **arguments)
    dataset = xr.open_zarr(url, chunks=None, **arguments)
    for name in ("day", "t") if change != "own_shift" else ():
        stored = zarr.open_array(url, path=name, mode="r+", storage_options=options)
        if change == "append":
            stored.append(np.full(1, 4))
        else:
            stored[:] = np.arange(1, 5)
    if change == "own_shift":
        xr.Dataset(coords={"day": np.arange(1, 5)}).to_zarr(url, mode="a", **arguments)
    with pytest.raises(ro.SourceChangedError, match="day was") if change == "shift" else nullcontext():
        assert dataset.t.chunk().sum().item() == 6


def test_unread_chunk_of_a_bucket_without_a_listing_is_validated(stored, url, options, monkeypatch):
    async def refuse_listing(client, prefix):
        raise PermissionError

    monkeypatch.setattr(S3Client, "list_objects", refuse_listing)
    array = ro.from_zarr(url, "t", storage_options=options)
    stored[0] = 2
    assert array[2:].sum().item() == 3
    with pytest.raises(ro.SourceChangedError, match="c/0 was modified after it was opened"):
        array.sum().item()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the listing equals that after an append alone")
def test_correction_of_the_chunk_that_an_append_extends_is_detected(stored, opened):
    stored.append(np.ones(1))
    stored[4] = 2
    with suppress(ro.SourceChangedError):
        assert opened.t.chunk(2).sum().item() == 5
