"""Inlines the temporaries of a batch of safe launches into their readers, so that they are never written,
and merges consecutive reductions of the same inputs, so that one task reads a block for all of them.

Only launches of one source line are fused, and none can fail, so no error or warning changes its line.
"""

from collections import Counter
from itertools import groupby
from math import prod

from msgspec.structs import replace

from reorder.driver.entry import StageRecord
from reorder.primitives.expressions import (
    Concatenate,
    Expression,
    Overlay,
    Stored,
    Strided,
    get_versions,
    is_map,
)
from reorder.primitives.layout import find_layout
from reorder.primitives.sibling_kernels import merge_siblings
from reorder.primitives.stage import Axes, Loop, Operand
from reorder.protocol.grid import Grid, get_chunk_counts
from reorder.protocol.grid_caches import cache_by_grid
from reorder.protocol.version import Version

MAX_FUSED_STAGES = 64
MAX_FUSED_INPUTS = 17
"""A task holds the blocks of all its inputs at once."""
MAX_SIBLING_STAGES = 32
_SILENT = ("ignore",) * 4


def fuse_stages(records: list[StageRecord], live_versions: set[Version]) -> list[StageRecord]:
    """Return equivalent records. live_versions are those that a register holds after the batch."""
    use_counts = Counter([version for record in records for version in record.inputs])
    candidates: dict[Version, StageRecord] = {}
    stage_counts: dict[StageRecord, int] = {}
    for record in records:
        stage_count = 1
        for version in record.inputs:
            producer = candidates.get(version)
            if producer is None or stage_count + stage_counts[producer] > MAX_FUSED_STAGES:
                continue
            if len(record.inputs) + len(producer.inputs) - 1 > MAX_FUSED_INPUTS:
                continue
            if (fused := _inline_producer(record, producer, version)) is not None:
                record = fused
                stage_count += stage_counts.pop(producer)
        stage_counts[record] = stage_count
        stage = record.stage
        if stage.kernel is None and stage.operands and stage.base is None:
            version = stage.outputs[0].version
            if use_counts[version] == 1 and version not in live_versions:
                candidates[version] = record
    return _merge_sibling_records(list(stage_counts))


def _merge_sibling_records(records: list[StageRecord]) -> list[StageRecord]:
    merged = []
    for _, group in groupby(records, _get_sibling_key):
        siblings = list(group)
        placement = siblings[0].stage.loop.placement
        # There remain at least as many tasks as shards, so that no executor becomes idle.
        step = max(1, min(MAX_SIBLING_STAGES, len(siblings) * placement.block_count // placement.shard_count))
        for start in range(0, len(siblings), step):
            first, *others = members = siblings[start : start + step]
            if others:
                inputs = [version for record in members for version in record.inputs]
                first = replace(first, stage=merge_siblings([item.stage for item in members]), inputs=inputs)
            merged.append(first)
    return merged


def _get_sibling_key(record: StageRecord) -> object:
    """Return a value that is equal for stages that can be merged. None of those reads another's output."""
    stage, origin = record.stage, record.origin
    if not (stage.lazy_operands and stage.takes_context and stage.kernel) or stage.kernel.get_manifest():
        return record
    if stage.per_tile or stage.base or stage.digested or stage.released or stage.writes_scratch:
        return record
    if not all(_reads_own_block(operand.expression, stage.loop) for operand in stage.operands):
        return record
    caller = origin.filename, origin.lineno, record.environment, id(record.warning_state)
    return caller, stage.loop, stage.exact_dtypes, {version.id for version in record.inputs}


def _reads_own_block(expression: Expression, loop: Loop) -> bool:
    """If so, a merged task holds no more blocks than each of its members would."""
    layout = find_layout(expression)
    return layout.placement == loop.placement if layout else not get_versions(expression)


def _inline_producer(reader: StageRecord, producer: StageRecord, version: Version) -> StageRecord | None:
    # Stages of one launch stay apart: the lowering chose the intermediate layout.
    first, second = producer.origin, reader.origin
    if first.lineno != second.lineno or first.filename != second.filename or first is second:
        return None
    error_state = producer.environment.error_state
    if producer.warning_state is not reader.warning_state and error_state != _SILENT:
        return None
    value = producer.stage.operands[0].expression
    if error_state != reader.environment.error_state:
        value = _pin_error_state(value, error_state)
    stage = reader.stage
    for index, operand in enumerate(stage.operands):
        expression = _substitute(operand.expression, version, value)
        if expression is not None and _is_read_once(stage.loop.blocks, operand.axes):
            operands, inputs = list(stage.operands), [*reader.inputs, *producer.inputs]
            operands[index] = Operand(expression, operand.axes)
            inputs.remove(version)
            return replace(reader, stage=replace(stage, operands=tuple(operands)), inputs=inputs)
    return None


@cache_by_grid(maxsize=256)
def _is_read_once(blocks: Grid, axes: Axes) -> bool:
    """Return whether different blocks of a loop read different parts of an operand."""
    split_axes = {axis for axis, count in enumerate(get_chunk_counts(blocks)) if count > 1}
    return split_axes <= {axis.loop_axis for axis in axes if axis}


def _pin_error_state(expression: Expression, error_state: tuple[str, str, str, str]) -> Expression:
    if is_map(expression):
        return expression if expression.error_state else replace(expression, error_state=error_state)
    return expression.replace_children(
        tuple(_pin_error_state(child, error_state) for child in expression.get_children())
    )


def _substitute(expression: Expression, version: Version, value: Expression) -> Expression | None:
    """Replace version by value, provided that each of its elements is then computed only once."""
    if type(expression) is Stored:
        return value if expression.version is version else None
    can_expand = is_map(expression) or type(expression) is Strided
    if not can_expand and type(expression) not in (Concatenate, Overlay):
        return None
    children = expression.get_children()
    for index, child in enumerate(children):
        if can_expand and prod(child.shape) != prod(expression.shape):
            continue
        if (replacement := _substitute(child, version, value)) is not None:
            return expression.replace_children((*children[:index], replacement, *children[index + 1 :]))
    return None
