"""Keeps one digest per tile of a fallible launch whose result does not fit, and an expression for its value.

The launch still runs every tile at its line, so that its errors, output and warnings belong to that line.
"""

from collections.abc import Sequence
from enum import Enum, auto
from typing import Any, cast

from reorder.array.core.lazy_results import make_blockwise
from reorder.array.core.lowering import pack_kernel
from reorder.array.core.redistribution import get_policy
from reorder.array.core.scratch_results import is_proved_reproducible
from reorder.driver.call_site import capture_caller_state
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch, OutputSpec
from reorder.primitives.expressions import Blockwise, has_source
from reorder.primitives.payload import Payload
from reorder.primitives.recomputation import (
    DIGEST_DTYPE,
    UNREPEATABLE_ADVICE,
    encode_call,
    get_digest_layout,
    make_placeholder,
    recompute_tiles,
)
from reorder.primitives.stage import Operand, Output
from reorder.primitives.tiling import count_tiles, make_single_tile
from reorder.protocol.grid import Grid
from reorder.user_code.process_state import get_working_directory

MAX_STORED_FRACTION = 0.9
"""Of the free storage, for a function of a file. The rest is for later results and the buffers of passes."""

MIN_RESULT_DIGESTS = 16
"""A result must be this many times as large as its digests, or they save too little."""


class Retention(Enum):
    """What a launch stores."""

    VALUES = auto()
    SCRATCH = auto()
    """The values fit in the cluster as a whole, and not on its fullest node."""
    DIGESTS = auto()
    DIGESTS_IF_POSSIBLE = auto()
    """The values barely fit, on the nodes or in scratch. They are kept if the function proves to vary."""


def choose_retention(
    launch: Launch, kernel: Payload, tiles: Grid, operands: Sequence[Operand], nbytes: int, can_export: bool
) -> Retention:
    """Decide for results of nbytes. This may wait until earlier launches have freed their storage."""
    session = cast(Session, launch.session)
    manifest = kernel.get_manifest()
    if nbytes <= MAX_STORED_FRACTION * session.get_free_bytes():
        return Retention.VALUES
    is_forwarded = session.queue.is_predicting or session.forwarder.exported_origin is launch.origin
    if can_export and not is_forwarded:
        return Retention.VALUES
    if nbytes < MIN_RESULT_DIGESTS * DIGEST_DTYPE.itemsize * count_tiles(tiles):
        return Retention.VALUES
    if launch.properties.has_side_effects or (manifest and manifest.is_irreproducible):
        cause = "has side_effects=True" if launch.properties.has_side_effects else "is irreproducible"
        launch.refusal_reason = f"The function {cause}, so {UNREPEATABLE_ADVICE}"
        return Retention.VALUES
    # An expression would keep stored operands alive, which x = f(x) frees.
    fraction = MAX_STORED_FRACTION if any(has_source(item.expression) for item in operands) else 1
    if not session.forwarder.awaits_consumer and session.admission.reclaim_storage(int(nbytes / fraction)):
        return Retention.VALUES
    if nbytes > session.get_free_bytes() and can_export == session.scratch.is_enabled:
        return Retention.DIGESTS
    return Retention.DIGESTS_IF_POSSIBLE


def add_digest_stage(
    launch: Launch,
    kernel: Payload,
    tiles: Grid,
    operands: Sequence[Operand],
    outputs: Sequence[OutputSpec],
    stage_options: dict[str, Any],
) -> list[Blockwise] | None:
    """Add the stage that runs kernel on each tile. Return its results, or None if they must be stored."""
    policy = get_policy(launch)
    if any(policy.is_oversized(operand.expression) for operand in operands):
        launch.refusal_reason = (
            "Its inputs are too long a chain of results that are not stored: write one of them with to_zarr, "
            "and continue from that store"
        )
        return None
    spec = OutputSpec(*get_digest_layout(tiles))
    loop = launch.plan_loop(tiles, operands, per_tile=True)
    (digests,) = launch.add_stage(loop, kernel, operands, [spec], **{**stage_options, "per_tile": True})
    stage = launch.stages[-1]
    stage.digested = tuple([Output(make_placeholder(shape, dtype), axes) for shape, dtype, axes in outputs])
    if is_proved_reproducible(kernel, operands):
        cast(Session, launch.session).forwarder.deterministic_digests.append(stage.outputs[0].version)
    caller = capture_caller_state(launch.module_name, launch.origin.lineno, launch.session)
    encoded_call = encode_call(stage, caller.make_environment(stage, get_working_directory()))
    function = launch.upload(encoded_call, make_single_tile(encoded_call.shape))
    origin = launch.origin
    results = make_blockwise(
        launch.session.cluster_shape,
        pack_kernel(recompute_tiles, f"launch {origin.launch_index} ({origin.operation}) at {origin.label}"),
        tiles,
        [Operand(function, (None,)), Operand(digests, spec.axes), *operands],
        outputs,
        takes_context=True,
    )
    results[0].call.is_verified = True
    return results
