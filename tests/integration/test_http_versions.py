"""A source on an HTTP server is compared with the versions of its opening."""

import os
import shutil
import subprocess
import sys
import time
from contextlib import contextmanager, suppress
from functools import partial

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.files import remote_rasters
from reorder.files.gdal_options import load_gdal
from reorder.primitives.expressions import iterate_leaves
from reorder.xarray.compat import readers

pytest.importorskip("werkzeug")

pytestmark = [
    pytest.mark.long,
    pytest.mark.usefixtures("client"),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]

SERVER_PROGRAM = """
import hashlib
from pathlib import Path

from werkzeug import Request, Response
from werkzeug.serving import make_server
from werkzeug.utils import redirect, send_file


@Request.application
def handle_request(request):
    if (path := Path.cwd() / request.path[1:]) != path.resolve():
        return redirect(f"/{path.resolve().relative_to(Path.cwd())}")
    if not path.is_file():
        return Response(status=404)
    if path.stem == "private" and str(request.authorization) != "Basic dXNlcjpwYXNzd29yZA==":
        return Response(status=401, headers={"WWW-Authenticate": "Basic"})
    if Path(f"{path}.outage").exists():
        return Response(status=503)
    if path.stem == "restricted" and "aiohttp" in request.user_agent.string:
        return Response(status=403)
    if Path("outage").exists() or (request.method == "GET" and Path(f"outage{path.suffix}").exists()):
        return Response(status=503)
    response = send_file(path, request.environ, etag=hashlib.sha256(path.read_bytes()).hexdigest())
    if Path("mirror").exists():
        response.set_etag("mirror")
    if path.stem == "unversioned":
        del response.headers["ETag"], response.headers["Last-Modified"]
    if path.stem in ("generated", "delayed"):
        del response.headers["ETag"]
        response.headers["Last-Modified"] = response.headers["Date"]
    if Path("no_times").exists():
        del response.headers["Last-Modified"]
    if path.stem == "delayed":
        response.last_modified = response.date.timestamp() - 1
    return response


server = make_server("127.0.0.1", 0, handle_request, threaded=True)
print(server.server_port, flush=True)
server.serve_forever()
"""


@contextmanager
def start_server(program, directory):
    with subprocess.Popen([sys.executable, "-c", program], stdout=subprocess.PIPE, cwd=directory) as server:
        try:
            yield f"http://127.0.0.1:{int(server.stdout.readline())}"
        finally:
            server.kill()
            if "rasterio" in sys.modules:
                load_gdal().VSICurlClearCache()  # A later server may get the same port.


@pytest.fixture
def server_url(tmp_path):
    """Serves tmp_path. As on S3, an ETag depends only on the contents. A symbolic link is a redirect."""
    with start_server(SERVER_PROGRAM, tmp_path) as url:
        yield url


def create_dated_array(path, value, length, modification_time):
    stored = zarr.create_array(path, shape=(length,), chunks=(1,), dtype=float)
    stored[-1] = value
    for item in path.rglob("*"):
        os.utime(item, (modification_time, modification_time))
    return stored


@pytest.mark.parametrize(("length", "time_difference"), [(4, 0), (4, 60), (1100, 60), (1100, 0)])
def test_redirect_to_another_existing_store_is_detected(tmp_path, server_url, length, time_difference):
    create_dated_array(tmp_path / "first", 1, length, 10**9)
    create_dated_array(tmp_path / "second", 2, length, 10**9 + time_difference)
    (link := tmp_path / "latest").symlink_to("first")
    array = ro.from_zarr(f"{server_url}/latest")[-2:]
    assert array.sum().item() == 1
    link.unlink()
    link.symlink_to("second")
    with pytest.raises(ro.SourceChangedError):
        array.max().item()


@pytest.mark.parametrize(("length", "absent_count"), [(4, 1), (1100, 0), (1100, 1)])
def test_rewritten_metadata_and_an_append_are_allowed(tmp_path, server_url, length, absent_count):
    stored = create_dated_array(tmp_path, 1, length, 10**9)
    array = ro.from_zarr(server_url)[-1 - absent_count :]
    (tmp_path / "zarr.json").touch()
    assert array.sum().item() == 1
    stored.append(np.full(1, 2.0))
    assert array.max().item() == 1


