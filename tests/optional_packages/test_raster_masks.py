"""GDAL ignores a failed request for the mask file of a remote raster."""

import os
import time
import warnings
import zipfile
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing, suppress

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.files import raster_masks, remote_rasters
from tests.integration.test_http_versions import SERVER_PROGRAM, start_server

rasterio = pytest.importorskip("rasterio")
rioxarray = pytest.importorskip("rioxarray")

pytestmark = [
    pytest.mark.long,
    pytest.mark.usefixtures("client"),
    pytest.mark.filterwarnings("ignore::UserWarning"),
]

SIZE = 1024
"""The strip offsets of the mask file end after the bytes that GDAL requests at the opening."""
IS_VALID = np.random.default_rng(0).random((SIZE, SIZE)) < 0.5
CHUNKS = {"y": SIZE}
FAULT_INJECTION = """
    if path.suffix in (".msk", ".xml") and (fault := Path(f"failing_requests{path.suffix}")).exists():
        start, stop = map(int, fault.read_text().split())
        fault.write_text(f"{start - 1} {stop - 1}")
        if start <= 0 < stop:
            return Response(status=503)
    offset = request.range.ranges[0][0] if request.range else 0
    if path.suffix == ".msk" and offset and Path("range_outage").exists():
        return Response(status=503)
    response = send_file("""


@pytest.fixture
def server_url(tmp_path):
    program = SERVER_PROGRAM.replace("\n    response = send_file(", FAULT_INJECTION)
    with start_server(program, tmp_path) as url:
        yield url


def write_masked_raster(path, value=1):
    layout = {"width": SIZE, "height": SIZE, "count": 1, "dtype": "uint8", "crs": "EPSG:3857"}
    with (
        rasterio.Env(GDAL_TIFF_INTERNAL_MASK=False),
        rasterio.open(path, "w", transform=rasterio.Affine.scale(2, -2), **layout) as dataset,
    ):
        dataset.write(np.full((1, SIZE, SIZE), value, "u1"))
        dataset.write_mask(IS_VALID)


def write_vrt(path, source_name, uses_mask=True):
    path.write_text(
        f'<VRTDataset rasterXSize="{SIZE}" rasterYSize="{SIZE}"><VRTRasterBand dataType="Byte" band="1">'
        f"<NoDataValue>0</NoDataValue><ComplexSource><SourceFilename>{source_name}</SourceFilename>"
        f"{'<UseMaskBand>true</UseMaskBand>' * uses_mask}</ComplexSource></VRTRasterBand></VRTDataset>"
    )
    return path


def create_raster(directory, server_url, form):
    """Return the name of a raster that reads a.tif and a.tif.msk from the server."""
    write_masked_raster(directory / "a.tif")
    name = f"/vsicurl{'_streaming' * (form == 'streaming')}/{server_url}/a.tif"
    path = directory / "a.vrt"
    if form == "warped":
        with rasterio.open(directory / "a.tif") as source, rasterio.vrt.WarpedVRT(source, nodata=0) as warped:
            pytest.importorskip("rasterio.shutil").copy(warped, path, driver="VRT")
        path.write_text(path.read_text().replace('"1">a.tif', f'"0">{name}'))
        return path
    if form == "nested":
        return write_vrt(path, write_vrt(directory / "inner.vrt", name), uses_mask=False)
    return name if form == "tiff" else write_vrt(path, name)


def open_masked(name, chunks):
    return rioxarray.open_rasterio(name, masked=True, chunks=chunks, cache=False)


def assert_mask_survives_fault(opened, fault_path, fault_text=""):
    fault_path.write_text(fault_text)
    with suppress(OSError):
        np.testing.assert_array_equal(np.isfinite(opened[0].values), IS_VALID)
    fault_path.unlink()
    np.testing.assert_array_equal(np.isfinite(opened[0, 1:].values), IS_VALID[1:])


