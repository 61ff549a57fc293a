"""Finds order statistics of a large array without moving it. Each pass counts one more digit."""

from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.partial_sums import sum_over_blocks
from reorder.array.core.streaming import MAX_TASKS_PER_EXECUTOR
from reorder.driver.frontend.session import Session
from reorder.primitives.strips import CACHE_STRIP_ELEMENTS

MIN_DIGIT_BITS, DIGIT_BITS = 3, 11
MAX_SELECTED_QUANTILES = 16
"""Each quantile adds a comparison per element and pass. For more of them, sorting is faster."""

MAX_SELECTED_LANES = 32
"""Of an array that does not fit. Each lane takes its own passes, which still read less than a sort."""


def supports_radix_select(dtype: np.dtype[Any]) -> bool:
    return dtype.kind in "iuf" and dtype.itemsize <= 8 and dtype.isnative


def _count_digits(
    prefixes: list[int], prefix_shift: int, shift: int, block: NDArray[Any]
) -> NDArray[np.intp]:
    """For each value of the bits above prefix_shift, count the values of the bits down to shift. Skip NaN."""
    counts = np.zeros((len(prefixes), 1 << prefix_shift - shift), np.intp)
    bits = block.reshape(-1).view(f"u{block.itemsize}")
    for start in range(0, len(bits), CACHE_STRIP_ELEMENTS):
        strip = bits[start : start + CACHE_STRIP_ELEMENTS]
        leading = strip >> prefix_shift if prefix_shift < 8 * block.itemsize else None
        for row, prefix in zip(counts, prefixes, strict=True):
            selected = strip if leading is None else strip[leading == prefix]
            if (is_nan := np.isnan(selected.view(block.dtype))).any():
                selected = selected[~is_nan]
            row += np.bincount(((selected >> shift) & (len(row) - 1)).astype(np.intp), minlength=len(row))
    return counts


def _choose_digit_bits(session: Session, prefix_count: int) -> int:
    """Shorten the digits if the partial counts of the tasks would not fit."""
    task_count = MAX_TASKS_PER_EXECUTOR * session.cluster_shape.executor_count
    max_digit_count = session.get_free_bytes() // (2 * task_count * prefix_count * np.dtype(np.intp).itemsize)
    return min(DIGIT_BITS, max(MIN_DIGIT_BITS, max_digit_count.bit_length() - 1))


def select_ranks(array: Array, choose_ranks: Callable[[int], NDArray[np.intp]]) -> tuple[NDArray[Any], int]:
    """Return the elements whose ranks are choose_ranks(count), and count, which excludes NaN.

    If count is 0, the elements are NaN.
    """
    bit_dtype, labels = np.dtype(f"u{array.itemsize}"), range(array.ndim)
    searches: list[tuple[int, int]] = []
    """For each element: its known leading bits, and its rank among the elements that have them."""
    element_count, shift = 0, 8 * array.itemsize
    while prefix_shift := shift:
        prefixes = sorted({prefix for prefix, _ in searches}) or [0]
        shift = max(0, prefix_shift - _choose_digit_bits(array.session, len(prefixes)))
        digits = np.arange(1 << prefix_shift - shift)
        function = partial(_count_digits, prefixes, prefix_shift, shift)
        shape, dtype = (len(prefixes), len(digits)), np.dtype(np.intp)
        counts = sum_over_blocks(
            "quantile", function, [(array, labels)], labels, shape, dtype, fallible=False
        ).compute()
        if not searches:
            element_count = int(counts.sum())
            searches = [(0, rank) for rank in choose_ranks(element_count).tolist()]
            if not element_count:
                return np.full(len(searches), np.nan, array.dtype), 0
        for index, (prefix, rank) in enumerate(searches):
            extended = digits.astype(bit_dtype) | (prefix << prefix_shift - shift)
            # Order the digits by the values that they stand for. The tie-break puts -0.0 before 0.0.
            order = np.lexsort((-digits, (extended << shift).view(array.dtype)))
            totals = np.cumulative_sum(counts[prefixes.index(prefix), order], include_initial=True)
            position = np.searchsorted(totals, rank, "right") - 1
            searches[index] = (int(extended[order[position]]), rank - int(totals[position]))
    return np.array([bits for bits, _ in searches], bit_dtype).view(array.dtype), element_count
