"""Has the kernel kill the unconfined tasks of a node whose membership lease has expired.

The node may be paused at that time, so the kill must not depend on any process being scheduled. A guard
process holds the write end of a pipe, and a timer that sends it SIGKILL at the deadline. For each protected
executor, a read end is configured to send SIGKILL to its process group when the pipe closes. That covers the
processes that a task has started. SIGKILL acts on stopped processes too.
"""

import fcntl
import os
import signal
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from math import inf

from reorder.linux import KillTimer, request_kill_on_parent_exit

IDLE_SECONDS = 5.0
"""The guard process ends once no executor has been protected for this long."""

_DEADLINE = struct.Struct("d")

ForkFunction = Callable[[Callable[[], None], set[int]], int]
"""Runs a function in a child process that keeps only the given descriptors, and returns its process id."""


class EffectFence:
    def __init__(self, fork_process: ForkFunction) -> None:
        self._fork_process = fork_process
        self._deadline = -inf
        self._guard: _Guard | None = None
        self._descriptors: dict[int, int] = {}
        """The read end of the pipe, by the process id of each protected executor."""
        self._last_use_time = -inf

    def set_deadline(self, deadline: float) -> None:
        """deadline is on the clock of time.monotonic."""
        self._deadline = deadline
        if self._guard is not None:
            self._guard.send_deadline(deadline)
            if not self._descriptors and time.monotonic() - self._last_use_time > IDLE_SECONDS:
                self.close()

    def protect_process(self, pid: int) -> bool:
        """Have the group that pid leads killed at the deadline. Return False if that has passed."""
        if time.monotonic() >= self._deadline:
            return False
        if self._guard is not None and self._guard.has_exited():
            self.close()
        if self._guard is None:
            self._guard = _Guard(self._fork_process, self._deadline)
        # Opening the pipe again gives it a file description, and so an owner, of its own.
        descriptor = os.open(f"/proc/self/fd/{self._guard.read_end}", os.O_RDONLY | os.O_NONBLOCK)
        fcntl.fcntl(descriptor, fcntl.F_SETOWN, -pid)
        fcntl.fcntl(descriptor, fcntl.F_SETSIG, signal.SIGKILL)
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_ASYNC | os.O_NONBLOCK)
        self._descriptors[pid] = descriptor
        if _is_pipe_closed(descriptor):  # The guard ended before the signal was configured.
            os.killpg(pid, signal.SIGKILL)
        return True

    def release_process(self, pid: int) -> bool:
        """End the protection of pid, if it has any. Return whether the fence has killed it."""
        if (descriptor := self._descriptors.pop(pid, None)) is None:
            return False
        self._last_use_time = time.monotonic()
        # A child that was just forked may share the description, so closing it is not enough.
        fcntl.fcntl(descriptor, fcntl.F_SETFL, os.O_NONBLOCK)
        is_killed = _is_pipe_closed(descriptor)
        os.close(descriptor)
        return is_killed

    def close(self) -> None:
        if self._guard is not None:
            self._guard.close()
            self._guard = None


class _Guard:
    def __init__(self, fork_process: ForkFunction, deadline: float) -> None:
        self.read_end, write_end = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        self._connection, guard_end = socket.socketpair(type=socket.SOCK_SEQPACKET)
        self._pid = fork_process(lambda: _run_guard(guard_end, deadline), {write_end, guard_end.fileno()})
        os.close(write_end)
        guard_end.close()
        self._connection.recv(1)  # The timer is armed, or the guard has ended.

    def send_deadline(self, deadline: float) -> None:
        with suppress(OSError):  # The guard has ended or is stopped, so the earlier deadline applies.
            self._connection.send(_DEADLINE.pack(deadline), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)

    def has_exited(self) -> bool:
        return _is_pipe_closed(self.read_end)

    def close(self) -> None:
        os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)
        os.close(self.read_end)
        self._connection.close()


def _run_guard(connection: socket.socket, deadline: float) -> None:
    request_kill_on_parent_exit()
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # The node keeps running tasks while it drains.
    timer = KillTimer()
    timer.set_deadline(deadline)
    connection.send(b"\0")
    while message := connection.recv(_DEADLINE.size):
        timer.set_deadline(*_DEADLINE.unpack(message))


def _is_pipe_closed(descriptor: int) -> bool:
    try:
        return not os.read(descriptor, 1)
    except BlockingIOError:
        return False
