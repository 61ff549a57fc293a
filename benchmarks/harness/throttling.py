"""Slows processes and their children down, by stopping them for most of every short period."""

import os
import signal
import subprocess
import sys
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

PERIOD_SECONDS = 0.02
MAX_PAUSE_SECONDS = 0.1
SPEED = 0.25


@contextmanager
def throttle_processes(pids: Sequence[int], speed: float = SPEED) -> Iterator[None]:
    """Run the processes at speed. A separate process sends the signals, so that the GIL cannot delay them."""
    command = [sys.executable, __file__, str(speed), *map(str, pids)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
        try:
            assert process.stdout is not None
            process.stdout.readline()
            yield
        finally:
            process.kill()
            process.wait()
            _send_signals(_add_children(pids), signal.SIGCONT)


@contextmanager
def occupy_cores(cores: Iterable[int], process_count: int) -> Iterator[None]:
    """Run process_count busy loops on each of cores, as other jobs on a host would."""
    command = [sys.executable, "-c", f"import os\nwhile os.getppid() == {os.getpid()}: sum(range(9999))"]
    with ExitStack() as stack:
        for core in list(cores) * process_count:
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.kill)
            os.sched_setaffinity(process.pid, [core])
        yield


def _add_children(pids: Sequence[int]) -> set[int]:
    """A node replaces its executors while it is throttled."""
    result = set(pids)
    for pid in pids:
        with suppress(OSError):
            result.update(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
    return result


def _send_signals(pids: set[int], number: int) -> None:
    # A parent that ran before its children would find them stopped, and kill them.
    for pid in sorted(pids, reverse=number == signal.SIGCONT):
        with suppress(ProcessLookupError):
            os.kill(pid, number)


def _alternate_signals(speed: float, root_pids: Sequence[int]) -> None:
    parent_pid = os.getppid()
    print(flush=True)
    pids, running_seconds = _add_children(root_pids), PERIOD_SECONDS * speed
    while os.getppid() == parent_pid:
        _send_signals(pids, signal.SIGSTOP)
        time.sleep(min(running_seconds * (1 - speed) / speed, MAX_PAUSE_SECONDS))
        pids, start = _add_children(root_pids), time.monotonic()
        _send_signals(pids, signal.SIGCONT)
        time.sleep(PERIOD_SECONDS * speed)
        running_seconds = time.monotonic() - start  # The sleep can take longer than requested.


if __name__ == "__main__":
    _alternate_signals(float(sys.argv[1]), list(map(int, sys.argv[2:])))
