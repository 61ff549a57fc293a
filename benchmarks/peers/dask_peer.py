"""Dask, with the scheduler in its own process and without the dashboard and the profiler."""

import os
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from tempfile import TemporaryDirectory
from typing import Any

import distributed

SETTINGS = {
    "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
    "DASK_DISTRIBUTED__ADMIN__TICK__INTERVAL": "1s",
    "DASK_DISTRIBUTED__ADMIN__SYSTEM_MONITOR__INTERVAL": "5s",
    "DASK_LOGGING__DISTRIBUTED": "critical",
}


class DaskPeer:
    def __init__(self, client: Any) -> None:
        self.client = client

    def map(self, function: Any, arguments: list[Any]) -> list[Any]:
        return list(self.client.map(function, arguments, pure=False))

    def wait(self, futures: list[Any]) -> None:
        distributed.wait(futures)

    def gather(self, futures: list[Any]) -> list[Any]:
        return list(self.client.gather(futures))


WORKER_OPTIONS = ["--nthreads", "1", "--no-nanny", "--memory-limit", "0"]


@contextmanager
def start_peer(
    core_count: int,
    memory_limit: int = 0,
    disk_limit: int = 0,
    local_directory: str | None = None,
    thread_count: int = 1,
) -> Iterator[DaskPeer]:
    """The limits are in bytes per worker. 0 is no limit. Workers spill below local_directory."""
    environment = (
        os.environ | SETTINGS | {"DASK_DISTRIBUTED__WORKER__MEMORY__MAX_SPILL": str(disk_limit or False)}
    )
    if memory_limit:  # As under Dask's nanny. Memory that glibc keeps would count against the limit.
        environment.pop("MALLOC_MMAP_THRESHOLD_", None)
        environment["MALLOC_TRIM_THRESHOLD_"] = str(1 << 16)
    with ExitStack() as stack:
        directory = stack.enter_context(TemporaryDirectory(dir=local_directory))
        scheduler_file = f"{directory}/scheduler.json"
        shared = ["--scheduler-file", scheduler_file, "--host", "127.0.0.1", "--no-dashboard"]
        worker = ["worker", *shared, *WORKER_OPTIONS, "--memory-limit", str(memory_limit)]
        worker += ["--nthreads", str(thread_count)]
        worker_count = core_count // thread_count
        for arguments in [
            ["scheduler", *shared],
            *[[*worker, "--local-directory", directory]] * worker_count,
        ]:
            command = [sys.executable, "-m", "dask", *arguments]
            process = stack.enter_context(subprocess.Popen(command, env=environment))
            stack.callback(process.kill)
        client = stack.enter_context(distributed.Client(scheduler_file=scheduler_file, timeout=120))
        client.wait_for_workers(worker_count, timeout=120)
        yield DaskPeer(client)
