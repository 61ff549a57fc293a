"""What xarray's reductions would store for a 30 TB archive on 600 nodes. Launches are planned, not run."""

from math import prod

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from reorder.array.core.array import Array
from reorder.array.elementwise import aligned
from reorder.driver.frontend.session import Session
from reorder.primitives.planning import ClusterShape
from reorder.primitives.tiling import get_tile_elements

SHAPE, DIMENSIONS = (470_000, 4000, 4000), ("time", "lat", "lon")
ARCHIVE_BYTES = 4 * prod(SHAPE)
CLUSTER = ClusterShape(shard_count=600 * 4, max_block_elements=1 << 23, executor_bytes=4 << 30)
MAX_BLOCK_BYTES = 512 << 20

LATITUDE_WEIGHTS = xr.DataArray(np.linspace(1, 2, SHAPE[1]), dims="lat")
TIME_WEIGHTS = xr.DataArray(np.linspace(1, 2, SHAPE[0]), dims="time")

REDUCTIONS = {
    **{
        name: lambda t, name=name: getattr(t, name)("time")
        for name in ("mean", "sum", "std", "var", "max", "count", "argmax")
    },
    "any": lambda t: (t > 300).any("time"),
    "global_mean": lambda t: t.mean(),
    "zonal_std": lambda t: t.std(["time", "lon"]),
    "min_count": lambda t: t.sum("time", min_count=3),
    "masked": lambda t: (t - 273.15).where(t > 0).mean("time"),
    "idxmax": lambda t: t.idxmax("time"),
    "weighted_space": lambda t: t.weighted(LATITUDE_WEIGHTS).mean(["lat", "lon"]),
    "weighted_time": lambda t: t.weighted(TIME_WEIGHTS).mean("time"),
    "weighted_std": lambda t: t.weighted(TIME_WEIGHTS).std("time"),
    "covariance": lambda t: xr.cov(t, t.isel(lat=0, lon=0, drop=True), "time"),
    "correlation": lambda t: xr.corr(t, t.isel(lat=0, lon=0, drop=True), "time"),
    "trend": lambda t: t.polyfit("time", 1, skipna=False).polyfit_coefficients,
    "latitude_bins": lambda t: t.assign_coords(lat=np.arange(4000)).groupby_bins("lat", 18).mean(...),
    "value_bins": lambda t: t.groupby_bins(t * 2, np.arange(0.0, 600, 10)).mean(),
    "histogram": lambda t: np.histogram(t.data, 50, (200, 350))[0],
    "integrate": lambda t: t.integrate("time", datetime_unit="h"),
    "month": lambda t: t.groupby("time.month").mean(),
    "month_std": lambda t: t.groupby("time.month").std(),
    "hour": lambda t: t.groupby("time.hour").mean(),
    "day_of_year": lambda t: t.groupby("time.dayofyear").mean(),
    "anomaly": lambda t: (t.groupby("time.month") - t.groupby("time.month").mean()).max("time"),
    "daily": lambda t: t.resample(time="D").max(),
    "monthly": lambda t: t.resample(time="MS").mean(),
    "annual_count": lambda t: (t > 300).resample(time="YS").sum(),
    "coarsen": lambda t: t.coarsen(time=100).mean(),
}


def plan_reductions(monkeypatch, path, chunks, cluster, names):
    """Return, for each reduction, the size of its result and the versions that it would store."""
    zarr.create_group(path).create_array(
        "t", shape=SHAPE, chunks=chunks, dtype="f4", dimension_names=DIMENSIONS
    )
    t = xr.open_zarr(path, consolidated=False).t.assign_coords(
        time=pd.date_range("1970", periods=SHAPE[0], freq="h")
    )
    versions, plans = [], {}

    def record_launch(session, launch, *error):
        versions.extend(output.version for stage in launch.stages for output in stage.outputs)
        for register, value in launch.writes:
            register.value = value

    with monkeypatch.context() as patches:
        patches.setattr(Session, "cluster_shape", cluster)
        patches.setattr(Session, "get_free_bytes", lambda session: ARCHIVE_BYTES // 4)
        patches.setattr(Session, "exit_launch", record_launch)
        # Every launch then passes through exit_launch.
        patches.setattr(aligned, "launch_aligned_map", lambda *args: None)
        # xr.cov asks whether its result has an infinite element.
        patches.setattr(Array, "__bool__", lambda array: False)
        for name in names:
            versions.clear()
            plans[name] = REDUCTIONS[name](t).nbytes, list(versions)
    return plans


def get_block_bytes(versions):
    return max(get_tile_elements(version.blocks) * version.dtype.itemsize for version in versions)


@pytest.mark.long
@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("chunks", [(1, 4000, 4000), (100, 400, 400)])
def test_reductions_store_little_beyond_their_result(monkeypatch, tmp_path, chunks):
    excesses = {}
    plans = plan_reductions(monkeypatch, tmp_path, chunks, CLUSTER, REDUCTIONS)
    for name, (result_bytes, versions) in plans.items():
        fraction = (sum(version.nbytes for version in versions) - result_bytes) / ARCHIVE_BYTES
        if fraction > 0.05 or get_block_bytes(versions) > MAX_BLOCK_BYTES:
            excesses[name] = (fraction, get_block_bytes(versions))
    assert not excesses


@pytest.mark.usefixtures("client")
def test_small_executors_split_the_state_of_a_time_step(monkeypatch, tmp_path):
    cluster = CLUSTER._replace(executor_bytes=256 << 20, max_block_elements=1 << 21)
    plans = plan_reductions(monkeypatch, tmp_path, (1, 4000, 4000), cluster, ["std", "month_std", "trend"])
    for name, (_, versions) in plans.items():
        assert get_block_bytes(versions) <= cluster.executor_bytes // 8, name
