"""bytes_transferred against the kernel's counters."""

import subprocess
import sys

import pytest

PROGRAM = """
import subprocess
import numpy as np, psutil, reorder as ro
from tests.support import wait_until

subprocess.run("ip link set lo up".split(), check=True)
values = np.random.default_rng(0).random((8, 1 << 18))
with ro.LocalCluster(2, executors_per_node=1, hosts=2) as cluster, ro.connect(cluster.address) as client:
    initial_bytes = psutil.net_io_counters().bytes_sent
    array = ro.asarray(values, chunks=(1, -1))
    client.sync()
    array.compute()
    kernel_bytes = psutil.net_io_counters().bytes_sent - initial_bytes
    assert kernel_bytes > 2.5 * values.nbytes, "expected an upload, a second copy and a gather"
    wait_until(lambda: client.get_stats()["bytes_transferred"] >= 0.9 * kernel_bytes)
    assert client.get_stats()["bytes_transferred"] <= 1.05 * kernel_bytes
"""


def test_bytes_transferred_matches_the_loopback_counter(pytestconfig):
    if subprocess.run("unshare --net ip link", shell=True, capture_output=True).returncode:
        pytest.skip("needs the commands unshare and ip, and the privilege to create a network namespace")
    command = ["unshare", "--net", sys.executable, "-c", PROGRAM]
    process = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr
