"""Values and requests that the tests of stores share."""

import asyncio

import numpy as np
import pytest
import zarr

from reorder.files.object_store import clients
from reorder.files.object_store.fsspec_clients import S3Client
from reorder.files.object_store.s3_transfers import S3Transfers, TransferError
from reorder.files.zarr_keys import is_metadata_key

s3fs = pytest.importorskip("s3fs")

SECRET = "dummy-secret-key"
VALUES = np.arange(1.0, 49).reshape(8, 6)


request_hooks = {}
"""By method and the end of the path and query. The server removes a hook and calls it before that request."""

UPLOAD_REQUEST = ("POST", "store.zarr/c/2/0?uploads")
COMPLETION_REQUEST = ("POST", "store.zarr/c/2/0?uploadId")
STAGING_REQUEST = ("PUT", "staged/c/2/0")
COPY_REQUEST = ("PUT", "store.zarr/c/2/0")
"""The last two take the place of the first two for a chunk that replaces an object."""


def intercept_completions(monkeypatch, hook):
    """Call hook with the path before each completion or copy of a chunk. It may block, or raise OSError."""
    copy_object = S3Client.copy_object
    complete_in_loop, complete_in_thread = S3Client.complete_upload, S3Transfers.complete_upload

    async def intercept_in_loop(client, key, upload):
        await asyncio.to_thread(hook, client._get_path(key))
        await complete_in_loop(client, key, upload)

    def intercept_in_thread(transfers, path, upload):
        try:
            hook(path)
        except OSError as error:
            raise TransferError from error
        complete_in_thread(transfers, path, upload)

    async def intercept_copy(client, source_key, key):
        if "/staged/" in source_key and not is_metadata_key(key):
            await asyncio.to_thread(hook, client._get_path(key))
        await copy_object(client, source_key, key)

    monkeypatch.setattr(S3Client, "copy_object", intercept_copy)
    monkeypatch.setattr(S3Client, "complete_upload", intercept_in_loop)
    monkeypatch.setattr(S3Transfers, "complete_upload", intercept_in_thread)


def read_objects(url, options):
    file_system = s3fs.S3FileSystem(**options, use_listings_cache=False)
    return {path: file_system.cat(path) for path in file_system.find(url)}


def make_store_client(url, options):
    return clients.make_client(zarr.storage.FsspecStore.from_url(url, storage_options=options))


def list_uploads(url, options):
    prefix = url.removeprefix("s3://bucket/")
    page = s3fs.S3FileSystem(**options).call_s3("list_multipart_uploads", Bucket="bucket", Prefix=prefix)
    return page.get("Uploads", [])
