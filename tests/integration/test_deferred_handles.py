"""The handle of `deferred(wait=False)`, and the reads that bypass its launches."""

import asyncio
import gc
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, nullcontext

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.driver.frontend.atomic import call_with_lock
from tests.support import connect_to_empty_cluster, get_next_lineno, wait_until

EXPECTED = np.arange(240.0).reshape(12, 4, 5)


def sleep_tile(tile, seconds):
    time.sleep(seconds)
    return tile + 1


def fail_tile(tile):
    raise ValueError("bad tile")


def print_tile(tile):
    print("tile")
    return tile


def launch_sleep(array, seconds=3600):
    return ro.map_blocks(sleep_tile, array, seconds=seconds, dtype=float)


@pytest.fixture
def stored(any_mode_client):
    yield ro.asarray(EXPECTED, chunks=(2, 4, 5))
    any_mode_client.cancel()


def test_selections_are_read_while_a_block_runs(stored):
    with ro.deferred(wait=False) as job:
        result = launch_sleep(stored)
    keys = [
        ...,
        0,
        (3, 2, 1),
        np.s_[::-3, 1],
        [7, 0, 7],
        np.s_[[1, 11], :, [0, 4]],
        np.s_[:0],
        EXPECTED > 200,
    ]
    for key in keys:
        np.testing.assert_array_equal(stored[key].compute(), EXPECTED[key], strict=True)
    assert float(stored.T[[3, 1]][1, 2, 5]) == EXPECTED[5, 2, 1]
    data = xr.DataArray(stored, dims=("time", "y", "x"), coords={"time": np.arange(12)})
    assert data.sel(time=4).isel(y=1, x=2).values == EXPECTED[4, 1, 2]
    loaded = xr.Dataset({"a": data, "b": data.isel(x=0)}).sel(time=[9, 2]).compute()
    np.testing.assert_array_equal(loaded.a, EXPECTED[[9, 2]])
    np.testing.assert_array_equal(loaded.b, EXPECTED[[9, 2], :, 0])
    assert repr(data)
    assert not job.done()
    with pytest.raises(TimeoutError, match=r"timeout=0\.01"):
        job.result(timeout=0.01)
    assert job.cancel()
    assert job.done()
    assert not job.cancel()
    with pytest.raises(ro.LaunchCancelledError):
        job.result()
    with pytest.raises(ro.DiscardedArrayError):
        result.compute()


def test_thread_that_waits_for_the_result_delays_no_read_and_no_timeout(stored):
    with ro.deferred(wait=False) as job:
        _endless = launch_sleep(stored)
    with ThreadPoolExecutor() as pool:
        try:
            future = pool.submit(job.result)
            time.sleep(0.1)
            np.testing.assert_array_equal(pool.submit(stored.compute).result(20), EXPECTED)
            lock_holder = pool.submit(lambda: stored.sum().compute())
            time.sleep(0.1)
            with pytest.raises(TimeoutError, match=r"timeout=0\.01"):
                job.result(timeout=0.01)
        finally:
            job.cancel()
        assert isinstance(future.exception(), ro.LaunchCancelledError)
        assert isinstance(lock_holder.exception(), ro.LaunchCancelledError | ro.DiscardedArrayError)


def test_block_returns_although_its_launches_exceed_the_window(shared_cluster):
    with connect_to_empty_cluster(shared_cluster, min_block_elements=1, max_window_bytes=100) as client:
        stored = ro.asarray(EXPECTED, chunks=(2, 4, 5))
        with ro.deferred(wait=False) as job:
            result = launch_sleep(launch_sleep(stored) * 2 + 1)
        _later = result - 1
        np.testing.assert_array_equal(stored[3].compute(), EXPECTED[3])
        assert job.cancel()
        assert client.get_stats()["window_peak_bytes"] <= EXPECTED.nbytes


def test_selections_beside_a_block_are_dispatched_within_the_window(shared_cluster):
    window_bytes = 2 * EXPECTED.nbytes
    key = np.unravel_index(np.random.default_rng(0).permutation(EXPECTED.size), EXPECTED.shape)
    with connect_to_empty_cluster(shared_cluster, max_window_bytes=window_bytes) as client:
        stored = ro.asarray(EXPECTED).persist()
        with ro.deferred(wait=False):
            _result = launch_sleep(stored, 0.3)
        selections = [stored[key] for _ in range(30)]
        client.sync()
        np.testing.assert_array_equal(selections[-1].compute(), EXPECTED[key])
        assert client.get_stats()["window_peak_bytes"] <= window_bytes


