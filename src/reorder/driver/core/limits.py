"""What the members of an epoch can take: the bounds of blocks, of the window and of stored data."""

from typing import NamedTuple

from msgspec.structs import replace

from reorder.driver.entry import Load
from reorder.driver.settings import Settings
from reorder.primitives.planning import ClusterShape
from reorder.protocol.cluster import View

USABLE_STORAGE_FRACTION = 0.9
ROTATED_CAPACITY_DIVISOR = 32
"""An array of 8-byte elements that takes this fraction of the storage can fill the holders of its shards."""
MAX_WINDOW_UPLOAD_BYTES = 1 << 28
OVERLAP_FACTOR = 2.5
"""Times the largest entry: two large results, and the small ones between them.

See journal/decisions/overlapping-launches.md.
"""


def can_overlap(load: Load, limit: Load, largest_bytes: int, spare_bytes: int) -> bool:
    """Return whether load, whose largest entry has largest_bytes, may exceed the bytes of limit.

    With only one large launch in the window, every node would wait for the slowest after each launch.
    """
    return load.is_within(replace(limit, nbytes=min(spare_bytes, int(OVERLAP_FACTOR * largest_bytes))))


class Limits(NamedTuple):
    cluster_shape: ClusterShape
    window: Load
    capacity_bytes: int
    """For one copy of all data, in memory and on disk."""
    replica_count: int
    memory_bytes: int = 0
    """Of the arenas, for all copies."""
    overlap_bytes: int = 0
    """Of memory_bytes, what stored data and overlapping launches may take. 0 if max_window_bytes is set."""

    def is_dead_data_excessive(self, dead_bytes: int, new_bytes: int, stored_bytes: int) -> bool:
        """Return whether to free dead_bytes by a cut that copies new_bytes.

        A cut that replaces a version by one of similar size, or by one on disk, does not lower the peak
        memory of a loop. The copied version dies in turn, so each step would be copied. Such a cut begins
        only if the next step would otherwise have to wait for it.
        """
        reduces_memory = new_bytes <= min(dead_bytes // 2, self.memory_bytes)
        return dead_bytes > self.window.nbytes and (
            reduces_memory or stored_bytes + new_bytes > self.capacity_bytes
        )

    @property
    def reserve_bytes(self) -> int:
        return self.capacity_bytes // 20

    def can_store(self, stored_bytes: int, new_bytes: int) -> bool:
        """Small results may use a reserve, so that the arrays of a full cluster can still be inspected."""
        reserve_bytes = self.reserve_bytes if new_bytes < self.reserve_bytes // 10 else 0
        return stored_bytes + new_bytes <= self.capacity_bytes + reserve_bytes

    def count_resident_bytes(self, stored_bytes: int, uncopied_bytes: int) -> int:
        """Return the size of all copies of stored_bytes, of which uncopied_bytes have no backup yet."""
        return stored_bytes + (self.replica_count - 1) * max(0, stored_bytes - uncopied_bytes)

    def get_spare_bytes(self, stored_bytes: int, uncopied_bytes: int, cached_bytes: int) -> int:
        """Return the outputs that fit in the arenas now, and in the storage once they have backups."""
        resident_bytes = self.count_resident_bytes(stored_bytes, uncopied_bytes)
        return min(self.overlap_bytes - resident_bytes, self.capacity_bytes - stored_bytes) - cached_bytes

    def get_prediction_limit(self, stored_bytes: int) -> Load:
        """Predictions leave half of the free capacity to real launches, in case they are wrong."""
        return replace(self.window, nbytes=min(self.window.nbytes, (self.capacity_bytes - stored_bytes) // 2))


def compute_limits(view: View, settings: Settings) -> Limits:
    members, shard_count = view.members, len(view.shards)
    storage_bytes = view.compute_capacity(lambda member: member.memory_bytes + member.disk_bytes)
    memory_bytes = view.compute_capacity(lambda member: member.memory_bytes) * view.replica_count
    executor_bytes = min(member.memory_bytes // member.executor_count for member in members)
    max_block_elements = max(1, min(settings.max_block_elements, executor_bytes // 128))
    window_bytes = settings.max_window_bytes or memory_bytes // 4
    node_bytes = min(member.memory_bytes for member in members) // 2
    return Limits(
        ClusterShape(
            shard_count,
            max_block_elements,
            settings.min_block_elements,
            view.shards_per_executor,
            executor_bytes,
            len(members),
            min_rotated_elements=storage_bytes // (8 * ROTATED_CAPACITY_DIVISOR),
        ),
        Load(
            settings.max_window_launches,
            settings.max_window_tasks,
            window_bytes,
            node_bytes,
            MAX_WINDOW_UPLOAD_BYTES,
        ),
        int(USABLE_STORAGE_FRACTION * storage_bytes),
        view.replica_count,
        memory_bytes,
        0 if settings.max_window_bytes else int(USABLE_STORAGE_FRACTION * memory_bytes),
    )
