"""The two functions for which the standard prescribes other results than NumPy's at infinities and NaN."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.elementwise.functions import apply_numpy_elementwise


def _floor_divide_floats(dividend: Any, divisor: Any) -> Any:
    result = np.asarray(np.true_divide(dividend, divisor))
    return np.floor_divide(dividend, divisor, out=result, where=np.isfinite(dividend) & np.isfinite(divisor))


def compute_floor_divide(dividend: Any, divisor: Any) -> Any:
    """Return the floor of the quotient. With an infinite operand, that is the quotient itself."""
    if np.result_type(dividend, divisor).kind != "f":
        return np.floor_divide(dividend, divisor)
    return apply_numpy_elementwise(_floor_divide_floats, dividend, divisor)


def _expm1_complex(values: NDArray[Any]) -> Any:
    result = np.asarray(np.exp(values) - 1)
    np.expm1(values, out=result, where=np.isfinite(values))
    result.real[result.real == 0] = 0
    return result


def compute_expm1(array: Array) -> Any:
    """Return exp(array) - 1. For complex elements, a real zero is positive and non-finite ones follow exp."""
    return apply_numpy_elementwise(_expm1_complex, array) if array.dtype.kind == "c" else np.expm1(array)
