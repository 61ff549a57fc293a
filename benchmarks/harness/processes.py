"""Resource use of local processes, as the kernel accounts it."""

import os
import threading
from collections.abc import Iterable
from contextlib import suppress
from pathlib import Path
from typing import Self

import psutil

SAMPLE_INTERVAL_SECONDS = 0.1


def get_process_tree(pid: int) -> list[psutil.Process]:
    with suppress(psutil.NoSuchProcess):
        process = psutil.Process(pid)
        return [process, *process.children(recursive=True)]
    return []


def measure_memory(processes: Iterable[psutil.Process], fields: tuple[str, ...]) -> int:
    """Sum fields of smaps_rollup. Its proportional set sizes count a page that processes share once."""
    kibibytes = 0
    for process in processes:
        with suppress(OSError):
            lines = Path(f"/proc/{process.pid}/smaps_rollup").read_text().splitlines()
            kibibytes += sum(int(line.split()[1]) for line in lines if line.split(":")[0] in fields)
    return 1024 * kibibytes


def measure_usage(excluded: Iterable[psutil.Process] = ()) -> dict[str, float]:
    """Sum the counters of this process and its descendants, which include those of their ended children.

    The bytes are those of read and write calls, whether or not the page cache served them. dirtied_bytes
    counts the pages of files on a disk that were changed, also through a mapping.
    """
    usage = dict.fromkeys(("cpu_seconds", "read_bytes", "written_bytes", "dirtied_bytes"), 0.0)
    for process in set(get_process_tree(os.getpid())) - set(excluded):
        with suppress(psutil.Error):
            counters = process.io_counters()
            usage["cpu_seconds"] += sum(process.cpu_times()[:4])
            usage["read_bytes"] += counters.read_chars
            usage["written_bytes"] += counters.write_chars
            usage["dirtied_bytes"] += counters.write_bytes
    return usage


class MemorySampler:
    """Tracks the largest anonymous plus shared memory of any of several process trees."""

    def __init__(self, pids: list[int]) -> None:
        self._pids = pids
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._sample_until_stopped)
        self.initial_bytes = self.peak_bytes = self._measure_largest_tree()

    def _measure_largest_tree(self) -> int:
        return max(
            (measure_memory(get_process_tree(pid), ("Pss_Anon", "Pss_Shmem")) for pid in self._pids),
            default=0,
        )

    def _sample_until_stopped(self) -> None:
        while not self._is_stopped.wait(SAMPLE_INTERVAL_SECONDS):
            self.peak_bytes = max(self.peak_bytes, self._measure_largest_tree())

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._is_stopped.set()
        self._thread.join()
