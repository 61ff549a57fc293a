"""numpy.fft for Arrays. A transform over several axes is one launch per axis, in NumPy's order."""

import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from reorder.array.core.array import Array
from reorder.array.core.core_axes import apply_to_axes
from reorder.array.core.creation import arange, asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import pack_cached
from reorder.array.core.safety import are_numeric
from reorder.array.elementwise.functions import store_output

Transform = Callable[..., Array]


TRANSFORMS: dict[str, Transform] = {}
"""By their names in numpy.fft."""


def _register_transform(function: Any, transform: Transform) -> Transform:
    transform.__name__ = transform.__qualname__ = function.__name__
    transform.__doc__ = f"See numpy.fft.{function.__name__}."
    TRANSFORMS[function.__name__] = implements(function)(transform)
    return transform


def _make_transform(function: Any) -> Transform:
    def transform(
        a: Any, n: int | None = None, axis: int = -1, norm: str | None = None, out: Any = None
    ) -> Array:
        array = asarray(a)
        axis = normalize_axis_index(axis, array.ndim)
        probe = function(np.empty((0, array.shape[axis]), array.dtype), n, norm=norm)
        shape = (*array.shape[:axis], probe.shape[1], *array.shape[axis + 1 :])
        kernel = pack_cached(function, n=n, axis=axis, norm=norm)
        fallible = not are_numeric([array.dtype])
        result = apply_to_axes(
            function.__name__, kernel, array, [axis], shape, probe.dtype, fallible=fallible
        )
        return store_output(result, out)

    return _register_transform(function, transform)


def _make_nd_transform(
    function: Any, last: Transform, other: Transform, default_axes: Any = None
) -> Transform:
    """last transforms the last of the axes, and other the rest."""

    def transform(
        a: Any, s: Any = None, axes: Any = default_axes, norm: str | None = None, out: Any = None
    ) -> Array:
        result = asarray(a)
        if axes is None:
            axes = range(-(result.ndim if s is None else len(s)), 0)
        axes = normalize_axis_tuple(axes, result.ndim, allow_duplicate=True)
        if not axes and last is not other:
            raise IndexError(f"{function.__name__} requires at least one axis")
        if s is not None and len(s) != len(axes):
            raise ValueError(f"s={s} and axes={axes} have different lengths")
        # -1 is the length in a, even if the axis has been transformed already.
        lengths = [-1] * (len(axes) - 1) + [None] * bool(axes) if s is None else s
        steps = [
            (last if index == len(axes) - 1 else other, result.shape[axis] if length == -1 else length, axis)
            for index, (length, axis) in enumerate(zip(lengths, axes, strict=True))
        ]
        for step, length, axis in steps if last is irfft else reversed(steps):
            result = step(result, length, axis, norm)
        return store_output(result if steps else result.copy(), out)

    return _register_transform(function, transform)


fft = _make_transform(np.fft.fft)
ifft = _make_transform(np.fft.ifft)
rfft = _make_transform(np.fft.rfft)
irfft = _make_transform(np.fft.irfft)
hfft = _make_transform(np.fft.hfft)
ihfft = _make_transform(np.fft.ihfft)
fftn = _make_nd_transform(np.fft.fftn, fft, fft)
ifftn = _make_nd_transform(np.fft.ifftn, ifft, ifft)
rfftn = _make_nd_transform(np.fft.rfftn, rfft, fft)
irfftn = _make_nd_transform(np.fft.irfftn, irfft, ifft)
fft2 = _make_nd_transform(np.fft.fft2, fft, fft, (-2, -1))
ifft2 = _make_nd_transform(np.fft.ifft2, ifft, ifft, (-2, -1))
rfft2 = _make_nd_transform(np.fft.rfft2, rfft, fft, (-2, -1))
irfft2 = _make_nd_transform(np.fft.irfft2, irfft, ifft, (-2, -1))


def _make_frequencies(count: int, n: int, d: float, dtype: Any, chunks: Any, wraps: bool) -> Array:
    np.fft.fftfreq(min(n, 1), d)  # NumPy checks the arguments.
    indices: Any = arange(count, chunks=chunks)
    indices = (indices + n // 2) % n - n // 2 if wraps else indices
    return asarray(indices * (1.0 / (n * d)), dtype)


def fftfreq(n: int, d: float = 1.0, chunks: Any = None, *, dtype: Any = None) -> Array:
    """Return the frequencies of the result of fft, for n samples at distance d."""
    return _make_frequencies(operator.index(n), n, d, dtype, chunks, wraps=True)


def rfftfreq(n: int, d: float = 1.0, chunks: Any = None, *, dtype: Any = None) -> Array:
    """Return the frequencies of the result of rfft, for n samples at distance d."""
    return _make_frequencies(operator.index(n) // 2 + 1, n, d, dtype, chunks, wraps=False)


def _roll_by_half(array: Any, axes: Any, sign: int) -> Any:
    axes = normalize_axis_tuple(range(array.ndim) if axes is None else axes, array.ndim, allow_duplicate=True)
    return np.roll(array, [sign * (array.shape[axis] // 2) for axis in axes], axes) if axes else array.copy()


@implements(np.fft.fftshift)
def fftshift(x: Any, axes: Any = None) -> Any:
    """Move the zero frequency to the center."""
    return _roll_by_half(asarray(x), axes, 1)


@implements(np.fft.ifftshift)
def ifftshift(x: Any, axes: Any = None) -> Any:
    """Invert fftshift."""
    return _roll_by_half(asarray(x), axes, -1)
