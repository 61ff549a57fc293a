"""The documented commands on four Slurm daemons, in a network namespace that has only loopback."""

import os
import re
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

import reorder as ro
from reorder.coordinator.admin import wait_for_members
from reorder.transport.credentials import read_connection_file
from tests.slurm_support import ROOT_DIRECTORY, describe_failure, run_with_slurm, start_slurm
from tests.support import wait_until


def crash_processes(roots):
    """None of them can react. Children die first, because a stopped orphan gets SIGHUP and SIGCONT."""
    processes = [process for root in roots for process in (root, *root.children(recursive=True))]
    for signal_number, ordered_processes in ((signal.SIGSTOP, processes), (signal.SIGKILL, processes[::-1])):
        for process in ordered_processes:
            with suppress(psutil.NoSuchProcess):
                process.send_signal(signal_number)


def set_host_down(name):
    subprocess.run(["scontrol", "update", f"nodename={name}", "state=down", "reason=test"], check=True)


def run_job(directory, submitter, victim):
    """Print the state of the job after the failure of victim."""
    start_slurm(directory)
    command = f"{sys.executable} -m reorder slurm --executors-per-node 1 --memory-limit 128MiB"
    manual = (ROOT_DIRECTORY / "docs/operations/batch.md").read_text().replace("reorder slurm", command)
    if submitter == "sbatch":
        script = re.search(r"#!/bin/sh\n#SBATCH[^`]*", manual)[0].replace(
            "\nsrun", "\necho $$ > batch.pid\nsrun"
        )
        subprocess.run(["sbatch", "--nodes=4"], input=script, text=True, check=True)
    else:
        script = re.search(r"setsid salloc [^`]*2>&1", manual)[0].replace("--nodes=600", "--nodes=4")
        shell = subprocess.Popen(script, shell=True)
    wait_until(Path("cluster.json").exists)
    wait_for_members(read_connection_file("cluster.json"), 4)
    with ro.connect("cluster.json") as client:
        client.publish("x", ro.arange(1000, chunks=50).persist())
    if victim == "login host":
        crash_processes([psutil.Process(shell.pid)])
    elif victim == "batch host":
        lock_path = next(Path().glob("reorder-*/coordinator-0/process.lock"))
        pids = [Path("n0.pid").read_text(), Path("batch.pid").read_text(), lock_path.read_text().split()[1]]
        slurmd, *tasks = (psutil.Process(int(pid)) for pid in pids)
        crash_processes(
            [slurmd, *(task.parents()[-2] for task in tasks)]
        )  # Each slurmstepd is a child of init.
        set_host_down("n0")  # As after SlurmdTimeout.
    elif victim == "node process":
        path = next(path for path in Path().glob("reorder-*") if not any(path.glob("coordinator-*")))
        os.kill(int((path / "node-0/process.lock").read_text().split()[1]), 9)
    else:
        set_host_down(victim)
    time.sleep(8)
    subprocess.run(["squeue", "--noheader", "--format=%T"], check=True)
    try:
        with ro.connect("cluster.json") as client:
            print(f"sum={int(client.get_published('x').sum())}")
    except (FileNotFoundError, ro.ClusterError) as error:
        print(repr(error))


@pytest.mark.long
@pytest.mark.parametrize(
    ("submitter", "victim"),
    [
        ("salloc", "n0"),
        ("salloc", "login host"),
        ("sbatch", "node process"),
        ("sbatch", "batch host"),
        pytest.param(
            "sbatch",
            "n0",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="its slurmd kills the script"),
        ),
    ],
)
def test_job_survives_the_failure_of_one_host(tmp_path, submitter, victim):
    output = run_with_slurm(
        "tests.known_issues.test_slurm_hosts", tmp_path, submitter, victim, directory=tmp_path
    )
    assert "RUNNING" in output and "sum=499500" in output, describe_failure(output, tmp_path)


if __name__ == "__main__":
    run_job(*sys.argv[1:])