@pytest.mark.parametrize("chunks", [None, {}])
@pytest.mark.parametrize(("engine", "fragment"), [("h5netcdf", ""), ("netcdf4", "#mode=bytes")])
def test_replaced_netcdf_file_is_detected(tmp_path, server_url, engine, fragment, chunks):
    pytest.importorskip(engine.replace("cdf4", "CDF4"))
    xr.Dataset({"t": ("x", np.full(4, 1))}).to_netcdf(tmp_path / "a.nc")
    with xr.open_dataset(f"{server_url}/a.nc{fragment}", engine=engine, chunks=chunks) as opened:
        assert opened.t.chunk().sum().item() == 4
        xr.Dataset({"t": ("x", np.full(4, 2))}).to_netcdf(tmp_path / "a.nc")
        for variable in (opened.t, opened.t.copy()[1:]):
            with pytest.raises(ro.SourceChangedError):
                variable.chunk().max().item()


@pytest.mark.parametrize("engine", ["h5netcdf", "rasterio"])
def test_replaced_file_without_a_version_is_detected(tmp_path, server_url, engine):
    def write_file(value):
        data = xr.DataArray(np.full((4, 4), value, "u1"), {"y": np.arange(4), "x": np.arange(4)}, name="t")
        (data.rio.to_raster if engine == "rasterio" else data.to_netcdf)(tmp_path / name)

    pytest.importorskip("rioxarray" if engine == "rasterio" else engine)
    name = "unversioned.tif" if engine == "rasterio" else "unversioned.nc"
    write_file(1)
    with xr.open_dataarray(f"{server_url}/{name}", engine=engine, chunks={}) as opened:
        assert opened.min().item() == 1
        write_file(2)
        with pytest.raises(ro.SourceChangedError):
            opened.max().item()


@pytest.mark.parametrize("chunks", [None, {}])
@pytest.mark.parametrize("name", ["generated.tif", "delayed.tif"])
def test_time_of_a_generated_response_is_no_version(tmp_path, server_url, chunks, name):
    pytest.importorskip("rioxarray")
    data = xr.DataArray(np.ones((4, 4), "u1"), {"y": np.arange(4), "x": np.arange(4)})
    data.rio.to_raster(tmp_path / name)
    with xr.open_dataarray(f"{server_url}/{name}", engine="rasterio", chunks=chunks) as opened:
        time.sleep(1.1)  # The header has whole seconds.
        assert opened.max().item() == 1


def write_constant_file(path, value):
    """Return the engine that reads the file."""
    data = xr.DataArray(np.full((4, 4), value, "u1"), {"y": np.arange(4), "x": np.arange(4)}, name="t")
    if path.suffix == ".nc":
        data.to_netcdf(path)
        return "netcdf4"
    pytest.importorskip("rioxarray")
    data.rio.to_raster(path)
    return "rasterio"


def test_time_of_a_generated_netcdf_file_is_no_version(tmp_path, server_url):
    engine = write_constant_file(tmp_path / "generated.nc", 1)
    with xr.open_dataarray(f"{server_url}/generated.nc#mode=bytes", engine=engine, chunks={}) as opened:
        time.sleep(1.1)  # The header has whole seconds.
        assert opened.max().item() == 1


@pytest.mark.parametrize(
    ("name", "module", "function_name"),
    [("a.tif", remote_rasters, "_read_headers"), ("a.nc#mode=bytes", readers, "_read_object_info")],
)
def test_outage_at_the_opening_does_not_disable_the_version(
    tmp_path, server_url, name, module, function_name
):
    def request_during_outage(*args):
        (tmp_path / "outage").touch()
        try:
            return request_version(*args)
        finally:
            (tmp_path / "outage").unlink()

    request_version = getattr(module, function_name)
    engine = write_constant_file(path := tmp_path / name.partition("#")[0], 1)
    with pytest.raises(ro.SourceChangedError):
        with pytest.MonkeyPatch.context() as patch:
            patch.setattr(module, function_name, request_during_outage)
            opened = xr.open_dataarray(f"{server_url}/{name}", engine=engine, chunks={})
        with opened:
            assert opened.min().item() == 1
            write_constant_file(path, 2)
            opened.max().item()
    write_constant_file(path, 3)
    with xr.open_dataarray(f"{server_url}/{name}", engine=engine, chunks={}) as opened:
        assert opened.max().item() == 3


