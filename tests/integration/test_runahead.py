"""In precise mode, later launches execute while the program waits, and exceptions stay exact."""

import ctypes
import os
import random
import signal
import sys
import threading
import time
import warnings

import numpy as np
import pytest

import reorder as ro
from reorder.driver.runahead import controller, predictor
from tests.runahead_support import force_runahead, list_forks, make_gated_kernel, release_when
from tests.support import get_next_lineno, mark_long_seeds, wait_until

TILE_COUNT = 6


@pytest.fixture
def array(client):
    """One tile for each executor."""
    array = ro.map_blocks(np.zeros_like, ro.zeros(TILE_COUNT, chunks=1), dtype=float)
    client.sync()
    return array


@pytest.fixture
def release_path(tmp_path):
    return tmp_path / "release"


def apply_kernel(kernel, array):
    return ro.map_blocks(kernel, array, dtype=float)


def increment(array):
    return apply_kernel(lambda block: block + 1, array)


def make_failing_kernel(expected_value):
    """The last tile fails if it holds expected_value, which proves that its earlier tasks have finished."""

    def kernel(block, block_id=None):
        if block_id == (TILE_COUNT - 1,) and block[0] == expected_value:
            raise KeyError("younger")
        return block

    return kernel


def has_fault(client):
    return client.session.core.window.fault is not None


def count_running_predictions(client):
    return len(client.session.core.window.running_predictions)


def test_tasks_of_three_later_launches_finish_first_and_leave_no_trace(
    client, array, release_path, tmp_path, capfd
):
    def add_loudly(block):
        print("task output")
        warnings.warn("task warning", stacklevel=1)
        return block + 1

    target, events, first, second, third = array + 0, [], None, None, None
    with warnings.catch_warnings(record=True) as shown, release_when(lambda: has_fault(client), release_path):
        try:
            expected_lineno = get_next_lineno()
            gated = ro.map_blocks(make_gated_kernel(release_path, ValueError("older")), array, dtype=float)
            first = apply_kernel(add_loudly, gated)
            print("driver output")
            events.append("passed")
            target += 5
            second = apply_kernel(add_loudly, first)
            third = apply_kernel(add_loudly, second)
            apply_kernel(make_failing_kernel(4), third)
            (tmp_path / "file").write_text("passed")
        except ValueError as error:
            fault = ro.get_fault(error)
    client.sync()
    assert (fault.message, fault.lineno) == ("older", expected_lineno)
    assert (events, first, second, third, shown) == ([], None, None, None, [])
    assert capfd.readouterr() == ("", "")
    assert list(tmp_path.iterdir()) == [release_path]
    assert client.get_faults() == [fault]
    assert client.get_stats()["predictions_squashed"] >= 4
    np.testing.assert_array_equal(target, np.zeros(TILE_COUNT))
    np.testing.assert_array_equal(increment(array), np.ones(TILE_COUNT))


def test_predicted_failure_is_raised_at_its_own_line_after_older_launches_succeed(
    client, array, release_path
):
    with release_when(lambda: has_fault(client), release_path), pytest.raises(KeyError) as caught:
        array = apply_kernel(make_gated_kernel(release_path), array)
        array = increment(array)
        expected_lineno = get_next_lineno()
        array = ro.map_blocks(make_failing_kernel(2), array, dtype=float)
        array = increment(array)
    assert ro.get_fault(caught.value).lineno == expected_lineno
    assert client.get_stats()["runahead_hits"] == 2
    np.testing.assert_array_equal(array, np.full(TILE_COUNT, 2))


def test_two_hundred_thousand_tasks_are_in_flight(client, release_path):
    array = ro.zeros(10_000, chunks=1)
    with release_when(lambda: client.get_stats()["window_peak_tasks"] >= 200_000, release_path):
        array = apply_kernel(make_gated_kernel(release_path), array)
        for _ in range(20):
            array = apply_kernel(np.negative, array)
        client.sync()
    assert client.get_stats()["runahead_hits"] >= 18
    np.testing.assert_array_equal(array, np.ones(10_000))


def test_loop_longer_than_the_prediction_depth(client, array):
    force_runahead(client)
    for _ in range(3 * predictor.MAX_DEPTH):
        array = increment(array)
    np.testing.assert_array_equal(array, np.full(TILE_COUNT, 3 * predictor.MAX_DEPTH))
    statistics = client.get_stats()
    assert statistics["runahead_hits"] >= predictor.MAX_DEPTH - 1
    assert (statistics["runahead_mispredictions"], statistics["runahead_last_stop"]) == (0, "sync point")


