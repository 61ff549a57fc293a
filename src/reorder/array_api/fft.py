"""The Fourier transform extension."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from reorder.array.core import creation
from reorder.array_api.array_object import (
    Array,
    DType,
    check_device,
    compute_array,
)


def _make_transform(function: Callable[..., Any]) -> Callable[..., Array]:
    def transform(x: Array, /, *, n: int | None = None, axis: int = -1, norm: str = "backward") -> Array:
        return compute_array(function, x, n, axis, norm)

    transform.__name__ = transform.__qualname__ = function.__name__
    return transform


def _make_nd_transform(function: Callable[..., Any]) -> Callable[..., Array]:
    def transform(
        x: Array,
        /,
        *,
        s: Sequence[int] | None = None,
        axes: Sequence[int] | None = None,
        norm: str = "backward",
    ) -> Array:
        return compute_array(function, x, s, axes, norm)

    transform.__name__ = transform.__qualname__ = function.__name__
    return transform


fft = _make_transform(np.fft.fft)
ifft = _make_transform(np.fft.ifft)
rfft = _make_transform(np.fft.rfft)
irfft = _make_transform(np.fft.irfft)
hfft = _make_transform(np.fft.hfft)
ihfft = _make_transform(np.fft.ihfft)
fftn = _make_nd_transform(np.fft.fftn)
ifftn = _make_nd_transform(np.fft.ifftn)
rfftn = _make_nd_transform(np.fft.rfftn)
irfftn = _make_nd_transform(np.fft.irfftn)


def fftfreq(n: int, /, *, d: float = 1.0, dtype: DType = None, device: str | None = None) -> Array:
    check_device(device)
    return compute_array(creation.asarray, np.fft.fftfreq(n, d), dtype=dtype)


def rfftfreq(n: int, /, *, d: float = 1.0, dtype: DType = None, device: str | None = None) -> Array:
    check_device(device)
    return compute_array(creation.asarray, np.fft.rfftfreq(n, d), dtype=dtype)


def fftshift(x: Array, /, *, axes: int | Sequence[int] | None = None) -> Array:
    return compute_array(np.fft.fftshift, x, axes)


def ifftshift(x: Array, /, *, axes: int | Sequence[int] | None = None) -> Array:
    return compute_array(np.fft.ifftshift, x, axes)
