"""A fork of the calling process that continues the program and has no observable effect.

os.fork is unsuitable. It runs the fork handlers of other libraries in the parent, runs Python handlers and
the finalizers of other threads' state in the child before any filter is installed, and its child raises
SIGCHLD and satisfies os.wait. This module calls clone with no exit signal instead. See
journal/decisions/confined-fork.md.
"""

import _imp
import ctypes
import gc
import mmap
import operator
import os
import random
import resource
import select
import signal

# The child can open no file while fork handlers run. Zarr's drops an event loop, and its ResourceWarning
# imports this module.
import tracemalloc  # noqa: F401
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import cache, partial
from itertools import chain, islice
from pathlib import Path
from typing import NoReturn

import psutil

from reorder.confinement.filters import (
    SINGLE_THREAD_FLAGS,
    allow_calls,
    allow_read_only_open,
    build_base_filter,
    get_no_core_limits,
    get_syscall_number,
    is_confinement_available,
    match_int,
    restrict_writes,
)
from reorder.confinement.inheritance import (
    CHECKED_OPEN_FLAGS,
    OpenDescriptor,
    SharedMapping,
    copy_semaphores,
    get_console_descriptors,
    libc,
    list_descriptors,
    list_writable_shared_mappings,
    reopen_regular_files,
)
from reorder.confinement.interpreter import adapt_interpreter

SETUP_FAILED_EXIT_CODE = 120

_DETACH_TIMEOUT_MS = 1000
_PR_SET_PDEATHSIG = 1
_PR_SET_NO_NEW_PRIVS = 38
_SECCOMP_SET_MODE_FILTER = 1
_BPF_INSTRUCTION_BYTES = 8
_WAIT_FOR_CLONE_CHILDREN = 0x40000000
_PRIVATE_ADVICE = (0, 1, 2, 3, 4, 8, 14, 15)
"""MADV_NORMAL to MADV_DONTNEED, MADV_FREE and the huge page hints. MADV_REMOVE would modify a shared file."""

_ALL_SIGNALS = b"\xff" * 128
"""A full sigset_t."""
_NativeCall = Callable[[], int | None]


class _FilterProgram(ctypes.Structure):
    _fields_ = (("length", ctypes.c_ushort), ("instructions", ctypes.c_char_p))


class ConfinedFork:
    """One end of a fork. pid is 0 in the child, which writes to descriptor; the parent reads from it."""

    def __init__(self, pid: int, descriptor: int) -> None:
        self.pid = pid
        self.descriptor = descriptor

    def kill(self) -> None:
        """Send SIGKILL. Must not be called after reap."""
        os.kill(self.pid, signal.SIGKILL)

    def reap(self) -> int:
        """Wait for the child to end, close the pipe, and return the exit code or the negated signal."""
        _, status = os.waitpid(self.pid, _WAIT_FOR_CLONE_CHILDREN)
        os.close(self.descriptor)
        return os.waitstatus_to_exitcode(status)


def fork_confined(memory_limit: int, timeout: float) -> ConfinedFork:
    """Return twice, like os.fork. Raises OSError if no child started.

    The child may allocate memory_limit more bytes. It dies with SIGALRM after timeout seconds unless it calls
    set_child_timeout, with SIGSYS on a call outside the allow-list, with SIGSEGV on a store to a shared
    mapping, and with SIGKILL when the calling thread ends. It exits at the end of the cell or script.
    """
    if not is_confinement_available():
        raise OSError("this kernel or architecture cannot install seccomp filters")
    parent_pid = os.getpid()
    address_space_limit = psutil.Process().memory_info().vms + memory_limit
    random_state = random.getstate()
    results: list[int] = []
    with ExitStack() as cleanup, ExitStack() as on_failure:
        read_end, write_end = os.pipe()
        on_failure.callback(os.close, read_end)
        # A read from the empty pipe blocks. One from /dev/null would put the child on a wrong path.
        null, (empty_pipe, empty_pipe_write_end) = os.open(os.devnull, os.O_WRONLY), os.pipe()
        kept = (write_end, null, empty_pipe, empty_pipe_write_end)
        for number in kept:
            cleanup.callback(os.close, number)
        console = get_console_descriptors()
        descriptors = [
            OpenDescriptor(item.number, False, None) if item.number in console else item
            for item in list_descriptors()
            if item.number not in kept
        ]
        mappings = list_writable_shared_mappings()
        clone, *child_calls = _prepare_calls(descriptors, mappings, null, empty_pipe, write_end)
        on_failure.callback(_discard_child, results)
        was_collecting = gc.isenabled()
        _run_calls(clone, child_calls, results)
        if os.getpid() != parent_pid:
            try:
                if results or os.getppid() != parent_pid:
                    os._exit(SETUP_FAILED_EXIT_CODE)
                cleanup.pop_all()
                on_failure.pop_all()
                _limit_resources(address_space_limit, timeout)
                _finish_detaching(descriptors, mappings, kept, empty_pipe, parent_pid)
                restrict_writes({write_end, *console})
                random.setstate(random_state)
                adapt_interpreter(exit_child)
                if was_collecting:
                    gc.enable()
                return ConfinedFork(0, write_end)
            except BaseException:
                os._exit(SETUP_FAILED_EXIT_CODE)
        if results[0] < 0:
            raise OSError(ctypes.get_errno(), f"clone failed: {os.strerror(ctypes.get_errno())}")
        cleanup.close()
        _wait_until_detached(read_end)
        with suppress(OSError):
            Path(f"/proc/{results[0]}/oom_score_adj").write_text("1000")
        on_failure.pop_all()
    return ConfinedFork(results[0], read_end)


def set_child_timeout(timeout: float) -> None:
    """In the child, restart the timer that ends it. 0 disables the timer."""
    signal.setitimer(signal.ITIMER_REAL, timeout)


