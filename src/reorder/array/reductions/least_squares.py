"""Fits every series along the first axis of an array to the same design matrix."""

import warnings
from typing import Any

import numpy as np
from numpy.exceptions import RankWarning
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.lowering import create_array, load_input, pack_kernel
from reorder.array.core.partial_sums import add_block_sum
from reorder.array.core.streaming import choose_streaming_tiles
from reorder.primitives.expressions import has_source
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.strips import CACHE_STRIP_ELEMENTS, iterate_strips

_FactoredInverse = tuple[NDArray[Any], NDArray[Any]]
"""The projection onto the left singular vectors, and the transform of its components into coefficients.

They are applied in turn, because multiplying by their product is not backward stable.
"""


def fit_coefficients(design: NDArray[Any], array: Array, rcond: float | None, skip_nan: bool) -> Array:
    """Like fit_series, without the residuals. No task needs a whole series, unless skip_nan finds a gap."""
    if not array.size or (array.numblocks[0] == 1 and not has_source(array.get_expression())):
        return fit_series(design, array, rcond, skip_nan)[0]
    (projection, transform), _ = _invert_design(design, rcond)
    dtype = np.result_type(design.dtype, array.dtype)
    with array.session.begin_launch("polyfit") as launch:
        expression, tiles = array.get_expression(), array.tiles
        if has_source(expression):
            tiles = choose_streaming_tiles(launch.session.cluster_shape, [expression], tiles)
        operands = [
            Operand(expression, make_identity_axes(array.ndim)),
            Operand(load_input(launch, projection).expression, (None, AxisMap(0))),
        ]
        loop, trailing_shape = launch.plan_loop(tiles, operands), (len(projection) + 1,)
        result = add_block_sum(launch, loop, _project_block, operands, [0], trailing_shape, dtype)
        sums: Any = create_array(launch, *result)
    if skip_nan and ((sums[..., -1] != 0) & (sums[..., -1] != len(array))).any():
        return fit_series(design, array, rcond, skip_nan)[0]
    cells = range(1, array.ndim)
    return apply_blockwise(
        "polyfit",
        pack_kernel(_transform_components, transform),
        [(np.moveaxis(sums[..., :-1], -1, 0), range(array.ndim))],
        [(["degree", *cells], dtype)],
        sizes={"degree": len(transform)},
    )[0]


def _transform_components(transform: NDArray[Any], components: NDArray[Any]) -> NDArray[Any]:
    """Return transform @ components along axis 0. The result for an infinite series can be NaN."""
    with np.errstate(invalid="ignore"):
        return np.asarray(np.einsum("ij,j...->i...", transform, components))


def _project_block(values: NDArray[Any], projection: NDArray[Any]) -> NDArray[Any]:
    """Return projection @ values followed by the count of NaN, along a new last axis."""
    sums = np.empty((len(projection) + 1, *values.shape[1:]), np.result_type(values, projection))
    for strip in iterate_strips(values.shape[1:], max(16, CACHE_STRIP_ELEMENTS // len(values))):
        series, target = values[(slice(None), *strip)], sums[(slice(None), *strip)]
        with np.errstate(invalid="ignore"):
            target[:-1] = np.tensordot(projection, series.astype(sums.dtype), 1)
        target[-1] = np.count_nonzero(np.isnan(series), 0) if np.isnan(target[0]).any() else 0
    return np.moveaxis(sums, 0, -1)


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
    for strip in iterate_strips(values.shape[1:], max(16, CACHE_STRIP_ELEMENTS // len(values))):
        key: Any = (..., *strip)
        series = values[key].astype(coefficients.dtype, order="C").reshape(len(values), -1)
        solution, residual = _solve_series(design, inverse, has_residual, series)
        if skip_nan and (is_nan := np.isnan(solution[0])).any():
            (columns,) = np.nonzero(is_nan & ~np.isnan(np.fmax.reduce(series, axis=0)))
            for column in columns:
                rows = ~np.isnan(series[:, column])
                solution[:, [column]], residual[[column]] = _solve_series(
                    design[rows], *_invert_design(design[rows], None), series[rows, column, None]
                )
        coefficients[key] = solution.reshape(coefficients[key].shape)
        residuals[key] = residual.reshape(residuals[key].shape)
    return coefficients, residuals


def _invert_design(design: NDArray[Any], rcond: float | None) -> tuple[_FactoredInverse, bool]:
    """Return the factors of the pseudoinverse, and whether a fit has a residual."""
    left, singular_values, right = np.linalg.svd(design, full_matrices=False)
    epsilon = np.finfo(design.dtype).eps
    if rcond is None:
        rcond = epsilon * max(design.shape)
    elif not 0 < rcond < 1:
        rcond = epsilon / 2  # As in LAPACK's gelsd, which NumPy calls.
    rank = np.count_nonzero(singular_values > rcond * singular_values[0])
    if rank < design.shape[1]:
        warnings.warn("Polyfit may be poorly conditioned", RankWarning, stacklevel=1)
    singular_values[rank:] = np.inf
    kept = slice(max(rank, 1))  # With rank=0, one component still propagates NaN.
    inverse = left[:, kept].T.copy(), right[kept].T / singular_values[kept]
    return inverse, bool(rank == design.shape[1] < len(design))


def _solve_series(
    design: NDArray[Any], inverse: _FactoredInverse, has_residual: bool, series: NDArray[Any]
) -> tuple[NDArray[Any], NDArray[Any]]:
    projection, transform = inverse
    solution = _transform_components(transform, projection @ series)
    if not has_residual:
        return solution, np.full(series.shape[1], np.nan)
    errors = design @ solution
    errors -= series
    return solution, np.einsum("ij,ij->j", errors.conj(), errors).real