@pytest.mark.parametrize("chunks", [None, CHUNKS])
@pytest.mark.parametrize("form", ["tiff", "vrt", "nested", "warped", "streaming"])
def test_outage_of_a_source_mask_unmasks_no_value(tmp_path, server_url, form, chunks):
    with open_masked(create_raster(tmp_path, server_url, form), chunks) as opened:
        assert_mask_survives_fault(opened, tmp_path / "a.tif.msk.outage")


@pytest.mark.parametrize("chunks", [None, CHUNKS])
@pytest.mark.parametrize("request_index", [3, 4, 5])
def test_outage_that_begins_during_a_read_unmasks_no_value(tmp_path, server_url, request_index, chunks):
    with open_masked(create_raster(tmp_path, server_url, "vrt"), chunks) as opened:
        assert_mask_survives_fault(opened, tmp_path / "failing_requests.msk", f"{request_index} 100000")


def test_raster_that_the_client_reopens_during_an_outage_keeps_its_mask(tmp_path, server_url):
    with open_masked(create_raster(tmp_path, server_url, "tiff"), None) as opened:
        opened.close()
        assert_mask_survives_fault(opened, tmp_path / "outage.msk")


def test_replaced_source_of_an_unchunked_nested_vrt_is_detected(tmp_path, server_url):
    with open_masked(create_raster(tmp_path, server_url, "nested"), None) as opened:
        assert opened.max().item() == 1
        write_masked_raster(tmp_path / "a.tif", 2)
        with pytest.raises(ro.SourceChangedError):
            opened.load()


def test_open_vrt_is_read_after_the_environment_with_its_credentials(tmp_path, server_url):
    write_masked_raster(tmp_path / "private.tif")
    path = write_vrt(tmp_path / "a.vrt", f"/vsicurl/{server_url}/private.tif")
    with rasterio.Env(GDAL_HTTP_USERPWD="user:password"):
        opened = open_masked(path, None)
        expected = opened.values
    with opened:
        np.testing.assert_array_equal(opened.values, expected)


def test_outage_at_the_opening_unmasks_no_value(tmp_path, server_url):
    name = create_raster(tmp_path, server_url, "tiff")
    (tmp_path / "a.tif.msk.outage").touch()
    with suppress(OSError), open_masked(name, CHUNKS) as opened:
        assert opened.count().item() == IS_VALID.sum()


@pytest.mark.parametrize("chunks", [None, CHUNKS])
def test_failed_range_requests_change_no_mask(tmp_path, server_url, chunks):
    with open_masked(create_raster(tmp_path, server_url, "tiff"), chunks) as opened:
        assert_mask_survives_fault(opened, tmp_path / "range_outage")


def test_one_failed_streaming_request_unmasks_no_value(tmp_path, server_url):
    name = create_raster(tmp_path, server_url, "streaming")
    for request_index in range(6):
        with open_masked(name, CHUNKS) as opened:
            fault_text = f"{request_index} {request_index + 1}"
            assert_mask_survives_fault(opened, tmp_path / "failing_requests.msk", fault_text)


def test_outage_in_another_environment_unmasks_no_value(tmp_path, server_url):
    with rasterio.Env(GDAL_HTTP_USERPWD="user:password"):
        opened = open_masked(create_raster(tmp_path, server_url, "vrt"), None)
    with opened:
        assert_mask_survives_fault(opened, tmp_path / "a.tif.msk.outage")


def test_mask_comparison_opens_no_streaming_handle(tmp_path, server_url, monkeypatch):
    """Its unfinished request would deadlock a server with few workers."""
    open_names, read_file = [], raster_masks._read_vsi_file
    monkeypatch.setattr(
        raster_masks,
        "_read_vsi_file",
        lambda *args: open_names.append(list(raster_masks.list_open_datasets().values())) or read_file(*args),
    )
    path = create_raster(tmp_path, server_url, "streaming")
    (tmp_path / "a.tif.msk").unlink()
    with open_masked(path, None) as opened:
        opened.load()
    assert open_names
    assert not [name for names in open_names for name in names if server_url in name]


