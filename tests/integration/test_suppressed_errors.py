"""An error that has rolled back returned launches reaches the program once, also through a library."""

import importlib
import sys
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import numpy as np
import pytest

import reorder as ro

CONVERSIONS = {
    "index": lambda scalar: np.arange(8)[scalar],
    "float64": lambda scalar: np.float64(scalar),
    "array_equal": lambda scalar: np.array_equal(np.ones(1), [scalar]),
}
PIPELINE_SOURCE = """
import reorder

def read_or_default(scalar):
    try:
        return float(scalar)
    except ZeroDivisionError:
        return -1.0
"""


@pytest.fixture
def pending_error(client):
    """Return an array of zeros whose increment a pending ZeroDivisionError will undo, and a scalar."""
    array, scalar = ro.zeros(8, chunks=4), ro.arange(8).argmax()
    client.session.default_mode = "deferred"
    array.map_blocks(lambda tile: 1 // 0, dtype=float)
    array += 1
    return array, scalar


@pytest.mark.parametrize("name", CONVERSIONS)
def test_error_that_numpy_suppresses_precedes_the_next_write(pending_error, tmp_path, name):
    array, scalar = pending_error
    with pytest.raises(ZeroDivisionError):
        CONVERSIONS[name](scalar)
        ro.to_zarr(array, tmp_path / "output")
    assert not (tmp_path / "output").exists()
    assert not array.any()


def test_close_raises_a_suppressed_error(client, pending_error):
    CONVERSIONS["array_equal"](pending_error[1])
    with pytest.raises(ZeroDivisionError):
        client.close()


def test_error_that_another_thread_suppresses_is_raised(client, pending_error):
    with ThreadPoolExecutor(1) as pool:
        pool.submit(CONVERSIONS["array_equal"], pending_error[1]).result()
    with pytest.raises(ZeroDivisionError):
        client.sync()


def test_error_that_an_exit_stack_handles_is_raised_once(client, pending_error):
    with ExitStack() as stack:
        stack.enter_context(suppress(ZeroDivisionError))
        stack.callback(client.sync)
    assert not pending_error[0].any()


def test_error_of_a_future_is_raised_once(pending_error):
    array, scalar = pending_error
    with ThreadPoolExecutor(1) as pool:
        assert isinstance(pool.submit(scalar.compute).exception(), ZeroDivisionError)
    assert not array.any()


def test_error_whose_traceback_the_program_removes_is_raised_once(pending_error):
    array, scalar = pending_error
    with pytest.raises(ZeroDivisionError) as caught:
        scalar.compute()
    caught.value.with_traceback(None)
    assert not array.any()


def test_error_that_an_installed_program_handles_is_raised_once(pending_error, tmp_path, monkeypatch):
    (directory := tmp_path / "site-packages").mkdir()
    (directory / "installed_pipeline.py").write_text(PIPELINE_SOURCE)
    monkeypatch.syspath_prepend(directory)
    array, scalar = pending_error
    assert importlib.import_module("installed_pipeline").read_or_default(scalar) == -1
    del sys.modules["installed_pipeline"]
    assert not array.any()


@pytest.mark.parametrize("name", ["index", "float64"])
def test_interrupt_that_numpy_suppresses_is_raised(client, monkeypatch, name):
    scalar = ro.arange(8).argmax()

    def interrupt_wait(*args):
        monkeypatch.undo()
        raise KeyboardInterrupt

    monkeypatch.setattr(client.session.waiter, "wait_until", interrupt_wait)
    with pytest.raises(KeyboardInterrupt):
        CONVERSIONS[name](scalar)
    assert int(scalar) == 7


@pytest.mark.long
def test_deferred_block_waits_for_an_older_client(client):
    array = ro.arange(4.0)
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1) as cluster,
        ro.connect(cluster.address),
        pytest.raises(ZeroDivisionError),
        ro.deferred(),
    ):
        array.map_blocks(lambda tile: 1 // 0, dtype=float)
