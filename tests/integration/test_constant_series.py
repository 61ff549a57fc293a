"""The mean of a constant series is exact, and its covariances are 0."""

import numpy as np
import pytest
import xarray as xr
import zarr
from numpy.testing import assert_allclose, assert_array_equal

import reorder as ro

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")
CONSTANT_COUNT = 5


@pytest.fixture(params=range(8))
def field(request, client, tmp_path):
    """The first series along x are constant. The others differ from a constant in one element, or in all."""
    seed = request.param
    generator = np.random.default_rng(seed)
    values = np.tile([-1.8, 271.35, 273.15, 0.1, 35.2, 7.7, 7.7], (240, 3, 1))
    values[generator.integers(1, 239), :, -2] = 100
    values[..., -1] += generator.normal(size=(240, 3))
    values[generator.random(values.shape) < 0.1 * (seed >= 4)] = np.nan
    array = ro.asarray(values, "f4" if seed % 2 else "f8", chunks=([1, 7, 100][seed % 3], 2, 7))
    if seed // 2 % 2:
        xr.Dataset({"t": (("time", "y", "x"), array)}).to_zarr(tmp_path / "data", consolidated=False)
        array = ro.from_zarr(tmp_path / "data/t")
    return xr.DataArray(array, {"month": ("time", np.arange(240) % 12)}, ("time", "y", "x"))


@pytest.mark.long_except("1", "2")
def test_mean_is_exact(field):
    for group_steps in (lambda data: data, lambda data: data.groupby("month")):
        actual, loaded = group_steps(field).mean("time").values, group_steps(field.compute())
        assert_array_equal(actual[..., :CONSTANT_COUNT], loaded.max("time").values[..., :CONSTANT_COUNT])
        assert_allclose(actual, loaded.mean("time").values, rtol=1e-4)


@pytest.mark.long_except("1", "2")
def test_rolling_mean_is_exact(field):
    actual, loaded = field.rolling(time=7).mean().values, field.compute().rolling(time=7)
    assert_array_equal(actual[..., :CONSTANT_COUNT], loaded.max().values[..., :CONSTANT_COUNT])
    assert_allclose(actual, loaded.mean().values, rtol=1e-4)


@pytest.mark.long_except("1", "2")
def test_weighted_mean_is_exact(field):
    days, loaded = xr.DataArray(28 + np.arange(240) % 4, dims="time"), field.compute()
    for compute_mean in (
        lambda data: data.weighted(days).mean("time"),
        lambda data: data.weighted(days / 7).mean("time", skipna=False),
        lambda data: np.average(data.data, 0, days.values / 7),
    ):
        actual, expected = np.asarray(compute_mean(field)), np.asarray(compute_mean(loaded))
        constants = loaded.max("time").where(~np.isnan(expected)).values
        assert_array_equal(actual[:, :CONSTANT_COUNT], constants[:, :CONSTANT_COUNT])
        assert_allclose(actual, expected, rtol=1e-12, strict=True)


@pytest.mark.long_except("1", "2")
def test_covariance_is_zero(field):
    index = xr.DataArray(np.random.default_rng(0).normal(20, 1, 240).astype(field.dtype), dims="time")
    covariance = xr.cov(field, index, "time").values
    assert not covariance[:, :CONSTANT_COUNT].any()
    assert_allclose(covariance, xr.cov(field.compute(), index, "time").values, atol=1e-4)
    assert np.isnan(xr.corr(field, index, "time").values[:, :CONSTANT_COUNT]).all()


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sum is rounded, and std is exactly 0")
def test_anomaly_from_a_sum_has_a_finite_ratio_to_std(client):
    """No float64 divided by 60 is 273.23, so a more accurate sum cannot pass."""
    array = ro.asarray(np.tile([-1.8, 271.35, 273.15, 273.23, 0.1, 35.2], (60, 1)), chunks=(13, 6))
    assert not np.isinf((array - array.sum(axis=0) / 60) / array.std(axis=0)).any()


