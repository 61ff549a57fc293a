"""apply_gufunc: a user's generalized ufunc applied to each tile of its loop axes."""

import re
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.blockwise import choose_loop_tiles, get_label_sizes
from reorder.array.core.dispatch import implements
from reorder.array.core.lowering import Tiled, convert_input
from reorder.array.manipulation.shapes import moveaxis
from reorder.array.mapping.user_launch import UserCall, launch_user_function
from reorder.primitives.kernel_results import cast_result
from reorder.primitives.masks import convert_unmasked
from reorder.primitives.stage import AxisMap, Operand, make_identity_axes
from reorder.primitives.tiling import make_single_tile

_ARGUMENTS = r"\((?:\w+(?:,\w+)*,?)?\)(?:,\((?:\w+(?:,\w+)*,?)?\))*"


def _parse_signature(signature: str) -> tuple[list[list[str]], list[list[str]]]:
    text = re.sub(r"\s", "", signature)
    if not re.fullmatch(f"(?:{_ARGUMENTS})?->{_ARGUMENTS}", text):
        raise ValueError(f"signature={signature!r} is not a valid gufunc signature")
    inputs, outputs = (
        [re.findall(r"\w+", group) for group in re.findall(r"\(.*?\)", side)] for side in text.split("->")
    )
    return inputs, outputs


def _resolve_core_axes(
    inputs: Sequence[Sequence[str]], outputs: Sequence[Sequence[str]], axes: Any, axis: Any, keepdims: bool
) -> list[Sequence[int]]:
    """Return the positions of the core axes of each input and each output."""
    if axes is not None and axis is not None:
        raise ValueError("only one of axis and axes can be given")
    if keepdims and (any(outputs) or len(set(map(len, inputs))) > 1):
        raise ValueError("keepdims needs inputs with equally many core axes, and outputs with none")
    cores = [*inputs, *([inputs[0]] * len(outputs) if keepdims else outputs)]
    if axis is not None:
        if len({name for core in cores for name in core}) != 1 or max(map(len, cores)) > 1:
            raise ValueError("axis needs a signature with a single core dimension")
        return [[axis] * len(core) for core in cores]
    if axes is None:
        return [range(-len(core), 0) for core in cores]
    positions: list[Sequence[int]] = [list(entry) if np.iterable(entry) else [entry] for entry in axes]
    if len(positions) == len(inputs) and not any(outputs):
        positions += [positions[0] if keepdims else ()] * len(outputs)
    if list(map(len, positions)) != list(map(len, cores)):
        raise ValueError(f"axes={axes} must list the core axes of each input and output")
    return positions


def apply_gufunc(
    func: Callable[..., Any],
    signature: str,
    *args: Any,
    axes: Any = None,
    axis: int | None = None,
    keepdims: bool = False,
    output_dtypes: Any = None,
    output_sizes: Mapping[str, int] | None = None,
    vectorize: bool | None = None,
    allow_rechunk: bool = False,
    meta: Any = None,
    side_effects: bool = False,
    **kwargs: Any,
) -> Any:
    """Call func on each tile of the loop axes of args, with the core axes whole and last.

    The arguments mean what they do in dask.array.apply_gufunc. Returns an Array, or a tuple of them.
    """
    input_cores, output_cores = _parse_signature(signature)
    if len(args) != len(input_cores):
        raise ValueError(f"signature={signature!r} needs {len(input_cores)} arguments, not {len(args)}")
    positions = _resolve_core_axes(input_cores, output_cores, axes, axis, keepdims)
    sizes = dict(output_sizes or {})
    inputs: list[tuple[Any, Sequence[Any]]] = []
    whole_axis_count = 0
    for argument, core, core_axes in zip(args, input_cores, positions, strict=False):
        value: Any = convert_input(argument)
        if value.ndim < len(core):
            raise ValueError(f"an input of shape={value.shape} has too few axes for signature={signature!r}")
        if isinstance(argument, tuple | list) and not (vectorize or isinstance(value, Array)):
            # It can be a set of parameters or an operand. Both work if each task receives all of it.
            whole_axis_count = max(whole_axis_count, value.ndim - len(core))
        value = np.moveaxis(value, core_axes, range(-len(core), 0))
        for index, name in enumerate(core, -len(core)):
            if sizes.setdefault(name, value.shape[index]) != value.shape[index]:
                raise ValueError(
                    f"core dimension {name!r} has the lengths {sizes[name]} and {value.shape[index]}"
                )
            if isinstance(value, Array) and value.numblocks[index] > 1 and not allow_rechunk:
                raise ValueError(
                    f"core dimension {name!r} consists of {value.numblocks[index]} chunks; rechunk it, "
                    "or pass allow_rechunk=True"
                )
        inputs.append((value, [*range(len(core) - value.ndim, 0), *core]))
    if missing := sorted(
        {name for core in output_cores for name in core if not name.isdigit()} - sizes.keys()
    ):
        raise ValueError(f"output_sizes must give the length of the core dimensions {missing}")

    lengths = get_label_sizes(inputs)
    loop_labels = sorted(label for label in lengths if isinstance(label, int))
    loop_axes = make_identity_axes(len(loop_labels))
    loop_shape = tuple(lengths[label] for label in loop_labels)
    outputs = [
        (
            (*loop_shape, *(sizes[name] if name in sizes else int(name) for name in core)),
            (*loop_axes, *[None] * len(core)),
        )
        for core in output_cores
    ]

    def make_operands(values: Sequence[Tiled]) -> list[Operand]:
        return [
            Operand(
                value.expression,
                tuple(
                    AxisMap(len(loop_labels) + label)
                    if isinstance(label, int) and length == lengths[label]
                    else None
                    for label, length in zip(labels, value.shape, strict=True)
                ),
            )
            for value, (_, labels) in zip(values, inputs, strict=True)
        ]

    dtypes = _resolve_dtypes(output_dtypes, meta, len(outputs))
    kernel = partial(func, **kwargs) if kwargs else func
    if vectorize:
        kernel = partial(_call_vectorized, kernel, signature, dtypes)
    elif objects := [
        index
        for index, (argument, (value, _)) in enumerate(zip(args, inputs, strict=True))
        if value.dtype.hasobject and not value.ndim and not isinstance(argument, Array | np.ndarray)
    ]:
        kernel = partial(_call_with_objects, kernel, objects)
    split_count = len(loop_labels) - whole_axis_count
    tiles = (
        *choose_loop_tiles(inputs, loop_labels[:split_count]),
        *make_single_tile(loop_shape[split_count:]),
    )
    call = UserCall(
        "apply_gufunc",
        kernel,
        False,
        side_effects,
        [value for value, _ in inputs],
        make_operands,
        tiles,
        outputs,
    )
    results: list[Any] = []
    for result, core_axes in zip(launch_user_function(call, dtypes), positions[len(args) :], strict=True):
        result = result[(..., *[None] * len(core_axes))] if keepdims else result
        results.append(moveaxis(result, range(-len(core_axes), 0), core_axes))
    return tuple(results) if len(results) > 1 else results[0]


