"""A stencil loop on Slurm jobs that keep expiring, against the same loop on jobs that outlast it.

Usage: python benchmarks/job_generations.py [--walltime 00:01:00] [--generations 3] [--repeats 3]
It needs a Slurm with room for twice --jobs.
"""

import argparse
import json
import os
import statistics
import time
from itertools import count

import numpy as np

import reorder as ro


def get_job_ids(cluster):
    return {job.job_id for job in cluster.get_jobs() if job.phase.value in ("serving", "draining")}


def run_loop(arguments, walltime, step_count=None):
    """Run step_count steps, or with None, until --generations sets of jobs have been replaced."""
    options = {"cores": arguments.cores, "memory": arguments.memory, "queue": arguments.queue}
    with ro.SlurmCluster(arguments.jobs, walltime=walltime, **options) as cluster:
        cluster.wait_for_nodes()
        with ro.connect(cluster, progress_bar=False) as client:
            size = (arguments.mebibytes << 20) // 8
            x = (ro.arange(size, chunks=size // 32) % 1000).astype(float)
            expected = float(x.sum())
            client.sync()
            generations, times = [get_job_ids(cluster)], [time.perf_counter()]
            for _ in count() if step_count is None else range(step_count):
                x = ro.map_blocks(np.abs, (x + np.roll(x, 1)) / 2, dtype=float)
                if not np.isclose(total := float(x.sum()), expected, rtol=1e-9):
                    raise RuntimeError(f"the sum is {total}, expected {expected}")
                times.append(time.perf_counter())
                if get_job_ids(cluster).isdisjoint(generations[-1]):
                    generations.append(get_job_ids(cluster))
                if step_count is None and len(generations) > arguments.generations:
                    break
            client.sync()
            return {
                "walltime": walltime,
                "steps": len(times) - 1,
                "seconds": round(time.perf_counter() - times[0], 1),
                "median_step_seconds": round(statistics.median(np.diff(times)), 3),
                "max_step_seconds": round(max(np.diff(times)), 3),
                "replaced_generations": len(generations) - 1,
                "evictions": cluster.get_status().eviction_count,
                "load_average": round(os.getloadavg()[0], 1),
            }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--walltime", default="00:01:00")
    parser.add_argument("--generations", type=int, default=3)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--cores", type=int, default=2)
    parser.add_argument("--memory", default="4GiB")
    parser.add_argument("--queue")
    parser.add_argument("--mebibytes", type=int, default=256)
    arguments = parser.parse_args()
    for _ in range(arguments.repeats):
        expiring = run_loop(arguments, arguments.walltime)
        lasting = run_loop(arguments, "01:00:00", expiring["steps"])
        ratio = round(expiring["seconds"] / lasting["seconds"], 2)
        print(json.dumps({"ratio": ratio, "expiring": expiring, "lasting": lasting}), flush=True)
