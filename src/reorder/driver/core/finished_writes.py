"""Keeps the written objects and chunks of a launch in a new epoch.

A *writer* is a stage that creates objects in scratch or staged files. Those outlive the node that wrote them,
so the next dispatch skips each finished block of a writer, and the tasks that only computed its input.
See journal/decisions/finished-writes.md.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

import numpy as np
from msgspec.structs import replace

from reorder.driver.core import partial_stages
from reorder.driver.core.resumption import has_unverified_source, has_user_code
from reorder.driver.entry import Entry, FinishedWrites
from reorder.primitives.expressions import Stored
from reorder.primitives.pins import PIN_CHANNEL
from reorder.primitives.scratch_arrays import WriterPayload
from reorder.primitives.stage import Stage
from reorder.protocol.identifiers import Epoch
from reorder.protocol.messages import (
    DIGEST_MODULUS,
    RESULT_CHANNEL,
    FinishedBlock,
    LaunchSummary,
    TaskOutput,
    TaskProperties,
)
from reorder.protocol.tree import LATE_RESULT_TILE, TASK_DIGEST_DTYPE, weight_digest


class _StageGraph:
    """The stages of one entry, by index."""

    def __init__(self, entry: Entry) -> None:
        self.stages = stages = [record.stage for record in entry.records]
        self.producers = {
            output.version: index for index, stage in enumerate(stages) for output in stage.outputs
        }
        self.writers = {index for index, stage in enumerate(stages) if stage.is_writer(entry.stages_files)}
        self.inputs = [
            {self.producers[version] for version in record.inputs if version in self.producers}
            for record in entry.records
        ]
        readers = defaultdict[int, list[int]](list)
        for index, producers in enumerate(self.inputs):
            for producer in producers:
                readers[producer].append(index)
        self.exports = {
            producer: indices
            for producer, indices in readers.items()
            if all(_exports_blocks(stages[index], stages[producer]) for index in indices)
        }
        """By each stage whose blocks are only copied to scratch: its writers."""


def _exports_blocks(stage: Stage, producer: Stage) -> bool:
    """Return whether each block of stage writes the same block of an output of producer to scratch."""
    if not stage.writes_scratch or type(values := stage.operands[0].expression) is not Stored:
        return False
    is_output = any(output.version is values.version for output in producer.outputs)
    is_aligned = stage.loop.placement.block_count == producer.loop.placement.block_count
    return is_output and is_aligned and stage.loop.tiles == values.version.blocks


def can_keep_writes(entry: Entry) -> bool:
    """Return whether the result of entry is written, from values that a further dispatch reproduces."""
    has_writer = entry.stages_files or any(type(item.stage.kernel) is WriterPayload for item in entry.records)
    if not has_writer or entry.runs_to_end:
        return False
    graph = _StageGraph(entry)
    # A stage without a kernel is a copy, and the tiles of a recomputed function are compared with digests.
    return not any(
        has_user_code(stage) or has_unverified_source(stage)
        for index, stage in enumerate(graph.stages)
        if stage.kernel is not None and index not in graph.writers and index not in graph.exports
    )


def collect_finished_writes(entry: Entry, epoch: Epoch) -> FinishedWrites:
    """Return what has been reported of the dispatch of entry. Call this before that is undone."""
    digests = np.frombuffer(bytes(entry.task_digests), TASK_DIGEST_DTYPE)
    late_stages = digests["stage"][digests["tile"] == LATE_RESULT_TILE]
    digests = digests[~np.isin(digests["stage"], late_stages)]
    outputs = defaultdict[tuple[int, int], list[TaskOutput]](list)
    for output in entry.outputs:
        outputs[output.key[1:]].append(output)
    return FinishedWrites(
        entry.records,
        (epoch, entry.sequence),
        {(stage, tile): digest for stage, tile, digest in digests.tolist()},
        dict(outputs),
        entry.summary.properties,
    )


def add_finished_blocks(writes: FinishedWrites, blocks: Iterable[FinishedBlock]) -> None:
    """Add the blocks that nodes have listed, because the end of an epoch drops the reports in flight."""
    for block in blocks:
        if (block.epoch, block.key[0]) == writes.dispatch and block.key[1:] not in writes.digests:
            writes.digests[block.key[1:]] = block.digest
            writes.outputs[block.key[1:]] = [TaskOutput(block.key, *item) for item in block.outputs]
            writes.properties |= block.properties


def configure_object_conflicts(entry: Entry, is_resumed: bool) -> None:
    """Decide, for a further dispatch of entry, whether an object that exists completes its writer.

    A lost node may have written it without a report. It is one valid result of its task, unless that task
    had other inputs, or the object must agree with another output or with an effect of the same run.
    """
    stages = [record.stage for record in entry.records]
    if not any(type(stage.kernel) is WriterPayload for stage in stages):
        return
    entry.has_stale_objects |= not is_resumed
    is_valid = not (entry.has_stale_objects or entry.side_effects or any(map(has_unverified_source, stages)))
    for producer, writers in (graph := _StageGraph(entry)).exports.items():
        for stage in (graph.stages[index] for index in writers):
            is_only_output = len(graph.stages[producer].outputs) == 1
            stage.keeps_object = is_valid and is_only_output and type(stage.kernel) is WriterPayload


def apply_finished_writes(entry: Entry, writes: FinishedWrites) -> dict[int, bytes]:
    """Give entry, whose sequence is new, the reports of the skipped tasks. Return Dispatch.skipped_blocks."""
    graph = _StageGraph(entry)
    first_tiles = [
        partial_stages.find_first_tiles(stage.loop, range(stage.loop.placement.block_count))
        for stage in graph.stages
    ]
    finished = [
        np.array([(index, tile) in writes.digests for tile in tiles], bool)
        for index, tiles in enumerate(first_tiles)
    ]
    masks = _find_skipped_blocks(entry, graph, finished)
    digests, counts, properties = list[tuple[int, int, int]](), Counter[bool](), writes.properties
    for index, mask in masks.items():
        stage, blocks = graph.stages[index], np.flatnonzero(mask).tolist()
        counts[stage.per_tile] += partial_stages.count_tiles(
            stage, partial_stages.select_blocks(stage, blocks)
        )
        if stage.released is None:
            tiles = (first_tiles[index][block] for block in blocks)
            digests += [(index, tile, writes.digests[index, tile]) for tile in tiles]
        if index in graph.writers and stage.digested is not None:
            properties |= TaskProperties.IRREPRODUCIBLE  # The barrier after it reads zeros instead.
    skipped_keys = {(index, tile) for index, tile, _ in digests}
    entry.outputs = [
        replace(output, key=(entry.sequence, *key))
        for key, outputs in writes.outputs.items()
        for output in outputs
        if key in skipped_keys or _describes_read(output, graph.stages[key[0]])
    ]
    entry.task_digests = bytearray(np.array(digests, TASK_DIGEST_DTYPE).tobytes())
    entry.summary = LaunchSummary(
        sum(weight_digest(digest, index) for index, _, digest in digests) % DIGEST_MODULUS,
        properties,
        counts.total(),
        reused_tile_count=counts.total(),
        call_count=counts[True],
        reused_call_count=counts[True],
    )
    return {index: mask.tobytes() for index, mask in masks.items()}


def _describes_read(output: TaskOutput, stage: Stage) -> bool:
    """Return whether output has digests of values that may have been written. A rerun must match them."""
    return output.channel == PIN_CHANNEL or (output.channel == RESULT_CHANNEL and stage.kernel is None)


def _find_skipped_blocks(
    entry: Entry, graph: _StageGraph, finished: list[np.ndarray]
) -> dict[int, np.ndarray]:
    """Return a mask of blocks for each stage that skips any. finished has the mask of each stage."""
    masks = {index: finished[index] for index in graph.writers}
    for producer, writers in graph.exports.items():
        # The objects of one block must come from one run of it.
        is_written: np.ndarray = np.all([finished[index] for index in (producer, *writers)], axis=0)
        masks.update(dict.fromkeys((producer, *writers), is_written))
    live_versions = entry.get_cached_versions()
    live_versions.update(version for value in entry.writes.values() if value for version in value.versions)
    releases, pending = defaultdict[int, list[int]](list), []
    for index, stage in enumerate(graph.stages):
        if stage.released in graph.producers:
            releases[graph.producers[stage.released]].append(index)
        elif not masks.get(index, finished[index]).all():
            pending.append(index)
        elif any(output.version in live_versions for output in stage.outputs):
            masks.pop(index, None)
            pending.append(index)
    needed = set(pending)
    while pending:
        index = pending.pop()
        if index not in masks or not masks[index].all():
            dependencies = {*graph.inputs[index], *releases[index]} - needed
            needed |= dependencies
            pending += dependencies
    for index in set(range(len(graph.stages))) - needed:
        masks[index] = np.ones_like(finished[index])
    return {index: mask for index, mask in sorted(masks.items()) if mask.any()}
