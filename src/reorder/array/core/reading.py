"""Gathers the value of an expression into the driver."""

from collections.abc import Sequence
from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.parallel_operands import add_shifted_stage, store_file_operands
from reorder.array.core.point_reads import store_file_points
from reorder.array.core.views import Shape, select_region_expression
from reorder.driver.frontend.session import Session
from reorder.primitives.buffers import choose_read_tiles, iterate_slabs
from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import (
    Expression,
    Stored,
    evaluate_region,
    get_nbytes,
    has_source,
    is_formula,
    iterate_nodes,
)
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.primitives.tiling import get_box_region, get_max_chunk, slice_grid, split_chunks
from reorder.protocol.grid import Grid, get_region_slices, make_full_region
from reorder.user_code.item_pickling import copy_object_array

MIN_SPLIT_ELEMENTS = 1 << 12
MAX_BATCH_BYTES = 256 << 20
"""Of the arrays that are gathered together. Larger ones use every executor by themselves."""


def check_gather_size(session: Session, shape: Shape, dtype: np.dtype[Any]) -> None:
    nbytes = prod(shape) * dtype.itemsize
    if nbytes > session.max_gather_bytes:
        raise MemoryError(
            f"holding shape={shape}, dtype={dtype} in the driver takes {nbytes} bytes, above "
            f"max_gather_bytes={session.max_gather_bytes}; select or reduce first, or raise "
            "client.max_gather_bytes"
        )


def can_evaluate_on_driver(expression: Expression) -> bool:
    """Return whether stored blocks are all that a read of expression needs."""
    return not (
        expression.dtype.hasobject
        or has_source(expression)
        or any(map(is_formula, iterate_nodes(expression)))
    )


def gather_expression(session: Session, expression: Expression, tiles: Grid) -> NDArray[Any]:
    """Return the value of expression as a new NumPy array, subject to the gather limit."""
    check_gather_size(session, expression.shape, expression.dtype)
    if expression.dtype.hasobject:
        session.commit()
        values: NDArray[Any] = copy_object_array(np.asarray(evaluate_on_driver(expression)))
        return values
    if 0 in expression.shape or can_evaluate_on_driver(expression):
        return session.read(expression, tiles)
    if has_source(expression):
        tiles = choose_read_tiles(expression, tiles)
    if 2 * get_nbytes(expression) > session.result_cache.get_spare_bytes(expression):
        session.wait_until_observable()  # The buffers of unretired launches can take all free capacity.
    max_elements = session.result_cache.get_spare_bytes(expression) // (2 * max(1, expression.dtype.itemsize))
    if prod(expression.shape) <= max_elements:
        return _read_in_tasks(session, expression, tiles)
    # A slab has at least one tile, and the nodes have to store it.
    while (lengths := list(map(get_max_chunk, tiles))) and prod(lengths) > max(
        MIN_SPLIT_ELEMENTS, 2 * max_elements
    ):
        axis = lengths.index(max(lengths))
        tiles = (*tiles[:axis], split_chunks(tiles[axis], -(-lengths[axis] // 2)), *tiles[axis + 1 :])
    values = np.empty(expression.shape, expression.dtype)
    for box in iterate_slabs(tiles, max_elements):
        region = get_box_region(tiles, box)
        slab = select_region_expression(expression, region)
        values[get_region_slices(region)] = _read_in_tasks(session, slab, slice_grid(tiles, region))
    return values


def gather_expressions(session: Session, items: Sequence[tuple[Expression, Grid]]) -> list[NDArray[Any]]:
    """Like gather_expression for each item. If all are small, they share one launch and one round trip."""
    indices = [
        index
        for index, (expression, _) in enumerate(items)
        if (type(expression) is Stored or has_source(expression))
        and 0 not in expression.shape
        and not expression.dtype.hasobject
    ]
    nbytes = sum(get_nbytes(items[index][0]) for index in indices)
    results = {}
    if len(indices) > 1 and nbytes <= min(
        MAX_BATCH_BYTES, session.max_gather_bytes, session.get_free_bytes() // 2
    ):
        results = dict(
            zip(indices, _read_together(session, [items[index] for index in indices]), strict=True)
        )
    return [
        results[index] if index in results else gather_expression(session, *item)
        for index, item in enumerate(items)
    ]


def _read_together(session: Session, items: Sequence[tuple[Expression, Grid]]) -> list[NDArray[Any]]:
    expressions = [expression for expression, _ in items]
    file_indices = [index for index, expression in enumerate(expressions) if type(expression) is not Stored]
    with session.lock:
        registers = {}
        if file_indices:
            with session.begin_launch("read") as launch:
                for rank, index in enumerate(file_indices):
                    expression, tiles = expressions[index], choose_read_tiles(*items[index])
                    loop = launch.plan_loop(tiles, [Operand(expression, make_identity_axes(len(tiles)))])
                    stored = add_shifted_stage(launch, expression, loop, rank, len(file_indices))
                    registers[index] = launch.create_register(stored, tiles)
        for index, register in registers.items():
            expressions[index] = register.get_value().expression
        return session.read_regions([(item, make_full_region(item.shape)) for item in expressions])


def _read_in_tasks(session: Session, expression: Expression, tiles: Grid) -> NDArray[Any]:
    with session.begin_launch("read") as launch:
        expression = store_file_operands(launch, store_file_points(launch, expression), tiles)
        register = launch.create_register(launch.evaluate(expression, tiles), tiles)
    return session.read(register.get_value().expression)


def evaluate_on_driver(expression: Expression) -> NDArray[Any]:
    """Evaluate an expression that refers to no version. The result must not be written."""
    return evaluate_region(expression, make_full_region(expression.shape), PartReader({}))
