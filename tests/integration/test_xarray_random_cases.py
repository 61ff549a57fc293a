"""Seeded random shapes, tiles, labels and windows, against NumPy-backed xarray."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.xarray_support import disable_flox  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


def draw_tiles(rng, length):
    cuts = np.unique([0, length, *rng.integers(length, size=rng.integers(length + 1))])
    return tuple(np.diff(cuts).tolist())


def draw_labels(rng, length):
    labels = rng.integers(rng.integers(1, length + 1), size=length).astype(float)
    labels = np.sort(labels) if rng.random() < 0.5 else labels
    start = rng.integers(length)
    labels[start : start + rng.integers(length)] = np.nan
    labels[rng.integers(length)] = 0
    return labels


@pytest.mark.long
@pytest.mark.parametrize("max_block_elements", [3, 40, 1 << 20])
def test_groups_windows_and_regions(shared_cluster, tmp_path, max_block_elements):
    rng = np.random.default_rng(max_block_elements)
    with ro.connect(shared_cluster.address, min_block_elements=1, max_block_elements=max_block_elements):
        for case in range(12):
            shape = rng.permutation([rng.integers(1, 90), *rng.integers(1, 6, size=rng.integers(3))]).tolist()
            local = xr.DataArray(rng.normal(size=shape), name="t").where(rng.random(shape) < 0.8)
            array = local.chunk({name: draw_tiles(rng, length) for name, length in local.sizes.items()})
            if case % 2:
                path, chunks = tmp_path / str(case), [int(rng.integers(1, 5)) for _ in shape]
                array.reorder.to_zarr(path, encoding={"t": {"chunks": chunks}}, consolidated=False)
                region = {
                    name: slice(*sorted(rng.integers(size + 1, size=2).tolist()))
                    for name, size in local.sizes.items()
                }
                (array[region] + 1).reorder.to_zarr(path, region=region, consolidated=False)
                local[region] += 1
                array = xr.open_zarr(path, consolidated=False).t
            dimension = local.dims[int(np.argmax(shape))]
            labels = xr.DataArray(draw_labels(rng, max(shape)), dims=dimension, name="label")
            name = rng.choice(["mean", "sum", "min", "std", "count", "median"])
            actual, expected = (getattr(item.groupby(labels), name)() for item in (array, local))
            xr.testing.assert_allclose(actual.compute(), expected, atol=1e-12)

            windows = {name: int(rng.integers(1, size + 3)) for name, size in local.sizes.items()}
            windows = dict(list(windows.items())[rng.integers(local.ndim) :])
            options = {"center": bool(rng.integers(2)), "min_periods": int(rng.integers(1, 4))}
            name = rng.choice(["mean", "sum", "max"])
            with xr.set_options(use_bottleneck=False, use_numbagg=False):
                actual, expected = (
                    getattr(item.rolling(windows, **options), name)() for item in (array, local)
                )
            xr.testing.assert_allclose(actual.compute(), expected, atol=1e-12)
