"""memory_limit covers the executors that have loaded s3fs."""

import numpy as np
import pytest
import zarr

import reorder as ro
from benchmarks.harness.processes import MemorySampler
from tests.capacity_support import VALUES, connect_with_capacity


@pytest.fixture
def client():
    """Replaces the client of the package: the test connects to a cluster of its own."""


@pytest.mark.long
def test_node_that_copies_an_archive_stays_within_memory_limit(options, url):
    zarr.create_array(f"{url}/archive", data=VALUES, chunks=(1, 20, 24), storage_options=options)
    with (
        ro.LocalCluster(1, executors_per_node=4, memory_limit=(memory_limit := 256 << 20)) as cluster,
        connect_with_capacity(cluster, 100),
        MemorySampler(list(cluster.node_pids)) as sampler,
    ):
        archive = ro.from_zarr(f"{url}/archive", storage_options=options)
        ro.to_zarr(archive.map_blocks(np.negative, dtype=float), f"{url}/output", storage_options=options)
    assert sampler.peak_bytes <= memory_limit
    np.testing.assert_array_equal(zarr.open_array(f"{url}/output", storage_options=options)[...], -VALUES)
