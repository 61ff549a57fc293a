"""Ownership of a data directory on a file system that has no locks, or only locks of one host.

An owner on this host is identified by its process. One on another host renews the time of its lease file.
No name of a lease file is used twice, so the removal of an expired lease cannot hit a newer one.
"""

import os
import random
import secrets
import socket
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import psutil

from reorder.deploy.fencing import fence_previous_owners, request_fencing
from reorder.durability import LOCK_FILE_NAME, make_descriptor_check, read_lock_times
from reorder.errors import ClusterError
from reorder.linux import read_boot_id
from reorder.primitives.nfs import REMOVAL_ERRORS, suppress_removal

LEASE_PATTERN = "process-*.lease"
_LOCK_HOLDER_PREFIX = "locked-"
RENEWAL_SECONDS = 1.0
LEASE_SECONDS = 30.0
LOCK_HOLDER_LEASE_SECONDS = 5.0
"""How long a process with the lock watches the lease of a process that had it on another host."""


def make_owner_record() -> str:
    """Return a line that names this process for people, and one that identifies it."""
    pid = os.getpid()
    return f"process {pid} on {socket.gethostname()}\n{_get_pid_scope()} {pid} {_read_start_ticks(pid)}\n"


def has_running_owner(directory: Path) -> bool:
    """Return whether the process that last called lock_directory on directory still runs."""
    with suppress_removal():
        is_running = _is_owner_running((directory / LOCK_FILE_NAME).read_text())
        if is_running is not None:
            return is_running
        for path in directory.glob(LEASE_PATTERN):
            if time.time() - _read_lease(path)[1] / 1e9 < LEASE_SECONDS:
                return True
            try:
                _wait_for_expiry(path, LOCK_HOLDER_LEASE_SECONDS)  # The clock of its host may be late.
            except ClusterError:
                return True
    return False


class DirectoryLease:
    """The other methods have no effect before acquire."""

    def __init__(self) -> None:
        self._path: Path | None = None
        self._renewal_time = 0.0
        self._has_lock = self._has_record = self._is_lost = False
        self._check_directory: Callable[[], None] = lambda: None
        self._lock_times: tuple[int, int] | None = None

    def acquire(self, directory: Path, has_lock: bool = False) -> None:
        """Raise ClusterError if the owner runs. One on another host has LEASE_SECONDS to prove that.

        A process that has the lock needs a lease too, because a file system may lack locks on some hosts,
        or keep them local to each host, as with Lustre's localflock.
        """
        prefix = _LOCK_HOLDER_PREFIX if has_lock else ""
        while self._path is None:
            for path in directory.glob(LEASE_PATTERN):
                with suppress_removal():
                    _revoke_lease(path, has_lock and _LOCK_HOLDER_PREFIX in path.name)
            path = directory / LEASE_PATTERN.replace("*", prefix + secrets.token_hex(8))
            path.touch(0o600, exist_ok=False)
            self._has_record = _write_record(path)
            # Of two processes that get here, at least one sees the other's file.
            if list(directory.glob(LEASE_PATTERN)) == [path]:
                self._check_directory = make_descriptor_check(directory, os.open(directory, os.O_PATH))
                self._path, self._has_lock, self._lock_times = path, has_lock, read_lock_times(directory)
            else:
                path.unlink(missing_ok=True)
                time.sleep(random.uniform(0, RENEWAL_SECONDS / 4))
        with self.renew_in_background():
            fence_previous_owners(directory, self.check_held)

    def renew(self) -> bool:
        """Return False if another process has taken the directory, as after a long pause of this one."""
        if self._path is not None and time.monotonic() >= self._renewal_time:
            self._has_record = self._has_record or _write_record(self._path)
            try:
                os.utime(self._path)
            except OSError as error:
                self._is_lost |= self._is_takeover(error, self._path.parent)
            self._renewal_time = time.monotonic() + RENEWAL_SECONDS
        return not self._is_lost

    def is_held(self) -> bool:
        """Ask the file system, at each call."""
        if self._path is not None:
            try:
                os.close(os.open(self._path, os.O_RDONLY))  # NFS would answer stat from its cache.
            except OSError as error:
                self._is_lost |= self._is_takeover(error, self._path.parent)
        return not self._is_lost

    def check_held(self) -> None:
        if self._path is not None and not self.is_held():
            raise ClusterError(
                f"another cluster has taken over data_directory={self._path.parent}, because this one had "
                "not renewed its lease"
            )

    @contextmanager
    def renew_in_background(self) -> Iterator[None]:
        """The block must not fork."""

        def renew_until_finished() -> None:
            while not is_finished.wait(RENEWAL_SECONDS / 4):
                self.renew()

        is_finished = threading.Event()
        (thread := threading.Thread(target=renew_until_finished)).start()
        try:
            yield
        finally:
            is_finished.set()
            thread.join()

    def _is_takeover(self, error: OSError, directory: Path) -> bool:
        """error is of an access to the lease. The holder of a lock outlives the deletion of its files."""
        if error.errno not in REMOVAL_ERRORS:
            return False
        try:
            self._check_directory()
            times = read_lock_times(directory)
            if not self._has_lock:
                return self._path not in list(directory.iterdir())  # The directory may just have returned.
        except OSError:
            return False  # The servers write nothing to a directory that is absent or has replaced theirs.
        is_locked_again = times is not None and (self._lock_times is None or times[0] != self._lock_times[0])
        return is_locked_again or any(path != self._path for path in directory.glob(LEASE_PATTERN))

    def release(self) -> None:
        if self._path is not None:
            with suppress(OSError):
                self._path.unlink()


def _write_record(path: Path) -> bool:
    """Return whether that succeeded. On a full disk the lease stays empty, and is valid without it."""
    with suppress(OSError):
        with open(os.open(path, os.O_WRONLY), "w") as file:
            file.write(make_owner_record())
        return True
    return False


def _revoke_lease(path: Path, has_same_lock: bool) -> None:
    """has_same_lock is whether this process has the lock that the owner had. Only its host proves that."""
    record, _ = _read_lease(path)
    is_remote = record.partition("\n")[0].partition(" on ")[2] not in ("", socket.gethostname())
    if not has_same_lock:
        _wait_for_expiry(path, LEASE_SECONDS)
    elif is_remote:
        _wait_for_expiry(path, LOCK_HOLDER_LEASE_SECONDS)
    elif read_boot_id() in record and _is_owner_running(record) is not False:
        # The lock may be that of a new file or of another mount. Only a renewal tells that from a copy.
        _wait_for_expiry(path, LOCK_HOLDER_LEASE_SECONDS, lambda record: None)
    if (is_remote or not has_same_lock) and _is_owner_running(record) is None:
        request_fencing(path.parent)
    path.unlink()


def _wait_for_expiry(
    path: Path, timeout: float, check_owner: Callable[[str], bool | None] | None = None
) -> None:
    """Watch for a renewal instead of comparing the clocks of two hosts."""
    deadline, check_owner = time.monotonic() + timeout, check_owner or _is_owner_running
    record, initial_time = _read_lease(path)
    is_running = check_owner(record)
    while is_running is None and time.monotonic() < deadline:
        time.sleep(RENEWAL_SECONDS / 4)
        record, renewal_time = _read_lease(path)
        is_running = renewal_time != initial_time or check_owner(record)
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
