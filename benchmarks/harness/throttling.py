"""Slows processes down, by stopping them for most of every short period."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager, suppress

PERIOD_SECONDS = 0.02
SPEED = 0.25


@contextmanager
def throttle_processes(pids: Sequence[int]) -> Iterator[None]:
    """Run the processes at SPEED. A separate process sends the signals, so that the GIL cannot delay them."""
    with subprocess.Popen([sys.executable, __file__, *map(str, pids)], stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            process.stdout.readline()
            yield
        finally:
            process.kill()
            process.wait()
            _send_signals(pids, signal.SIGCONT)


def _send_signals(pids: Sequence[int], number: int) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def _alternate_signals(pids: Sequence[int]) -> None:
    parent_pid = os.getppid()
    print(flush=True)
    while os.getppid() == parent_pid:
        _send_signals(pids, signal.SIGSTOP)
        time.sleep(PERIOD_SECONDS * (1 - SPEED))
        _send_signals(pids, signal.SIGCONT)
        time.sleep(PERIOD_SECONDS * SPEED)


if __name__ == "__main__":
    _alternate_signals(list(map(int, sys.argv[1:])))
