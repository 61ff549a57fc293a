"""Writes the files of a task to an object store, where nothing sees them until a plan names them."""

import secrets
from collections.abc import Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from typing import NamedTuple

from msgspec import Struct, field, json

from reorder.files.chunk_files import FileWrite
from reorder.files.locations import join_key
from reorder.files.object_store.event_loop import (
    MAX_CONCURRENT_REQUESTS,
    run_concurrently,
    wait_for,
    wait_for_all,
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


def write_objects(client: StoreClient, prefix: str, writes: Iterable[FileWrite]) -> None:
    """Send each file while the next one is encoded."""
    pending: list[tuple[Future[None], int]] = []
    with ThreadPoolExecutor(MAX_CONCURRENT_REQUESTS) as pool:
        for name, buffers in writes:
            data = b"".join(buffers)
            while pending and sum(size for _, size in pending) + len(data) > MAX_BYTES_IN_FLIGHT:
                pending.pop(0)[0].result()
            request = client.write_object(join_key(prefix, name), data)
            pending.append((pool.submit(wait_for, request), max(len(data), 1 << 20)))
        for future, _ in pending:
            future.result()


def _separate_removals(
    prefix: str, writes: Iterable[FileWrite], report: WriteReport
) -> Iterator[tuple[str, bytes]]:
    for name, buffers in writes:
        if data := b"".join(buffers):
            yield join_key(prefix, name), data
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
            for key, data in _separate_removals(self.prefix, writes, report):
                report.copied.append(key)
                yield key, [data]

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
        report, batch, batch_bytes = WriteReport(), {}, 0
        for key, data in _separate_removals(self.prefix, writes, report):
            batch[key], batch_bytes = data, batch_bytes + len(data)
            if batch_bytes >= MAX_BYTES_IN_FLIGHT:
                self._upload_batch(batch, report)
                batch, batch_bytes = {}, 0
        if batch:
            self._upload_batch(batch, report)
        send_result(json.encode(report).decode())

    def _upload_batch(self, batch: dict[str, bytes], report: WriteReport) -> None:
        client, uploads = self.client, dict[str, Upload]()

        async def begin_upload(key: str) -> None:
            uploads[key] = await client.begin_upload(key)

        async def send_parts(key: str) -> None:
            report.uploads[key] = await client.send_parts(key, uploads[key], batch[key])

        wait_for(run_concurrently(begin_upload, batch))
        report.manifest_keys.append(manifest_key := f"{self.manifest_prefix}/{secrets.token_hex(12)}")
        wait_for_all(
            client.write_object(manifest_key, json.encode(uploads)), run_concurrently(send_parts, batch)
        )


async def abort_uploads(client: StoreClient, manifest_keys: Iterable[str]) -> None:
    uploads: list[tuple[str, Upload]] = []

    async def read_manifest(key: str) -> None:
        uploads.extend(json.decode(await client.read_object(key) or b"{}", type=dict[str, Upload]).items())

    await run_concurrently(read_manifest, manifest_keys)
    await run_concurrently(lambda item: client.abort_upload(*item), uploads)
