"""A ClusterError reaches every thread whose launches it has rolled back, and no other."""

import asyncio
import gc
import subprocess
import sys
import weakref
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier, Event

import numpy as np
import pytest

import reorder as ro
from tests.simulation.test_durable_updates import VALUES, DurableRun


@pytest.fixture
def run():
    run = DurableRun(0)
    with run.connect(commit_interval=1000):
        run.saved = run.save_array()
        run.total = ro.asarray(np.arange(3)).persist()
        run.refuse_commits(run.saved)
        yield run


def sync_client(run):
    ro.Client.sync(run)


def fail_commit(run):
    run.saved += 1
    sync_client(run)


def handle_failed_commit(run):
    with pytest.raises(ro.ClusterMemoryError):
        fail_commit(run)


def increment_total(run):
    run.total += 1


def call_in_thread(function, *arguments):
    with ThreadPoolExecutor(1) as pool:
        return pool.submit(function, *arguments).result()


@pytest.mark.parametrize("operation", [sync_client, increment_total, lambda run: run.total.compute()])
def test_undone_update_raises_once_in_its_thread(run, operation):
    increment_total(run)
    assert run.total.max().item() == 3
    call_in_thread(handle_failed_commit, run)
    with pytest.raises(ro.ClusterMemoryError, match="Another thread") as caught:
        operation(run)
    assert ro.get_fault(caught.value) is run.session.faults[-1]
    sync_client(run)
    assert run.total.compute().tolist() == [0, 1, 2]


def test_error_that_numpy_suppresses_is_raised_again(run):
    increment_total(run)
    call_in_thread(handle_failed_commit, run)
    assert not np.array_equal([run.total], [[0, 1, 2]])
    with pytest.raises(ro.ClusterMemoryError):
        sync_client(run)


def test_close_raises_for_an_undone_update(run):
    increment_total(run)
    call_in_thread(handle_failed_commit, run)
    with pytest.raises(ro.ClusterMemoryError):
        run.session.close()
    assert run.session.is_closed


def test_discarded_array_fails_only_sync(run):
    _result = run.total + 1
    call_in_thread(handle_failed_commit, run)
    np.testing.assert_array_equal(run.saved.compute(), VALUES)
    with pytest.raises(ro.ClusterMemoryError):
        sync_client(run)
    sync_client(run)


def test_committed_update_and_dropped_temporary_raise_nothing(run):
    increment_total(run)
    sync_client(run)
    assert run.total.max().item() == 3
    call_in_thread(handle_failed_commit, run)
    sync_client(run)


def test_update_that_was_undone_earlier_raises_nothing(run):
    increment_total(run)
    handle_failed_commit(run)
    call_in_thread(handle_failed_commit, run)
    sync_client(run)


def test_error_from_a_future_is_not_raised_again(run):
    increment_total(run)
    try:
        call_in_thread(fail_commit, run)
    except ro.ClusterMemoryError:
        gc.collect()
    sync_client(run)
    assert run.total.compute().tolist() == [0, 1, 2]


def test_pool_can_repeat_its_updates_after_the_main_thread_has_handled_the_error(run):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(increment_total, run).result()
        handle_failed_commit(run)
        pool.submit(increment_total, run).result()
    sync_client(run)
    assert run.total.compute().tolist() == [1, 2, 3]


def test_main_thread_gets_the_error_of_a_thread_that_has_ended(run):
    call_in_thread(increment_total, run)
    call_in_thread(handle_failed_commit, run)
    with pytest.raises(ro.ClusterMemoryError):
        sync_client(run)
    sync_client(run)


def test_running_worker_gets_the_error_that_the_main_thread_has_handled(run):
    has_written, has_failed = Event(), Event()

    def update_total():
        increment_total(run)
        has_written.set()
        assert has_failed.wait(60)
        sync_client(run)

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(update_total)
        assert has_written.wait(60)
        handle_failed_commit(run)
        has_failed.set()
        assert isinstance(future.exception(), ro.ClusterMemoryError)
    sync_client(run)


def test_main_thread_gets_the_error_of_a_job_that_ends_without_another_call(run):
    barrier = Barrier(2, timeout=60)

    def update_total():
        increment_total(run)
        barrier.wait()
        barrier.wait()

    with ThreadPoolExecutor(1) as pool:
        pool.submit(update_total)
        barrier.wait()
        call_in_thread(handle_failed_commit, run)
        barrier.wait()
        pool.submit(sync_client, run).result()
        with pytest.raises(ro.ClusterMemoryError):
            sync_client(run)
    sync_client(run)


def test_pending_error_does_not_keep_the_array_alive(run):
    increment_total(run)
    call_in_thread(handle_failed_commit, run)
    reference = weakref.ref(run.total.register)
    del run.total
    gc.collect()
    sync_client(run)
    assert reference() is None


@pytest.mark.parametrize("is_released", [False, True])
def test_pending_error_retains_the_old_value_of_a_rebound_array(run, is_released):
    sync_client(run)  # Commits the drop of the temporary that the fixture has persisted.
    run.total = run.total + 1
    call_in_thread(handle_failed_commit, run)
    if is_released:
        call_in_thread(run.session.faults[-1].release)
    else:
        call_in_thread(handle_failed_commit, run)
    gc.collect()
    call_in_thread(sync_client, run)
    with pytest.raises(ro.ClusterMemoryError) as caught:
        sync_client(run)
    sync_client(run)
    assert [0, 1, 2] in [array.compute().tolist() for array in ro.get_fault(caught.value).arrays.values()]
    binding_count = run.count_bindings()
    run.session.faults[-1].release()
    gc.collect()
    sync_client(run)
    assert run.count_bindings() == binding_count - 1


