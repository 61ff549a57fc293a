"""A raster on a server has the values of its opening, although GDAL caches blocks in every process."""

import os
import subprocess
import sys
import uuid
import zipfile
from contextlib import ExitStack
from functools import partial
from unittest import mock

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.primitives.expressions import iterate_leaves
from tests.integration.test_http_versions import SERVER_PROGRAM as HTTP_SERVER_PROGRAM
from tests.integration.test_http_versions import start_server

rasterio = pytest.importorskip("rasterio")
rioxarray = pytest.importorskip("rioxarray")
s3fs = pytest.importorskip("s3fs")
pytest.importorskip("moto.moto_server.werkzeug_app")

from tests.optional_packages.test_raster_writes import make_raster  # noqa: E402

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore")]

SERVER_PROGRAM = """
from moto.moto_server.werkzeug_app import create_backend_app
from werkzeug.serving import make_server

server = make_server("127.0.0.1", 0, create_backend_app("s3"), threaded=True)
print(server.server_port, flush=True)
server.serve_forever()
"""


@pytest.fixture(scope="module")
def options():
    """The server has its own process, because rasterio holds the GIL during some requests."""
    with subprocess.Popen([sys.executable, "-c", SERVER_PROGRAM], stdout=subprocess.PIPE) as server:
        try:
            endpoint_url = f"http://127.0.0.1:{int(server.stdout.readline())}"
            options = {"key": "dummy", "secret": "dummy", "endpoint_url": endpoint_url}
            s3fs.S3FileSystem(**options).mkdir("bucket")
            yield options
        finally:
            server.kill()


@pytest.fixture(scope="module")
def cluster(options):
    """One executor, so that each read meets the cache of the one before."""
    variables = {"ACCESS_KEY_ID": options["key"], "SECRET_ACCESS_KEY": options["secret"], "HTTPS": "NO"}
    variables |= {"S3_ENDPOINT": options["endpoint_url"].removeprefix("http://"), "VIRTUAL_HOSTING": "NO"}
    with pytest.MonkeyPatch.context() as patch:
        for name, value in variables.items():
            patch.setenv(f"AWS_{name}", value)
        patch.setenv("AWS_EC2_METADATA_DISABLED", "true")
        patch.setenv("CPL_VSIL_USE_TEMP_FILE_FOR_RANDOM_WRITE", "YES")
        with ro.LocalCluster(1, executors_per_node=1) as cluster, ro.connect(cluster.address):
            yield cluster


@pytest.fixture
def raster_url(cluster):
    make_raster(1).rio.to_raster(raster_url := f"s3://bucket/{uuid.uuid4().hex}/first.tif")
    return raster_url


@pytest.fixture
def upload_raster(options, tmp_path):
    def upload_raster(raster, target):
        """As another program would, without the knowledge of GDAL."""
        raster.rio.to_raster(path := tmp_path / "upload.tif")
        s3fs.S3FileSystem(**options).pipe(target, path.read_bytes(), ACL="public-read")

    return upload_raster


def open_raster(name):
    raster = xr.open_dataarray(name, engine="rasterio", chunks={"x": 20})
    assert isinstance(raster.data, ro.Array)
    return raster


@pytest.mark.parametrize("is_rioxarray", [True, False])
def test_live_array_keeps_its_values_when_the_program_replaces_the_raster(raster_url, is_rioxarray):
    earlier = open_raster(raster_url)
    if is_rioxarray:
        make_raster(2).rio.to_raster(raster_url)
    else:
        with rasterio.open(raster_url, "w", "GTiff", 40, 40, 1, dtype="uint8") as dataset:
            dataset.write(np.full((1, 40, 40), 2, "u1"))
    assert (earlier.mean().item(), open_raster(raster_url).mean().item()) == (1, 2)


@pytest.mark.parametrize("is_http", [False, True])
def test_raster_that_another_program_replaces_is_detected(raster_url, upload_raster, options, is_http):
    name = raster_url.replace("s3:/", options["endpoint_url"]) if is_http else raster_url
    upload_raster(make_raster(1), raster_url)
    earlier = open_raster(name)
    assert earlier.mean().item() == 1
    upload_raster(make_raster(2, origin=100), raster_url)
    reopened = open_raster(name)
    assert (reopened.mean().item(), reopened.rio.bounds()[0]) == (2, 100)
    with pytest.raises(ro.SourceChangedError, match="was modified"):
        earlier.max().item()


@pytest.mark.parametrize("lock", [None, False])
def test_raster_that_is_replaced_before_it_is_chunked_is_detected(raster_url, upload_raster, lock):
    raster = rioxarray.open_rasterio(raster_url, lock=lock)
    upload_raster(make_raster(2, origin=100), raster_url)
    with pytest.raises(ro.SourceChangedError, match="was modified"):
        raster.chunk(x=20).max().item()


def test_rasterio_keeps_the_cache_of_gdal(raster_url, options):
    with rasterio.open(raster_url) as dataset:
        values = dataset.read()
    s3fs.S3FileSystem(**options).rm(raster_url)
    with rasterio.open(raster_url) as dataset:
        np.testing.assert_array_equal(dataset.read(), values)


def test_removed_raster_is_not_read_from_the_cache(raster_url, options):
    raster = rioxarray.open_rasterio(raster_url).chunk(x=20)
    assert raster.mean().item() == 1
    s3fs.S3FileSystem(**options).rm(raster_url)
    with pytest.raises(OSError):
        raster.max().item()


