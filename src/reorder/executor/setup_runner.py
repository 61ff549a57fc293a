"""Keeps an executor in the state that the setup functions of a launch give it.

A setup cannot be undone, so a launch with other setups needs a new executor.
"""

import fcntl
import os
import signal
import socket
from collections.abc import Callable
from contextlib import AbstractContextManager, chdir, suppress

import psutil
from msgspec import msgpack

from reorder.user_code.classification import CodeManifest
from reorder.user_code.setups import Setup, Setups, run_setup


def _is_internal(descriptor: int) -> bool:
    """A confined task may create these too. An event loop has a pair of sockets."""
    target = os.readlink(f"/proc/self/fd/{descriptor}")
    if not target.startswith("socket:"):
        return target.startswith(("anon_inode:", "pipe:", "/memfd:", "/dev/null"))
    with socket.socket(fileno=os.dup(descriptor)) as copy:
        return copy.family == socket.AF_UNIX and copy.type == socket.SOCK_STREAM and not copy.getpeername()


def _list_outputs() -> set[object]:
    """Return the child processes and the writable descriptors through which a task could have effects."""
    outputs: set[object] = set(psutil.Process().children())
    for descriptor in map(int, os.listdir("/proc/self/fd")):
        with suppress(OSError):
            if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE and not _is_internal(descriptor):
                outputs.add(descriptor)
    return outputs


class SetupRunner:
    def __init__(
        self, accept_changes: Callable[[], AbstractContextManager[None]], confine: Callable[[], object] | None
    ) -> None:
        """confine is None for an executor that stays unconfined."""
        self._accept_changes, self._confine = accept_changes, confine
        self._is_confinable = confine is not None
        self._setups: Setups = ()
        self._epoch = 0
        """In which a launch last required _setups. Each client has its own epochs."""
        self._is_used = self._has_failed = self._has_open_output = False
        self._on_ready: Callable[[], None] | None = None

    def schedule_call(self, function: Callable[[], None]) -> bool:
        """Call function between the first setups and the confinement, or return False if too late."""
        self._on_ready = None if self._is_used else function
        return not self._is_used

    def is_stale(self, setups: Setups | None, epoch: int) -> bool:
        """Return whether a task with Environment.setups needs a new executor."""
        if setups is None:
            return self._has_failed or (bool(self._setups) and epoch != self._epoch)
        return self._has_failed or (self._is_used and setups != self._setups)

    def can_reach(self, setups: Setups | None) -> bool:
        return setups is None or (setups[: len(self._setups)] == self._setups and not self._has_failed)

    def run_setups(self, setups: Setups | None, epoch: int) -> None:
        """Run those that have not run, and then confine the process. Requires can_reach(setups)."""
        self._is_used, self._epoch = True, epoch
        for data in (setups or ())[len(self._setups) :]:
            self._has_failed, outputs = True, _list_outputs()
            try:
                with self._accept_changes(), chdir(os.curdir):
                    run_setup(data)
            except BaseException as error:
                label = msgpack.decode(data, type=Setup).label
                error.add_note(f"The setup function {label} raised this on the host {os.uname().nodename}.")
                raise
            self._has_failed, self._setups = False, (*self._setups, data)
            self._has_open_output |= bool(_list_outputs() - outputs)
        if (on_ready := self._on_ready) is not None:
            self._on_ready = None
            on_ready()
        if (confine := self._confine) is not None:
            self._confine = None
            confine()

    def stop_if_unprotected(self, manifest: CodeManifest) -> None:
        """Confinement does not stop a write to an open descriptor, so the task stops as at any effect."""
        if self._has_open_output and self._is_confinable and not manifest.is_stateless:
            signal.raise_signal(signal.SIGSYS)
