"""The documented batch script on four Slurm daemons, in a network namespace that has only loopback."""

import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from reorder.coordinator.admin import wait_for_members
from reorder.transport.credentials import read_connection_file
from tests.integration.network_namespaces import require_namespaces
from tests.support import wait_until

ROOT_DIRECTORY = Path(__file__).parents[2]
CONFIGURATION = """
ClusterName=test
SlurmctldHost=localhost(127.0.0.1)
AuthType=auth/none
CredType=cred/none
PlugStackConfig={0}/plugstack.conf
StateSaveLocation={0}
SlurmdSpoolDir={0}/%n
SlurmctldPidFile={0}/slurmctld.pid
SlurmdPidFile={0}/%n.pid
ProctrackType=proctrack/linuxproc
TaskPlugin=task/none
MpiDefault=none
MailProg=/bin/true
SlurmdParameters=config_overrides
KillOnBadExit=1
NodeName=n[0-3] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[17000-17003]
PartitionName=all Nodes=ALL Default=YES
"""


def run_job(directory, victim):
    """Print the state of the job after the failure of victim. The PID namespace ends the daemons."""
    os.chdir(directory)
    os.environ.update(SLURM_CONF=f"{directory}/slurm.conf", TMPDIR=directory, HOME=directory)
    Path("slurm.conf").write_text(CONFIGURATION.format(directory))
    subprocess.Popen(["slurmctld", "-D"])
    for index in range(4):
        Path(f"n{index}").mkdir()
        subprocess.Popen(["slurmd", "-D", "-N", f"n{index}"])
    wait_until(lambda: subprocess.run(["sinfo", "-Nh"], capture_output=True).stdout.count(b"idle ") == 4)
    script = re.search(
        r"#!/bin/sh\n#SBATCH[^`]*", (ROOT_DIRECTORY / "docs/operations/deployment.md").read_text()
    )[0]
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
@pytest.mark.skipif(not shutil.which("slurmctld"), reason="needs Slurm")
@pytest.mark.parametrize(
    "victim",
    [
        "node process",
        pytest.param("n0", marks=pytest.mark.xfail(raises=AssertionError, reason="it is the batch host")),
    ],
)
def test_job_survives_the_failure_of_one_host(tmp_path, victim):
    require_namespaces()
    setup = 'ip link set lo up && ip address add 127.0.0.2/8 dev lo && hostname localhost && "$@"; exit'
    prefix = ["unshare", "--net", "--uts", "--pid", "--kill-child", "--mount-proc", "sh", "-c", setup, "sh"]
    command = [*prefix, sys.executable, "-m", "tests.known_issues.test_slurm_hosts", tmp_path, victim]
    assert "RUNNING" in subprocess.check_output(command, cwd=ROOT_DIRECTORY, text=True)


if __name__ == "__main__":
    run_job(*sys.argv[1:])
