"""Costs of an archive in a bucket that no budget counts."""

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.files.object_store import snapshots
from reorder.protocol import link
from tests.integration.stores.conftest import options, url  # noqa: F401
from tests.support import parametrize_trigger

pytestmark = pytest.mark.long


@parametrize_trigger("the description has 4 bytes for each chunk", ro.ClusterMemoryError)
def test_archive_with_many_chunks_fits_in_the_catalog(options, url, monkeypatch, has_trigger):  # noqa: F811
    """The default of MAX_BINDING_BYTES holds 33 million chunks. 200 of 16 bytes would not fit here."""
    monkeypatch.setattr(link, "MAX_BINDING_BYTES", 3500)
    monkeypatch.setattr(snapshots, "MIN_GRID_OBJECT_COUNT", 1)
    values, chunk_length = np.random.default_rng(0).random(1000), 1 if has_trigger else 5
    zarr.create_array(url, data=values, chunks=(chunk_length,), storage_options=options)
    with ro.LocalCluster(1, "256MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        array = ro.from_zarr(url, storage_options=options)
        client.sync()
        assert array[7] == values[7]