def test_nested_vrt_without_geotransform_emits_no_warning(tmp_path):
    write_masked_raster(tmp_path / "a.tif")
    path = write_vrt(tmp_path / "a.vrt", write_vrt(tmp_path / "inner.vrt", tmp_path / "a.tif"))
    transform = "<GeoTransform>0,2,0,0,0,-2</GeoTransform>"
    path.write_text(path.read_text().replace("<VRTRasterBand", f"{transform}<VRTRasterBand"))
    with warnings.catch_warnings(action="error", category=rasterio.errors.NotGeoreferencedWarning):
        open_masked(path, None).close()


def test_read_installs_no_warning_filter(tmp_path, server_url, monkeypatch):
    """Overlapping catch_warnings blocks of two threads would leave it installed."""
    categories = []
    with open_masked(create_raster(tmp_path, server_url, "vrt"), None) as opened:
        monkeypatch.setattr(
            warnings, "simplefilter", lambda _, category=Warning, **__: categories.append(category)
        )
        opened.load()
    assert rasterio.errors.NotGeoreferencedWarning not in categories


def test_open_vrt_is_read_after_sidecar_files_are_disabled(tmp_path, server_url, monkeypatch):
    with open_masked(create_raster(tmp_path, server_url, "vrt"), None) as opened:
        expected = opened.values
        monkeypatch.setenv("GDAL_DISABLE_READDIR_ON_OPEN", "EMPTY_DIR")
        np.testing.assert_array_equal(opened.values, expected)


def write_nodata_sidecar(directory, value):
    band = f'<PAMRasterBand band="1"><NoDataValue>{value}</NoDataValue></PAMRasterBand>'
    (directory / "a.tif.aux.xml").write_text(f"<PAMDataset>{band}</PAMDataset>")


@pytest.mark.parametrize("chunks", [None, CHUNKS])
@pytest.mark.parametrize(("form", "has_mask_file"), [("vrt", True), ("warped", False)])
def test_outage_of_an_unused_nodata_value_is_ignored(tmp_path, server_url, form, has_mask_file, chunks):
    path = create_raster(tmp_path, server_url, form)
    write_nodata_sidecar(tmp_path, 7)
    if not has_mask_file:
        (tmp_path / "a.tif.msk").unlink()
    with open_masked(path, chunks) as opened:
        (tmp_path / "a.tif.aux.xml.outage").touch()
        assert opened.count().item() == (IS_VALID.sum() if has_mask_file else IS_VALID.size)


@pytest.mark.parametrize("chunks", [None, CHUNKS])
def test_outage_of_a_used_nodata_value_unmasks_no_value(tmp_path, server_url, chunks):
    path = create_raster(tmp_path, server_url, "vrt")
    write_nodata_sidecar(tmp_path, 1)
    (tmp_path / "a.tif.msk").unlink()
    with open_masked(path, chunks) as opened, suppress(OSError):
        (tmp_path / "a.tif.aux.xml.outage").touch()
        assert opened.count().item() == 0


INDIRECT_NAMES = ["/vsicurl/{}/inner.vrt?signature=1", "vrt:///vsicurl/{}/a.tif?bands=1"]


def create_indirect_vrt(directory, server_url, template):
    write_masked_raster(directory / "a.tif")
    write_vrt(directory / "inner.vrt", f"/vsicurl/{server_url}/a.tif")
    return write_vrt(directory / "a.vrt", template.format(server_url))


@pytest.mark.parametrize("chunks", [None, CHUNKS])
@pytest.mark.parametrize("template", INDIRECT_NAMES)
def test_outage_of_an_indirect_source_unmasks_no_value(tmp_path, server_url, template, chunks):
    with open_masked(create_indirect_vrt(tmp_path, server_url, template), chunks) as opened:
        assert_mask_survives_fault(opened, tmp_path / "a.tif.msk.outage")


@pytest.mark.parametrize("chunks", [None, CHUNKS])
@pytest.mark.parametrize(
    "template",
    [
        *INDIRECT_NAMES,
        "{}/a.tif",
        "GTIFF_DIR:1:/vsicurl/{}/a.tif",
        "DERIVED_SUBDATASET:AMPLITUDE:/vsicurl/{}/a.tif",
    ],
)
def test_replaced_indirect_source_is_detected(tmp_path, server_url, template, chunks):
    with open_masked(create_indirect_vrt(tmp_path, server_url, template), chunks) as opened:
        assert opened.max().item() == 1
        write_masked_raster(tmp_path / "a.tif", 2)
        with pytest.raises(ro.SourceChangedError):
            opened.sum().item()


