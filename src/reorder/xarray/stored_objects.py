"""Pickles xarray objects as calls of public constructors, because xarray's own pickles differ by release.

Published objects name the functions whose names begin with create.
"""

from collections.abc import Hashable, Mapping
from typing import Any

import xarray as xr
from xarray.indexes import PandasIndex, PandasMultiIndex

_VariableFields = tuple[Any, Any, dict[Any, Any], dict[Any, Any]]
"""The dimensions, values, attributes and encoding. An index supplies the values of its coordinates."""

_IndexFields = tuple[Any, Hashable, Any]
"""The index of pandas, its dimension, and the dtype of its coordinate or those of its levels by name."""

_CoordinateFields = tuple[dict[Hashable, _VariableFields], list[_IndexFields]]


def reduce_object(value: Any) -> Any:
    """See pickle.Pickler.reducer_override. An object with a custom index keeps the pickle of xarray."""
    if type(value) is xr.DataTree:
        nodes = {node.relative_to(value): node.to_dataset(inherit=False) for node in value.subtree}
        return create_tree, (nodes, value.name)
    if type(value) not in (xr.Dataset, xr.DataArray) or any(
        type(index) not in (PandasIndex, PandasMultiIndex) for index in value.xindexes.values()
    ):
        return NotImplemented
    coordinates = (
        {name: _get_fields(item, name in value.xindexes) for name, item in value.coords.variables.items()},
        [
            (
                index.index,
                index.dim,
                index.coord_dtype if type(index) is PandasIndex else index.level_coords_dtype,
            )
            for index in value.xindexes.get_unique()
        ],
    )
    if type(value) is xr.DataArray:
        return create_data_array, (_get_fields(value.variable), coordinates, value.name)
    variables = {name: _get_fields(value.variables[name]) for name in value.data_vars}
    return create_dataset, (variables, coordinates, list(value.variables), value.attrs, value.encoding)


def _get_fields(variable: xr.Variable, is_indexed: bool = False) -> _VariableFields:
    return variable.dims, None if is_indexed else variable.data, variable.attrs, variable.encoding


def _make_variable(dimensions: Any, values: Any, attributes: Any, encoding: Any) -> xr.Variable:
    variable = xr.Variable(dimensions, values, attributes, encoding)
    # The constructor infers a dtype for Python objects that are times.
    return (
        variable
        if variable.dtype == values.dtype
        else xr.Variable(dimensions, values, attributes, encoding, True)
    )


def _make_coordinates(fields: dict[Hashable, _VariableFields], index_fields: list[_IndexFields]) -> Any:
    variables, indexes = {}, {}
    for pandas_index, dimension, dtype in index_fields:
        index = (PandasMultiIndex if isinstance(dtype, dict) else PandasIndex)(pandas_index, dimension, dtype)
        for name, variable in index.create_variables().items():
            variable.attrs, variable.encoding = fields[name][2:]
            variables[name], indexes[name] = variable, index
    return xr.Coordinates(
        {
            name: variables[name] if name in indexes else _make_variable(*item)
            for name, item in fields.items()
        },
        indexes,
    )


def create_data_array(fields: _VariableFields, coordinates: _CoordinateFields, name: Hashable) -> Any:
    data = xr.DataArray(_make_variable(*fields), _make_coordinates(*coordinates))
    data.name, data.encoding = name, fields[3]
    return data


def create_dataset(
    fields: Mapping[Hashable, _VariableFields],
    coordinates: _CoordinateFields,
    names: list[Hashable],
    attributes: dict[Any, Any],
    encoding: dict[Any, Any],
) -> xr.Dataset:
    variables = {name: _make_variable(*item) for name, item in fields.items()}
    dataset = xr.Dataset(variables, _make_coordinates(*coordinates), attributes)[names]
    dataset.encoding = encoding
    return dataset


def create_tree(nodes: Mapping[str, xr.Dataset], name: str | None) -> xr.DataTree:
    return xr.DataTree.from_dict(nodes, name=name)
