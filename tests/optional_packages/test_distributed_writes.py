"""Writes while a client of dask.distributed is the default scheduler."""

import dask
import dask.array
import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.integration.test_file_updates import PACKING, make_dataset
from tests.integration.test_stored_values import write_file

distributed = pytest.importorskip("distributed")

pytestmark = [pytest.mark.long, pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")]


@pytest.fixture
def dask_client(client):
    with distributed.Client(
        n_workers=1, threads_per_worker=1, host="127.0.0.1", dashboard_address=None
    ) as result:
        yield result


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_deferred_write_keeps_live_arrays_and_checks_values(dask_client, tmp_path, name):
    write_file(make_dataset(), path := tmp_path / name, encoding={"t": PACKING})
    pending = write_file((make_dataset() + 1).chunk(), path, mode="a", compute=False)
    opened = xr.open_dataset(path, chunks={})
    assert dask_client.compute(pending).result() is None
    xr.testing.assert_equal(opened.compute(), make_dataset())
    pending = write_file((make_dataset() + 1e6).chunk(), path, mode="a", compute=False)
    with pytest.raises(ValueError, match="cannot be stored"):
        dask.compute(pending)
    xr.testing.assert_equal(xr.load_dataset(path), make_dataset() + 1)


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
def test_shared_task_runs_once_for_all_variables_and_blocks(dask_client, tmp_path, engine):
    run = dask.delayed(lambda: np.random.default_rng().random(99))()
    inflow, outflow = (dask.array.from_delayed(item, (99,), float) for item in (run + 0, -run))
    variables = {"inflow": ("x", inflow.rechunk(2)), "outflow": ("x", outflow), "peak": ((), inflow.max())}
    xr.Dataset(variables).to_netcdf(tmp_path / "a.nc", engine=engine)
    stored = xr.load_dataset(tmp_path / "a.nc")
    assert not (stored.inflow + stored.outflow).any() and stored.peak == stored.inflow.max() > 0


def test_netcdf_file_takes_dask_and_reorder_variables(dask_client, tmp_path):
    variables = {"rain": ("x", dask.array.arange(400_000, chunks=150_000)), "snow": ("x", ro.arange(400_000))}
    xr.Dataset(variables).to_netcdf(tmp_path / "a.nc")
    for name in variables:
        np.testing.assert_array_equal(xr.load_dataset(tmp_path / "a.nc")[name], np.arange(400_000))


def test_block_that_differs_from_its_declared_shape_is_refused(dask_client, tmp_path):
    make_dataset().to_netcdf(path := tmp_path / "a.nc")
    differences = dask.array.arange(6.0, chunks=3).map_blocks(np.diff, dtype=float)
    with pytest.raises(ValueError, match=r"shape=\(2,\) for chunks with shape=\(3,\)"):
        xr.Dataset({"v": ("x", differences)}).to_netcdf(path)
    xr.testing.assert_equal(xr.load_dataset(path), make_dataset())


@pytest.mark.parametrize("array_type", ["reorder", "dask"])
def test_deferred_h5netcdf_write_with_index_coordinates(dask_client, tmp_path, array_type):
    dataset = make_dataset().chunk(chunked_array_type=array_type)
    dataset.to_netcdf(tmp_path / "a.nc", engine="h5netcdf", compute=False).compute()
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "a.nc"), make_dataset())


def test_distributed_client_computes_delayed_graphs(dask_client):
    address = dask.delayed(lambda: distributed.get_worker().address)().compute()
    assert address in dask_client.scheduler_info()["workers"]
