"""Transfer processes are killed and paused while they move blocks between two hosts."""

import os
import re
import signal
import threading
from contextlib import suppress

import numpy as np
import psutil
import pytest

import reorder as ro
from tests.support import wait_until

VALUES = np.random.default_rng(0).integers(0, 1 << 30, (1024, 1024))


@pytest.fixture
def cluster():
    with ro.LocalCluster(nodes=2, hosts=2, executors_per_node=1, memory_limit="512MiB") as cluster:
        yield cluster


def get_transfer_pids(cluster, index):
    log = (cluster.node_directories[index] / "process.log").read_text()
    started = {int(pid) for pid in re.findall(r"Transfer process pid=(\d+) started", log)}
    return started & {child.pid for child in psutil.Process(cluster.node_pids[index]).children()}


def check_shuffle(client, array, increment):
    result = (array + increment).rechunk((1024, 128))
    client.sync()
    np.testing.assert_array_equal(result, VALUES + increment)


def test_remote_parts_of_a_shuffle_need_no_buffers_of_their_own():
    def get_peak_bytes():
        members = cluster.get_status().members
        return sum(entry.metrics.get("memory_peak_bytes", 0) for entry in members)

    with (
        ro.LocalCluster(nodes=2, hosts=2, executors_per_node=1, replicas=1) as cluster,
        ro.connect(cluster.address, min_block_elements=1) as client,
    ):
        array = ro.asarray(VALUES, chunks=(512, 1024))
        client.sync()
        result = array.rechunk((1024, 512)).persist()
        np.testing.assert_array_equal(result, VALUES)
        wait_until(lambda: get_peak_bytes() >= 2 * VALUES.nbytes)
        assert get_peak_bytes() == 2 * VALUES.nbytes


def test_small_parts_start_no_transfer_process(cluster):
    with ro.connect(cluster.address, min_block_elements=1) as client:
        array = ro.asarray(VALUES[:32, :32], chunks=(8, 32)).rechunk((32, 8))
        client.sync()
        np.testing.assert_array_equal(array, VALUES[:32, :32])
    assert [get_transfer_pids(cluster, index) for index in range(2)] == [set(), set()]


@pytest.mark.long
def test_idle_transfer_process_ends_and_is_replaced(cluster):
    for _ in range(2):
        with ro.connect(cluster.address, min_block_elements=1, commit_interval=1000) as client:
            array = ro.asarray(VALUES, chunks=(128, 1024))
            np.testing.assert_array_equal(array, VALUES)
            assert get_transfer_pids(cluster, 0)
            del array  # Otherwise the nodes would keep connections to each other for its second copy.
            client.sync()
        wait_until(lambda: not get_transfer_pids(cluster, 0))


@pytest.mark.long
@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_lost_transfer_process_is_replaced_without_a_new_epoch(cluster, number):
    with ro.connect(cluster.address, min_block_elements=1) as client:
        array = ro.asarray(VALUES, chunks=(128, 1024))
        check_shuffle(client, array, 0)
        (pid,) = get_transfer_pids(cluster, 0)
        os.kill(pid, number)
        check_shuffle(client, array, 1)
        (successor,) = get_transfer_pids(cluster, 0)
        assert (successor != pid, client.get_stats()["recoveries"]) == (True, 0)


@pytest.mark.long
def test_repeated_kills_during_transfers_change_no_value(cluster):
    is_finished, killed_pids = threading.Event(), set()

    def kill_processes():
        random = np.random.default_rng(1)
        while not is_finished.wait(random.uniform(0, 0.1)):
            for pid in get_transfer_pids(cluster, random.integers(2)):
                with suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
                    killed_pids.add(pid)
            if len(killed_pids) >= 12:
                is_finished.set()

    with ro.connect(cluster.address, min_block_elements=1) as client:
        array = ro.asarray(VALUES, chunks=(128, 1024))
        killer = threading.Thread(target=kill_processes)
        killer.start()
        try:
            increment = 0
            while killer.is_alive():
                check_shuffle(client, array, increment := increment + 1)
        finally:
            is_finished.set()
            killer.join()
    assert len(killed_pids) >= 12
