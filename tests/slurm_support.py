"""A private Slurm: one controller and four slurmd daemons, in namespaces with only the loopback interface."""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from tests.integration.network_namespaces import require_namespaces
from tests.support import wait_until

ROOT_DIRECTORY = Path(__file__).parents[1]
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
NodeName=n[0-3] NodeHostname=localhost NodeAddr=127.0.0.1 Port=[17000-17003] CPUs=2 RealMemory=4096
PartitionName=all Nodes=ALL Default=YES
"""


def run_with_slurm(module_name, *arguments):
    """Run a module that calls start_slurm, and return its output. The PID namespace ends the daemons."""
    if not shutil.which("slurmctld") or os.geteuid():
        pytest.skip("needs Slurm and root")
    require_namespaces()
    # Slurm resolves names with AI_ADDRCONFIG, which requires an address other than 127.0.0.1.
    setup = 'ip link set lo up && ip address add 127.0.0.2/8 dev lo && hostname localhost && "$@"; exit'
    prefix = ["unshare", "--net", "--uts", "--pid", "--kill-child", "--mount-proc", "sh", "-c", setup, "sh"]
    command = [*prefix, sys.executable, "-m", module_name, *arguments]
    return subprocess.check_output(command, cwd=ROOT_DIRECTORY, text=True)


def start_slurm(directory, extra_configuration=""):
    """directory becomes the working, home and temporary directory."""
    os.chdir(directory)
    os.environ.update(SLURM_CONF=f"{directory}/slurm.conf", TMPDIR=directory, HOME=directory)
    Path("slurm.conf").write_text(CONFIGURATION.format(directory) + f"{extra_configuration}\n")
    with open("slurm.log", "w") as log:
        subprocess.Popen(["slurmctld", "-D"], stdout=log, stderr=log)
        for index in range(4):
            Path(f"n{index}").mkdir()
            subprocess.Popen(["slurmd", "-D", "-N", f"n{index}"], stdout=log, stderr=log)
    wait_until(lambda: subprocess.run(["sinfo", "-Nh"], capture_output=True).stdout.count(b"idle ") == 4)
