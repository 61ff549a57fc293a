"""Kernel interfaces that the os module lacks, at least in builds for old systems such as conda's."""

import ctypes
import os
import signal
from pathlib import Path

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_MFD_CLOEXEC = 1

_libc = ctypes.CDLL(None, use_errno=True)


def create_memory_file(name: str) -> int:
    """Return the descriptor of a new anonymous file."""
    return _check_result("memfd_create", _libc.memfd_create(name.encode(), _MFD_CLOEXEC))


def request_kill_on_parent_exit() -> None:
    """Have the kernel send SIGKILL to this process when the thread that forked it exits."""
    _set_process_option(_PR_SET_PDEATHSIG, signal.SIGKILL)


def become_subreaper() -> None:
    """Make this process the parent of its orphaned descendants."""
    _set_process_option(_PR_SET_CHILD_SUBREAPER, 1)


def read_boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def _set_process_option(option: int, value: int) -> None:
    _check_result(f"prctl(option={option})", _libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))))


def _check_result(call: str, result: int) -> int:
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{call} failed: {os.strerror(error_number)}")
    return result
