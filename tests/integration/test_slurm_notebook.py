"""SlurmCluster in a Jupyter kernel, on real Slurm."""

import os
import signal
import subprocess
import sys

import pytest
from jupyter_client.manager import start_new_kernel

from tests.slurm_support import ROOT_DIRECTORY, run_cell, run_with_slurm, start_slurm
from tests.support import wait_until

CELLS = [
    """
import os, subprocess, pytest, reorder as ro
from reorder.deploy.batch.schedulers import parse_clock, read_umask
from tests.batch_support import check_run_times, get_max_startup_time
os.umask(0o027)
options = dict(cores=1, memory="1GiB", walltime="00:01:00")
with pytest.raises(ro.ClusterError, match="[Ii]nvalid partition"):
    ro.SlurmCluster(2, queue="missing", **options)
cluster = ro.SlurmCluster(queue="all", job_name="it's #1", log_directory="logs 100%j", **options)
cluster.scale(jobs=2)
client = ro.connect(cluster)
x = ro.zeros(1 << 22, chunks=1 << 18)
cluster
""",
    """
def fail(tile):
    raise KeyError("bad tile")

with pytest.raises(KeyError, match="bad tile"):
    ro.map_blocks(fail, x, dtype=x.dtype)
with pytest.raises(ro.ClusterError, match="batch jobs end"):
    client.sync(durable=True)
""",
    """
cluster.scale(5)
cluster.wait_for_nodes(4)
with pytest.raises(TimeoutError, match="job 5: PENDING"):
    cluster.wait_for_nodes(5, timeout=2)
x = x + 1
cluster.scale(2)
assert len(cluster.get_status().members) == 2
assert (cluster.log_directory / "reorder-1.out").stat().st_mode & 0o777 == 0o600
assert cluster.log_directory.stat().st_mode & 0o777 == 0o700
assert ro.map(lambda _: read_umask(), [0]) == ["0027"]
found_ids = cluster._template.scheduler.find_jobs(cluster._template.request.token)
assert {job.job_id for job in cluster.get_jobs() if job.phase.value == "serving"} <= set(found_ids)
assert not cluster._template.scheduler.find_jobs("reorder")
os.kill(cluster._controller.pid, 9)
""",
    """
def get_job_ids():
    return frozenset(entry.member.job_id for entry in cluster.get_status().members)

generations, expected = [get_job_ids()], 1
while len(generations) < 4:
    x = ro.map_blocks(lambda tile: tile + 1, x, dtype=x.dtype)
    expected += 1
    assert float(x.min()) == float(x.max()) == expected
    if len(job_ids := get_job_ids()) == 2 and job_ids.isdisjoint(generations[-1]):
        generations.append(job_ids)
assert cluster.get_status().eviction_count == 0
listing = subprocess.check_output(["squeue", "--noheader", "--states=all", "--format=%M"], text=True)
check_run_times(list(map(parse_clock, listing.split())), 60, get_max_startup_time(cluster))
""",
]


def list_job_states(*options):
    return subprocess.check_output(["squeue", "--noheader", "--format=%T", *options], text=True).split()


def run_notebook(directory):
    start_slurm(directory, "OverTimeLimit=1")  # check_run_times enforces the wall time.
    manager, client = start_new_kernel()
    client.execute_interactive(f"import sys; sys.path.append({str(ROOT_DIRECTORY)!r})")
    for cell in CELLS:
        run_cell(client, cell)
    os.kill(manager.provisioner.pid, signal.SIGKILL)
    wait_until(lambda: not list_job_states(), timeout=20)
    print("\nstates:", *sorted(set(list_job_states("--states=all"))))


@pytest.mark.long
def test_loop_outlives_three_generations_of_jobs(tmp_path):
    assert "states: CANCELLED COMPLETED\n" in run_with_slurm(
        "tests.integration.test_slurm_notebook", tmp_path, directory=tmp_path
    )


if __name__ == "__main__":
    run_notebook(sys.argv[1])
