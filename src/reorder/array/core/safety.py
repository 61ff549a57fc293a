"""Properties of operations: which cannot raise on data, which cannot warn, and which are exactly rounded."""

from collections.abc import Callable, Iterable
from typing import Any, TypeVar

import numpy as np

_NUMERIC_UFUNCS = frozenset(
    getattr(np, name)
    for name in """
    absolute add arccos arccosh arcsin arcsinh arctan arctan2 arctanh bitwise_and bitwise_count bitwise_or
    bitwise_xor cbrt ceil conjugate copysign cos cosh deg2rad degrees divide divmod equal exp exp2 expm1 fabs
    float_power floor floor_divide fmax fmin fmod frexp gcd greater greater_equal heaviside hypot invert
    isfinite isinf isnan lcm ldexp left_shift less less_equal log log10 log1p log2 logaddexp logaddexp2
    logical_and logical_not logical_or logical_xor maximum minimum modf multiply negative nextafter not_equal
    positive rad2deg radians reciprocal remainder right_shift rint sign signbit sin sinh spacing sqrt square
    subtract tan tanh trunc
    """.split()  # noqa: SIM905
)
_TIME_UFUNCS = frozenset([np.isnat, np.isnan, np.isfinite, np.isinf])
_SILENT_FUNCTIONS = (
    *(np.where, np.isnan, np.isnat, np.isinf, np.isfinite, np.invert, np.real, np.imag),
    *(np.logical_not, np.logical_and, np.logical_or, np.bitwise_and, np.bitwise_or),
)
_EXACT_FUNCTIONS: list[Any] = [
    *(np.add, np.subtract, np.multiply, np.divide, np.sqrt, np.square, np.negative, np.absolute, np.asarray),
    *(np.equal, np.not_equal, np.less, np.less_equal, np.greater, np.greater_equal),
]

_Function = TypeVar("_Function", bound=Callable[..., Any])


def declare_exact(function: _Function) -> _Function:
    """Decorate a kernel that only adds, subtracts, multiplies and divides. It then takes strided operands."""
    _EXACT_FUNCTIONS.append(function)
    return function


def is_silent(function: Any) -> bool:
    """Return whether function reports no floating-point condition."""
    return function in _SILENT_FUNCTIONS


def is_exactly_rounded(function: Any, dtypes: Iterable[np.dtype[Any]]) -> bool:
    """Return whether all of NumPy's loops for function give the same bits."""
    return is_silent(function) or (
        function in _EXACT_FUNCTIONS and all(dtype.kind != "c" for dtype in dtypes)
    )


def are_numeric(dtypes: Iterable[np.dtype[Any]]) -> bool:
    return all(dtype.kind in "biufc" for dtype in dtypes)


def is_safe_cast(source: np.dtype[Any], target: np.dtype[Any]) -> bool:
    """Return whether the cast succeeds for every value. It may still lose precision or warn."""
    return source == target or (source.kind in "biufc" and target.kind in "biufc")


def is_safe_ufunc(ufunc: np.ufunc, dtypes: tuple[np.dtype[Any], ...]) -> bool:
    """dtypes are those of the loop that NumPy selects, inputs first."""
    if not are_numeric(dtypes):
        return ufunc in _TIME_UFUNCS and dtypes[0].kind in "mM"
    if ufunc is np.power:
        return dtypes[1].kind != "i"
    return ufunc in _NUMERIC_UFUNCS
