"""Has the kernel kill the unconfined tasks of a node whose membership lease has expired.

The node may be paused at that time, so the kill must not depend on any process being scheduled. A guard
process holds the write end of a pipe, and a timer that sends it SIGKILL at the deadline. For each protected
executor, a read end is configured to send SIGKILL to its process group when the pipe closes. SIGKILL acts on
stopped processes too. A reaper process, which outlives the node, kills the descendants that left the group.
"""

import fcntl
import mmap
import os
import select
import signal
import socket
import struct
import time
from collections.abc import Callable
from contextlib import suppress
from math import inf

from reorder.linux import KillTimer, request_kill_on_parent_exit
from reorder.node.descendants import kill_tagged_processes

IDLE_SECONDS = 5.0
"""The guard process ends once no executor has been protected for this long."""

_DEADLINE = struct.Struct("d")
_TAG_BYTES = 8
_MAX_PROTECTED_PROCESSES = 4096

ForkFunction = Callable[[Callable[[], None], set[int]], int]
"""Runs a function in a child process that keeps only the given descriptors, and returns its process id."""


class EffectFence:
    def __init__(self, fork_process: ForkFunction) -> None:
        self._fork_process = fork_process
        self._deadline = -inf
        self._guard: _Guard | None = None
        self._descriptors: dict[int, int] = {}
        """The read end of the pipe, by the process id of each protected executor."""
        self._tag_slots: dict[int, tuple[memoryview, int]] = {}
        """The tags of a guard and an index into them, by the same process ids."""
        self._last_use_time = -inf

    def set_deadline(self, deadline: float) -> None:
        """deadline is on the clock of time.monotonic."""
        self._deadline = deadline
        if self._guard is not None:
            self._guard.send_deadline(deadline)
            if not self._descriptors and time.monotonic() - self._last_use_time > IDLE_SECONDS:
                self.close()

    def protect_process(self, pid: int, tag: int) -> bool:
        """Have the group of pid and the processes with tag killed at the deadline, unless that has passed."""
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
        tags = self._guard.tags
        index = next(index for index, value in enumerate(tags) if not value)
        tags[index], self._tag_slots[pid] = tag, (tags, index)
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
        tags, index = self._tag_slots.pop(pid)
        if not is_killed:
            tags[index] = 0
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
        self.tags = memoryview(mmap.mmap(-1, _TAG_BYTES * _MAX_PROTECTED_PROCESSES)).cast("q")
        """Of the protected executors, or 0. The memory is shared with the reaper."""
        self._reaper_pid = fork_process(lambda: _run_reaper(self.read_end, self.tags), {self.read_end})
        self._connection.recv(1)  # The timer is armed, or the guard has ended.

    def send_deadline(self, deadline: float) -> None:
        with suppress(OSError):  # The guard has ended or is stopped, so the earlier deadline applies.
            self._connection.send(_DEADLINE.pack(deadline), socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL)

    def has_exited(self) -> bool:
        return _is_pipe_closed(self.read_end)

    def close(self) -> None:
        os.kill(self._pid, signal.SIGKILL)
        os.waitpid(self._pid, 0)
        os.kill(self._reaper_pid, signal.SIGCONT)
        os.waitpid(self._reaper_pid, 0)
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


def _run_reaper(read_end: int, tags: memoryview) -> None:
    os.setsid()
    signal.signal(signal.SIGTERM, signal.SIG_IGN)
    poller = select.poll()
    poller.register(read_end, select.POLLIN)
    poller.poll()
    if protected_tags := set(tags) - {0}:
        kill_tagged_processes(protected_tags)


def _is_pipe_closed(descriptor: int) -> bool:
    try:
        return not os.read(descriptor, 1)
    except BlockingIOError:
        return False
