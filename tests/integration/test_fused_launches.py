"""Consecutive per-tile launches run as one stage, and nothing but the time shows it."""

import os
import signal
import threading
import time
import warnings
import weakref
from contextlib import nullcontext

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core import chains, fusion_policy
from reorder.driver.runahead import loops
from reorder.user_code import purity
from tests.fusion_support import force_fusion, get_fusion_counts, pause_dispatch
from tests.support import connect_to_empty_cluster, get_next_lineno, wait_until

VALUES = np.arange(48.0).reshape(6, 8) * 1000
CHUNKS = (2, 2)


@pytest.fixture(params=["repetition", "fork", "deferred"])
def fusing_client(request, shared_cluster, monkeypatch):
    """One client for each way in which the next launches become known."""
    mode = "deferred" if request.param == "deferred" else "precise"
    with connect_to_empty_cluster(shared_cluster, mode=mode, min_block_elements=1) as client:
        force_fusion(client, monkeypatch, request.param)
        yield client


@pytest.fixture
def repeating_client(client, monkeypatch):
    force_fusion(client, monkeypatch, "repetition")
    return client


def force_chain(client):
    """Surround a loop with this. If the nodes keep up with deferred launches, no chain forms."""
    return pause_dispatch(client) if client.mode == "deferred" else nullcontext(lambda: None)


def create_array():
    return ro.asarray(VALUES, chunks=CHUNKS)


def increment_tile(tile):
    return tile + 1


def iterate_steps(count):
    """Unlike a range in the for statement, this hides the end of the loop from the predictor."""
    return iter(range(count))


@pytest.mark.parametrize("step_count", [21, 40])
def test_loop_gives_the_values_of_numpy(fusing_client, step_count):
    def relax_tile(tile, weights):
        return tile * 0.999 + weights / tile.sum()

    array, weights = ro.asarray(VALUES + 1, chunks=CHUNKS), create_array()
    with force_chain(fusing_client):
        for _ in iterate_steps(step_count):
            array = ro.map_blocks(relax_tile, array, weights, dtype=float)
    expected = VALUES + 1
    for key in [np.s_[row : row + 2, column : column + 2] for row in (0, 2, 4) for column in (0, 2, 4, 6)]:
        for _ in range(step_count):
            expected[key] = relax_tile(expected[key].copy(), VALUES[key])
    np.testing.assert_array_equal(array, expected)
    assert get_fusion_counts(fusing_client)[0] > 0


def test_loop_over_a_range_is_not_predicted_beyond_its_end(repeating_client):
    array, step_count = create_array(), 20
    for _ in range(step_count):
        array = ro.map_blocks(increment_tile, array, dtype=float)
    assert array.sum().compute() == (VALUES + 20).sum()
    assert get_fusion_counts(repeating_client) == (19, 0)
    assert repeating_client.get_stats()["predictions_squashed"] == 0


def test_loop_that_breaks_inside_a_chain(repeating_client):
    array = create_array()
    for index in range(20):
        array = ro.map_blocks(increment_tile, array, dtype=float)
        if index == 9:
            break
    np.testing.assert_array_equal(ro.map_blocks(np.negative, array, dtype=float), -VALUES - 10)
    assert get_fusion_counts(repeating_client)[1] == 1


def test_read_in_every_tenth_iteration_discards_one_chain(repeating_client):
    array = create_array()
    for index in range(1, 61):
        array = ro.map_blocks(increment_tile, array, dtype=float)
        if index % 10 == 0:
            assert float(array.min()) == index
    assert get_fusion_counts(repeating_client) == (54, 1)


def test_reads_at_irregular_iterations_end_the_fusion(repeating_client):
    array, index = create_array(), 0
    for step_count in [40, 6] * 4:
        for position in range(1000):
            array, index = ro.map_blocks(increment_tile, array, dtype=float), index + 1
            if position == step_count:
                break
        assert float(array.min()) == index
    assert get_fusion_counts(repeating_client)[1] <= 3


@pytest.mark.parametrize("change", ["argument", "operand", "error state"])
def test_launch_that_differs_from_its_completed_prediction_raises_at_its_line(repeating_client, change):
    def divide_tile(tile, divisors, scale):
        return tile + 1 + np.isinf(1 / divisors).sum() * 0 + 0 // scale + int(1 / (divisors.max() + 1)) * 0

    array, zeros, minus_ones = create_array(), create_array() * 0, create_array() * 0 - 1
    with pytest.raises(ArithmeticError):
        for index in range(20):
            is_changed = index == 9
            divisors = minus_ones if is_changed and change == "operand" else zeros
            scale = 0 if is_changed and change == "argument" else 1
            with np.errstate(divide="raise" if is_changed and change == "error state" else "ignore"):
                array = ro.map_blocks(divide_tile, array, divisors, scale, dtype=float)
    assert index == 9
    np.testing.assert_array_equal(array, VALUES + 9)
    assert get_fusion_counts(repeating_client)[1] == 1


