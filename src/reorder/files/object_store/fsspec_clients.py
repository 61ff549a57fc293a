"""The clients of stores on an fsspec file system."""

import errno
from collections.abc import Collection
from email.utils import parsedate_to_datetime
from functools import lru_cache
from typing import Any

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, SuffixByteRequest
from zarr.storage import FsspecStore

from reorder.files.locations import get_protocols, join_key
from reorder.files.object_store.event_loop import MAX_CONCURRENT_COPIES, run_concurrently
from reorder.files.object_store.store_client import ObjectInfo, StoreClient, make_object_info
from reorder.primitives.public_pickles import remove_credentials

_MAX_S3_DELETE_COUNT = 1000


class FsspecClient(StoreClient):
    store: FsspecStore

    def get_url(self, key: str = "") -> str:
        path = self.store.path.rstrip("/")
        return join_key(
            remove_credentials(path if "://" in path else f"{get_protocols(self.store)[0]}://{path}"), key
        )

    @property
    def is_readable_by_tasks(self) -> bool:
        options = getattr(self.store.fs, "sync_fs", self.store.fs).storage_options
        protocols = set(get_protocols(self.store))
        while options:
            protocols.add(options.get("target_protocol"))
            options = options.get("target_options")
        return "memory" not in protocols

    @property
    def is_writable_by_tasks(self) -> bool:  # type: ignore[override]
        # A synchronous file system in a wrapper, such as an archive or a cache, has state in its process.
        return not hasattr(self.store.fs, "sync_fs")

    def invalidate_cache(self) -> None:
        # fsspec keeps one instance, with its own listings, for each thread and set of options.
        for file_system in [self.store.fs, *type(self.store.fs)._cache.values()]:
            file_system.invalidate_cache()

    def _get_path(self, key: str) -> str:
        return join_key(self.store.path.rstrip("/"), key)

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        if "http" in get_protocols(self.store):
            raise NotImplementedError("an HTTP server has no listing")
        self.invalidate_cache()
        root = self._get_path(prefix)
        entries = await self.store.fs._find(root, detail=True)
        return {
            path.removeprefix(root + "/"): make_object_info(fields)
            for path, fields in entries.items()
            if path.startswith(root + "/") and not path.endswith("/")
        }

    async def read_version(self, key: str) -> str:
        self.invalidate_cache()
        return make_object_info(await self.store.fs._info(self._get_path(key))).version

    async def read_modification_time(self, key: str) -> float | None:
        self.invalidate_cache()
        fields = await self.store.fs._info(self._get_path(key))
        time = fields.get("LastModified") or fields.get("Last-Modified")
        return time and (parsedate_to_datetime(time) if isinstance(time, str) else time).timestamp()

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        await self.store.fs._cp_file(self._get_path(source_key), self._get_path(destination_key))

    async def create_object(self, key: str, data: bytes) -> None:
        await self.store.fs._pipe_file(self._get_path(key), data, mode="create")


class S3Client(FsspecClient):
    """Makes one request per operation. s3fs precedes each read and copy with a HEAD request."""

    async def read_with_version(
        self, key: str, byte_range: ByteRequest | None
    ) -> tuple[bytes | None, str | None]:
        file_system = _widen_connection_pool(self.store.fs)
        bucket, path, _ = file_system.split_path(self._get_path(key))
        options = {**file_system.req_kw, **_get_range_option(byte_range)}
        try:
            response = await file_system._call_s3("get_object", Bucket=bucket, Key=path, **options)
        except FileNotFoundError:
            return None, None
        try:
            return await response["Body"].read(), make_object_info(response).version
        except Exception:
            # s3fs knows after which errors a broken transfer is to be retried.
            return await super().read_object(key, byte_range), None
        finally:
            response["Body"].close()

    async def read_object(self, key: str, byte_range: ByteRequest | None = None) -> bytes | None:
        return (await self.read_with_version(key, byte_range))[0]

    async def write_object(self, key: str, data: bytes) -> None:
        await _widen_connection_pool(self.store.fs)._pipe_file(self._get_path(key), data)

    async def delete_objects(self, keys: Collection[str]) -> None:
        bucket = self.store.fs.split_path(self.store.path)[0]
        objects = [{"Key": self.store.fs.split_path(self._get_path(key))[1]} for key in keys]

        async def delete_batch(start: int) -> None:
            batch = {"Objects": objects[start : start + _MAX_S3_DELETE_COUNT], "Quiet": True}
            response = await self.store.fs._call_s3("delete_objects", Bucket=bucket, Delete=batch)
            for error in response.get("Errors", ()):
                raise OSError(f"cannot delete s3://{bucket}/{error['Key']}: {error['Message']}")

        await run_concurrently(delete_batch, range(0, len(objects), _MAX_S3_DELETE_COUNT), limit=4)

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        bucket, root, _ = self.store.fs.split_path(self._get_path(prefix))
        file_system, root = _widen_connection_pool(self.store.fs), root and root + "/"
        objects, options = {}, {"Bucket": bucket, "Prefix": root, **file_system.req_kw}
        while True:
            page = await file_system._call_s3("list_objects_v2", **options)
            for item in page.get("Contents", ()):
                if not item["Key"].endswith("/"):
                    objects[item["Key"].removeprefix(root)] = make_object_info(item)
            if not page.get("IsTruncated"):
                return objects
            options["ContinuationToken"] = page["NextContinuationToken"]

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        paths = self._get_path(source_key), self._get_path(destination_key)
        try:
            await _widen_connection_pool(self.store.fs)._copy_basic(*paths)
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            # One request copies at most 5 GiB.
            await super().copy_object(source_key, destination_key)


@lru_cache(maxsize=8)
def _widen_connection_pool(file_system: Any) -> Any:
    """Return a file system with the same options. The default pool has 10 connections."""
    config = {"max_pool_connections": MAX_CONCURRENT_COPIES, **file_system.config_kwargs}
    options = {**file_system.storage_options, "config_kwargs": config, "use_listings_cache": False}
    return type(file_system)(*file_system.storage_args, **options)


def _get_range_option(byte_range: ByteRequest | None) -> dict[str, str]:
    match byte_range:
        case RangeByteRequest(start, end):
            return {"Range": f"bytes={start}-{end - 1}"}
        case OffsetByteRequest(offset):
            return {"Range": f"bytes={offset}-"}
        case SuffixByteRequest(length):
            return {"Range": f"bytes=-{length}"}
    return {}
