"""C2: four Slurm jobs end during a loop that publishes each step, and three other jobs resume it.

walltime: the jobs reach their limit of one minute, and the partition starts no others.
kill: the jobs get SIGKILL without notice. The benchmark starts a private Slurm, which needs root.
"""

import json
import subprocess
import sys
import time
from contextlib import suppress
from itertools import count
from pathlib import Path
from tempfile import TemporaryDirectory
from threading import Timer
from typing import Any

import click
import numpy as np
import xarray as xr

import reorder as ro
from benchmarks.harness.report import print_line
from tests.slurm_support import run_with_slurm, start_slurm

WALLTIME_SECONDS = 60
STEP_SECONDS = 0.2


def increment_tile(tile: Any) -> Any:
    time.sleep(STEP_SECONDS / 4)
    return tile + 1


def set_partition_state(state: str) -> None:
    subprocess.run(["scontrol", "update", "PartitionName=all", f"State={state}"], check=True)


def kill_jobs() -> None:
    subprocess.run(["scancel", "--signal=KILL", "--state=RUNNING", "--partition=all"], check=True)


def publish_until_failure(options: dict[str, Any], size: int, kill_seconds: float) -> dict[int, float]:
    """Return the time at which the publication of each step returned."""
    publication_times = {}
    with suppress(ro.ClusterError), ro.SlurmCluster(4, **options) as cluster:
        cluster.wait_for_nodes()
        set_partition_state("DOWN")
        # Slurm itself enforces the wall time up to 30 s late.
        end_times = [job.start_time + WALLTIME_SECONDS for job in cluster.get_jobs() if job.start_time]
        (timer := Timer(min(kill_seconds, min(end_times) - time.time()), kill_jobs)).start()
        try:
            with ro.connect(cluster, progress_bar=False) as client:
                values = ro.arange(size, chunks=size // 16).astype(float)
                for step in count(1):
                    values = ro.map_blocks(increment_tile, values, dtype=float)
                    client.publish("state", xr.DataArray(values, attrs={"step": step}))
                    publication_times[step] = time.perf_counter()
        finally:
            timer.join()
    return publication_times


def measure_resumption(kind: str, mebibytes: int, interval: float, kill_seconds: float) -> dict[str, Any]:
    size = (mebibytes << 20) // 8
    options: dict[str, Any] = {"cores": 1, "memory": "2GiB", "walltime": "00:01:00"}
    options |= {"checkpoint": "checkpoints"} | ({"checkpoint_interval": interval} if kind == "kill" else {})
    times = publish_until_failure(options, size, kill_seconds if kind == "kill" else WALLTIME_SECONDS)
    set_partition_state("UP")
    start = time.perf_counter()
    with ro.SlurmCluster(3, **options) as cluster, ro.connect(cluster, progress_bar=False) as client:
        state = client.get_published("state")
        resume_seconds, bytes_read = time.perf_counter() - start, client.get_stats()["bytes_read"]
        step, last_step = state.attrs["step"], max(times)
        np.testing.assert_array_equal(state.to_numpy(), np.arange(size) + step)
    return {
        "published_steps": last_step,
        "resumed_step": step,
        "lost_seconds": round(times[last_step] - times[min(step, last_step)], 1),
        "resume_seconds": round(resume_seconds, 1),
        "bytes_read": bytes_read,
    }


@click.command(help=__doc__)
@click.argument("kind", type=click.Choice(["walltime", "kill"]))
@click.option("--mebibytes", type=click.IntRange(min=1), default=128, show_default=True)
@click.option("--interval", type=click.FloatRange(min=0), default=5, help="checkpoint_interval, for kill.")
@click.option("--kill-seconds", type=click.FloatRange(min=0), default=20, show_default=True)
@click.option("--in-namespace", is_flag=True, hidden=True)
def main(in_namespace: bool, **options: Any) -> None:
    with TemporaryDirectory(ignore_cleanup_errors=True) as directory:
        if in_namespace:
            start_slurm(directory)
            print(json.dumps(measure_resumption(**options)))
        else:
            arguments = ["benchmarks.allocation_end", *sys.argv[1:], "--in-namespace"]
            print_line(run_with_slurm(*arguments, directory=Path(directory), timeout=None).strip())


if __name__ == "__main__":
    main()
