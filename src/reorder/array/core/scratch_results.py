"""Decides which results go to scratch: those that do not fit as a stored array."""

from collections.abc import Container, Sequence
from typing import cast

from reorder.array.core.redistribution import can_store_tiles, get_policy, plan_blocks
from reorder.driver.core.limits import USABLE_STORAGE_FRACTION
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch
from reorder.primitives.expressions import Expression, Source, iterate_nodes
from reorder.primitives.payload import Payload
from reorder.primitives.recomputation import get_digest_version, is_recomputed
from reorder.primitives.stage import Operand
from reorder.primitives.tiling import get_tile_elements, subdivide_tiles
from reorder.protocol.grid import Grid
from reorder.protocol.version import Version


def _get_session(launch: Launch) -> Session:
    return cast(Session, launch.session)


def can_export_tile(launch: Launch, tile_bytes: int) -> bool:
    """Return whether there is scratch, and a node can hold tile_bytes of outputs until they are written."""
    session = _get_session(launch)
    if not session.scratch.is_enabled:
        return False
    # Admission counts the block against the cluster, and its node against all of its own storage.
    factor = max(1, USABLE_STORAGE_FRACTION * session.cluster_shape.node_count)
    return get_policy(launch).can_store(int(factor * tile_bytes / session.channel.limits.replica_count))


def should_forward_spilled_result(launch: Launch, nbytes: int) -> bool:
    """Return whether a result fits only on the disks, so that a chain should store only its last one."""
    session = _get_session(launch)
    return get_policy(launch).would_spill(nbytes) and (
        nbytes <= session.get_free_bytes() or session.forwarder.awaits_consumer
    )


def is_proved_reproducible(kernel: Payload, operands: Sequence[Operand]) -> bool:
    """Return whether kernel is built in, or consists only of operations that purity.is_stateless allows."""
    if (manifest := kernel.get_manifest()) is None:
        return True
    has_objects = any(operand.expression.dtype.hasobject for operand in operands)
    return manifest.is_stateless and not (
        has_objects or manifest.is_irreproducible or manifest.can_differ_on_rerun
    )


def _has_external_dependency(expression: Expression, deterministic_digests: Container[Version]) -> bool:
    """Return whether expression reads a source outside scratch, or runs a function that may vary."""
    return any(
        (type(node) is Source and not node.scratch_name)
        or (is_recomputed(node) and get_digest_version(node) not in deterministic_digests)
        for node in iterate_nodes(expression)
    )


def try_forwarding(launch: Launch, kernel: Payload, operands: Sequence[Operand]) -> bool:
    """Return whether to describe launch with digests, so that it can share a pass with the next functions.

    Unless it does, leaving its `with` block raises NotForwardedError. If the drop of its result has been
    mispredicted, kernel runs again on operands, so neither may depend on data that the program can change.
    """
    session = _get_session(launch)
    if session.mode != "precise" or session.runahead is None or launch.properties.has_side_effects:
        return False
    if not is_proved_reproducible(kernel, operands):
        return False
    digests = session.forwarder.deterministic_digests
    if any(_has_external_dependency(operand.expression, digests) for operand in operands):
        return False
    session.forwarder.exported_origin = launch.origin
    return True


def export_unfit_result(launch: Launch) -> bool:
    """If the outputs of the last stage of launch would be refused, send them to scratch and return True."""
    scratch = _get_session(launch).scratch
    return (
        scratch.is_enabled
        and not get_policy(launch).can_store(launch.stages[-1].get_allocated_bytes())
        and scratch.export_stage(launch)
    )


def export_unfit_expression(launch: Launch, expression: Expression, tiles: Grid) -> Expression | None:
    """Evaluate expression into scratch, if there is one and its value cannot be stored."""
    if not _get_session(launch).scratch.is_enabled or can_store_tiles(launch, expression, tiles):
        return None
    return _export_expression(launch, expression, tiles)


def export_rechunk(launch: Launch, expression: Expression, tiles: Grid) -> Expression | None:
    """Shuffle expression through scratch, if there is one and tiles cut across the chunks of its files."""
    if not _get_session(launch).scratch.is_enabled or not get_policy(launch).is_amplified(
        expression, plan_blocks(launch, expression, tiles)[1]
    ):
        return None
    return _export_expression(launch, expression, tiles)


def _export_expression(launch: Launch, expression: Expression, tiles: Grid) -> Expression | None:
    if not can_export_tile(launch, (tile_size := get_tile_elements(tiles)) * expression.dtype.itemsize):
        tiles = subdivide_tiles(tiles, -(-tile_size // launch.session.cluster_shape.max_block_elements))
    result = launch.evaluate(expression, tiles)
    if _get_session(launch).scratch.export_stage(launch):
        return result
    launch.stages.pop()
    return None
