"""Lowers a kernel over labelled axes, as in einsum notation, to one stage."""

from collections.abc import Collection, Hashable, Mapping, Sequence
from functools import partial
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.array.core.file_stages import StagePlan, launch_stage
from reorder.array.core.lazy_results import defer_kernel, make_unit_tiles, should_defer_result
from reorder.array.core.lowering import (
    Input,
    Tiled,
    convert_input,
    create_array,
    find_session,
    load_input,
    make_literal,
)
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.reading import check_gather_size
from reorder.array.core.strip_kernels import wrap_in_strips
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.execution import PROGRESS_BYTES, PartReader, run_block
from reorder.primitives.expressions import Stored
from reorder.primitives.payload import Payload
from reorder.primitives.stage import AxisMap, Loop, Operand, Output, Stage
from reorder.primitives.tiling import count_tiles, make_single_tile, subdivide_tiles
from reorder.protocol.grid import Chunks, Grid, get_chunk_counts, get_grid_shape
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Placement, Version, encode_dtype

Labels = Sequence[Hashable]
"""One label per axis: a string of letters, or any sequence of hashable values."""


def get_label_sizes(inputs: Sequence[tuple[Tiled | Input, Labels]]) -> dict[Hashable, int]:
    """Return the length of each label. Length 1 broadcasts."""
    sizes: dict[Hashable, int] = {}
    for value, labels in inputs:
        for label, length in zip(labels, value.shape, strict=True):
            if sizes.get(label, 1) == 1:
                sizes[label] = length
            elif length not in (1, sizes[label]):
                shapes = " ".join(str(value.shape) for value, _ in inputs)
                raise ValueError(f"operands could not be broadcast together with shapes {shapes}")
    return sizes


def choose_loop_tiles(inputs: Sequence[tuple[Tiled | Input, Labels]], loop_labels: Labels) -> Grid:
    """Tile each loop axis like the largest operand that spans it.

    If that operand is split along axes that the kernel sees whole, the loop is split more finely instead, so
    that a tile keeps about its size.
    """
    sizes = get_label_sizes(inputs)
    tiled = [(value, labels) for value, labels in inputs if not isinstance(value, np.ndarray)]
    tiled.sort(key=lambda item: -prod(item[0].shape))
    chosen: dict[Hashable, Chunks] = {}
    for value, labels in tiled:
        for label, length, chunks in zip(labels, value.shape, value.tiles, strict=True):
            if length == sizes[label]:
                chosen.setdefault(label, chunks)
    tiles = tuple(chosen.get(label) or ((sizes[label], 1),) for label in loop_labels)
    if not tiled:
        return tiles
    largest, labels = tiled[0]
    merged = tuple(
        chunks for label, chunks in zip(labels, largest.tiles, strict=True) if label not in loop_labels
    )
    # Tiles that differ only along an axis that largest lacks would each read the same part of it.
    spanned = {label for label, length in zip(labels, largest.shape, strict=True) if length > 1}
    axes = [axis for axis, label in enumerate(loop_labels) if label in spanned] or range(len(tiles))
    parts = dict(
        zip(axes, subdivide_tiles(tuple([tiles[axis] for axis in axes]), count_tiles(merged)), strict=True)
    )
    return tuple([parts.get(axis, chunks) for axis, chunks in enumerate(tiles)])


def make_operands(inputs: Sequence[tuple[Tiled, Labels]], loop_labels: Labels) -> list[Operand]:
    sizes = get_label_sizes(inputs)
    maps = {label: AxisMap(axis) for axis, label in enumerate(loop_labels)}
    return [
        Operand(
            value.expression,
            tuple(
                maps.get(label) if length == sizes[label] else None
                for label, length in zip(labels, value.shape, strict=True)
            ),
        )
        for value, labels in inputs
    ]


def _plan_blockwise(
    inputs: Sequence[tuple[Tiled, Labels]],
    outputs: Sequence[tuple[Labels, np.dtype[Any]]],
    whole: Collection[Hashable],
    sizes: Mapping[Any, int] | None,
    tiles: Grid | None,
) -> StagePlan:
    lengths = get_label_sizes(inputs)
    loop_labels = [label for label in outputs[0][0] if label in lengths and label not in whole]
    if tiles is None:
        tiles = choose_loop_tiles(inputs, loop_labels)
    maps = {label: AxisMap(axis) for axis, label in enumerate(loop_labels)}
    operands = make_operands(inputs, loop_labels)
    lengths.update(sizes or {})
    specs = [
        OutputSpec(tuple(lengths[label] for label in labels), np.dtype(dtype), tuple(map(maps.get, labels)))
        for labels, dtype in outputs
    ]
    return tiles, operands, specs, [get_output_tiles(tiles, spec) for spec in specs]


def get_output_tiles(loop_tiles: Grid, output: OutputSpec) -> Grid:
    return tuple(
        ((length, 1),) if axis is None else axis.chunks or loop_tiles[axis.loop_axis]
        for axis, length in zip(output.axes, output.shape, strict=True)
    )


def add_blockwise(
    launch: Launch,
    kernel: Payload,
    inputs: Sequence[tuple[Tiled, Labels]],
    outputs: Sequence[tuple[Labels, np.dtype[Any]]],
    *,
    whole: Collection[Hashable] = (),
    sizes: Mapping[Any, int] | None = None,
    tiles: Grid | None = None,
    per_tile: bool = False,
    takes_context: bool = False,
    exact_dtypes: bool = False,
) -> list[Tiled]:
    """Add one stage that calls kernel(*inputs) on each block, and return its outputs.

    The loop runs over the labels of the first output that some input has and that are not in whole; every
    output must list them in the same order. The kernel sees all other axes whole. sizes gives the length of
    output labels that are new or change length, and tiles overrides the loop's tiles.
    """
    options: dict[str, Any] = {
        "per_tile": per_tile,
        "takes_context": takes_context,
        "exact_dtypes": exact_dtypes,
    }
    if tiles is None:
        kernel, options = wrap_in_strips(kernel, [value.shape for value, _ in inputs], options)
    tiles, operands, specs, output_tiles = _plan_blockwise(inputs, outputs, whole, sizes, tiles)
    loop = launch.plan_loop(tiles, operands, per_tile)
    results: list[Stored] = launch.add_stage(loop, kernel, operands, specs, **options)
    return list(map(Tiled, results, output_tiles))


