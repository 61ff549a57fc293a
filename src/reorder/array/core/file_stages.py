"""Launches a stage over files: directly, after buffering its operands, or in passes."""

from collections.abc import Callable, Sequence
from typing import Any

from reorder.array.core.array import Array
from reorder.array.core.lowering import (
    create_array,
)
from reorder.array.core.materialization import get_nbytes
from reorder.array.core.passes import (
    add_pass,
    find_buffered_operands,
    is_operand_amplified,
    join_passes,
    plan_passes,
)
from reorder.array.core.redistribution import get_policy, store_file_chunks
from reorder.driver.launch import Launch, OutputSpec, Register
from reorder.primitives.expressions import Expression
from reorder.primitives.payload import Payload
from reorder.primitives.stage import Loop, Operand, make_identity_axes
from reorder.primitives.tiling import make_single_tile
from reorder.protocol.grid import Grid

StagePlan = tuple[Grid, Sequence[Operand], Sequence[OutputSpec], Sequence[Grid]]
"""The tiles of the loop, the operands, the outputs, and the tiles of each output."""


def plan_file_reads(
    launch: Launch, tiles: Grid, operands: Sequence[Operand], per_tile: bool = False
) -> tuple[Loop, list[Operand]]:
    """Plan the loop, after buffering each file-backed operand whose chunks several blocks would decode."""
    loop = launch.plan_loop(tiles, operands, per_tile)
    return loop, _buffer_operands(
        launch, tiles, operands, find_buffered_operands(get_policy(launch), loop, operands, per_tile)
    )


def _buffer_operands(
    launch: Launch, tiles: Grid, operands: Sequence[Operand], buffered: Sequence[int]
) -> list[Operand]:
    if (
        not buffered
        or sum(get_nbytes(operands[index].expression) for index in buffered)
        > get_policy(launch).get_buffer_bytes()
    ):
        return list(operands)
    planned = list(operands)
    for index in buffered:
        planned[index] = Operand(
            store_file_chunks(launch, operands[index].expression, tiles), operands[index].axes
        )
    launch.reported_operands[len(launch.stages)] = tuple(operands)
    return planned


def launch_stage(
    begin_launch: Callable[..., Launch],
    plan_stage: Callable[[Launch], StagePlan],
    kernel: Payload,
    **stage_options: Any,
) -> list[Array]:
    """Run one stage as a launch, or in passes if it has to, and return its results.

    begin_launch accepts wait=, and plan_stage loads the operands.
    """
    with begin_launch() as launch:
        tiles, operands, outputs, output_tiles = plan_stage(launch)
        policy, per_tile = get_policy(launch), stage_options.get("per_tile", False)
        loop = launch.plan_loop(tiles, operands, per_tile)
        buffered = find_buffered_operands(policy, loop, operands, per_tile)
        boxes = (
            plan_passes(policy, tiles, [operands[index] for index in buffered], outputs) if buffered else []
        )
        if not boxes:
            planned = _buffer_operands(launch, tiles, operands, buffered)
            loop = launch.adapt_loop(loop, kernel, planned, outputs) if per_tile else loop
            results = launch.add_stage(loop, kernel, planned, outputs, **stage_options)
            return [create_array(launch, *item) for item in zip(results, output_tiles, strict=True)]
        # The registers keep uploaded operands and finished passes alive, and die with this call.
        registers = [_hold_expression(launch, operand.expression) for operand in operands]
    try:
        passes = []
        for box in boxes:
            with begin_launch(wait=True) as launch:
                passes.append(
                    add_pass(launch, loop, box, kernel, operands, buffered, outputs, **stage_options)
                )
                registers += [_hold_expression(launch, result) for result in passes[-1]]
        with begin_launch() as launch:
            return [
                create_array(launch, join_passes(list(zip(boxes, parts, strict=True)), output), grid)
                for parts, output, grid in zip(zip(*passes, strict=True), outputs, output_tiles, strict=True)
            ]
    finally:
        registers.clear()


def launch_sinks(
    begin_launch: Callable[..., Launch], sinks: Sequence[tuple[Expression, Grid, Payload]]
) -> None:
    """For each (expression, tiles, kernel), call kernel(context, values) on blocks of whole tiles.

    The sinks share one launch, except those that need a buffer, which is freed before the next one starts.
    """
    separate: list[tuple[StagePlan, Payload]] = []
    with begin_launch() as launch:
        for expression, tiles, kernel in sinks:
            operands = [Operand(expression, make_identity_axes(len(tiles)))]
            loop = launch.plan_loop(tiles, operands)
            if is_operand_amplified(get_policy(launch), loop, operands[0]):
                separate.append(((tiles, operands, (), ()), kernel))
            else:
                launch.add_stage(loop, kernel, operands, (), takes_context=True)
    for plan, kernel in separate:
        launch_stage(begin_launch, lambda _, plan=plan: plan, kernel, takes_context=True)  # type: ignore[misc]


def _hold_expression(launch: Launch, expression: Expression) -> Register:
    return launch.create_register(expression, make_single_tile(expression.shape))
