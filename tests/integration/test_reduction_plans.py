"""What xarray's reductions would store for a 30 TB archive on 600 nodes. Launches are planned, not run."""

from math import prod

import numpy as np
import pandas as pd
import pytest
import xarray as xr
import zarr

from reorder.array.elementwise import aligned
from reorder.driver.frontend.session import Session
from reorder.primitives.planning import ClusterShape
from reorder.primitives.tiling import get_tile_elements

SHAPE, DIMENSIONS = (470_000, 4000, 4000), ("time", "lat", "lon")
ARCHIVE_BYTES = 4 * prod(SHAPE)
CLUSTER = ClusterShape(shard_count=600 * 4, max_block_elements=1 << 23)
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


@pytest.mark.usefixtures("client")
@pytest.mark.parametrize("chunks", [(1, 4000, 4000), (100, 400, 400)])
def test_reductions_store_little_beyond_their_result(monkeypatch, tmp_path, chunks):
    zarr.create_group(tmp_path).create_array(
        "t", shape=SHAPE, chunks=chunks, dtype="f4", dimension_names=DIMENSIONS
    )
    t = xr.open_zarr(tmp_path, consolidated=False).t.assign_coords(
        time=pd.date_range("1970", periods=SHAPE[0], freq="h")
    )
    versions = []

    def record_launch(session, launch, *error):
        versions.extend(output.version for stage in launch.stages for output in stage.outputs)
        for register, value in launch.writes:
            register.value = value

    excesses = {}
    with monkeypatch.context() as patches:
        patches.setattr(Session, "cluster_shape", CLUSTER)
        patches.setattr(Session, "get_free_bytes", lambda session: ARCHIVE_BYTES // 4)
        patches.setattr(Session, "exit_launch", record_launch)
        # Every launch then passes through exit_launch.
        patches.setattr(aligned, "launch_aligned_map", lambda *args: None)
        for name, reduce in REDUCTIONS.items():
            versions.clear()

            result = reduce(t)
            fraction = (sum(version.nbytes for version in versions) - result.nbytes) / ARCHIVE_BYTES
            block_bytes = max(
                get_tile_elements(version.blocks) * version.dtype.itemsize for version in versions
            )
            if fraction > 0.05 or block_bytes > MAX_BLOCK_BYTES:
                excesses[name] = (fraction, block_bytes)
    assert not excesses
