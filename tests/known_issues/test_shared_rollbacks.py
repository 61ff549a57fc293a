"""All threads share each commit, and so its rollback."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from threading import Event

import numpy as np
import pytest

import reorder as ro
from tests.simulation.test_durable_updates import DurableRun
from tests.simulation.test_thread_rollbacks import (
    call_in_thread,
    fail_commit,
    handle_failed_commit,
    increment_total,
    sync_client,
)


@pytest.fixture
def run():
    run = DurableRun(0)
    with run.connect(commit_interval=1000):
        run.saved = run.save_array()
        run.total = ro.asarray(np.arange(3)).persist()
        run.refuse_commits(run.saved)
        yield run


@pytest.mark.xfail(
    strict=True, raises=ro.ClusterMemoryError, reason="a rollback undoes every thread's launches"
)
def test_returned_launch_survives_the_cluster_error_of_another_thread(run):
    increment_total(run)
    assert run.total.max().item() == 3
    call_in_thread(handle_failed_commit, run)
    assert run.total.compute().tolist() == [1, 2, 3]


@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="only a raise shows who has the error")
def test_error_that_a_worker_returns_is_not_raised_again(run):
    def catch_error():
        with pytest.raises(ro.ClusterMemoryError) as caught:
            fail_commit(run)
        return caught.value

    increment_total(run)
    assert isinstance(call_in_thread(catch_error), ro.ClusterMemoryError)
    sync_client(run)


def test_next_job_of_a_worker_does_not_get_a_handled_error(run):
    has_written, has_failed = Event(), Event()

    def update_total():
        increment_total(run)
        has_written.set()
        assert has_failed.wait(60)

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(update_total)
        assert has_written.wait(60)
        handle_failed_commit(run)
        has_failed.set()
        future.result()
        pool.submit(increment_total, run).result()


def test_error_that_a_finished_coroutine_has_caught_is_not_raised_again(run):
    async def catch_error():
        with pytest.raises(ro.ClusterMemoryError):
            await asyncio.to_thread(fail_commit, run)

    increment_total(run)
    asyncio.run(catch_error())
    sync_client(run)


@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="no frame names the event loop")
def test_error_that_a_finished_coroutine_has_caught_from_an_executor_is_not_raised_again(run):
    async def catch_error():
        with pytest.raises(ro.ClusterMemoryError):
            await asyncio.get_running_loop().run_in_executor(None, fail_commit, run)

    increment_total(run)
    asyncio.run(catch_error())
    sync_client(run)