def test_task_output_of_adopted_launches_arrives_once_and_in_order(client, array, capfd):
    force_runahead(client)
    for step in range(3):
        print(f"driver {step}")
        array = apply_kernel(lambda block, step=step: print(f"task {step}") or block, array)
    client.sync()
    expected = [line for step in range(3) for line in [f"driver {step}", *[f"task {step}"] * TILE_COUNT]]
    assert capfd.readouterr().out.splitlines() == expected
    assert client.get_stats()["runahead_hits"] == 2


@pytest.mark.parametrize("should_fail", [False, True])
def test_predicted_task_has_no_effect_until_its_launch_is_real(
    client, array, release_path, tmp_path, should_fail
):
    log_path = tmp_path / "log"

    def append_line(block):
        with log_path.open("a") as file:
            file.write("line\n")
        return block

    early_logs, errors = [], []
    gated_kernel = make_gated_kernel(release_path, ValueError() if should_fail else None)
    with release_when(lambda: has_fault(client), release_path, lambda: early_logs.append(log_path.exists())):
        try:
            apply_kernel(append_line, apply_kernel(gated_kernel, array))
        except ValueError as error:
            errors.append(error)
    client.sync()
    assert (early_logs, len(errors)) == ([False], should_fail)
    assert not log_path.exists() if should_fail else log_path.read_text() == "line\n" * TILE_COUNT


@pytest.mark.long_except("open", "memmap")
@pytest.mark.parametrize("method", ["open", "handle", "memmap", "join", "poll"])
def test_task_sees_a_file_that_the_driver_wrote_between_launches(client, array, tmp_path, method):
    path = tmp_path / "parameter"
    path.write_bytes(b"\1")
    handle, mapping, can_write = path.open("r+b", buffering=0), np.memmap(path, mode="r+"), threading.Event()
    thread = threading.Thread(
        target=lambda: can_write.wait() and method in ("join", "poll") and handle.write(b"\2")
    )
    thread.start()
    writers = {
        "open": lambda: path.write_bytes(b"\2"),
        "handle": lambda: handle.write(b"\2"),
        "memmap": lambda: mapping.fill(2),
        "join": thread.join,
        "poll": lambda: wait_until(lambda: not thread.is_alive()),
    }
    force_runahead(client)
    with handle:
        increment(array)
        can_write.set()
        writers[method]()
        result = apply_kernel(lambda block: block + path.read_bytes()[0], array)
    assert client.get_stats()["runahead_hits"] == 0
    np.testing.assert_array_equal(result, np.full(TILE_COUNT, 2))


@pytest.mark.parametrize("draw_value", [time.perf_counter, os.getpid, lambda: os.urandom(8)[0] + time.time()])
def test_unpredictable_argument_is_a_misprediction(client, array, draw_value):
    force_runahead(client)
    expected = 0.0
    for _ in range(4):
        value = draw_value()
        expected += value
        array = apply_kernel(lambda block, value=value: block + value, array)
    np.testing.assert_array_equal(array, np.full(TILE_COUNT, expected))
    statistics = client.get_stats()
    assert (statistics["runahead_hits"], statistics["runahead_mispredictions"]) == (0, 3)
    assert statistics["runahead_stops"]["misprediction"] == 3


@pytest.mark.parametrize("is_predictable", [True, False])
def test_upload_is_adopted_only_if_its_bytes_match(client, array, is_predictable):
    values = np.arange(100_000.0)
    force_runahead(client)
    increment(array)
    values[-1] = 1 if is_predictable else os.getpid()
    np.testing.assert_array_equal(increment(ro.asarray(values, chunks=20_000)), values + 1)
    statistics = client.get_stats()
    expected = (2, 0) if is_predictable else (0, 1)
    assert (statistics["runahead_hits"], statistics["runahead_mispredictions"]) == expected


def test_branches_on_random_numbers_are_predicted(client, array):
    force_runahead(client)
    expected = 0
    for _ in range(10):
        step = 1 if random.random() < np.random.random() else -1
        expected += step
        array = apply_kernel(lambda block, step=step: block + step, array)
    np.testing.assert_array_equal(array, np.full(TILE_COUNT, expected))
    assert client.get_stats()["runahead_hits"] == 9


