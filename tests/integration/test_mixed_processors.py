"""Nodes whose NumPy and BLAS select different kernels give the same bits."""

import os
import platform
import subprocess
import sys

import numpy as np
import pytest

import reorder as ro
from reorder.coordinator.admin import wait_for_members
from reorder.executor.dispatch_level import get_dispatch_level
from reorder.transport.credentials import read_connection_file

TILE_COUNT = 16


def compute_inexact_values(tile):
    values = np.linspace(0.1, 9, 4096, dtype=np.float32).reshape(64, 64)
    return np.concatenate([np.exp(values), np.tanh(values), values @ values]).reshape(1, -1)


@pytest.mark.skipif(
    platform.machine() != "x86_64" or not get_dispatch_level().cpu_features, reason="requires AVX2"
)
def test_a_node_without_avx_gives_the_same_bits_as_the_others():
    environment = os.environ | {
        "NPY_DISABLE_CPU_FEATURES": " ".join(get_dispatch_level().cpu_features),
        "OPENBLAS_CORETYPE": "Nehalem",
    }
    with ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster:
        command = [sys.executable, "-m", "reorder", "node", "--connection-file", cluster.address]
        options = ["--executors-per-node", "1", "--memory-limit", "256MiB"]
        with subprocess.Popen([*command, *options], env=environment, stdout=subprocess.DEVNULL) as process:
            try:
                wait_for_members(read_connection_file(cluster.address), 2, 60)
                with ro.connect(cluster.address, min_block_elements=1):
                    zeros = ro.zeros((TILE_COUNT, 3 * 4096), np.float32, chunks=(1, -1))
                    rows = ro.map_blocks(compute_inexact_values, zeros, dtype=np.float32).compute()
                    node_pids = ro.map_blocks(lambda tile: tile + os.getppid(), zeros, dtype=float).compute()
            finally:
                process.kill()
    assert len(np.unique(node_pids)) == 2
    assert (rows == rows[0]).all()
    assert (rows[0] != compute_inexact_values(None)).any()