def test_variance_with_gaps_is_zero(client):
    values = np.full((3000, 20), -1.8, "f4")
    values[np.random.default_rng(0).random(values.shape) < 0.4] = np.nan
    assert not np.nanvar(ro.asarray(values, chunks=(30, 20)), axis=0).compute().any()


def test_mean_with_weights_of_several_regions_is_exact(client):
    field = xr.DataArray(np.full((4, 600), -1.8), dims=("time", "cell")).chunk(time=2)
    weights = xr.DataArray(np.random.default_rng(0).random((50, 600)), dims=("region", "cell"))
    assert_array_equal(field.weighted(weights).mean("cell").values, -1.8)


@pytest.mark.parametrize("dtypes", ["f4 f4", "f4 f8", "f8 f4", "f8 f8", "i2 f4", "i8 f8", "f8 bool"])
@pytest.mark.parametrize("skipna", [None, False, True])
def test_regional_means_match_xarray_and_are_exact_for_constant_series(client, dtypes, skipna):
    generator, (dtype, weight_dtype) = np.random.default_rng(0), dtypes.split()
    values = np.tile(generator.normal(0, 3000, size=(200, 1)), 900).astype(dtype)
    values[100:] = generator.uniform(0, 3000, (100, 900))
    if values.dtype.kind == "f":
        values[50:150, ::7] = values[-1] = np.nan
        values[-2, 5], values[-3, 5] = np.inf, -np.inf
    weights = generator.random((4, 900)) * (generator.random((4, 900)) < [[1], [0.5], [0.1], [0]])
    weights = xr.DataArray(weights.astype(weight_dtype), {"region": list("abcd")}, ("region", "cell"))
    field = xr.DataArray(values, dims=("time", "cell"), name="sst", attrs={"units": "K"})
    actual, expected = (
        data.weighted(weights).mean("cell", skipna=skipna).compute()
        for data in (field.chunk(time=70, cell=250), field)
    )
    assert_allclose(actual, expected, rtol=1e-5 if "f4" in dtypes else 1e-12, strict=True)
    xr.testing.assert_identical(actual.copy(data=expected.data), expected)
    assert_array_equal(actual[:100], expected[:100] * 0 + field[:100, 1])


@pytest.mark.long_except("1-True", "6-False")
@pytest.mark.parametrize("skipna", [True, False])
def test_mean_with_seasonal_weights_matches_xarray(field, skipna):
    field = field.assign_coords(x=np.arange(7))
    values = np.random.default_rng(0).random((3, 6, 240)) * np.arange(3).reshape(3, 1, 1)
    weights = xr.DataArray(values, {"x": np.arange(6, 0, -1)}, ("season", "x", "time"))
    actual, expected = (
        data.weighted(weights).mean("time", skipna=skipna) for data in (field, field.compute())
    )
    xr.testing.assert_allclose(actual.compute(), expected, rtol=1e-12)


@pytest.mark.long
def test_mean_with_seasonal_weights_needs_no_room_for_intermediate_fields(tmp_path):
    zarr.create_array(tmp_path, shape=(8, 5000, 1000), chunks=(2, 200, 500), dtype="f4", fill_value=0.3)
    weights = xr.DataArray(np.random.default_rng(0).random((3, 8)), dims=("season", "time"))
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="128MiB", disk_limit="16MiB") as cluster,
        ro.connect(cluster.address) as client,
    ):
        data = xr.DataArray(ro.from_zarr(tmp_path), dims=("time", "y", "x"))
        assert float(data.weighted(weights).mean("time").max()) == pytest.approx(0.3)
        client.sync()


@pytest.mark.parametrize("region", [0, [0, 1]])
def test_mean_is_exact_although_elements_of_weight_zero_differ(client, region):
    generator = np.random.default_rng(0)
    values, weights = np.tile(generator.normal(size=(50, 1)), 600), generator.random((2, 600))
    values[:, :150], weights[:, :150] = 9, 0
    field = xr.DataArray(values, dims=("time", "cell")).chunk(time=25, cell=100)
    mean = field.weighted(xr.DataArray(weights, dims=("region", "cell"))[region]).mean("cell")
    assert (mean == field[:, -1]).all()
