"""Inlines the temporaries of a batch of safe launches into their readers, so that they are never written.

Only launches of one source line are fused, and none can fail, so no error or warning changes its line.
"""

from collections import Counter
from functools import lru_cache
from math import prod

from msgspec.structs import replace

from reorder.driver.entry import StageRecord
from reorder.primitives.expressions import (
    Concatenate,
    Expression,
    Overlay,
    Stored,
    Strided,
    is_map,
)
from reorder.primitives.stage import Axes, Operand
from reorder.protocol.grid import Grid, get_chunk_counts
from reorder.protocol.version import Version

MAX_FUSED_STAGES = 64
MAX_FUSED_INPUTS = 17
"""A task holds the blocks of all its inputs at once."""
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
    return list(stage_counts)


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


@lru_cache(maxsize=256)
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
