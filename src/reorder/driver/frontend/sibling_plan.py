"""Plans the one pass in which consecutive reductions of an array in scratch, the siblings, read it once.

The *scan* of a launch is its one stage that reads the array. The pass has the stages of all siblings, with
one combined stage in place of their scans. forwarding.py runs it. See journal/decisions/shared-scans.md.
"""

from collections.abc import Iterable, Sequence
from functools import partial
from math import prod
from typing import NamedTuple

from msgspec import msgpack
from msgspec.structs import replace

from reorder.driver.frontend.forwarding_plan import ForwardedPass, LaunchPlan
from reorder.driver.frontend.passes import count_shared_bytes
from reorder.primitives.execution import get_user_manifest
from reorder.primitives.expressions import Source, Stored, get_versions, has_source
from reorder.primitives.expressions.file_reads import collect_source_reads, get_source_chunks
from reorder.primitives.payload import pack_importable
from reorder.primitives.recomputation import Outputs, make_placeholder
from reorder.primitives.sibling_stages import SIBLING_CHANNEL, Sibling, find_scanned_source, run_siblings
from reorder.primitives.stage import (
    Axes,
    AxisMap,
    Environment,
    Loop,
    Operand,
    Output,
    Stage,
    encode_inline,
)
from reorder.primitives.tiling import get_tile_elements
from reorder.protocol.grid import Grid, contains_region, get_cell_region, get_chunk_counts, group_chunks
from reorder.protocol.messages import TaskOutput
from reorder.protocol.version import Version

MAX_SIBLINGS = 64
MAX_HELD_ELEMENTS = 1 << 25
"""A task holds its whole block of the array. A single reduction reads a larger one in pieces."""
MIN_READ_FRACTION = 0.9
"""Of the array. Siblings that together select less of it may skip the other pages by themselves."""


class Scan(NamedTuple):
    stage_index: int
    source: Source
    blocks: Grid
    """The region of source that each task reads."""