def apply_blockwise(
    operation: str,
    kernel: Payload,
    inputs: Sequence[tuple[Any, Labels]],
    outputs: Sequence[tuple[Labels, np.dtype[Any]]],
    *,
    fallible: bool = True,
    whole: Collection[Hashable] = (),
    sizes: Mapping[Any, int] | None = None,
    tiles: Grid | None = None,
    **stage_options: bool,
) -> list[Array]:
    """Run add_blockwise as one launch on Arrays or array-likes. With Python objects it runs in the driver.

    Unless fallible, a result that does not fit stays an expression, and kernel is called on any region.
    """
    values = [(convert_input(value), labels) for value, labels in inputs]
    session = find_session(value for value, _ in values)
    if any(value.dtype.hasobject for value, _ in values) or any(
        np.dtype(dtype).hasobject for _, dtype in outputs
    ):
        literals = [(gather_literal(value), labels) for value, labels in values]
        tiles, operands, specs, output_tiles = _plan_blockwise(literals, outputs, whole, sizes, tiles)
        arrays = run_stage_on_driver(session, tiles, kernel, operands, specs, **stage_options)
        with session.begin_launch(operation) as launch:
            return [
                create_array(launch, *load_input(launch, *item))
                for item in zip(arrays, output_tiles, strict=True)
            ]

    def plan_stage(launch: Launch) -> StagePlan:
        loaded = [(load_input(launch, value), labels) for value, labels in values]
        return _plan_blockwise(loaded, outputs, whole, sizes, tiles)

    if tiles is None:
        kernel, stage_options = wrap_in_strips(kernel, [value.shape for value, _ in values], stage_options)
    if not fallible and not stage_options.get("per_tile"):
        lengths = {**get_label_sizes(values), **(sizes or {})}
        nbytes = sum(
            prod(lengths[label] for label in labels) * np.dtype(dtype).itemsize for labels, dtype in outputs
        )
        if should_defer_result(MaterializationPolicy(session), nbytes):
            with session.begin_launch(operation) as launch:
                loop_tiles, operands, specs, output_tiles = plan_stage(launch)
                loop_tiles = make_unit_tiles(get_grid_shape(loop_tiles))
                if results := defer_kernel(launch, kernel, loop_tiles, operands, specs, **stage_options):
                    return [create_array(launch, *item) for item in zip(results, output_tiles, strict=True)]
    begin_launch = partial(session.begin_launch, operation, fallible=fallible)
    return launch_stage(begin_launch, plan_stage, kernel, **stage_options)


def apply_core_function(
    operation: str,
    kernel: Payload,
    inputs: Sequence[tuple[Any, int]],
    outputs: Sequence[tuple[tuple[int, ...], np.dtype[Any]]],
    *,
    fallible: bool = True,
) -> list[Array]:
    """Apply a vectorized generalized ufunc, such as np.linalg.solve, as one launch.

    inputs are (array, number of trailing core axes); the leading axes broadcast. outputs are (core shape,
    dtype). Core axes may be split into any tiles.
    """
    values = [(convert_input(value), core_ndim) for value, core_ndim in inputs]
    loop_labels = range(-max(value.ndim - core_ndim for value, core_ndim in values), 0)
    labelled_inputs = [
        (value, [*range(core_ndim - value.ndim, 0), *(("input", index, axis) for axis in range(core_ndim))])
        for index, (value, core_ndim) in enumerate(values)
    ]
    sizes = {
        (index, axis): length for index, (shape, _) in enumerate(outputs) for axis, length in enumerate(shape)
    }
    labelled_outputs = [
        ([*loop_labels, *((index, axis) for axis in range(len(shape)))], dtype)
        for index, (shape, dtype) in enumerate(outputs)
    ]
    return apply_blockwise(
        operation, kernel, labelled_inputs, labelled_outputs, fallible=fallible, sizes=sizes
    )


def gather_literal(value: Input) -> Tiled:
    if isinstance(value, Array):
        return Tiled(make_literal(value.compute()), value.tiles)
    return Tiled(make_literal(value), make_single_tile(value.shape))


def run_stage_on_driver(
    session: Session,
    tiles: Grid,
    kernel: Payload,
    operands: Sequence[Operand],
    outputs: Sequence[OutputSpec],
    **stage_options: Any,
) -> list[NDArray[Any]]:
    """Run a stage whose operands refer to no version in this process, and return its outputs."""
    placement = Placement(1, 1, 0)
    loop = Loop(tiles, make_single_tile(get_chunk_counts(tiles)), placement)
    stage_outputs = []
    for shape, dtype, axes in outputs:
        check_gather_size(session, shape, dtype)
        stage_outputs.append(
            Output(Version(VersionSerial(0), encode_dtype(dtype), make_single_tile(shape), placement), axes)
        )
    arrays = [
        np.empty(get_grid_shape(output.version.blocks), output.version.dtype) for output in stage_outputs
    ]
    stage = Stage(loop, tuple(operands), tuple(stage_outputs), kernel, **stage_options)
    run_block(stage, 0, PartReader({}), arrays, memoryview(bytearray(PROGRESS_BYTES)).cast("q"))
    return arrays
