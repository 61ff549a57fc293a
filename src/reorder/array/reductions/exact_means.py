"""Makes a weighted mean that matrix products compute exact for constant series.

The double-precision mean of a constant of SHORT_BITS significant bits is far closer to it than to any other
such number, so rounding restores the constant. A float64 is the sum of two such numbers.
Stored array descriptions can name the public functions of this module.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

SHORT_BITS = 27
MAX_ERROR_ULPS = 1 << 12
"""Rounding changes no mean by more units in the last place, which is 1e-12 of its value."""
_DROPPED_BITS = 53 - SHORT_BITS
_MASK = np.int64(-1 << _DROPPED_BITS)


def get_high_part(values: NDArray[Any]) -> NDArray[Any]:
    high_part = np.asarray(np.asarray(values, np.float64).view(np.int64) & _MASK).view(np.float64)
    np.copyto(high_part, np.nan, where=np.isnan(values))  # The mask can clear the whole payload of a NaN.
    return high_part


def get_low_part(values: NDArray[Any]) -> NDArray[Any]:
    """It is 0 for an infinity and for NaN, which the high part keeps."""
    low_part = np.zeros(np.shape(values))
    np.subtract(values, get_high_part(values), out=low_part, where=np.isfinite(values))
    return low_part


def divide_and_round(sums: NDArray[Any], weight_sums: NDArray[Any], term_count: int) -> NDArray[Any]:
    """Return the quotient, or the number of SHORT_BITS bits that is within its rounding error."""
    mean = np.asarray(sums / np.where(weight_sums != 0, weight_sums, np.nan))
    bits = mean.view(np.int64)
    rounded = np.add(bits, 1 << (_DROPPED_BITS - 1)) & _MASK
    is_near = np.abs(np.subtract(rounded, bits)) <= min(2 * term_count + 1, MAX_ERROR_ULPS)
    np.copyto(bits, rounded, where=is_near & np.isfinite(mean))
    return mean