@pytest.mark.parametrize("call", ["cancel", "nothing"])
def test_launches_that_have_returned_commit_although_their_chain_is_unfinished(repeating_client, call):
    array = create_array()
    for _ in iterate_steps(5):
        array = ro.map_blocks(increment_tile, array, dtype=float)
    if call == "cancel":
        assert repeating_client.cancel() is None
    core = repeating_client.session.core
    wait_until(lambda: core.statistics["launches_committed"] == 6)
    assert get_fusion_counts(repeating_client)[1] == 1
    np.testing.assert_array_equal(array, VALUES + 5)


def test_least_failure_is_raised_with_the_state_before_it(fusing_client):
    def advance_tile(tile):
        # Run tile by tile, the first tile would fail first, although it fails in a later launch.
        if tile[0, 0] in (15, 20012, 38012):
            raise KeyError(tile[0, 0])
        return tile + 1

    array, returned_count = create_array(), 0
    with pytest.raises(KeyError, match="20012") as caught:
        with force_chain(fusing_client):
            for _ in range(20):
                array = ro.map_blocks(advance_tile, array, dtype=float)
                returned_count += 1
        fusing_client.sync()
    fault = ro.get_fault(caught.value)
    assert (fault.tile_index, fault.launch_index) == ((1, 2), 14)
    assert get_fusion_counts(fusing_client)[1] > 0
    if fusing_client.session.mode == "precise":
        assert returned_count == 12
        np.testing.assert_array_equal(array, VALUES + 12)
    else:
        (restored,) = fault.arrays.values()
        np.testing.assert_array_equal(restored, VALUES + 12)


@pytest.mark.long_except("repetition-*", "fork-keep", "deferred-read")
@pytest.mark.parametrize("use", ["keep", "view", "reduce", "read"])
def test_intermediate_that_the_program_uses_has_its_value(fusing_client, use):
    array, kept = create_array(), None
    with force_chain(fusing_client) as resume_dispatch:
        for index in range(20):
            array = ro.map_blocks(increment_tile, array, dtype=float)
            if index == 11:
                kept = array if use == "keep" else array[::-1] if use == "view" else array.max(axis=0)
                if use == "read":
                    resume_dispatch()
                    kept = np.asarray(kept)
    np.testing.assert_array_equal(array, VALUES + 20)
    expected = {"keep": VALUES, "view": VALUES[::-1]}.get(use, VALUES[-1])
    np.testing.assert_array_equal(kept, expected + 12)
    assert any(get_fusion_counts(fusing_client))


def test_loop_that_keeps_every_result_stops_being_fused(repeating_client):
    arrays = [create_array()]
    for _ in range(30):
        arrays.append(ro.map_blocks(increment_tile, arrays[-1], dtype=float))
    np.testing.assert_array_equal(np.stack(arrays), VALUES + np.arange(31)[:, None, None])
    assert get_fusion_counts(repeating_client) == (0, 1)


def test_launches_behind_a_slow_producer_are_dispatched_unfused(client, monkeypatch):
    def advance_tile(tile):
        time.sleep(600 if tile[0, 0] == 2 else 0)
        return tile + 1

    monkeypatch.setattr(fusion_policy, "FAST_SECONDS_PER_BLOCK", 1000)
    array = create_array()
    for _ in iterate_steps(2):
        array = ro.map_blocks(advance_tile, array, dtype=float)
    client.sync()
    statistics = client.session.core.statistics
    with ro.deferred():
        array = ro.map_blocks(advance_tile, array, dtype=float)
        wait_until(lambda: statistics["launches_dispatched"] == 4)
        for _ in range(40):
            array = ro.map_blocks(advance_tile, array, dtype=float)
        wait_until(lambda: statistics["launches_dispatched"] == 44)
        assert client.cancel().launch_index == 4
    assert get_fusion_counts(client) == (0, 0)


def test_warnings_appear_once_and_in_order(fusing_client):
    def advance_tile(tile):
        if tile[0, 0] in (14, 25):
            np.log(0.0)
        if tile[0, 0] == 20010:
            np.sqrt(-1.0)
        if tile[0, 0] == 20016:
            np.exp(1000.0)
        return tile + 1

    array = create_array()
    with warnings.catch_warnings(record=True, action="always") as records:
        with force_chain(fusing_client):
            for _ in iterate_steps(20):
                array = ro.map_blocks(advance_tile, array, dtype=float)
        np.testing.assert_array_equal(array, VALUES + 20)
    assert [str(record.message).split()[-1] for record in records] == ["sqrt", "log", "exp"]
    assert get_fusion_counts(fusing_client)[1] > 0


