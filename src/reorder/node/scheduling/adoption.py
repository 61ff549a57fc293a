"""Lets a task take over what an earlier run of its block has finished, or is about to finish."""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from reorder.node.scheduling.checks import MIN_REUSED_PER_CHECK, ReuseCheck, choose_checked_units
from reorder.node.scheduling.issue import IssueQueue
from reorder.node.scheduling.launch import NodeLaunch, StageCost
from reorder.node.scheduling.reuse import CachedResult, ResultCache
from reorder.node.scheduling.splitting import SplitBlock
from reorder.node.scheduling.states import (
    DETACHED,
    STOPPING,
)
from reorder.node.scheduling.subtasks import can_split_block
from reorder.node.scheduling.table import TaskTable
from reorder.node.scheduling.task import (
    BlockTask,
    ProbeTask,
    find_block_task,
)
from reorder.protocol.fragments import copy_bytes
from reorder.protocol.messages import TaskSummary
from reorder.storage.interface import Buffer, StorageFullError, Store


class ResultAdopter:
    def __init__(self, store: Store, issue: IssueQueue, cache: ResultCache, table: TaskTable) -> None:
        self._store = store
        self._issue = issue
        self._cache = cache
        self._table = table

    def link_detached_tasks(self, launch: NodeLaunch) -> None:
        """Let the tasks of earlier epochs that launch replays keep running."""
        for task in self._issue.running.values():
            if task.state is DETACHED:
                for stage_index, stage in enumerate(launch.descriptor.stages):
                    if (
                        stage.outputs
                        and stage.outputs[0].version.serial == task.stage.outputs[0].version.serial
                    ):
                        task.attempt.replay = (launch, stage_index)

    def abandon_unlinked_tasks(self) -> None:
        """After a Squash, a launch that has not been replayed may never be, and must have no more effects."""
        for task in self._issue.running.values():
            if task.state is DETACHED and task.attempt.replay is None:
                task.set_state(STOPPING)

    def claim_running_task(self, task: BlockTask) -> bool:
        """Return whether task now waits for a run of its block that began in an earlier epoch."""
        for other in self._issue.running.values():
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
        if self._cache.find_result(task) is None:
            self._issue.add_task(task)
        else:
            probe = ProbeTask(task)
            self._table.open_child(probe)
            self._issue.add_task(probe)

    def handle_input_keys(self, probe: ProbeTask, input_keys: bytes) -> None:
        """Adopt what matches input_keys, and queue the parent of probe for the rest."""
        task = probe.parent
        task.seconds += probe.seconds
        self._table.end_task(probe)
        if (cached := self._cache.find_result(task)) is None:
            self._issue.add_task(task)
            return
        if cached.cost is not None:
            task.launch.costs.setdefault(task.key[1], cached.cost)
        matches = cached.result.match_units(input_keys)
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
            if is_checked:
                units = choose_checked_units(cached.result, matches, task.key[0] + task.block)
                task.check = ReuseCheck(units, None, cached.result.get_sent_results(units))
            self._adopt_tiles(task, cached, matches)
        else:
            if is_whole:
                task.check = ReuseCheck(
                    range(len(matches)), cached.result.digest, cached.result.get_sent_results()
                )
            self._cache.discard_result(cached)
            self._issue.add_task(task)

    def _admit_check(self, task: BlockTask, cached: CachedResult, matches: NDArray[np.bool_]) -> bool:
        """Return whether task runs tiles that it could reuse. One block per executor always does."""
        launch, match_count = task.launch, int(np.count_nonzero(matches))
        if not (cached.has_launch_failed and task.stage.per_tile and match_count):
            return False
        launch.checked_count += 1
        is_cheap = MIN_REUSED_PER_CHECK <= match_count < len(matches)
        return is_cheap or launch.checked_count <= launch.context.member.executor_count

    def _adopt_block(self, task: BlockTask, cached: CachedResult) -> None:
        if not self._table.verify_digest(task, cached.result.digest):
            return
        for key, source_key in zip(task.get_output_keys(), cached.keys, strict=True):
            task.launch.resolver.add_alias(key, source_key)
        task.reused_count = task.tile_count
        self._cache.discard_result(cached)
        self._table.complete_result(task, cached.result)

    def _adopt_tiles(self, task: BlockTask, cached: CachedResult, matches: NDArray[np.bool_]) -> None:
        try:
            split = self._table.split_block(task)
        except StorageFullError as error:
            self._table.fail_allocation(task, error)
            return
        self._copy_output(split, cached, matches, 0)

    def _copy_output(
        self, split: SplitBlock, cached: CachedResult, matches: NDArray[np.bool_], index: int
    ) -> None:
        """Copy the cached blocks from index on, which may be on disk. If one is gone, adopt nothing."""
        if index == len(cached.keys):
            checked_ranks = split.task.check.units if split.task.check else None
            on_end = partial(self._finish_adoption, split, cached, matches)
            split.start_job(partial(split.compute_tiles_digest, checked_ranks), on_end)
        elif (source := self._store.acquire(cached.keys[index])) is not None:
            self._store.open_memory(source, partial(self._start_copy, split, cached, matches, index, source))
        else:
            self._abandon_adoption(split.task, cached)

    def _start_copy(
        self,
        split: SplitBlock,
        cached: CachedResult,
        matches: NDArray[np.bool_],
        index: int,
        source: Buffer,
        memory: memoryview | None,
    ) -> None:
        def finish_copy(_: None) -> None:
            self._store.release(source)
            if not split.task.is_cancelled:
                self._copy_output(split, cached, matches, index + 1)

        if memory is not None and not split.task.is_cancelled:
            split.start_job(lambda targets: copy_bytes(targets[index], memory), finish_copy)
            return
        if not split.task.is_cancelled:
            self._abandon_adoption(split.task, cached)
        self._store.release(source)

    def _abandon_adoption(self, task: BlockTask, cached: CachedResult) -> None:
        task.check = None
        self._cache.discard_result(cached)
        self._table.resolved.append(task)

    def _finish_adoption(
        self, split: SplitBlock, cached: CachedResult, matches: NDArray[np.bool_], checked_digest: int | None
    ) -> None:
        task = split.task
        if task.is_cancelled:
            return
        if check := task.check:
            task.check = check._replace(digest=checked_digest)
            matches[check.units.start : check.units.stop] = False
        split.result, split.is_pending = cached.result.select_units(matches), ~matches
        reused_count = task.reported_count = int(np.count_nonzero(matches))
        task.launch.context.tree.record_summary(task.key, TaskSummary(), reused_count, 0.0, reused_count)
        self._cache.discard_result(cached)
        self._table.resolved.append(task)
