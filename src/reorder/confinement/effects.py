"""Confines an executor, so that a speculative task dies with SIGSYS before its first external effect."""

import errno
import fcntl
import os
import platform
import resource
import socket
import sys
import uuid
from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from functools import partial
from importlib import import_module
from types import ModuleType
from typing import Any

from reorder.confinement.filters import (
    allow_calls,
    allow_read_only_open,
    build_base_filter,
    get_no_core_limits,
    is_confinement_available,
    match_int,
)
from reorder.confinement.import_hooks import add_import_hook
from reorder.confinement.numba_cache import make_numba_cache_read_only

__all__ = ["confine_executor", "is_confinement_available", "prepare_confinement"]

# No call that returns a writable descriptor of an external object is allowed, so these reach only the
# descriptors that the executor held before, those that its node sends, and its own pipes and memfds.
_DESCRIPTOR_CALLS = """
    read readv preadv2 write writev pwrite64 pwritev pwritev2 sendfile copy_file_range readahead
    ftruncate fallocate fsync fdatasync msync madvise dup dup3 close_range
    sendto sendmsg recvfrom recvmsg shutdown getsockname getpeername getsockopt setsockopt
    memfd_create pipe2 eventfd2 signalfd4 timerfd_create timerfd_settime timerfd_gettime
    epoll_create1 epoll_ctl epoll_pwait epoll_pwait2 ppoll pselect6
"""
_DESCRIPTOR_CALLS_X86_64 = "dup2 pipe eventfd epoll_create epoll_wait poll select"
_PROCESS_CALLS = """
    prctl setrlimit sched_setaffinity wait4 waitid capget pkey_alloc pkey_free pkey_mprotect
    rt_sigsuspend rt_sigtimedwait getitimer setitimer timer_create timer_settime timer_gettime timer_delete
"""
_PROCESS_CALLS_X86_64 = "alarm pause"
_SOCKET_TYPE_MASK = 0xF


_mkdir = os.mkdir


def _make_missing_directory(path: Any, mode: int = 0o777, *, dir_fd: int | None = None) -> None:
    """os.mkdir without the system call if path exists. Importing matplotlib makes such a call."""
    if os.access(path, os.F_OK, dir_fd=dir_fd):
        raise FileExistsError(errno.EEXIST, os.strerror(errno.EEXIST), os.fspath(path))
    _mkdir(path, mode, dir_fd=dir_fd)


def _generate_time_uuid(node: int) -> tuple[bytes, None]:
    """Replaces libuuid's generator, which connects to uuidd and writes a clock file. Numba calls uuid1.

    The clock sequence comes from os.urandom, so that the task counts as irreproducible, as with uuid4.
    """
    return uuid.uuid1(node, clock_seq=int.from_bytes(os.urandom(2))).bytes, None


@contextmanager
def _skip_semaphore_probe(module: ModuleType) -> Iterator[None]:
    """Importing joblib, as scikit-learn does, creates and removes a named semaphore to test for support."""
    extension: Any = import_module("_multiprocessing")
    semaphore_type, extension.SemLock = extension.SemLock, lambda *arguments, **options: None
    try:
        yield
    finally:
        extension.SemLock = vars(module)["SemLock"] = semaphore_type


@contextmanager
def _skip_numba_semaphore(module: ModuleType) -> Iterator[None]:
    """Numba creates a named semaphore before its first parallel function, to exclude forks of the process."""
    yield
    vars(module)["_backend_init_process_lock"] = nullcontext()


def confine_executor() -> None:
    """Irreversibly confine all threads of this process. Requires is_confinement_available().

    Descriptors that are already open stay writable, so the caller must hold none that a task must not reach.
    """
    prepare_confinement()()


def prepare_confinement() -> Callable[[], object]:
    """Adapt the libraries to the filter of confine_executor, and return the function that loads it."""
    # This runs `uname -p` once per process. Importing h5py, as any read of a NetCDF-4 file does, asks for it.
    platform.processor()
    # Otherwise urllib3, which rasterio and many others import, binds a socket on import to probe for IPv6.
    # A task that really connects is stopped either way, and runs again in a process that is not confined.
    socket.has_ipv6 = False
    os.mkdir = _make_missing_directory
    uuid._generate_time_safe = partial(_generate_time_uuid, uuid.getnode())  # type: ignore[attr-defined]
    add_import_hook("joblib._multiprocessing_helpers", _skip_semaphore_probe)
    add_import_hook("numba.np.ufunc.parallel", _skip_numba_semaphore)
    make_numba_cache_read_only()
    call_filter = build_base_filter()
    allow_calls(call_filter, _DESCRIPTOR_CALLS, _DESCRIPTOR_CALLS_X86_64)
    allow_calls(call_filter, _PROCESS_CALLS, _PROCESS_CALLS_X86_64)
    for name in ("kill", "tgkill", "tkill"):
        call_filter.allow(name, args=[match_int(0, os.getpid())])
    allow_read_only_open(call_filter)
    # A datagram socket could send to any address, even if it is one of a pair.
    call_filter.allow("socketpair", args=[match_int(1, socket.SOCK_STREAM, _SOCKET_TYPE_MASK)])
    # HDF5 holds a shared lock on a file while it reads.
    for operation in (fcntl.LOCK_SH, fcntl.LOCK_UN):
        call_filter.allow("flock", args=[match_int(1, operation, 0xFFFFFFFF & ~fcntl.LOCK_NB)])
    sys.dont_write_bytecode = True
    resource.setrlimit(resource.RLIMIT_CORE, get_no_core_limits())
    return call_filter.load
