"""NumPy functions that are elementwise but are not ufuncs: comparisons, choices and special functions."""

import operator
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.blockwise import apply_blockwise
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import convert_input, pack_cached
from reorder.array.elementwise.functions import (
    apply_elementwise,
    apply_numpy_elementwise,
    convert_operand,
    make_probe,
    store_output,
)
from reorder.primitives.payload import pack_object


def _apply_unary(function: Callable[..., Any], x: Array, out: Any = None) -> Array:
    return apply_numpy_elementwise(function, x, out=out)


for _function in (np.isposinf, np.isneginf, np.isreal, np.iscomplex, np.fix, np.sinc, np.i0):
    implements(_function)(partial(_apply_unary, _function))


@implements(np.angle)
def compute_angle(z: Array, deg: bool = False) -> Array:
    return apply_numpy_elementwise(np.angle, z, deg=deg)


def _replace_non_finite(values: NDArray[Any], nan: Any, posinf: Any, neginf: Any) -> Any:
    return np.nan_to_num(values, True, nan, posinf, neginf)


@implements(np.nan_to_num)
def nan_to_num(x: Array, copy: bool = True, nan: Any = 0.0, posinf: Any = None, neginf: Any = None) -> Array:
    if any(np.ndim(value) for value in (nan, posinf, neginf)):
        raise TypeError("nan, posinf and neginf must be scalars for reorder.Array; use np.where for arrays")
    options = {"nan": nan, "posinf": posinf, "neginf": neginf}
    scalars = {name: value.item() if isinstance(value, Array) else value for name, value in options.items()}
    return apply_numpy_elementwise(_replace_non_finite, x, out=None if copy else x, **scalars)


@implements(np.isclose)
def isclose(a: Any, b: Any, rtol: Any = 1e-05, atol: Any = 1e-08, equal_nan: bool = False) -> Array:
    return apply_numpy_elementwise(np.isclose, a, b, rtol, atol, equal_nan=equal_nan)


@implements(np.allclose)
def allclose(*arguments: Any, **options: Any) -> bool:
    return bool(isclose(*arguments, **options).all())


def _equals_or_both_nan(first: NDArray[Any], second: NDArray[Any]) -> Any:
    return (first == second) | ((first != first) & (second != second))


@implements(np.array_equal)
def array_equal(a1: Any, a2: Any, equal_nan: bool = False) -> bool:
    first, second = convert_input(a1), convert_input(a2)
    function = _equals_or_both_nan if equal_nan else operator.eq
    return first.shape == second.shape and bool(apply_numpy_elementwise(function, first, second).all())


@implements(np.array_equiv)
def array_equiv(a1: Any, a2: Any) -> bool:
    first, second = convert_input(a1), convert_input(a2)
    lengths = zip(first.shape[::-1], second.shape[::-1], strict=False)
    return all(1 in pair or pair[0] == pair[1] for pair in lengths) and bool((first == second).all())


def _select_choices(*operands: Any) -> Any:
    count = len(operands) // 2
    return np.select(operands[:count], operands[count:-1], operands[-1])


@implements(np.select)
def select(condlist: Sequence[Any], choicelist: Sequence[Any], default: Any = 0) -> Array:
    if len(condlist) != len(choicelist):
        raise ValueError(f"condlist has {len(condlist)} entries, but choicelist has {len(choicelist)}")
    return apply_numpy_elementwise(_select_choices, *condlist, *choicelist, default)


@implements(np.piecewise)
def apply_piecewise(x: Any, condlist: Any, funclist: Sequence[Any], *args: Any, **kwargs: Any) -> Array:
    """The functions must be elementwise, because each task calls them on the selected elements of a tile."""
    array = asarray(x)
    is_single = np.isscalar(condlist) or (array.ndim and not np.ndim(condlist[0]))
    conditions = [asarray(item).astype(bool, copy=False) for item in ([condlist] if is_single else condlist)]
    if len(funclist) - len(conditions) not in (0, 1):
        raise ValueError(
            f"with {len(conditions)} conditions, funclist needs as many entries or one more, "
            f"but has {len(funclist)}"
        )

    def apply_functions(values: NDArray[Any], *masks: NDArray[Any]) -> Any:
        return np.piecewise(values, list(masks), funclist, *args, **kwargs)

    labels = range(array.ndim)
    inputs = [
        (value, labels) for value in (array, *[np.broadcast_to(item, array.shape) for item in conditions])
    ]
    kernel = pack_object(apply_functions)
    return apply_blockwise("piecewise", kernel, inputs, [(labels, array.dtype)], per_tile=True)[0]


def _choose_elements(indices: NDArray[Any], *choices: Any, mode: Any) -> Any:
    return np.choose(indices, choices, mode=mode)


@implements(np.choose)
def choose(a: Any, choices: Any, out: Any = None, mode: str = "raise") -> Array:
    operands = [convert_input(a), *map(convert_operand, choices)]
    dtype = _choose_elements(*map(make_probe, operands), mode=mode).dtype
    return store_output(
        apply_elementwise("choose", pack_cached(_choose_elements, mode=mode), operands, dtype), out
    )
