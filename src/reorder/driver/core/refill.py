"""Restores committed blocks that have lost every copy, from checkpoints, scratch and files.

See journal/decisions/refill.md.
"""

import logging
from collections import Counter
from typing import NamedTuple

from reorder.driver.core import partial_stages
from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.entry import Entry, Load, StageRecord
from reorder.driver.launch import Origin
from reorder.primitives.exceptions import decode_exception
from reorder.primitives.expressions import Expression, Source, Stored, Strided
from reorder.primitives.expressions.inversion import invert_view
from reorder.primitives.stage import Environment, Stage, make_identity_axes
from reorder.protocol.grid import Region, get_grid_shape, merge_regions
from reorder.protocol.identifiers import NO_SEQUENCE
from reorder.protocol.messages import FaultKind, TaskFault
from reorder.protocol.version import Version

MAX_SOURCES_PER_VERSION = 3
MAX_WRITTEN_REGIONS = 16
"""A further partial write is merged with the last into their bounding box."""
MIN_SWEEP_COUNT = 64

_ORIGIN = Origin(0, "refill", "", 0)
_logger = logging.getLogger(__name__)


class RefillSource(NamedTuple):
    expression: Expression
    """It refers to no version. Every read returns the values of the version, or raises."""
    url: str = ""
    """Of a store of checkpoints, whose next checkpoint replaces this source."""
    environment: Environment = Environment()
    written_regions: tuple[Region, ...] = ()
    """Where the version may differ from expression."""

    def add_written_region(self, region: Region) -> "RefillSource":
        regions = self.written_regions
        if len(regions) == MAX_WRITTEN_REGIONS:
            regions, region = regions[:-1], merge_regions(regions[-1], region)
        return self._replace(written_regions=(*regions, region))


def _is_whole_copy(stage: Stage) -> bool:
    """Return whether every element of the only output equals that of the only operand."""
    if len(stage.operands) != 1 or len(stage.outputs) != 1:
        return False
    loop, expression, version = stage.loop, stage.operands[0].expression, stage.outputs[0].version
    return (
        not (loop.origin or loop.placement.assignments)
        and expression.shape == version.shape == get_grid_shape(loop.tiles)
        and expression.dtype == version.dtype
        and stage.operands[0].axes == stage.outputs[0].axes == make_identity_axes(len(version.blocks))
    )


def _make_record(version: Version, source: RefillSource) -> StageRecord | None:
    """Return None if partial writes have changed every block."""
    stage = partial_stages.make_fill_stage(source.expression, version)
    if source.written_regions:
        written_blocks = partial_stages.find_blocks(version.blocks, source.written_regions)
        if not (blocks := set(version.placement.get_all_blocks()).difference(written_blocks)):
            return None
        stage = partial_stages.select_blocks(stage, blocks)
    return StageRecord(stage, _ORIGIN, source.environment, None, ())


