"""The clients of stores on an fsspec file system."""

import asyncio
import errno
import posixpath
import secrets
from collections import deque
from collections.abc import (
    AsyncIterator,
    Awaitable,
    Callable,
    Collection,
    Hashable,
    Iterator,
    Mapping,
    Sequence,
)
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import lru_cache
from importlib import import_module
from typing import Any
from weakref import WeakSet

from zarr.abc.store import ByteRequest, OffsetByteRequest, RangeByteRequest, SuffixByteRequest
from zarr.storage import FsspecStore

from reorder.files.backend_source import ReaderIdentity, identify_reader
from reorder.files.http_requests import SAMPLE_BYTES, FileSample, make_sample, parse_http_time
from reorder.files.locations import find_origin_url, get_protocols, is_cache, join_key
from reorder.files.object_store.event_loop import (
    MAX_CONCURRENT_COPIES,
    MAX_CONCURRENT_REQUESTS,
    run_all,
    run_concurrently,
    wait_for,
)
from reorder.files.object_store.key_ranges import KeyRanges
from reorder.files.object_store.s3_responses import parse_listed_objects, parse_timestamp
from reorder.files.object_store.s3_transfers import (
    S3Transfers,
    TransferError,
    get_transfers,
)
from reorder.files.object_store.store_client import (
    NodeContents,
    ObjectInfo,
    StoreClient,
    Upload,
    make_object_info,
)
from reorder.files.object_store.tar_members import serialize_tar_reads
from reorder.files.request_errors import translate_request_errors
from reorder.files.zarr_keys import is_foreign_entry
from reorder.primitives.block_store import Buffer, RangeRead
from reorder.primitives.s3_variables import add_s3_variables

MIN_THREADED_UPLOADS = 64
"""For fewer requests, starting threads and connections costs about as much as it saves."""

_MIN_DELETE_BATCH_LENGTH, _MAX_DELETE_BATCH_LENGTH = 8, 100
"""SeaweedFS deletes the keys of a request one at a time, in up to 45 ms each. s3fs waits 15 s for it."""
_MAX_PUT_BYTES = 5 * 10**9
_TRANSIENT_CODES = (
    "ConditionalRequestConflict",
    "InternalError",
    "OperationAborted",
    "ServiceUnavailable",
    "SlowDown",
)
_DELETE_RETRY_SECONDS = (0.1, 0.5, 2.0, 8.0)
"""botocore does not retry the errors of single keys, which arrive with status 200."""
_MAX_IMMEDIATE_BODY_BYTES = 32 << 20
"""A larger body waits for the service's consent ("100 Continue"), which costs a round trip."""
_UPLOAD_TOKEN_NAME = "reorder-upload"

_services_without_upload_listing: WeakSet[Any] = WeakSet()
"""The file systems whose listing by prefix has omitted every upload. MinIO lists only by an exact key."""


class FsspecClient(StoreClient):
    store: FsspecStore

    def get_url(self, key: str = "") -> str:
        return join_key(find_origin_url(self.store.fs, self.store.path.rstrip("/")), key)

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
        # A cache, or a synchronous file system in a wrapper, such as an archive, has state in its process.
        is_wrapper = hasattr(self.store.fs, "sync_fs") or is_cache(self.store.fs)
        return not is_wrapper and {"http", "reference"}.isdisjoint(get_protocols(self.store))

    def identify_files(self) -> ReaderIdentity | None:
        """The directory of a cache is no input: each read adds files to it."""
        file_system = getattr(self.store.fs, "sync_fs", self.store.fs)
        return identify_reader(file_system.fs) if is_cache(file_system) else super().identify_files()

    def move_root(self, relative_path: str) -> StoreClient | None:
        path = posixpath.normpath(self._get_path(relative_path))
        return (
            type(self)(FsspecStore(self.store.fs, self.store.read_only, path)) if path.strip("./") else None
        )

    def invalidate_cache(self) -> None:
        # fsspec keeps one instance, with its own listings, for each thread and set of options.
        for file_system in [self.store.fs, *type(self.store.fs)._cache.values()]:
            file_system.invalidate_cache()

    def _get_path(self, key: str) -> str:
        return join_key(self.store.path.rstrip("/"), key)

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        origin = self.store.fs.fs if is_cache(self.store.fs) else self.store.fs
        if "http" in origin.protocol:
            raise NotImplementedError("an HTTP server has no listing")
        self.invalidate_cache()
        root = self._get_path(prefix)
        entries = await self.store.fs._find(root, detail=True)
        root += "/" if root else ""
        return {
            path.removeprefix(root): make_object_info(fields)
            for path, fields in entries.items()
            if path.startswith(root) and not path.endswith("/")
        }

    async def read_version(self, key: str) -> str:
        self.invalidate_cache()
        with translate_request_errors(path := self._get_path(key)):
            return make_object_info(await self.store.fs._info(path)).version

    async def read_object(self, key: str, byte_range: ByteRequest | None = None) -> bytes | None:
        serialize_tar_reads()
        return await super().read_object(key, byte_range)

    async def create_object(self, key: str, data: bytes) -> None:
        await self.store.fs._pipe_file(self._get_path(key), data, mode="create")


