"""Writes to an object store, and their checks."""

import numpy as np
import pytest
import s3fs
import xarray as xr
import zarr

import reorder as ro
from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files import zarr_transaction
from reorder.files.object_store.event_loop import wait_for
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.object_store.writers import PART_BYTES
from tests.integration.stores.s3_requests import (
    SECRET,
    VALUES,
    list_uploads,
    make_store_client,
    read_objects,
)
from tests.support import wait_until

pytestmark = pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")


def test_failed_append_changes_nothing_and_readers_survive_the_retry(tmp_path, url, options):
    dataset = xr.Dataset({"t": (("time", "x"), VALUES)})
    dataset.isel(time=slice(5)).chunk(time=2).to_zarr(url, storage_options=options)
    dataset.isel(time=slice(5, 8)).to_zarr(tmp_path, encoding={"t": {"chunks": (1, 6)}})
    (tmp_path / "t/c/2/0").write_bytes(b"garbage")
    opened, before = xr.open_zarr(url, storage_options=options), read_objects(url, options)
    with pytest.raises(CorruptSourceError):
        xr.open_zarr(tmp_path).to_zarr(url, append_dim="time", storage_options=options)
    assert read_objects(url, options) == before
    dataset.isel(time=slice(5, 8)).chunk().to_zarr(url, append_dim="time", storage_options=options)
    np.testing.assert_array_equal(opened.t, VALUES[:5])
    np.testing.assert_array_equal(xr.open_zarr(url, storage_options=options).t, VALUES)


def test_obstore_store_is_written_and_checked(url, options):
    obstore = pytest.importorskip("obstore.store")
    backend = obstore.from_url(
        url,
        endpoint=options["endpoint_url"],
        access_key_id="dummy",
        secret_access_key=SECRET,
        client_options={"allow_http": True},
    )
    store = zarr.storage.ObjectStore(backend)
    ro.to_zarr(ro.asarray(VALUES, chunks=(4, 6)), store)
    array = ro.from_zarr(store)
    ro.to_zarr(array + 1, url, overwrite=True, storage_options=options)
    np.testing.assert_array_equal(array.compute(), VALUES)
    array = ro.from_zarr(store)
    assert array.sum().item() == (VALUES + 1).sum()
    assert SECRET.encode() not in array.get_expression().source.public_payload.data
    zarr.open_array(store)[0] = 5
    with pytest.raises(SourceChangedError):
        array.sum()


def test_small_chunks_share_an_object(url, options):
    ro.to_zarr(ro.asarray(VALUES, chunks=(3, 2)), url, storage_options=options)
    assert len(read_objects(url, options)) == 2
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), VALUES)
    np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options)[2:, 3], VALUES[2:, 3])


def test_store_that_appears_during_its_creation_is_kept(url, options, monkeypatch):
    run_staging_tasks = zarr_transaction.run_staging_tasks

    def run_and_create(*args):
        zarr.create_array(url, data=VALUES, storage_options=options)
        return run_staging_tasks(*args)

    monkeypatch.setattr(zarr_transaction, "run_staging_tasks", run_and_create)
    with pytest.raises(FileExistsError, match="another writer"):
        ro.to_zarr(ro.asarray(-VALUES), url, storage_options=options)
    assert len(read_objects(url, options)) == 2
    np.testing.assert_array_equal(ro.from_zarr(url, storage_options=options).compute(), VALUES)


def test_chunks_are_not_copied_and_a_failed_write_leaves_no_upload(tmp_path, url, options, monkeypatch):
    copied_keys, copy_object = [], S3Client.copy_object

    async def record_copy(client, source_key, destination_key):
        copied_keys.append(destination_key)
        await copy_object(client, source_key, destination_key)

    monkeypatch.setattr(S3Client, "copy_object", record_copy)
    xr.Dataset({"t": (("time", "x"), VALUES)}).chunk(time=2).to_zarr(url, storage_options=options)
    assert "t/zarr.json" in copied_keys
    assert not [key for key in copied_keys if key.startswith("t/c/")]
    monkeypatch.setattr(zarr_transaction.ZarrTransaction, "_check_conflicts", lambda transaction: 1 / 0)
    before = read_objects(url, options)
    with pytest.raises(ZeroDivisionError):
        xr.open_zarr(url, storage_options=options).to_zarr(url, append_dim="time", storage_options=options)
    assert (read_objects(url, options), list_uploads(url, options)) == (before, [])


