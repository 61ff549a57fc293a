"""Names the thread that owns a staging area, and decides whether it has ended.

flock cannot decide this: on many shared file systems a lock is visible only on its own host. An owner on
another host counts as ended after a timeout.
"""

import os
import re
import secrets
import threading
from functools import cache
from pathlib import Path

import psutil
import xxhash

LOCK_IDLE_TIMEOUT = 120.0
"""Seconds without progress after which a publication is taken over."""

STAGING_IDLE_TIMEOUT = 24 * 3600.0
"""Seconds without a new file after which a staging area is removed."""

_OWNER_PATTERN = re.compile(r"([0-9a-f]{16})-(\d+)-(\d+)-[0-9a-f]{12}$")


@cache
def _get_namespace_id() -> str:
    """Identify the set of processes in which a process id has one meaning."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text()
    return xxhash.xxh3_64_hexdigest(f"{boot_id}{os.stat('/proc/self/ns/pid').st_ino}".encode())


def make_owner_name() -> str:
    return f"{_get_namespace_id()}-{os.getpid()}-{threading.get_native_id()}-{secrets.token_hex(6)}"


def make_process_name(pid: int) -> str:
    return f"{_get_namespace_id()}-{os.getuid()}-{pid}"


def has_process_ended(name: str) -> bool:
    """Return whether name ends with a result of make_process_name, for an ended process of this user."""
    match = re.search(rf"{_get_namespace_id()}-{os.getuid()}-(\d+)$", name)
    return match is not None and not psutil.pid_exists(int(match[1]))


def is_owner_name(name: str) -> bool:
    return _OWNER_PATTERN.search(name) is not None


def has_owner_ended(name: str) -> bool:
    """Return whether the owner with which name ends is known to have stopped writing.

    A thread writes to one target at a time, so an earlier staging area of the calling thread has ended.
    """
    match = _OWNER_PATTERN.search(name)
    if match is None or match[1] != _get_namespace_id():
        return False
    if (thread_id := int(match[3])) == threading.get_native_id():
        return True
    try:
        return psutil.Process(thread_id).status() == psutil.STATUS_ZOMBIE
    except psutil.Error as error:
        return isinstance(error, psutil.NoSuchProcess)