def test_output_appears_once_and_in_order(fusing_client, capsys):
    def advance_tile(tile):
        if tile[0, 0] in (14, 20010, 20016, 25):
            print(int(tile[0, 0]))
        if tile[0, 0] == 12:
            warnings.warn("step 12", stacklevel=1)
        return tile + 1

    array = create_array()
    with warnings.catch_warnings(record=True, action="always") as records:
        with force_chain(fusing_client):
            for _ in iterate_steps(20):
                array = ro.map_blocks(advance_tile, array, dtype=float)
        np.testing.assert_array_equal(array, VALUES + 20)
    assert [str(record.message) for record in records] == ["step 12"]
    assert capsys.readouterr().out.split() == ["20010", "14", "20016"]
    assert get_fusion_counts(fusing_client) == (0, 0)


@pytest.mark.long_except("repetition")
def test_endless_younger_launch_does_not_hide_an_error(fusing_client, monkeypatch):
    def advance_tile(tile):
        if tile[0, 0] % 1000 == 13:
            time.sleep(600)
        if tile[0, 0] == 38012:
            raise KeyError("last tile")
        return tile + 1

    monkeypatch.setattr(chains, "RUNNING_TIMEOUT_SECONDS", 0.3)
    array = create_array()
    with pytest.raises(KeyError, match="last tile") as caught:
        with force_chain(fusing_client):
            for _ in range(20):
                array = ro.map_blocks(advance_tile, array, dtype=float)
        fusing_client.sync()
    assert ro.get_fault(caught.value).launch_index == 14
    assert get_fusion_counts(fusing_client)[1] > 0


def test_interrupt_of_a_running_chain_keeps_the_launches_before_it(repeating_client):
    def advance_tile(tile):
        if tile[0, 0] == 8:
            time.sleep(600)
        return tile + 1

    def interrupt_chain():
        wait_until(lambda: len(repeating_client.session.core.window.running_predictions) > 10)
        os.kill(os.getpid(), signal.SIGINT)

    array, returned_count, thread = create_array(), 0, threading.Thread(target=interrupt_chain)
    thread.start()
    with pytest.raises(KeyboardInterrupt):
        for _ in range(20):
            array = ro.map_blocks(advance_tile, array, dtype=float)
            returned_count += 1
    thread.join()
    np.testing.assert_array_equal(array, VALUES + returned_count)
    assert get_fusion_counts(repeating_client) == (0, 1)


def test_function_receives_what_a_stored_tile_would_be(fusing_client, monkeypatch):
    monkeypatch.setattr(purity, "_is_code_pure", lambda code: True)  # The proof does not cover flags.
    monkeypatch.setattr(purity, "_PURE_BUILTINS", purity._PURE_BUILTINS | {"type"})

    def advance_tile(tile, step, block_id=None):
        first_value = block_id[0] * 16 + block_id[1] * 2
        actual = type(tile), tile.dtype, tile.flags.c_contiguous, tile.flags.writeable, tile[0, 0] // 1000
        if actual != (np.ndarray, np.int32, True, False, first_value):
            raise ValueError(actual)
        results = [np.asfortranarray(tile + step), (tile + step).tolist(), (tile + step).astype(np.int64)]
        return results[tile[0, 0] % 3]

    array = ro.asarray(VALUES.astype(np.int32), chunks=CHUNKS)
    with force_chain(fusing_client):
        for _ in range(20):
            array = ro.map_blocks(advance_tile, array, 1, dtype=np.int32)
    np.testing.assert_array_equal(array, VALUES + 20)
    fused_count, undone_count = get_fusion_counts(fusing_client)
    assert fused_count > 0
    assert undone_count == 0


def add_location(tile, block_info=None):
    return tile + block_info[0]["array-location"][0][0] + block_info[None]["chunk-shape"][1]


def subtract_mean(tile):
    return tile - tile.mean(axis=-1, keepdims=True) / 3


def add_second(tile):
    return tile + np.timedelta64(1, "s")


def map_twice(array):
    return ro.map_blocks(np.sqrt, ro.map_blocks(increment_tile, array, dtype=float), dtype=float)


STEPS = {
    "two functions": (VALUES, CHUNKS, map_twice),
    "block_info": (VALUES, (4, 3), lambda x: ro.map_blocks(add_location, x, dtype=float)),
    "inferred dtype": (VALUES, CHUNKS, lambda x: ro.map_blocks(increment_tile, x)),
    "gufunc": (VALUES, (2, 8), lambda x: ro.apply_gufunc(subtract_mean, "(i)->(i)", x, output_dtypes=float)),
    "times": (VALUES.astype("M8[s]"), CHUNKS, lambda x: ro.map_blocks(add_second, x, dtype="M8[s]")),
    "empty tiles": (VALUES, ((3, 0, 3), 8), lambda x: ro.map_blocks(increment_tile, x, dtype=float)),
    "no axes": (np.array(1.0), (), lambda x: ro.map_blocks(increment_tile, x, dtype=float)),
    "view of the tile": (VALUES, CHUNKS, lambda x: ro.map_blocks(lambda tile: tile.T[::-1], x, dtype=float)),
}


