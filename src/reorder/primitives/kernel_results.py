"""Checks what a kernel has returned against its outputs."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.casts import copy_checked
from reorder.primitives.masks import convert_unmasked

BLOCK_ERROR_ATTRIBUTE = "__reorder_block_error__"
"""Marks the exception of a block none of whose tiles fails alone."""


class DtypeMismatchError(TypeError):
    """A kernel's result dtypes, which are args[1], differ from the predicted ones."""

    def __str__(self) -> str:
        return str(self.args[0])


def store_values(result: Any, outputs: Sequence[NDArray[Any]], exact_dtypes: bool) -> None:
    """Check what a kernel has returned, and copy it into outputs. exact_dtypes is as in Stage."""
    if result is None:
        raise TypeError(f"the function returned None, but an array of shape={outputs[0].shape} was expected")
    if len(outputs) > 1 and (not isinstance(result, tuple | list) or len(result) != len(outputs)):
        raise ValueError(
            f"the function returned {type(result).__name__}, not a tuple of {len(outputs)} arrays"
        )
    values = [_convert_result(value) for value in (result if len(outputs) > 1 else [result])]
    dtypes = tuple(value.dtype for value in values)
    if exact_dtypes and dtypes != tuple(output.dtype for output in outputs):
        expected = ", ".join(str(output.dtype) for output in outputs)
        message = f"the function returned dtype {', '.join(map(str, dtypes))}, but {expected} was expected"
        raise DtypeMismatchError(message, dtypes)
    for value, output in zip(values, outputs, strict=True):
        if value.shape != output.shape:
            raise ValueError(f"the function returned shape={value.shape}, but {output.shape} was expected")
        copy_checked(output, value)


def _convert_result(value: Any) -> NDArray[Any]:
    # Tiles are dense. A sparse array refuses np.asarray, or becomes one Python object.
    return convert_unmasked(value.todense() if hasattr(value, "todense") else value)


def cast_result(result: Any, dtype: np.dtype[Any]) -> Any:
    """Return the result of a function for one element or lane in the declared dtype, as copy_checked casts.

    As in np.vectorize, a fraction or an imaginary part is dropped, a result such as None or a date string is
    converted, and any value is a truth value.
    """
    if dtype.hasobject:
        return result
    values = convert_unmasked(result, dtype if dtype.names else None)
    if values.dtype == dtype:
        return values
    kinds = {values.dtype.kind, dtype.kind}
    if values.dtype.kind == "c" and dtype.kind in "iuf":
        values = values.astype(values.real.dtype)
    if values.dtype.kind == "f" and dtype.kind in "iu":
        values = np.asarray(np.trunc(values))
    if not any(kinds <= set(family) for family in ("iufc", "mM", "SU")):
        return np.asarray(result, dtype)
    copy_checked(output := np.empty(values.shape, dtype), values)
    return output
