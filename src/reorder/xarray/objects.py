"""Finds the distributed arrays in xarray objects, through xarray's public interface."""

from collections.abc import Hashable, Mapping
from typing import Any

import xarray as xr

from reorder.array.core.array import Array

Labelled = xr.Dataset | xr.DataArray

VALUES_NAME = "<values of the DataArray>"


def convert_to_dataset(data: Labelled) -> xr.Dataset:
    """Return data as a Dataset, in which the values of a DataArray have the name VALUES_NAME."""
    return data.to_dataset(name=VALUES_NAME) if isinstance(data, xr.DataArray) else data


def get_variables(data: Labelled) -> Mapping[Hashable, xr.Variable]:
    """Return the data variables and coordinates. The values of a DataArray have the key VALUES_NAME."""
    if isinstance(data, xr.DataArray):
        return {**data.coords.variables, VALUES_NAME: data.variable}
    return data.variables


def is_distributed_variable(variable: xr.Variable) -> bool:
    """compat/arguments.py replaces this by a faster test."""
    return variable.chunks is not None and isinstance(variable.data, Array)


def is_distributed(data: Any) -> bool:
    """Return whether data is an xarray object that holds an Array. No variable is loaded."""
    if isinstance(data, xr.Variable):
        return is_distributed_variable(data)
    if isinstance(data, xr.DataTree):
        return any(is_distributed(node.dataset) for node in data.subtree)
    return isinstance(data, Labelled) and any(map(is_distributed, get_variables(data).values()))