def test_outage_after_a_default_environment_unmasks_no_value(tmp_path, server_url):
    with rasterio.Env.from_defaults():
        opened = open_masked(create_raster(tmp_path, server_url, "vrt"), None)
    with opened:
        assert_mask_survives_fault(opened, tmp_path / "a.tif.msk.outage")


def test_outage_of_a_server_without_ranges_unmasks_no_value(tmp_path):
    removal = '\n    request.environ.pop("HTTP_RANGE", None)\n    response = send_file('
    with (
        start_server(SERVER_PROGRAM.replace("\n    response = send_file(", removal), tmp_path) as url,
        open_masked(create_raster(tmp_path, url, "streaming"), CHUNKS) as opened,
    ):
        assert_mask_survives_fault(opened, tmp_path / "a.tif.msk.outage")


@pytest.mark.parametrize("has_opener", [False, True])
@pytest.mark.parametrize("suffix", [".msk", ".xml"])
def test_one_failed_request_at_the_opening_unmasks_no_value(tmp_path, server_url, suffix, has_opener):
    write_masked_raster(tmp_path / "a.tif")
    if suffix == ".xml":
        (tmp_path / "a.tif.msk").unlink()
        write_nodata_sidecar(tmp_path, 1)
    options = {"opener": pytest.importorskip("fsspec").filesystem("http")} if has_opener else {}
    counts = set()
    for request_index in [*range(6), 1000]:
        (tmp_path / f"failing_requests{suffix}").write_text(f"{request_index} {request_index + 1}")
        try:
            with rioxarray.open_rasterio(f"{server_url}/a.tif", masked=True, **options) as opened:
                counts.add(opened.count().item())
        except OSError:
            assert request_index < 1000
    assert counts == {IS_VALID.sum() if suffix == ".msk" else 0}


@pytest.mark.parametrize("response", ["status=403", '"<html>Not found</html>"', "status=500"])
def test_answer_for_an_absent_sidecar_file(tmp_path, response):
    write_masked_raster(tmp_path / "a.tif")
    (tmp_path / "a.tif.msk").unlink()
    with start_server(SERVER_PROGRAM.replace("status=404", response), tmp_path) as url, ExitStack() as stack:
        if response == "status=500":
            with pytest.raises(OSError, match=r"cannot verify the mask.*500.*EMPTY_DIR"):
                open_masked(f"{url}/a.tif", None)
            stack.enter_context(rasterio.Env(GDAL_DISABLE_READDIR_ON_OPEN="EMPTY_DIR"))
        opened = stack.enter_context(open_masked(f"{url}/a.tif", CHUNKS))
        assert opened.count().item() == IS_VALID.size


@pytest.mark.parametrize("is_remote", [False, True])
def test_source_below_a_vrt_without_its_suffix_is_checked(tmp_path, server_url, is_remote):
    write_masked_raster(tmp_path / "a.tif")
    inner_path = write_vrt(tmp_path / "inner.xml", f"/vsicurl/{server_url}/a.tif")
    inner_name = f"/vsicurl/{server_url}/inner.xml" if is_remote else inner_path
    with open_masked(write_vrt(tmp_path / "a.vrt", inner_name, uses_mask=False), CHUNKS) as opened:
        assert_mask_survives_fault(opened, tmp_path / "a.tif.msk.outage")
        write_masked_raster(tmp_path / "a.tif", 2)
        with pytest.raises(ro.SourceChangedError):
            opened.sum().item()


