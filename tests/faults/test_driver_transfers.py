"""Uploads and the results of map travel on data connections, and survive their failure."""

import os
import signal

import numpy as np
import pytest

import reorder as ro
from tests.faults.test_transfer_processes import VALUES, cluster, get_transfer_pids  # noqa: F401

RESULT_BYTES = 1 << 20


def make_result(seed):
    return np.random.default_rng(seed).bytes(RESULT_BYTES)


def upload_array(increment):
    array = ro.asarray(VALUES + increment, chunks=(1024, 128))
    assert int(array.sum()) == (VALUES + increment).sum()


def map_items(increment):
    seeds = range(increment, increment + 6)
    assert ro.map(make_result, seeds) == list(map(make_result, seeds))


@pytest.mark.long_except("9-upload_array")
@pytest.mark.parametrize("move_bytes", [upload_array, map_items])
@pytest.mark.parametrize("number", [signal.SIGKILL, pytest.param(signal.SIGSTOP, marks=pytest.mark.long)])
def test_transfer_survives_the_loss_of_its_transfer_process(cluster, move_bytes, number):  # noqa: F811
    with ro.connect(cluster.address, min_block_elements=1, commit_interval=1000) as client:
        move_bytes(0)
        for index in range(2):
            (pid,) = get_transfer_pids(cluster, index)
            os.kill(pid, number)
        move_bytes(1)
        assert client.get_stats()["recoveries"] == 0
