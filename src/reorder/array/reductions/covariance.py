"""The covariance or correlation of two arrays along some axes, in one pass over both."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, ClassVar

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.reductions.functions import launch_reduction
from reorder.array.reductions.reducers import (
    AxisTuple,
    State,
    count_valid,
    find_valid,
    sum_axes,
    zero_invalid,
)
from reorder.array.reductions.reduction_tree import plan_reduction
from reorder.protocol.grid import Region


def covary_valid_elements(
    first: Array, second: Any, axes: AxisTuple, ddof: float | None, dtype: Any
) -> Array:
    """Return the covariance of the pairs without NaN, or with ddof=None their correlation.

    Both are floating-point, and second broadcasts against first. The covariance of pairs that include an
    infinite value is inf.
    """
    reducer = CovarianceReducer(np.result_type(first.dtype, second.dtype), ddof)
    plan = plan_reduction(reducer, axes, first.ndim, [first.dtype, second.dtype], [np.dtype(dtype)])
    return launch_reduction("corr" if ddof is None else "cov", plan, first, [second], False, False)[0]


@dataclass(frozen=True)
class CovarianceReducer:
    """State: (count, both means in double precision, the sums of the products of deviations in pairs)."""

    count_index: ClassVar[int] = 0
    dtype: np.dtype[Any]
    ddof: float | None

    @property
    def pairs(self) -> list[tuple[int, int]]:
        return [(0, 1), (0, 0), (1, 1)] if self.ddof is None else [(0, 1)]

    def reduce(self, axes: AxisTuple, region: Region, values: NDArray[Any], extra: Any = True) -> State:
        valid = find_valid(values, find_valid(extra, True, skips_nan=True), skips_nan=True)
        count = count_valid(values.shape, axes, valid)
        divisor = np.maximum(count, 1)
        means, deviations = [], []
        for operand in (values, extra):
            center = (sum_axes(zero_invalid(operand, valid), axes, self.dtype) / divisor).astype(self.dtype)
            deviation = zero_invalid(operand - center, valid)
            # The shift corrects the rounding of center, so the deviations of a constant series are exactly 0.
            shift = sum_axes(deviation, axes, np.float64) / divisor
            deviations.append(zero_invalid(deviation - shift.astype(self.dtype), valid))
            means.append(center + shift)
        products = [sum_axes(deviations[left] * deviations[right], axes) for left, right in self.pairs]
        return count, *means, *[product.astype(self.dtype) for product in products]

    def add_layer(self, totals: Sequence[NDArray[Any]], *layers: NDArray[Any]) -> None:
        """Update totals by Welford's algorithm."""
        count, means, products = totals[0], totals[1:3], totals[3:]
        valid = find_valid(layers[0], find_valid(layers[1], True, skips_nan=True), skips_nan=True)
        count += valid
        fraction = 1 / np.maximum(count, 1)
        deviations = [zero_invalid(layer - mean, valid) for layer, mean in zip(layers, means, strict=True)]
        steps = [deviation * fraction for deviation in deviations]
        for mean, step in zip(means, steps, strict=True):
            mean += step
        for product, (left, right) in zip(products, self.pairs, strict=True):
            product += deviations[left] * (deviations[right] - steps[right])

    @np.errstate(under="ignore")
    def merge(self, axes: AxisTuple, state: State) -> State:
        counts, part_means, part_products = state[0], state[1:3], state[3:]
        count = sum_axes(counts, axes)
        fractions = counts / np.maximum(count, 1)
        means = [sum_axes(part * fractions, axes) for part in part_means]
        for part, mean in zip(part_means, means, strict=True):
            mean += sum_axes((part - mean) * fractions, axes)
        shifts = [part - mean for part, mean in zip(part_means, means, strict=True)]
        products = [
            sum_axes(part + counts * shifts[left] * shifts[right], axes)
            for part, (left, right) in zip(part_products, self.pairs, strict=True)
        ]
        return count, *means, *products

    @np.errstate(divide="ignore", invalid="ignore")
    def finish(self, state: State) -> NDArray[Any]:
        count, first_mean, second_mean, product, *squares = state
        if self.ddof is None:
            return np.asarray(product / (np.sqrt(squares[0]) * np.sqrt(squares[1])))
        covariance = product / count * (count / (count - self.ddof))
        return np.where(np.isfinite(first_mean) & np.isfinite(second_mean), covariance, np.inf)