def test_credentials_of_a_raster_reach_tasks_and_are_not_stored(tmp_path, server_url):
    engine = write_constant_file(tmp_path / "private.tif", 1)
    with (
        sys.modules["rasterio"].Env(GDAL_HTTP_USERPWD="user:password"),
        xr.open_dataarray(f"{server_url}/private.tif", engine=engine, chunks={}) as opened,
    ):
        [leaf] = iterate_leaves(opened.data.get_expression())
        assert opened.max().item() == 1
    assert b"password" not in leaf.source.public_payload.data
    assert not leaf.source.public_payload.load().gdal_credentials.options


@pytest.mark.parametrize("lock", [None, False])
@pytest.mark.parametrize("suffix", [".xml", ".msk"])
def test_failed_request_for_a_sidecar_file_unmasks_no_value(tmp_path, server_url, suffix, lock):
    write_constant_file(path := tmp_path / "a.tif", 1)
    rasterio, rioxarray = sys.modules["rasterio"], sys.modules["rioxarray"]
    if suffix == ".msk":
        with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False), rasterio.open(path, "r+") as dataset:
            dataset.write_mask(np.zeros((4, 4), bool))
    else:
        band = '<PAMRasterBand band="1"><NoDataValue>1</NoDataValue></PAMRasterBand>'
        (tmp_path / "a.tif.aux.xml").write_text(f"<PAMDataset>{band}</PAMDataset>")
    with rioxarray.open_rasterio(f"{server_url}/a.tif", masked=True, chunks={"y": 4}, lock=lock) as opened:
        (tmp_path / f"outage{suffix}").touch()
        with suppress(OSError):
            assert opened.count().item() == 0
        (tmp_path / f"outage{suffix}").unlink()
        assert opened.isnull().all().item()


def write_mask_file(path):
    rasterio = sys.modules["rasterio"]
    with rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False), rasterio.open(path, "r+") as dataset:
        dataset.write_mask(np.zeros((4, 4), bool))


def assert_masked_during_outage(opened, marker_path):
    marker_path.touch()
    with suppress(OSError):
        assert opened.chunk().count().item() == 0
    marker_path.unlink()
    assert opened.chunk().isnull().all().item()


@pytest.mark.parametrize("chunks", [None, {"y": 4}])
def test_failed_sidecar_request_of_an_opener_unmasks_no_value(tmp_path, server_url, chunks):
    write_constant_file(tmp_path / "a.tif", 1)
    write_mask_file(tmp_path / "a.tif")
    options = {"opener": pytest.importorskip("fsspec").filesystem("http"), "masked": True, "chunks": chunks}
    with sys.modules["rioxarray"].open_rasterio(f"{server_url}/a.tif", **options) as opened:
        assert_masked_during_outage(opened, tmp_path / "a.tif.msk.outage")


@pytest.mark.parametrize("is_only_source", [True, False])
def test_failed_sidecar_request_of_a_vrt_unmasks_no_value(tmp_path, server_url, is_only_source):
    """The other sources overflow GDAL's pool of 100 open datasets, which evicts the first."""
    write_constant_file(tmp_path / "a.tif", 1)
    write_mask_file(tmp_path / "a.tif")
    names = ["a.tif"] + [f"{index}.tif" for index in range(0 if is_only_source else 104)]
    write_constant_file(tmp_path / "empty.tif", 0)
    for name in names[1:]:
        shutil.copy(tmp_path / "empty.tif", tmp_path / name)
    template = (
        "<ComplexSource><SourceFilename>/vsicurl/{}/{}</SourceFilename><UseMaskBand>true</UseMaskBand>"
        '<SrcRect xOff="0" yOff="0" xSize="4" ySize="4"/><DstRect xOff="{}" yOff="0" xSize="4" ySize="4"/>'
        "</ComplexSource>"
    )
    sources = "".join(template.format(server_url, name, 512 * index) for index, name in enumerate(names))
    (tmp_path / "a.vrt").write_text(
        f'<VRTDataset rasterXSize="{512 * len(names)}" rasterYSize="4"><VRTRasterBand dataType="Byte">'
        f"<NoDataValue>0</NoDataValue>{sources}</VRTRasterBand></VRTDataset>"
    )
    with sys.modules["rioxarray"].open_rasterio(tmp_path / "a.vrt", masked=True, chunks={"y": 4}) as opened:
        assert_masked_during_outage(opened, tmp_path / "outage.msk")


