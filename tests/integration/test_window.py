"""The bounded window, spilling, and interruption of blocked calls."""

import os
import signal
import threading
import time

import numpy as np
import pytest

import reorder as ro
from tests.support import get_next_lineno, wait_until


def make_gate(path, error=None):
    """Return a kernel that adds 1 once path exists."""

    def kernel(block):
        while not path.exists():
            time.sleep(0.01)
        if error is not None:
            raise error
        return block + 1

    return kernel


def interrupt_after(delay):
    threading.Timer(delay, os.kill, (os.getpid(), signal.SIGINT)).start()


def test_launch_blocks_while_the_window_is_full(shared_cluster, tmp_path):
    gate_path = tmp_path / "gate"
    with ro.connect(shared_cluster.address, mode="deferred", max_window_tasks=30) as client:
        arrays = [ro.zeros(6, chunks=1)]

        def launch_chain():
            for _ in range(20):
                arrays.append(ro.map_blocks(make_gate(gate_path), arrays[-1], dtype=float))

        thread = threading.Thread(target=launch_chain)
        thread.start()
        wait_until(lambda: len(arrays) == 6)
        time.sleep(0.2)
        assert len(arrays) == 6
        gate_path.touch()
        thread.join()
        np.testing.assert_array_equal(arrays[-1], np.full(6, 20))
        assert client.get_stats()["window_peak_tasks"] == 30


def test_known_fault_wakes_a_launch_that_is_blocked_on_the_window(shared_cluster, tmp_path):
    gate_path = tmp_path / "gate"
    with ro.connect(shared_cluster.address, mode="deferred", max_window_launches=4):
        array = ro.zeros(6, chunks=1)
        threading.Timer(0.3, gate_path.touch).start()
        with pytest.raises(KeyError) as caught:
            expected_lineno = get_next_lineno()
            ro.map_blocks(make_gate(gate_path, KeyError("gate")), array, dtype=float)
            while True:
                array += 1
        assert ro.get_fault(caught.value).lineno == expected_lineno
        np.testing.assert_array_equal(array, np.zeros(6))


def test_launch_larger_than_the_window_runs_alone(shared_cluster):
    with ro.connect(shared_cluster.address, max_window_tasks=10, max_window_bytes=100) as client:
        array = ro.arange(5000.0, chunks=5)
        array = ro.map_blocks(np.sqrt, array, dtype=float)
        array += 1
        np.testing.assert_array_equal(array, np.sqrt(np.arange(5000.0)) + 1)
        assert client.get_stats()["window_peak_tasks"] == 1000


def test_data_three_times_the_cluster_memory_spills_to_disk():
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="32MiB") as cluster,
        ro.connect(cluster.address),
    ):
        row_count = 3 * 2 * 32
        array = ro.arange(row_count, chunks=1)[:, None] + ro.zeros((row_count, 1 << 17), chunks=(1, -1))
        array += 1
        columns = array.rechunk((-1, 1 << 10))
        np.testing.assert_array_equal(columns.sum(axis=0), np.full(1 << 17, row_count * (row_count + 1) / 2))


def test_full_cluster_raises_memory_error_at_the_line_and_recovers():
    options = {"nodes": 2, "executors_per_node": 1, "memory_limit": "32MiB", "disk_limit": "16MiB"}
    with ro.LocalCluster(**options) as cluster, ro.connect(cluster.address):
        base = ro.arange(1 << 18, chunks=1 << 15)
        arrays = []
        with pytest.raises(MemoryError) as caught:
            for index in range(1000):
                expected_lineno = get_next_lineno()
                arrays.append((base + index).persist())
        assert isinstance(caught.value, ro.ClusterMemoryError)
        assert ro.get_fault(caught.value).lineno == expected_lineno
        assert len(arrays) > 8
        assert [int(array[0]) for array in arrays] == list(range(len(arrays)))
        del arrays[::2]
        arrays += [base - index for index in range(4)]
        assert int(arrays[-1][0]) == -3


def test_interrupt_discards_the_launch_that_has_not_returned(client, tmp_path):
    array = ro.arange(6.0, chunks=1)
    array += 1
    interrupt_after(0.3)
    with pytest.raises(KeyboardInterrupt):
        array[...] = ro.map_blocks(make_gate(tmp_path / "never"), array, dtype=float)
    array *= 2
    np.testing.assert_array_equal(array, 2 * np.arange(1.0, 7))


def test_interrupt_during_backpressure_keeps_the_launches_that_returned(shared_cluster, tmp_path):
    gate_path = tmp_path / "gate"
    with ro.connect(shared_cluster.address, mode="deferred", max_window_launches=8):
        array = ro.map_blocks(make_gate(gate_path), ro.zeros(6, chunks=1), dtype=float)
        returned_count = 0
        interrupt_after(0.5)
        with pytest.raises(KeyboardInterrupt):
            while True:
                array += 1
                returned_count += 1
        gate_path.touch()
        np.testing.assert_array_equal(array, np.full(6, 1 + returned_count))


@pytest.mark.long
def test_interrupt_during_a_gather_leaves_the_array_readable():
    with ro.LocalCluster(nodes=2, executors_per_node=1) as cluster, ro.connect(cluster.address) as client:
        array = ro.arange(1 << 20, chunks=1 << 16)
        client.sync()
        cluster.pause_node(0)
        interrupt_after(0.3)
        with pytest.raises(KeyboardInterrupt):
            np.asarray(array)
        cluster.resume_node(0)
        np.testing.assert_array_equal(array, np.arange(1 << 20))


def test_interrupts_at_random_times_never_tear_a_launch(client):
    def raise_interrupt(signal_number, frame):
        raise KeyboardInterrupt

    array = ro.asarray(np.zeros(6), chunks=1)
    previous_handler = signal.signal(signal.SIGUSR1, raise_interrupt)
    try:
        for delay in np.random.default_rng(3).uniform(0.001, 0.01, 60):
            start, returned_count = float(array[0]), 0
            timer = threading.Timer(delay, os.kill, (os.getpid(), signal.SIGUSR1))
            with pytest.raises(KeyboardInterrupt):
                timer.start()
                while True:
                    array += 1
                    returned_count += 1
                    ro.map_blocks(np.negative, array, dtype=float)
            values = np.asarray(array)
            assert len(set(values)) == 1
            assert values[0] - start in (returned_count, returned_count + 1)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