@pytest.mark.parametrize("template", ["zip+s3://{}!a.tif", "/vsizip/{{/vsis3/{}}}/a.tif"])
def test_replaced_archive_is_detected(cluster, options, tmp_path, template):
    def upload_archive(value):
        make_raster(value).rio.to_raster(path := tmp_path / "a.tif")
        with s3fs.S3FileSystem(**options).open(key, "wb") as file, zipfile.ZipFile(file, "w") as archive:
            archive.write(path, path.name)

    key = f"bucket/{uuid.uuid4().hex}/a.zip"
    upload_archive(1)
    earlier = open_raster(template.format(key))
    assert earlier.mean().item() == 1
    upload_archive(2)
    assert open_raster(template.format(key)).mean().item() == 2
    with pytest.raises(ro.SourceChangedError):
        earlier.max().item()


@pytest.mark.parametrize(("source_count", "index"), [(9, 8), (64, 63), (65, 7), (65, 8)])
def test_replaced_source_of_a_vrt_is_detected(raster_url, upload_raster, tmp_path, source_count, index):
    urls, bands = [raster_url.replace("first", str(number)) for number in range(source_count)], []
    for url in urls:
        upload_raster(make_raster(1), url)
        name = f"<SourceFilename>{url.replace('s3:/', '/vsis3')}</SourceFilename>"
        bands.append(f'<VRTRasterBand dataType="Byte"><SimpleSource>{name}</SimpleSource></VRTRasterBand>')
    document = f'<VRTDataset rasterXSize="40" rasterYSize="40">{"".join(bands)}</VRTDataset>'
    (path := tmp_path / "a.vrt").write_text(document)
    raster = rioxarray.open_rasterio(path).chunk()
    assert raster.min().item() == 1
    upload_raster(make_raster(2), urls[index])
    with pytest.raises(ro.SourceChangedError):
        raster.max().item()


@pytest.mark.parametrize(
    "open_lazily", [rioxarray.open_rasterio, partial(xr.open_dataarray, engine="rasterio")]
)
def test_raster_without_chunks_does_not_mix_versions(raster_url, upload_raster, open_lazily):
    def create_raster(value):
        raster = xr.DataArray(np.full((1, 2000, 2000), value, "u1"), dims=("band", "y", "x"))
        return raster.assign_coords(y=np.arange(2000.0), x=np.arange(2000.0))

    upload_raster(create_raster(1), raster_url)
    raster = open_lazily(raster_url)
    assert raster[0, 0, 0].values == 1
    upload_raster(create_raster(2), raster_url)
    with pytest.raises(ro.SourceChangedError, match="was modified"):
        np.unique(raster.values)


def test_raster_without_chunks_is_read_after_the_environment_of_its_opening(raster_url, monkeypatch):
    monkeypatch.setenv("AWS_HTTPS", "YES")  # The server has no TLS.
    with rasterio.Env(AWS_HTTPS="NO"):
        raster = rioxarray.open_rasterio(raster_url)
    assert raster.copy().values.max() == raster.values.max() == 1


def test_raster_without_chunks_can_replace_its_source(raster_url):
    rioxarray.open_rasterio(raster_url).rio.to_raster(raster_url, windowed=True, compress="deflate")
    assert rioxarray.open_rasterio(raster_url).values.max() == 1


@pytest.mark.parametrize("is_variable", [False, True])
def test_keys_and_endpoint_of_the_program_reach_tasks_and_are_not_stored(cluster, tmp_path, is_variable):
    """The nodes know only another server. This one requires the program's key."""
    make_raster(1).rio.to_raster(path := tmp_path / "a.tif")
    program = HTTP_SERVER_PROGRAM.replace(
        "    if not path.is_file():",
        """    if "Credential=program-key/" not in request.headers.get("Authorization", ""):
        return Response(status=403)
    if not path.is_file():""",
    )
    with start_server(program, tmp_path.parent) as url, ExitStack() as stack:
        endpoint = url.removeprefix("http://")
        if is_variable:
            variables = {
                "ACCESS_KEY_ID": "program-key",
                "SECRET_ACCESS_KEY": "hidden",
                "S3_ENDPOINT": endpoint,
            }
            stack.enter_context(
                mock.patch.dict(os.environ, {f"AWS_{name}": value for name, value in variables.items()})
            )
        else:
            session = rasterio.session.AWSSession(
                aws_access_key_id="program-key", aws_secret_access_key="hidden", endpoint_url=endpoint
            )
            stack.enter_context(rasterio.Env(session))
        raster = open_raster(f"s3://{tmp_path.name}/{path.name}")
        [leaf] = iterate_leaves(raster.data.get_expression())
        assert raster.max().item() == 1
    assert b"hidden" not in leaf.source.public_payload.data


@pytest.mark.parametrize(("name", "value"), [("AWS_NO_SIGN_REQUEST", "YES"), ("AWS_ACCESS_KEY_ID", "other")])
def test_reader_carries_an_aws_environment_variable(raster_url, upload_raster, monkeypatch, name, value):
    upload_raster(make_raster(1), raster_url)
    monkeypatch.setenv(name, value)
    raster = open_raster(raster_url)
    [leaf] = iterate_leaves(raster.data.get_expression())
    assert name.encode() in leaf.source.data
    assert raster.mean().item() == 1
