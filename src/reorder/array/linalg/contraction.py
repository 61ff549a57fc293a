"""Lowers a sum of products to a partial contraction per block and a sum of the partial results."""

from collections.abc import Callable, Hashable, Mapping, Sequence
from functools import partial
from math import gcd, prod
from typing import Any

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.blockwise import Labels, apply_blockwise, get_label_sizes, make_operands
from reorder.array.core.creation import zeros
from reorder.array.core.lazy_results import discard_unfit_stages, make_tile_calls
from reorder.array.core.lowering import (
    Input,
    Tiled,
    call_on_driver,
    create_array,
    evaluate_array,
    find_session,
    load_input,
    pack_kernel,
)
from reorder.array.core.materialization import MaterializationPolicy
from reorder.array.core.partial_sums import add_block_sum
from reorder.array.core.redistribution import get_policy, store_file_chunks
from reorder.array.core.safety import are_numeric
from reorder.array.core.streaming import choose_streaming_tiles, get_state_limit
from reorder.array.core.views import transpose_expression
from reorder.array.core.writing import cast_expression
from reorder.array.linalg.einsum_kernel import Subscripts, evaluate_einsum
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import BoxContext, Strided, get_nbytes, get_structure_key, has_source
from reorder.primitives.planning import get_output_blocks
from reorder.primitives.stage import AxisMap, Loop, Operand, make_identity_axes
from reorder.primitives.strips import REDUCTION_STRIP_ELEMENTS
from reorder.primitives.tiling import get_max_chunk
from reorder.protocol.grid import get_chunk_counts, get_grid_shape, make_regular_chunks
from reorder.protocol.version import Placement

MAX_STREAMING_INTENSITY = 32
"""Up to this many multiplications per element of the largest operand, moving it costs more than the work."""

MAX_STREAMING_IMBALANCE = 1.4
"""Above that intensity, it stays only if the busiest executor has at most this multiple of the mean work."""

MIN_STREAMED_SHARES = 4
"""A task reads at least this many times as much of a file as it holds of a partial result."""

MAX_TASK_BLOCKS = 8
"""The size of the operands and the result of a task."""

MIN_TASK_MULTIPLICATIONS = 1 << 23
NEGLIGIBLE_ELEMENTS = 1 << 14


def _count_elements(labels: Labels, sizes: Mapping[Hashable, int]) -> int:
    return prod(sizes[label] for label in labels)


