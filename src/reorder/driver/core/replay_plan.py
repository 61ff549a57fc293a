"""Walks the log backwards from the missing blocks to the tasks that compute them again.

A version with an id is on the nodes. Its missing blocks are computed under their old keys, and a node names
such a block only if its digest is that of the first run. A freed version is computed only in the regions that
are read, as a temporary with a new id.

Planning runs on the I/O thread, so its methods are generators that yield when a heartbeat may be due.
"""

from collections import defaultdict
from collections.abc import Callable, Generator
from typing import NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from reorder.driver.core import partial_stages
from reorder.driver.core.block_listing import BlockIndex
from reorder.driver.entry import Entry, StageRecord
from reorder.primitives.expressions import get_versions
from reorder.primitives.stage import Stage
from reorder.protocol.grid import Region
from reorder.protocol.identifiers import VersionId
from reorder.protocol.tree import TASK_DIGEST_DTYPE
from reorder.protocol.version import Version, get_member_shard

STAGE_COST = 4
"""Planning a stage takes as long as following the reads of this many blocks."""
SLICE_COST = 5000
"""The planner yields after this many blocks, which take about 0.1 s."""
MAX_REPEATED_FRACTION = 0.9
"""Of the tiles in the log. The full replay does little more, needs less memory, and commits on its way."""

_Result = TypeVar("_Result")
Planning = Generator[None, None, _Result]


class UnrestrictableReplayError(Exception):
    """Only the full replay can, or should, restore the missing blocks. args[0] is the reason."""


class ReplayStep(NamedTuple):
    entry: Entry
    """The derived stages of one entry of the log. It is dispatched, and never enters the window."""
    dead_versions: list[Version]
    """The temporaries that no later step reads."""
    follows_pass: bool
    """The earlier steps must have freed their buffers before this one starts."""


class _PlannedStage(NamedTuple):
    record: StageRecord
    """Of the original."""
    stage: Stage
    expected_digests: dict[int, int]


