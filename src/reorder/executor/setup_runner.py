"""Keeps an executor in the state that the setup functions of a launch give it.

A setup cannot be undone, so a launch with other setups needs a new executor.
"""

import os
import signal
from collections.abc import Callable
from contextlib import AbstractContextManager, chdir, suppress

from msgspec import msgpack

from reorder.user_code.classification import CodeManifest
from reorder.user_code.setups import Setup, Setups, run_setup


def _list_writable_descriptors() -> set[str]:
    """The permissions of a link in /proc tell how its descriptor was opened."""
    names = set()
    for entry in list(os.scandir("/proc/self/fd")):
        with suppress(OSError):
            is_internal = os.readlink(entry).startswith(("anon_inode:", "/memfd:", "/dev/null"))
            if entry.stat(follow_symlinks=False).st_mode & 0o200 and not is_internal:
                names.add(entry.name)
    return names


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
            self._has_failed, descriptors = True, _list_writable_descriptors()
            try:
                with self._accept_changes(), chdir(os.curdir):
                    run_setup(data)
            except BaseException as error:
                label = msgpack.decode(data, type=Setup).label
                error.add_note(f"The setup function {label} raised this on the host {os.uname().nodename}.")
                raise
            self._has_failed, self._setups = False, (*self._setups, data)
            self._has_open_output |= bool(_list_writable_descriptors() - descriptors)
        if (confine := self._confine) is not None:
            self._confine = None
            confine()

    def stop_if_unprotected(self, manifest: CodeManifest) -> None:
        """Confinement does not stop a write to an open descriptor, so the task stops as at any effect."""
        if self._has_open_output and self._is_confinable and not manifest.is_stateless:
            signal.raise_signal(signal.SIGSYS)