class ArchiveMemberClient(FsspecClient):
    @property
    def _file_system(self) -> Any:
        return getattr(self.store.fs, "sync_fs", self.store.fs)

    @property
    def has_complete_versions(self) -> bool:  # type: ignore[override]
        """A process keeps the directory of the archive, and only a local archive has a fingerprint."""
        return type(getattr(self._file_system.of, "fs", None)).__name__ == "LocalFileSystem"

    async def read_object(self, key: str, byte_range: ByteRequest | None = None) -> bytes | None:
        # fsspec publishes its index of the members before it is complete, so the event loop builds it first.
        with suppress(FileNotFoundError):
            self._file_system.info(self._get_path(key))
        return await super().read_object(key, byte_range)


class ZipMemberClient(ArchiveMemberClient):
    """The version of a member is its CRC."""

    async def read_version(self, key: str) -> str:
        return str(self._file_system.info(self._get_path(key)).get("CRC"))

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        return {
            name: info._replace(version=await self.read_version(join_key(prefix, name)))
            for name, info in (await super().list_objects(prefix)).items()
        }


class GcsClient(FsspecClient):
    """Takes the generation of an object from the response to its read. gcsfs would list to find it."""

    has_server_copies = has_unique_versions = True

    async def _call_service(self, *args: Any, **options: Any) -> Any:
        try:
            return await self.store.fs._call(*args, **options)
        except OSError as error:
            if str(error).startswith("Forbidden"):
                raise PermissionError(str(error)) from error
            raise

    async def read_object(self, key: str, byte_range: ByteRequest | None = None) -> bytes | None:
        return (await self.read_with_version(key, byte_range))[0]

    async def delete_objects(self, keys: Collection[str]) -> None:
        await self.delete_versions(dict.fromkeys(keys, ""))

    async def delete_versions(self, versions: Mapping[str, str]) -> None:
        async def delete_version(key: str) -> None:
            # gcsfs raises FileExistsError for any condition that fails.
            with suppress(FileNotFoundError, FileExistsError):
                await self._call_service(
                    "DELETE", "b/{}/o/{}", *self._split_key(key), ifGenerationMatch=versions[key] or None
                )

        await run_concurrently(delete_version, versions, MAX_CONCURRENT_COPIES)

    def _split_key(self, key: str) -> tuple[str, str]:
        return tuple(self.store.fs.split_path(self._get_path(key))[:2])

    async def read_with_version(
        self, key: str, byte_range: ByteRequest | None
    ) -> tuple[bytes | None, str | None]:
        url = self.store.fs.url(self._get_path(key))
        try:
            headers, data = await self._call_service("GET", url, headers=_get_range_option(byte_range))
        except FileNotFoundError:
            return None, None
        return data, headers.get("x-goog-generation")

    async def read_version(self, key: str) -> str:
        fields = await self._call_service("GET", "b/{}/o/{}", *self._split_key(key), json_out=True)
        return str(fields["generation"])

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        bucket, root = self._split_key(prefix)
        root, objects = root and root + "/", {}
        options = {"prefix": root, "fields": "items(name,size,generation),nextPageToken"}
        old_markers = set[Hashable]()
        while True:
            page = await self._call_service("GET", "b/{}/o", bucket, json_out=True, **options)
            for item in page.get("items", ()):
                if not item["name"].endswith("/"):
                    objects[item["name"].removeprefix(root)] = ObjectInfo(
                        int(item["size"]), item["generation"]
                    )
            if "nextPageToken" not in page:
                return objects
            if not _advance_listing(options, {"pageToken": page["nextPageToken"]}, old_markers):
                raise _make_listing_error(self.get_url(prefix))

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        """gcsfs repeats the request until the service reports that the copy is done."""
        await self.store.fs._cp_file(self._get_path(source_key), self._get_path(destination_key))


