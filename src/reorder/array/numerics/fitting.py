"""Covariances and polynomial fits, composed of products and least squares."""

import warnings
from typing import Any

import numpy as np
from numpy.exceptions import RankWarning

from reorder.array.core.array import Array
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import convert_input
from reorder.array.linalg.functions import lstsq


@implements(np.cov)
def compute_covariance(
    m: Any,
    y: Any = None,
    rowvar: bool = True,
    bias: bool = False,
    ddof: int | None = None,
    fweights: Any = None,
    aweights: Any = None,
    *,
    dtype: Any = None,
) -> Any:
    if ddof is not None and ddof != int(ddof):
        raise ValueError(f"ddof={ddof} must be an integer")
    groups = []
    for array in map(asarray, [m] if y is None else [m, y]):
        if array.ndim > 2:
            raise ValueError(f"cov requires at most two dimensions, not shape={array.shape}")
        groups.append(array.reshape(1, -1) if array.ndim < 2 else array if rowvar else array.T)
    variables: Any = groups[0] if y is None else np.concatenate(groups)
    variables = variables.astype(dtype or np.result_type(variables, np.float64), copy=False)
    ddof, count = int(not bias) if ddof is None else ddof, variables.shape[1]
    if fweights is None and aweights is None:
        centered = variables - variables.mean(axis=1, keepdims=True)
        return (centered @ centered.conj().T / max(count - ddof, 0)).squeeze()
    frequencies, reliabilities = (
        _load_weights("fweights", fweights, count),
        _load_weights("aweights", aweights, count),
    )
    if (frequencies != frequencies.round()).any():
        raise TypeError("fweights must be integers")
    weights = frequencies * reliabilities
    total = weights.sum()
    centered = variables - (variables @ weights / total)[:, None]
    degrees_of_freedom = max(total - ddof * (weights @ reliabilities) / total, 0)
    return (centered @ (centered * weights).conj().T / degrees_of_freedom).squeeze()


def _load_weights(name: str, weights: Any, count: int) -> Any:
    values = np.ones(count) if weights is None else np.asarray(weights, float)
    if values.shape != (count,):
        raise RuntimeError(f"{name} of shape={values.shape} must have one entry for each of {count} samples")
    if (values < 0).any():
        raise ValueError(f"{name} cannot be negative")
    return values


@implements(np.corrcoef)
def compute_correlation(x: Any, y: Any = None, rowvar: bool = True, *, dtype: Any = None) -> Any:
    covariance = compute_covariance(x, y, rowvar, dtype=dtype)
    if not covariance.ndim:
        return covariance / covariance
    deviations = np.sqrt(covariance.diagonal().real)
    correlation = covariance / deviations[:, None] / deviations
    return correlation if correlation.dtype.kind == "c" else correlation.clip(-1, 1)


@implements(np.vander)
def make_vandermonde(x: Array, N: int | None = None, increasing: bool = False) -> Any:
    if x.ndim != 1:
        raise ValueError(f"x must be one-dimensional, but has shape={x.shape}")
    powers = np.arange(len(x) if N is None else N)
    return x[:, None] ** (powers if increasing else powers[::-1])


@implements(np.polyfit)
def fit_polynomial(
    x: Any, y: Any, deg: int, rcond: float | None = None, full: bool = False, w: Any = None
) -> Any:
    points, values = convert_input(x) + 0.0, convert_input(y) + 0.0
    if deg < 0:
        raise ValueError(f"deg={deg} must not be negative")
    if points.ndim != 1 or not points.size or values.ndim not in (1, 2) or len(points) != len(values):
        raise TypeError(
            f"x of shape={points.shape} must be a non-empty vector as long as y of shape={values.shape}"
        )
    if rcond is None:
        rcond = float(len(points) * np.finfo(points.dtype).eps)
    matrix, column = np.vander(points, deg + 1), (slice(None), *[None] * (values.ndim - 1))
    if w is not None:
        weights = convert_input(w)
        matrix, values = matrix * weights[:, None], values * weights[column]
    scales = np.sqrt((matrix * matrix).sum(axis=0))
    solution, residuals, rank, singular_values = lstsq(matrix / scales, values, rcond)
    coefficients = solution / scales[column]
    if full:
        return coefficients, residuals, rank, singular_values, rcond
    if rank != deg + 1:
        warnings.warn("Polyfit may be poorly conditioned", RankWarning, stacklevel=3)
    return coefficients


@implements(np.polyval)
def evaluate_polynomial(p: Any, x: Any) -> Any:
    points = asarray(x)
    result: Any = np.zeros_like(points)
    for coefficient in convert_input(p):
        result = result * points + coefficient
    return result
