"""A new epoch does not make a file writer repeat the blocks that it has finished."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import xarray as xr
from zarr.codecs import ZstdCodec

import reorder as ro
from tests.support import wait_until

CHUNK_COUNT, CHUNK_LENGTH = 64, 1 << 15


@pytest.mark.long
def test_write_continues_after_a_join(tmp_path):
    values = np.random.default_rng(0).integers(0, 1000, CHUNK_COUNT * CHUNK_LENGTH)
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB") as cluster,
        ro.connect(cluster.address, max_block_elements=CHUNK_LENGTH) as client,
        ThreadPoolExecutor(1) as pool,
    ):

        def add_node():
            wait_until(lambda: len(list(tmp_path.glob("**/c/*"))) >= CHUNK_COUNT // 4)
            cluster.add_node()

        dataset = xr.Dataset({"v": ("x", ro.asarray(values, chunks=CHUNK_LENGTH))})
        client.sync()
        join = pool.submit(add_node)
        encoding = {"v": {"compressors": [ZstdCodec(level=22)]}}
        dataset.to_zarr(tmp_path / "v.zarr", encoding=encoding, consolidated=False)
        join.result()
        statistics = client.get_stats()
    np.testing.assert_array_equal(
        xr.open_zarr(tmp_path / "v.zarr", chunks=None, consolidated=False).v, values
    )
    assert statistics["recoveries"] and statistics["tasks_reused"] >= CHUNK_COUNT // 8
