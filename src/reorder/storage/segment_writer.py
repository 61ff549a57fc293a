"""The file operations of one batch of segment writes. They run in a worker thread."""

import os
import shutil
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from reorder.durability import check_ownership
from reorder.protocol.messages import Location
from reorder.protocol.version import BlockKey
from reorder.storage.interface import CorruptSegmentError
from reorder.storage.mapping import start_writeback
from reorder.storage.page_checksums import get_table_bytes
from reorder.storage.segment import (
    HEADER_BYTES,
    create_segment_path,
    detect_data_loss,
    map_segment,
    write_segment,
)

FILE_SYSTEM_RESERVE_BYTES = 1 << 30
MAX_QUEUED_BYTES = 16 << 20
"""A durable batch waits for the disk after this many bytes, so that a slow disk shows its progress."""


@dataclass(slots=True)
class WriteJob:
    """Gives each of keys a file name, for an existing segment or for a new one with the bytes of source."""

    source: memoryview | Location
    keys: list[BlockKey]
    check_directory: Callable[[], None]
    needs_verification: bool = False
    is_cancelled: bool = False
    """Set by the event loop before it recycles the memory of source."""
    location: Location | None = None
    created_paths: dict[BlockKey, str] = field(default_factory=dict)
    error: OSError | CorruptSegmentError | None = None
    has_sync_failed: bool = False
    step_count: int = 0
    """Grows while the disk makes progress."""

    def finish_step(self) -> bool:
        """Return whether the job is cancelled."""
        self.step_count += 1
        return self.is_cancelled


def write_optional_batch(directory: Path, jobs: list[WriteJob], reserve_bytes: int) -> None:
    """Run jobs without fsync, leaving reserve_bytes of the file system free for the overflow arena."""
    for job in jobs:
        try:
            if isinstance(job.source, memoryview):
                free_bytes = shutil.disk_usage(directory).free
                if free_bytes < len(job.source) + reserve_bytes + FILE_SYSTEM_RESERVE_BYTES:
                    raise OSError(f"the file system has only {free_bytes} free bytes")
            _run_job(directory, job)
        except (OSError, CorruptSegmentError) as error:
            job.error = error


def write_durable_batch(directory: Path, jobs: list[WriteJob]) -> None:
    """Run all jobs, then fsync their files and the directory, so that they share a journal commit."""
    queued_bytes = 0

    def write_ranges(job: WriteJob, descriptor: int) -> None:
        nonlocal queued_bytes
        file_bytes = os.fstat(descriptor).st_size
        for offset in range(0, file_bytes, MAX_QUEUED_BYTES):
            queued_bytes += (nbytes := min(MAX_QUEUED_BYTES, file_bytes - offset))
            is_queue_full = queued_bytes >= MAX_QUEUED_BYTES
            _run_sync_step(
                job, partial(start_writeback, offset=offset, nbytes=nbytes, wait=is_queue_full), descriptor
            )
            queued_bytes = 0 if is_queue_full else queued_bytes

    for job in jobs:
        try:
            _run_job(directory, job)
            if job.location is not None and not job.is_cancelled:
                _sync_path(job.location.path, partial(write_ranges, job))
        except (OSError, CorruptSegmentError) as error:
            job.error = error
    for job in jobs:
        if job.location is not None and job.error is None and not job.is_cancelled:
            try:
                _sync_path(job.location.path, partial(_run_sync_step, job, os.fsync))
            except (OSError, CorruptSegmentError) as error:
                job.error = error
    try:
        _sync_path(str(directory), os.fsync)
        _sync_path(str(directory.parent), os.fsync)
    except (OSError, CorruptSegmentError) as error:
        for job in jobs:
            job.error = job.error or OSError(f"cannot fsync the directory: {error.__cause__ or error}")
    check_ownership()


def _run_job(directory: Path, job: WriteJob) -> None:
    if job.finish_step():
        return
    job.check_directory()
    if isinstance(job.source, Location):
        job.location = job.source
        if job.needs_verification:
            map_segment(job.source)
    else:
        path = create_segment_path(directory, job.keys[0])
        checksum = write_segment(path, job.source, job.finish_step)
        if checksum is None:
            return
        nbytes = len(job.source)
        job.location = Location(
            path, HEADER_BYTES, nbytes, checksum, True, has_page_checksums=get_table_bytes(nbytes) > 0
        )
        job.created_paths[job.keys[0]] = path
    for key in job.keys:
        if key not in job.created_paths:
            path = create_segment_path(directory, key)
            with detect_data_loss(job.location.path):
                os.link(job.location.path, path)
            job.created_paths[key] = path


def _run_sync_step(job: WriteJob, synchronize: Callable[[int], None], descriptor: int) -> None:
    try:
        synchronize(descriptor)
    except OSError:
        job.has_sync_failed = True
        raise
    job.finish_step()


def _sync_path(path: str, synchronize: Callable[[int], None]) -> None:
    with detect_data_loss(path):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            synchronize(descriptor)
        finally:
            os.close(descriptor)
