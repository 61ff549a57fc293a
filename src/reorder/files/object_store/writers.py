"""Writes the files of a task to an object store, where nothing sees them until a plan names them."""

import secrets
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from typing import NamedTuple

from msgspec import Struct, field, json

from reorder.files.chunk_files import FileWrite
from reorder.files.locations import join_key
from reorder.files.object_store.event_loop import (
    MAX_CONCURRENT_REQUESTS,
    run_concurrently,
    wait_for,
)
from reorder.files.object_store.snapshots import MAX_BYTES_IN_FLIGHT
from reorder.files.object_store.store_client import StoreClient, Upload
from reorder.primitives.execution import send_result


class WriteReport(Struct):
    """What one task has staged, by the keys of the target."""

    copied: list[str] = field(default_factory=list)
    removed: list[str] = field(default_factory=list)
    uploads: dict[str, Upload] = field(default_factory=dict)
    manifest_keys: list[str] = field(default_factory=list)


class _RequestWindow:
    """Sends requests while the caller encodes the next file, and bounds their bytes."""

    def __init__(self, pool: ThreadPoolExecutor) -> None:
        self._pool = pool
        self._pending: list[tuple[Future[None], int]] = []

    def submit_request(self, send: Callable[[], None], byte_count: int) -> None:
        while self._pending and sum(size for _, size in self._pending) + byte_count > MAX_BYTES_IN_FLIGHT:
            self._pending.pop(0)[0].result()
        self._pending.append((self._pool.submit(send), max(byte_count, 1 << 20)))

    def wait_for_requests(self) -> None:
        for future, _ in self._pending:
            future.result()


def write_objects(client: StoreClient, prefix: str, writes: Iterable[FileWrite]) -> None:
    def send_object(key: str, data: bytes) -> None:
        wait_for(client.write_object(key, data))

    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS, "reorder-requests") as pool:
        window = _RequestWindow(pool)
        for name, buffers in writes:
            data = b"".join(buffers)
            window.submit_request(partial(send_object, join_key(prefix, name), data), len(data))
        window.wait_for_requests()


def _separate_removals(prefix: str, writes: Iterable[FileWrite], report: WriteReport) -> Iterator[FileWrite]:
    for name, buffers in writes:
        if buffers:
            yield join_key(prefix, name), buffers
        else:
            report.removed.append(join_key(prefix, name))


class CopyWriter(NamedTuple):
    """See chunk_files.FileWriter. It writes below staged_prefix, from where the plan copies."""

    client: StoreClient
    staged_prefix: str
    prefix: str

    def write_files(self, writes: Iterable[FileWrite]) -> None:
        report = WriteReport()

        def iterate_files() -> Iterator[FileWrite]:
            for key, buffers in _separate_removals(self.prefix, writes, report):
                report.copied.append(key)
                yield key, buffers

        write_objects(self.client, self.staged_prefix, iterate_files())
        send_result(json.encode(report).decode())


class UploadWriter(NamedTuple):
    """See chunk_files.FileWriter. It uploads to the final keys, and the plan completes the uploads.

    The ids of the uploads are recorded below manifest_prefix, so that those of a failed task can be aborted.
    """

    client: StoreClient
    manifest_prefix: str
    prefix: str

    def write_files(self, writes: Iterable[FileWrite]) -> None:
        client, report = self.client, WriteReport()
        beginnings: dict[str, Future[Upload]] = {}

        def send_parts(key: str, beginning: Future[Upload], data: bytes) -> None:
            report.uploads[key] = wait_for(client.send_parts(key, beginning.result(), data))

        with ThreadPoolExecutor(2 * MAX_CONCURRENT_REQUESTS, "reorder-requests") as pool:
            window = _RequestWindow(pool)
            try:
                for key, buffers in _separate_removals(self.prefix, writes, report):
                    beginnings[key] = beginning = pool.submit(wait_for, client.begin_upload(key))
                    data = b"".join(buffers)
                    window.submit_request(partial(send_parts, key, beginning, data), len(data))
            finally:
                self._write_manifest(beginnings, report)
            window.wait_for_requests()
        send_result(json.encode(report).decode())

    def _write_manifest(self, beginnings: dict[str, Future[Upload]], report: WriteReport) -> None:
        if uploads := {key: future.result() for key, future in beginnings.items() if not future.exception()}:
            report.manifest_keys.append(manifest_key := f"{self.manifest_prefix}/{secrets.token_hex(12)}")
            wait_for(self.client.write_object(manifest_key, json.encode(uploads)))


async def abort_uploads(client: StoreClient, manifest_keys: Iterable[str]) -> None:
    uploads: list[tuple[str, Upload]] = []

    async def read_manifest(key: str) -> None:
        uploads.extend(json.decode(await client.read_object(key) or b"{}", type=dict[str, Upload]).items())

    await run_concurrently(read_manifest, manifest_keys)
    await run_concurrently(lambda item: client.abort_upload(*item), uploads)
