"""Keeps an assignment by points or by a mask as an expression, if the changed array does not fit."""

from collections.abc import Sequence

from reorder.array.core.array import Array
from reorder.array.core.lazy_results import count_output_bytes, defer_kernel, should_defer_result
from reorder.array.core.redistribution import get_policy
from reorder.array.core.views import reshape_expression
from reorder.array.core.writing import prepare_patch, write_deferred
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Expression
from reorder.primitives.payload import Payload
from reorder.primitives.shared_reads import has_map
from reorder.primitives.stage import Operand
from reorder.primitives.tiling import fit_tiles
from reorder.protocol.grid import Grid


def defer_assignment(
    launch: Launch,
    target: Array,
    kernel: Payload,
    tiles: Grid,
    operands: Sequence[Operand],
    output: OutputSpec,
) -> bool:
    """Make the result of kernel, which takes a context and cannot fail, the value of target, or return False.

    A cast of the assigned value can fail or warn, so it runs in launch.
    """
    if not should_defer_result(get_policy(launch), count_output_bytes([output])):
        return False

    def resolve_cast(expression: Expression) -> Expression:
        value_tiles = fit_tiles(expression.shape, launch.session.cluster_shape.max_block_elements)
        return prepare_patch(launch, target, expression, value_tiles) if has_map(expression) else expression

    operands = [Operand(resolve_cast(operand.expression), operand.axes) for operand in operands]
    results = defer_kernel(launch, kernel, tiles, operands, [output], takes_context=True, is_checked=True)
    if results:
        write_deferred(launch, target, reshape_expression(results[0], target.shape))
    return bool(results)