def test_suppressed_error_stays_with_its_running_thread(run):
    increment_total(run)
    call_in_thread(handle_failed_commit, run)
    assert not np.array_equal([run.total], [[0, 1, 2]])
    call_in_thread(sync_client, run)
    with pytest.raises(ro.ClusterMemoryError):
        sync_client(run)
    sync_client(run)


@pytest.mark.parametrize("is_retry_queued", [False, True])
def test_error_from_a_future_is_not_raised_again_after_a_retry_in_the_pool(run, is_retry_queued):
    increment_total(run)
    with ThreadPoolExecutor(1) as pool:
        futures = [pool.submit(fail_commit, run)]
        if is_retry_queued:
            pool.submit(increment_total, run).result()
        try:
            futures.pop().result()
        except ro.ClusterMemoryError:
            gc.collect()
        if not is_retry_queued:
            pool.submit(increment_total, run).result()
    gc.collect()
    sync_client(run)
    assert run.total.compute().tolist() == [1, 2, 3]


def test_error_that_a_coroutine_has_awaited_is_not_raised_again_after_a_retry(run):
    async def retry_update():
        increment_total(run)
        try:
            await asyncio.to_thread(fail_commit, run)
        except ro.ClusterMemoryError:
            gc.collect()
        await asyncio.sleep(0)  # The event loop releases the future.
        await asyncio.to_thread(increment_total, run)
        gc.collect()
        sync_client(run)

    asyncio.run(retry_update())
    assert run.total.compute().tolist() == [1, 2, 3]


async def await_failed_commit(run):
    await asyncio.to_thread(fail_commit, run)


async def catch_failed_commit(run):
    with pytest.raises(ro.ClusterMemoryError):
        await await_failed_commit(run)


async def ignore_failed_task(run):
    await asyncio.wait([task := asyncio.create_task(await_failed_commit(run))])
    task.exception()


@pytest.mark.parametrize(
    "create_coroutine",
    [
        ignore_failed_task,
        lambda run: asyncio.to_thread(handle_failed_commit, run),
        lambda run: asyncio.to_thread(asyncio.run, catch_failed_commit(run)),
    ],
    ids=["ignored task", "handled in the worker", "handled in another event loop"],
)
def test_thread_of_an_event_loop_gets_an_error_that_no_coroutine_of_it_has_caught(run, create_coroutine):
    increment_total(run)
    asyncio.run(create_coroutine(run))
    with pytest.raises(ro.ClusterMemoryError):
        sync_client(run)
    sync_client(run)


def test_task_gets_an_error_that_another_task_of_its_event_loop_has_caught(run):
    async def increment_and_sync():
        increment_total(run)
        await asyncio.create_task(catch_failed_commit(run))
        with pytest.raises(ro.ClusterMemoryError):
            sync_client(run)

    asyncio.run(increment_and_sync())
    assert run.total.compute().tolist() == [0, 1, 2]


def test_main_thread_gets_an_error_that_it_has_ignored_as_a_result(run):
    def return_error():
        with pytest.raises(ro.ClusterMemoryError) as caught:
            fail_commit(run)
        return caught.value

    increment_total(run)
    call_in_thread(return_error)
    with pytest.raises(ro.ClusterMemoryError):
        sync_client(run)


EXIT_SCRIPT = """
import atexit
from tests.simulation.test_thread_rollbacks import *

run = DurableRun(0)
connection = run.connect(commit_interval=1000)
session = connection.__enter__()
atexit.register(lambda: print(session.close()))
run.saved = run.save_array()
run.total = ro.asarray(np.arange(3)).persist()
run.refuse_commits(run.saved)
increment_total(run)
with pytest.raises(ro.ClusterMemoryError):
    call_in_thread(fail_commit, run)
"""


def test_close_at_exit_does_not_raise_an_error_from_a_future_again(pytestconfig):
    command = [sys.executable, "-c", EXIT_SCRIPT]
    result = subprocess.run(command, cwd=pytestconfig.rootpath, capture_output=True, text=True, check=False)
    assert (result.returncode, result.stdout) == (0, "None\n"), result.stderr


def test_main_thread_gets_the_suppressed_error_of_a_waiting_worker(run):
    barrier = Barrier(2, timeout=60)

    def suppress_error():
        increment_total(run)
        call_in_thread(handle_failed_commit, run)
        assert not np.array_equal([run.total], [[0, 1, 2]])
        barrier.wait()
        barrier.wait()

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(suppress_error)
        barrier.wait()
        try:
            with pytest.raises(ro.ClusterMemoryError):
                sync_client(run)
        finally:
            barrier.wait()
        future.result()
    sync_client(run)


def test_error_of_a_dropped_future_does_not_retain_the_locals_of_its_job(run):
    references = []

    def fail_with_local_array():
        batch = np.arange(3)
        references.append(weakref.ref(batch))
        fail_commit(run)

    increment_total(run)
    with ThreadPoolExecutor(1) as pool:
        pool.submit(fail_with_local_array).exception()
        for _ in range(2):
            pool.submit(sync_client, run).result()
    gc.collect()
    assert references[0]() is None
    with pytest.raises(ro.ClusterMemoryError):
        sync_client(run)
