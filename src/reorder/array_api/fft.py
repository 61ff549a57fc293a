"""The Fourier transform extension."""

from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from reorder.array import fft as transforms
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


# The standard has each transform of numpy.fft but those whose name ends in 2.
globals().update(
    (name, (_make_nd_transform if name.endswith("n") else _make_transform)(function))
    for name, function in transforms.TRANSFORMS.items()
    if not name.endswith("2")
)


def fftfreq(n: int, /, *, d: float = 1.0, dtype: DType = None, device: str | None = None) -> Array:
    check_device(device)
    return compute_array(transforms.fftfreq, n, d, dtype=dtype)


def rfftfreq(n: int, /, *, d: float = 1.0, dtype: DType = None, device: str | None = None) -> Array:
    check_device(device)
    return compute_array(transforms.rfftfreq, n, d, dtype=dtype)


def fftshift(x: Array, /, *, axes: int | Sequence[int] | None = None) -> Array:
    return compute_array(np.fft.fftshift, x, axes)


def ifftshift(x: Array, /, *, axes: int | Sequence[int] | None = None) -> Array:
    return compute_array(np.fft.ifftshift, x, axes)
