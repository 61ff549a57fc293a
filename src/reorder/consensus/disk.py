"""The production implementation of log.Disk, which writes and syncs on its own thread."""

import asyncio
import fcntl
import logging
import os
import secrets
import threading
import time
from collections.abc import Callable
from contextlib import suppress
from math import inf
from pathlib import Path
from queue import SimpleQueue
from typing import NamedTuple

from reorder.durability import check_ownership, make_descriptor_check
from reorder.linux import UNSUPPORTED_LOCK_ERRNOS, read_boot_id

logger = logging.getLogger(__name__)

LOG_FILE_NAME = "record.log"
NEW_LOG_PATTERN = "record*.new"
RETRY_INTERVAL = 0.5
WRITE_TIMEOUT = 45.0
MIN_BYTES_PER_SECOND = 1 << 18
"""A write counts as failed while it exceeds WRITE_TIMEOUT plus its time at this rate."""
_STAMP_BYTES = 160


class _Write(NamedTuple):
    data: bytes
    replace: bool
    is_voting: bool
    on_durable: Callable[[], None]


class FileDisk:
    """Keeps the log in record.log, and in record.stamp the evidence that the log is not an old copy.

    The stamp has the kernel's boot id and the inode number and change time of the log and its directory.
    Copying, overwriting or moving them sets a new change time, which no program can set back, and a machine
    that is rolled back has a new boot id. The stamp is never synced, as it is void after a reboot anyway.

    A failed write is retried until it succeeds, and nothing is acknowledged meanwhile. What followed the last
    successful sync is then unknown, so each retry writes a new file.
    """

    def __init__(self, directory: Path) -> None:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._log_path = directory / LOG_FILE_NAME
        self._write_error: str | None = None
        self._write_deadline = inf
        self._boot_id = read_boot_id()
        self._stamp_descriptor = os.open(directory / "record.stamp", os.O_RDWR | os.O_CREAT, 0o600)
        try:
            fcntl.flock(self._stamp_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            os.close(self._stamp_descriptor)
            raise RuntimeError(f"data_directory={directory} is in use by another coordinator") from None
        except OSError as error:
            if error.errno not in UNSUPPORTED_LOCK_ERRNOS:  # The launcher's lock then excludes others.
                raise
        self._directory_descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        self._check_directory = make_descriptor_check(directory, self._directory_descriptor)
        self._log_descriptor = os.open(self._log_path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o600)
        self._synced_bytes = os.fstat(self._log_descriptor).st_size
        self._is_closing = threading.Event()
        self._loop = asyncio.get_running_loop()
        self._queue: SimpleQueue[_Write | None] = SimpleQueue()
        self._thread = threading.Thread(target=self._run_writer, name="log-writer", daemon=True)
        self._thread.start()

    @property
    def error(self) -> str | None:
        if time.monotonic() > self._write_deadline:
            return f"a write to {self._log_path} has not finished within {WRITE_TIMEOUT:.0f} s"
        return self._write_error

    def read(self) -> tuple[bytes, bool]:
        has_valid_stamp = os.pread(self._stamp_descriptor, _STAMP_BYTES, 0) == self._make_stamp()
        return self._log_path.read_bytes(), has_valid_stamp

    def write(self, data: bytes, replace: bool, is_voting: bool, on_durable: Callable[[], None]) -> None:
        self._queue.put(_Write(data, replace, is_voting, on_durable))

    def close(self) -> None:
        """Finish the queued writes, unless they fail."""
        self._is_closing.set()
        self._queue.put(None)
        self._thread.join()
        for descriptor in (self._log_descriptor, self._directory_descriptor, self._stamp_descriptor):
            os.close(descriptor)

    def _make_stamp(self) -> bytes:
        log, directory = os.fstat(self._log_descriptor), os.fstat(self._directory_descriptor)
        fields = (
            self._boot_id,
            log.st_ino,
            log.st_size,
            log.st_ctime_ns,
            directory.st_ino,
            directory.st_ctime_ns,
        )
        return " ".join(map(str, fields)).encode().ljust(_STAMP_BYTES)

    def _run_writer(self) -> None:
        writes: list[_Write] = []
        is_last_batch = False
        while not is_last_batch:
            items = [] if writes else [self._queue.get()]
            while not self._queue.empty():
                items.append(self._queue.get())
            writes += [item for item in items if item is not None]
            is_last_batch = None in items
            if not writes:
                continue
            try:
                self._write_batch(writes)
            except OSError as error:
                if self._write_error is None:
                    logger.error("Cannot write %s, and does not vote until it can: %s", self._log_path, error)
                self._write_error = f"cannot write {self._log_path}: {error}"
                self._is_closing.wait(RETRY_INTERVAL)
                continue
            finally:
                self._write_deadline = inf
            if self._write_error is not None:
                logger.info("Wrote %s again", self._log_path)
            self._write_error = None
            self._loop.call_soon_threadsafe(_report_durable, writes)
            writes = []

    def _write_batch(self, writes: list[_Write]) -> None:
        first = max((index for index, write in enumerate(writes) if write.replace), default=0)
        data = b"".join([write.data for write in writes[first:]])
        self._write_deadline = time.monotonic() + WRITE_TIMEOUT + len(data) / MIN_BYTES_PER_SECOND
        is_replacement = writes[first].replace or self._write_error is not None
        if is_replacement:
            if not writes[first].replace:
                data = self._log_path.read_bytes()[: self._synced_bytes] + data
            self._replace_log(data)
        else:
            check_ownership()
            _write_data(self._log_descriptor, data)
        stamp = self._make_stamp() if writes[-1].is_voting else bytes(_STAMP_BYTES)
        os.pwrite(self._stamp_descriptor, stamp, 0)
        if is_replacement:
            os.fsync(self._directory_descriptor)
        else:
            os.fdatasync(self._log_descriptor)
        check_ownership()
        self._synced_bytes = len(data) + (0 if is_replacement else self._synced_bytes)

    def _replace_log(self, data: bytes) -> None:
        check_ownership()
        self._check_directory()
        for path in list(self._log_path.parent.glob(NEW_LOG_PATTERN)):  # A crash has left it.
            path.unlink(missing_ok=True)
        temporary_path = self._log_path.with_name(NEW_LOG_PATTERN.replace("*", f".{secrets.token_hex(8)}"))
        descriptor = os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
        try:
            _write_data(descriptor, data)
            os.fdatasync(descriptor)
            check_ownership()
            os.replace(temporary_path, self._log_path)
            descriptor, self._log_descriptor = self._log_descriptor, descriptor
        except OSError:
            with suppress(OSError):
                temporary_path.unlink()
            raise
        finally:
            os.close(descriptor)


def _write_data(descriptor: int, data: bytes) -> None:
    remainder = memoryview(data)
    while remainder:
        remainder = remainder[os.write(descriptor, remainder) :]


def _report_durable(writes: list[_Write]) -> None:
    for write in writes:
        write.on_durable()
