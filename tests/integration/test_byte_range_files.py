"""NetCDF files that are opened with #mode=bytes."""

import os

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.files import netcdf3_ranges
from tests.integration.test_http_versions import SERVER_PROGRAM, server_url, start_server  # noqa: F401
from tests.integration.test_reopened_files import write_forecast

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("client")]

FAILING_SERVER_PROGRAM = SERVER_PROGRAM.replace(
    "    response = send_file",
    """    if Path("busy").exists() and request.range and request.range.ranges[0][0] > 40_000:
        return Response("Service Unavailable", status=503, headers={"Retry-After": "0"})
    response = send_file""",
)


def open_url(url, **options):
    return xr.open_dataset(f"{url}/a.nc#mode=bytes", engine="netcdf4", **options)


@pytest.mark.parametrize("chunks", [None, {}])
def test_error_page_is_not_read_as_values(tmp_path, chunks):
    xr.Dataset({"t": ("x", np.ones(20_000))}).to_netcdf(tmp_path / "a.nc", format="NETCDF3_64BIT")
    with start_server(FAILING_SERVER_PROGRAM, tmp_path) as url, open_url(url, chunks=chunks) as opened:
        (tmp_path / "busy").touch()
        with pytest.raises(OSError, match="HTTP status 503"):
            opened.t[15_000:].max().item()
        (tmp_path / "busy").unlink()
        assert opened.t.sum().item() == 20_000


def test_credentials_of_the_url_are_sent(tmp_path, server_url):  # noqa: F811
    write_forecast(tmp_path / "private.nc", 1, format="NETCDF3_64BIT")
    header, _ = netcdf3_ranges.read_remote_header(
        server_url.replace("://", "://user:password@") + "/private.nc"
    )
    assert header["rain"].shape == (4, 50)
    with pytest.raises(PermissionError, match="HTTP status 401"):
        netcdf3_ranges.read_remote_header(f"{server_url}/private.nc")


def test_truncated_file_raises_at_the_opening(tmp_path, server_url):  # noqa: F811
    write_forecast(path := tmp_path / "a.nc", 1, format="NETCDF3_64BIT")
    os.truncate(path, path.stat().st_size - 20)
    with pytest.raises(ro.CorruptSourceError, match="truncated"):
        open_url(server_url)


def test_replaced_url_is_opened_again(tmp_path, server_url):  # noqa: F811
    write_forecast(tmp_path / "a.nc", 1, 0.125)
    with open_url(server_url, chunks={}):
        write_forecast(tmp_path / "a.nc", 101, 0.5)
        with open_url(server_url, chunks={}) as new:
            assert new.day.values.tolist() == new.rain.max("station").values.tolist() == [101, 102, 103, 104]
            assert new.rain.encoding["source"] == f"{server_url}/a.nc#mode=bytes"


@pytest.mark.parametrize("file_format", ["NETCDF3_CLASSIC", "NETCDF3_64BIT_OFFSET", "NETCDF3_64BIT_DATA"])
@pytest.mark.parametrize("record_count", [1, 3])
def test_selections_equal_local_ones(tmp_path, server_url, monkeypatch, file_format, record_count):  # noqa: F811
    """The records of a single variable have no padding."""
    monkeypatch.setattr(netcdf3_ranges, "_MAX_SKIPPED_BYTES", 0)
    with pytest.importorskip("netCDF4").Dataset(tmp_path / "a.nc", "w", format=file_format) as file:
        for name, length in {"time": None, "y": 3, "x": 5}.items():
            file.createDimension(name, length)
        for dtype in ["i1", "f8", "i2"][:record_count]:
            file.createVariable(dtype, dtype, ("time", "y", "x"))[:] = np.arange(60).reshape(4, 3, 5)
        file.createVariable("höhe", "f4", ("y", "x"))[:] = np.arange(15).reshape(3, 5)
        file.createVariable("scalar", "i4")[...] = 7
    expected = xr.load_dataset(tmp_path / "a.nc", engine="netcdf4")
    with open_url(server_url, cache=False) as opened:
        for key in (
            {},
            {"time": slice(None, None, -2), "x": 3},
            {"y": [2, 0], "x": slice(1, 1)},
            {"time": [3, 0]},
        ):
            xr.testing.assert_identical(opened.isel(key).compute(), expected.isel(key))
        xr.testing.assert_identical(opened.chunk(time=3, x=2).compute(), expected)
