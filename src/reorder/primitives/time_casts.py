"""Detects the casts of dates and durations that overflow or truncate, which NumPy does silently."""

from typing import Any

import numpy as np
from numpy.typing import NDArray


def find_changed_times(converted: NDArray[Any], values: NDArray[Any]) -> Any:
    """Return a mask of the elements of values that differ after their cast to converted."""
    return converted.astype(values.dtype).astype(np.int64) != values.astype(np.int64)


def convert_decoded(values: Any, dtype: np.dtype[Any]) -> NDArray[Any]:
    """Return values as dtype, or raise if a time changes. xarray infers dtype from only two elements."""
    converted = np.asarray(values, dtype)
    if dtype.kind in "mM" and (values := np.asarray(values)).dtype != dtype:
        exact = values.astype(f"{dtype.kind}8[us]") if values.dtype.hasobject else values
        if (is_changed := find_changed_times(converted, exact)).any():
            raise OverflowError(
                f"the file holds the time {values[is_changed].flat[0]}, which the decoded dtype {dtype} "
                "cannot represent; open it with another time_unit, or with use_cftime=True"
            )
    return converted