def _resolve_dtypes(output_dtypes: Any, meta: Any, output_count: int) -> list[np.dtype[Any]] | None:
    if output_dtypes is None and meta is not None:
        output_dtypes = [item.dtype for item in (meta if isinstance(meta, tuple) else [meta])]
    if output_dtypes is None:
        return None
    dtypes = output_dtypes if isinstance(output_dtypes, tuple | list) else [output_dtypes]
    if len(dtypes) != output_count:
        raise ValueError(
            f"output_dtypes={output_dtypes} must have one entry for each of the {output_count} outputs"
        )
    return list(map(np.dtype, dtypes))


def _call_with_objects(function: Callable[..., Any], indices: Sequence[int], *tiles: Any) -> Any:
    """Pass the arguments at indices, such as None, as they were given, and not as 0-dimensional arrays."""
    return function(*[tile[()] if index in indices else tile for index, tile in enumerate(tiles)])


def call_with_scalars(function: Callable[..., Any], indices: Sequence[int], *values: Any) -> Any:
    """Pass the NumPy scalars and 0-dimensional arrays at indices as Python scalars."""
    return function(
        *[
            value.item()
            if index in indices and isinstance(value, np.ndarray | np.generic) and not value.ndim
            else value
            for index, value in enumerate(values)
        ]
    )


def _call_vectorized(function: Callable[..., Any], signature: str, dtypes: Any, *tiles: Any) -> Any:
    # np.vectorize would cast every result unchecked, to dtypes or to the dtype of the first in the tile.
    columns: list[list[Any]] = [[] for _ in _parse_signature(signature)[1]]
    dtypes = dtypes or [None] * len(columns)

    def record_results(*values: Any) -> Any:
        results = function(*values)
        for column, dtype, result in zip(
            columns, dtypes, results if len(columns) > 1 else [results], strict=True
        ):
            result = np.nan if result is np.ma.masked and (dtype is None or dtype.kind in "fc") else result
            if dtype is None or not dtype.itemsize:
                column.append(np.array(convert_unmasked(result))[()])
            elif not dtype.hasobject:
                column.append(np.array(cast_result(result, dtype)))
        return results

    outputs = np.vectorize(record_results, otypes=[object] * len(columns), signature=signature)(*tiles)
    arrays = [
        np.array(output if dtype is not None and dtype.hasobject else column, dtype).reshape(output.shape)
        for column, dtype, output in zip(
            columns, dtypes, outputs if len(columns) > 1 else [outputs], strict=True
        )
    ]
    return tuple(arrays) if len(arrays) > 1 else arrays[0]


@implements("ufunc.gufunc")
def _call_gufunc(ufunc: np.ufunc, *inputs: Any, **options: Any) -> Any:
    if "out" in options:
        raise TypeError(
            f"{ufunc.__name__} does not support out= for reorder.Array; assign its result instead"
        )
    return apply_gufunc(ufunc, str(ufunc.signature), *inputs, allow_rechunk=True, **options)
