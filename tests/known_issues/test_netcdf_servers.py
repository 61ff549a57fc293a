"""The URLs that netCDF-C reads have no version, so their values are pinned at the first read."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.integration.test_http_versions import server_url, start_server, write_constant_file  # noqa: F401

pytestmark = pytest.mark.long

DAP_SERVER_PROGRAM = """
from pathlib import Path

from werkzeug import Request, Response
from werkzeug.serving import make_server


@Request.application
def handle_request(request):
    structure, length = b"Dataset {\\n Float64 t[x = 4];\\n} a;\\n", (4).to_bytes(4, "big")
    data = structure + b"\\nData:\\n" + 2 * length + Path("values").read_bytes()
    body = {"/a.dds": structure, "/a.das": b"Attributes {\\n}\\n", "/a.dods": data}.get(request.path)
    return Response(body, status=200 if body else 404)


server = make_server("127.0.0.1", 0, handle_request, threaded=True)
print(server.server_port, flush=True)
server.serve_forever()
"""


def test_changed_opendap_dataset_is_detected(client, tmp_path):
    np.full(4, 1, ">f8").tofile(tmp_path / "values")
    with (
        start_server(DAP_SERVER_PROGRAM, tmp_path) as url,
        xr.open_dataarray(f"{url}/a", engine="netcdf4", chunks={}) as opened,
    ):
        assert opened.min().item() == 1
        np.full(4, 2, ">f8").tofile(tmp_path / "values")
        with pytest.raises(ro.SourceChangedError):
            assert opened.max().item() == 2


def test_replaced_file_that_only_netcdf_may_request_is_detected(client, tmp_path, server_url):  # noqa: F811
    """The server's check of User-Agent stands for credentials that only netCDF-C has."""
    engine = write_constant_file(path := tmp_path / "restricted.nc", 1)
    with xr.open_dataarray(f"{server_url}/{path.name}#mode=bytes", engine=engine, chunks={}) as opened:
        assert opened.min().item() == 1
        write_constant_file(path, 2)
        with pytest.raises(ro.SourceChangedError):
            assert opened.max().item() == 2
