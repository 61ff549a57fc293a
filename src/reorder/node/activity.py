"""Records what a node and its host are doing, ten times per second, to show where a job's time goes."""

import asyncio
import csv
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import psutil

DIRECTORY_VARIABLE = "REORDER_ACTIVITY_DIRECTORY"
SAMPLE_INTERVAL = 0.1


class NodeActivity(NamedTuple):
    epoch: int = 0
    oldest_sequence: int = 0
    """Of the launches that are open on this node, or 0."""
    running_tasks: int = 0
    ready_tasks: int = 0
    tasks_without_inputs: int = 0
    pending_copies: int = 0


class _ProcessGroupClock:
    def __init__(self, get_pids: Callable[[], Iterable[int]]) -> None:
        self._get_pids = get_pids
        self._seconds_by_pid: dict[int, float] = {}

    def measure_cpu_seconds(self) -> float:
        """Return the CPU time of the present processes, plus the last sample of each that has ended."""
        for pid in self._get_pids():
            with suppress(psutil.Error):
                self._seconds_by_pid[pid] = sum(psutil.Process(pid).cpu_times()[:2])
        return sum(self._seconds_by_pid.values())


async def record_activity(
    path: Path,
    get_activity: Callable[[], NodeActivity],
    get_executor_pids: Callable[[], Iterable[int]],
    get_transfer_pids: Callable[[], Iterable[int]],
) -> None:
    """Append rows to the CSV file at path until cancelled. Times and bytes are cumulative."""
    executors, transfers = _ProcessGroupClock(get_executor_pids), _ProcessGroupClock(get_transfer_pids)
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a", buffering=1, newline="") as file:
        writer = csv.writer(file)
        while True:
            host_times = psutil.cpu_times()
            interfaces = psutil.net_io_counters(pernic=True).items()
            counters = [counter for name, counter in interfaces if name != "lo"]
            seconds = {
                "time": time.time(),
                "executor_seconds": executors.measure_cpu_seconds(),
                "transfer_seconds": transfers.measure_cpu_seconds(),
                "node_seconds": time.process_time(),
                "host_seconds": sum(host_times),
                "host_idle_seconds": host_times.idle,
                "host_disk_wait_seconds": host_times.iowait,
                "host_stolen_seconds": host_times.steal,
            }
            row = {name: round(value, 2) for name, value in seconds.items()} | get_activity()._asdict()
            # The maximum, because the traffic of a bond or a tunnel is counted by two interfaces.
            row["host_sent_bytes"] = max((counter.bytes_sent for counter in counters), default=0)
            row["host_received_bytes"] = max((counter.bytes_recv for counter in counters), default=0)
            if not file.tell():
                writer.writerow(row)
            writer.writerow(row.values())
            await asyncio.sleep(SAMPLE_INTERVAL)
