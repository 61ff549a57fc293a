"""Data that the placement of few large blocks moves, and work that the loss of a node repeats."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import reorder as ro
from tests.capacity_support import (
    SERIES_CHUNKS,
    SERIES_TILE_COUNT,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
)
from tests.faults.test_cached_rechunk_faults import is_input_partly_freed
from tests.support import wait_until

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each large array has its own offset")
def test_large_arrays_with_equal_chunks_have_their_blocks_on_the_same_nodes():
    options = {"executors_per_node": 1, "memory_limit": "256MiB", "disk_limit": "4MiB"}
    with ro.LocalCluster(4, **options) as cluster, ro.connect(cluster.address) as client:
        arrays = [ro.asarray(np.zeros((5, 1 << 19)), chunks=(1, -1)).persist() for _ in range(4)]
        view, versions = client.session.channel.view, [array.get_expression().version for array in arrays]
        assert (
            len({tuple(view.get_block_primary(item, block) for block in range(5)) for item in versions}) == 1
        )


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the freed blocks of the input are not restored"
)
def test_loss_during_a_function_that_frees_its_input_repeats_only_some_tiles(tmp_path):
    def increment_slowly(tile, block_id):
        time.sleep(0.2)
        while block_id == (0, 4, 4) and not gate_path.exists():
            time.sleep(0.05)
        return tile + 1

    def kill_node():
        try:
            wait_until(lambda: client.session.inspect_core(is_input_partly_freed))
            cluster.kill_node(0)
        finally:
            gate_path.touch()

    gate_path = tmp_path / "gate"
    with (
        ro.LocalCluster(nodes=4, executors_per_node=1, memory_limit="256MiB") as cluster,
        connect_with_capacity(cluster, 0.9, runahead=False) as client,
        ThreadPoolExecutor() as pool,
    ):
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(np.negative, dtype=float)
        kill = pool.submit(kill_node)
        series.map_blocks(increment_slowly, dtype=float).max().compute()
        kill.result()
        assert count_recomputed_tiles(client) < SERIES_TILE_COUNT
