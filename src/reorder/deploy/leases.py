"""Ownership of a data directory on a file system that has no locks.

An owner on this host is identified by its process. One on another host renews the time of a lease file.
"""

import os
import socket
import time
from contextlib import suppress
from pathlib import Path

import psutil

from reorder.durability import LOCK_FILE_NAME
from reorder.errors import ClusterError
from reorder.linux import read_boot_id

LEASE_FILE_NAME = "process.lease"
RENEWAL_SECONDS = 1.0
LEASE_SECONDS = 30.0


def make_owner_record() -> str:
    """Return a line that names this process for people, and one that identifies it."""
    pid = os.getpid()
    return f"process {pid} on {socket.gethostname()}\n{_get_pid_scope()} {pid} {_read_start_ticks(pid)}\n"


def has_running_owner(directory: Path) -> bool:
    """Return whether the process that last called lock_directory on directory still runs."""
    with suppress(FileNotFoundError):
        is_running = _is_owner_running((directory / LOCK_FILE_NAME).read_text())
        if is_running is not None:
            return is_running
        return time.time() - (directory / LEASE_FILE_NAME).stat().st_mtime < LEASE_SECONDS
    return False


class DirectoryLease:
    """renew and release have no effect before acquire."""

    def __init__(self) -> None:
        self._path: Path | None = None
        self._renewal_time = 0.0

    def acquire(self, directory: Path) -> None:
        """Raise ClusterError if the owner runs. One on another host has LEASE_SECONDS to prove that."""
        path = directory / LEASE_FILE_NAME
        while self._path is None:
            try:
                descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
            except FileExistsError:
                with suppress(FileNotFoundError):
                    _wait_for_expiry(path)
                    path.unlink()
            else:
                with open(descriptor, "w") as file:
                    file.write(make_owner_record())
                self._path = path

    def renew(self) -> None:
        if self._path is not None and time.monotonic() >= self._renewal_time:
            self._renewal_time = time.monotonic() + RENEWAL_SECONDS
            with suppress(OSError):
                os.utime(self._path)

    def release(self) -> None:
        if self._path is not None:
            with suppress(OSError):
                self._path.unlink()


def _wait_for_expiry(path: Path) -> None:
    """Watch for a renewal instead of comparing the clocks of two hosts."""
    deadline = time.monotonic() + LEASE_SECONDS
    record, initial_time = _read_lease(path)
    is_running = _is_owner_running(record)
    while is_running is None and time.monotonic() < deadline:
        time.sleep(RENEWAL_SECONDS / 4)
        record, renewal_time = _read_lease(path)
        is_running = renewal_time != initial_time or None
    if is_running:
        owner = record.partition("\n")[0] or "another process"
        raise ClusterError(f"data_directory={path.parent} is in use by {owner}")


def _read_lease(path: Path) -> tuple[str, int]:
    with path.open() as file:  # NFS revalidates its cached attributes on open, but not on stat.
        return file.read(), os.fstat(file.fileno()).st_mtime_ns


def _is_owner_running(record: str) -> bool | None:
    """Return None if the process of record is not visible from here."""
    fields = record.partition("\n")[2].split()
    if len(fields) != 3 or fields[0] != _get_pid_scope():
        return None
    pid = int(fields[1])
    try:
        return _read_start_ticks(pid) == fields[2] and psutil.Process(pid).status() != psutil.STATUS_ZOMBIE
    except (OSError, psutil.NoSuchProcess):
        return False


def _get_pid_scope() -> str:
    return f"{read_boot_id()}/{os.readlink('/proc/self/ns/pid')}"


def _read_start_ticks(pid: int) -> str:
    """Unlike psutil's create_time, this does not change when the clock is set."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[19]
