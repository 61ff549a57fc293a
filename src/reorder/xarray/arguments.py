"""Tells the driver which arrays an xarray object holds, and the names of their dimensions."""

from collections.abc import Iterable, Iterator

import xarray as xr

from reorder.driver.frontend.arguments import PassedArray, list_passed_arrays
from reorder.xarray.objects import is_distributed


@list_passed_arrays.register(xr.Variable)
def _list_variable_arrays(variable: xr.Variable) -> Iterator[PassedArray]:
    if not isinstance(variable, xr.IndexVariable) and is_distributed(variable):
        for array in list_passed_arrays(variable.data):
            yield array._replace(dimensions=variable.dims)


def _list_arrays(variables: Iterable[xr.Variable]) -> list[PassedArray]:
    return [array for variable in variables for array in _list_variable_arrays(variable)]


@list_passed_arrays.register(xr.DataArray)
def _list_data_array_arrays(data: xr.DataArray) -> list[PassedArray]:
    return _list_arrays([data.variable, *data.coords.variables.values()])


@list_passed_arrays.register(xr.Dataset)
def _list_dataset_arrays(data: xr.Dataset) -> list[PassedArray]:
    return _list_arrays(data.variables[name] for name in (*data.data_vars, *data.coords))


@list_passed_arrays.register(xr.DataTree)
def _list_tree_arrays(tree: xr.DataTree) -> list[PassedArray]:
    return [array for node in tree.subtree for array in _list_dataset_arrays(node.dataset)]
