"""The end time of the job of `reorder slurm`, which a suspension or a new time limit changes."""

import logging
import os
import socket
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from math import inf, isfinite
from pathlib import Path

from reorder.deploy.batch.schedulers import get_output, parse_clock, run_command
from reorder.errors import ClusterError

logger = logging.getLogger("reorder.batch")

END_TIME_FILE_NAME = "job-end-time"
POLL_SECONDS = 15.0


def read_end_time(connection_file: str | os.PathLike[str]) -> float | None:
    """Return a Unix time, inf without a limit, -inf if it is unknown, or None if no process polls it."""
    try:
        return float(_get_path(connection_file).read_text())
    except (OSError, ValueError):
        return None


def query_end_time(job_id: str) -> float:
    now = time.time()
    text = get_output(run_command(["squeue", "--noheader", f"--jobs={job_id}", "--format=%A %L"]))
    # The id of a job array's last element also selects the other elements.
    clocks = [line.split()[-1] for line in text.splitlines() if line.startswith(f"{job_id} ")]
    if not clocks:
        raise ClusterError(f"squeue does not list job_id={job_id}")
    if clocks[0] in ("UNLIMITED", "NOT_SET"):
        return inf
    return now + (parse_clock(clocks[0]) or 0)  # Beyond the limit, squeue prints INVALID.


@contextmanager
def poll_end_time(
    job_id: str, connection_file: Path, initial_end_time: float | None
) -> Iterator[float | None]:
    """Keep the end time in a file beside connection_file. Several hosts may do that at once.

    Yield the first value if it is finite, for the clients that have a copy of connection_file.
    """
    path, is_stopped = _get_path(connection_file), threading.Event()

    def update_file() -> None:
        try:
            end_time = query_end_time(job_id)
        except ClusterError as error:
            if initial_end_time is not None or path.exists():
                return
            logger.warning("Each publish writes a checkpoint while the wall time is unknown: %s", error)
            end_time = -inf
        temporary_path = path.with_name(f"{path.name}.{socket.gethostname()}.{os.getpid()}")
        with suppress(OSError):  # The next poll tries again.
            temporary_path.write_text(str(end_time))
            temporary_path.replace(path)

    def run_thread() -> None:
        while not is_stopped.wait(POLL_SECONDS):
            update_file()

    update_file()
    threading.Thread(target=run_thread, name="reorder-end-time", daemon=True).start()
    try:
        end_time = read_end_time(connection_file)
        yield end_time if end_time is not None and isfinite(end_time) else initial_end_time
    finally:
        is_stopped.set()


def _get_path(connection_file: str | os.PathLike[str]) -> Path:
    return Path(connection_file).resolve().with_name(END_TIME_FILE_NAME)
