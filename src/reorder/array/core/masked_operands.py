"""Runs an operation in the client if NumPy would carry the mask of an operand into its result."""

from collections.abc import Callable, Mapping, Sequence
from typing import Any

import numpy as np

MASK_PRESERVING_FUNCTIONS = frozenset(
    [np.allclose, np.average, np.clip, np.isclose, np.kron, np.polyval, np.trapezoid]
)
"""Besides the ufuncs. Other functions, such as np.where and np.concatenate, drop a mask in NumPy too."""
_DIVISIONS = frozenset([np.divide, np.floor_divide, np.fmod, np.remainder])


def has_masked_elements(value: Any) -> bool:
    return isinstance(value, np.ma.MaskedArray) and bool(np.count_nonzero(np.ma.getmask(value)))


def masks_zero_divisor(ufunc: np.ufunc, inputs: Sequence[Any]) -> bool:
    """With a masked array as an operand, NumPy masks a division by zero, even if no element is masked."""
    is_masked_division = ufunc in _DIVISIONS and any(isinstance(item, np.ma.MaskedArray) for item in inputs)
    return is_masked_division and len(inputs) == 2 and bool(np.any(np.equal(inputs[1], 0)))


def needs_masked_result(args: Sequence[Any], kwargs: Mapping[str, Any]) -> bool:
    """NumPy drops the mask if out is a plain array."""
    return any(map(has_masked_elements, (*args, *kwargs.values()))) and kwargs.get("out") is None


def call_with_gathered_operands(
    function: Callable[..., Any], array_type: type[Any], args: Sequence[Any], kwargs: Mapping[str, Any]
) -> Any:
    """Return NumPy's own result for the values of the arguments of array_type, which cannot hold a mask."""

    def gather_operand(value: Any) -> Any:
        if not isinstance(value, array_type):
            return value
        if value.nbytes > value.session.max_gather_bytes:
            raise MemoryError(
                f"an operand has masked elements, or is masked in a division by zero, so the result is a "
                f"masked array in the client, but the "
                f"Array of nbytes={value.nbytes} exceeds max_gather_bytes={value.session.max_gather_bytes}; "
                "pass operand.filled(np.nan) and reduce with np.nanmean or np.nansum"
            )
        return value.compute()

    return function(
        *map(gather_operand, args), **{name: gather_operand(value) for name, value in kwargs.items()}
    )