def _plan_streaming_loop(
    launch: Launch, inputs: Sequence[tuple[Tiled, Subscripts]], output: Subscripts
) -> tuple[Loop, Subscripts] | None:
    """Return the loop over the blocks of the largest operand, if nothing else in a task is larger."""
    sizes = get_label_sizes(inputs)
    largest, labels = max(inputs, key=lambda item: prod(item[0].shape))
    work = prod(sizes.values())
    is_intense = work > max(MIN_TASK_MULTIPLICATIONS, MAX_STREAMING_INTENSITY * prod(largest.shape))
    if is_intense and len(inputs) > 2:
        return None
    tiles = largest.tiles
    if has_source(largest.expression):
        tiles = choose_streaming_tiles(launch.session.cluster_shape, [largest.expression], tiles)
    chunks = {
        label: chunks
        for label, length, chunks in zip(labels, largest.shape, tiles, strict=True)
        if length == sizes[label]
    }
    loop = launch.plan_loop(tuple(chunks.values()), make_operands(inputs, tuple(chunks)))
    blocks = get_output_blocks(loop, make_identity_axes(len(chunks)), get_grid_shape(loop.tiles))
    block_sizes = dict(sizes)
    block_sizes.update(zip(chunks, map(get_max_chunk, blocks), strict=True))
    limit = max(NEGLIGIBLE_ELEMENTS, _count_elements(labels, block_sizes))
    if is_intense:
        executor_count = launch.session.cluster_shape.executor_count
        wave_count = -(-loop.placement.block_count // executor_count)
        if wave_count * executor_count * prod(block_sizes.values()) > MAX_STREAMING_IMBALANCE * work:
            return None
    elif has_source(largest.expression):  # A task streams its share of the file, and splits a large result.
        limit = max(
            limit, prod(largest.shape) // (MIN_STREAMED_SHARES * launch.session.cluster_shape.executor_count)
        )
    if any(_count_elements(other, block_sizes) > limit for other in (output, *(item[1] for item in inputs))):
        return None
    return loop, tuple(chunks)


def _plan_balanced_loop(
    launch: Launch, inputs: Sequence[tuple[Tiled, Subscripts]], output: Subscripts, max_elements: int
) -> tuple[Loop, Subscripts]:
    """Repeatedly split the label that leaves a task the fewest elements to read and write."""
    cluster = launch.session.cluster_shape
    sizes = get_label_sizes(inputs)
    labels = (*output, *(label for _, labels in inputs for label in labels))
    labels = tuple(dict.fromkeys(labels))
    min_task_count = min(cluster.executor_count, prod(sizes.values()) // MIN_TASK_MULTIPLICATIONS)

    def count_task_elements(block_sizes: Mapping[Hashable, int]) -> int:
        """A partial result is written, read again and summed."""
        is_partial = any(block_sizes[label] < sizes[label] for label in labels[len(output) :])
        input_count = sum(_count_elements(subscripts, block_sizes) for _, subscripts in inputs)
        return input_count + _count_elements(output, block_sizes) * (3 if is_partial else 1)

    block_sizes, task_count = sizes, 1
    while task_count < min_task_count or count_task_elements(block_sizes) > max_elements:
        # Tasks take equally long, so their count should be a multiple of the executor count.
        remaining = min_task_count // gcd(min_task_count, task_count)
        factor = next((prime for prime in (2, 3, 5, 7) if remaining % prime == 0), 2)
        split = [
            {**block_sizes, label: -(-size // factor)} for label, size in block_sizes.items() if size > 1
        ]
        if not split:
            break
        block_sizes, task_count = min(split, key=count_task_elements), factor * task_count
    tiles = tuple(make_regular_chunks(sizes[label], block_sizes[label]) for label in labels)
    counts = get_chunk_counts(tiles)
    blocks = tuple(make_regular_chunks(count, 1) for count in counts)
    return Loop(tiles, blocks, Placement(prod(counts), cluster.shard_count, 0)), labels


def _remove_transposition(item: tuple[Tiled, Subscripts]) -> tuple[Tiled, Subscripts]:
    """Permute the labels instead of the axes, so that x and x.T are the same operand."""
    (expression, tiles), labels = item
    if type(expression) is not Strided or len(expression.base.shape) != len(labels):
        return item
    order = tuple(row.index(1) if 1 in row else -1 for row in expression.steps)
    if sorted(order) != list(range(len(labels))):
        return item
    if get_structure_key(transpose_expression(expression.base, order)) != get_structure_key(expression):
        return item
    axes = np.argsort(order).tolist()
    return Tiled(expression.base, tuple(tiles[axis] for axis in axes)), tuple(labels[axis] for axis in axes)


def _buffer_files(
    launch: Launch, inputs: Sequence[tuple[Tiled, Subscripts]]
) -> Sequence[tuple[Tiled, Subscripts]]:
    """Store each distinct file-backed operand if all fit, because many tasks read each of its chunks."""
    files = {
        get_structure_key(value.expression): value for value, _ in inputs if has_source(value.expression)
    }
    if sum(get_nbytes(value.expression) for value in files.values()) > get_policy(launch).get_buffer_bytes():
        return inputs
    buffers = {key: Tiled(store_file_chunks(launch, *value), value.tiles) for key, value in files.items()}
    return [(buffers.get(get_structure_key(value.expression), value), labels) for value, labels in inputs]


def _read_same_regions(loop: Loop, operands: Sequence[Operand]) -> bool:
    if len(operands) != 2 or len({get_structure_key(operand.expression) for operand in operands}) > 1:
        return False
    counts = get_chunk_counts(loop.tiles)
    first, second = (
        [axis if axis and counts[axis.loop_axis] > 1 else None for axis in item.axes] for item in operands
    )
    return first == second


def _has_negligible_factors(
    inputs: Sequence[tuple[Tiled, Subscripts]], sizes: Mapping[Hashable, int], loop_labels: Subscripts
) -> bool:
    """Return whether the operands that do not span the loop are small, so that each strip can read them."""
    loop_size = _count_elements(loop_labels, sizes)
    return loop_size > REDUCTION_STRIP_ELEMENTS and all(
        prod(value.shape) <= NEGLIGIBLE_ELEMENTS
        or (prod(value.shape) == loop_size and set(labels) == set(loop_labels))
        for value, labels in inputs
    )


def _call_with_duplicate(function: Callable[..., Any], block: Any) -> Any:
    """Given one buffer twice, NumPy calls BLAS's syrk, which computes only half of a symmetric product."""
    block = np.ascontiguousarray(block)
    return function(block, block)


def _add_contraction(
    launch: Launch, inputs: Sequence[tuple[Tiled, Subscripts]], output: Subscripts, dtype: np.dtype[Any]
) -> Tiled:
    plan = _plan_streaming_loop(launch, inputs, output)
    if plan is None and len(inputs) > 2:
        return _add_contraction(launch, _contract_cheapest_pair(launch, inputs, output, dtype), output, dtype)
    if plan is None:
        inputs = _buffer_files(launch, list(map(_remove_transposition, inputs)))
    loop, loop_labels = plan or _plan_balanced_loop(
        launch, inputs, output, MAX_TASK_BLOCKS * launch.session.cluster_shape.max_block_elements
    )
    sizes = get_label_sizes(inputs)
    trailing = [label for label in output if label not in loop_labels]
    stored_labels = (*(label for label in loop_labels if label in output), *trailing)
    function = partial(evaluate_einsum, tuple(labels for _, labels in inputs), stored_labels, dtype)
    operands = make_operands(inputs, loop_labels)
    if plan is None and _read_same_regions(loop, operands):
        function, operands = partial(_call_with_duplicate, function), operands[:1]
    result = add_block_sum(
        launch,
        loop,
        function,
        operands,
        [axis for axis, label in enumerate(loop_labels) if label not in output],
        tuple(sizes[label] for label in trailing),
        dtype,
        plan is not None and _has_negligible_factors(inputs, sizes, loop_labels),
    )
    order = tuple(map(stored_labels.index, output))
    tiles = [result.tiles[axis] for axis in order]
    largest, labels = max(inputs, key=lambda item: prod(item[0].shape))
    if plan is not None:  # The loop may follow the chunks of a file instead.
        for label, length, chunks in zip(labels, largest.shape, largest.tiles, strict=True):
            if label in output and length == sizes[label]:
                tiles[output.index(label)] = chunks
    return Tiled(transpose_expression(result.expression, order), tuple(tiles))


def _contract_cheapest_pair(
    launch: Launch, inputs: Sequence[tuple[Tiled, Subscripts]], output: Subscripts, dtype: np.dtype[Any]
) -> list[tuple[Tiled, Subscripts]]:
    """Replace the first pair of NumPy's greedy path, which depends only on shapes, by its contraction."""
    probes = [item for value, labels in inputs for item in (np.broadcast_to(0, value.shape), labels)]
    indices = np.einsum_path(*probes, output, optimize=("greedy", 1 << 62))[0][1][:2]
    pair = [inputs[index] for index in indices]
    others = [item for index, item in enumerate(inputs) if index not in indices]
    needed = set(output).union(*(labels for _, labels in others))
    kept = tuple(dict.fromkeys(label for _, labels in pair for label in labels if label in needed))
    return [*others, (_add_contraction(launch, pair, kept, dtype), kept)]


def _defer_products(
    launch: Launch, inputs: Sequence[tuple[Tiled, Subscripts]], output: Subscripts, dtype: np.dtype[Any]
) -> Array:
    """Return the contraction of each tile as an expression. A summed label that is split adds a last axis.

    BLAS rounds by the shape of its operands, so every consumer computes the same tiles.
    """
    max_elements = get_state_limit(launch.session.cluster_shape) // dtype.itemsize
    loop, labels = _plan_balanced_loop(launch, inputs, output, max_elements)
    counts = get_chunk_counts(loop.tiles)
    split_axes = [
        AxisMap(axis, ((1, counts[axis]),)) for axis in range(len(output), len(labels)) if counts[axis] > 1
    ]
    tiles = (*loop.tiles[: len(output)], *[axis.chunks for axis in split_axes if axis.chunks])
    spec = OutputSpec(get_grid_shape(tiles), dtype, (*make_identity_axes(len(output)), *split_axes))
    kernel = pack_kernel(_contract_tile, tuple(subscripts for _, subscripts in inputs), output)
    (result,) = make_tile_calls(launch, kernel, loop.tiles, make_operands(inputs, labels), [spec])
    return create_array(launch, result, tiles)


def _contract_tile(
    subscripts: Sequence[Subscripts], output: Subscripts, context: BoxContext, *blocks: Any
) -> None:
    """The rounding also depends on the strides, which differ between a file and a buffer."""
    (target,) = context.outputs
    blocks = tuple([np.asarray(block, order="C") for block in blocks])
    target[...] = evaluate_einsum(subscripts, output, target.dtype, *blocks).reshape(target.shape)


def contract_arrays(
    operation: str, inputs: Sequence[tuple[Input, Labels]], output_labels: Labels, dtype: np.dtype[Any]
) -> Array:
    """Launch the sum, over the labels that are not in output_labels, of the product of inputs."""
    sizes = get_label_sizes(inputs)
    numbers = {label: number for number, label in enumerate(sizes)}
    values = [value for value, _ in inputs]
    subscripts = [tuple(numbers[label] for label in labels) for _, labels in inputs]
    output = tuple(numbers[label] for label in output_labels)
    if 0 in sizes.values():
        return zeros([sizes[label] for label in output_labels], dtype)
    if dtype.hasobject:
        return call_on_driver(evaluate_einsum, subscripts, output, dtype, *values)  # type: ignore[no-any-return]
    session, operand_sizes = find_session(values), sorted(value.size for value in values)
    has_one_large_operand = max(operand_sizes[:-1], default=0) <= max(
        NEGLIGIBLE_ELEMENTS, session.cluster_shape.max_block_elements
    )
    nbytes = _count_elements(output_labels, sizes) * dtype.itemsize
    expressions = [value.get_expression() for value in values if isinstance(value, Array)]
    if has_one_large_operand and not MaterializationPolicy(session).can_store_derived(nbytes, expressions):
        # BLAS rounds by the shape of its operands, so the result is computed again in the same tiles.
        kernel = pack_kernel(evaluate_einsum, tuple(subscripts), output, dtype)
        return apply_blockwise(
            operation, kernel, list(zip(values, subscripts, strict=True)), [(output, dtype)], per_tile=True
        )[0]
    fallible = not are_numeric(value.dtype for value in values)
    with session.begin_launch(operation, fallible=fallible) as launch:
        loaded = [
            (load_input(launch, value), labels) for value, labels in zip(values, subscripts, strict=True)
        ]
        # NumPy sums in float32. Partial results in float16 would be rounded, and could overflow.
        sum_dtype, first_index = np.dtype(np.float32) if dtype == np.float16 else dtype, len(launch.stages)
        expression, tiles = _add_contraction(launch, loaded, output, sum_dtype)
        if fallible or not discard_unfit_stages(launch, first_index, [expression]):
            if dtype == sum_dtype:
                return create_array(launch, expression, tiles)
            return evaluate_array(launch, cast_expression(expression, dtype), tiles)
        products: Any = _defer_products(launch, loaded, output, sum_dtype)
    if products.ndim > len(output):
        products = products.sum(tuple(range(len(output), products.ndim)), sum_dtype)
    return products.astype(dtype, copy=False)  # type: ignore[no-any-return]
