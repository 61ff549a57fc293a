"""The array class of the standard, and the conversion of arguments and results to and from reorder.Array."""

import operator
import sys
from collections.abc import Callable
from types import ModuleType
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array as NativeArray
from reorder.array_api.special_cases import compute_floor_divide

API_VERSIONS = ("2021.12", "2022.12", "2023.12", "2024.12", "2025.12")
DEVICE = "cluster"
DLPACK_CPU_DEVICE = (1, 0)

Scalar = bool | int | float | complex
DType = Any
Axes = int | tuple[int, ...] | None


def check_device(device: str | None) -> None:
    if device is not None and device != DEVICE:
        raise ValueError(f"device={device!r} is not supported; the only device is {DEVICE!r}")


def unwrap_arrays(value: Any) -> Any:
    """Replace each Array in value, which may be a tuple or a list, by its reorder.Array."""
    if isinstance(value, Array):
        return value.native
    return type(value)(map(unwrap_arrays, value)) if type(value) in (tuple, list) else value


def wrap_arrays(value: Any) -> Any:
    """Invert unwrap_arrays. A named tuple keeps its type, and a list becomes a tuple."""
    if isinstance(value, NativeArray):
        return Array(value)
    if isinstance(value, tuple | list):
        return getattr(value, "_make", tuple)(map(wrap_arrays, value))
    return value


def call_native(function: Callable[..., Any], /, *arguments: Any, **options: Any) -> Any:
    """Call a function that accepts reorder.Array, and wrap its results."""
    options = {name: unwrap_arrays(value) for name, value in options.items()}
    return wrap_arrays(function(*unwrap_arrays(arguments), **options))


def compute_array(function: Callable[..., Any], /, *arguments: Any, **options: Any) -> "Array":
    """Call a function that accepts reorder.Array and has one result."""
    result = call_native(function, *arguments, **options)
    if not isinstance(result, Array):
        raise TypeError(
            f"{function.__name__} requires at least one argument that is a reorder.array_api.Array"
        )
    return result


def _make_operator(function: Callable[[Any, Any], Any]) -> Callable[["Array", Any], "Array"]:
    def apply_operator(self: "Array", other: "Array | Scalar", /) -> "Array":
        if not isinstance(other, Array | Scalar | np.generic):
            return NotImplemented
        return Array(function(self.native, unwrap_arrays(other)))

    return apply_operator


def _make_operators(
    function: Callable[[Any, Any], Any], in_place_function: Callable[[Any, Any], Any]
) -> tuple[Callable[["Array", Any], "Array"], ...]:
    """Return the forward, reflected and in-place methods of an operator."""

    def apply_in_place(self: "Array", other: "Array | Scalar", /) -> "Array":
        in_place_function(self.native, unwrap_arrays(other))
        return self

    return _make_operator(function), _make_operator(lambda right, left: function(left, right)), apply_in_place


def _floor_divide_in_place(target: NativeArray, divisor: Any) -> None:
    quotient = compute_floor_divide(target, divisor)
    if not np.can_cast(quotient.dtype, target.dtype, "same_kind"):
        raise TypeError(f"cannot cast the quotient from dtype={quotient.dtype} to dtype={target.dtype}")
    target[...] = quotient