class ReplayPlanner:
    def __init__(
        self,
        entries: list[Entry],
        index: BlockIndex,
        is_live: Callable[[Version], bool],
        max_cost: float,
        part_count: int,
    ) -> None:
        """entries have retired and not committed. max_cost bounds the number of blocks that are followed."""
        self._entries = entries
        self._index = index
        self._is_live = is_live
        self._remaining_cost = max_cost
        self._slice_cost = 0
        self._part_count = part_count
        self._reads: defaultdict[Version, list[Region]] = defaultdict(list)
        self._indivisible: set[Version] = set()
        self._temporaries: dict[Version, Version] = {}
        """By the freed version for which each stands."""
        self._producers: dict[Version, tuple[Entry, int]] = {}
        self.tile_count = 0
        """The tiles that run again."""

    def plan_steps(self, allocate_id: Callable[[], VersionId]) -> Planning[list[ReplayStep]]:
        """Return the steps in program order, or raise UnrestrictableReplayError."""
        plans = []
        for entry in reversed(self._entries):
            plans.append((entry, (yield from self._plan_entry(entry))))
        if self.tile_count > MAX_REPEATED_FRACTION * sum(entry.load.tasks for entry in self._entries):
            raise UnrestrictableReplayError("the missing blocks depend on nearly every tile")
        replacements = {}
        for version, temporary in self._temporaries.items():
            replacements[version] = replacements[temporary] = replace(temporary, id=allocate_id())
        steps, unread = [], set(replacements.values())
        for entry, passes in plans:
            for plan in passes:
                step = _make_step_entry(entry, plan, replacements)
                versions = [*step.get_output_versions(), *(v for item in step.records for v in item.inputs)]
                dead_versions = [version for version in dict.fromkeys(versions) if version in unread]
                steps.append(ReplayStep(step, dead_versions, plan is not passes[-1]))
                unread.difference_update(versions)
                yield from self._yield_if_due(len(plan))
        return steps[::-1]

    def _add_cost(self, cost: int) -> None:
        self._remaining_cost -= cost
        if self._remaining_cost < 0:
            raise UnrestrictableReplayError("planning would take a large part of the time of the full replay")

    def _yield_if_due(self, cost: int) -> Planning[None]:
        """cost is that of the work since the last call."""
        self._slice_cost += cost
        if self._slice_cost >= SLICE_COST:
            self._slice_cost = 0
            yield

    def _plan_entry(self, entry: Entry) -> Planning[list[list[_PlannedStage]]]:
        """Return the stages of each pass that runs again, the last pass first."""
        passes: list[list[_PlannedStage]] = [[]]
        for stage_index in reversed(range(len(entry.records))):
            stage = entry.records[stage_index].stage
            if stage.released is not None:
                passes.append([])
            elif any(output.version.id or output.version in self._reads for output in stage.outputs):
                passes[-1] += yield from self._plan_stage(entry, stage_index)
                yield from self._yield_if_due(STAGE_COST + stage.loop.placement.block_count // 64)
        return [plan[::-1] for plan in passes if plan]

    def _plan_stage(self, entry: Entry, stage_index: int) -> Planning[list[_PlannedStage]]:
        record = entry.records[stage_index]
        stage, plan, blocks = record.stage, [], set[int]()
        if stage.kernel is None and len(stage.operands) > 1:
            # The other operands are the barrier between passes, which the order of the steps replaces.
            stage = replace(stage, operands=stage.operands[:1])
        if (divided := self._divide_stage(stage)) is not None:
            return [(yield from self._plan_run(entry, stage_index, divided))]
        for version in (output.version for output in stage.outputs):
            lost_blocks, holders = self._locate_blocks(version)
            blocks.update(lost_blocks)
            if holders:
                shards = {block: get_member_shard(member) for block, member in holders.items()}
                source = replace(version, placement=version.placement.assign_blocks(shards))
                self._add_cost(STAGE_COST)
                plan.append(
                    _PlannedStage(record, partial_stages.make_copy_stage(source, version, holders), {})
                )
        if not blocks:
            return plan
        for version in (output.version for output in stage.outputs if not output.version.id):
            self._temporaries[version] = version
        shared_blocks = set((yield from self._find_shared_blocks(stage, list(blocks))))
        plan += yield from self._plan_shared_blocks(record, sorted(shared_blocks))
        if blocks - shared_blocks:
            selection = partial_stages.select_blocks(replace(stage, base=None), blocks - shared_blocks)
            plan.append((yield from self._plan_run(entry, stage_index, selection)))
        return plan

    def _divide_stage(self, stage: Stage) -> Stage | None:
        version = stage.outputs[0].version
        if version.id or len(stage.outputs) > 1 or version in self._indivisible:
            return None
        if not partial_stages.has_divisible_operands(stage):
            return None
        if (
            divided := partial_stages.divide_stage(stage, self._reads[version], self._part_count)
        ) is not None:
            self._temporaries[version] = divided.outputs[0].version
        return divided

    def _locate_blocks(self, version: Version) -> tuple[list[int], dict[int, int]]:
        """Return the required blocks that no member has, and a source for each that its primary lacks."""
        blocks = self._index.get_missing_blocks(version)
        if not self._is_live(version):
            read_blocks = partial_stages.find_blocks(version.blocks, self._reads.get(version, ()))
            blocks = sorted(set(blocks).intersection(read_blocks)) if version.id else read_blocks
        holders = self._index.find_copies(version, blocks) if version.id else {}
        return [block for block in blocks if block not in holders], holders

    def _plan_run(self, entry: Entry, stage_index: int, stage: Stage) -> Planning[_PlannedStage]:
        """Record what stage, which is derived from a stage of entry, reads."""
        if not entry.is_reproducible or entry.runs_alone:
            raise UnrestrictableReplayError("a launch that would run again is not reproducible")
        record, blocks = entry.records[stage_index], stage.loop.placement.get_all_blocks()
        self._add_cost(STAGE_COST + len(blocks) * bool(record.inputs))
        if not partial_stages.has_divisible_operands(stage):
            self._indivisible.update(record.inputs)
        for block in blocks if record.inputs else ():
            for version, region in stage.get_block_reads(block):
                self._reads[version].append(region)
            yield from self._yield_if_due(1)
        self.tile_count += partial_stages.count_tiles(record.stage, stage)
        is_checked = not stage.is_upload and any(output.version.id for output in stage.outputs)
        return _PlannedStage(record, stage, get_digests(entry, stage_index, [*blocks]) if is_checked else {})

    def _find_shared_blocks(self, stage: Stage, blocks: list[int]) -> Planning[list[int]]:
        shared_blocks: list[int] = []
        for start in range(0, len(blocks), SLICE_COST) if stage.base is not None else ():
            shared_blocks += filter(stage.is_block_shared, part := blocks[start : start + SLICE_COST])
            yield from self._yield_if_due(len(part))
        return shared_blocks

    def _plan_shared_blocks(self, record: StageRecord, blocks: list[int]) -> Planning[list[_PlannedStage]]:
        """Copy blocks that a partial write shared, from the nearest version that has or wrote each."""
        target, source, plan = record.stage.outputs[0].version, record.stage.base, []
        while blocks and source is not None:
            self._add_cost(1 + len(blocks) // 8)
            copied, blocks, digests, base = blocks, [], {}, None
            if not source.id:
                entry, stage_index = self._find_producer(source)
                stage = entry.records[stage_index].stage
                blocks, base = (yield from self._find_shared_blocks(stage, copied)), stage.base
                copied = sorted(set(copied).difference(blocks))
                if copied and len(stage.outputs) > 1:
                    raise UnrestrictableReplayError("a shared block has no digest of its own")
                if copied and not stage.is_upload:
                    digests = get_digests(entry, stage_index, copied)
            if copied:
                for block in copied:
                    self._reads[source].append(source.get_block_region(block))
                    yield from self._yield_if_due(1)
                plan.append(
                    _PlannedStage(record, partial_stages.make_copy_stage(source, target, copied), digests)
                )
            source = base
        return plan

    def _find_producer(self, version: Version) -> tuple[Entry, int]:
        if not self._producers:
            self._producers = {
                output.version: (entry, stage_index)
                for entry in self._entries
                for stage_index, record in enumerate(entry.records)
                for output in record.stage.outputs
            }
        return self._producers[version]


def get_digests(entry: Entry, stage_index: int, blocks: list[int]) -> dict[int, int]:
    """Return the digests with which blocks of a stage finished when entry last ran."""
    records = np.frombuffer(bytes(entry.task_digests), TASK_DIGEST_DTYPE)
    first_tiles = partial_stages.find_first_tiles(entry.records[stage_index].stage.loop, blocks)
    records = records[(records["stage"] == stage_index) & np.isin(records["tile"], first_tiles)]
    digests = dict(zip(records["tile"].tolist(), records["digest"].tolist(), strict=True))
    return {block: digests.get(tile, 0) for block, tile in zip(blocks, first_tiles, strict=True)}


def _make_step_entry(entry: Entry, plan: list[_PlannedStage], replacements: dict[Version, Version]) -> Entry:
    step = Entry([], {}, entry.load, entry.origin, has_returned=entry.has_returned, is_replay=True)
    for stage_index, (record, stage, digests) in enumerate(plan):
        derived = partial_stages.substitute_versions(stage, replacements)
        inputs = [version for operand in derived.operands for version in get_versions(operand.expression)]
        step.records.append(replace(record, stage=derived, inputs=inputs))
        if derived.is_upload:
            step.uploads[derived.outputs[0].version] = entry.uploads[stage.outputs[0].version]
        if digests:
            step.expected_digests[stage_index] = digests
    return step
