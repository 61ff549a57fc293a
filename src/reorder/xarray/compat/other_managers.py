"""Keeps Arrays apart from the arrays of other chunk managers, such as Dask."""

from typing import Any

from xarray.core import duck_array_ops
from xarray.namedarray.pycompat import is_chunked_array

from reorder.array.core.array import Array
from reorder.xarray.compat.patching import Original, Patch


def promote_operands(original: Original, operands: Any, /, *args: Any, **options: Any) -> Any:
    """Refuse to let where, concat or stack move an Array into another library's chunked array."""
    operands = list(operands)
    types = {type(item) for item in operands if is_chunked_array(item)}
    if Array in types and len(types) > 1:
        raise TypeError(f"chunked arrays of different types cannot be combined: {types}")
    return original(operands, *args, **options)


PATCHES = [
    Patch(duck_array_ops, "as_shared_dtype", promote_operands),
]
