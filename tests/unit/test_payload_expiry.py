"""An executor keeps the objects of inline payloads for a limited time."""

from functools import partial

import numpy as np

from reorder.primitives import payload
from tests.executor_support import ExecutorProcess


def count_loaded_payloads(expiry_seconds, task_index, tile):
    """Runs in an executor. task_index gives each task a payload of its own."""
    payload.LOADED_PAYLOAD_SECONDS = expiry_seconds
    return np.full_like(tile, payload._load_small.cache_info().currsize)


def test_an_executor_forgets_loaded_payloads_when_they_expire(tmp_path):
    counts = []
    with ExecutorProcess(tmp_path) as executor:
        for task_index, expiry_seconds in enumerate([0, np.inf, np.inf, 0, 0, 0]):
            kernel = partial(count_loaded_payloads, expiry_seconds, task_index)
            executor.run_task(kernel, pack=payload.pack_importable)
            counts.append(executor.values[0])
    assert counts[1:] == [1, 2, 3, 1, 1]


def test_the_cache_is_cleared_once_per_interval():
    source, expiry = payload.pack_importable(["source"]), payload.PayloadExpiry(0.0)
    reloads = []
    for interval_count in (0.5, 1.0, 1.5, 2.0):
        previous = source.load()
        expiry.clear_cache_if_due(interval_count * payload.LOADED_PAYLOAD_SECONDS)
        reloads.append(source.load() is not previous)
    assert reloads == [False, True, False, True]
