"""Nodes whose NumPy and BLAS select different kernels give the same bits."""

import os
import platform
import subprocess
import sys
from contextlib import contextmanager

import numpy as np
import pytest

import reorder as ro
from reorder.coordinator.admin import wait_for_members
from reorder.executor.dispatch_level import get_dispatch_level
from reorder.transport.credentials import read_connection_file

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
