"""Forks the child processes of a node: executors and transfer processes."""

import asyncio
import contextlib
import gc
import os
import signal
import stat
import traceback
import warnings
from collections.abc import Callable, Iterable

MAX_STOPPED_CHECKS = 16
"""A child that a signal has kept stopped for this many ticks of the node is killed."""


def fork_child(run_child: Callable[[], None], descriptors: Iterable[int]) -> int:
    """Return the pid of a process that runs run_child and exits. It keeps only descriptors open."""
    with warnings.catch_warnings(action="ignore", category=DeprecationWarning):
        pid = os.fork()
    if pid:
        return pid
    exit_code = 1
    try:
        # The node's objects own descriptors that are closed below, so none of them may be finalized here.
        gc.freeze()
        signal.set_wakeup_fd(-1)
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        signal.signal(signal.SIGHUP, signal.SIG_DFL)
        signal.signal(signal.SIGCHLD, signal.SIG_DFL)
        signal.signal(signal.SIGVTALRM, signal.SIG_DFL)
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        asyncio._set_running_loop(None)
        _close_descriptors({0, 1, 2, *descriptors})
        run_child()
        exit_code = 0
    except BaseException:
        traceback.print_exc()
    finally:
        # Printing can fail too, and a child that returned into the node's event loop would corrupt it.
        os._exit(exit_code)


def is_child_stopped(pid: int) -> bool:
    """Also true for a child that has exited and has not been reaped."""
    return bool(os.waitid(os.P_PID, pid, os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT))


def _close_descriptors(kept: set[int]) -> None:
    """Close all other descriptors, but keep the numbers of pipes in use.

    The fork handler of libuv replaces the descriptors of its pipe by number, in every later fork too.
    """
    null = os.open(os.devnull, os.O_RDONLY)
    for descriptor in set(map(int, os.listdir("/proc/self/fd"))) - kept - {null}:
        with contextlib.suppress(OSError):  # The descriptor of the listing itself.
            if stat.S_ISFIFO(os.fstat(descriptor).st_mode):
                os.dup2(null, descriptor, inheritable=False)
            else:
                os.close(descriptor)
    os.close(null)
