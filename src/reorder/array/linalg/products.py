"""Matrix and tensor products. Each one names its axes and calls contract_arrays."""

import operator
from collections import Counter
from collections.abc import Hashable, Sequence
from string import ascii_letters
from typing import Any

import numpy as np
from numpy.lib.array_utils import normalize_axis_index, normalize_axis_tuple

from reorder.array.core.array import Array
from reorder.array.core.blockwise import Labels
from reorder.array.core.core_axes import apply_to_trailing_axes
from reorder.array.core.creation import asarray
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import Input, convert_input, pack_cached
from reorder.array.core.safety import are_numeric
from reorder.array.elementwise.functions import check_cast, store_output
from reorder.array.linalg.contraction import contract_arrays
from reorder.array.manipulation.shapes import get_diagonal, moveaxis


def _resolve_dtype(values: Sequence[Input], dtype: Any = None, casting: Any = "same_kind") -> np.dtype[Any]:
    result = np.result_type(*(value.dtype for value in values)) if dtype is None else np.dtype(dtype)
    if result.kind not in "biufcO":
        raise TypeError(f"a product of arrays is not defined for dtype={result}")
    for value in values:
        check_cast(value.dtype, result, casting)
    return result


def _contract_cores(
    operation: str, left: Input, right: Input, signature: tuple[str, str, str], out: Any, **options: Any
) -> Array:
    """Contract the trailing axes that signature names. Only the leading axes broadcast."""
    inputs: list[tuple[Input, Labels]] = []
    lengths: dict[str, int] = {}
    loop_ndim = 0
    for index, (value, core) in enumerate(zip((left, right), signature, strict=False)):
        if value.ndim < len(core):
            raise ValueError(f"{operation}: operand {index} has ndim={value.ndim}, but requires {len(core)}")
        for label, length in zip(core, value.shape[-len(core) :], strict=True):
            if lengths.setdefault(label, length) != length:
                raise ValueError(
                    f"{operation}: the core dimensions of shapes {left.shape} and {right.shape} do not match"
                )
        inputs.append((value, [*range(len(core) - value.ndim, 0), *core]))
        loop_ndim = max(loop_ndim, value.ndim - len(core))
    dtype = _resolve_dtype((left, right), **options)
    result = contract_arrays(operation, inputs, [*range(-loop_ndim, 0), *signature[2]], dtype)
    return store_output(result, out, options.get("casting", "same_kind"))


def _conjugate(value: Input) -> Input:
    return value.conj() if value.dtype.kind == "c" else value


@implements(np.matmul, np.linalg.matmul)
def matmul(x1: Any, x2: Any, /, out: Any = None, *, axes: Any = None, **options: Any) -> Array:
    """Return the matrix product, with broadcasting over the leading axes."""
    left, right = convert_input(x1), convert_input(x2)
    if axes is not None:
        raise TypeError("matmul of reorder.Array does not accept axes; use moveaxis on the operands")
    rows, columns = "i" * (left.ndim > 1), "k" * (right.ndim > 1)
    return _contract_cores("matmul", left, right, (rows + "j", "j" + columns, rows + columns), out, **options)


@implements(np.vecdot, np.linalg.vecdot)
def vecdot(x1: Any, x2: Any, /, out: Any = None, *, axis: int = -1, **options: Any) -> Array:
    """Return the dot product of the vectors along axis, with x1 conjugated."""
    left, right = (moveaxis(asarray(value), axis, -1) for value in (x1, x2))
    return _contract_cores("vecdot", _conjugate(left), right, ("j", "j", ""), out, **options)


@implements(np.matvec)
def matvec(x1: Any, x2: Any, /, out: Any = None, **options: Any) -> Array:
    return _contract_cores("matvec", convert_input(x1), convert_input(x2), ("ij", "j", "i"), out, **options)


@implements(np.vecmat)
def vecmat(x1: Any, x2: Any, /, out: Any = None, **options: Any) -> Array:
    left, right = _conjugate(convert_input(x1)), convert_input(x2)
    return _contract_cores("vecmat", left, right, ("j", "jk", "k"), out, **options)


@implements(np.tensordot, np.linalg.tensordot)
def tensordot(a: Any, b: Any, axes: Any = 2) -> Array:
    """Return the sum of products over the given axes of a and b."""
    left, right = convert_input(a), convert_input(b)
    first, second = axes if np.iterable(axes) else (range(-operator.index(axes), 0), range(axes))
    left_axes, right_axes = normalize_axis_tuple(first, left.ndim), normalize_axis_tuple(second, right.ndim)
    if [left.shape[axis] for axis in left_axes] != [right.shape[axis] for axis in right_axes]:
        raise ValueError(f"shapes {left.shape} and {right.shape} are not aligned on axes={axes}")
    summed = dict(zip(right_axes, left_axes, strict=True))
    right_labels = [summed.get(axis, left.ndim + axis) for axis in range(right.ndim)]
    output = [label for label in (*range(left.ndim), *right_labels) if label not in left_axes]
    inputs: list[tuple[Input, Labels]] = [(left, range(left.ndim)), (right, right_labels)]
    return contract_arrays("tensordot", inputs, output, _resolve_dtype((left, right)))


@implements(np.dot)
def dot(a: Any, b: Any, out: Any = None) -> Array:
    left, right = convert_input(a), convert_input(b)
    axes = (-1, max(0, right.ndim - 2)) if left.ndim and right.ndim else 0
    return store_output(tensordot(left, right, axes), out, "no")


@implements(np.inner)
def inner(a: Any, b: Any, /) -> Array:
    left, right = convert_input(a), convert_input(b)
    return tensordot(left, right, (-1, -1) if left.ndim and right.ndim else 0)


