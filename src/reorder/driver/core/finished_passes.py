"""Keeps the finished passes of the oldest running launch in a new epoch.

The driver has the digest of each of their blocks, so it can treat them as a launch that has retired: their
versions keep their ids, and the restricted replay restores what is missing. Restoring one block of a pass
can need all of its buffers, so the results are also copied to their backups, as often as a cut would be.
See journal/decisions/restricted-replay.md.
"""

from collections.abc import Container

import numpy as np
from msgspec.structs import replace

from reorder.driver.core.cut_policy import CutPolicy
from reorder.driver.core.dispatch import Dispatcher
from reorder.driver.core.finished_writes import can_keep_writes
from reorder.driver.core.versions import VersionTable
from reorder.driver.entry import Entry, Load, StageRecord
from reorder.protocol.identifiers import NO_SEQUENCE
from reorder.protocol.messages import DIGEST_MODULUS, LaunchSummary
from reorder.protocol.tree import LATE_RESULT_TILE, TASK_DIGEST_DTYPE, weight_digest
from reorder.protocol.version import Version


def find_pass_ends(records: list[StageRecord]) -> list[int]:
    """Return the numbers of stages after which a buffer has just been released, and none exists."""
    buffers = {record.stage.released for record in records}
    ends, buffer_count = [], 0
    for index, record in enumerate(records[:-1]):
        buffer_count += sum(output.version in buffers for output in record.stage.outputs)
        if record.stage.released is not None and not (buffer_count := buffer_count - 1):
            ends.append(index + 1)
    return ends


def _get_results(records: list[StageRecord]) -> list[Version]:
    """Return the outputs that are not buffers."""
    buffers = {record.stage.released for record in records}
    versions = (output.version for record in records for output in record.stage.outputs)
    return [version for version in versions if version not in buffers]


def _find_live_results(entry: Entry, stage_count: int) -> list[Version]:
    """Return the outputs of the first stage_count stages that a later stage or a register refers to."""
    used = {version for record in entry.records[stage_count:] for version in record.inputs}
    used.update(version for value in entry.writes.values() if value for version in value.versions)
    return [version for version in _get_results(entry.records[:stage_count]) if version in used]


class FinishedPasses:
    """The first stage_count stages of entry, as they were when an epoch ended."""

    def __init__(self, entry: Entry, stage_count: int) -> None:
        self.entry = entry
        records = entry.records[:stage_count]
        digests = np.frombuffer(bytes(entry.task_digests), TASK_DIGEST_DTYPE)
        digests = digests[digests["stage"] < stage_count]
        tile_count = sum(record.stage.loop.tile_count for record in records if not record.stage.is_upload)
        call_count = sum(record.stage.loop.tile_count for record in records if record.stage.per_tile)
        digest = sum(map(weight_digest, digests["digest"].tolist(), digests["stage"].tolist()))
        self.log_entry = replace(
            entry,
            records=records,
            load=Load(1, tile_count, entry.load.nbytes),
            properties=entry.properties | entry.summary.properties,
            summary=LaunchSummary(
                digest % DIGEST_MODULUS,
                entry.summary.properties,
                tile_count,
                reused_tile_count=tile_count,
                call_count=call_count,
                reused_call_count=call_count,
            ),
            task_digests=bytearray(digests.tobytes()),
            outputs=[output for output in entry.outputs if output.key[1] < stage_count],
        )
        """What the restricted replay takes for the youngest retired entry."""
        self.live_versions: Container[Version] = set(_find_live_results(entry, stage_count))
        self._results = _get_results(records)
        self._kept_results = [replace(version) for version in self._results]

    def restore_entry(self, versions: VersionTable) -> None:
        """Give entry, whose dispatch has been undone, the ids and the reports of its finished passes."""
        entry, log_entry = self.entry, self.log_entry
        versions.transfer_ids(self._kept_results, self._results)
        entry.finished_stage_count, entry.summary = len(log_entry.records), log_entry.summary
        entry.task_digests, entry.outputs = bytearray(log_entry.task_digests), [*log_entry.outputs]


class PassTracker:
    """Follows one entry in one epoch."""

    def __init__(self, entry: Entry, policy: CutPolicy, now: float) -> None:
        self.entry, self.sequence = entry, entry.sequence
        self._policy = policy
        is_eligible = not (entry.side_effects or entry.runs_to_end or entry.cache_plan)
        self._pass_ends = find_pass_ends(entry.records) if is_eligible and not can_keep_writes(entry) else []
        self._block_counts = np.zeros(len(entry.records), np.int64)
        """By stage: the blocks whose digests have arrived."""
        self._late_stages: set[int] = set()
        """A finished block of these may have a result that has not arrived."""
        self._digest_bytes = self._finished_count = 0
        self._copy_sequence, self._copy_time, self._copying_count = NO_SEQUENCE, now, 0
        self._copied_count = entry.finished_stage_count
        self._copied_versions: set[Version] = set()
        """In this epoch."""
        self._new_versions: list[Version] = []

    def _count_finished_stages(self) -> int:
        entry = self.entry
        if self._pass_ends and len(entry.task_digests) > self._digest_bytes:
            digests = np.frombuffer(entry.task_digests[self._digest_bytes :], TASK_DIGEST_DTYPE)
            self._digest_bytes = len(entry.task_digests)
            np.add.at(self._block_counts, digests["stage"], 1)
            self._late_stages.update(digests["stage"][digests["tile"] == LATE_RESULT_TILE].tolist())
            while self._pass_ends and all(
                map(self._is_stage_finished, range(self._finished_count, self._pass_ends[0]))
            ):
                self._finished_count = self._pass_ends.pop(0)
                self._new_versions = []
        return self._finished_count

    def _is_stage_finished(self, index: int) -> bool:
        stage = self.entry.records[index].stage
        if stage.released is not None or stage.is_upload:
            return True
        return index not in self._late_stages and bool(
            self._block_counts[index] == stage.loop.placement.block_count
        )

    def copy_results(self, dispatcher: Dispatcher, free_bytes: int, now: float) -> None:
        """free_bytes, over all nodes, are available beside the launch. No cut may be in progress."""
        replicas, stage_count = dispatcher.tree.replicas, self._count_finished_stages()
        if self._copy_sequence:
            if replicas.is_open(self._copy_sequence):
                return
            self._copy_sequence, self._copy_time = NO_SEQUENCE, now
            self._copied_count = self._copying_count
        if not stage_count or not dispatcher.can_replicate:
            return
        if not self._new_versions and stage_count > self._copying_count:
            versions = _find_live_results(self.entry, stage_count)
            self._new_versions = [version for version in versions if version not in self._copied_versions]
        new_bytes = sum(version.nbytes for version in self._new_versions)
        if not self._new_versions or now - self._copy_time < self._policy.compute_max_age(new_bytes):
            return
        result_bytes = sum(version.nbytes for version in _get_results(self.entry.records))
        if result_bytes * (dispatcher.view.replica_count - 1) <= free_bytes:
            self._copy_sequence = dispatcher.replicate_versions(self._new_versions, False, True)
            self._copied_versions.update(self._new_versions)
        self._copying_count, self._new_versions = stage_count, []

    def take_finished_passes(self) -> FinishedPasses | None:
        """Return those that a restricted replay can keep. Call this before the dispatch is undone."""
        entry, stage_count = self.entry, self._count_finished_stages()
        if entry.runs_alone or entry.properties or entry.summary.properties:
            stage_count = self._copied_count  # A lost block without a copy would need the full replay.
        return FinishedPasses(entry, stage_count) if stage_count else None