def exit_child() -> NoReturn:
    os._exit(0)


@cache
def _compile_filter() -> _FilterProgram:
    call_filter = build_base_filter()
    # Every descriptor is /dev/null, a private read-only file or a pipe that this module created.
    allow_calls(call_filter, "read readv write writev dup dup3 msync setitimer seccomp", "dup2")
    call_filter.allow("prctl", args=[match_int(0, _PR_SET_NO_NEW_PRIVS)])
    for advice in _PRIVATE_ADVICE:
        call_filter.allow("madvise", args=[match_int(2, advice)])
    for flags in (os.O_DIRECTORY, CHECKED_OPEN_FLAGS):
        allow_read_only_open(call_filter, flags)
    return _FilterProgram(len(call_filter.program) // _BPF_INSTRUCTION_BYTES, call_filter.program)


def _prepare_calls(
    descriptors: list[OpenDescriptor],
    mappings: list[SharedMapping],
    null: int,
    empty_pipe: int,
    write_end: int,
) -> list[_NativeCall]:
    """Return clone, followed by the C calls that confine the child before it runs any Python code."""

    def bind_call(name: str, *arguments: object, is_checked: bool = True) -> _NativeCall:
        function = checked_syscall if is_checked else unchecked_syscall
        words = [ctypes.c_long(value) if isinstance(value, int) else value for value in arguments]
        return partial(function, ctypes.c_long(get_syscall_number(name)), *words)

    checked_syscall, unchecked_syscall = libc["syscall"], libc["syscall"]
    unchecked_syscall.restype = None
    reinitialize_interpreter = ctypes.pythonapi["PyOS_AfterFork_Child"]
    reinitialize_interpreter.restype = None
    # _finish_detaching verifies the result of the unchecked calls on mappings.
    return [
        bind_call("clone", 0, 0, 0, 0, 0),
        bind_call("prctl", _PR_SET_PDEATHSIG, signal.SIGKILL, 0, 0, 0),
        bind_call("prlimit64", 0, resource.RLIMIT_CORE, (ctypes.c_long * 2)(*get_no_core_limits()), 0),
        *[
            bind_call("dup3", empty_pipe if is_readable else null, number, 0, is_checked=False)
            for number, is_readable, _ in descriptors
        ],
        bind_call("write", write_end, b"\0", 1, is_checked=False),
        *[
            bind_call("mprotect", address, nbytes, mmap.PROT_READ, is_checked=False)
            for address, nbytes, _ in mappings
        ],
        bind_call("prctl", _PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0),
        bind_call("seccomp", _SECCOMP_SET_MODE_FILTER, SINGLE_THREAD_FLAGS, ctypes.byref(_compile_filter())),
        reinitialize_interpreter,
    ]


def _run_calls(clone: _NativeCall, child_calls: list[_NativeCall], results: list[int]) -> None:
    """Call clone, then child_calls in the child, and append the first non-zero result, if any, to results.

    In the parent that is the child's pid. No bytecode runs in between, for two reasons. Until
    PyOS_AfterFork_Child, the child's GIL can have a pending request from a thread that does not exist. And
    KeyboardInterrupt must not leave the parent with collection, signals or imports held off.
    """
    old_mask = ctypes.create_string_buffer(len(_ALL_SIGNALS))
    block_signals = partial(libc.pthread_sigmask, signal.SIG_BLOCK, _ALL_SIGNALS, old_mask)
    restore_signals = partial(libc.pthread_sigmask, signal.SIG_SETMASK, old_mask, None)
    parent_calls: list[_NativeCall] = [
        _imp.release_lock,
        restore_signals,
        *([gc.enable] if gc.isenabled() else []),
    ]
    # PyOS_AfterFork_Child releases the import lock in the child.
    calls: list[_NativeCall] = [
        block_signals,
        _imp.acquire_lock,
        gc.disable,
        clone,
        parent_calls.clear,
        *child_calls,
    ]
    first_result = islice(filter(None, map(operator.call, calls)), 1)
    results.extend(chain(first_result, filter(None, map(operator.call, parent_calls))))


def _discard_child(results: list[int]) -> None:
    if results and results[0] > 0:
        os.kill(results[0], signal.SIGKILL)
        os.waitpid(results[0], _WAIT_FOR_CLONE_CHILDREN)


def _wait_until_detached(read_end: int) -> None:
    """Until then the child's duplicates would keep the parent's file locks held and its pipes open."""
    poller = select.poll()
    poller.register(read_end, select.POLLIN)
    if not poller.poll(_DETACH_TIMEOUT_MS) or not os.read(read_end, 1):
        raise OSError(f"the fork did not detach its descriptors within timeout_ms={_DETACH_TIMEOUT_MS}")


def _limit_resources(address_space_limit: int, timeout: float) -> None:
    soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_AS)
    if soft_limit == resource.RLIM_INFINITY or address_space_limit < soft_limit:
        resource.setrlimit(resource.RLIMIT_AS, (address_space_limit, hard_limit))
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGALRM])
    set_child_timeout(timeout)


def _finish_detaching(
    descriptors: list[OpenDescriptor],
    mappings: list[SharedMapping],
    kept: tuple[int, ...],
    empty_pipe: int,
    parent_pid: int,
) -> None:
    """Detach what other threads created between the parent's listing and clone, then restore what is safe."""
    known = {*kept, *(descriptor.number for descriptor in descriptors)}
    for number in {descriptor.number for descriptor in list_descriptors()} - known:
        os.dup2(empty_pipe, number)
    if list_writable_shared_mappings():
        os._exit(SETUP_FAILED_EXIT_CODE)
    reopen_regular_files(descriptors, parent_pid)
    copy_semaphores(mappings)
