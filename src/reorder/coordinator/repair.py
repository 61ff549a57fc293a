"""The leader's knowledge of which holders have every committed block of their shards."""

from collections import Counter
from collections.abc import Collection
from math import inf

from reorder.coordinator.record import Record

STALL_TIMEOUT = 12.0
"""Two retries of a repair that has found no space."""
SETTLED_REPORT_COUNT = 3
"""By this heartbeat of an epoch, a holder has reported the shards of which it lacked no block."""


class RepairTracker:
    def __init__(self, record: Record) -> None:
        self._record = record
        self._repaired_shards: dict[str, set[int]] = {}
        """By node id, in the current epoch."""
        self._releasable_shards: list[int] = []
        self._finished_ids: set[str] = set()
        """The nodes that lack only blocks which no member has."""
        self._pending_counts: dict[str, float] = {}
        self._report_counts: Counter[str] = Counter()
        self._progress_time = -inf

    def handle_epoch(self) -> None:
        self._repaired_shards, self._releasable_shards, self._finished_ids = {}, [], set()
        self._pending_counts, self._report_counts = {}, Counter()

    def record_progress(self, node_id: str, pending_count: float, now: float) -> None:
        """pending_count is the number of blocks that the node has yet to repair."""
        if pending_count < self._pending_counts.get(node_id, inf):
            self._progress_time = now
        self._pending_counts[node_id] = pending_count

    def is_stalled(self, now: float) -> bool:
        return now - self._progress_time >= STALL_TIMEOUT

    def add_report(self, node_id: str, repaired_shards: list[int], lacks_only_lost_blocks: bool) -> None:
        record = self._record
        self._report_counts[node_id] += 1
        if lacks_only_lost_blocks:
            self._finished_ids.add(node_id)
        known_shards = self._repaired_shards.setdefault(node_id, set())
        if len(repaired_shards) > len(known_shards):
            new_shards = [number for number in repaired_shards if number not in known_shards]
            known_shards.update(new_shards)
            self._releasable_shards += [
                number
                for number in new_shards
                if 0 <= number < len(record.shards)
                and record.shards[number].former_holders
                and len(record.shards[number].holders) >= record.replica_count
                and self.is_repaired(number)
            ]

    def take_releasable_shards(self) -> list[int]:
        """Return, once each, the shards whose former holders may discard their copies."""
        shards, self._releasable_shards = self._releasable_shards, []
        return shards

    def is_repaired(self, number: int) -> bool:
        return 0 < len(self._record.shards[number].holders) == len(self.get_repaired_holders(number))

    def get_repaired_holders(self, number: int) -> list[str]:
        holders = self._record.shards[number].holders
        return [node_id for node_id in holders if number in self._repaired_shards.get(node_id, ())]

    def is_copied(self, number: int) -> bool:
        """Return whether the holders of a shard have each of its blocks that any member has."""
        holders = self._record.shards[number].holders
        return bool(holders) and all(self._has_copied(node_id, number) for node_id in holders)

    def _has_copied(self, node_id: str, number: int) -> bool:
        return node_id in self._finished_ids or number in self._repaired_shards.get(node_id, ())

    def has_copies_without(self, node_ids: Collection[str]) -> bool:
        """Return whether each shard that node_ids store is known to be complete on some other holder."""
        return not self._record.catalog.versions or all(
            any(node_id not in node_ids and self._has_copied(node_id, number) for node_id in shard.holders)
            for number, shard in enumerate(self._record.shards)
            if any(node_id in node_ids for node_id in shard.holders + shard.former_holders)
        )

    def needs_copies(self, node_id: str) -> bool:
        """Return whether node_id is a former holder of a shard that each present holder lacks in part."""
        return bool(self._record.catalog.versions) and any(
            node_id in shard.former_holders
            and not self.get_repaired_holders(number)
            and all(self._report_counts[holder] >= SETTLED_REPORT_COUNT for holder in shard.holders)
            for number, shard in enumerate(self._record.shards)
        )

    def find_absent_holders(self) -> list[str]:
        """Return the absent former holders of the shards that are not known to be complete on a member."""
        record = self._record
        node_ids = {
            node_id
            for number, shard in enumerate(record.shards)
            if shard.former_holders and record.catalog.versions and not self.get_repaired_holders(number)
            for node_id in shard.former_holders
        }
        return sorted(node_ids.difference(record.members))

    def count_repairing(self) -> int:
        return sum(
            len(shard.holders) < self._record.replica_count or not self.is_repaired(number)
            for number, shard in enumerate(self._record.shards)
        )
