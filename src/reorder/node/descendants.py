"""Finds and kills the processes that an unconfined task has started, also those that left its group.

A descendant can change its session and its environment, close its descriptors and lose its parent. It still
inherits RLIMIT_LOCKS, which Linux does not enforce, so a random value of that limit serves as a tag.
"""

import os
import resource
import secrets
import signal
from collections.abc import Container
from contextlib import suppress

_RLIMIT_LOCKS = 10


def assign_process_tag(pid: int) -> int:
    """Return a new tag, which pid and the processes that it starts from now on have."""
    tag = 1 << 61 | secrets.randbits(61)
    # With a finite hard limit, only the process group can be killed.
    with suppress(ValueError, ProcessLookupError, PermissionError):
        resource.prlimit(pid, _RLIMIT_LOCKS, (tag, resource.getrlimit(_RLIMIT_LOCKS)[1]))
    return tag


def kill_tagged_processes(tags: Container[int]) -> None:
    """Scan until no further process is found, because one can fork during a scan."""
    killed_pids: set[int] = set()
    previous_count = -1
    while len(killed_pids) > previous_count:
        previous_count = len(killed_pids)
        for pid in {int(name) for name in os.listdir("/proc") if name.isdigit()} - killed_pids:
            with suppress(ProcessLookupError, PermissionError):
                if resource.prlimit(pid, _RLIMIT_LOCKS)[0] in tags:
                    os.kill(pid, signal.SIGKILL)
                    killed_pids.add(pid)
