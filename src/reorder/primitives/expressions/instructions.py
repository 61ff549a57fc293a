"""Runs the straight-line program of a formula in cache-sized strips.

A formula is evaluated again by every consumer, on regions of any shape and operands of any strides, and must
give the same bits each time. NumPy selects among loops of different rounding by stride and by length, so a
function that is not exactly rounded always receives contiguous arrays of at least two elements.
"""

from collections.abc import Sequence
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from reorder.primitives.expressions.blending import select_values
from reorder.primitives.expressions.warning_sites import ConditionLog, WarningSite
from reorder.primitives.payload import Payload
from reorder.primitives.strips import CACHE_STRIP_ELEMENTS, iterate_strips
from reorder.protocol.version import decode_dtype

ErrorState = tuple[Any, Any, Any, Any]
"""NumPy's modes for divide, over, under and invalid."""

_SIGN_AMBIGUOUS_FUNCTIONS = frozenset([np.add, np.multiply, np.square, np.fmax, np.fmin])


class Instruction(Struct, frozen=True, array_like=True, gc=False):
    """One elementwise function call, whose result is cast to dtype."""

    function: Payload
    arguments: tuple[int, ...]
    """An index i >= 0 is the result of instruction i, and i < 0 is operand ~i."""
    dtype_code: str
    is_exact: bool
    """Every loop of function gives the same bits."""
    warning_mask: int
    """Bit k is set if condition k of CONDITION_NAMES is reported."""
    filename: str
    lineno: int


def run_instructions(instructions: Sequence[Instruction], operands: Sequence[Any], out: NDArray[Any]) -> None:
    """Write the last result to out. operands are Python scalars, or arrays that broadcast against out."""
    functions = [instruction.function.load() for instruction in instructions]
    functions = [select_values if function is np.where else function for function in functions]
    sites = [WarningSite(item.warning_mask, item.filename, item.lineno) for item in instructions]
    last_uses = {argument: index for index, item in enumerate(instructions) for argument in item.arguments}
    operands = [np.broadcast_to(value, out.shape) if np.ndim(value) else value for value in operands]
    log = ConditionLog()
    with np.errstate(all="log", call=log):
        for strip in iterate_strips(out.shape, CACHE_STRIP_ELEMENTS):
            target = out[key := strip or ...]
            values = {~index: value[key] if np.ndim(value) else value for index, value in enumerate(operands)}
            for index, (instruction, function) in enumerate(zip(instructions, functions, strict=True)):
                log.site = sites[index]
                arguments = [values[argument] for argument in instruction.arguments]
                for argument in instruction.arguments:
                    if last_uses[argument] == index:
                        values.pop(argument, None)
                if index == len(instructions) - 1 and instruction.is_exact and type(function) is np.ufunc:
                    function(*arguments, out=target, casting="unsafe")
                    _normalize_signs(function, arguments, target)
                    break
                result = (
                    function(*arguments) if instruction.is_exact else _call_contiguous(function, arguments)
                )
                values[index] = np.asarray(result).astype(decode_dtype(instruction.dtype_code), copy=False)
                _normalize_signs(function, arguments, values[index])
            else:
                target[...] = values[len(instructions) - 1]
    log.show_warnings()


def _normalize_signs(function: Any, arguments: list[Any], result: NDArray[Any]) -> None:
    """Of two NaN or two zeros, NumPy's vector loop and its scalar remainder return different ones."""
    if type(function) is not np.ufunc or function not in _SIGN_AMBIGUOUS_FUNCTIONS:
        return
    if result.dtype.kind == "c":
        for part in (result.real, result.imag):
            np.copyto(part, np.nan, where=np.isnan(part))
    elif result.dtype.kind != "f" or function is np.square:
        return
    elif function in (np.fmax, np.fmin):
        first, second = arguments
        np.copyto(result, first, "unsafe", ((first == 0) & (second == 0)) | np.isnan(result))
    elif all(value != value for value in arguments if not np.ndim(value)):
        first, second = arguments
        if (
            np.any(is_nan := first != first)
            and not _has_same_bits(first, result, is_nan)
            and np.any(second != second)
        ):
            first = np.broadcast_to(first, result.shape)
            result[...] = select_values(np.isnan(first), first, result)


def _has_same_bits(first: Any, result: NDArray[Any], mask: Any) -> bool:
    """Return True only if first equals result wherever mask is set, as after NumPy's vector loop."""
    if getattr(first, "dtype", None) != result.dtype or result.itemsize > 8:
        return False
    return not ((first.view(code := f"u{result.itemsize}") != result.view(code)) & mask).any()


def _call_contiguous(function: Any, arguments: list[Any]) -> Any:
    shape = max(map(np.shape, arguments), key=len)
    if not shape:
        return function(*arguments)
    vectors = [np.ravel(value) if np.ndim(value) else value for value in arguments]
    if max(shape) > 1:
        return function(*vectors).reshape(shape)
    return function(*[value.repeat(2) if np.ndim(value) else value for value in vectors])[:1].reshape(shape)
