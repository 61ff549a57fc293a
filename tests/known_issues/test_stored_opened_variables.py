"""After an update of a durable array, sync() stores every new opened variable of its shape."""

import numpy as np
import pytest
import zarr

import reorder as ro

ELEMENT_COUNT = 250_000
DISK_FILLED = pytest.mark.xfail(
    strict=True, raises=ro.ClusterMemoryError, reason="each variable may take a third of the remaining space"
)


@pytest.mark.parametrize("opened_length", [pytest.param(ELEMENT_COUNT, marks=DISK_FILLED), ELEMENT_COUNT + 1])
def test_opened_variables_leave_disk_space_for_a_later_array(tmp_path, opened_length):
    generator, paths = np.random.default_rng(0), [tmp_path / f"day{index}" for index in range(12)]
    for path in paths:
        zarr.create_array(path, data=generator.random(opened_length))
    options = {"executors_per_node": 1, "disk_limit": "24MiB", "data_directory": tmp_path / "data"}
    with ro.LocalCluster(2, "256MiB", **options) as cluster, ro.connect(cluster) as client:
        state = ro.asarray(generator.random(ELEMENT_COUNT))
        client.sync(durable=True)
        _days = [ro.from_zarr(path) for path in paths]
        state = state + 1
        client.sync()
        _weights = ro.asarray(generator.random(4 * ELEMENT_COUNT))
        client.sync()