def test_selection_bypasses_a_full_window_up_to_its_launch_limit(shared_cluster):
    settings = {"max_window_bytes": 100, "max_window_tasks": 2, "max_window_launches": 4}
    with connect_to_empty_cluster(shared_cluster, min_block_elements=1, **settings) as client:
        stored = ro.asarray(EXPECTED, chunks=(2, 4, 5))
        with ro.deferred(wait=False) as job:
            _endless = launch_sleep(stored)
        assert [float(stored[index, 0, 0]) for index in range(3)] == EXPECTED[:3, 0, 0].tolist()
        with ThreadPoolExecutor() as pool:
            future = pool.submit(lambda: stored[3, 0, 0])
            wait_until(lambda: future.done() or not call_with_lock(client.session.lock, 0.2, lambda: None))
            assert job.cancel()
            with pytest.raises(ro.LaunchCancelledError):
                future.result()


def test_read_waits_for_the_writer_of_its_array_only(stored):
    with ro.deferred(wait=False) as job:
        stored[...] = launch_sleep(stored, 0.1)
        _endless = launch_sleep(stored)
    assert float(stored[1, 1, 1]) == EXPECTED[1, 1, 1] + 1
    np.testing.assert_array_equal(stored.compute(), EXPECTED + 1)
    assert job.cancel()
    np.testing.assert_array_equal(stored.compute(), EXPECTED + 1)


def test_selection_keeps_its_values_when_either_array_is_written(stored):
    with ro.deferred(wait=False):
        _result = launch_sleep(stored, 0.1)
    first, second = stored[[0, 1]], stored[[2, 3]]
    second[...] = 5
    stored[...] = 7
    np.testing.assert_array_equal(first.compute(), EXPECTED[:2])
    assert (second.compute() == 5).all()


@pytest.mark.parametrize("key", [..., (0, 0, 0), [1, 0]])
@pytest.mark.parametrize("has_failed", [False, True])
def test_read_shows_no_write_that_follows_the_failing_launch(stored, key, has_failed):
    with ro.deferred(wait=False) as job:
        ro.map_blocks(fail_tile, launch_sleep(stored, 0.05), dtype=float)
        stored[...] = 5  # It has no task.
    wait_until(lambda: job.done() or not has_failed)
    with pytest.raises(ValueError, match="bad tile") as caught:
        stored[key].compute()
    with pytest.raises(ValueError, match="bad tile") as repeated:
        job.result()
    assert repeated.value is caught.value
    np.testing.assert_array_equal(stored.compute(), EXPECTED)


def test_bypassing_read_leaves_the_error_for_result(any_mode_client, stored):
    with ro.deferred(wait=False) as job:
        lineno = get_next_lineno()
        ro.map_blocks(fail_tile, launch_sleep(stored, 0.05), dtype=float)
    while True:
        is_done = job.done()
        np.testing.assert_array_equal(stored[3].compute(), EXPECTED[3])
        if is_done:
            break
    assert not job.cancel()
    assert repr(job) == "<reorder.DeferredHandle failed>"
    with pytest.raises(ValueError, match="bad tile") as caught:
        job.result()
    assert ro.get_fault(caught.value).lineno == lineno
    any_mode_client.sync()
    assert len(any_mode_client.get_faults()) == 1


def test_error_of_a_later_block_does_not_reach_an_earlier_handle(stored):
    with ro.deferred(wait=False) as first:
        result = launch_sleep(stored, 0.05)
    with ro.deferred(wait=False) as second:
        ro.map_blocks(fail_tile, stored, dtype=float)
    with ro.deferred(wait=False) as third:
        stored += 1
    wait_until(third.done)
    first.result()
    np.testing.assert_array_equal(result.compute(), EXPECTED + 1)
    for job in (third, second):
        with pytest.raises(ValueError, match="bad tile"):
            job.result()
    first.result()


def test_cancel_keeps_earlier_launches(stored):
    with ro.deferred(wait=False) as first:
        result = launch_sleep(stored, 0.1)
    stored += 1
    with ro.deferred(wait=False) as second:
        stored += 10
        stored[...] = launch_sleep(stored)
    with ro.deferred(wait=False) as third:
        stored += 100
    assert second.cancel()
    first.result()
    assert repr(third) == "<reorder.DeferredHandle cancelled>"
    np.testing.assert_array_equal(result.compute(), EXPECTED + 1)
    assert stored.compute()[0, 0, 0] in (1, 11)  # The first launch of the block may have finished.


def test_finished_block_does_not_cancel_or_wait_for_a_later_one(stored, capsys):
    with ro.deferred(wait=False) as first:
        _result = ro.map_blocks(print_tile, stored, dtype=float)
    with ro.deferred(wait=False) as second:
        _endless = launch_sleep(stored)
    assert first.result() is None
    assert capsys.readouterr().out == "tile\n" * 6
    assert not first.cancel()
    assert not second.done()


def test_cancel_ends_the_wait_of_another_thread(stored):
    with ro.deferred(wait=False) as job:
        _endless = launch_sleep(stored)
    with ThreadPoolExecutor() as pool:
        future = pool.submit(job.result)
        time.sleep(0.1)
        assert not job.done()
        assert job.cancel()
        with pytest.raises(ro.LaunchCancelledError):
            future.result()


