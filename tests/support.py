"""Functions that the integration and fault tests share."""

import gc
import inspect
import time
import warnings

import pytest

import reorder as ro


def wait_until(predicate, timeout=60.0):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate} was still false after timeout={timeout} s")
        time.sleep(0.01)
    return result


def kill_node_when(cluster, client, node_index, predicate):
    """predicate(core) and the kill run together on the I/O thread, so no launch can retire between them."""

    def kill_if_due(core):
        if is_due := bool(predicate(core)):
            cluster.kill_node(node_index)
        return is_due

    wait_until(lambda: client.session.inspect_core(kill_if_due))


def wait_for_recovery(client):
    """The results of a launch can arrive before the view that evicts a killed node."""
    wait_until(lambda: client.get_stats()["recoveries"])


def connect_to_empty_cluster(cluster, **settings):
    """Drop the arrays that outlast the client of an earlier test, because they count in bytes_stored."""
    client = ro.connect(cluster.address, **settings)
    if not client.get_stats()["bytes_stored"] and not client.get_published_names():
        return client
    with client:
        warnings.warn(f"an earlier test left {client.list_arrays()}", stacklevel=1)
        for name in client.get_published_names():
            client.unpublish(name)
        client.recover_arrays()
        gc.collect()
    return ro.connect(cluster.address, **settings)


def mark_long_seeds(seeds, short_count):
    """Return seeds as parameters, of which `make test` runs the first short_count."""
    return [
        pytest.param(seed, marks=pytest.mark.long if index >= short_count else ())
        for index, seed in enumerate(seeds)
    ]


def get_next_lineno():
    return inspect.currentframe().f_back.f_lineno + 1


def parametrize_trigger(reason, raises=AssertionError):
    """The test of an open bug must fail with has_trigger=True, and pass as a control without it."""
    expected_failure = pytest.mark.xfail(strict=True, raises=raises, reason=reason)
    return pytest.mark.parametrize("has_trigger", [False, pytest.param(True, marks=expected_failure)])