def test_replaced_raster_with_an_opener_is_detected_without_chunks(tmp_path, server_url):
    write_constant_file(tmp_path / "a.tif", 1)
    opener = pytest.importorskip("fsspec").filesystem("http")
    with sys.modules["rioxarray"].open_rasterio(f"{server_url}/a.tif", opener=opener) as opened:
        assert opened[0, 0, 0].item() == 1
        write_constant_file(tmp_path / "a.tif", 2)
        with pytest.raises(ro.SourceChangedError):
            opened.load()


@pytest.mark.parametrize("skew_seconds", [-3600, 3600])
def test_time_of_a_generated_response_with_clock_skew_is_no_version(tmp_path, skew_seconds):
    engine = write_constant_file(tmp_path / "generated.nc", 1)
    prelude = f"import time\ntime.time = lambda read_clock=time.time: read_clock() + {skew_seconds}\n"
    program = SERVER_PROGRAM.replace(
        "    return response\n",
        "    response.date = response.last_modified = time.time()\n    return response\n",
    )
    with (
        start_server(prelude + program, tmp_path) as url,
        xr.open_dataarray(f"{url}/generated.nc#mode=bytes", engine=engine, chunks={}) as opened,
    ):
        time.sleep(1.1)  # The header has whole seconds.
        assert opened.max().item() == 1


def test_unwritten_chunk_may_be_unavailable_at_the_opening(tmp_path):
    create_dated_array(tmp_path, 1, 4, 10**9)
    (tmp_path / "c/0.outage").touch()
    program = SERVER_PROGRAM.replace("404", '503 if Path(f"{path}.outage").exists() else 404')
    with start_server(program, tmp_path) as url:
        array = ro.from_zarr(url)
        (tmp_path / "c/0.outage").unlink()
        assert array.sum().item() == 1


@pytest.mark.parametrize(("name", "is_read_first"), [("a", False), ("a", True), ("generated", False)])
def test_replaced_zip_archive_is_detected(tmp_path, server_url, name, is_read_first):
    def write_archive(value):
        zarr.create_array(tmp_path / "store", data=np.full(4, value), compressors=None, overwrite=True)
        shutil.make_archive(tmp_path / name, "zip", tmp_path / "store")

    write_archive(1)
    array = ro.from_zarr(f"zip::{server_url}/{name}.zip")
    assert not is_read_first or array.min().item() == 1
    write_archive(2)
    try:
        outcome = str(array.max().item())
    except OSError as error:
        outcome = str(error)
    assert outcome == "1" or "c/0" in outcome  # A process may still have the old archive in its cache.
    assert ro.from_zarr(f"zip::{server_url}/{name}.zip").sum().item() == 8


@pytest.mark.parametrize(
    "form",
    [
        "file_system",
        "method",
        "streaming",
        "function",
    ],
)
def test_replaced_raster_with_another_reader_is_detected(tmp_path, server_url, form):
    write_constant_file(tmp_path / "a.tif", 1)
    file_system = pytest.importorskip("fsspec").filesystem("http")
    opener = {
        "file_system": file_system,
        "method": file_system.open,
        "function": partial(file_system.open),
    }.get(form)
    url = f"{'' if opener else '/vsicurl_streaming/'}{server_url}/a.tif"
    with sys.modules["rioxarray"].open_rasterio(url, opener=opener) as opened:
        assert opened.chunk().min().item() == 1
        write_constant_file(tmp_path / "a.tif", 2)
        with pytest.raises(ro.SourceChangedError):
            opened.chunk().max().item()
    with sys.modules["rioxarray"].open_rasterio(url, opener=opener) as opened:
        assert opened.chunk().max().item() == 2


def test_chunk_that_is_unavailable_at_its_first_read_is_not_absent(tmp_path, server_url):
    create_dated_array(tmp_path, 1, 4, 10**9)
    (tmp_path / "c/3.outage").touch()
    array = ro.from_zarr(server_url)
    with pytest.raises(OSError, match="c/3"):
        array.sum().item()
    (tmp_path / "c/3.outage").unlink()
    assert array.sum().item() == 1


