"""A NumPy variable with dtype.metadata stays in the catalog, and a checkpoint omits that metadata."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro

ENUM_DTYPE = np.dtype("u1", metadata={"enum": {"land": 0, "sea": 1}})
CATALOG_FULL = pytest.mark.xfail(
    strict=True, raises=ro.ClusterMemoryError, reason="the variable is part of the pickle"
)


@pytest.mark.long
@pytest.mark.parametrize("dtype", [pytest.param(ENUM_DTYPE, marks=CATALOG_FULL), np.dtype("u1")])
def test_variable_above_the_catalog_limit_is_published(dtype):
    values = np.random.default_rng(0).integers(0, 256, 150_000_000, "u1").view(dtype)
    with ro.LocalCluster(2, "1GiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        client.publish("classes", xr.DataArray(values))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a checkpoint has no dtype.metadata")
def test_resumed_variable_keeps_the_metadata_of_its_dtype(tmp_path):
    options = {"executors_per_node": 1, "checkpoint": tmp_path}
    with ro.LocalCluster(1, "256MiB", **options) as cluster, ro.connect(cluster) as client:
        client.publish("surface", xr.DataArray(np.ones(4, ENUM_DTYPE)))
        if client.get_published("surface").dtype.metadata != ENUM_DTYPE.metadata:
            pytest.fail("get_published has lost dtype.metadata before the checkpoint")
    with ro.LocalCluster(1, "256MiB", **options) as cluster, ro.connect(cluster) as client:
        assert client.get_published("surface").dtype.metadata == ENUM_DTYPE.metadata
