"""Restores committed blocks that have lost every copy, from checkpoints, scratch and files.

See journal/decisions/refill.md.
"""

import logging
from collections import Counter
from collections.abc import Collection
from dataclasses import dataclass, field
from itertools import takewhile
from typing import NamedTuple

from reorder.driver.core import partial_stages
from reorder.driver.core.cached_versions import CachedVersions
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
MAX_REQUESTS_PER_VERSION = 8
"""Between two errors. Each node can report another block of a source that is unreadable as a whole."""
OPTIONAL_REFILL_SECONDS = 2.0
"""For which a refill that no use has requested may delay the program."""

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


def _list_blocks(version: Version, source: RefillSource) -> list[int]:
    """Return, in order, the blocks that no partial write has changed."""
    written_blocks = source.written_regions and partial_stages.find_blocks(
        version.blocks, source.written_regions
    )
    return sorted(set(version.placement.get_all_blocks()).difference(written_blocks))


@dataclass
class _VersionRefill:
    version: Version
    sources: list[RefillSource]
    """Those that remain. The first is being read."""
    skipped_blocks: set[int] = field(default_factory=set)
    """Of the first source."""
    failure_count: int = 0

    def discard_source(self) -> None:
        del self.sources[0]
        self.skipped_blocks, self.failure_count = set(), 0

    def _list_remaining_blocks(self) -> list[int]:
        return [
            item for item in _list_blocks(self.version, self.sources[0]) if item not in self.skipped_blocks
        ]

    def skip_blocks(self, failed_block: int, used_blocks: Collection[int]) -> None:
        """Each failure skips twice as many, which bounds the dispatches. No used block is skipped."""
        later_blocks = [block for block in self._list_remaining_blocks() if block > failed_block]
        later_blocks = later_blocks[: 2**self.failure_count - 1]
        self.skipped_blocks.update(
            [failed_block], takewhile(lambda block: block not in used_blocks, later_blocks)
        )
        self.failure_count += 1

    def make_record(self) -> StageRecord | None:
        """Return None if no source has a block that remains to be read."""
        while self.sources and self.version.id:
            stage = partial_stages.make_fill_stage((source := self.sources[0]).expression, self.version)
            if source.written_regions or self.skipped_blocks:
                if not (blocks := self._list_remaining_blocks()):
                    self.discard_source()
                    continue
                stage = partial_stages.select_blocks(stage, blocks)
            return StageRecord(stage, _ORIGIN, source.environment, None, ())
        return None


