"""Forks, signals and reaps server processes. Runs in the launcher, which has a single thread."""

import logging
import os
import signal
import sys
import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import psutil

from reorder.deploy.directories import create_private_directory, lock_directory
from reorder.errors import ClusterError
from reorder.linux import become_subreaper, request_kill_on_parent_exit
from reorder.node.stopping import NodeStopError
from reorder.transport.process_log import LOG_FILE_NAME, trim_log

logger = logging.getLogger(__name__)

STOP_SIGNALS = {signal.SIGTERM, signal.SIGINT, signal.SIGHUP}

LOG_TRIM_INTERVAL_SECONDS = 5.0

LOG_FORMAT = "%(asctime)sZ %(process)d %(levelname)s %(name)s: %(message)s"


def _configure_logging() -> None:
    """Times are in UTC, so that the logs of several hosts can be merged."""
    formatter, handler = logging.Formatter(LOG_FORMAT), logging.StreamHandler()
    formatter.converter = time.gmtime
    handler.setFormatter(formatter)
    logging.basicConfig(level=logging.INFO, handlers=[handler], force=True)


def _leads_group(pid: int) -> bool:
    """A process that leads a session has detached itself, and is meant to outlive its parent."""
    try:
        return os.getpgid(pid) == pid != os.getsid(pid)
    except ProcessLookupError:
        return False


def _list_led_groups(server_pids: set[int]) -> list[int]:
    """Return the children of the servers that lead a group. One scan of all processes serves all servers."""
    processes = psutil.process_iter(["ppid"]) if server_pids else ()
    return [item.pid for item in processes if item.info["ppid"] in server_pids and _leads_group(item.pid)]


class Supervisor:
    """Each server leads a process group, and is killed if this process dies.

    The group holds its descendants, except that an unconfined executor leads a group of its own.
    """

    def __init__(self, private_descriptors: list[int]) -> None:
        """private_descriptors, which the caller may extend later, are closed in each server."""
        self._private_descriptors = private_descriptors
        self._pids: dict[str, int] = {}
        self._exit_codes: dict[str, int] = {}
        self._directories: set[Path] = set()
        self.timed_out_names: set[str] = set()
        """The servers that were killed at the end of their grace period."""
        self._next_trim_time = 0.0
        # Orphaned executors become children of this process, so that it can wait for them.
        become_subreaper()

    def start_process(self, name: str, directory: Path, run_server: Callable[[], object]) -> int:
        self.reap_processes()
        if name in self._pids:
            raise ClusterError(f"{name} is already running, with pid={self._pids[name]}")
        create_private_directory(directory)
        log_descriptor = os.open(directory / LOG_FILE_NAME, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o600)
        supervisor_pid = os.getpid()
        signal.pthread_sigmask(signal.SIG_BLOCK, STOP_SIGNALS)
        try:
            pid = os.fork()
            if pid == 0:
                self._run_child(name, directory, run_server, log_descriptor, supervisor_pid)
        finally:
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
            os.close(log_descriptor)
        os.setpgid(pid, pid)
        self._pids[name] = pid
        self._exit_codes.pop(name, None)
        self._directories.add(directory)
        return pid

    def trim_logs_if_due(self) -> None:
        if time.monotonic() >= self._next_trim_time:
            self._next_trim_time = time.monotonic() + LOG_TRIM_INTERVAL_SECONDS
            for directory in self._directories:
                trim_log(directory)

    def signal_processes(self, names: list[str], signal_number: int) -> None:
        """Signal each running server in names, and its descendants."""
        server_pids = [self._pids[name] for name in names if name in self._pids]
        for group in [*server_pids, *_list_led_groups(set(server_pids))]:
            with suppress(ProcessLookupError):
                os.killpg(group, signal_number)

    def stop_processes(self, names: list[str], grace_seconds: float) -> None:
        """Send SIGTERM, then SIGKILL after grace_seconds. Return when the descendants have exited too."""
        if grace_seconds:
            for name in self._pids.keys() & names:
                os.kill(self._pids[name], signal.SIGTERM)
            self.signal_processes(names, signal.SIGCONT)
            deadline = time.monotonic() + grace_seconds
            while self._pids.keys() & names and time.monotonic() < deadline:
                time.sleep(0.005)
                self.reap_processes()
            self.timed_out_names |= self._pids.keys() & names
        self.signal_processes(names, signal.SIGKILL)
        for name in self._pids.keys() & names:
            self._reap_group(name)

    def stop_all_processes(self, grace_seconds: float) -> None:
        self.stop_processes(list(self._pids), grace_seconds)
        while descendants := psutil.Process().children(recursive=True):  # Those that left their group.
            for descendant in descendants:
                with suppress(psutil.NoSuchProcess):
                    descendant.kill()
            os.wait()

    def reap_processes(self) -> dict[str, int]:
        """Return the exit code, or the negated signal number, of each server that is no longer running."""
        with suppress(ChildProcessError):
            while child := os.waitid(os.P_ALL, 0, os.WEXITED | os.WNOHANG | os.WNOWAIT):
                name = next((name for name, pid in self._pids.items() if pid == child.si_pid), None)
                if name is None:
                    if _leads_group(child.si_pid):  # It is the unconfined executor of a node that has died.
                        os.killpg(child.si_pid, signal.SIGKILL)
                    os.waitpid(child.si_pid, 0)
                else:
                    # The unreaped leader keeps the group id from being reused.
                    os.killpg(child.si_pid, signal.SIGKILL)
                    self._reap_group(name)
        return self._exit_codes

    def _reap_group(self, name: str) -> None:
        pid = self._pids.pop(name)
        self._exit_codes[name] = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        with suppress(ChildProcessError):
            while True:
                os.waitpid(-pid, 0)

    def _run_child(
        self,
        name: str,
        directory: Path,
        run_server: Callable[[], object],
        log_descriptor: int,
        supervisor_pid: int,
    ) -> NoReturn:
        exit_code = 1
        try:
            os.setpgid(0, 0)
            request_kill_on_parent_exit()
            if os.getppid() != supervisor_pid:
                os._exit(exit_code)
            for signal_number in STOP_SIGNALS:
                signal.signal(signal_number, signal.SIG_DFL)
            signal.pthread_sigmask(signal.SIG_UNBLOCK, STOP_SIGNALS)
            os.dup2(log_descriptor, 1)
            os.dup2(log_descriptor, 2)
            for descriptor in (log_descriptor, *self._private_descriptors):
                os.close(descriptor)
            _configure_logging()
            Path("/proc/self/comm").write_text(f"ro-{name}"[:15])
            lock_directory(directory)
            logger.info("Starting %s", name)
            run_server()
            logger.info("Stopped %s", name)
            exit_code = 0
        except (ClusterError, OSError) as error:
            if isinstance(error, NodeStopError):
                exit_code = error.failure
            logger.error("%s failed: %s", name, error, exc_info=not isinstance(error, ClusterError))
        except BaseException:
            logger.exception("%s crashed", name)
        finally:
            with suppress(OSError, ValueError):
                sys.stdout.flush()
            os._exit(exit_code)