class S3Client(FsspecClient):
    """Makes one request per operation. s3fs precedes each read and copy with a HEAD request."""

    has_samples = has_server_copies = has_uploads = has_range_listings = True

    def __getstate__(self) -> dict[str, Any]:
        file_system = self.store.fs
        if (options := make_s3_task_options(file_system.storage_options)) == file_system.storage_options:
            return vars(self)
        file_system = type(file_system)(*file_system.storage_args, **options)
        return {"store": FsspecStore(file_system, self.store.read_only, self.store.path)}

    @property
    def stages_uploads(self) -> bool:
        """With ChecksumAlgorithm, a completion needs the checksum of each part, which Upload lacks."""
        return self.has_uploads and "ChecksumAlgorithm" not in self.store.fs.s3_additional_kwargs

    def get_service_key(self) -> Hashable:
        """The instance of s3fs keeps the endpoint that it has first resolved."""
        return self.store.fs, self.store.fs.split_path(self.store.path)[0]

    def get_metadata_store(self) -> FsspecStore:
        """With a higher max_concurrency, s3fs sends a HEAD request first, and lists if that finds nothing."""
        file_system = self.store.fs
        options = {**_get_wide_options(file_system), "max_concurrency": 1}
        return FsspecStore(type(file_system)(*file_system.storage_args, **options), path=self.store.path)

    async def _call_object(self, method: str, key: str, **options: Any) -> Any:
        """s3fs adds those of s3_additional_kwargs that method accepts."""
        file_system = await _connect_file_system(self.store.fs)
        bucket, path, _ = file_system.split_path(self._get_path(key))
        client = await file_system.get_s3(bucket)
        client.meta.events.register("before-sign.s3", _remove_expectation, unique_id="reorder-expectation")
        return await file_system._call_s3(method, Bucket=bucket, Key=path, **file_system.req_kw, **options)

    async def read_with_version(
        self, key: str, byte_range: ByteRequest | None
    ) -> tuple[bytes | None, str | None]:
        try:
            response = await self._call_object("get_object", key, **_get_range_option(byte_range))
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
        if len(data) > _MAX_IMMEDIATE_BODY_BYTES:
            await _widen_connection_pool(self.store.fs)._pipe_file(self._get_path(key), data)
        else:
            await self._call_object("put_object", key, Body=data)

    async def create_object(self, key: str, data: bytes) -> None:
        try:
            if len(data) > _MAX_PUT_BYTES:
                await super().create_object(key, data)
            else:
                await self._call_object("put_object", key, Body=data, IfNoneMatch="*")
        except OSError as error:
            # s3fs recognizes the refusal only with a detail that other services than S3 omit.
            if _get_error_code(error) == "PreconditionFailed":
                raise FileExistsError(self.get_url(key)) from error
            raise

    def _get_transfers(self) -> S3Transfers:
        return get_transfers(_widen_connection_pool(self.store.fs))

    def download_object(self, key: str, byte_range: ByteRequest | None) -> tuple[bytes | None, str | None]:
        with suppress(TransferError):
            return self._get_transfers().read_object(self._get_path(key), _get_range_option(byte_range))
        return super().download_object(key, byte_range)

    def download_ranges(self, ranges: Sequence[RangeRead]) -> bool:
        with suppress(TransferError):
            self._get_transfers().read_ranges(self._get_path(ranges[0][0]), ranges)
            return True
        return False

    def upload_object(self, key: str, buffers: Sequence[Buffer]) -> None:
        with suppress(TransferError):
            self._get_transfers().send_body("put_object", self._get_path(key), buffers, {}, is_new=False)
            return
        super().upload_object(key, buffers)

    def upload_new_object(self, key: str, buffers: Sequence[Buffer]) -> bool:
        with suppress(TransferError):
            self._get_transfers().send_body("put_object", self._get_path(key), buffers, {}, is_new=True)
            return True
        return super().upload_new_object(key, buffers)

    async def read_version(self, key: str) -> str:
        return make_object_info(await self._call_object("head_object", key)).version

    async def read_sample(self, key: str) -> FileSample | None:
        try:
            response = await self._call_object("get_object", key, Range=f"bytes=0-{SAMPLE_BYTES - 1}")
        except FileNotFoundError:
            return None
        async with response["Body"] as body:
            return make_sample(response["ResponseMetadata"]["HTTPHeaders"], await body.read())

    async def read_server_time(self, key: str) -> int | None:
        response = await self._call_object("head_object", key)
        return parse_http_time(response["ResponseMetadata"]["HTTPHeaders"].get("date"))

    async def delete_objects(self, keys: Collection[str]) -> None:
        await self._delete_batches({key: {} for key in keys})

    async def delete_versions(self, versions: Mapping[str, str]) -> None:
        try:
            await self._delete_batches(
                {key: {"ETag": f'"{version}"'} if version else {} for key, version in versions.items()}
            )
        except OSError as error:
            if error.errno not in (errno.ENOSYS, errno.EINVAL):
                raise
            # Some other services with the interface of S3 refuse conditional deletion.
            await super().delete_versions(versions)

    async def _delete_batches(self, conditions: Mapping[str, dict[str, str]]) -> None:
        file_system = _widen_connection_pool(self.store.fs)
        bucket = file_system.split_path(self.store.path)[0]
        objects = [
            {"Key": file_system.split_path(self._get_path(key))[1], **condition}
            for key, condition in conditions.items()
        ]

        length = -(-len(objects) // MAX_CONCURRENT_REQUESTS)
        length = min(max(length, _MIN_DELETE_BATCH_LENGTH), _MAX_DELETE_BATCH_LENGTH)

        async def delete_batch(start: int) -> None:
            batch, delays = objects[start : start + length], list(_DELETE_RETRY_SECONDS)
            while batch:
                options = {
                    "Bucket": bucket,
                    "Delete": {"Objects": batch, "Quiet": True},
                    **file_system.req_kw,
                }
                failed_keys = set()
                for error in (await file_system._call_s3("delete_objects", **options)).get("Errors", ()):
                    if delays and error["Code"] in _TRANSIENT_CODES:
                        failed_keys.add(error["Key"])
                    elif error["Code"] not in ("NoSuchKey", "PreconditionFailed"):
                        raise _make_deletion_error(bucket, error)
                if batch := [item for item in batch if item["Key"] in failed_keys]:
                    await asyncio.sleep(delays.pop(0))

        await run_concurrently(delete_batch, range(0, len(objects), length))

    async def list_objects(self, prefix: str) -> dict[str, ObjectInfo]:
        return _describe_objects(await self._list_entries(prefix))

    async def list_key_ranges(self, prefix: str, key_ranges: KeyRanges) -> dict[str, ObjectInfo]:
        """Each range ends at an object that a later range has listed, or at the end of the prefix.

        No names are compared, so the result is complete for any boundaries and any order of the service.
        """
        if not key_ranges.boundaries:
            return await self.list_objects(prefix)
        root = self.store.fs.split_path(self._get_path(prefix))[1]
        starts = [{}, *({"StartAfter": join_key(root, name)} for name in key_ranges.boundaries)]
        ranges = [self._iterate_pages(prefix, key_ranges.iterate_page_lengths(), **item) for item in starts]
        objects: dict[str, ObjectInfo] = {}

        async def list_range(index: int) -> None:
            later_names = {next(iter(page)) for page in first_pages[index + 1 :] if page}
            page = first_pages[index]
            while page is not None:
                objects.update(_describe_objects(page))
                page = await anext(ranges[index], None) if later_names.isdisjoint(page) else None

        # A directory bucket refuses StartAfter. Any other error recurs below.
        with suppress(OSError):
            first_pages = await run_all(*map(anext, ranges))
            await run_concurrently(list_range, range(len(ranges)), len(ranges))
            return objects
        return await self.list_objects(prefix)

    async def list_names(self, prefix: str) -> list[str]:
        """s3fs would follow an empty listing with one of the parent."""
        return [name.rstrip("/") for name in await self._list_entries(prefix, Delimiter="/") if name]

    async def read_node_contents(self, prefix: str) -> NodeContents:
        """A directory bucket also lists the prefixes of incomplete uploads, if it is given a delimiter."""
        contents = await super().read_node_contents(prefix)
        if any(contents.documents.values()) or not contents.has_entries:
            return contents
        async for page in self._iterate_pages(prefix):
            if any(name and not is_foreign_entry(name) for name in page):
                return contents
        return contents._replace(names=[])

    async def _list_entries(self, prefix: str, **options: Any) -> dict[str, Any]:
        pages = self._iterate_pages(prefix, **options)
        return {name: item async for page in pages for name, item in page.items()}

    async def _iterate_pages(
        self, prefix: str, page_lengths: Iterator[int] | None = None, **options: Any
    ) -> AsyncIterator[dict[str, Any]]:
        """Yield the entries of each page, by their names relative to prefix."""
        bucket, root, _ = self.store.fs.split_path(self._get_path(prefix))
        file_system, root = await _connect_file_system(self.store.fs), root and root + "/"
        options = {"Bucket": bucket, "Prefix": root, **file_system.req_kw, **options}
        old_markers = set[Hashable]()
        events = (await file_system.get_s3(bucket)).meta.events
        events.register_first("before-parse.s3.*", parse_listed_objects, unique_id="reorder-listing")
        while True:
            if page_lengths is not None:
                options["MaxKeys"] = next(page_lengths)
            page = await file_system._call_s3("list_objects_v2", **options)
            items = (*page.get("Contents", ()), *page.get("CommonPrefixes", ()))
            yield {(item.get("Key") or item["Prefix"]).removeprefix(root): item for item in items}
            if not page.get("IsTruncated"):
                return
            options.pop("StartAfter", None)
            markers = {"ContinuationToken": page.get("NextContinuationToken")}
            if not _advance_listing(options, markers, old_markers):
                raise _make_listing_error(self.get_url(prefix))

    async def copy_object(self, source_key: str, destination_key: str) -> None:
        bucket, path, _ = self.store.fs.split_path(self._get_path(source_key))
        options = {
            f"CopySource{name}": value
            for name, value in self.store.fs.s3_additional_kwargs.items()
            if name.startswith("SSECustomer")
        }
        try:
            await self._call_object(
                "copy_object", destination_key, CopySource={"Bucket": bucket, "Key": path}, **options
            )
        except OSError as error:
            if error.errno != errno.EINVAL:
                raise
            # One request copies at most 5 GiB.
            await super().copy_object(source_key, destination_key)

    async def begin_upload(self, key: str) -> Upload:
        token = secrets.token_hex(12)
        metadata = {**self.store.fs.s3_additional_kwargs.get("Metadata", {}), _UPLOAD_TOKEN_NAME: token}
        response = await self._call_object("create_multipart_upload", key, Metadata=metadata)
        return Upload(response["UploadId"], token)

    def upload_part(self, key: str, upload: Upload, number: int, buffers: Sequence[Buffer]) -> str:
        path, query = self._get_path(key), {"partNumber": str(number), "uploadId": upload.id}
        with suppress(TransferError):
            return self._get_transfers().send_body("upload_part", path, buffers, query, is_new=False)
        options = {"UploadId": upload.id, "PartNumber": number, "Body": b"".join(buffers)}
        return str(wait_for(self._call_object("upload_part", key, **options))["ETag"])

    async def _call_for_uploads(
        self,
        send_request: Callable[[S3Transfers, str, Upload], None],
        repeat_request: Callable[[str], Awaitable[object]],
        uploads: Mapping[str, Upload],
    ) -> None:
        """Call send_request in a thread for each of uploads, or else repeat_request with its key."""
        if len(uploads) < MIN_THREADED_UPLOADS:
            await run_concurrently(repeat_request, uploads, MAX_CONCURRENT_COPIES)
            return
        loop, pool = asyncio.get_running_loop(), ThreadPoolExecutor(MAX_CONCURRENT_COPIES, "reorder-requests")
        keys, is_stopped = deque(uploads), False

        def send_until_failure() -> str | None:
            with suppress(IndexError):
                while not is_stopped:
                    key = keys.popleft()
                    try:
                        send_request(self._get_transfers(), self._get_path(key), uploads[key])
                    except TransferError:
                        return key
            return None

        async def send_requests(_: int) -> None:
            nonlocal is_stopped
            try:
                while (key := await loop.run_in_executor(pool, send_until_failure)) is not None:
                    await repeat_request(key)
            except BaseException:
                is_stopped = True
                raise

        try:
            await run_concurrently(send_requests, range(MAX_CONCURRENT_COPIES), MAX_CONCURRENT_COPIES)
        finally:
            pool.shutdown(wait=False)

    async def complete_uploads(
        self, uploads: Mapping[str, Upload], complete_upload: Callable[[str], Awaitable[object]]
    ) -> None:
        await self._call_for_uploads(S3Transfers.complete_upload, complete_upload, uploads)

    async def confirm_uploads(
        self, uploads: Mapping[str, Upload], other_uploads: dict[str, str] | None = None
    ) -> bool:
        """A lifecycle rule may have aborted them. The two listings have permissions of their own."""
        if not uploads:
            return True
        unconfirmed = {upload.id: key for key, upload in uploads.items()}
        bucket, root, _ = self.store.fs.split_path(self.store.path)
        root = root and f"{root.rstrip('/')}/"  # A directory bucket refuses any other prefix.
        options = {"Bucket": bucket, "Prefix": root, **self.store.fs.req_kw}
        old_markers = set[Hashable]()
        with suppress(PermissionError):
            while unconfirmed and self.store.fs not in _services_without_upload_listing:
                page = await _widen_connection_pool(self.store.fs)._call_s3(
                    "list_multipart_uploads", **options
                )
                for item in page.get("Uploads", ()):
                    key = item["Key"].removeprefix(root)
                    is_other = unconfirmed.pop(item["UploadId"], None) is None and key in uploads
                    if is_other and other_uploads is not None:
                        other_uploads[item["UploadId"]] = key
                # SeaweedFS omits NextKeyMarker. What a listing does not reach is confirmed below.
                markers = {name: page.get(f"Next{name}") for name in ("KeyMarker", "UploadIdMarker")}
                if not (page.get("IsTruncated") and _advance_listing(options, markers, old_markers)):
                    break
        try:
            with suppress(PermissionError):
                await self._call_for_uploads(
                    S3Transfers.confirm_upload,
                    lambda key: self._call_object("list_parts", key, UploadId=uploads[key].id),
                    {key: uploads[key] for key in unconfirmed.values()},
                )
                if len(unconfirmed) == len(uploads):
                    _services_without_upload_listing.add(self.store.fs)
        except FileNotFoundError:
            return False
        return True

    async def complete_upload(self, key: str, upload: Upload) -> None:
        async def send_completion(tags: Sequence[str]) -> None:
            parts = [{"PartNumber": number, "ETag": tag} for number, tag in enumerate(tags, 1)]
            await self._call_object(
                "complete_multipart_upload", key, UploadId=upload.id, MultipartUpload={"Parts": parts}
            )

        try:
            try:
                await send_completion(upload.part_tags)
            except OSError as error:
                if _get_error_code(error) != "InvalidPart":
                    raise
                await send_completion(await self._read_part_tags(key, upload))
        except OSError:
            with suppress(FileNotFoundError):
                if await self.is_upload_completed(key, upload):
                    return
            raise

    async def _read_part_tags(self, key: str, upload: Upload) -> list[str]:
        """A request that follows its own retry stores the same bytes, with another ETag if encrypted."""
        parts = (await self._call_object("list_parts", key, UploadId=upload.id)).get("Parts", ())
        if len(parts) != len(upload.part_tags):
            raise FileNotFoundError(f"the upload to {self.get_url(key)} lacks parts")
        return [part["ETag"] for part in parts]

    async def is_upload_completed(self, key: str, upload: Upload) -> bool:
        metadata = (await self._call_object("head_object", key))["Metadata"]
        return (_UPLOAD_TOKEN_NAME, upload.token) in {
            (name.lower(), value) for name, value in metadata.items()
        }

    async def abort_upload(self, key: str, upload: Upload) -> None:
        # Without the permission to abort, only a lifecycle rule of the bucket can free the parts.
        with suppress(FileNotFoundError, PermissionError):
            await self._call_object("abort_multipart_upload", key, UploadId=upload.id)


def _get_error_code(error: OSError) -> str | None:
    code: str | None = getattr(error.__cause__, "response", {}).get("Error", {}).get("Code")
    return code


def _describe_objects(entries: Mapping[str, Any]) -> dict[str, ObjectInfo]:
    return {
        name: make_object_info(item, item["LastModified"].timestamp() if "LastModified" in item else None)
        for name, item in entries.items()
        if name and name[-1] != "/"
    }


def _advance_listing(options: dict[str, Any], markers: Mapping[str, Any], old_markers: set[Hashable]) -> bool:
    """Make options request the page after markers. Return False if that would repeat a page."""
    values = tuple(markers.values())
    if not any(values) or values in old_markers:
        return False
    old_markers.add(values)
    options.update({name: value for name, value in markers.items() if value})
    return True


def _make_deletion_error(bucket: str, error: Mapping[str, str]) -> OSError:
    number = {"AccessDenied": errno.EACCES, "NotImplemented": errno.ENOSYS}.get(error["Code"], errno.EIO)
    return OSError(
        number, f"cannot delete s3://{bucket}/{error['Key']}: {error.get('Message', error['Code'])}"
    )


def _make_listing_error(url: str) -> OSError:
    return OSError(f"the listing of {url} is incomplete, and the service gives no new token to continue it")


def make_s3_task_options(options: Mapping[str, Any]) -> dict[str, Any]:
    """Return the options of s3fs for other processes. A session of aiobotocore cannot be unpickled there."""
    task_options = add_s3_variables(options)
    if (session := task_options.pop("session", None)) is None:
        return task_options
    client_options = dict(options.get("client_kwargs") or {})
    if region := session.get_config_variable("region"):
        task_options["client_kwargs"] = {"region_name": region, **client_options}
    has_credentials = (
        any(map(options.get, ("anon", "key", "username"))) or "aws_access_key_id" in client_options
    )
    if not has_credentials and (credentials := wait_for(session.get_credentials())):
        frozen = wait_for(credentials.get_frozen_credentials())
        task_options.update(key=frozen.access_key, secret=frozen.secret_key, token=frozen.token)
    return task_options


@lru_cache(maxsize=8)
def _widen_connection_pool(file_system: Any) -> Any:
    options = {**_get_wide_options(file_system), "use_listings_cache": False}
    return type(file_system)(*file_system.storage_args, **options)


async def _connect_file_system(file_system: Any) -> Any:
    """Return the file system for the requests of S3Client. A session of the user keeps its parser."""
    wide_system = _widen_connection_pool(file_system)
    await wide_system.set_session()
    if "session" not in file_system.storage_options:
        parser_factory = wide_system.session.get_component("response_parser_factory")
        parser_factory.set_parser_defaults(timestamp_parser=parse_timestamp)
    return wide_system


def _get_wide_options(file_system: Any) -> dict[str, Any]:
    """Return the options of file_system with a larger pool. The default one has 10 connections."""
    config = {"max_pool_connections": MAX_CONCURRENT_COPIES, **file_system.config_kwargs}
    return {**file_system.storage_options, "config_kwargs": config}


def _remove_expectation(request: Any, **_: Any) -> None:
    """botocore frames a body that has a trailing checksum, and then states its length in a header."""
    if "Expect" in request.headers:
        get_length = import_module("botocore.utils").determine_content_length
        length = request.headers.get("X-Amz-Decoded-Content-Length") or get_length(request.data)
        if length is not None and int(length) <= _MAX_IMMEDIATE_BODY_BYTES:
            del request.headers["Expect"]


def _get_range_option(byte_range: ByteRequest | None) -> dict[str, str]:
    match byte_range:
        case RangeByteRequest(start, end):
            return {"Range": f"bytes={start}-{end - 1}"}
        case OffsetByteRequest(offset):
            return {"Range": f"bytes={offset}-"}
        case SuffixByteRequest(length):
            return {"Range": f"bytes=-{length}"}
    return {}