class Refiller:
    """A refill is the first dispatch of its epoch, and nothing else runs, commits or is freed meanwhile."""

    def __init__(self, statistics: Counter[str]) -> None:
        self._statistics = statistics
        self._sources: dict[Version, list[RefillSource]] = {}
        """The most recent comes first. A Version compares by identity, so a repeated id matches no key."""
        self._sweep_count = MIN_SWEEP_COUNT
        self._pending: dict[Version, list[RefillSource]] = {}
        """The sources that the running refill has not found unreadable."""
        self._stage_versions: list[Version] = []
        self._sequence = NO_SEQUENCE
        self._has_run = False
        """In this epoch, and since the last error that the program has received."""
        self._is_cancelled = self.needs_epoch = False
        self.timeout_note = ""
        """For a DataLostError, if a read of the last refill has timed out."""

    def add_checkpoint(self, url: str, copies: list[tuple[Expression, Expression]]) -> None:
        """Each of copies is a committed expression, and the source of the checkpoint that has its values."""
        for expression, source in copies:
            if (inverse := invert_view(expression, source)) is not None and inverse[0].id:
                version, older = inverse[0], self._sources.get(inverse[0], ())
                sources = [RefillSource(inverse[1], url), *(item for item in older if item.url != url)]
                self._set_sources(version, sources[:MAX_SOURCES_PER_VERSION])

    def retire_entry(self, entry: Entry) -> None:
        for record in entry.records:
            if (stage := record.stage).base is not None:
                if sources := self._sources.get(stage.base):
                    sources = [item.add_written_region(stage.written_region) for item in sources]
                    self._set_sources(stage.outputs[0].version, sources)
            elif (sources := self._find_operand_sources(record)) and _is_whole_copy(stage):
                self._set_sources(stage.outputs[0].version, sources)

    def _find_operand_sources(self, record: StageRecord) -> list[RefillSource] | None:
        """A source with other chunks than its array is stored, and then copied into the array's blocks."""
        if record.stage.kernel is not None or not record.stage.operands:
            return None
        if type(expression := record.stage.operands[0].expression) is Stored:
            return self._sources.get(expression.version)
        leaf = expression.base if type(expression) is Strided else expression
        if type(leaf) is Source and leaf.is_verified and not record.inputs:
            return [RefillSource(expression, environment=record.environment)]
        return None

    def _set_sources(self, version: Version, sources: list[RefillSource]) -> None:
        if len(self._sources) >= self._sweep_count:  # version may be a temporary that the next stage copies.
            self._sources = {key: items for key, items in self._sources.items() if key.id}
            self._sweep_count = max(MIN_SWEEP_COUNT, 2 * len(self._sources))
        self._sources[version] = sources

    def handle_loss(self, version_id: int) -> None:
        """A block is lost although the view did not show it, as after a restart of its holders."""
        if not (self._has_run or self.needs_epoch):
            self.needs_epoch = any(version.id == version_id for version in self._sources)

    def handle_reported_error(self) -> None:
        """The program may repair a store or free memory, and try again."""
        self._has_run = False

    def cancel(self) -> None:
        """A read may hang. The blocks that remain lost are refilled at their next use."""
        self._is_cancelled = True

    def begin_epoch(self, dispatcher: Dispatcher) -> None:
        view = dispatcher.view
        is_due = self.needs_epoch or any(len(item.absent_hosts) >= view.replica_count for item in view.shards)
        self._has_run, self.needs_epoch = is_due and dispatcher.can_dispatch, False
        self._pending, self._sequence, self._is_cancelled = {}, NO_SEQUENCE, False
        if self._has_run:
            committed_ids, self.timeout_note = view.catalog.versions, ""
            self._pending = {
                key: list(items) for key, items in self._sources.items() if key.id in committed_ids
            }

    def advance(self, dispatcher: Dispatcher) -> bool:
        """Return whether the pipeline has to wait."""
        if not self._pending:
            return self.needs_epoch
        tree, sequence = dispatcher.tree, self._sequence
        if self._is_cancelled:
            self._pending, self._has_run = {}, False
            if sequence:
                dispatcher.squash_after((sequence, -1, -1), sequence)
        elif (fault := tree.launches.fault) is not None and fault.key[0] == sequence:
            self._discard_source(self._stage_versions[fault.key[1]], fault)
            dispatcher.squash_after((sequence, -1, -1), sequence)
        elif tree.launches.is_open(sequence):
            return True
        elif sequence and tree.launches.value >= sequence:
            self._pending = {}
        if self._dispatch_stages(dispatcher):
            return True
        self._pending = {}
        self._statistics["refills"] += 1
        dispatcher.retry_repairs()
        return False

    def _discard_source(self, version: Version, fault: TaskFault) -> None:
        source = self._pending[version].pop(0)
        if fault.kind == FaultKind.DATA_LOST:
            self.timeout_note = (
                f"The refill from {source.url or 'a source'} timed out: {fault.detail.decode()}. "
                "The next use of the array tries again."
            )
            if source.url:  # Each array would repeat the timeout.
                self.timeout_note += f" ro.restore({source.url!r}) reads the checkpoint without a timeout."
                for sources in self._pending.values():
                    sources[:] = [item for item in sources if item.url != source.url]
        if fault.kind == FaultKind.EXCEPTION:
            reason = repr(decode_exception(fault.detail)[0])
        else:
            reason = f"{fault.kind.name} ({fault.detail.decode(errors='replace')})"
        _logger.warning(
            "The lost blocks of an array with shape=%s could not be read from %s: %s",
            version.shape,
            f"the checkpoint at {source.url}" if source.url else "its source",
            reason,
        )

    def _dispatch_stages(self, dispatcher: Dispatcher) -> bool:
        """Return False if no source remains."""
        records = [
            record
            for version, sources in self._pending.items()
            if version.id and sources and (record := _make_record(version, sources[0]))
        ]
        if records:
            dispatcher.dispatch_entry(entry := Entry(records, {}, Load(), _ORIGIN), is_refill=True)
            self._sequence, self._stage_versions = entry.sequence, entry.get_output_versions()
        return bool(records)
