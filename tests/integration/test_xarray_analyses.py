"""Common analyses on distributed variables equal those on NumPy, and gather nothing."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import reorder as ro
from tests.xarray_support import disable_flox  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

SAMPLES = {
    "ostia": ("ostia_monthly.nc", "surface_temperature", (20, 7, 200)),
    "a1b": ("A1B_north_america.nc", "air_temperature", (100, 20, 49)),
    "prsn": ("prsn_day_CanESM5_historical_r1i1p1f1_gn_19910101-20101231.nc", "prsn", (1000, 4, 5)),
    "siconc": ("sic_SImon_CCCma-CanESM5_ssp245_r13i1p2f1_2020.nc", "siconc", (5, 150, 360)),
}


def make_field():
    rng = np.random.default_rng(0)
    time = pd.date_range("2000-01-01", periods=800, freq="D")
    values = (280 + 5 * rng.normal(size=(800, 7, 9))).astype(np.float32)
    values[:, 2:4, 3:6] = values[rng.integers(800, size=30), 5, 5] = np.nan
    coordinates = {"time": time, "y": np.linspace(-60, 60, 7), "x": np.arange(9) * 40.0}
    return xr.DataArray(values, coordinates, name="t", attrs={"units": "K"})


@pytest.fixture(params=["generated", *SAMPLES])
def fields(request, client, tmp_path):
    """The same variable with dimensions (time, y, x), on the cluster and in NumPy."""
    if request.param == "generated":
        make_field().to_zarr(tmp_path / "t.zarr", encoding={"t": {"chunks": (70, 4, 5)}}, consolidated=False)
        return xr.open_zarr(tmp_path / "t.zarr", consolidated=False)["t"], make_field()
    filename, name, chunks = SAMPLES[request.param]
    path = request.getfixturevalue("sample_data") / filename
    expected = xr.load_dataset(path)[name]
    actual = xr.open_dataset(path, chunks=dict(zip(expected.dims, chunks, strict=True)))[name]
    names = dict(zip(expected.dims[1:], "yx", strict=True))
    return actual.rename(names), expected.rename(names)


def make_points(*indices):
    return xr.DataArray(list(indices), dims="station")


def get_weights(t):
    return xr.DataArray(np.cos(np.linspace(-1, 1, t.sizes["y"])), dims="y")


def merge_time(t):
    return t.chunk(time=-1) if t.chunks else t


def count_longest_spell(values):
    is_high = values > np.nanmean(values, axis=-1, keepdims=True, dtype=np.float64) * 1.001
    counts = np.cumsum(is_high, axis=-1)
    return (counts - np.maximum.accumulate(np.where(is_high, 0, counts), axis=-1)).max(axis=-1)


def interpolate(t):
    return t.interp(y=np.linspace(t.y.values[0], t.y.values[-1], 5), x=t.x.values[:3] + 0.3)


ANALYSES = {
    "select": lambda t: [
        t.isel(time=slice(2, 9), y=slice(None, None, -2)),
        t.sel(time=t.time.values[3]),
        t.isel(y=make_points(4, 0, 4), x=make_points(1, 2, 1)),
        t.isel(y=[3, 1], x=[0, 4, 2]),
    ],
    "statistics": lambda t: [t.mean("time"), t.std("x"), t.max(["y", "x"]), t.sum("time")],
    "climatology": lambda t: [t.groupby("time.month").mean(), t.groupby("time.dayofyear").mean()],
    "anomaly": lambda t: [t.groupby("time.month") - t.groupby("time.month").mean()],
    "resample": lambda t: [t.resample(time="YS").mean(), t.isel(time=slice(70)).resample(time="QS").max()],
    "rolling": lambda t: [
        t.rolling(time=7, center=True).mean(),
        t.rolling(time=3).construct("window").mean("window"),
    ],
    "weighted": lambda t: [
        t.weighted(get_weights(t)).mean(["y", "x"]),
        np.sqrt(((t - t.shift(time=1)) ** 2).weighted(get_weights(t)).mean(["y", "x"])),
    ],
    "masks": lambda t: [
        t.where(t > t.isel(time=0, drop=True)),
        t.fillna(0),
        (t > t.isel(time=0, drop=True)).resample(time="YS").sum(),
    ],
    "percentiles": lambda t: [t[:, :40, :40].quantile([0.1, 0.9], "time"), t.median("x")],
    "trend": lambda t: [
        t[:, :40, :40].polyfit("time", 1).polyfit_coefficients,
        xr.corr(t.astype(float), t.astype(float).shift(time=1), "time"),
    ],
    "regrid": lambda t: [interpolate(t), t.coarsen(y=2, x=2, boundary="trim").mean()],
    "derived": lambda t: [
        (t - t.mean("x")) * 2,
        t.diff("time"),
        t.shift(x=2),
        t.differentiate("y"),
        t.integrate("x"),
    ],
    "user_function": lambda t: [
        xr.apply_ufunc(count_longest_spell, merge_time(t), input_core_dims=[["time"]], dask="parallelized"),
        merge_time(t).map_blocks(lambda tile: tile - tile.mean("time")),
    ],
    "combine": lambda t: [xr.concat([t[5:], t[:5]], "time").sortby("time"), t.stack(cell=["y", "x"])],
}


@pytest.mark.long
@pytest.mark.parametrize("name", ANALYSES)
def test_analysis_equals_numpy(client, fields, name):
    distributed, local = fields
    # Coordinates are compared in the driver. The variable itself must never arrive there.
    coordinate_bytes = sum(item.nbytes for item in distributed.coords.values() if item.chunks)
    gathered = client.get_stats()["bytes_gathered"]
    results = ANALYSES[name](distributed)
    assert client.get_stats()["bytes_gathered"] - gathered <= 4096 + 2 * coordinate_bytes
    scale = float(abs(local).max())
    for actual, expected in zip(results, ANALYSES[name](local), strict=True):
        assert isinstance(actual.data, ro.Array)
        assert actual.dims == expected.dims
        # xarray declares the input's dtype for a chunked interp, and the dtype of NumPy's nanquantile depends
        # on whether the first series is all NaN.
        assert actual.dtype == expected.dtype or name in ("regrid", "percentiles")
        np.testing.assert_equal(actual.attrs, expected.attrs)
        tolerance = 1e-5 * (np.nanmax(abs(expected)) if name == "trend" else scale)
        xr.testing.assert_allclose(actual.compute(), expected, rtol=1e-4, atol=tolerance)


@pytest.mark.long
def test_write_and_inspect(client, fields, tmp_path):
    distributed, local = fields
    launch_count = client.session.launch_count
    assert "reorder.Array" in repr(distributed)
    assert "reorder.Array" in distributed.to_dataset()._repr_html_()
    assert client.session.launch_count == launch_count
    distributed.reorder.to_zarr(tmp_path / "out.zarr", consolidated=False)
    distributed.reorder.to_netcdf(tmp_path / "out.nc")
    xr.testing.assert_equal(
        xr.open_zarr(tmp_path / "out.zarr", consolidated=False)[local.name].compute(), local
    )
    xr.testing.assert_equal(xr.load_dataarray(tmp_path / "out.nc"), local)
    axes = pytest.importorskip("matplotlib.figure").Figure().subplots()
    mesh = distributed.isel(time=0).plot(ax=axes, add_colorbar=False)
    np.testing.assert_array_equal(mesh.get_array().filled(np.nan), local[0])
