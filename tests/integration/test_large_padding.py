"""np.pad in the modes that compute their values, where the padded axes together exceed a node's memory."""

import numpy as np
import pytest
import zarr

import reorder as ro

pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(2, "32MiB", executors_per_node=1, disk_limit="8MiB") as cluster:
        yield cluster


@pytest.mark.parametrize(
    ("pad_width", "mode", "options"),
    [
        (1, "mean", {}),
        (1, "linear_ramp", {}),
        (((1, 2), (0, 3), (2, 0)), "median", {"stat_length": ((1, 2), (3, 4), (5, 6))}),
        (((1, 2), (0, 3), (2, 0)), "linear_ramp", {"end_values": ((1, 2), (3, 4), (5, 6))}),
        (3, "reflect", {"reflect_type": "odd"}),
    ],
)
def test_padded_array_that_does_not_fit_can_be_read(cluster, tmp_path, pad_width, mode, options):
    values = np.random.default_rng(0).random((400, 80, 100))
    zarr.create_array(tmp_path, data=values, chunks=(10, 40, 50))
    with ro.connect(cluster):
        actual = np.pad(ro.from_zarr(tmp_path), pad_width, mode, **options).compute()
    np.testing.assert_allclose(actual, np.pad(values, pad_width, mode, **options))


@pytest.mark.parametrize("options", [{}, {"end_values": ((1, -2), (3, 4), (-5, 6.5))}])
def test_integer_ramps_equal_those_of_numpy(cluster, tmp_path, options):
    values = np.random.default_rng(0).integers(10, 3000, (400, 80, 100))
    values[0, 0, :2], values[-1, -1, :2] = (0, 1), (0, 4)  # Only these ramps can be flat.
    zarr.create_array(tmp_path, data=values, chunks=(10, 40, 50))
    widths = ((10, 10), (0, 10), (10, 5))
    with ro.connect(cluster):
        actual = np.pad(ro.from_zarr(tmp_path), widths, "linear_ramp", **options).compute()
    np.testing.assert_array_equal(actual, np.pad(values, widths, "linear_ramp", **options))
