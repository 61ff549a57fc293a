"""Launches one stage, whose result is stored or computed again, and the stages that only consume values."""

from collections.abc import Callable, Sequence
from typing import Any, cast

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.lazy_results import count_output_bytes
from reorder.array.core.lowering import create_array
from reorder.array.core.recomputed_results import Retention, add_digest_stage, choose_retention
from reorder.array.core.redistribution import get_policy
from reorder.array.core.scratch_results import (
    can_export_tile,
    export_unfit_result,
    should_forward_spilled_result,
    try_forwarding,
)
from reorder.driver.frontend.forwarding import NotForwardedError
from reorder.driver.frontend.node_storage import NodeOverflowError
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch, OutputSpec
from reorder.errors import ScratchConflictError, UnrepeatableResultError
from reorder.primitives.expressions import Expression, get_versions, has_source
from reorder.primitives.payload import Payload
from reorder.primitives.stage import Operand, make_identity_axes
from reorder.primitives.tiling import get_tile_elements
from reorder.protocol.grid import Grid

MAX_SCRATCH_CONFLICTS = 3
"""Each takes a new epoch during the launch of a function that is not reproducible."""

StagePlan = tuple[Grid, Sequence[Operand], Sequence[OutputSpec], Sequence[Grid]]
"""The tiles of the loop, the operands, the outputs, and the tiles of each output."""


def launch_stage(
    begin_launch: Callable[..., Launch],
    plan_stage: Callable[[Launch], StagePlan],
    kernel: Payload,
    **stage_options: Any,
) -> list[Array]:
    """Run one stage as a launch, and return its results. kernel must accept any box of tiles.

    plan_stage loads the operands.
    """
    retention, can_store_instead, conflict_count = None, False, 0
    while True:
        try:
            with begin_launch() as launch:
                plan = plan_stage(launch)
                if retention is None:
                    retention = _choose_retention(launch, kernel, plan)
                    can_store_instead = retention is Retention.DIGESTS_IF_POSSIBLE
                return _add_stage(launch, plan, kernel, retention, stage_options)
        except NodeOverflowError:
            retention = _avoid_node_overflow(launch, kernel)
            can_store_instead = retention is Retention.DIGESTS_IF_POSSIBLE
        except NotForwardedError:
            retention, can_store_instead = Retention.VALUES, False
        except UnrepeatableResultError:
            if not can_store_instead:
                raise
            retention, can_store_instead = Retention.VALUES, False
        except ScratchConflictError:
            if (conflict_count := conflict_count + 1) > MAX_SCRATCH_CONFLICTS:
                raise


def _choose_retention(launch: Launch, kernel: Payload, plan: StagePlan) -> Retention:
    """Values that cannot be stored go to scratch, if there is one and a node can hold one of their tiles."""
    operands, nbytes = plan[1], count_output_bytes(plan[2])
    if not launch.fallible or _can_replace_operands(launch, operands, nbytes):
        return Retention.VALUES
    sizes = [get_tile_elements(tiles) * spec.dtype.itemsize for spec, tiles in zip(*plan[2:], strict=True)]
    can_export = can_export_tile(launch, sum(sizes))
    if (
        can_export
        and not get_policy(launch).can_store(nbytes)
        and not try_forwarding(launch, kernel, operands)
    ):
        return Retention.VALUES
    retention = choose_retention(launch, kernel, plan[0], operands, nbytes, can_export)
    if retention is Retention.VALUES and should_forward_spilled_result(launch, nbytes):
        return Retention.DIGESTS if try_forwarding(launch, kernel, operands) else retention
    launch.checks_node_storage = retention is Retention.VALUES
    return retention


def _can_replace_operands(launch: Launch, operands: Sequence[Operand], nbytes: int) -> bool:
    session = cast(Session, launch.session)
    if nbytes <= session.get_free_bytes() or session.forwarder.awaits_consumer:
        return False
    if launch.properties.has_side_effects or any(has_source(item.expression) for item in operands):
        return False
    inputs = {version for operand in operands for version in get_versions(operand.expression)}
    return session.admission.admit_replacement(launch.origin, inputs, nbytes)


def _avoid_node_overflow(launch: Launch, kernel: Payload) -> Retention:
    if cast(Session, launch.session).scratch.is_enabled:
        return Retention.SCRATCH
    manifest = kernel.get_manifest()
    if launch.properties.has_side_effects or (manifest and manifest.is_irreproducible):
        return Retention.VALUES
    return Retention.DIGESTS_IF_POSSIBLE


def _add_stage(
    launch: Launch, plan: StagePlan, kernel: Payload, retention: Retention, stage_options: dict[str, Any]
) -> list[Array]:
    tiles, operands, outputs, output_tiles = plan
    results: Sequence[Expression] | None = None
    if retention is Retention.DIGESTS_IF_POSSIBLE:
        launch.properties = launch.properties._replace(is_synchronous=True)
    if retention not in (Retention.VALUES, Retention.SCRATCH):
        results = add_digest_stage(launch, kernel, tiles, operands, outputs, stage_options)
    if results is None:
        loop = launch.plan_loop(tiles, operands, per_tile := stage_options.get("per_tile", False))
        loop = launch.adapt_loop(loop, kernel, operands, outputs) if per_tile else loop
        results = launch.add_stage(loop, kernel, operands, outputs, **stage_options)
        launch.regrouped_stage = launch.stages[-1]
        if retention is Retention.SCRATCH:
            cast(Session, launch.session).scratch.export_stage(launch)
        else:
            export_unfit_result(launch)
    return [create_array(launch, *item) for item in zip(results, output_tiles, strict=True)]


def launch_sinks(
    begin_launch: Callable[..., Launch], sinks: Sequence[tuple[Expression, Grid, Payload]]
) -> None:
    """For each (expression, tiles, kernel), call kernel(context, values) on blocks of whole tiles.

    Each stage has an output without elements. Its blocks record which tasks a new epoch need not repeat.
    """
    with begin_launch() as launch:
        for expression, tiles, kernel in sinks:
            axes = make_identity_axes(len(tiles))
            operands = [Operand(expression, axes)]
            output = OutputSpec((*expression.shape, 0), np.dtype(bool), (*axes, None))
            launch.add_stage(
                launch.plan_loop(tiles, operands), kernel, operands, [output], takes_context=True
            )
