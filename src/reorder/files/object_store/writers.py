"""Writes the files of a task to an object store, where nothing sees them until a plan names them."""

import secrets
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from itertools import chain
from typing import Any, NamedTuple

from msgspec import Struct, field, json

from reorder.files.chunk_files import FileWrite
from reorder.files.locations import join_key
from reorder.files.object_store.event_loop import (
    MAX_CONCURRENT_REQUESTS,
    run_concurrently,
    wait_for,
)
from reorder.files.object_store.publication import read_versions
from reorder.files.object_store.snapshots import MAX_BYTES_IN_FLIGHT
from reorder.files.object_store.store_client import StoreClient, Upload
from reorder.primitives.execution import send_result

PART_BYTES = 16 << 20
"""The parts of an upload are sent concurrently. S3 needs at least 5 MiB in each, and at most 10,000 parts."""


class WriteReport(Struct):
    """What one task has staged, by the keys of the target."""

    copied: list[str] = field(default_factory=list)
    removed: list[str] = field(default_factory=list)
    uploads: dict[str, Upload] = field(default_factory=dict)
    manifest_keys: list[str] = field(default_factory=list)


def merge_reports(texts: Iterable[str]) -> WriteReport:
    merged = WriteReport()
    for report in map(json.Decoder(WriteReport).decode, texts):
        merged.copied += report.copied
        merged.removed += report.removed
        merged.uploads |= report.uploads
        merged.manifest_keys += report.manifest_keys
    return merged


class _RequestWindow:
    """Sends requests while the caller encodes the next file, and bounds their bytes."""

    def __init__(self, pool: ThreadPoolExecutor) -> None:
        self._pool = pool
        self._pending: list[tuple[Future[None], int]] = []

    def submit_request(self, send: Callable[[], None], views: list[memoryview]) -> None:
        byte_count = sum(map(len, views))
        while self._pending and sum(size for _, size in self._pending) + byte_count > MAX_BYTES_IN_FLIGHT:
            self._pending.pop(0)[0].result()
        self._pending.append((self._pool.submit(send), max(byte_count, 1 << 20)))

    def wait_for_requests(self) -> None:
        for future, _ in self._pending:
            future.result()


def _view_buffers(buffers: Iterable[Any]) -> list[memoryview]:
    views = [view for item in buffers if (view := memoryview(item)).nbytes]
    return [view.cast("B") if view.c_contiguous else memoryview(view.tobytes()) for view in views]


def _split_parts(views: list[memoryview]) -> list[list[memoryview]]:
    """All parts but the last have PART_BYTES, which some services require."""
    parts: list[list[memoryview]] = [[]]
    remaining_bytes = PART_BYTES
    for view in views:
        while view:
            if not remaining_bytes:
                parts.append([])
                remaining_bytes = PART_BYTES
            parts[-1].append(piece := view[:remaining_bytes])
            view, remaining_bytes = view[len(piece) :], remaining_bytes - len(piece)
    return parts


def write_objects(client: StoreClient, prefix: str, writes: Iterable[FileWrite]) -> None:
    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS, "reorder-requests") as pool:
        window = _RequestWindow(pool)
        for name, buffers in writes:
            views = _view_buffers(buffers)
            window.submit_request(partial(client.upload_object, join_key(prefix, name), views), views)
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
    An upload can expire while its plan is interrupted, so it never replaces an object. A file whose key
    exists is written below staged_prefix instead, as by CopyWriter.
    """

    client: StoreClient
    manifest_prefix: str
    staged_prefix: str
    prefix: str
    has_old_files: bool = False

    def write_files(self, writes: Iterable[FileWrite]) -> None:
        client, report = self.client, WriteReport()
        beginnings: dict[str, Future[Upload | None]] = {}
        part_tags: dict[str, list[str]] = {}

        def begin_upload(key: str) -> Upload | None:
            if self.has_old_files and wait_for(read_versions(client, [key])):
                return None
            return wait_for(client.begin_upload(key))

        def send_part(key: str, index: int, parts: list[list[memoryview]]) -> None:
            if (upload := beginnings[key].result()) is not None:
                part_tags[key][index] = client.upload_part(key, upload, index + 1, parts[index])
            elif index == len(parts) - 1:
                client.upload_object(join_key(self.staged_prefix, key), list(chain.from_iterable(parts)))

        with ThreadPoolExecutor(2 * MAX_CONCURRENT_REQUESTS, "reorder-requests") as pool:
            window = _RequestWindow(pool)
            try:
                for key, buffers in _separate_removals(self.prefix, writes, report):
                    beginnings[key] = pool.submit(begin_upload, key)
                    parts = _split_parts(_view_buffers(buffers))
                    part_tags[key] = [""] * len(parts)
                    for index, views in enumerate(parts):
                        window.submit_request(partial(send_part, key, index, parts), views)
            finally:
                self._write_manifest(beginnings, report)
            window.wait_for_requests()
        for key, tags in part_tags.items():
            if (upload := beginnings[key].result()) is None:
                report.copied.append(key)
            else:
                report.uploads[key] = upload._replace(part_tags=tuple(tags))
        send_result(json.encode(report).decode())

    def _write_manifest(self, beginnings: dict[str, Future[Upload | None]], report: WriteReport) -> None:
        if uploads := {
            key: upload
            for key, future in beginnings.items()
            if not future.exception() and (upload := future.result()) is not None
        }:
            report.manifest_keys.append(manifest_key := f"{self.manifest_prefix}/{secrets.token_hex(12)}")
            wait_for(self.client.write_object(manifest_key, json.encode(uploads)))


async def abort_uploads(client: StoreClient, manifest_keys: Iterable[str]) -> None:
    uploads: list[tuple[str, Upload]] = []

    async def read_manifest(key: str) -> None:
        uploads.extend(json.decode(await client.read_object(key) or b"{}", type=dict[str, Upload]).items())

    await run_concurrently(read_manifest, manifest_keys)
    await run_concurrently(lambda item: client.abort_upload(*item), uploads)
