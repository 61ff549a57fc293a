"""A private Slurm: one controller and four slurmd daemons, in namespaces with only the loopback interface."""

import os
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pytest

from tests.integration.network_namespaces import require_namespaces
from tests.support import wait_until

ROOT_DIRECTORY = Path(__file__).parents[1]
MAX_LINE_LENGTH = 600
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


def run_with_slurm(module_name, *arguments, directory, timeout=280):
    """Run a module that calls start_slurm, and return its output. The PID namespace ends the daemons.

    directory receives the output. A failure shows the tails of the logs in it.
    """
    if not shutil.which("slurmctld") or os.geteuid():
        pytest.skip("needs Slurm and root")
    require_namespaces()
    # Slurm resolves names with AI_ADDRCONFIG, which requires an address other than 127.0.0.1.
    setup = 'ip link set lo up && ip address add 127.0.0.2/8 dev lo && hostname localhost && "$@"; exit'
    prefix = ["unshare", "--net", "--uts", "--pid", "--kill-child", "--mount-proc", "sh", "-c", setup, "sh"]
    command = [*prefix, sys.executable, "-m", module_name, *arguments]
    stdout_path, stderr_path = directory / "stdout.txt", directory / "stderr.txt"
    with stdout_path.open("w") as stdout, stderr_path.open("w") as stderr:
        try:
            process = subprocess.run(
                command, cwd=ROOT_DIRECTORY, stdout=stdout, stderr=stderr, timeout=timeout
            )
            failure = process.returncode and f"exited with status {process.returncode}"
        except subprocess.TimeoutExpired:
            failure = f"exceeded timeout={timeout}"
    if failure:
        pytest.fail(describe_failure(f"{module_name} {failure}", directory), pytrace=False)
    return stdout_path.read_text()


def read_tail(path, line_count):
    text = re.sub(r"\x1b\[[\d;]*m", "", path.read_text(errors="replace"))  # IPython colors its tracebacks.
    return [line[:MAX_LINE_LENGTH] for line in text.splitlines() if line.strip()][-line_count:]


def describe_failure(summary, directory):
    """The last error comes first, because a log of CI may keep only the first line."""
    error_lines = read_tail(directory / "stderr.txt", 60)
    errors = [line for line in error_lines if re.match(r"[\w.]*(Error|Exception|Empty|Failed)\b", line)]
    lines = [*(errors or error_lines)[-1:], summary, "--- stderr.txt ---", *error_lines]
    patterns = ("stdout.txt", "slurm.log", "**/*.out", "**/process.log")
    for path in [path for pattern in patterns for path in sorted(directory.glob(pattern))]:
        lines += [f"--- {path.relative_to(directory)} ---", *read_tail(path, 10)]
    return "\n".join(lines)


def run_cell(client, cell, expected_status="ok"):
    """Run cell in a Jupyter kernel, and return the reply."""
    print(f"\n{time.strftime('%X')} Running {cell.strip().splitlines()[0]!r}", file=sys.stderr, flush=True)
    reply = client.execute_interactive(cell, stop_on_error=False)["content"]
    print(file=sys.stderr)
    assert reply["status"] == expected_status, f"{reply.get('ename', 'no error')}: {reply.get('evalue')}"
    return reply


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