class Refiller:
    """A refill is the first dispatch of its epoch, and nothing else runs, commits or is freed meanwhile.

    The use of a lost block requests one, for the arrays of the same stores. One that only the view prompts
    is optional, and yields to the program.
    """

    def __init__(self, cached_versions: CachedVersions, statistics: Counter[str]) -> None:
        self._cached_versions, self._statistics = cached_versions, statistics
        self._sources: dict[Version, list[RefillSource]] = {}
        """The most recent comes first. A Version compares by identity, so a repeated id matches no key."""
        self._sweep_count = MIN_SWEEP_COUNT
        self._pending: dict[Version, _VersionRefill] = {}
        self._stage_versions: list[Version] = []
        self._sequence = NO_SEQUENCE
        self._used_blocks: dict[Version, set[int]] = {}
        """Each has requested a refill, and requests no other until the program has received an error."""
        self._unreadable_versions: set[Version] = set()
        """No source can refill any of their blocks, for as long."""
        self._is_cancelled = self.needs_epoch = False
        self._wait_start_time: float | None = None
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

    def handle_loss(self, version_id: int, block: int) -> None:
        """A read, a task or a cut needs a block that no member has."""
        if self._pending or self.needs_epoch:
            return
        version = next((item for item in self._sources if item.id == version_id), None)
        if version is None or version in self._unreadable_versions:
            return
        used_blocks = self._used_blocks.setdefault(version, set())
        if block not in used_blocks and len(used_blocks) < MAX_REQUESTS_PER_VERSION:
            used_blocks.add(block)
            self.needs_epoch = any(block in _list_blocks(version, item) for item in self._sources[version])

    def handle_reported_error(self) -> None:
        """The program may repair a store or free memory, and try again."""
        if not (self._pending or self.needs_epoch):
            self._used_blocks, self._unreadable_versions = {}, set()

    def cancel(self) -> None:
        """A read may hang. The blocks that remain lost are refilled at their next use."""
        self._is_cancelled = bool(self._pending) or self.needs_epoch

    def handle_tick(self, now: float, has_work: bool) -> None:
        if not self._pending or self._used_blocks or not has_work:
            self._wait_start_time = None
        elif self._wait_start_time is None:
            self._wait_start_time = now
        elif now - self._wait_start_time >= OPTIONAL_REFILL_SECONDS:
            self.cancel()

    def begin_epoch(self, dispatcher: Dispatcher) -> None:
        view, is_requested = dispatcher.view, self.needs_epoch and dispatcher.can_dispatch
        self._pending, self._sequence, self.needs_epoch = {}, NO_SEQUENCE, False
        self._is_cancelled &= is_requested
        if not is_requested:
            self._used_blocks, self._unreadable_versions = {}, set()
            if not dispatcher.can_dispatch or all(
                len(item.absent_hosts) < view.replica_count for item in view.shards
            ):
                return
        urls = {item.url for version in self._used_blocks for item in self._sources.get(version, ())}
        self._pending = {
            version: _VersionRefill(version, list(sources))
            for version, sources in self._sources.items()
            if version.id in view.catalog.versions
            and version not in self._unreadable_versions
            and (not is_requested or any(item.url in urls for item in sources))
        }
        self.timeout_note = self.timeout_note if self._unreadable_versions else ""

    def advance(self, dispatcher: Dispatcher) -> bool:
        """Return whether the pipeline has to wait."""
        if not self._pending:
            self._is_cancelled &= self.needs_epoch
            return self.needs_epoch
        tree, sequence = dispatcher.tree, self._sequence
        if self._is_cancelled:
            self._pending, self._used_blocks, self._is_cancelled = {}, {}, False
            if sequence:
                dispatcher.squash_after((sequence, -1, -1), sequence)
        elif (fault := tree.launches.fault) is not None and fault.key[0] == sequence:
            dispatcher.squash_after((sequence, -1, -1), sequence)
            self._handle_fault(self._pending[self._stage_versions[fault.key[1]]], fault, dispatcher)
        elif tree.launches.is_open(sequence):
            return True
        elif sequence and tree.launches.value >= sequence:
            self._pending = {key: item for key, item in self._pending.items() if item.skipped_blocks}
            for refill in self._pending.values():
                refill.discard_source()
        if self._dispatch_stages(dispatcher):
            return True
        self._pending = {}
        self._statistics["refills"] += 1
        dispatcher.retry_repairs()
        return False

    def _handle_fault(self, refill: _VersionRefill, fault: TaskFault, dispatcher: Dispatcher) -> None:
        version, source = refill.version, refill.sources[0]
        if fault.kind == FaultKind.STORAGE_FULL and self._cached_versions.count_bytes():
            self._cached_versions.evict_all_results(dispatcher)
            return
        if not refill.failure_count:
            _log_fault(version, source, fault)
        if fault.kind == FaultKind.EXCEPTION:  # A tile of the stage is one block.
            refill.skip_blocks(fault.key[2], self._used_blocks.get(version, ()))
            return
        is_store_hung = fault.kind == FaultKind.DATA_LOST and bool(source.url)
        if fault.kind == FaultKind.DATA_LOST:
            self.timeout_note = (
                f"The refill from {source.url or 'a source'} timed out: {fault.detail.decode()}. "
                "The next use of the array tries again."
            )
        if is_store_hung:  # Each array would repeat the timeout.
            self.timeout_note += f" ro.restore({source.url!r}) reads the checkpoint without a timeout."
        for item in self._pending.values() if is_store_hung else [refill]:
            if item.sources and item.sources[0].url == source.url:
                item.discard_source()
            if is_store_hung:
                item.sources = [other for other in item.sources if other.url != source.url]
            if not item.sources:
                self._unreadable_versions.add(item.version)

    def _dispatch_stages(self, dispatcher: Dispatcher) -> bool:
        """Return False if no source remains."""
        if records := [record for item in self._pending.values() if (record := item.make_record())]:
            dispatcher.dispatch_entry(entry := Entry(records, {}, Load(), _ORIGIN), is_refill=True)
            self._sequence, self._stage_versions = entry.sequence, entry.get_output_versions()
        return bool(records)


def _log_fault(version: Version, source: RefillSource, fault: TaskFault) -> None:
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
