"""Reads from an HTTP server that raise without a change, or transfer more than they need."""

import time
from contextlib import suppress

import numpy as np
import pytest
import xarray as xr
import zarr
from zarr.codecs import BloscCodec

import reorder as ro
from tests.integration.test_byte_range_files import FAILING_SERVER_PROGRAM
from tests.integration.test_http_versions import SERVER_PROGRAM, server_url, start_server  # noqa: F401
from tests.integration.test_remote_netcdf import open_file, write_file  # noqa: F401

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("client")]

COUNTING_SERVER_PROGRAM = SERVER_PROGRAM.replace(
    "    return response",
    """    with open("sizes", "a") as file:
        print(response.content_length * (request.method == "GET"), file=file)
    return response""",
)


@pytest.mark.xfail(strict=True, raises=ro.SourceChangedError, reason="the headers equal those of a rewrite")
def test_equal_file_with_another_etag_and_a_time_after_the_opening_is_read(tmp_path, open_file):  # noqa: F811
    write_file(tmp_path / "a.nc")
    with open_file("a.nc") as opened:
        write_file(tmp_path / "a.nc", modification_time=time.time() + 1)
        (tmp_path / "mirror").touch()
        assert opened.chunk().max().item() == 8


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a pin is the digest of a whole chunk")
def test_one_step_of_a_blosc_chunk_transfers_a_part_of_it(tmp_path):
    values = np.random.default_rng(0).random((20, 256, 512), np.float32)
    zarr.create_array(tmp_path / "a", data=values, chunks=values.shape, compressors=BloscCodec())
    with start_server(COUNTING_SERVER_PROGRAM, tmp_path) as url:
        np.testing.assert_array_equal(ro.from_zarr(f"{url}/a")[3], values[3])
    assert sum(map(int, (tmp_path / "sizes").read_text().split())) < values.nbytes / 4


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the opening does not request every chunk")
def test_unread_chunk_that_is_removed_from_a_large_array_is_detected(tmp_path, server_url):  # noqa: F811
    zarr.create_array(tmp_path / "a", shape=(1000,), chunks=(1,), dtype=float)[1] = 1
    array = ro.from_zarr(f"{server_url}/a")
    (tmp_path / "a/c/1").unlink()
    with suppress(ro.SourceChangedError):
        assert array[1].item() == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="netCDF-C does not check the status")
def test_error_page_of_a_server_that_admits_only_netcdf_is_not_read_as_values(tmp_path):
    """The check of User-Agent stands for credentials that only netCDF-C has."""
    xr.Dataset({"t": ("x", np.ones(20_000))}).to_netcdf(tmp_path / "restricted.nc", format="NETCDF3_64BIT")
    with (
        start_server(FAILING_SERVER_PROGRAM.replace('"aiohttp" in', '"Python" in'), tmp_path) as url,
        xr.open_dataarray(f"{url}/restricted.nc#mode=bytes", engine="netcdf4", chunks={}) as opened,
    ):
        (tmp_path / "busy").touch()
        with suppress(OSError):
            assert (opened.values == 1).all()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the headers equal those of a mirror")
def test_older_file_that_is_moved_in_and_equals_every_sample_is_detected(tmp_path, server_url):  # noqa: F811
    write_file(tmp_path / "a.nc", values := np.ones(1_000_000))
    with xr.open_dataarray(f"{server_url}/a.nc#mode=bytes", engine="netcdf4", chunks={}) as opened:
        values[50_000] = 2
        write_file(tmp_path / "a.nc", values)
        with suppress(ro.SourceChangedError):
            assert opened[50_000].item() == 1