def test_exception_of_the_body_leaves_the_launches_running(stored):
    with pytest.raises(KeyError), ro.deferred(wait=False) as endless_job:
        _endless = launch_sleep(stored)
        raise KeyError
    assert endless_job.cancel()
    with pytest.raises(RuntimeError, match="before the end"), ro.deferred(wait=False) as job:
        assert not job.done()
        job.result()
    with pytest.raises(RuntimeError, match="before the end"):
        job.result()


def test_error_that_the_body_has_caught_is_not_raised_again(stored):
    with ro.deferred(wait=False) as job:
        with pytest.raises(ValueError, match="bad tile"):
            ro.map_blocks(fail_tile, stored, dtype=float).compute()
        stored += 1
    job.result()
    np.testing.assert_array_equal(stored.compute(), EXPECTED + 1)


def test_block_can_be_entered_again_and_through_an_exit_stack(stored):
    block = ro.deferred(wait=False)
    with ExitStack() as stack:
        first = stack.enter_context(block)
        stored += 1
    with block as second:
        first.result()
        _endless = launch_sleep(stored)
    assert second.cancel()


def test_reads_are_sync_points_again_after_the_block(client):
    stored = ro.asarray(EXPECTED)
    with ro.deferred(wait=False) as job:
        pass
    job.result()
    with ro.deferred():
        ro.map_blocks(fail_tile, stored, dtype=float)
        with pytest.raises(ValueError, match="bad tile"):
            stored.compute()


def test_dropped_handle_keeps_no_array_alive(client):
    def run_failing_block():
        values = ro.asarray(EXPECTED)
        with ro.deferred(wait=False) as job:
            ro.map_blocks(fail_tile, values, dtype=float)
        with pytest.raises(ValueError, match="bad tile"):
            job.result()

    run_failing_block()
    client.sync()
    ro.get_fault().release()
    gc.collect()
    assert client.list_arrays() == []


def test_close_raises_the_error_that_no_one_has_collected(client):
    with ro.deferred(wait=False) as finished:
        stored = ro.asarray(EXPECTED)
    with ro.deferred(wait=False) as failed:
        ro.map_blocks(fail_tile, stored, dtype=float)
    with pytest.raises(ValueError, match="bad tile"):
        client.close()
    finished.result()
    with pytest.raises(ValueError, match="bad tile"):
        failed.result()


def test_read_waits_for_an_assignment_that_repeats_the_value_of_a_copy(stored):
    with ro.deferred(wait=False) as first_job:
        launch_sleep(stored, 0.5)
    copy = stored.copy()
    first_job.result()
    copy += 100
    with ro.deferred(wait=False):
        ro.map_blocks(fail_tile, launch_sleep(stored, 0.5), dtype=float)
        copy[...] = stored
    with pytest.raises(ValueError, match="bad tile"):
        copy.compute()
    np.testing.assert_array_equal(copy, EXPECTED + 100)


def test_cancel_covers_the_launches_after_an_earlier_error_that_the_body_has_caught(stored):
    with ro.deferred(wait=False) as first_job:
        ro.map_blocks(fail_tile, launch_sleep(stored, 0.5), dtype=float) * 2 + 1
    with ro.deferred(wait=False) as second_job:
        with pytest.raises(ValueError, match="bad tile"):
            first_job.result()
        stored[...] = launch_sleep(stored, 30)
    assert second_job.cancel()
    np.testing.assert_array_equal(stored, EXPECTED)


@pytest.mark.parametrize("is_started_by_body", [False, True])
def test_handle_has_the_error_that_a_coroutine_outside_its_body_has_caught(stored, is_started_by_body):
    async def read_values():
        with pytest.raises(ValueError, match="bad tile"):
            stored.sum().compute()

    async def run_block():
        task = None if is_started_by_body else asyncio.create_task(read_values())
        with ro.deferred(wait=False) as job:
            stored[...] = ro.map_blocks(fail_tile, launch_sleep(stored, 0.5), dtype=float)
            await (task or asyncio.create_task(read_values()))
        return job

    with nullcontext() if is_started_by_body else pytest.raises(ValueError, match="bad tile"):
        asyncio.run(run_block()).result()


def test_result_of_a_finished_block_does_not_wait_for_the_lock(any_mode_client, stored):
    with ro.deferred(wait=False) as job:
        launch_sleep(stored, 0)
    wait_until(job.done)
    with ThreadPoolExecutor() as pool, any_mode_client.session.lock:
        assert pool.submit(job.result).result(30) is None


@pytest.mark.long
def test_large_earlier_write_commits_while_a_block_runs(shared_cluster):
    with connect_to_empty_cluster(shared_cluster, commit_interval=2) as client:
        state, other = ro.asarray(np.zeros(8 << 20)), ro.asarray(EXPECTED)
        client.sync()
        state += 1
        assert state[0] == 1
        with ro.deferred(wait=False) as job:
            _endless = launch_sleep(other)
        try:
            wait_until(
                lambda: not client.session.inspect_core(lambda core: core.committer.has_uncommitted_launches)
            )
        finally:
            job.cancel()