def test_branch_on_array_values_stops_the_fork(client, array):
    force_runahead(client)
    while float(array.sum()) < 4 * TILE_COUNT:
        array = increment(increment(array))
    np.testing.assert_array_equal(array, np.full(TILE_COUNT, 4))
    assert client.get_stats()["runahead_stops"] == {"sync point": 2}


def test_endless_task_on_a_wrong_path_is_squashed(client, array):
    force_runahead(client)
    real_pid = os.getpid()
    array = increment(array)
    array = increment(array) if os.getpid() == real_pid else apply_kernel(lambda _: time.sleep(1e6), array)
    np.testing.assert_array_equal(array, np.full(TILE_COUNT, 2))
    assert client.get_stats()["runahead_mispredictions"] == 1


def allocate_forever():
    blocks = []
    while True:
        blocks.append(b"x" * (1 << 20))


@pytest.mark.parametrize(
    ("misbehave", "expected_reason"),
    [(threading.Event().wait, "timeout"), (allocate_forever, "memory"), (os.abort, "system call")],
)
def test_fork_that_hangs_crashes_or_exhausts_memory_changes_nothing(
    client, array, monkeypatch, misbehave, expected_reason
):
    if expected_reason == "timeout":
        monkeypatch.setattr(controller, "CHILD_TIMEOUT_SECONDS", 0.3)
    force_runahead(client)
    real_pid = os.getpid()
    array = increment(array)
    if os.getpid() != real_pid:
        misbehave()
    np.testing.assert_array_equal(increment(array), np.full(TILE_COUNT, 2))
    assert client.get_stats()["runahead_stops"][expected_reason] == 1


@pytest.mark.long
def test_busy_threads_and_blas_in_the_driver(client, array):
    matrix, is_stopped, sums = np.ones((300, 300)), threading.Event(), set()

    def multiply():
        while not is_stopped.is_set():
            sums.add(float((matrix @ matrix).sum()))
            sum(range(10_000))

    threads = [threading.Thread(target=multiply) for _ in range(2)]
    force_runahead(client, lead_timeout=0.2)
    for thread in threads:
        thread.start()
    try:
        for _ in range(3):
            array = increment(increment(array))
            sums.add(float((matrix @ matrix).sum()))
            client.sync()
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()
    np.testing.assert_array_equal(array, np.full(TILE_COUNT, 6))
    assert sums == {300.0**3}
    assert client.get_stats()["runahead_forks"] >= 3


def test_interrupt_discards_the_waiting_launch_and_its_predictions(client, array, release_path, tmp_path):
    def interrupt_processes():
        for fork in list_forks():
            fork.send_signal(signal.SIGINT)
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    endless_kernel = make_gated_kernel(tmp_path / "never created")
    target = array + 0
    with (
        release_when(lambda: count_running_predictions(client) >= 4, release_path, interrupt_processes),
        pytest.raises(KeyboardInterrupt),
    ):
        apply_kernel(endless_kernel, array)
        while True:
            target += increment(array)
    np.testing.assert_array_equal(increment(target), np.ones(TILE_COUNT))
    assert client.get_stats()["runahead_stops"]["interrupt"] == 1
    wait_until(lambda: not list_forks())


@pytest.mark.long
def test_node_crash_with_predictions_in_flight(release_path):
    with ro.LocalCluster(nodes=3, executors_per_node=1) as cluster, ro.connect(cluster.address) as client:
        array = ro.arange(TILE_COUNT, chunks=1) * 1.0
        with release_when(
            lambda: count_running_predictions(client) >= 5, release_path, lambda: cluster.kill_node(0)
        ):
            array = apply_kernel(make_gated_kernel(release_path), array)
            for _ in range(5):
                array = increment(array)
            client.sync()
        np.testing.assert_array_equal(array, np.arange(TILE_COUNT) + 6)
        assert client.get_stats()["recoveries"] >= 1
        assert client.get_faults() == []


def test_predictions_stay_within_the_window(shared_cluster):
    with ro.connect(shared_cluster.address, max_window_bytes=3 * 8000) as client:
        array = ro.zeros(1000, chunks=100)
        force_runahead(client)
        for _ in range(20):
            array = increment(array)
        np.testing.assert_array_equal(array, np.full(1000, 20))
        statistics = client.get_stats()
        assert statistics["runahead_hits"] > 0
        assert statistics["window_peak_bytes"] <= 3 * 8000


