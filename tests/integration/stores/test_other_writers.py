"""A write to an object store, or its recovery, keeps what another writer has stored."""

import threading

import pytest
import s3fs
import xarray as xr
import zarr

from reorder.files.object_store import clients, publication, staging
from reorder.files.object_store.fsspec_clients import S3Client
from tests.concurrent_writes import append_concurrently, check_replacement_keeps_other_write, make_dataset
from tests.integration.stores.s3_requests import intercept_completions

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")]


@pytest.fixture
def targets(url, options):
    """Two names of one group."""
    root_target = {"store": url, "group": "daily", "storage_options": options}
    make_dataset(2, rain=0).to_zarr(**root_target, consolidated=False)
    return [root_target, {"store": f"{url}/daily", "storage_options": options}]


def open_stored(url, options):
    return zarr.open_array(url, path="daily/rain", storage_options=options)


def refuse_request(*args):
    raise PermissionError


def abandon_update(target, monkeypatch):
    def write_and_exit():
        with pytest.raises(PermissionError):
            make_dataset(2, rain=1).chunk().to_zarr(**target, mode="r+", consolidated=False)

    with monkeypatch.context() as patch:
        intercept_completions(patch, refuse_request)
        patch.setattr(staging.ObjectStagingArea, "close", lambda area: None)
        (thread := threading.Thread(target=write_and_exit)).start()
        thread.join()


@pytest.mark.parametrize("step", [1, -1])
def test_writers_of_the_root_and_of_a_group_exclude_each_other(url, options, targets, monkeypatch, step):
    assert isinstance(append_concurrently(monkeypatch, publication, *targets[::step]), FileExistsError)
    assert open_stored(url, options)[:].tolist() == [0, 0, 1, 1]


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.usefixtures("completion_path")
def test_interrupted_plan_precedes_a_write_by_another_url(url, options, targets, monkeypatch, step):
    first_target, second_target = targets[::step]
    abandon_update(first_target, monkeypatch)
    make_dataset(2, rain=2).chunk().to_zarr(**second_target, mode="r+", consolidated=False)
    assert xr.open_zarr(**first_target, consolidated=False).rain.values.tolist() == [2, 2]


@pytest.mark.parametrize("has_uploads", [True, False])
def test_replacement_keeps_the_append_of_another_tool(url, options, monkeypatch, has_uploads):
    monkeypatch.setattr(S3Client, "has_uploads", has_uploads)
    check_replacement_keeps_other_write(monkeypatch, {"store": url, "storage_options": options}, 2, True)


@pytest.mark.usefixtures("completion_path")
def test_recovery_keeps_the_write_of_another_tool(url, options, targets, monkeypatch):
    abandon_update(targets[0], monkeypatch)
    open_stored(url, options)[:] = 2
    with pytest.raises(OSError, match="another program has changed daily/rain/c/0"):
        xr.open_zarr(**targets[0], consolidated=False)
    s3fs.S3FileSystem(**options).rm(f"{url}/.reorder-staging", recursive=True)
    assert xr.open_zarr(**targets[0], consolidated=False).rain.values.tolist() == [2, 2]


@pytest.mark.usefixtures("completion_path")
def test_error_after_the_commit_keeps_its_note_if_the_cleanup_fails(targets, monkeypatch):
    async def refuse_read(*args):
        raise PermissionError

    def expire_credentials(path):
        monkeypatch.setattr(S3Client, "read_with_version", refuse_read)
        raise PermissionError

    intercept_completions(monkeypatch, expire_credentials)
    with pytest.raises(PermissionError, match="may have committed"):
        make_dataset(2, rain=1).chunk().to_zarr(**targets[0], append_dim="time", consolidated=False)


@pytest.mark.parametrize(("type_name", "scheme"), [("AzureStore", "abfs"), ("GCSStore", "gs")])
def test_obstore_names_an_object_as_fsspec_does(type_name, scheme):
    store_type = getattr(pytest.importorskip("obstore.store"), type_name)
    account = {"account_name": "account"} if scheme == "abfs" else {}
    store = zarr.storage.ObjectStore(store_type("bucket", prefix="a.zarr", skip_signature=True, **account))
    assert clients.make_client(store).get_url("rain") == f"{scheme}://bucket/a.zarr/rain"


@pytest.mark.timeout(100)
def test_store_is_created_through_a_cache_and_its_update_is_refused(url, options, tmp_path):
    cache_options = {"s3": options, "simplecache": {"cache_storage": str(tmp_path)}}
    target = {"store": f"simplecache::{url}", "group": "daily", "storage_options": cache_options}
    make_dataset(1, rain=1).chunk().to_zarr(**target)
    with pytest.raises(ValueError, match="without the cache"):
        make_dataset(1, rain=2).chunk().to_zarr(**target, append_dim="time")
    assert open_stored(url, options)[:].tolist() == [1]
