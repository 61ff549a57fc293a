"""np.where without a branch per element, which a mask from noisy data mispredicts half of the time."""

from typing import Any

import numpy as np

MIN_BLEND_ELEMENTS = 1 << 12


def select_values(condition: Any, first: Any, second: Any) -> Any:
    """Return the bits of np.where(condition, first, second)."""
    if np.size(condition) < MIN_BLEND_ELEMENTS or condition.dtype != bool:
        return np.where(condition, first, second)
    # NumPy's own conversion of the scalars gives the dtype, its wrap-around and its warnings.
    probes = [np.zeros(1, item.dtype) if np.ndim(item) else item for item in (first, second)]
    pair = np.where([True, False], *probes)
    if pair.dtype.kind not in "biuf" or pair.itemsize > 8:
        return np.where(condition, first, second)
    first_bits, second_bits = [
        (item.astype(pair.dtype, copy=False) if np.ndim(item) else scalar).view(f"u{pair.itemsize}")
        for item, scalar in zip((first, second), pair, strict=True)
    ]
    if not np.ndim(second_bits) and not second_bits:
        return np.multiply(first_bits, condition).view(pair.dtype)
    if not np.ndim(first_bits) and not first_bits:
        return np.multiply(second_bits, ~condition).view(pair.dtype)
    bits = np.multiply(first_bits ^ second_bits, condition)
    bits ^= second_bits
    return bits.view(pair.dtype)