class Array:
    """A reorder.Array with the interface of the standard. Both objects share their storage."""

    __slots__ = ("native",)
    __array_ufunc__ = None
    __hash__ = None  # type: ignore[assignment]

    def __init__(self, array: NativeArray, /) -> None:
        self.native = array

    def __array_namespace__(self, /, *, api_version: str | None = None) -> ModuleType:
        if api_version is not None and api_version not in API_VERSIONS:
            raise ValueError(f"api_version={api_version!r} is not one of {API_VERSIONS}")
        return sys.modules["reorder.array_api"]

    def __repr__(self) -> str:
        return f"reorder.array_api.Array(shape={self.shape}, dtype={self.dtype})"

    @property
    def dtype(self) -> np.dtype[Any]:
        return self.native.dtype

    @property
    def device(self) -> str:
        return DEVICE

    @property
    def ndim(self) -> int:
        return self.native.ndim

    @property
    def shape(self) -> tuple[int, ...]:
        return self.native.shape

    @property
    def size(self) -> int:
        return self.native.size

    @property
    def T(self) -> "Array":
        if self.ndim != 2:
            raise ValueError(f"T requires ndim=2, but ndim={self.ndim}; use mT or permute_dims")
        return self.mT

    @property
    def mT(self) -> "Array":
        return compute_array(np.matrix_transpose, self)

    def to_device(self, device: str, /, *, stream: Any = None) -> "Array":
        check_device(device)
        if stream is not None:
            raise ValueError(f"stream={stream!r} is not supported; pass None")
        return self

    def __array__(self, dtype: DType = None, copy: bool | None = None) -> NDArray[Any]:
        return np.asarray(self.native, dtype, copy=copy)

    def __dlpack__(
        self,
        /,
        *,
        stream: Any = None,
        max_version: tuple[int, int] | None = None,
        dl_device: tuple[int, int] | None = None,
        copy: bool | None = None,
    ) -> Any:
        """Export a gathered copy."""
        if copy is False:
            raise BufferError("copy=False is impossible: exporting an array copies it from the nodes")
        return np.array(self.native).__dlpack__(stream=stream, max_version=max_version, dl_device=dl_device)

    def __dlpack_device__(self, /) -> tuple[int, int]:
        return DLPACK_CPU_DEVICE

    def __bool__(self, /) -> bool:
        return bool(self.native)

    def __int__(self, /) -> int:
        return int(self.native)

    def __float__(self, /) -> float:
        return float(self.native)

    def __complex__(self, /) -> complex:
        return complex(self.native)

    def __index__(self, /) -> int:
        return operator.index(self.native)

    def __getitem__(self, key: Any, /) -> "Array":
        return Array(self.native[unwrap_arrays(key)])

    def __setitem__(self, key: Any, value: "Array | Scalar", /) -> None:
        self.native[unwrap_arrays(key)] = unwrap_arrays(value)

    def __abs__(self, /) -> "Array":
        return Array(abs(self.native))

    def __neg__(self, /) -> "Array":
        return Array(-self.native)

    def __pos__(self, /) -> "Array":
        return Array(+self.native)

    def __invert__(self, /) -> "Array":
        return Array(~self.native)

    __eq__ = _make_operator(operator.eq)  # type: ignore[assignment]
    __ne__ = _make_operator(operator.ne)  # type: ignore[assignment]
    __lt__ = _make_operator(operator.lt)
    __le__ = _make_operator(operator.le)
    __gt__ = _make_operator(operator.gt)
    __ge__ = _make_operator(operator.ge)
    __add__, __radd__, __iadd__ = _make_operators(operator.add, operator.iadd)
    __sub__, __rsub__, __isub__ = _make_operators(operator.sub, operator.isub)
    __mul__, __rmul__, __imul__ = _make_operators(operator.mul, operator.imul)
    __truediv__, __rtruediv__, __itruediv__ = _make_operators(operator.truediv, operator.itruediv)
    __floordiv__, __rfloordiv__, __ifloordiv__ = _make_operators(compute_floor_divide, _floor_divide_in_place)
    __mod__, __rmod__, __imod__ = _make_operators(operator.mod, operator.imod)
    __pow__, __rpow__, __ipow__ = _make_operators(operator.pow, operator.ipow)
    __matmul__, __rmatmul__, __imatmul__ = _make_operators(operator.matmul, operator.imatmul)
    __and__, __rand__, __iand__ = _make_operators(operator.and_, operator.iand)
    __or__, __ror__, __ior__ = _make_operators(operator.or_, operator.ior)
    __xor__, __rxor__, __ixor__ = _make_operators(operator.xor, operator.ixor)
    __lshift__, __rlshift__, __ilshift__ = _make_operators(operator.lshift, operator.ilshift)
    __rshift__, __rrshift__, __irshift__ = _make_operators(operator.rshift, operator.irshift)
