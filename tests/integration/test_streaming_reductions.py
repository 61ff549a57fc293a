"""Reductions of files that are read in pieces, and groups whose labels have several dimensions."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr
from xarray.groupers import BinGrouper, UniqueGrouper

import reorder as ro
from reorder.driver.frontend.session import Session
from reorder.xarray.compat.lazy_groupers import _encode_bins
from tests.support import get_next_lineno
from tests.xarray_support import disable_flox  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def make_dataset():
    rng = np.random.default_rng(3)
    values = rng.normal(280, 5, size=(300, 5, 6)).astype(np.float32)
    values[:, 1, 2] = values[rng.integers(300, size=70), 3, 3] = values[:40, 0, 0] = np.nan
    dimensions = ("time", "y", "x")
    return xr.Dataset(
        {"t": (dimensions, values, {"units": "K"}), "n": (dimensions, rng.integers(9, size=values.shape))},
        {
            "time": pd.date_range("2001-01-01", periods=300, freq="5D"),
            "y": np.arange(5.0),
            "phase": ("time", rng.choice([0.0, 1.0, 2.0, np.nan], 300)),
            "basin": (("y", "x"), rng.integers(3, size=(5, 6))),
        },
    )


def assert_close(actual, expected, context=""):
    pairs = (
        [(actual, expected)]
        if isinstance(actual, xr.DataArray)
        else zip(actual.values(), expected.values(), strict=True)
    )
    for first, second in pairs:
        assert isinstance(first.data, ro.Array), context
        assert (first.dims, first.dtype, first.name, first.attrs) == (
            second.dims,
            second.dtype,
            second.name,
            second.attrs,
        ), context
    xr.testing.assert_allclose(actual.compute(), expected, rtol=2e-5)


STREAMED = {
    "mean": lambda ds: ds.mean("time"),
    "std": lambda ds: ds.t.std("time", ddof=1),
    "var_all": lambda ds: ds.var(),
    "sum": lambda ds: ds.sum(["time", "x"]),
    "max_space": lambda ds: ds.max(["y", "x"]),
    "argmin": lambda ds: ds.n.argmin("time"),
    "average": lambda ds: xr.DataArray(np.average(ds.n.data, 0, np.arange(300.0))),
    "weighted": lambda ds: ds.t.weighted(xr.DataArray(np.arange(300.0), dims="time")).mean("time"),
    "weighted_area": lambda ds: ds.weighted(ds.y.isel(y=[3, 0, 1]) - 1).mean(["y", "x"]),
    "weighted_by_file": lambda ds: ds.t.weighted(ds.n * 0.5).mean(),
    "correlation": lambda ds: xr.corr(ds.t, ds.t + ds.n, "time"),
    "correlation_with_index": lambda ds: (
        xr.corr(ds.t[5:, 3, 3].drop_vars("y"), ds.t[:, [0, 1]] * 2, "time") + 1
    ),
    "covariance": lambda ds: xr.cov(ds.t, (ds.t - ds.n).transpose(), ["time", "x"]),
    "covariance_with_coordinate": lambda ds: xr.cov(ds.t + 50 * ds.y, ds.y, ddof=0),
    "max_time": lambda ds: ds.t.max("time"),
    "sum_with_nan": lambda ds: ds.t.sum("time", skipna=False),
    "trend": lambda ds: ds.t.isel(y=[1, 2]).polyfit("time", 2).polyfit_coefficients,
    "trend_with_gaps": lambda ds: ds.t.polyfit("time", 1).polyfit_coefficients,
    "trend_with_nan": lambda ds: ds.t.polyfit("time", 1, skipna=False).polyfit_coefficients,
    "dot": lambda ds: xr.dot(ds.n, ds.n.isel(time=0, drop=True), dim="x"),
    "histogram": lambda ds: xr.DataArray(np.histogram(ds.n.data, 4, (0, 9))[0]),
    "month": lambda ds: ds.groupby("time.month").mean(),
    "day": lambda ds: ds.t.groupby("time.dayofyear").std(),
    "nan_labels": lambda ds: ds.t.groupby("phase").max(),
    "years": lambda ds: ds.t.resample(time="YS").var(),
    "short_bins": lambda ds: ds.t.resample(time="15D").sum(min_count=2),
    "regions": lambda ds: ds.t.groupby("basin").mean(),
    "all_dimensions": lambda ds: ds.t.groupby("time.season").std(...),
}


@pytest.mark.long
@pytest.mark.parametrize("chunks", [(1, 5, 6), (7, 2, 4)])
def test_reductions_of_a_file_equal_numpy(shared_cluster, tmp_path, chunks):
    local = make_dataset()
    local.to_zarr(
        tmp_path / "store", encoding={name: {"chunks": chunks} for name in local}, consolidated=False
    )
    with ro.connect(shared_cluster.address, max_block_elements=150):
        opened = xr.open_zarr(tmp_path / "store", consolidated=False).assign_coords(local.coords)[list(local)]
        for name, reduce in STREAMED.items():
            assert_close(reduce(opened), reduce(local), name)


@pytest.mark.long
@pytest.mark.parametrize("step_count", [1, 4])
def test_reductions_of_a_file_with_constant_series_equal_numpy(shared_cluster, tmp_path, step_count):
    """All tasks have the same number of pieces, so their states agree even if each is wrong."""
    local = make_dataset().isel(time=slice(288))
    local.t[:, 4] = -1.75
    local.n[:, 4] = 3
    encoding = {name: {"chunks": (step_count, 5, 6)} for name in local}
    local.to_zarr(tmp_path / "store", encoding=encoding, consolidated=False)
    weights = xr.DataArray(28.0 + np.arange(288) % 4, dims="time")
    reductions = {
        "average": lambda ds: xr.DataArray(np.average(ds.t.data, 0, weights.values)),
        "weighted": lambda ds: ds.weighted(weights).mean("time"),
        "weighted_by_file": lambda ds: ds.t.weighted(ds.n + 0.5).mean("time"),
        **{name: STREAMED[name] for name in ("mean", "std", "month", "years", "regions")},
    }
    with ro.connect(shared_cluster.address, max_block_elements=30 * step_count):
        opened = xr.open_zarr(tmp_path / "store", consolidated=False).assign_coords(local.coords)[list(local)]
        for name, reduce in reductions.items():
            assert_close(reduce(opened), reduce(local), name)


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("name", ["all", "count", "max", "mean", "min", "std", "sum"])
def test_labels_with_two_dimensions(name):
    local = make_dataset().assign(static=("z", [1.0, np.nan]), zonal=("y", np.arange(5)))
    data = local.chunk(time=70, y=2).assign_coords(local.coords)
    assert_close(getattr(data.groupby("basin"), name)(), getattr(local.groupby("basin"), name)())


@pytest.mark.parametrize("order", [("time", "y", "x"), ("y", "time", "x"), ("x", "y", "time")])
def test_large_groups_that_all_time_steps_share(shared_cluster, order):
    rng = np.random.default_rng(4)
    values = rng.normal(280, 5, (12, 60, 80)).astype(np.float32)
    values[rng.random(values.shape) < 0.1] = values[3, :30] = np.nan
    basins = rng.choice([0, 1, 2, np.nan], values.shape[1:])
    basins[:30][basins[:30] == 2], basins[30:][basins[30:] == 0] = 1, 1
    local = xr.DataArray(values, {"basin": (("y", "x"), basins)}, ("time", "y", "x")).transpose(*order)
    with ro.connect(shared_cluster.address, max_block_elements=30000):
        grouped = local.chunk(y=30).assign_coords(local.coords).groupby("basin")
        for name in ("all", "count", "max", "mean", "std", "sum"):
            assert_close(getattr(grouped, name)(), getattr(local.groupby("basin"), name)(), name)


@pytest.mark.usefixtures("client")
def test_reducing_one_dimension_of_the_labels():
    local = make_dataset()
    grouped = local.n.chunk(time=70, y=2).groupby("basin")
    masked = xr.concat([local.n.where(local.basin == label) for label in range(3)], "label").transpose(
        ..., "label"
    )
    np.testing.assert_array_equal(grouped.sum("y"), masked.sum("y"))
    np.testing.assert_array_equal(grouped.max("y", method="cohorts"), masked.max("y"))


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("name", ["mean", "std", "max"])
def test_conditional_statistics_of_each_cell(name):
    local = make_dataset().isel(time=slice(30))
    grouped = local.t.chunk(time=1).assign_coords(n=local.n % 3).groupby("n")
    masked = xr.concat([local.t.where(local.n % 3 == label) for label in range(3)], "label")
    expected = getattr(masked, name)("time").transpose(..., "label")
    np.testing.assert_allclose(getattr(grouped, name)("time").transpose(..., "n"), expected, 1e-5, 1e-4)


@pytest.mark.parametrize(
    "grouper",
    [BinGrouper([270, 280, 280.000001, 290]), BinGrouper(4, right=False), UniqueGrouper()],
    ids=["edges", "count", "unique"],
)
def test_large_labels_stay_on_the_cluster(shared_cluster, grouper):
    local = make_dataset().round()
    expected = local.n.assign_coords(t=local.t).groupby(t=grouper)
    with (
        ro.connect(shared_cluster.address, max_block_elements=1000) as client,
        xr.set_options(use_flox=False),
    ):
        client.max_gather_bytes = local.t.nbytes // 2
        data = local.chunk(time=70).assign_coords(local.coords)
        grouped = data.n.assign_coords(t=data.t).groupby(t=grouper)
        assert_close(grouped.sum(), expected.sum())
        with pytest.raises(MemoryError):
            grouped.median()
        client.max_gather_bytes = local.nbytes
        assert_close(grouped.median(), expected.median())


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize(("q", "dimensions"), [(0.9, None), ([0.1, 0.5], ["time", "x"])])
def test_grouped_quantile(q, dimensions):
    local = make_dataset().t.drop_vars("basin")
    expected = local.groupby("time.month").quantile(q, dimensions)
    assert_close(local.chunk(time=70).groupby("time.month").quantile(q, dimensions), expected)


@pytest.mark.parametrize("right", [True, False])
@pytest.mark.parametrize("include_lowest", [True, False])
@pytest.mark.parametrize("bins", [[0, 1, 3], [-np.inf, 0.1, 2, np.inf], np.linspace(0, 3, 121)])
def test_bin_codes_equal_pandas(bins, right, include_lowest):
    options = {"bins": bins, "right": right, "include_lowest": include_lowest, "duplicates": "raise"}
    for values in (np.float32([-np.inf, -1, 0, 0.1, 1, 2, 3, 4, np.inf, np.nan]), np.arange(-1, 5)):
        np.testing.assert_array_equal(_encode_bins(values, **options), pd.cut(values, **options).codes)


@pytest.mark.parametrize("dtype", ["f4", "f8"])
def test_chunks_of_one_time_step_are_folded_accurately(shared_cluster, tmp_path, dtype):
    rng = np.random.default_rng(4)
    values = rng.normal(1e4, 1, (40, 40, 60)).astype(dtype)
    values[:25, 0, 0] = values[:, 0, 1] = values[rng.integers(40, size=9), 1] = np.nan
    values[0, 2, 0], values[30, 2, 1] = 0, np.inf
    local = xr.DataArray(values, {"k": ("time", np.arange(40) % 2)}, ("time", "y", "x"), "t")
    local.to_zarr(tmp_path / "store", encoding={"t": {"chunks": (1, 40, 60)}}, consolidated=False)
    reductions = [
        lambda t: t.std("time"),
        lambda t: t.var("time", skipna=False),
        lambda t: t.mean("time"),
        lambda t: t.min("time"),
        lambda t: t.groupby("k").std(),
        lambda t: t.groupby("k").sum(),
        lambda t: xr.corr(t[:, 3:], t[:, 3:] + t[:, 1, 0], "time"),
    ]
    with ro.connect(shared_cluster.address, max_block_elements=4000):
        opened = xr.open_zarr(tmp_path / "store", consolidated=False).t.assign_coords(k=local.k)
        for reduce in reductions[:-1]:
            tolerance = 1e-5 if dtype == "f4" else 1e-11
            np.testing.assert_allclose(reduce(opened), reduce(local.astype(float)), rtol=tolerance)
        np.testing.assert_allclose(reductions[-1](opened), reductions[-1](local), atol=tolerance * 10)


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("key", [np.s_[:0], np.s_[:, 5:9], np.s_[3, 7], np.s_[1:, 5:9]])
def test_nanmean_under_fixed_and_changing_masks(key):
    values = np.random.default_rng(5).normal(size=(10, 3000))
    values[key] = np.nan
    np.testing.assert_allclose(np.nanmean(ro.asarray(values), 0), np.nanmean(values, 0), 1e-12)


def test_dataset_reduction_raises_the_first_error_at_its_line(client, tmp_path):
    local = xr.Dataset({name: (("time", "x"), np.ones((4, 3))) for name in "abc"})
    local.to_zarr(tmp_path, encoding={name: {"chunks": (1, 3)} for name in local}, consolidated=False)
    for name in "bc":
        (tmp_path / name / "c/2/0").write_bytes(b"damaged")
    opened = xr.open_zarr(tmp_path, consolidated=False)[list(local)]
    with pytest.raises(ro.CorruptSourceError, match="b/c/2/0") as caught:
        lineno = get_next_lineno()
        opened.mean("time")
    fault = ro.get_fault(caught.value)
    assert (fault.filename, fault.lineno, client.get_faults()) == (__file__, lineno, [fault])
    assert client.mode == "precise"
    assert_close(opened.isel(time=slice(2)).sum("time"), local.isel(time=slice(2)).sum("time"))


def test_interrupt_cancels_every_variable_of_a_dataset_reduction(client, monkeypatch, tmp_path):
    group = zarr.create_group(tmp_path)
    for name in "ab":  # Adding up their 10**10 fill values would take seconds.
        group.create_array(
            name, shape=(10**4, 10**6), chunks=(1, 10**6), dtype="f4", dimension_names=["t", "x"]
        )
    opened, earlier = xr.open_zarr(tmp_path, consolidated=False), ro.ones(5) + 1

    def interrupt_last_wait(session):
        if session.launch_count > launch_count:
            raise KeyboardInterrupt
        wait_until_observable(session)

    wait_until_observable, launch_count = Session.wait_until_observable, client.session.launch_count
    with monkeypatch.context() as patches, pytest.raises(KeyboardInterrupt):
        patches.setattr(Session, "wait_until_observable", interrupt_last_wait)
        opened.sum("t")
    client.sync()
    assert [fault.error_type for fault in client.get_faults()] == ["LaunchCancelledError"]
    np.testing.assert_array_equal(earlier, np.full(5, 2.0))


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("special_value", [280, np.nan, np.inf])
def test_variance_under_a_mask_that_is_constant_in_time(special_value):
    values = np.random.default_rng(5).normal(280, 5, (24, 64, 128))
    values[:, :9], values[:12, 9:20], values[5, 40, 40] = np.nan, np.nan, special_value
    actual = np.nanvar(ro.asarray(values, chunks=(12, 64, 128)), axis=0, ddof=1)
    np.testing.assert_allclose(actual.compute(), np.nanvar(values, axis=0, ddof=1))


@pytest.mark.long
def test_partial_states_of_a_stored_array_do_not_fill_the_cluster():
    values = np.random.default_rng(0).random((24, 360, 720), dtype="f4")
    local = xr.DataArray(values, dims=("time", "y", "x"))
    weights = xr.DataArray(28.0 + np.arange(24) % 4, dims="time")
    with (
        ro.LocalCluster(4, "64MiB", executors_per_node=1, disk_limit="16MiB") as cluster,
        ro.connect(cluster),
    ):
        stored = local.chunk(time=1).persist()
        for reduce in (lambda data: data.mean("time"), lambda data: data.weighted(weights).mean("time")):
            assert_close(reduce(stored), reduce(local))
