"""Lets a task take over what an earlier run of its block has finished, or is about to finish."""

from functools import partial
from math import inf
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.node.context import EpochContext
from reorder.node.scheduling.checks import MIN_REUSED_PER_CHECK, ReuseCheck, choose_checked_units
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.launch import NodeLaunch, StageCost
from reorder.node.scheduling.reuse import KeptResult, KeptResults
from reorder.node.scheduling.splitting import SplitBlock
from reorder.node.scheduling.states import (
    DETACHED,
    STOPPING,
)
from reorder.node.scheduling.subtasks import can_split_block
from reorder.node.scheduling.table import TaskTable
from reorder.node.scheduling.task import (
    DETACHED_SECONDS,
    BlockTask,
    ChildTask,
    ProbeTask,
    Task,
    find_block_task,
)
from reorder.primitives.stage import Operand, Stage, make_decoder
from reorder.protocol.block_bytes import copy_bytes
from reorder.protocol.messages import TaskSummary
from reorder.storage.interface import Buffer, StorageFullError, Store

REATTACH_TIMEOUT_SECONDS = 600.0
"""How long a tile without effects keeps running for a driver that may only be suspended."""


_decode_exports = make_decoder(tuple[Operand, ...])


class LoadTask(ChildTask):
    """Reads the next block of an exported result from scratch, so that parent can adopt it."""

    has_own_stage = True

    def __init__(self, parent: BlockTask, cached: KeptResult, input_keys: bytes) -> None:
        index = len(cached.keys)
        operand, output = _decode_exports(cached.exports)[index], parent.stage.outputs[index]
        super().__init__(parent, Stage(parent.stage.loop, (operand,), (output,)), parent.block)
        self.cached = cached
        self.input_keys = input_keys
        self.scratch_bytes = sum(self.get_output_sizes())


class _TileAdoption(NamedTuple):
    split: SplitBlock
    cached: KeptResult
    matches: NDArray[np.bool_]
    checked_units: range | None
    """The matching units that run again."""


def _has_moved_effects(task: Task, context: EpochContext) -> bool:
    """Such a task has DETACHED_SECONDS to finish its tile, whose result then moves to the new primary."""
    owner = find_block_task(task) if task.launch.command.side_effects else None
    return owner is not None and context.view.shards[owner.shard].holders[:1] != (context.index,)


