"""The README's known issues of object stores."""

import numpy as np
import pytest
import s3fs
import zarr

import reorder as ro
from tests.integration.stores.s3_requests import UPLOAD_REQUEST, list_uploads, request_hooks

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the task knows the id of a new upload")
def test_uploads_of_a_killed_node_are_aborted(url, options):
    with (
        ro.LocalCluster(1, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address),
    ):
        request_hooks[UPLOAD_REQUEST] = lambda: (cluster.kill_node(0), cluster.add_node())
        ro.to_zarr(ro.ones((3, 200_000), chunks=(1, -1)), url, storage_options=options)
    assert not list_uploads(url, options)


def test_published_reference_uses_the_credentials_of_a_later_client(
    client, cluster, url, options, monkeypatch
):
    zarr.create_array(url, shape=(1 << 32,), chunks=(1 << 20,), dtype="u1", storage_options=options)[0] = 1
    client.publish("archive", ro.from_zarr(url, storage_options=options))
    client.close()
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", options["key"])
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", options["secret"])
    with ro.connect(cluster.address) as later_client:
        try:
            assert later_client.get_published("archive")[0].item() == 1
        finally:
            later_client.unpublish("archive")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only Icechunk can reach the object")
def test_changed_object_behind_a_virtual_chunk_is_detected(url, options, tmp_path):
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
    zarr.create_array(session.store, name="t", shape=(4,), dtype="f8", compressors=None)
    session.store.set_virtual_ref("t/c/0", url, offset=0, length=32)
    session.commit("Add a reference")
    file_system.pipe(url, np.ones(4).tobytes())
    array = ro.from_zarr(repository.readonly_session("main").store, "t")
    assert array.sum().item() == 4
    file_system.pipe(url, np.zeros(4).tobytes())
    with pytest.raises(OSError):
        array.compute()
