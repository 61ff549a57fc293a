"""A changed object, an incomplete listing or a failed request gives an error and no wrong value."""

import functools
import http.server
import itertools
import pickle
import shutil
import threading
from contextlib import suppress

import numpy as np
import pytest
import s3fs
import xarray as xr
import zarr

import reorder as ro
from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files.object_store import snapshots
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.zarr_opening import make_source
from tests.integration.stores.s3_requests import SECRET, VALUES, read_objects

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")


@pytest.mark.long_except("modified")
@pytest.mark.parametrize("change", ["modified", "removed"])
def test_changed_object_is_named(url, options, change):
    stored = zarr.create_array(url, data=VALUES, chunks=(4, 6), storage_options=options)
    array = ro.from_zarr(url, storage_options=options)
    stored[4:] = 0 if change == "removed" else 7
    assert array[:4].sum().item() == VALUES[:4].sum()
    with pytest.raises(SourceChangedError, match=f"{url}/c/1/0 was {change}"):
        array.sum()


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_change_of_each_file_is_detected_with_versions_by_position(url, options, monkeypatch, zarr_format):
    monkeypatch.setattr(snapshots, "MIN_GRID_OBJECT_COUNT", 1)
    stored = zarr.create_array(
        url, data=VALUES, chunks=(4, 2), zarr_format=zarr_format, storage_options=options
    )
    stored[4:, 2:] = 0
    source, expected = pickle.loads(pickle.dumps(make_source(stored))), stored[:]
    assert source.snapshot.grid_versions.shape == (2, 3) and source.snapshot.versions.shape[1] <= 2
    stored[:4, 2:4], stored[4:, :2], stored[4:, 4:] = 7, 0, 7
    for row, column, change in [(0, 2, "modified"), (4, 0, "removed"), (4, 4, "created")]:
        with pytest.raises(SourceChangedError, match=f"{row // 4}.{column // 2} was {change}"):
            source[row : row + 4, column : column + 2]
    for key in (np.s_[:4, :2], np.s_[:4, 4:], np.s_[4:, 2:4]):
        np.testing.assert_array_equal(source[key], expected[key])
    source.snapshot.read_files([(source.layout.key_format.format(2, 0), (files := []).append)])
    assert files == [None]


@pytest.mark.long
def test_cached_listing_does_not_hide_a_store(url, options):
    store = zarr.storage.FsspecStore.from_url(url, storage_options={**options, "use_listings_cache": True})
    dataset = xr.Dataset({"t": (("time", "x"), VALUES)}).chunk()
    for group in ("a", "b"):
        dataset.to_zarr(store, group=group, mode="a", consolidated=False)
        assert group in xr.open_datatree(store, engine="zarr", consolidated=False)
        assert group in xr.open_datatree(url, engine="zarr", storage_options=options, consolidated=False)
    np.testing.assert_array_equal(
        xr.open_zarr(url, group="a", storage_options=options, consolidated=False).t, VALUES
    )


def test_changed_netcdf_object_is_named(url, options):
    pytest.importorskip("h5netcdf")
    file_system, dataset = s3fs.S3FileSystem(**options), xr.Dataset({"t": (("time", "x"), VALUES)})
    file_system.pipe(url, bytes(dataset.to_netcdf(engine="h5netcdf")))
    opened = xr.open_dataset(url, engine="h5netcdf", chunks={"time": 4}, storage_options=options)
    assert opened.t.sum().item() == VALUES.sum()
    assert SECRET.encode() not in opened.t.data.get_expression().source.public_payload.data
    file_system.pipe(url, bytes((-dataset).to_netcdf(engine="h5netcdf")))
    with pytest.raises(SourceChangedError, match=url):
        opened.t.sum().item()


