"""A NetCDF file on a server that is replaced before the first read of a chunk."""

import os
import time

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.integration.test_http_versions import server_url, start_server  # noqa: F401
from tests.known_issues.test_netcdf_servers import DAP_SERVER_PROGRAM

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("client")]

VALUES = np.full(4, 8.0)


@pytest.fixture(params=["h5netcdf", "netcdf4"])
def open_file(request, server_url):  # noqa: F811
    pytest.importorskip(request.param.replace("cdf4", "CDF4"))
    fragment = "#mode=bytes" if request.param == "netcdf4" else ""
    return lambda name: xr.open_dataarray(f"{server_url}/{name}{fragment}", engine=request.param)


def write_file(path, values=VALUES, modification_time=10**9, scale_factor=1.0):
    encoding = {"t": {"dtype": "i2", "scale_factor": scale_factor, "_FillValue": -1}}
    xr.Dataset({"t": ("x", values)}).to_netcdf(path, encoding=encoding)
    os.utime(path, (modification_time, modification_time))


@pytest.mark.parametrize("name", ["a.nc", "unversioned.nc"])
def test_new_packing_of_a_file_is_detected(tmp_path, open_file, name):
    write_file(tmp_path / name)
    with open_file(name) as opened:
        write_file(tmp_path / name, scale_factor=0.5)
        for variable in (opened, opened.copy()):
            with pytest.raises(ro.SourceChangedError, match="packing"):
                variable.chunk().max().item()


def test_rewritten_file_is_not_mixed_with_the_opened_one(tmp_path, open_file):
    write_file(tmp_path / "a.nc")
    with open_file("a.nc") as opened:
        assert opened.chunk(2)[:2].max().item() == 8
        write_file(tmp_path / "a.nc", VALUES + 1, time.time())
        for variable in (opened, opened.copy()):
            with pytest.raises(ro.SourceChangedError, match="after it was opened"):
                variable.chunk(2)[2:].max().item()


def test_mirror_may_have_another_etag_and_a_later_time(tmp_path, open_file):
    write_file(tmp_path / "a.nc")
    with open_file("a.nc") as opened:
        write_file(tmp_path / "a.nc", modification_time=time.time() - 60)
        (tmp_path / "mirror").touch()
        assert opened.chunk().max().item() == 8


@pytest.fixture
def dap_url(tmp_path):
    program = DAP_SERVER_PROGRAM.replace('b"Attributes {\\n}\\n"', 'Path("attributes").read_bytes()')
    write_dap_dataset(tmp_path, 8, 1)
    with start_server(program, tmp_path) as url:
        yield f"{url}/a"


def write_dap_dataset(directory, value, scale_factor):
    np.full(4, value / scale_factor, ">f8").tofile(directory / "values")
    (directory / "attributes").write_text(f"Attributes {{ t {{ Float64 scale_factor {scale_factor}; }} }}")


def test_new_packing_of_an_opendap_dataset_is_detected(tmp_path, dap_url):
    with xr.open_dataarray(dap_url, engine="netcdf4", chunks={}) as opened:
        write_dap_dataset(tmp_path, 8, 0.5)
        with pytest.raises(ro.SourceChangedError, match="packing"):
            opened.max().item()


def test_copy_of_an_opendap_variable_shares_its_pins(tmp_path, dap_url):
    with xr.open_dataarray(dap_url, engine="netcdf4") as opened:
        assert opened.chunk().max().item() == 8
        write_dap_dataset(tmp_path, 9, 1)
        with pytest.raises(ro.SourceChangedError, match="after it was first read"):
            opened.copy().chunk().max().item()
