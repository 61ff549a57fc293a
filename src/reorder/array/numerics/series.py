"""Operations along the series of an array: forward filling, linear interpolation and least-squares fits."""

import warnings
from typing import Any

import numpy as np
from numpy.exceptions import RankWarning
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.core_axes import apply_to_axes
from reorder.array.core.lowering import pack_cached, pack_kernel
from reorder.array.elementwise.functions import apply_elementwise
from reorder.array.reductions.strips import iterate_series, iterate_strips
from reorder.primitives.execution import TaskContext
from reorder.primitives.expressions import has_source

STRIP_ELEMENTS = 1 << 16


def fill_forward(array: Array, axis: int, limit: int | None) -> Array:
    """Replace each NaN or NaT by the last valid value along axis, if that is at most limit elements away."""
    if array.dtype.kind not in "fcmM":
        return array.copy()  # type: ignore[no-any-return]
    kernel = pack_kernel(_fill_block, axis, array.shape[axis] if limit is None else limit)
    return apply_to_axes("ffill", kernel, array, [axis], array.shape, array.dtype, fallible=False)


def _fill_block(axis: int, limit: int, values: NDArray[Any]) -> NDArray[Any]:
    positions = np.arange(values.shape[axis]).reshape(-1, *[1] * (values.ndim - 1 - axis))
    last_valid = np.maximum.accumulate(np.where(np.isnan(values), 0, positions), axis)
    return np.take_along_axis(values, np.where(positions - last_valid <= limit, last_valid, positions), axis)


def interpolate_linearly(array: Array, axis: int, known: NDArray[Any], targets: NDArray[Any]) -> Array:
    """Interpolate from the increasing coordinates known to targets. Outside them the result is NaN."""
    lower = np.searchsorted(known, targets).clip(1, len(known) - 1) - 1
    widths = known[lower + 1] - known[lower]
    weights = np.stack([known[lower + 1] - targets, targets - known[lower]]) / widths
    weights[:, (targets < known[0]) | (targets > known[-1])] = np.nan
    weights = weights.reshape(2, -1, *[1] * (array.ndim - 1 - axis))
    if array.numblocks[axis] > 1 or has_source(array.get_expression()):
        operands = [np.take(array, lower, axis), np.take(array, lower + 1, axis), *weights]
        return apply_elementwise(
            "interp", pack_cached(_blend_neighbors), operands, array.dtype, fallible=False
        )
    labels = range(array.ndim)
    return apply_blockwise(
        "interp",
        pack_kernel(_interpolate_block, axis, lower, weights),
        [(array, labels)],
        [(labels, array.dtype)],
        fallible=False,
        whole=[axis],
        sizes={axis: len(targets)},
        takes_context=True,
    )[0]


def _blend_neighbors(
    low: NDArray[Any], high: NDArray[Any], low_weights: NDArray[Any], high_weights: NDArray[Any]
) -> Any:
    """Unlike the form with a slope, this is exact at the known coordinates and keeps an infinite neighbor."""
    with np.errstate(invalid="ignore"):
        result = high * high_weights
        result += low * low_weights
    return result


def _interpolate_block(
    axis: int, lower: NDArray[Any], weights: NDArray[Any], context: TaskContext, values: NDArray[Any]
) -> None:
    for key in iterate_series(values.shape, [axis], STRIP_ELEMENTS):
        neighbors = np.take(values[key], lower, axis), np.take(values[key], lower + 1, axis)
        context.outputs[0][key] = _blend_neighbors(*neighbors, *weights)


def fit_series(
    design: NDArray[Any], array: Array, rcond: float | None, skip_nan: bool
) -> tuple[Array, Array]:
    """Fit each series along axis 0 to the columns of design. Return the coefficients and squared residuals.

    The residual is NaN where the fit is exact by construction or is rank-deficient, as in xarray's polyfit.
    """
    cells = range(1, array.ndim)
    dtype = np.result_type(design.dtype, array.dtype)
    coefficients, residuals = apply_blockwise(
        "polyfit",
        pack_kernel(_fit_block, design, rcond, skip_nan),
        [(array, range(array.ndim))],
        [(["degree", *cells], dtype), (cells, np.finfo(dtype).dtype)],
        sizes={"degree": design.shape[1]},
    )
    return coefficients, residuals


def _fit_block(
    design: NDArray[Any], rcond: float | None, skip_nan: bool, values: NDArray[Any]
) -> tuple[NDArray[Any], NDArray[Any]]:
    inverse, has_residual = _invert_design(design, rcond)
    coefficients = np.empty((design.shape[1], *values.shape[1:]), np.result_type(design, values))
    residuals = np.empty(values.shape[1:])
    for strip in iterate_strips(values.shape[1:], max(16, STRIP_ELEMENTS // len(values))):
        key: Any = (..., *strip)
        series = values[key].astype(coefficients.dtype, order="C").reshape(len(values), -1)
        solution, residual = _solve_series(design, inverse, has_residual, series)
        if skip_nan and (is_nan := np.isnan(solution[0])).any():
            (columns,) = np.nonzero(is_nan & ~np.isnan(np.fmax.reduce(series.real, axis=0)))
            for column in columns:
                rows = ~np.isnan(series[:, column])
                solution[:, [column]], residual[[column]] = _solve_series(
                    design[rows], *_invert_design(design[rows], None), series[rows, column, None]
                )
        coefficients[key] = solution.reshape(coefficients[key].shape)
        residuals[key] = residual.reshape(residuals[key].shape)
    return coefficients, residuals


def _invert_design(design: NDArray[Any], rcond: float | None) -> tuple[NDArray[Any], bool]:
    """Return the pseudoinverse, and whether a fit has a residual."""
    left, singular_values, right = np.linalg.svd(design, full_matrices=False)
    cutoff = singular_values[0] * (np.finfo(design.dtype).eps * max(design.shape) if rcond is None else rcond)
    rank = np.count_nonzero(singular_values > cutoff)
    if rank < design.shape[1]:
        warnings.warn("Polyfit may be poorly conditioned", RankWarning, stacklevel=1)
    inverse = right[:rank].T / singular_values[:rank] @ left[:, :rank].T
    return inverse, bool(rank == design.shape[1] < len(design))


def _solve_series(
    design: NDArray[Any], inverse: NDArray[Any], has_residual: bool, series: NDArray[Any]
) -> tuple[NDArray[Any], NDArray[Any]]:
    solution = inverse @ series
    if not has_residual:
        return solution, np.full(series.shape[1], np.nan)
    errors = design @ solution
    errors -= series
    return solution, np.einsum("ij,ij->j", errors.conj(), errors).real