def test_failed_request_for_a_version_is_no_removal(tmp_path, server_url):
    engine = write_constant_file(tmp_path / "a.nc", 1)
    with xr.open_dataarray(f"{server_url}/a.nc#mode=bytes", engine=engine, chunks={}) as opened:
        [leaf] = iterate_leaves(opened.data.get_expression())
        source = leaf.source.load()
        (tmp_path / "outage").touch()
        with pytest.raises(OSError, match="HTTP status 503"):
            source.reader.check_version()


def test_mirror_may_have_another_etag(tmp_path, server_url):
    engine = write_constant_file(tmp_path / "a.nc", 1)
    with xr.open_dataarray(f"{server_url}/a.nc#mode=bytes", engine=engine, chunks={}) as opened:
        (tmp_path / "mirror").touch()
        assert opened.max().item() == 1


@pytest.mark.parametrize("chunks", [None, {}])
def test_mirror_of_a_raster_may_have_another_etag(tmp_path, server_url, chunks):
    engine = write_constant_file(tmp_path / "a.tif", 1)
    with xr.open_dataarray(f"{server_url}/a.tif", engine=engine, chunks=chunks, cache=False) as opened:
        assert opened.min().item() == 1
        (tmp_path / "mirror").touch()
        assert opened.max().item() == 1


def test_raster_that_the_client_has_read_is_pinned_for_tasks(tmp_path, server_url):
    engine = write_constant_file(tmp_path / "a.tif", 1)
    with xr.open_dataarray(f"{server_url}/a.tif", engine=engine) as opened:
        assert opened[0, 1, 1].item() == 1
        write_constant_file(tmp_path / "a.tif", 2)
        with pytest.raises(ro.SourceChangedError):
            opened.chunk().max().item()


def test_cached_raster_is_read_during_an_outage(tmp_path, server_url):
    write_constant_file(tmp_path / "a.tif", 1)
    options = {"target_protocol": "http", "cache_storage": str(tmp_path / "cache")}
    opener = pytest.importorskip("fsspec").filesystem("simplecache", **options)
    with sys.modules["rioxarray"].open_rasterio(f"{server_url}/a.tif", opener=opener) as opened:
        (tmp_path / "a.tif.outage").touch()
        assert opened.max().item() == 1


def test_raster_is_read_through_a_block_cache(tmp_path, server_url):
    write_constant_file(tmp_path / "a.tif", 1)
    options = {"target_protocol": "http", "cache_storage": str(tmp_path / "cache")}
    opener = pytest.importorskip("fsspec").filesystem("blockcache", **options)
    with sys.modules["rioxarray"].open_rasterio(f"{server_url}/a.tif", opener=opener, chunks={}) as opened:
        assert opened.max().item() == 1


def test_failed_sidecar_request_of_a_nested_vrt_unmasks_no_value(tmp_path, server_url):
    write_constant_file(tmp_path / "a.tif", 1)
    write_mask_file(tmp_path / "a.tif")
    template = (
        '<VRTDataset rasterXSize="4" rasterYSize="4"><VRTRasterBand dataType="Byte" band="1">'
        "<NoDataValue>0</NoDataValue><ComplexSource><SourceFilename>{}</SourceFilename>{}</ComplexSource>"
        "</VRTRasterBand></VRTDataset>"
    )
    inner, outer = tmp_path / "inner.vrt", tmp_path / "outer.vrt"
    inner.write_text(template.format(f"/vsicurl/{server_url}/a.tif", "<UseMaskBand>true</UseMaskBand>"))
    outer.write_text(template.format(inner, ""))
    with sys.modules["rioxarray"].open_rasterio(outer, masked=True, chunks={"y": 4}) as opened:
        assert_masked_during_outage(opened, tmp_path / "outage.msk")


def test_one_read_does_not_combine_a_store_with_its_replacement(tmp_path, server_url):
    zarr.create_array(tmp_path / "a", data=np.ones(4), chunks=(2,))
    array = ro.from_zarr(f"{server_url}/a")
    assert array[:2].sum().item() == 2
    zarr.create_array(tmp_path / "a", data=np.full(4, 2.0), chunks=(2,), overwrite=True)
    for selection in (array[2:], array):
        with pytest.raises(ro.SourceChangedError):
            selection.sum().item()