@pytest.mark.parametrize("name", STEPS)
def test_fused_result_has_the_bytes_of_the_unfused_one(client, monkeypatch, name):
    values, chunks, run_step = STEPS[name]
    force_fusion(client, monkeypatch, "deferred")
    expected = ro.asarray(values, chunks=chunks)
    for _ in iterate_steps(7):
        expected = run_step(expected)
        client.sync()
    assert get_fusion_counts(client) == (0, 0)
    actual = ro.asarray(values, chunks=chunks)
    with ro.deferred(), pause_dispatch(client):
        for _ in range(7):
            actual = run_step(actual)
    assert actual.compute().tobytes() == expected.compute().tobytes()
    fused_count, undone_count = get_fusion_counts(client)
    assert (fused_count >= 5, undone_count) == (True, 0)


def add_noise(tile, seed, block_id=None):
    key = None if seed is None else [seed, int(tile[0, 0]), *block_id]
    return tile + np.random.default_rng(key).integers(1 << 20, size=tile.shape)


def test_function_that_seeds_its_generator_is_fused(fusing_client):
    array = create_array()
    with force_chain(fusing_client):
        for _ in range(30):
            array = ro.map_blocks(add_noise, array, 7, dtype=float)
    expected = VALUES.copy()
    for row, column in np.ndindex(3, 4):
        tile = expected[2 * row : 2 * row + 2, 2 * column : 2 * column + 2]
        for _ in range(30):
            tile[...] = add_noise(tile, 7, (row, column))
    np.testing.assert_array_equal(array, expected)
    assert get_fusion_counts(fusing_client)[0] > 0


def test_generator_whose_seed_is_none_is_never_fused(fusing_client):
    array = create_array()
    with force_chain(fusing_client):
        for _ in range(20):
            array = ro.map_blocks(add_noise, array, None, dtype=float)
    assert len(np.unique(array.compute() - VALUES)) > VALUES.size // 2
    assert get_fusion_counts(fusing_client)[0] == 0


def test_irreproducible_function_is_never_fused(repeating_client):
    array = create_array()
    with ro.deferred():
        for _ in range(20):
            array = ro.map_blocks(lambda tile: tile + np.random.random(), array, dtype=float)
    assert get_fusion_counts(repeating_client) == (0, 0)


@pytest.mark.long_except("fork")
def test_function_with_an_effect_in_one_step_has_it_once(fusing_client, tmp_path):
    def advance_tile(tile, encoded_path):
        if tile[0, 0] in (12, 25):
            with open(bytes(encoded_path), "a") as file:
                print(int(tile[0, 0]), file=file)
        return tile + 1

    array, path = create_array(), tmp_path / "effects"
    with force_chain(fusing_client):
        for _ in iterate_steps(20):
            array = ro.map_blocks(advance_tile, array, tuple(bytes(path)), dtype=float)
    np.testing.assert_array_equal(array, VALUES + 20)
    assert path.read_text() == "12\n"
    assert get_fusion_counts(fusing_client) == (0, 0)


def test_slow_function_is_not_fused(client, monkeypatch):
    def advance_tile(tile):
        time.sleep(4 * fusion_policy.FAST_SECONDS_PER_BLOCK)
        return tile + 1

    array = ro.zeros(6, chunks=1) + 0
    with ro.deferred():
        for _ in range(12):
            array = ro.map_blocks(advance_tile, array, dtype=float)
    np.testing.assert_array_equal(array, 12)
    assert get_fusion_counts(client) == (0, 0)


def test_remaining_iterations_are_read_without_keeping_variables_alive():
    def count_remaining():
        return loops.count_remaining_iterations(__file__, count_remaining.__code__.co_firstlineno + 1)

    counts, stop, values = [], 3, np.zeros(1)
    for _ in range(stop):
        counts.append(count_remaining())
    for _ in range(10, stop, -3):
        counts.append(count_remaining())
    for _ in range(stop, 5):
        counts.append(count_remaining())
    for _ in range(stop - 2):
        counts.append(count_remaining())
    assert counts == [2, 1, 0, 2, 1, 0, 1, 0, None]
    reference = weakref.ref(values)
    del values
    assert reference() is None


def test_remaining_iterations_are_not_read_through_the_result_of_locals():
    def run_loop(step_count):
        parameters = locals()
        for _ in range(step_count):
            loops.count_remaining_iterations(__file__, get_next_lineno() - 1)
        return parameters

    assert run_loop(2) == {"step_count": 2}
