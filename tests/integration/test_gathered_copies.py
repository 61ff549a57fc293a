"""to_numpy() aliases a variable exactly where it does in xarray with Dask."""

import pytest
import xarray as xr

import reorder as ro


@pytest.mark.parametrize("manager", ["dask", "reorder"])
def test_result_of_to_numpy_of_a_chunked_variable_is_a_writable_copy(client, manager):
    field = xr.DataArray([1, -999], dims="x").chunk(1, chunked_array_type=manager)
    values = field.to_numpy()
    values[1] = 2
    assert (values.sum(), int(field.sum())) == (3, -998)
    assert (type(field.data) is ro.Array) == (manager == "reorder")


def test_result_of_to_numpy_aliases_a_variable_that_was_opened_without_chunks(client, tmp_path):
    xr.Dataset({"rain": ("x", [1, -999])}).to_zarr(tmp_path, consolidated=False)
    field = xr.open_dataset(tmp_path, engine="zarr", consolidated=False).rain
    field.to_numpy()[1] = 2
    assert field.sum() == 3
