"""The promises about task errors, in precise and in deferred mode, on real processes."""

import contextlib
import gc
import sys
import threading
import time
import types
import warnings

import numpy as np
import pytest

import reorder as ro
from tests.support import get_next_lineno, wait_until


def fail_on_tiles(tiles, error_type=ValueError, delay=0.0):
    def kernel(block, block_id=None):
        if tiles is None or block_id[0] in tiles:
            time.sleep(delay)
            raise error_type(f"tile {block_id[0]}")
        return block + 1

    return kernel


def run_forever(block):
    while True:
        time.sleep(0.01)


def test_singular_block_raises_at_its_line_and_the_retry_matches_numpy(client):
    generator = np.random.default_rng(1)
    matrices, vectors = generator.normal(size=(64, 3, 3)), generator.normal(size=(64, 3, 1))
    matrices[37] = 0
    gram, rhs = ro.asarray(matrices, chunks=(1, 3, 3)), ro.asarray(vectors, chunks=(1, 3, 1))
    counter = ro.zeros(8, chunks=2)
    with pytest.raises(np.linalg.LinAlgError) as caught:
        expected_lineno = get_next_lineno()
        ro.linalg.solve(gram, rhs)
        counter += 1
    fault = ro.get_fault(caught.value)
    assert (fault.filename, fault.lineno) == (__file__, expected_lineno)
    assert fault.tile_index[0] == 37
    assert fault.tile_slices[0] == slice(37, 38)
    assert "37:38" in caught.value.__notes__[-1]
    assert "LinAlgError" in fault.remote_traceback
    np.testing.assert_array_equal(fault.inputs[0], np.zeros((1, 3, 3)))
    np.testing.assert_array_equal(counter, np.zeros(8))
    gram[fault.tile_slices[:1]] += np.eye(3)
    matrices[37] += np.eye(3)
    np.testing.assert_allclose(ro.linalg.solve(gram, rhs), np.linalg.solve(matrices, vectors))


def test_failing_scatter_leaves_the_target_bit_identical(any_mode_client):
    values = np.random.default_rng(2).normal(size=1000)
    target = ro.asarray(values, chunks=64)
    indices = np.arange(0, 1000, 3)
    indices[200] = 1000
    with pytest.raises(IndexError):
        target[ro.asarray(indices, chunks=16)] = 7.0
        any_mode_client.sync()
    assert np.asarray(target).tobytes() == values.tobytes()


