"""What a Fault keeps of its launch: enough to locate any task, to read its inputs and to run it again."""

from contextlib import suppress
from typing import Any

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.entry import Entry, StageRecord
from reorder.driver.frontend.arguments import PassedArray, RegionMatcher
from reorder.errors import DiscardedArrayError
from reorder.primitives.buffers import make_region_view
from reorder.primitives.expressions import Expression, Literal, Stored
from reorder.primitives.payload import pack_importable
from reorder.primitives.scratch_arrays import WriterPayload, find_scratch_names, skip_write
from reorder.primitives.stage import Operand, Stage, make_identity_axes, map_tile_ranges
from reorder.protocol.grid import Region, get_chunk_counts, get_grid_shape, merge_regions, unravel_index
from reorder.protocol.version import Version


def is_same_stage(first: StageRecord, second: StageRecord) -> bool:
    """Return whether the records are one stage, or passes of one."""
    return first is second or bool(
        first.reported_operands and first.reported_operands is second.reported_operands
    )


ANCHOR_DTYPE = np.dtype([("reorder_anchor", bool)])
"""Of an operand that only determines the block layout. It is no input of the user's function."""


class OriginalOperands(tuple[Operand, ...]):
    """Reported operands that have the values of a stage's own, which read the cache or scratch."""

    __slots__ = ()


def _skip_scratch_write(record: StageRecord) -> StageRecord:
    if type(record.stage.kernel) is not WriterPayload:
        return record
    return replace(record, stage=replace(record.stage, kernel=pack_importable(skip_write)))


class FailedLaunch:
    """The stages of one launch, up to the one that failed."""

    def __init__(self, entry: Entry, stage_index: int) -> None:
        self.records = entry.records[: stage_index + 1]
        self.stage = self.records[-1].stage
        last_index = max(
            index for index, record in enumerate(entry.records) if is_same_stage(record, self.records[-1])
        )
        repeated_records = entry.records[: last_index + 1]
        self._originals: dict[Expression, Expression] = {}
        if plan := entry.cache_plan:
            repeated_records = plan.ordinary_records[: plan.ordinary_ends[stage_index]]
            self._originals = plan.originals
        self.repeated_records = list(map(_skip_scratch_write, repeated_records))
        """records, followed by the remaining passes of the failed stage. They do not read the cache."""
        self.uploads: dict[Version, NDArray[Any]] = entry.uploads
        self.arguments: list[PassedArray] = entry.context or []
        outputs = [output.version for output in self.stage.outputs]
        self.written_keys: dict[str | None, bool] = {
            key: type(value.expression) is Stored and value.expression.version in outputs
            for key, value in entry.writes.items()
            if value is not None
        }
        self.block_tiles: set[int] = set()
        """The first tiles of the blocks that failed although none of their tiles fails alone."""
        self.has_effects = entry.runs_alone
        self._operands = self.records[-1].reported_operands or self.stage.operands
        self._temporaries = {
            stage.outputs[0].version: _get_copied_expression(stage)
            for stage in (record.stage for record in self.records[:-1])
            if stage.kernel is None and stage.operands and stage.outputs
        }

    def get_tile_index(self, tile: int) -> tuple[int, ...]:
        return unravel_index(tile, get_chunk_counts(self.stage.loop.tiles))

    def get_tile_ranges(self, tile: int) -> Region:
        if tile in self.block_tiles:
            loop = self.stage.loop
            return next(
                loop.get_tile_ranges(block)
                for block in range(loop.placement.block_count)
                if loop.get_first_tile(block) == tile
            )
        return tuple((index, index + 1) for index in self.get_tile_index(tile))

    def locate_tile(self, tile: int) -> tuple[PassedArray | None, Region | None]:
        """Return the argument that tile reads first, and its region without the halo, or None."""
        loop, tile_ranges = self.stage.loop, self.get_tile_ranges(tile)
        if not self._operands:
            axes = make_identity_axes(len(loop.tiles))
            return None, map_tile_ranges(loop.tiles, tile_ranges, axes, get_grid_shape(loop.tiles))
        regions = [
            (item.expression, _remove_halo(item).get_region(loop, tile_ranges)) for item in self._operands
        ]
        if not self.arguments:
            return None, regions[0][1]
        return RegionMatcher(self._temporaries, self.uploads, self.written_keys).find_region(
            regions, self.arguments
        ) or (None, None)

    def get_input_regions(self, tile: int) -> list[tuple[Expression, Region]]:
        tile_ranges = self.get_tile_ranges(tile)
        return [
            (self._inline_temporaries(item.expression), item.get_region(self.stage.loop, tile_ranges))
            for item in self._operands
            if item.expression.dtype != ANCHOR_DTYPE
        ]

    def find_scratch_inputs(self) -> set[str]:
        """Return the names of the arrays in scratch that the arguments of the failed stage read."""
        expressions = [item.expression for item in self._operands]
        with suppress(DiscardedArrayError):
            expressions = list(map(self._inline_temporaries, expressions))
        return find_scratch_names(expressions)

    def get_standalone_stage(self) -> Stage:
        """Return the failed stage with operands that do not depend on the earlier stages."""
        read = self.stage.operands if self.stage.kernel else self.stage.operands[:1]
        read = self._operands if type(self._operands) is OriginalOperands else read
        operands = (Operand(self._inline_temporaries(item.expression), item.axes) for item in read)
        return replace(self.stage, operands=tuple(operands))

    def _inline_temporaries(self, expression: Expression) -> Expression:
        """The outputs of the earlier stages were squashed with the launch, and cached ones may be evicted."""
        if expression in self._originals:
            return self._inline_temporaries(self._originals[expression])
        if type(expression) is not Stored:
            return expression.replace_children(
                tuple(map(self._inline_temporaries, expression.get_children()))
            )
        version = expression.version
        if version in self.uploads:
            return Literal(version.shape, version.dtype_code, pack_importable(self.uploads[version]))
        if version in self._temporaries:
            return self._inline_temporaries(self._temporaries[version])
        if any(output.version is version for record in self.records for output in record.stage.outputs):
            raise DiscardedArrayError(
                f"the task read an intermediate result of {self.records[-1].origin.operation}, which was "
                "discarded with the launch"
            )
        return expression


def _get_copied_expression(stage: Stage) -> Expression:
    """Return the value of the output of a stage without a kernel. That of a pass is a part of the operand."""
    loop, operand = stage.loop, stage.operands[0]
    if not loop.origin:
        return operand.expression
    box = merge_regions(loop.get_tile_ranges(0), loop.get_tile_ranges(loop.placement.block_count - 1))
    return make_region_view(operand.expression, operand.get_region(loop, box))


def _remove_halo(operand: Operand) -> Operand:
    return Operand(
        operand.expression, tuple(axis and replace(axis, before=0, after=0) for axis in operand.axes)
    )
