"""Changes of objects that no listing showed at the opening."""

from contextlib import nullcontext

import numpy as np
import pytest
import s3fs
import xarray as xr
import zarr

import reorder as ro
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.zarr_conflicts import PartlyWrittenFiles

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore::UserWarning")]


@pytest.mark.parametrize("chunk_count", [1, 1025])
def test_changed_object_behind_a_virtual_chunk_is_detected(url, options, tmp_path, chunk_count):
    icechunk, file_system = pytest.importorskip("icechunk"), s3fs.S3FileSystem(**options)
    settings = {"region": "us-east-1", "endpoint_url": options["endpoint_url"]}
    store = icechunk.s3_store(**settings, allow_http=True, force_path_style=True)
    config = icechunk.RepositoryConfig.default()
    config.set_virtual_chunk_container(icechunk.VirtualChunkContainer("s3://bucket/", store))
    keys = icechunk.s3_credentials(access_key_id=options["key"], secret_access_key=options["secret"])
    credentials = icechunk.containers_credentials({"s3://bucket/": keys})
    repository = icechunk.Repository.create(
        icechunk.local_filesystem_storage(str(tmp_path)), config, credentials
    )
    session = repository.writable_session("main")
    zarr.create_array(
        session.store, name="t", shape=(4 * chunk_count,), chunks=(4,), dtype="f8", compressors=None
    )
    session.store.set_virtual_ref("t/c/0", url, offset=0, length=32)
    session.commit("Add a reference")
    file_system.pipe(url, np.ones(4).tobytes())
    array = ro.from_zarr(repository.readonly_session("main").store, "t")
    assert array.sum().item() == 4
    file_system.pipe(url, np.zeros(4).tobytes())
    with pytest.raises(ro.SourceChangedError):
        array.compute()


def test_large_archive_that_is_chunked_later_sees_only_its_own_updates(url, options):
    layout = {"shape": (30_000,), "chunks": (1,), "dtype": float, "dimension_names": ["x"]}
    stored = zarr.create_array(url, name="t", storage_options=options, **layout)
    stored[:2] = 1
    opened = xr.open_zarr(url, chunks=None, consolidated=False, storage_options=options)
    assert opened.t[:1].chunk().sum().item() == 1
    stored[0] = 2
    assert opened.t[1:3].chunk().sum().item() == 1
    with pytest.raises(ro.SourceChangedError, match="c/0 was modified"):
        opened.t[:1].chunk().sum().item()
    xr.Dataset({"t": ("x", [5.0])}).to_zarr(url, region={"x": slice(9, 10)}, storage_options=options)
    assert opened.t[9:10].chunk().sum().item() == 5


def test_changed_object_is_detected_without_a_listing(url, options, monkeypatch):
    async def refuse_listing(client, prefix):
        raise PermissionError

    stored = zarr.create_array(url, data=np.ones(4), chunks=(2,), storage_options=options)
    monkeypatch.setattr(S3Client, "list_objects", refuse_listing)
    array = ro.from_zarr(url, storage_options=options)
    assert array.sum().item() == 4
    stored[2:] = 2
    with pytest.raises(ro.SourceChangedError, match="c/1 was modified"):
        array.compute()


@pytest.mark.parametrize("has_conflict", [False, True])
def test_partly_written_chunk_is_compared_without_a_listing(url, options, monkeypatch, has_conflict):
    async def refuse_listing(client, prefix):
        if prefix == "t":
            raise PermissionError
        return await list_objects(client, prefix)

    def write_and_check(files):
        if has_conflict:
            stored[3] = 7
        check_unchanged(files)

    xr.Dataset({"t": ("x", np.ones(8))}).to_zarr(
        url, encoding={"t": {"chunks": (4,)}}, storage_options=options
    )
    stored = zarr.open_array(url, path="t", storage_options=options)
    list_objects, check_unchanged = S3Client.list_objects, PartlyWrittenFiles.check_unchanged
    monkeypatch.setattr(S3Client, "list_objects", refuse_listing)
    monkeypatch.setattr(PartlyWrittenFiles, "check_unchanged", write_and_check)
    opened, update = xr.open_zarr(url, storage_options=options), xr.Dataset({"t": ("x", ro.full(2, 5.0))})
    with pytest.raises(FileExistsError) if has_conflict else nullcontext():
        update.to_zarr(url, region={"x": slice(1, 3)}, storage_options=options)
    assert stored[:4].tolist() == ([1, 1, 1, 7] if has_conflict else [1, 5, 5, 1])
    assert opened.t.values.tolist() == [1] * 8
