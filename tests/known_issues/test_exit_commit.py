"""The last commit of a program that ends without close()."""

import subprocess
import sys

import pytest

import reorder as ro

PROGRAM = """
import sys
import numpy as np
import reorder as ro

def main():
    client = ro.connect(sys.argv[1])
    state = ro.asarray(np.linspace(-1, 1, 1 << 20), chunks=1 << 16)
    client.sync(durable=True)
    state.max().item()
    forcings = [ro.asarray(np.linspace(0, 10 + month, 1 << 19)) for month in range(12)]
    state += 1

main()
"""


@pytest.mark.long
def test_exit_commits_an_update_beside_locals_that_exceed_the_disks():
    with ro.LocalCluster(2, "256MiB", executors_per_node=1, disk_limit="40MiB") as cluster:
        command = [sys.executable, "-c", PROGRAM, cluster.address]
        process = subprocess.run(command, check=False, capture_output=True, text=True)
        assert process.returncode == 1 and "could not be made durable" in process.stderr
        with ro.connect(cluster.address) as client:
            arrays = client.recover_arrays().values()
            assert [array.max().item() for array in arrays if array.size == 1 << 20] == [2]
