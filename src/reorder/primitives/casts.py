"""Implicit casts of results. They may round a float, but never wrap, overflow, or cut a string or a time."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.tiles import copy_rows
from reorder.primitives.time_casts import find_changed_times


def copy_checked(output: NDArray[Any], values: NDArray[Any]) -> None:
    """Copy values into output of the same shape under same_kind casting, or raise if one does not fit."""
    if values.dtype == output.dtype:
        copy_rows(output, values)
        return
    is_integral = output.dtype.kind in "iu" and values.dtype.kind in "fi"  # Checked element by element.
    with np.errstate(over="ignore", invalid="ignore"):
        if is_integral and np.array_equal(cast := values.astype(output.dtype), values):
            output[...] = cast
            return
        np.copyto(output, values, casting="same_kind")
    _check_cast(output, values)


def _check_cast(output: NDArray[Any], values: NDArray[Any]) -> None:
    if output.dtype.names and values.dtype.names:
        for output_name, name in zip(output.dtype.names, values.dtype.names, strict=True):
            _check_cast(output[output_name], values[name])
        return
    is_lost = _find_lost_values(output, values)
    if is_lost is not None and is_lost.any():
        error_type = ValueError if output.dtype.kind in "SU" else OverflowError
        raise error_type(
            f"the function returned {values[is_lost].flat[0]} of dtype {values.dtype}, which the declared "
            f"dtype {output.dtype} cannot represent; declare a wider dtype, or cast with astype"
        )


def _find_lost_values(output: NDArray[Any], values: NDArray[Any]) -> Any:
    """Return a mask of the elements that the cast changed by more than rounding, or None if it cannot."""
    kind = output.dtype.kind
    if kind in "mM":
        return find_changed_times(output, values)
    if np.can_cast(values.dtype, output.dtype) and kind not in "SU":
        return None
    if kind in "iu":
        return output != values
    if kind in "fc":
        is_infinite = np.isinf(output)
        return is_infinite & ~np.isinf(values) if is_infinite.any() else None
    return output != values.astype(kind) if kind in "SU" else None
