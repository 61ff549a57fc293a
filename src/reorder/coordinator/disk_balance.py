"""Moves shards away from members whose disk_limit is too low for their blocks of durable versions.

The shard map balances counts of shards by memory plus disk. Durable blocks need the disk alone, and the
shards differ in size.
"""

from collections import Counter
from operator import add

from reorder.coordinator.failure_domains import HostTopology
from reorder.coordinator.record import Record
from reorder.coordinator.repair import RepairTracker
from reorder.coordinator.shard_map import ShardRecord, set_holders
from reorder.protocol.cluster import Member
from reorder.protocol.version import Placement

OVERLOAD_FRACTION = 0.9
"""Below this share of disk_limit, the durable blocks are not the cause of a shortage."""
SPARE_CAPACITY_FRACTION = 0.5
"""Once a donor's blocks fit, a receiver keeps the memory and disk to store its committed blocks twice."""


def relieve_members(
    record: Record,
    blocked_members: list[Member],
    free_sizes: dict[Member, float],
    used_sizes: dict[Member, float],
    stored_sizes: dict[Member, float],
    repair: RepairTracker,
) -> list[ShardRecord] | None:
    """Return a map in which the keys of free_sizes take shards of blocked_members, if any can.

    A receiver stays less full than the donor was, so no shard moves back. used_sizes has the measured
    disk usage of the receivers, and stored_sizes the bytes of all their blocks, in memory or on disk.
    """
    shards, free_sizes = list(record.shards), dict(free_sizes)
    shard_sizes = _estimate_shard_sizes(record, is_durable=True)
    loads = _compute_loads(record, shard_sizes)
    # Versions share blocks, which the record does not show. No member has more durable bytes than it uses.
    measured_members = [member for member, nbytes in used_sizes.items() if nbytes and loads[member.node_id]]
    if measured_members:
        estimated_bytes = sum(loads[member.node_id] for member in measured_members)
        scale = min(1, sum(used_sizes[member] for member in measured_members) / estimated_bytes)
        shard_sizes = [scale * nbytes for nbytes in shard_sizes]
        loads = _compute_loads(record, shard_sizes)
    total_sizes = list(map(add, shard_sizes, _estimate_shard_sizes(record, is_durable=False)))
    total_sizes = _scale_to_stored_sizes(total_sizes, stored_sizes, repair)
    total_loads = _compute_loads(record, total_sizes)

    topology = HostTopology(list(record.members.values()))

    def get_fill_fraction(member: Member, added_bytes: float = 0) -> float:
        return (loads[member.node_id] + added_bytes) / max(1, member.disk_bytes)

    for donor in blocked_members:
        if get_fill_fraction(donor) < OVERLOAD_FRACTION:
            continue
        numbers = [number for number, shard in enumerate(shards) if donor.node_id in shard.holders]
        for number in sorted(numbers, key=lambda number: -shard_sizes[number]):
            nbytes = shard_sizes[number]
            kept_ids = [node_id for node_id in shards[number].holders if node_id != donor.node_id]
            is_overloaded = get_fill_fraction(donor) >= OVERLOAD_FRACTION
            max_fraction = OVERLOAD_FRACTION if is_overloaded else SPARE_CAPACITY_FRACTION
            fractions = {
                member: get_fill_fraction(member, nbytes)
                for member, free_bytes in free_sizes.items()
                if 0 < nbytes <= free_bytes
                and total_loads[member.node_id] + total_sizes[number]
                <= max_fraction * (member.memory_bytes + member.disk_bytes)
                and member.node_id not in kept_ids
                and topology.are_copies_separated([*kept_ids, member.node_id])
                and member.has_data_directory >= donor.has_data_directory
            }
            receiver = min(fractions, key=fractions.__getitem__, default=None)
            if receiver is not None and fractions[receiver] < min(1, get_fill_fraction(donor)):
                shards[number] = set_holders(shards[number], (*kept_ids, receiver.node_id))
                loads[donor.node_id] -= nbytes
                loads[receiver.node_id] += nbytes
                total_loads[receiver.node_id] += total_sizes[number]
                free_sizes[receiver] -= nbytes
    return shards if shards != record.shards else None


def _scale_to_stored_sizes(
    shard_sizes: list[float], stored_sizes: dict[Member, float], repair: RepairTracker
) -> list[float]:
    """The complete shards of a member are no larger than all the blocks that it stores."""
    sizes_by_id = {member.node_id: nbytes for member, nbytes in stored_sizes.items() if nbytes}
    estimated_bytes = sum(
        nbytes * len(sizes_by_id.keys() & repair.get_repaired_holders(number))
        for number, nbytes in enumerate(shard_sizes)
    )
    scale = min(1, sum(sizes_by_id.values()) / estimated_bytes) if estimated_bytes else 1
    return [scale * nbytes for nbytes in shard_sizes]


def _compute_loads(record: Record, shard_sizes: list[float]) -> dict[str, float]:
    loads = dict.fromkeys(record.members, 0.0)
    for shard, nbytes in zip(record.shards, shard_sizes, strict=True):
        for node_id in shard.holders:
            loads[node_id] += nbytes
    return loads


def _estimate_shard_sizes(record: Record, is_durable: bool) -> list[float]:
    """Count either the durable versions or the others. Blocks that versions share count once per version."""
    sizes: Counter[Placement] = Counter()
    for version in record.catalog.versions.values():
        if (version.id in record.catalog.durable_versions) == is_durable and version.placement.block_count:
            sizes[version.placement] += version.nbytes
    shard_sizes = [0.0] * len(record.shards)
    for placement, nbytes in sizes.items():
        is_sparse = placement.block_count < placement.shard_count
        blocks = range(placement.block_count)
        for number in map(placement.get_shard, blocks) if is_sparse else range(placement.shard_count):
            shard_sizes[number] += nbytes * len(placement.get_blocks(number)) / placement.block_count
    return shard_sizes