@pytest.mark.long
def test_predictions_do_not_overfill_the_cluster():
    options = {"nodes": 2, "executors_per_node": 1, "memory_limit": "32MiB", "disk_limit": "16MiB"}
    with (
        ro.LocalCluster(**options) as cluster,
        ro.connect(cluster.address, max_window_bytes=1 << 40) as client,
    ):
        base, arrays = ro.zeros(1 << 18, chunks=1 << 15), []
        force_runahead(client)
        while len(arrays) * base.nbytes < 1.2 * client.session.core.limits.capacity_bytes:
            arrays.append(increment(base))
        with pytest.raises(ro.ClusterMemoryError, match="Nothing has changed"):
            arrays += [array.persist() for array in arrays]
        statistics = client.get_stats()
        assert statistics["runahead_hits"] > 4
        assert statistics["window_peak_bytes"] <= client.session.core.limits.capacity_bytes
        assert [float(array[-1]) for array in arrays] == [1] * len(arrays)


@pytest.mark.parametrize("expected_state", ["off", "debugger", "no confinement"])
def test_launches_block_where_runahead_is_unavailable(shared_cluster, monkeypatch, expected_state):
    monkeypatch.setattr(controller, "is_confinement_available", lambda: expected_state != "no confinement")
    with ro.connect(shared_cluster.address, runahead=expected_state != "off") as client:
        if expected_state != "off":
            force_runahead(client)
        if expected_state == "debugger":
            sys.settrace(lambda *_: None)
        try:
            result = increment(increment(ro.zeros(TILE_COUNT, chunks=1)))
            statistics = client.get_stats()
        finally:
            sys.settrace(None)
        np.testing.assert_array_equal(result, np.full(TILE_COUNT, 2))
    assert (statistics["runahead_state"], statistics["runahead_forks"]) == (expected_state, 0)


@pytest.mark.parametrize("seed", mark_long_seeds(range(8), 1))
def test_random_program_matches_numpy(client, seed):
    def add_or_fail(block, step, should_fail):
        if should_fail:
            raise ValueError(step)
        return block + step

    force_runahead(client)
    generator = random.Random(seed)
    expected = [np.arange(24.0) + index for index in range(3)]
    arrays = [ro.asarray(values, chunks=5) for values in expected]
    for step in range(60):
        target, source = generator.randrange(3), generator.randrange(3)
        (operation,) = generator.choices(
            ["map", "fail", "diverge", "add", "assign", "read"], [8, 1, 1, 3, 3, 1]
        )
        if operation == "fail":
            with pytest.raises(ValueError, match=rf"^{step}\b"):
                arrays[target] = ro.map_blocks(add_or_fail, arrays[source], step, True, dtype=float)
                arrays[source] += 1000
        elif operation in ("map", "diverge"):
            value = step + (os.getpid() if operation == "diverge" else 0)
            arrays[target] = ro.map_blocks(add_or_fail, arrays[source], value, False, dtype=float)
            expected[target] = expected[source] + value
        elif operation == "add":
            for group in (arrays, expected):
                group[target] += group[source] * 0.5
        elif operation == "assign":
            for group in (arrays, expected):
                group[target][3:11] = group[source][10:18]
        else:
            np.testing.assert_array_equal(arrays[source], expected[source])
    for actual, values in zip(arrays, expected, strict=True):
        np.testing.assert_array_equal(actual, values)
    assert client.get_stats()["runahead_hits"] > 0


@pytest.mark.long
@pytest.mark.parametrize("reader", ["python", "memmap", "c", "missing"])
def test_predicted_task_never_keeps_a_file_that_the_real_program_then_changes(
    client, array, tmp_path, reader
):
    path, driver_pid = tmp_path / "offset", os.getpid()
    if reader != "missing":
        path.write_bytes(b"\x01")

    def add_offset(block):
        if reader == "c":
            libc, buffer = ctypes.CDLL(None), ctypes.create_string_buffer(1)
            libc.read(descriptor := libc.open(bytes(path), 0), buffer, 1)
            libc.close(descriptor)
            return block + buffer.raw[0]
        return block + (np.memmap(path, mode="r") if reader == "memmap" else path.read_bytes())[0]

    force_runahead(client)
    array = increment(array)
    if os.getpid() == driver_pid:  # The fork skips this branch, as it might skip one that tests the clock.
        wait_until(lambda: client.session.core.window.fault is not None)
        path.write_bytes(b"\x07")
    result = apply_kernel(add_offset, array)
    np.testing.assert_array_equal(result, np.full(TILE_COUNT, 8))
    assert client.get_stats()["read_reissues"] == 1