@pytest.mark.long
def test_changes_are_detected_without_a_listing(tmp_path):
    stored = zarr.create_array(tmp_path, shape=(12, 6), dtype=float, chunks=(4, 6))
    stored[:8] = VALUES
    handler = functools.partial(http.server.SimpleHTTPRequestHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        array = ro.from_zarr(f"http://127.0.0.1:{server.server_port}")
        assert array.sum().item() == VALUES.sum()
        stored[4] = 1
        with pytest.raises(SourceChangedError, match="c/1/0 was modified"):
            array.sum()
        shutil.rmtree(tmp_path)
        with pytest.raises(SourceChangedError, match=r"zarr\.json was removed"):
            array[:4].sum()
        server.shutdown()


def test_zip_store_is_written_read_and_checked(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)

    def write_archive(values):
        xr.Dataset({"t": (("time", "x"), values)}).chunk(time=3).to_zarr(
            store := zarr.storage.ZipStore("a.zip", mode="w")
        )
        store.close()

    write_archive(VALUES)
    opened = xr.open_zarr(zarr.storage.ZipStore("a.zip"))
    np.testing.assert_array_equal(opened.t, VALUES)
    write_archive(-VALUES[:7])
    with pytest.raises(SourceChangedError, match=r"a\.zip"):
        opened.t.sum().item()


@pytest.mark.long_except("c/1/0")
@pytest.mark.parametrize("omitted_name", ["zarr.json", "c/1/0"])
def test_incomplete_listing_gives_no_fill_values(url, options, monkeypatch, omitted_name):
    zarr.create_array(url, data=VALUES, chunks=(4, 6), storage_options=options)
    list_objects = S3Client.list_objects

    async def list_some_objects(client, prefix):
        objects = await list_objects(client, prefix)
        return (
            {}
            if omitted_name == "zarr.json" and not prefix
            else {name: info for name, info in objects.items() if name != omitted_name}
        )

    monkeypatch.setattr(S3Client, "list_objects", list_some_objects)
    array = ro.from_zarr(url, storage_options=options)
    if omitted_name == "c/1/0":
        with pytest.raises(SourceChangedError, match="missing from the listing"):
            array.compute()
        return
    np.testing.assert_array_equal(array.compute(), VALUES)
    with pytest.raises(OSError, match=r"omits zarr\.json"):
        ro.to_zarr(ro.zeros(3), url, overwrite=True, storage_options=options)


def omit_from_listings(monkeypatch, key, is_omitted=lambda: True):
    """SeaweedFS 4.18 ends the listing of a directory early if deletions have left empty subdirectories."""
    list_objects = S3Client.list_objects

    async def list_some_objects(client, prefix):
        objects = await list_objects(client, prefix)
        return {name: info for name, info in objects.items() if not name.startswith(key) or not is_omitted()}

    monkeypatch.setattr(S3Client, "list_objects", list_some_objects)


@pytest.mark.parametrize("is_template", [False, True])
def test_overwrite_removes_a_chunk_that_the_listing_omits(url, options, monkeypatch, is_template):
    dataset = xr.Dataset({"t": (("time", "x"), VALUES)}).chunk(time=4)
    dataset.to_zarr(url, storage_options=options)
    omit_from_listings(monkeypatch, "t/c/1/0")
    (dataset * np.nan).to_zarr(url, mode="w", compute=not is_template, storage_options=options)
    np.testing.assert_array_equal(zarr.open_array(url, path="t", storage_options=options)[...], np.nan)


@pytest.mark.parametrize(
    ("prefix", "zarr_format", "consolidated"),
    [
        ("u/c/", 3, False),
        ("u/", 3, True),
        ("u/", 2, True),
        pytest.param(
            "u/",
            3,
            False,
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a listing names it"),
        ),
    ],
)
def test_overwrite_removes_a_variable_that_the_listing_omits(
    url, options, monkeypatch, prefix, zarr_format, consolidated
):
    target = {"store": url, "storage_options": options, "consolidated": consolidated}
    xr.Dataset({"t": ("x", [1.0]), "u": ("x", [2.0])}).to_zarr(**target, zarr_format=zarr_format)
    omit_from_listings(monkeypatch, prefix)
    xr.Dataset({"t": ("x", [3.0])}).to_zarr(**target, mode="w", zarr_format=zarr_format)
    assert not read_objects(f"{url}/u", options)


@pytest.mark.filterwarnings("ignore::zarr.errors.UnstableSpecificationWarning")
@pytest.mark.parametrize("zarr_format", [2, 3])
def test_store_with_strings_is_overwritten(url, options, zarr_format):
    for name in ("Oslo", "Lima"):
        dataset = xr.Dataset({"station": ("x", np.array([name], object))})
        dataset.to_zarr(url, mode="w", zarr_format=zarr_format, storage_options=options)
    assert zarr.open_array(url, path="station", storage_options=options)[:].tolist() == ["Lima"]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the array has too many absent keys")
def test_overwrite_removes_an_unlisted_chunk_of_a_sparse_array(url, options, monkeypatch):
    zarr.create_array(url, shape=(20_000,), chunks=(1,), dtype=float, storage_options=options)[1] = 7
    omit_from_listings(monkeypatch, "c/1")
    ro.to_zarr(ro.asarray([1.0, np.nan], chunks=1), url, overwrite=True, storage_options=options)
    assert not read_objects(f"{url}/c/1", options)


def test_deletions_of_an_overwritten_template_are_bounded_over_all_arrays(url, options, monkeypatch):
    async def record_deletions(client, versions):
        deleted_keys.extend(versions)
        await delete_versions(client, {key: version for key, version in versions.items() if version})

    group, deleted_keys = zarr.create_group(url, storage_options=options), []
    for name in "abc":
        group.create_array(name, shape=(10_000,), chunks=(1,), dtype=float)
    delete_versions = S3Client.delete_versions
    monkeypatch.setattr(S3Client, "delete_versions", record_deletions)
    xr.Dataset({"t": ("x", [1.0])}).to_zarr(url, mode="w", storage_options=options)
    assert 10_000 < len(deleted_keys) < 20_000


@pytest.mark.parametrize(
    "is_first",
    [
        False,
        pytest.param(
            True, marks=pytest.mark.xfail(strict=True, raises=FileExistsError, reason="the object looks new")
        ),
    ],
)
def test_overwrite_succeeds_if_only_one_listing_omits_a_chunk(url, options, monkeypatch, is_first):
    ro.to_zarr(ro.asarray(VALUES, chunks=(4, 6)), url, storage_options=options)
    listing_indices = itertools.count()
    omit_from_listings(monkeypatch, "c/1/0", lambda: (next(listing_indices) == 0) == is_first)
    ro.to_zarr(ro.asarray(-VALUES[:4]), url, overwrite=True, storage_options=options)
    assert sorted(read_objects(url, options)) == [f"{url[5:]}/c/0/0", f"{url[5:]}/zarr.json"]


def test_error_of_the_service_is_not_corruption(tmp_path):
    class OverloadedHandler(http.server.SimpleHTTPRequestHandler):
        def do_GET(self):
            return self.send_error(400) if self.path.endswith("/c/1/0") else super().do_GET()

    zarr.create_array(tmp_path, data=VALUES, chunks=(4, 6))
    handler = functools.partial(OverloadedHandler, directory=tmp_path)
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        with pytest.raises(OSError, match="400") as caught:
            ro.from_zarr(f"http://127.0.0.1:{server.server_port}").compute()
        server.shutdown()
    assert not isinstance(caught.value, CorruptSourceError | SourceChangedError)


@pytest.mark.long
def test_dataset_without_chunks_keeps_its_values_in_every_chunking(url, options):
    def write_values(values):
        zarr.open_array(url, path="t", mode="r+", storage_options=options)[:] = values

    xr.Dataset({"t": (("time", "x"), VALUES + 1)}).chunk(time=4).to_zarr(url, storage_options=options)
    opened = xr.open_dataset(url, engine="zarr", storage_options=options)
    chunked = opened.t.chunk(time=4)
    for _ in range(3):  # A repeated launch may be cached.
        assert (chunked * 2).sum().item() == 2 * (VALUES + 1).sum()
    write_values(VALUES + 2)
    for variable in (chunked, opened.t.chunk(time=6)):
        with suppress(SourceChangedError):
            assert (variable * 2).sum().item() == 2 * (VALUES + 1).sum()
    reopened = xr.open_dataset(url, engine="zarr", storage_options=options).t.chunk(time=4)
    assert (reopened * 2).sum().item() == 2 * (VALUES + 2).sum()