@pytest.mark.parametrize("has_mask_file", [False, True])
@pytest.mark.parametrize("form", ["open", "fsspec", "file_system", "zipfile"])
def test_local_opener_keeps_the_mask(tmp_path, form, has_mask_file):
    fsspec = pytest.importorskip("fsspec")
    write_masked_raster(path := tmp_path / "a.tif")
    if not has_mask_file:
        (tmp_path / "a.tif.msk").unlink()
    with zipfile.ZipFile(tmp_path / "a.zip", "w") as archive:
        for item in tmp_path.glob("a.tif*"):
            archive.write(item, item.name)
    with zipfile.ZipFile(tmp_path / "a.zip") as archive:
        openers = {"open": open, "fsspec": fsspec.open, "file_system": fsspec.filesystem("file")}
        name, opener = ("a.tif", archive.open) if form == "zipfile" else (str(path), openers[form])
        with rioxarray.open_rasterio(name, opener=opener, masked=True) as opened:
            assert opened.count().item() == (IS_VALID.sum() if has_mask_file else IS_VALID.size)


def test_selections_in_the_client_match_a_local_raster(tmp_path, server_url):
    name = create_raster(tmp_path, server_url, "tiff")
    points = xr.DataArray([900, 3, 300], dims="point")
    with open_masked(name, None) as remote, open_masked(tmp_path / "a.tif", None) as local:
        for key in [
            (0, 5, 7),
            (..., slice(None, None, -3), [700, 2]),
            (0, points, points),
            (slice(1), slice(0)),
        ]:
            xr.testing.assert_equal(remote[key].load(), local[key].load())


REFUSAL_INJECTION = """
    if path.suffix == ".msk" and Path("expiring").exists():
        Path("expired").touch()
    if Path("expired").exists() or Path(f"{path}.denied").exists():
        return Response(status=STATUS)
    if not path.is_file():"""


@pytest.mark.parametrize(
    ("form", "fault_name", "status", "absence_status"),
    [
        *[(form, "a.tif.msk.denied", 403, 404) for form in ("tiff", "opener", "vrt")],
        ("tiff", "expiring", 400, 404),
        ("tiff", "expiring", 403, 403),
        pytest.param(
            *("tiff", "a.tif.msk.denied", 403, 403),
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="the responses equal those for no mask"
            ),
        ),
    ],
)
def test_refused_mask_request_unmasks_no_value(tmp_path, form, fault_name, status, absence_status):
    """With expiring, the credentials expire between the requests for the raster and for its mask."""
    program = SERVER_PROGRAM.replace("\n    if not path.is_file():", REFUSAL_INJECTION)
    program = program.replace("STATUS", str(status)).replace("status=404", f"status={absence_status}")
    with start_server(program, tmp_path) as url:
        name = create_raster(tmp_path, url, "vrt" if form == "vrt" else "tiff")
        options = {"opener": pytest.importorskip("fsspec").filesystem("http")} if form == "opener" else {}
        (tmp_path / fault_name).touch()
        with (
            pytest.raises(OSError, match="cannot verify the mask"),
            rioxarray.open_rasterio(f"{url}/a.tif" if options else name, masked=True, **options) as opened,
        ):
            opened.chunk()[0, :8].count().item()


@pytest.mark.parametrize("chunks", [None, {"y": SIZE // 2}])
def test_rewrite_of_equal_size_between_two_first_reads_is_detected(tmp_path, server_url, chunks):
    with open_masked(create_raster(tmp_path, server_url, "tiff"), chunks) as opened:
        assert opened[0, :8].max().item() == 1
        write_masked_raster(tmp_path / "a.tif", 2)
        os.utime(tmp_path / "a.tif", (time.time() + 2,) * 2)  # Last-Modified has whole seconds.
        with pytest.raises(ro.SourceChangedError):
            opened[0, -8:].max().item()


@pytest.mark.parametrize(
    "is_opened_during_read",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="GDAL opens a VRT's sources"),
        ),
    ],
)
def test_verification_uses_no_dataset_of_another_thread(
    tmp_path, server_url, monkeypatch, is_opened_during_read
):
    """GDAL's datasets are not thread-safe, and that thread could close its dataset."""

    def read_other_raster():
        if is_opened_during_read:
            stack.enter_context(closing(rasterio.open(other_name)))
        else:
            other_vrt.read(1)

    def read_concurrently(*args):
        pool.submit(read_other_raster).result()
        return read_dataset(*args)

    def record_name(handle, name):
        names.append(name)
        return raster_masks.read_mask_state(handle, name)

    names, read_dataset = [], remote_rasters.RemoteRaster._read_dataset
    other_name = f"/vsicurl/{server_url}/b.tif"
    write_masked_raster(tmp_path / "b.tif")
    with ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        opened = stack.enter_context(open_masked(create_raster(tmp_path, server_url, "vrt"), None))
        other_vrt = stack.enter_context(rasterio.open(write_vrt(tmp_path / "b.vrt", other_name)))
        monkeypatch.setattr(remote_rasters.RemoteRaster, "_read_dataset", read_concurrently)
        monkeypatch.setattr(remote_rasters, "read_mask_state", record_name)
        assert_mask_survives_fault(opened, tmp_path / "a.tif.msk.outage")
    assert other_name not in names


