"""Nodes whose NumPy and BLAS select different kernels give the same bits."""

import os
import platform
import subprocess
import sys
import time
from contextlib import contextmanager

import numpy as np
import pytest

import reorder as ro
from reorder.coordinator.admin import get_status, wait_for_members
from reorder.executor.dispatch_level import get_dispatch_level
from reorder.protocol.link import HEARTBEAT_INTERVAL
from reorder.transport.credentials import read_connection_file
from tests.capacity_support import connect_with_capacity
from tests.support import wait_until

TILE_COUNT = 16

pytestmark = pytest.mark.skipif(
    platform.machine() != "x86_64" or not get_dispatch_level().cpu_features, reason="requires AVX2"
)


def compute_inexact_values(tile):
    values = np.linspace(0.1, 9, 4096, dtype=np.float32).reshape(64, 64)
    return np.concatenate([np.exp(values), np.tanh(values), values @ values]).reshape(1, -1)


@contextmanager
def add_node_without_avx(cluster, member_count):
    environment = os.environ | {
        "NPY_DISABLE_CPU_FEATURES": " ".join(get_dispatch_level().cpu_features),
        "OPENBLAS_CORETYPE": "Nehalem",
    }
    command = [sys.executable, "-m", "reorder", "node", "--connection-file", cluster.address]
    options = ["--executors-per-node", "1", "--memory-limit", "256MiB"]
    with subprocess.Popen([*command, *options], env=environment, stdout=subprocess.DEVNULL) as process:
        try:
            wait_for_members(read_connection_file(cluster.address), member_count, 60)
            yield
        finally:
            process.kill()


def compute_rows(function):
    zeros = ro.zeros((TILE_COUNT, 3 * 4096), np.float32, chunks=(1, -1))
    return ro.map_blocks(function, zeros, dtype=np.float32)


def test_a_node_without_avx_gives_the_same_bits_as_the_others():
    with (
        ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster,
        add_node_without_avx(cluster, 2),
        ro.connect(cluster.address, min_block_elements=1),
    ):
        rows = compute_rows(compute_inexact_values).compute()
        node_pids = compute_rows(lambda tile: tile + os.getppid()).compute()
    assert len(np.unique(node_pids)) == 2
    assert (rows == rows[0]).all()
    assert (rows[0] != compute_inexact_values(None)).any()


@pytest.mark.long
@pytest.mark.parametrize("part", [slice(2 * 4096), slice(2 * 4096, None)], ids=["simd", "blas"])
def test_a_replay_with_other_kernels_never_changes_an_observed_value(part):
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, min_block_elements=1, commit_interval=3600) as client,
    ):
        rows = compute_rows(lambda tile: np.resize(compute_inexact_values(tile)[0, part], tile.shape))
        rows.compute()
        with add_node_without_avx(cluster, 3):
            assert client.get_stats()["cuts_committed"] == 0
            cluster.kill_node(0)
            with pytest.raises(ro.NodeLostError, match="map_blocks"):
                rows.compute()


@pytest.mark.long
@pytest.mark.parametrize("is_committed", [False, True])
def test_a_node_without_avx_waits_while_a_result_is_computed_again(is_committed):
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB") as cluster,
        connect_with_capacity(cluster, 2, commit_interval=3600) as client,
    ):
        connection = read_connection_file(cluster.address)
        seeds = ro.asarray(np.zeros((TILE_COUNT, 1), np.float32), chunks=1)
        rows = ro.map_blocks(compute_inexact_values, seeds, chunks=(1, 3 * 4096), dtype=np.float32)
        expected = rows[5].compute()
        if is_committed:
            client.sync()
        time.sleep(2 * HEARTBEAT_INTERVAL)
        with add_node_without_avx(cluster, 2):
            wait_until(lambda: get_status(connection).joining_nodes)
            with pytest.raises(ro.ClusterError, match="1 nodes are waiting to join"):
                wait_for_members(connection, 3, 3)
            assert (rows[:, ::64].compute() == expected[::64]).all()
            assert client.get_stats()["tiles_recomputed"]
            del rows
            client.sync()
            wait_for_members(connection, 3, 60)
