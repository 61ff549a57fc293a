"""Accepts the small chunked arrays of other libraries as operands, such as a window or random noise."""

from typing import Any

from reorder.array.core.array import Array
from reorder.array.core.lowering import find_session


def is_foreign_array(value: Any) -> bool:
    """Return whether value is a chunked array of another library, such as Dask."""
    return (
        type(value) is not Array
        and hasattr(value, "__array_function__")
        and hasattr(value, "chunks")
        and hasattr(value, "compute")
    )


def list_operands(value: Any) -> list[Any]:
    """Return the elements of nested lists and tuples."""
    return (
        [leaf for item in value for leaf in list_operands(item)] if type(value) in (list, tuple) else [value]
    )


def compute_foreign_operands(operands: Any) -> Any:
    """Replace the foreign arrays in nested lists and tuples, which also hold an Array, by their values."""
    leaves = list_operands(operands)
    if not any(map(is_foreign_array, leaves)):
        return operands
    max_bytes = find_session(leaves).max_gather_bytes

    def compute_value(value: Any) -> Any:
        if type(value) in (list, tuple):
            return type(value)(map(compute_value, value))
        if not is_foreign_array(value):
            return value
        if not value.nbytes <= max_bytes:
            raise TypeError(
                f"a {type(value).__module__}.{type(value).__name__} of nbytes={value.nbytes} exceeds "
                f"max_gather_bytes={max_bytes}, so it cannot be combined with a reorder.Array; open its "
                "data again while the client is connected"
            )
        return value.compute()

    return compute_value(operands)