def test_failing_in_place_power_leaves_the_target_bit_identical(any_mode_client):
    base = ro.arange(1000, chunks=64)
    exponents = np.full(1000, 2)
    exponents[700] = -1
    with pytest.raises(ValueError, match="negative integer powers") as caught:
        base **= ro.asarray(exponents, chunks=64)
        any_mode_client.sync()
    assert ro.get_fault(caught.value).tile_index == (700 // 64,)
    np.testing.assert_array_equal(base, np.arange(1000))


def test_ten_thousand_failures_give_one_error_for_the_least_tile(any_mode_client):
    array = ro.zeros(10_003, chunks=1)
    with pytest.raises(ValueError, match=r"^tile 3\b"):
        ro.map_blocks(fail_on_tiles(range(3, 10_003)), array, dtype=float)
        any_mode_client.sync()
    any_mode_client.sync()
    assert len(any_mode_client.get_faults()) == 1
    assert float((array + 1).sum()) == 10_003


def test_least_tile_wins_although_it_fails_last(client):
    def kernel(block, block_id=None):
        time.sleep(0.3 if block_id == (0,) else 0)
        raise KeyError(block_id[0])

    with pytest.raises(KeyError) as caught:
        ro.map_blocks(kernel, ro.zeros(6, chunks=1), dtype=float)
    assert caught.value.args == (0,)


def test_younger_launch_fails_first_and_only_the_older_error_is_reported(client, tmp_path):
    release_path = tmp_path / "release"

    def fail_when_released(block, block_id=None):
        while block_id == (0,) and not release_path.exists():
            time.sleep(0.01)
        if block_id == (0,):
            raise ValueError("older")
        return block

    array = ro.zeros(6, chunks=1) + 0
    with pytest.raises(ValueError, match="older") as caught, ro.deferred():
        array += 1
        expected_lineno = get_next_lineno()
        older = ro.map_blocks(fail_when_released, array, dtype=float)
        array += 10
        ro.map_blocks(fail_on_tiles({5}, KeyError), array, dtype=float)
        # The younger fault reaches the driver while the older launch is provably still running.
        wait_until(lambda: client.session.core.window.fault is not None)
        release_path.touch()
    assert ro.get_fault(caught.value).lineno == expected_lineno
    assert [fault.error_type for fault in client.get_faults()] == ["ValueError"]
    np.testing.assert_array_equal(array, np.ones(6))
    with pytest.raises(ro.DiscardedArrayError, match="ValueError"):
        older + 1


def test_squash_kills_a_younger_endless_task(client):
    array = ro.ones(6, chunks=1)
    with pytest.raises(ValueError, match="tile 0"), ro.deferred():
        ro.map_blocks(fail_on_tiles({0}, delay=0.3), array, dtype=float)
        ro.map_blocks(run_forever, array, dtype=float)
    np.testing.assert_array_equal(ro.map_blocks(np.negative, array, dtype=float), -np.ones(6))


def test_fault_kills_an_endless_later_tile_of_the_same_launch(client):
    def kernel(block, block_id=None):
        if block_id == (0, 1):
            raise ValueError("second tile")
        return run_forever(block) if block_id > (0, 1) else block

    with pytest.raises(ValueError, match="second tile"):
        ro.map_blocks(kernel, ro.ones((2, 3), chunks=1), dtype=float)
    with pytest.raises(ValueError, match="second tile"):
        ro.map_blocks(kernel, ro.ones((7, 6), chunks=1), dtype=float)


def test_older_task_preempts_a_younger_endless_task(client):
    def delay_first_tile(block, block_id=None):
        time.sleep(0.3 if block_id == (0,) else 0)
        return block

    array = ro.ones(6, chunks=1)
    with pytest.raises(ValueError, match="tile 5"), ro.deferred():
        delayed = ro.map_blocks(delay_first_tile, array, dtype=float)
        ro.map_blocks(fail_on_tiles({5}), delayed[::-1], dtype=float)
        ro.map_blocks(run_forever, array, dtype=float)


def test_rollback_offers_the_arrays_whose_names_were_rebound(client):
    expected_lineno = get_next_lineno()
    array = ro.arange(6.0, chunks=2) * 2
    with pytest.raises(ValueError, match="tile 1") as caught, ro.deferred():
        array = ro.map_blocks(fail_on_tiles({1}), array, dtype=float)
        array = array + 1
    with pytest.raises(ro.DiscardedArrayError):
        np.asarray(array)
    fault = ro.get_fault(caught.value)
    np.testing.assert_array_equal(fault.arrays[f"{__file__}:{expected_lineno}"], np.arange(6.0) * 2)
    fault.release()
    del caught
    gc.collect()
    client.sync()
    assert client.get_stats()["bytes_stored"] == 0


def test_closing_the_client_is_a_sync_point(shared_cluster):
    client = ro.connect(shared_cluster.address, mode="deferred")
    ro.map_blocks(fail_on_tiles({0}), ro.ones(2, chunks=1), dtype=float)
    with pytest.raises(ValueError, match="tile 0"):
        client.close()
    ro.connect(shared_cluster.address).close()


def test_output_is_in_program_order_and_never_from_a_squashed_launch(any_mode_client, capsys):
    def make_printer(label, fails=False):
        def kernel(block, block_id=None):
            time.sleep(0.01 * (3 - block_id[0]))
            print(label, block_id[0])
            if fails and block_id == (2,):
                raise ValueError(label)
            return block

        return kernel

    array = ro.ones(3, chunks=1)
    with pytest.raises(ValueError, match="second"):
        ro.map_blocks(make_printer("first"), array, dtype=float)
        ro.map_blocks(make_printer("second", fails=True), array, dtype=float)
        ro.map_blocks(make_printer("third"), array, dtype=float)
        any_mode_client.sync()
    any_mode_client.sync()
    assert capsys.readouterr().out == "first 0\nfirst 1\nfirst 2\n"


def test_warning_names_its_line_and_obeys_the_filters_of_that_line(client):
    zeros = ro.asarray(np.zeros(6), chunks=1)
    with warnings.catch_warnings(record=True) as records:
        warnings.simplefilter("always")
        with warnings.catch_warnings(action="ignore"):
            zeros / zeros
        expected_lineno = get_next_lineno()
        1 / zeros
        client.sync()
    assert [(record.lineno, "divide by zero" in str(record.message)) for record in records] == [
        (expected_lineno, True)
    ]


@pytest.mark.parametrize(
    ("make_context", "error_type"),
    [
        (lambda: np.errstate(divide="raise"), FloatingPointError),
        (lambda: warnings.catch_warnings(action="error"), RuntimeWarning),
    ],
)
def test_error_state_makes_a_safe_operation_fallible(client, make_context, error_type):
    array = ro.asarray(np.ones(6), chunks=1)
    with make_context(), pytest.raises(error_type) as caught:
        array /= ro.asarray([1, 1, 1, 0, 1, 0], chunks=1)
    assert ro.get_fault(caught.value).tile_index == (3,)
    np.testing.assert_array_equal(array, np.ones(6))


def test_unusual_exceptions_keep_their_type(client):
    class TwoArgumentError(Exception):
        def __init__(self, first, second):
            super().__init__(f"{first} and {second}")

    def raise_error(block, make_error):
        raise make_error()

    def make_error_with_lock():
        error = OSError("holds a lock")
        error.lock = threading.Lock()
        return error

    array = ro.ones(2, chunks=1)
    for error_type, message, make_error in [
        (TwoArgumentError, "1 and 2", lambda: TwoArgumentError(1, 2)),
        (OSError, "holds a lock", make_error_with_lock),
        (SystemExit, "3", lambda: SystemExit(3)),
    ]:
        with pytest.raises(error_type, match=message) as caught:
            ro.map_blocks(raise_error, array, make_error=make_error, dtype=float)
        assert "raise_error" in ro.get_fault(caught.value).remote_traceback
        assert float(array.sum()) == 2


def test_function_from_a_module_that_the_nodes_lack(client, monkeypatch):
    module = types.ModuleType("module_only_in_the_driver")
    exec("def double(block): return 2 * block", vars(module))
    monkeypatch.setitem(sys.modules, module.__name__, module)
    array = ro.ones(2, chunks=1)
    with pytest.raises(ModuleNotFoundError, match=module.__name__):
        ro.map_blocks(module.double, array, dtype=float)
    assert float(array.sum()) == 2


@pytest.mark.long
def test_error_of_one_thread_does_not_squash_the_launches_of_another(client):
    counter = ro.zeros(6, chunks=1)

    def increment_counter():
        for _ in range(200):
            np.add(counter, 1, out=counter)
            time.sleep(0.0005)

    thread = threading.Thread(target=increment_counter)
    thread.start()
    while thread.is_alive():
        with pytest.raises(ValueError, match="tile 0"):
            ro.map_blocks(fail_on_tiles({0}), counter, dtype=float)
    np.testing.assert_array_equal(counter, np.full(6, 200))


def test_interrupt_that_coincides_with_a_fault_leaves_the_client_usable(client, monkeypatch):
    def raise_interrupt(*arguments):
        raise KeyboardInterrupt

    array = ro.ones(6, chunks=1)
    monkeypatch.setattr("reorder.driver.frontend.rollback.build_error", raise_interrupt)
    for _ in range(20):
        with pytest.raises(KeyboardInterrupt):
            ro.map_blocks(fail_on_tiles({0}), array, dtype=float)
        np.testing.assert_array_equal(array, np.ones(6))


def test_executors_draw_different_numbers_from_the_global_generator():
    with ro.LocalCluster(nodes=2, executors_per_node=2) as cluster, ro.connect(cluster.address):
        noise = ro.map_blocks(lambda block: np.random.random(1), ro.ones(4, chunks=1), dtype=float)
        assert len(set(noise.tolist())) == 4


def test_caught_error_frees_the_temporaries_of_its_line_without_a_collection(client):
    def raise_chained_error(block):
        raise ValueError("outer") from KeyError("inner")

    gc.disable()
    try:
        with contextlib.suppress(ValueError):
            ro.map_blocks(raise_chained_error, ro.arange(600.0, chunks=100) + 1, dtype=float)
        client.sync()
    finally:
        gc.enable()
    assert client.get_stats()["bytes_stored"] == 0


def test_cancel_squashes_an_endless_deferred_launch(client):
    array = ro.arange(6.0, chunks=1)
    client.sync()
    with ro.deferred():
        expected_lineno = get_next_lineno()
        array[...] = ro.map_blocks(run_forever, array, dtype=float)
        array += 1
        assert client.cancel().lineno == expected_lineno
    assert client.cancel() is None
    np.testing.assert_array_equal(array + 1, np.arange(1.0, 7))