def find_scan(stages: Sequence[Stage]) -> Scan | None:
    """Return the scan of a launch that can be a sibling."""
    if not any(stage.lazy_operands for stage in stages):
        return None
    source = find_scanned_source(item.expression for stage in stages for item in stage.operands)
    if source is None or any(
        stage.per_tile or stage.base or stage.released or stage.digested or get_user_manifest(stage)
        for stage in stages
    ):
        return None
    index, *others = [
        index
        for index, stage in enumerate(stages)
        if any(has_source(item.expression) for item in stage.operands)
    ]
    loop, chunks = (stage := stages[index]).loop, get_source_chunks(source)
    if (
        others
        or not stage.lazy_operands
        or loop.origin
        or get_chunk_counts(loop.tiles) != get_chunk_counts(chunks)
    ):
        return None
    blocks = tuple(map(group_chunks, chunks, loop.blocks))
    if get_tile_elements(blocks) > MAX_HELD_ELEMENTS or count_shared_bytes(stages):
        return None
    for block in {loop.placement.block_count // 3, loop.placement.block_count - 1}:
        for operand in stage.operands:
            reads = collect_source_reads(
                operand.expression, operand.get_region(loop, loop.get_tile_ranges(block))
            )
            if not all(contains_region(get_cell_region(blocks, block), region) for _, region in reads):
                return None
    return Scan(index, source, blocks)


def _get_scan_key(plan: LaunchPlan) -> object:
    """Siblings have equal keys. Only the error state and the warning filters can change within a task."""
    if (scan := find_scan(plan.stages)) is None:
        return None
    loop, default = plan.stages[scan.stage_index].loop, Environment()
    environment = replace(
        plan.environments[scan.stage_index], error_state=default.error_state, warning_filters=b""
    )
    return scan.source.scratch_name, loop.blocks, loop.placement, environment


class SiblingFilter:
    """In the fork: decides which of the following launches share the pass of first."""

    def __init__(self, first: LaunchPlan, live_versions: Iterable[Version]) -> None:
        self._key = _get_scan_key(first)
        self._serials = {version.serial for version in live_versions}
        self._count = 0

    def accept_plan(self, plan: LaunchPlan) -> bool:
        """The inputs of a sibling must exist before the pass."""
        self._count += 1
        serials = self._serials | {item.version.serial for stage in plan.stages for item in stage.outputs}
        versions = (
            item
            for stage in plan.stages
            for operand in stage.operands
            for item in get_versions(operand.expression)
        )
        return (
            self._count <= MAX_SIBLINGS
            and all(version.serial in serials for version in versions)
            and _get_scan_key(plan) == self._key
        )


class SiblingPass(NamedTuple):
    forwarded: ForwardedPass
    owners: list[int | None]
    """For each stage, the index of its sibling. The combined stage has none."""
    sibling_count: int

    def split_outputs(self, outputs: Iterable[TaskOutput]) -> list[Outputs]:
        """Return the warnings of each sibling. outputs are those of the pass, in order."""
        results: list[Outputs] = [[] for _ in range(self.sibling_count)]
        for output in outputs:
            if output.channel == SIBLING_CHANNEL:
                for result, records in zip(
                    results, msgpack.decode(output.text, type=list[Outputs]), strict=True
                ):
                    result += records
            else:
                results[self.owners[output.key[1]] or 0].append((output.channel, output.text))
        return results


def plan_sibling_pass(copies: Sequence[tuple[LaunchPlan, dict[int, Version]]]) -> SiblingPass | None:
    """copies are from ForwardingPlanner.copy_plan. Return None if the siblings should run by themselves."""
    plans = [plan for plan, _ in copies]
    scans = [scan for plan in plans if (scan := find_scan(plan.stages))]
    if not 1 < len(scans) == len(plans):
        return None
    siblings = [
        Sibling(plan.stages[scan.stage_index], plan.environments[scan.stage_index])
        for plan, scan in zip(plans, scans, strict=True)
    ]
    sizes = [
        max(prod(item.expression.shape) for item in sibling.stage.operands if has_source(item.expression))
        for sibling in siblings
    ]
    if sum(sizes) < MIN_READ_FRACTION * prod(scans[0].source.shape):
        return None
    before: list[tuple[Stage, Environment, int | None]] = []
    after: list[tuple[Stage, Environment, int | None]] = []
    for owner, (plan, scan) in enumerate(zip(plans, scans, strict=True)):
        items = [
            (stage, environment, owner)
            for stage, environment in zip(plan.stages, plan.environments, strict=True)
        ]
        before += items[: scan.stage_index]
        after += items[scan.stage_index + 1 :]
    combined = (_combine_scans(siblings, scans[0]), siblings[0].environment, None)
    stages, environments, owners = map(list, zip(*before, combined, *after, strict=True))
    uploads = {serial: data for plan in plans for serial, data in plan.uploads.items()}
    plan = LaunchPlan(stages, environments, uploads, [result for plan in plans for result in plan.results])
    versions = {serial: version for _, items in copies for serial, version in items.items()}
    return SiblingPass(ForwardedPass(plan, versions, True, {}), owners, len(plans))


def _combine_scans(siblings: Sequence[Sibling], scan: Scan) -> Stage:
    """Return a stage that has one tile for each block of the siblings."""
    operands = [Operand(scan.source, tuple([AxisMap(*item) for item in enumerate(scan.blocks)]))]
    outputs, encoded = list[Output](), []
    for sibling in siblings:
        stage = sibling.stage
        operands += [Operand(item.expression, _group_axes(stage.loop, item.axes)) for item in stage.operands]
        outputs += [Output(item.version, _group_axes(stage.loop, item.axes)) for item in stage.outputs]
        stage = stage.map_operands(lambda node: Stored(make_placeholder(node.shape, node.dtype)))
        encoded.append(Sibling(stage, sibling.environment))
    tiles = tuple([((1, count),) for count in get_chunk_counts(scan.blocks)])
    loop = Loop(tiles, tiles, siblings[0].stage.loop.placement)
    kernel = pack_importable(partial(run_siblings, encode_inline(encoded)))
    return Stage(loop, tuple(operands), tuple(outputs), kernel, takes_context=True, lazy_operands=True)


def _group_axes(loop: Loop, axes: Axes) -> Axes:
    """Return the axes that relate to each block of loop what axes relate to its tiles."""
    return tuple(
        axis
        and replace(
            axis, chunks=group_chunks(axis.chunks or loop.tiles[axis.loop_axis], loop.blocks[axis.loop_axis])
        )
        for axis in axes
    )