def test_mask_below_a_remote_vrt_with_the_suffix_of_a_tiff_is_verified(tmp_path, server_url):
    write_masked_raster(tmp_path / "a.tif")
    write_vrt(tmp_path / "inner.tif", f"/vsicurl/{server_url}/a.tif")
    path = write_vrt(tmp_path / "a.vrt", f"/vsicurl/{server_url}/inner.tif", uses_mask=False)
    with open_masked(path, CHUNKS) as opened:
        assert_mask_survives_fault(opened, tmp_path / "a.tif.msk.outage")


@pytest.mark.parametrize("first_name", ["0.tif", "inner.tif", "inner.vrt"])
def test_mosaic_that_overflows_the_pool_is_verified_only_with_a_nested_vrt(
    tmp_path, server_url, monkeypatch, first_name
):
    """Each source is one row. The read omits the last, which does not exist."""
    write_masked_raster(tmp_path / "a.tif")
    for row in range(110):
        os.link(tmp_path / "a.tif", tmp_path / f"{row}.tif")
    if has_nested_vrt := first_name != "0.tif":
        write_vrt(tmp_path / first_name, f"/vsicurl/{server_url}/a.tif")
    else:
        monkeypatch.delattr(remote_rasters.RemoteRaster, "_read_with_source_masks")
    names = {0: first_name}
    sources = "".join(
        f"<SimpleSource><SourceFilename>/vsicurl/{server_url}/{names.get(row, f'{row}.tif')}</SourceFilename>"
        f'<SourceProperties RasterXSize="{SIZE}" RasterYSize="{SIZE}" DataType="Byte"/>'
        + "".join(f'<{name}Rect xOff="0" yOff="{row}" xSize="64" ySize="1"/>' for name in ("Src", "Dst"))
        + "</SimpleSource>"
        for row in [*range(110), SIZE * 2]
    )
    (path := tmp_path / "a.vrt").write_text(
        f'<VRTDataset rasterXSize="64" rasterYSize="{SIZE * 4}"><VRTRasterBand dataType="Byte" band="1">'
        f"<NoDataValue>0</NoDataValue>{sources}</VRTRasterBand></VRTDataset>"
    )
    with open_masked(path, None) as opened:
        (tmp_path / "a.tif.msk.outage").touch()
        with pytest.raises(OSError, match="mask") if has_nested_vrt else ExitStack():
            assert (opened[0, :110].values == 1).all()


@pytest.mark.parametrize("form", ["vrt", "streaming"])
@pytest.mark.parametrize("failure_count", [1, 2])
def test_brief_outage_unmasks_no_value_while_another_thread_opens_a_raster(
    tmp_path, server_url, monkeypatch, form, failure_count
):
    monkeypatch.setattr(remote_rasters, "watch_openings", lambda: lambda: True)
    name = create_raster(tmp_path, server_url, form)
    for request_index in range(4):
        with open_masked(name, None) as opened:
            fault_text = f"{request_index} {request_index + failure_count}"
            assert_mask_survives_fault(opened, tmp_path / "failing_requests.msk", fault_text)
