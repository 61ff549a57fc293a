"""Kernel interfaces that the os module lacks, at least in builds for old systems such as conda's."""

import ctypes
import errno
import os
import platform
import signal
import struct
import time
from pathlib import Path

UNSUPPORTED_LOCK_ERRNOS = (errno.ENOLCK, errno.ENOSYS, errno.EOPNOTSUPP, 524)
"""From a file system without locks. 524 is the kernel's ENOTSUPP, which Cray's DVS passes on."""

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36
_MFD_CLOEXEC = 1
_SIGEV_SIGNAL = 0
_TIMER_ABSTIME = 1
_SCHED_FLAG_RESET_ON_FORK = 1
_SCHED_ATTR = struct.Struct("IIQiIQQQ")
_SCHED_SETATTR_NUMBERS = {"x86_64": 314, "aarch64": 274}
"""glibc has a wrapper only from version 2.41."""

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


def request_time_slice(seconds: float) -> None:
    """Let this thread preempt those with longer slices when it wakes. Its share of the CPU stays the same.

    New threads and processes get the default slice. It is a hint, which Linux ignores before version 6.12.
    """
    number = _SCHED_SETATTR_NUMBERS.get(platform.machine())
    if number is not None and os.sched_getscheduler(0) == os.SCHED_OTHER:
        fields = (os.SCHED_OTHER, _SCHED_FLAG_RESET_ON_FORK, os.nice(0), 0, int(seconds * 1e9), 0, 0)
        _libc.syscall(number, 0, _SCHED_ATTR.pack(_SCHED_ATTR.size, *fields), 0)


class KillTimer:
    """Has the kernel send SIGKILL to this process at a deadline, even if the process is stopped."""

    def __init__(self) -> None:
        self._library = ctypes.CDLL("librt.so.1", use_errno=True)
        self._id = ctypes.c_void_p()
        event = (ctypes.c_int * 16)(0, 0, signal.SIGKILL, _SIGEV_SIGNAL)  # struct sigevent
        result = self._library.timer_create(time.CLOCK_BOOTTIME, event, ctypes.byref(self._id))
        _check_result("timer_create", result)

    def set_deadline(self, deadline: float) -> None:
        """deadline is on the clock of time.monotonic. A suspension of the host counts toward it."""
        boot_deadline = time.clock_gettime(time.CLOCK_BOOTTIME) + deadline - time.monotonic()
        # A time of 0 would disarm the timer.
        times = (ctypes.c_long * 4)(
            0, 0, *divmod(int(max(1, boot_deadline * 1e9)), 10**9)
        )  # struct itimerspec
        _check_result("timer_settime", self._library.timer_settime(self._id, _TIMER_ABSTIME, times, None))


def read_cpu_seconds(pid: int) -> float:
    """Return the CPU time of all threads of a process, or 0 if it has exited."""
    clock_id = ctypes.c_int()
    try:
        return (
            0.0
            if _libc.clock_getcpuclockid(pid, ctypes.byref(clock_id))
            else time.clock_gettime(clock_id.value)
        )
    except OSError:
        return 0.0


def read_boot_id() -> str:
    return Path("/proc/sys/kernel/random/boot_id").read_text().strip()


def _set_process_option(option: int, value: int) -> None:
    _check_result(f"prctl(option={option})", _libc.prctl(option, *map(ctypes.c_ulong, (value, 0, 0, 0))))


def _check_result(call: str, result: int) -> int:
    if result < 0:
        error_number = ctypes.get_errno()
        raise OSError(error_number, f"{call} failed: {os.strerror(error_number)}")
    return result