class ResultAdopter:
    def __init__(self, store: Store, issue: IssueQueue, cache: KeptResults, table: TaskTable) -> None:
        self._store = store
        self._issue = issue
        self._cache = cache
        self._table = table
        self._driver: str | None = None
        """The last that was attached."""
        self._replay_sequences: set[int] = set()
        """Of the launches of this epoch to which a detached task has been linked."""

    def begin_epoch(self, context: EpochContext) -> None:
        """Decide how long each detached task may wait for its replay."""
        view, driver = context.view, context.view.driver
        self._replay_sequences.clear()
        for task in self._issue.running.values():
            if task.state is not DETACHED:
                continue
            if driver not in (None, self._driver):
                task.set_state(STOPPING)
            elif task.launch.command.side_effects:
                # An attached driver sends the replay once the former leases have expired, or StopEffects.
                awaits_replay = driver and not _has_moved_effects(task, context)
                task.attempt.replay_timeout = inf if awaits_replay else DETACHED_SECONDS
            elif driver or view.has_detached_silent_driver:
                task.attempt.replay_timeout = DETACHED_SECONDS if driver else REATTACH_TIMEOUT_SECONDS
        self._driver = driver or self._driver

    def link_detached_tasks(self, launch: NodeLaunch) -> None:
        """Let the tasks of earlier epochs that launch replays keep running."""
        for task in self._issue.running.values():
            if task.state is DETACHED and not _has_moved_effects(task, launch.context):
                for stage_index, stage in enumerate(launch.descriptor.stages):
                    if (
                        stage.outputs
                        and stage.outputs[0].version.serial == task.stage.outputs[0].version.serial
                    ):
                        task.attempt.replay = (launch, stage_index)
                        self._replay_sequences.add(launch.sequence)

    def abandon_unlinked_tasks(self) -> None:
        """After a Squash, a launch that has not been replayed may never be, and must have no more effects."""
        for task in self._issue.running.values():
            if task.state is DETACHED and task.attempt.replay is None:
                task.set_state(STOPPING)

    def claim_running_task(self, task: BlockTask) -> bool:
        """Return whether task now waits for a run of its block that began in an earlier epoch."""
        for other in self._issue.running.values() if task.key[0] in self._replay_sequences else ():
            if (
                other.state is DETACHED
                and other.attempt.replay == (task.launch, task.key[1])
                and (find_block_task(other) or other).block == task.block
            ):
                other.attempt.waiting_task = task
                task.pending_count += 1
        return task.pending_count > 0

    def queue_task(self, task: BlockTask) -> None:
        """Queue task, or first its probe if there is a result that it may adopt."""
        if (cached := self._cache.find_result(task)) is None:
            self._issue.add_task(task)
            return
        self._table.open_child(probe := ProbeTask(task))
        if cached.has_launch_failed:
            self._issue.add_task(probe)
        else:
            self._issue.add_replay_probe(probe)

    def handle_input_keys(self, probe: ProbeTask, input_keys: bytes) -> None:
        """Adopt what matches input_keys, and queue the parent of probe for the rest."""
        probe.parent.seconds += probe.seconds
        self._table.end_task(probe)
        self._adopt_result(probe.parent, input_keys)

    def handle_load(self, load: LoadTask, has_succeeded: bool) -> None:
        """A load fails if the client has deleted its object. The parent of load then runs."""
        if has_succeeded:
            self._cache.add_loaded_block(load.cached, load.output_buffers[0], len(load.parent.stage.outputs))
        else:
            self._cache.discard_result(load.cached)
        self._table.end_task(load)
        self._adopt_result(load.parent, load.input_keys)

    def _adopt_result(self, task: BlockTask, input_keys: bytes) -> None:
        if (cached := self._cache.find_result(task)) is None:
            self._issue.add_task(task)
            return
        if cached.cost is not None:
            task.launch.costs.setdefault(task.key[1], cached.cost)
        matches = cached.result.match_units(input_keys)
        if cached.is_exported and matches.any():
            load = LoadTask(task, cached, input_keys)
            self._table.open_child(load)
            self._issue.add_task(load)
            return
        is_whole = matches.all() and cached.result.digest is not None
        is_checked = self._admit_check(task, cached, matches)
        if is_whole and not is_checked:
            self._adopt_block(task, cached)
        elif (
            matches.any()
            and (task.tile_count > 1 or not is_whole)
            and can_split_block(task.stage, task.tile_count)
        ):
            task.launch.costs.setdefault(task.key[1], StageCost(0.0, 0.0))
            seed = task.key[0] + task.block
            units = choose_checked_units(cached.result, matches, seed) if is_checked else None
            self._adopt_tiles(task, cached, matches, units)
        else:
            self._end_adoption(task, cached, range(len(matches)) if is_whole else None, cached.result.digest)
            self._issue.add_task(task)

    def _end_adoption(
        self, task: BlockTask, cached: KeptResult, units: range | None = None, digest: int | None = None
    ) -> None:
        """Discard cached. If task runs units of it again, their outputs must have digest."""
        task.check = (
            None if units is None else ReuseCheck(units, digest, cached.result.get_sent_results(units))
        )
        self._cache.discard_result(cached)

    def _admit_check(self, task: BlockTask, cached: KeptResult, matches: NDArray[np.bool_]) -> bool:
        """Return whether task runs tiles that it could reuse. One block per executor always does."""
        launch, match_count = task.launch, int(np.count_nonzero(matches))
        if not (cached.has_launch_failed and task.stage.per_tile and match_count):
            return False
        if launch.command.side_effects:  # It adopts only its own results, and a mismatch repeats effects.
            return False
        launch.checked_count += 1
        is_cheap = MIN_REUSED_PER_CHECK <= match_count < len(matches)
        return is_cheap or launch.checked_count <= launch.context.member.executor_count

    def _adopt_block(self, task: BlockTask, cached: KeptResult) -> None:
        if not self._table.verify_digest(task, cached.result.digest):
            return
        for key, source_key in zip(task.get_output_keys(), cached.keys, strict=True):
            task.launch.resolver.add_alias(key, source_key)
        task.reused_count = task.tile_count
        self._cache.discard_result(cached)
        self._table.complete_result(task, cached.result)

    def _adopt_tiles(
        self, task: BlockTask, cached: KeptResult, matches: NDArray[np.bool_], checked_units: range | None
    ) -> None:
        try:
            split = self._table.split_block(task)
        except StorageFullError as error:
            self._table.fail_allocation(task, error)
            return
        self._copy_output(_TileAdoption(split, cached, matches, checked_units), 0)

    def _copy_output(self, adoption: _TileAdoption, index: int) -> None:
        """Copy the cached blocks from index on, which may be on disk. If one is gone, adopt nothing."""
        split, cached, _, checked_units = adoption
        if index == len(cached.keys):
            on_end = partial(self._finish_adoption, adoption)
            split.start_job(partial(split.compute_tiles_digest, checked_units), on_end)
        elif (source := self._store.acquire(cached.keys[index])) is not None:
            self._store.open_memory(source, partial(self._start_copy, adoption, index, source))
        else:
            self._abandon_adoption(adoption)

    def _start_copy(
        self, adoption: _TileAdoption, index: int, source: Buffer, memory: memoryview | None
    ) -> None:
        split = adoption.split

        def finish_copy(_: None) -> None:
            self._store.release(source)
            if not split.task.is_cancelled:
                self._copy_output(adoption, index + 1)

        if memory is not None and not split.task.is_cancelled:
            split.start_job(lambda targets: copy_bytes(targets[index], memory), finish_copy)
            return
        if not split.task.is_cancelled:
            self._abandon_adoption(adoption)
        self._store.release(source)

    def _abandon_adoption(self, adoption: _TileAdoption) -> None:
        self._end_adoption(adoption.split.task, adoption.cached)
        self._table.resolved.append(adoption.split.task)

    def _finish_adoption(self, adoption: _TileAdoption, checked_digest: int | None) -> None:
        split, cached, matches, checked_units = adoption
        if (task := split.task).is_cancelled:
            return
        if checked_units is not None:
            matches[checked_units.start : checked_units.stop] = False
        split.result, split.is_pending = cached.result.select_units(matches), ~matches
        reused_count = task.reported_count = int(np.count_nonzero(matches))
        task.launch.context.tree.record_summary(
            task.key, TaskSummary(), reused_count, 0.0, reused_count, task.stage.per_tile
        )
        self._end_adoption(task, cached, checked_units, checked_digest)
        self._table.resolved.append(task)
