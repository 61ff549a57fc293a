"""bytes_transferred and bytes_read against the kernel's counters."""

import subprocess
import sys

import numpy as np
import psutil
import pytest
import zarr

import reorder as ro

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


@pytest.mark.long
def test_bytes_transferred_matches_the_loopback_counter(pytestconfig):
    if subprocess.run("unshare --net ip link", shell=True, capture_output=True).returncode:
        pytest.skip("needs the commands unshare and ip, and the privilege to create a network namespace")
    command = ["unshare", "--net", sys.executable, "-c", PROGRAM]
    process = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True)
    assert process.returncode == 0, process.stderr


@pytest.mark.long_except("auto")
@pytest.mark.parametrize("compressors", [None, "auto"])
def test_bytes_read_matches_the_counters_of_the_executors(tmp_path, compressors):
    values = np.random.default_rng(0).integers(0, 1000, (8, 1 << 18))
    zarr.create_array(tmp_path, data=values, chunks=(1, 1 << 18), compressors=compressors)
    with ro.LocalCluster(2, executors_per_node=1) as cluster, ro.connect(cluster.address) as client:

        def count_kernel_bytes():
            executors = [child for pid in cluster.node_pids for child in psutil.Process(pid).children()]
            return sum(executor.io_counters().read_chars for executor in executors)

        ro.from_zarr(tmp_path).min().compute()  # Imports are reads too.
        initial_kernel_bytes, initial_bytes = count_kernel_bytes(), client.get_stats()["bytes_read"]
        ro.from_zarr(tmp_path).persist()
        client.sync()
        kernel_bytes = count_kernel_bytes() - initial_kernel_bytes
        assert kernel_bytes > values.nbytes / 10
        assert client.get_stats()["bytes_read"] - initial_bytes == pytest.approx(kernel_bytes, rel=0.02)
