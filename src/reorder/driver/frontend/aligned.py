"""A shorter path for the most frequent launch: a safe elementwise function of whole stored arrays.

It makes the same record as a Launch would. The plan of such a launch depends only on the blocks of its
operands, so a loop computes it once. journal/decisions/small-launches.md has the gain.
"""

from collections.abc import Sequence
from typing import Any, NamedTuple

from reorder.driver.call_site import capture_caller_state
from reorder.driver.entry import Load, StageRecord
from reorder.driver.frontend.batch import LogRecord
from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.launch import Register, Value, create_register
from reorder.primitives.expressions import (
    Elementwise,
    Expression,
    Literal,
    Stored,
    get_nbytes,
    make_map,
)
from reorder.primitives.payload import Payload
from reorder.primitives.planning import ClusterShape, get_output_blocks, plan_loop
from reorder.primitives.stage import Axes, Loop, Operand, Output, Stage, make_identity_axes
from reorder.protocol.grid import Grid, get_grid_shape
from reorder.protocol.version import Version

MAX_CACHED_PLANS = 256
MIN_MERGED_CHAIN = 32
"""After this many safe launches in a row, a small array moves into one block. Until then it keeps the blocks
of the user's function that made it, so that a block of the next function need not wait for all of them."""


class _Plan(NamedTuple):
    shape: tuple[int, ...]
    axes: Axes
    loop: Loop
    blocks: Grid
    load: Load


_plans: dict[tuple[Any, ...], _Plan] = {}


def launch_aligned_map(
    session: FrontEnd,
    operation: str,
    function: Payload,
    dtype_code: str,
    operands: Sequence[Register | Literal],
    tiles: Grid,
    target: Register | None,
) -> Register | None:
    """Store a function that cannot fail in target, which is one of operands, or in a new register.

    The registers belong to session and have tiles, and the literals are scalars. Return None without a launch
    if a register holds an expression, or if a floating-point condition would raise.
    """
    session.check_open()
    with session.lock:
        origin, module_name = session.make_origin(operation)
        caller = capture_caller_state(module_name, origin.lineno)
        if caller.raises_on_floating_point:
            return None
        cluster = session.cluster_shape
        children: list[Expression] = []
        inputs = []
        keeps_blocks = origin.launch_index - session.queue.last_fallible_index <= MIN_MERGED_CHAIN
        key: tuple[Any, ...] = (tiles, dtype_code, cluster, keeps_blocks)
        for operand in operands:
            if not isinstance(operand, Register):
                children.append(operand)
            elif (value := operand.value) is not None and type(stored := value.expression) is Stored:
                children.append(stored)
                inputs.append(version := stored.version)
                key += version.blocks, version.placement
            else:
                return None
        if (plan := _plans.get(key)) is None:
            if len(_plans) >= MAX_CACHED_PLANS:
                _plans.clear()
            expression = make_map(get_grid_shape(tiles), dtype_code, tuple(children), function)
            plan = _plans[key] = _make_plan(expression, tiles, cluster, keeps_blocks)
        shape, axes, loop, blocks, load = plan
        version = Version(session.allocate_serial(), dtype_code, blocks, loop.placement)
        operand_tuple = (Operand(make_map(shape, dtype_code, tuple(children), function), axes),)
        stage = Stage(loop, operand_tuple, (Output(version, axes),))
        if target is None:
            target, value = create_register(session), Value(Stored(version), tiles, origin)
        else:
            old = target.get_value()
            value = Value(Stored(version), tiles, old.origin, old.views, is_written=True)
        stage_record = StageRecord(stage, origin, caller.environment, caller.warning_state, tuple(inputs))
        record = LogRecord(origin, (stage_record,), ((target.key, value),), None, load)
        session.admission.admit_launch(origin, record)
        session.queue.add_safe_launch(origin, ((target, value),), record)
        return target


def _make_plan(expression: Elementwise, tiles: Grid, cluster: ClusterShape, keeps_blocks: bool) -> _Plan:
    axes = make_identity_axes(len(tiles))
    # The seed places only a loop that has no stored operand.
    loop = plan_loop(tiles, (Operand(expression, axes),), False, cluster, seed=0, is_elementwise=keeps_blocks)
    blocks = get_output_blocks(loop, axes, expression.shape)
    nbytes = get_nbytes(expression)
    return _Plan(
        expression.shape,
        axes,
        loop,
        blocks,
        Load(1, loop.tile_count, nbytes, nbytes // loop.placement.block_count),
    )
