"""Ownership of a data directory on a file system that has no locks.

An owner on this host is identified by its process. One on another host renews the time of its lease file.
No name of a lease file is used twice, so the removal of an expired lease cannot hit a newer one.
"""

import errno
import os
import random
import secrets
import socket
import time
from contextlib import suppress
from pathlib import Path

import psutil

from reorder.durability import LOCK_FILE_NAME
from reorder.errors import ClusterError
from reorder.linux import read_boot_id

LEASE_PATTERN = "process-*.lease"
_LOCK_HOLDER_PREFIX = "locked-"
RENEWAL_SECONDS = 1.0
LEASE_SECONDS = 30.0
LOCK_HOLDER_LEASE_SECONDS = 5.0
"""How long a process with the lock watches the recent lease of a process that had it on another host."""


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
        paths = directory.glob(LEASE_PATTERN)
        return any(time.time() - path.stat().st_mtime < LEASE_SECONDS for path in paths)
    return False


class DirectoryLease:
    """renew and release have no effect before acquire."""

    def __init__(self) -> None:
        self._path: Path | None = None
        self._renewal_time = 0.0
        self._has_lock = False

    def acquire(self, directory: Path, has_lock: bool = False) -> None:
        """Raise ClusterError if the owner runs. One on another host has LEASE_SECONDS to prove that.

        A process that has the lock needs a lease too, because a file system may lack locks on some hosts,
        or keep them local to each host, as with Lustre's localflock.
        """
        prefix = _LOCK_HOLDER_PREFIX if has_lock else ""
        while self._path is None:
            for path in directory.glob(LEASE_PATTERN):
                with suppress(FileNotFoundError):
                    if not (has_lock and _LOCK_HOLDER_PREFIX in path.name):
                        _wait_for_expiry(path, LEASE_SECONDS)
                    elif _is_recent_remote_lease(path):
                        _wait_for_expiry(path, LOCK_HOLDER_LEASE_SECONDS)
                    path.unlink()
            path = directory / LEASE_PATTERN.replace("*", prefix + secrets.token_hex(8))
            with open(os.open(path, os.O_WRONLY | os.O_CREAT, 0o600), "w") as file:
                file.write(make_owner_record())
            # Of two processes that get here, at least one sees the other's file.
            if list(directory.glob(LEASE_PATTERN)) == [path]:
                self._path, self._has_lock = path, has_lock
            else:
                path.unlink(missing_ok=True)
                time.sleep(random.uniform(0, RENEWAL_SECONDS / 4))

    def renew(self) -> bool:
        """Return False if another process has taken the directory, as after a long pause of this one."""
        if self._path is not None and time.monotonic() >= self._renewal_time:
            try:
                os.utime(self._path)
            except OSError as error:
                if error.errno in (errno.ENOENT, errno.ESTALE) and not self._has_lock:
                    return False
            self._renewal_time = time.monotonic() + RENEWAL_SECONDS
        return True

    def release(self) -> None:
        if self._path is not None:
            with suppress(OSError):
                self._path.unlink()


def _is_recent_remote_lease(path: Path) -> bool:
    record, renewal_time = _read_lease(path)
    _, _, host = record.partition("\n")[0].partition(" on ")
    return host not in ("", socket.gethostname()) and abs(time.time() - renewal_time / 1e9) < LEASE_SECONDS


def _wait_for_expiry(path: Path, timeout: float) -> None:
    """Watch for a renewal instead of comparing the clocks of two hosts."""
    deadline = time.monotonic() + timeout
    record, initial_time = _read_lease(path)
    is_running = _is_owner_running(record)
    while is_running is None and time.monotonic() < deadline:
        time.sleep(RENEWAL_SECONDS / 4)
        record, renewal_time = _read_lease(path)
        is_running = renewal_time != initial_time or _is_owner_running(record)
    if is_running:
        owner = record.partition("\n")[0] or "another process"
        raise ClusterError(f"data_directory={path.parent} is in use by {owner}")


def _read_lease(path: Path) -> tuple[str, int]:
    # NFS revalidates its cached attributes on open, but not on stat.
    with path.open(errors="replace") as file:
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
