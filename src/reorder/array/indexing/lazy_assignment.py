"""Keeps an assignment by points or by a mask as an expression, if the changed array does not fit."""

from collections.abc import Sequence
from math import prod

from reorder.array.core.array import Array
from reorder.array.core.lazy_results import count_output_bytes, defer_kernel, should_defer_result
from reorder.array.core.lowering import store_expression
from reorder.array.core.redistribution import get_policy
from reorder.array.core.views import reshape_expression
from reorder.array.core.writing import prepare_patch, reads_user_file, write_deferred
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Blockwise, Expression, Graph, Scan, get_nbytes, get_node_types
from reorder.primitives.payload import Payload
from reorder.primitives.shared_reads import has_map
from reorder.primitives.stage import Operand
from reorder.primitives.tiling import fit_tiles
from reorder.protocol.grid import Grid


def _prepare_operand(launch: Launch, target: Array, expression: Expression, is_base: bool) -> Expression:
    """Each region evaluates the whole value, so one that reads an earlier assignment is stored if it fits."""
    max_elements = launch.session.cluster_shape.max_block_elements
    tiles = fit_tiles(expression.shape, max_elements)
    if (
        not is_base
        and not get_node_types(expression).isdisjoint((Blockwise, Scan, Graph))
        and prod(expression.shape) < target.size
        and get_policy(launch).should_store_result(get_nbytes(expression))
    ):
        return store_expression(launch, expression, tiles)
    if has_map(expression) or (not is_base and reads_user_file(expression)):
        return prepare_patch(launch, target, expression, tiles)
    return expression


def defer_assignment(
    launch: Launch,
    target: Array,
    kernel: Payload,
    tiles: Grid,
    operands: Sequence[Operand],
    output: OutputSpec,
) -> bool:
    """Make the result of kernel, which takes a context and cannot fail, the value of target, or return False.

    A cast of the assigned value can fail or warn, so it runs in launch. operands[0] is target.
    """
    if not should_defer_result(get_policy(launch), count_output_bytes([output])):
        return False

    operands = [
        Operand(_prepare_operand(launch, target, operand.expression, is_base=not index), operand.axes)
        for index, operand in enumerate(operands)
    ]
    results = defer_kernel(launch, kernel, tiles, operands, [output], takes_context=True, is_checked=True)
    if results:
        write_deferred(launch, target, reshape_expression(results[0], target.shape))
    return bool(results)