@implements(np.vdot)
def vdot(a: Any, b: Any, /) -> Array:
    left, right = _conjugate(convert_input(a)), convert_input(b)
    if left.shape != right.shape:
        left, right = left.reshape(-1), right.reshape(-1)
    return tensordot(left, right, left.ndim)


@implements(np.outer)
def outer(a: Any, b: Any, out: Any = None) -> Array:
    return store_output(asarray(a).reshape(-1, 1) * convert_input(b).reshape(1, -1), out, broadcasts=True)


@implements(np.kron)
def kron(a: Any, b: Any) -> Array:
    left, right = convert_input(a), convert_input(b)
    ndim = max(left.ndim, right.ndim)
    left, right = (value.reshape((1,) * (ndim - value.ndim) + value.shape) for value in (left, right))
    inputs: list[tuple[Input, Labels]] = [(left, range(0, 2 * ndim, 2)), (right, range(1, 2 * ndim, 2))]
    product = contract_arrays("kron", inputs, range(2 * ndim), _resolve_dtype((left, right)))
    return product.reshape(tuple(map(operator.mul, left.shape, right.shape)))


@implements(np.trace)
def trace(
    a: Array, offset: int = 0, axis1: int = 0, axis2: int = 1, dtype: Any = None, out: Any = None
) -> Array:
    return get_diagonal(a, offset, axis1, axis2).sum(axis=-1, dtype=dtype, out=out)  # type: ignore[no-any-return]


@implements(np.cross)
def cross(
    a: Any, b: Any, axisa: int = -1, axisb: int = -1, axisc: int = -1, axis: int | None = None
) -> Array:
    if axis is not None:
        axisa = axisb = axisc = axis
    left, right = moveaxis(asarray(a), axisa, -1), moveaxis(asarray(b), axisb, -1)
    if (left.shape[-1], right.shape[-1]) != (3, 3):
        raise ValueError(f"cross requires vectors of length 3, not {left.shape[-1]} and {right.shape[-1]}")
    dtype = np.cross(np.empty((0, 3), left.dtype), np.empty((0, 3), right.dtype)).dtype
    (result,) = apply_to_trailing_axes(
        "cross",
        pack_cached(np.cross),
        [(left, 1), (right, 1)],
        [((3,), dtype)],
        fallible=not are_numeric([dtype]),
    )
    return moveaxis(result, -1, normalize_axis_index(axisc, result.ndim))


def _format_sublist(sublist: Sequence[Any]) -> str:
    letters = sorted(ascii_letters)
    if any(label is not Ellipsis and not 0 <= label < len(letters) for label in sublist):
        raise ValueError(f"a subscript of sublist={sublist} is not in the range [0, {len(letters)})")
    return "".join("..." if label is Ellipsis else letters[label] for label in sublist)


def _expand_term(term: str, ellipsis_ndim: int) -> list[Hashable]:
    """Label the axes that an ellipsis covers with negative integers, so that they align on the right."""
    before, ellipsis, after = term.partition("...")
    if not set(before + after) <= set(ascii_letters):
        raise ValueError(f"invalid subscript in einsum term {term!r}; subscripts must be letters")
    return [*before, *range(-ellipsis_ndim if ellipsis else 0, 0), *after]


def _parse_subscripts(subscripts: str, values: Sequence[Input]) -> tuple[list[tuple[Input, Labels]], Labels]:
    sources, arrow, target = subscripts.replace(" ", "").partition("->")
    terms = sources.split(",")
    if len(terms) != len(values):
        raise ValueError(f"subscripts={subscripts!r} has {len(terms)} terms for {len(values)} operands")
    inputs: list[tuple[Input, Labels]] = []
    ellipsis_ndim = 0
    for term, value in zip(terms, values, strict=True):
        extra_ndim = value.ndim - len(term.replace("...", ""))
        labels = _expand_term(term, extra_ndim)
        if len(labels) != value.ndim:
            raise ValueError(f"einsum term {term!r} does not match an operand of shape={value.shape}")
        if len(set(zip(labels, value.shape, strict=True))) != len(set(labels)):
            raise ValueError(f"the repeated subscripts of {term!r} have different lengths in {value.shape}")
        inputs.append((value, labels))
        ellipsis_ndim = max(ellipsis_ndim, extra_ndim)
    counts = Counter(letter for letter in sources if letter in ascii_letters)
    if not arrow:
        target = "..." + "".join(sorted(letter for letter, count in counts.items() if count == 1))
    letters = target.replace("...", "")
    output = _expand_term(target, ellipsis_ndim)
    if len(set(letters)) < len(letters) or not set(letters) <= set(counts):
        raise ValueError(f"the output subscripts {target!r} must be distinct and appear in an input")
    if ellipsis_ndim and "..." not in target:
        raise ValueError(f"the output subscripts {target!r} lack an ellipsis for the broadcast axes")
    return inputs, output


@implements(np.einsum)
def einsum(
    *operands: Any,
    out: Any = None,
    dtype: Any = None,
    order: str = "K",
    casting: Any = "safe",
    optimize: Any = False,
) -> Array:
    """Evaluate an Einstein summation. The result is never a view, and the order is always optimized."""
    if isinstance(operands[0], str):
        subscripts, arrays = operands[0], operands[1:]
    else:
        subscripts, arrays = ",".join(map(_format_sublist, operands[1::2])), operands[:-1:2]
        if len(operands) % 2:
            subscripts += "->" + _format_sublist(operands[-1])
    values = list(map(convert_input, arrays))
    inputs, output = _parse_subscripts(subscripts, values)
    if dtype is None and out is not None:
        dtype = np.result_type(out.dtype, *(value.dtype for value in values))
    result = contract_arrays("einsum", inputs, output, _resolve_dtype(values, dtype, casting))
    return store_output(result, out, casting)
