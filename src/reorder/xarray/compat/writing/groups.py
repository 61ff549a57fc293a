"""Treats a Dataset as a tree of one group, for the writers."""

from typing import Any

import xarray as xr

from reorder.array.core.array import Array
from reorder.driver.frontend.session import Session
from reorder.files.locations import join_key

Tree = xr.Dataset | xr.DataTree


def get_groups(data: Tree) -> dict[str, xr.Dataset]:
    """Return each group by its relative path. The groups share their Variable objects with data."""
    if isinstance(data, xr.Dataset):
        return {"": data}
    return {
        "" if node is data else path: node.to_dataset(inherit=False) for path, node in data.subtree_with_keys
    }


def get_chunked_arrays(data: Tree) -> list[Any]:
    variables = (item for dataset in get_groups(data).values() for item in dataset.variables.values())
    return [variable.data for variable in variables if variable.chunks is not None]


def list_unchunked_paths(data: Tree, root: str = "") -> set[str]:
    """Return the paths of the data variables that a call with compute=False writes at once."""
    return {
        join_key(join_key(root, path), str(name))
        for path, dataset in get_groups(data).items()
        for name, variable in dataset.data_vars.variables.items()
        if variable.chunks is None and variable.ndim
    }


def get_sessions(data: Tree) -> list[Session]:
    return [array.session for array in get_chunked_arrays(data) if isinstance(array, Array)]


def copy_arrays(data: Tree) -> Tree:
    """Return a copy that later assignments to the Arrays of data do not reach. No block is copied."""
    data = data.copy(deep=False)
    for dataset in get_groups(data).values():
        for variable in dataset.variables.values():
            if variable.chunks is not None and isinstance(variable.data, Array):
                variable.data = variable.data.copy()
    return data
