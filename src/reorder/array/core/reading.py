"""Gathers the value of an expression into the driver."""

from math import prod
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.array.core.parallel_operands import store_file_operands
from reorder.array.core.views import Shape, select_region_expression
from reorder.driver.frontend.session import Session
from reorder.primitives.buffers import choose_read_tiles, iterate_slabs
from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import (
    Expression,
    evaluate_region,
    has_source,
    is_formula,
    iterate_nodes,
)
from reorder.primitives.tiling import get_box_region, slice_grid
from reorder.protocol.grid import Grid, get_region_slices, make_full_region


def check_gather_size(session: Session, shape: Shape, dtype: np.dtype[Any]) -> None:
    nbytes = prod(shape) * dtype.itemsize
    if nbytes > session.max_gather_bytes:
        raise MemoryError(
            f"holding shape={shape}, dtype={dtype} in the driver takes {nbytes} bytes, above "
            f"max_gather_bytes={session.max_gather_bytes}; select or reduce first, or raise "
            "client.max_gather_bytes"
        )


def gather_expression(session: Session, expression: Expression, tiles: Grid) -> NDArray[Any]:
    """Return the value of expression as a new NumPy array, subject to the gather limit."""
    check_gather_size(session, expression.shape, expression.dtype)
    if expression.dtype.hasobject:
        session.sync()
        return np.array(evaluate_on_driver(expression))
    if 0 in expression.shape or not (
        has_source(expression) or any(is_formula(node) for node in iterate_nodes(expression))
    ):
        return session.read(expression)
    if has_source(expression):
        tiles = choose_read_tiles(expression, tiles)
    max_elements = session.get_free_bytes() // (2 * max(1, expression.dtype.itemsize))
    if prod(expression.shape) <= max_elements:
        return _read_in_tasks(session, expression, tiles)
    values = np.empty(expression.shape, expression.dtype)
    for box in iterate_slabs(tiles, max_elements):
        region = get_box_region(tiles, box)
        slab = select_region_expression(expression, region)
        values[get_region_slices(region)] = _read_in_tasks(session, slab, slice_grid(tiles, region))
    return values


def _read_in_tasks(session: Session, expression: Expression, tiles: Grid) -> NDArray[Any]:
    with session.begin_launch("read") as launch:
        expression = store_file_operands(launch, expression, tiles)
        register = launch.create_register(launch.evaluate(expression, tiles), tiles)
    return session.read(register.get_value().expression)


def evaluate_on_driver(expression: Expression) -> NDArray[Any]:
    """Evaluate an expression that refers to no version. The result must not be written."""
    return evaluate_region(expression, make_full_region(expression.shape), PartReader({}))
