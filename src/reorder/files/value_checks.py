"""Compares the values that a file returns with those that were written. Executors use this without zarr."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray


class Tolerance(NamedTuple):
    """The rounding error of a stored format, in addition to that of its floating-point dtype."""

    absolute: float = 0.0
    relative: float = 0.0


_EXACT = Tolerance()
_CONVERTIBLE_KINDS = ("biufc", "OSUT", "m", "M", "V")


def make_storage_error(name: Any, value: Any, description: str) -> ValueError:
    return ValueError(
        f"variable {name!r} has the value {value}, which cannot be stored with "
        f"{description}; change the encoding (for to_raster, pass dtype=), or write a new store after "
        ".drop_encoding()"
    )


def check_kinds(name: Any, dtype: np.dtype[Any], stored_dtype: np.dtype[Any]) -> None:
    if not any(dtype.kind in kinds and stored_dtype.kind in kinds for kinds in _CONVERTIBLE_KINDS):
        raise ValueError(f"variable {name!r} has dtype={dtype}, but the store has dtype={stored_dtype}")


def check_round_trip(
    name: Any, expected: NDArray[Any], actual: NDArray[Any], description: str, tolerance: Tolerance = _EXACT
) -> None:
    """Raise unless actual, which was decoded from the format in description, is expected after rounding."""
    check_kinds(name, expected.dtype, actual.dtype)
    if {expected.dtype.kind, actual.dtype.kind} & {*"OUT"}:
        expected, actual = (item.astype(object).astype(str) for item in (expected, actual))
    with np.errstate(all="ignore"):
        is_equal = (actual == expected) | ((actual != actual) & (expected != expected))
        if np.all(is_equal):
            return
        if actual.dtype.kind in "fc":
            limits = np.finfo(actual.dtype)
            tolerance = Tolerance(
                tolerance.absolute + float(limits.tiny), tolerance.relative + 4 * float(limits.eps)
            )
        if tolerance != _EXACT:
            numbers = expected.astype(np.result_type(expected, np.float64))
            error = abs(actual - numbers)
            is_equal |= np.isfinite(error) & (error <= tolerance.absolute + tolerance.relative * abs(numbers))
    if not np.all(is_equal):
        raise make_storage_error(name, expected[~is_equal][0], description)


def cast_values(name: Any, dtype: np.dtype[Any], values: NDArray[Any]) -> NDArray[Any]:
    """Return values as dtype, or raise if that changes one by more than floating-point rounding."""
    if (values := np.asarray(values)).dtype == dtype:
        return values
    check_kinds(name, values.dtype, dtype)
    with np.errstate(all="ignore"):
        stored = (values.real if dtype.kind in "biuf" else values).astype(dtype)
    check_round_trip(name, values, stored, f"dtype={dtype}")
    return stored
