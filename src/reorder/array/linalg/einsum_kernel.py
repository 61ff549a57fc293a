"""Evaluates one block of a contraction: with BLAS where that is faster, and with bounded rounding errors."""

from collections.abc import Sequence
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.blockwise import get_label_sizes

Subscripts = tuple[int, ...]
"""One label per axis, in the range that np.einsum accepts in its sublist form."""

MIN_BLAS_MULTIPLICATIONS = 1 << 15

MAX_SEQUENTIAL_TERMS = 4096
"""A longer single-precision sum is divided into runs, whose results are added in double precision."""

MIN_RUN_TERMS, MAX_RUN_TERMS = 32, 256

MAX_COPIED_ELEMENTS = 1 << 20
"""Per operand, in one call that only reports floating-point conditions."""


def evaluate_einsum(
    subscripts: Sequence[Subscripts], output: Subscripts, dtype: np.dtype[Any], *blocks: NDArray[Any]
) -> NDArray[Any]:
    sizes: dict[Any, int] = get_label_sizes(list(zip(blocks, subscripts, strict=True)))
    rows, columns, depth, batch = _count_matrix_sizes(subscripts, output, sizes)
    is_matrix_product = min(rows, columns) > 1
    optimize = len(blocks) > 1 and prod(sizes.values()) >= MIN_BLAS_MULTIPLICATIONS
    if len(blocks) == 2:
        # np.einsum with optimize=True copies the operands into matrices.
        is_plain = is_matrix_product or (batch == 1 and blocks[0].dtype == blocks[1].dtype == dtype)
        optimize &= is_plain and dtype.char in "fdFD" and depth > 1 and rows * columns * depth >= 64
    term_count = prod(length for label, length in sizes.items() if label not in output)
    # The matrix products of BLAS already add in panels.
    if dtype.char in "fF" and term_count > MAX_SEQUENTIAL_TERMS and not (optimize and is_matrix_product):
        result, optimize = _sum_in_runs(subscripts, output, dtype, blocks, sizes).astype(dtype), False
    else:
        result = _call_einsum(subscripts, output, dtype, blocks, optimize)
    if not optimize and len(blocks) > 1 and dtype.kind in "fc" and _may_have_condition(result):
        _report_conditions(subscripts, output, dtype, blocks)
    return result


def _report_conditions(
    subscripts: Sequence[Subscripts], output: Subscripts, dtype: np.dtype[Any], blocks: Sequence[NDArray[Any]]
) -> None:
    """Repeat the contraction with optimize=True, whose ufuncs report floating-point conditions.

    That form copies blocks, which may be sliding window views, so it runs on slices of the output.
    """
    inputs = list(zip(blocks, subscripts, strict=True))
    largest, largest_labels = max(inputs, key=lambda item: item[0].size)
    axes = [axis for axis in zip(largest.shape, largest_labels, strict=True) if axis[1] in output]
    length, label = max(axes, default=(1, 0))
    if largest.size <= MAX_COPIED_ELEMENTS or length == 1:
        _call_einsum(subscripts, output, dtype, blocks, optimize=True)
        return
    for start, stop in ((0, length // 2), (length // 2, length)):
        parts = [_split_label(*item, label, slice(start, stop), (stop - start,)) for item in inputs]
        _report_conditions(subscripts, output, dtype, parts)


def _may_have_condition(result: NDArray[Any]) -> bool:
    modes = np.geterr()
    is_suspect = np.isinf(result) if modes["invalid"] == "ignore" else ~np.isfinite(result)
    return modes["under"] != "ignore" or bool(is_suspect.any())


def _count_matrix_sizes(
    subscripts: Sequence[Subscripts], output: Subscripts, sizes: dict[int, int]
) -> list[int]:
    """Return the rows, columns, depth and batch size of the product of the first and the other operands."""
    left, right, kept = set(subscripts[0]), set().union(*subscripts[1:]), set(output)
    groups = (kept - right, kept - left, (left & right) - kept, left & right & kept)
    return [prod(sizes[label] for label in labels) for labels in groups]


def _sum_in_runs(
    subscripts: Sequence[Subscripts],
    output: Subscripts,
    dtype: np.dtype[Any],
    blocks: Sequence[NDArray[Any]],
    sizes: dict[int, int],
) -> NDArray[Any]:
    """Sum the innermost labels in dtype, up to MAX_RUN_TERMS at a time, and the rest in double precision."""
    by_size = sorted(zip(blocks, subscripts, strict=True), key=lambda item: item[0].size)
    outer = [
        label
        for label in dict.fromkeys(label for _, labels in by_size for label in labels)
        if label not in output
    ]
    outer.sort(key=lambda label: by_size[-1][1].index(label) if label in by_size[-1][1] else -1)
    run_terms = 1
    while run_terms * sizes[outer[-1]] <= MAX_RUN_TERMS:
        run_terms *= sizes[outer.pop()]
    wide_dtype = np.promote_types(dtype, np.float64)

    def sum_runs(subscripts: Sequence[Subscripts], blocks: Sequence[NDArray[Any]]) -> Any:
        runs = _call_einsum(subscripts, (*outer, *output), dtype, blocks, optimize=False)
        return runs.sum(tuple(range(len(outer))), wide_dtype)

    if run_terms >= MIN_RUN_TERMS:
        return np.asarray(sum_runs(subscripts, blocks))
    # Split the next label into (run, position in the run), and treat the remainder as one shorter run.
    label, position_label, step = outer[-1], max(sizes) + 1, MAX_RUN_TERMS // run_terms
    length, total = sizes[label], np.zeros((), wide_dtype)
    split_subscripts = [
        tuple(new for old in labels for new in ((old, position_label) if old == label else (old,)))
        for labels in subscripts
    ]
    for start, stop in ((0, length - length % step), (length - length % step, length)):
        if start < stop:
            run_shape = (-(-(stop - start) // step), min(step, stop - start))
            parts = [
                _split_label(*item, label, slice(start, stop), run_shape)
                for item in zip(blocks, subscripts, strict=True)
            ]
            total = total + sum_runs(split_subscripts, parts)
    return np.asarray(total)


def _split_label(
    block: NDArray[Any], labels: Subscripts, label: int, span: slice, run_shape: tuple[int, ...]
) -> NDArray[Any]:
    key, shape = [], []
    for other, length in zip(labels, block.shape, strict=True):
        key.append(span if other == label and length > 1 else slice(None))
        shape += [length] if other != label else list(run_shape) if length > 1 else [1, 1]
    return block[tuple(key)].reshape(shape)


def _call_einsum(
    subscripts: Sequence[Subscripts],
    output: Subscripts,
    dtype: np.dtype[Any],
    blocks: Sequence[NDArray[Any]],
    optimize: bool,
) -> NDArray[Any]:
    if optimize:
        blocks = [block.astype(dtype, copy=False) for block in blocks]
    arguments = [item for pair in zip(blocks, subscripts, strict=True) for item in pair]
    options: dict[str, Any] = {"optimize": True} if optimize else {"dtype": dtype, "casting": "unsafe"}
    return np.asarray(np.einsum(*arguments, output, **options))
