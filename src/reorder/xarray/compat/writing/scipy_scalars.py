"""Makes SciPy write the scalar variables of a NetCDF 3 file before its records."""

import sys
from typing import Any

from reorder.xarray.compat.patching import Original, Patch


def order_scalar_variables(original: Original, file: Any) -> None:
    """SciPy writes variables in descending order of _shape, with (-1,) for a record variable.

    A scalar, with _shape=(), would follow the first record and overwrite the start of the second.
    """
    for variable in file.variables.values():
        if not variable.dimensions:
            vars(variable)["_shape"] = (0,)  # setattr would also create a NetCDF attribute.
    original(file)


def list_patches() -> list[Patch]:
    if (module := sys.modules.get("scipy.io")) is None:
        return []
    return [Patch(module.netcdf_file, "_write_var_array", order_scalar_variables)]
