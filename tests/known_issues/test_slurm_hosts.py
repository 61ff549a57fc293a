"""The documented batch script on four Slurm daemons, in a network namespace that has only loopback."""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

import pytest

from reorder.coordinator.admin import wait_for_members
from reorder.transport.credentials import read_connection_file
from tests.slurm_support import ROOT_DIRECTORY, run_with_slurm, start_slurm
from tests.support import wait_until


def run_job(directory, victim):
    """Print the state of the job after the failure of victim."""
    start_slurm(directory)
    script = re.search(r"#!/bin/sh\n#SBATCH[^`]*", (ROOT_DIRECTORY / "docs/operations/batch.md").read_text())[
        0
    ]
    command = f"{sys.executable} -m reorder slurm --executors-per-node 1 --memory-limit 128MiB"
    script = script.replace("reorder slurm", command)
    subprocess.run(["sbatch", "--nodes=4"], input=script, text=True, check=True)
    wait_until(Path("cluster.json").exists)
    wait_for_members(read_connection_file("cluster.json"), 4)
    if victim == "node process":
        path = next(path for path in Path().glob("reorder-*") if not any(path.glob("coordinator-*")))
        os.kill(int((path / "node-0/process.lock").read_text().split()[1]), 9)
    else:
        subprocess.run(["scontrol", "update", f"nodename={victim}", "state=down", "reason=test"], check=True)
    time.sleep(8)
    subprocess.run(["squeue", "--noheader", "--format=%T"], check=True)


@pytest.mark.long
@pytest.mark.parametrize(
    "victim",
    [
        "node process",
        pytest.param(
            "n0", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is the batch host")
        ),
    ],
)
def test_job_survives_the_failure_of_one_host(tmp_path, victim):
    assert "RUNNING" in run_with_slurm("tests.known_issues.test_slurm_hosts", tmp_path, victim)


if __name__ == "__main__":
    run_job(*sys.argv[1:])
