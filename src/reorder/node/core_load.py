"""Measures how busy the node's cores are, and how much of them its executors get."""

import os
from collections.abc import Iterable

import psutil

from reorder.linux import read_cpu_seconds
from reorder.protocol.health import HealthMetrics


class CoreLoadSampler:
    def __init__(self) -> None:
        self._time = self._idle_seconds = self._total_seconds = 0.0
        self._seconds_by_pid: dict[int, float] = {}

    def update_metrics(self, health: HealthMetrics, executor_pids: Iterable[int], now: float) -> None:
        """Set core_utilization and executor_cpu_share for the time since the previous call."""
        cores = os.sched_getaffinity(0)
        times = [item for core, item in enumerate(psutil.cpu_times(percpu=True)) if core in cores]
        # A process of low priority yields its core.
        idle_seconds = sum(item.idle + item.iowait + item.nice for item in times)
        total_seconds = sum(map(sum, times))
        if total_seconds <= self._total_seconds or now <= self._time:
            health.core_utilization = 0.0
        else:
            idle_share = (idle_seconds - self._idle_seconds) / (total_seconds - self._total_seconds)
            health.core_utilization = 1 - idle_share
        seconds_by_pid = {pid: read_cpu_seconds(pid) for pid in executor_pids}
        cpu_seconds = sum(
            max(0.0, seconds - self._seconds_by_pid.get(pid, 0.0)) for pid, seconds in seconds_by_pid.items()
        )
        usable_seconds = (now - self._time) * min(len(cores), max(1, health.running_count))
        health.executor_cpu_share = cpu_seconds / usable_seconds if usable_seconds > 0 else 1.0
        self._time, self._seconds_by_pid = now, seconds_by_pid
        self._idle_seconds, self._total_seconds = idle_seconds, total_seconds