@pytest.mark.long_except("upload")
@pytest.mark.parametrize("lost_object", ["upload", "chunk", "metadata", "report"])
def test_update_that_is_not_wholly_staged_is_discarded(url, options, monkeypatch, lost_object):
    if lost_object != "upload":
        zarr.create_array(url, data=VALUES, chunks=(2, 6), storage_options=options)
    file_system, before = s3fs.S3FileSystem(**options, use_listings_cache=False), read_objects(url, options)
    run_staging_tasks = zarr_transaction.run_staging_tasks

    def run_and_remove(*args):
        results = run_staging_tasks(*args)
        if lost_object == "upload":
            upload = list_uploads(url, options)[0]
            file_system.call_s3(
                "abort_multipart_upload", Bucket="bucket", Key=upload["Key"], UploadId=upload["UploadId"]
            )
        elif lost_object == "report":
            del results[-2:]
        else:
            pattern = f"{url}/.reorder-staging/*/staged/{'c/0/0' if lost_object == 'chunk' else 'zarr.json'}"
            file_system.rm(wait_until(lambda: file_system.glob(pattern)))
        return results

    monkeypatch.setattr(zarr_transaction, "run_staging_tasks", run_and_remove)
    with pytest.raises(OSError, match="discarded"):
        ro.to_zarr(ro.asarray(-VALUES, chunks=(4, 6)), url, overwrite=True, storage_options=options)
    assert read_objects(url, options) == before


def test_service_without_conditional_writes_is_refused_before_any_task(client, url, options, monkeypatch):
    monkeypatch.setattr("reorder.files.object_store.staging._checked_services", [])
    monkeypatch.setattr(S3Client, "create_object", S3Client.write_object)
    monkeypatch.setattr(zarr_transaction, "run_staging_tasks", None)
    with pytest.raises(NotImplementedError, match="If-None-Match"):
        ro.to_zarr(ro.asarray(VALUES), url, storage_options=options)
    assert not read_objects(url, options)


def test_array_in_a_local_obstore_is_replaced_with_one_of_lower_rank(tmp_path):
    store = zarr.storage.ObjectStore(pytest.importorskip("obstore.store").LocalStore(tmp_path))
    for values in (VALUES, VALUES[0]):
        ro.to_zarr(ro.asarray(values, chunks=2), store, overwrite=True)
        np.testing.assert_array_equal(zarr.open_array(store)[:], values)


def test_large_chunk_is_uploaded_in_concurrent_parts(url, options):
    values = np.random.default_rng(0).integers(0, 256, (2, PART_BYTES // 2 + 999), np.uint8)
    ro.to_zarr(ro.asarray(values, chunks=-1), url, storage_options=options)
    np.testing.assert_array_equal(zarr.open_array(url, storage_options=options)[:], values)
    assert wait_for(make_store_client(url, options).read_version("c/0/0")).endswith("-2")


def test_write_with_a_checksum_algorithm_uses_no_multipart_upload(url, options, monkeypatch):
    """S3 and MinIO would refuse its completion after the commit. moto does not."""
    monkeypatch.delattr(S3Client, "complete_upload")
    checksum_options = options | {"s3_additional_kwargs": {"ChecksumAlgorithm": "SHA256"}}
    ro.to_zarr(ro.asarray(-VALUES, chunks=(4, 6)), url, overwrite=True, storage_options=checksum_options)
    np.testing.assert_array_equal(zarr.open_array(url, mode="r", storage_options=options), -VALUES)
