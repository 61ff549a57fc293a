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
DURABLE_PROGRAM = """
import sys
import numpy as np
import reorder as ro

client = ro.connect(sys.argv[1])
state = ro.asarray(np.ones(100))
client.sync(durable=True)
"""
INTERRUPT_AT_EXIT = """
import signal

state += 1
client.session.waiter.wait_for_level = lambda *_: signal.raise_signal(signal.SIGINT)
"""


@pytest.fixture(scope="module")
def run_durable_program():
    def run_program(ending):
        command = [sys.executable, "-c", DURABLE_PROGRAM + ending, cluster.address]
        process = subprocess.run(command, check=False, capture_output=True, text=True)
        with ro.connect(cluster.address) as client:
            return process, [array.sum().item() for array in client.recover_arrays().values()]

    with ro.LocalCluster(2, "256MiB", executors_per_node=1) as cluster:
        yield run_program


@pytest.mark.long
def test_interrupted_exit_commit_sets_the_exit_status(run_durable_program):
    process, sums = run_durable_program(INTERRUPT_AT_EXIT)
    assert "KeyboardInterrupt" in process.stderr and process.returncode == 130
    assert sums in ([100], [200])


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a temporary dies like a local of main()")
def test_exit_frees_the_temporary_of_the_last_statement(run_durable_program):
    process, sums = run_durable_program("print(float(state.sum()))")
    process.check_returncode()
    assert sums == [100]


@pytest.mark.long
def test_exit_commits_an_update_beside_locals_that_exceed_the_disks():
    with ro.LocalCluster(2, "256MiB", executors_per_node=1, disk_limit="40MiB") as cluster:
        command = [sys.executable, "-c", PROGRAM, cluster.address]
        process = subprocess.run(command, check=False, capture_output=True, text=True)
        assert process.returncode == 1 and "could not be made durable" in process.stderr
        with ro.connect(cluster.address) as client:
            arrays = client.recover_arrays().values()
            assert [array.max().item() for array in arrays if array.size == 1 << 20] == [2]
