"""Checks what a kernel has returned against its outputs."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.casts import copy_checked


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
    if type(value) is not np.ndarray and getattr(value, "mask", None) is not None and np.ma.is_masked(value):
        raise TypeError(
            "the function returned masked elements, which an array cannot hold; use .filled(np.nan)"
        )
    # Tiles are dense. A sparse array refuses np.asarray, or becomes one Python object.
    return np.asarray(value.todense() if hasattr(value, "todense") else value)
