"""The copies of a shard span failure domains, and few pairs of hosts share one, whatever the history."""

from collections import Counter
from itertools import combinations
from math import ceil, comb
from random import Random

import pytest
from msgspec.structs import replace

from reorder.coordinator.failure_domains import find_exposed_labels
from reorder.coordinator.shard_map import set_holders, update_shard_map
from reorder.deploy.slurm import read_topology_label
from reorder.protocol.cluster import Member
from tests.placement_checker import find_exposed_shards


def make_member(index, label="", size=1, host=None, **fields):
    name, host = f"node-{index}", f"host-{index if host is None else host}"
    return Member(name, 0, name, host, host, 8 * size, size << 30, 0, (), failure_domain=label, **fields)


class ShardMap:
    def __init__(self, members, replica_count=2):
        self.members, self.shards, self.replica_count = {}, [], replica_count
        self.change_members(members)

    def change_members(self, joined=(), departed=()):
        """Return the number of copies that existing shards need."""
        previous_shards = self.shards
        self.members |= {member.node_id: member for member in joined}
        for member in departed:
            del self.members[member.node_id]
        joined_ids = {member.node_id for member in joined}
        self.shards = update_shard_map(self.shards, [*self.members.values()], joined_ids, self.replica_count)
        assert all(
            len({*shard.holders}) == min(self.replica_count, len(self.members)) for shard in self.shards
        )
        for old, new in zip(previous_shards, self.shards, strict=False):
            assert {*old.holders, *old.former_holders} <= {*new.holders, *new.former_holders}
        return sum(
            len({*new.holders} - {*old.holders})
            for old, new in zip(previous_shards, self.shards, strict=False)
        )

    def count_exposed_shards(self, get_domain):
        return sum(
            len({get_domain(self.members[item]) for item in shard.holders}) == 1 for shard in self.shards
        )

    def get_loads(self):
        return Counter(node_id for shard in self.shards for node_id in shard.holders)

    def get_capacity_fraction(self):
        fills = [count / self.members[node_id].memory_bytes for node_id, count in self.get_loads().items()]
        return (
            self.get_loads().total() / sum(item.memory_bytes for item in self.members.values()) / max(fills)
        )

    def get_pair_probability(self):
        pairs = {pair for shard in self.shards for pair in combinations(sorted(shard.holders), 2)}
        return len(pairs) / comb(len(self.members), 2)


def get_label(member):
    return member.failure_domain


@pytest.mark.parametrize("host_count", [9, 16, 32, 64, 200])
@pytest.mark.parametrize("replica_count", [2, 3])
@pytest.mark.parametrize("batch_count", [1, 7])
def test_any_eighth_of_consecutive_hosts_has_no_shard_alone(host_count, replica_count, batch_count):
    members = [make_member(index) for index in range(host_count)]
    shard_map, batch_size = ShardMap([], replica_count), ceil(host_count / batch_count)
    for start in range(0, host_count, batch_size):
        shard_map.change_members(members[start : start + batch_size])
    for shard in shard_map.shards:
        indices = [int(node_id.removeprefix("node-")) for node_id in shard.holders]
        assert max(indices) - min(indices) >= host_count / 8
    assert shard_map.get_capacity_fraction() > (0.85 if replica_count == 2 else 0.8)


@pytest.mark.long
@pytest.mark.parametrize("has_labels", [False, True])
def test_two_random_hosts_of_600_rarely_share_a_shard(has_labels):
    members = [make_member(index, f"rack-{index // 75}" * has_labels) for index in range(600)]
    shard_map, sample = ShardMap(members), Random(0).sample(members, 8)
    assert (shard_map.get_pair_probability() < 0.0051, shard_map.get_capacity_fraction()) == (True, 1)
    for departed in [members[75:150], *([member] for member in sample)]:
        held_count = sum(shard_map.get_loads()[member.node_id] for member in departed)
        assert shard_map.change_members(departed=departed) == held_count
        assert shard_map.get_pair_probability() <= 0.006
        if len(departed) > 1:
            assert shard_map.change_members(departed) <= 1.1 * held_count
    moved_count = 0
    for index in range(600, 608):
        moved_count += shard_map.change_members([make_member(index, "rack-8" * has_labels)])
        assert shard_map.get_pair_probability() <= 0.006
    assert moved_count <= 1.5 * 8 * 16
    assert shard_map.get_capacity_fraction() > 0.85
    assert not (has_labels and shard_map.count_exposed_shards(get_label))


@pytest.mark.parametrize("scale", [1, 5, 20])
@pytest.mark.parametrize("sizes", [(6, 6), (6, 3, 2, 1), (5, 4, 3), (6, 1, 1, 1, 1, 1, 1)])
def test_unequal_domains_leave_the_nodes_balanced(sizes, scale):
    labels = [f"rack-{number}" for number, size in enumerate(sizes) for _ in range(size * scale)]
    Random(0).shuffle(labels)
    shard_map = ShardMap([make_member(index, label) for index, label in enumerate(labels)])
    assert not shard_map.count_exposed_shards(get_label)
    assert shard_map.get_capacity_fraction() > 0.94


@pytest.mark.parametrize("host_count", [10, 100])
def test_domain_with_most_of_the_storage_does_not_lower_the_capacity(host_count):
    members = [
        make_member(index, "small" if index < host_count // 10 else "large") for index in range(host_count)
    ]
    shard_map = ShardMap(members)
    assert shard_map.get_capacity_fraction() > 0.94
    shard_map.change_members(departed=members[host_count // 5 :])
    assert not shard_map.count_exposed_shards(get_label)


def test_required_holder_with_a_data_directory_is_in_another_domain():
    members = [
        make_member(index, f"rack-{index // 2}", has_data_directory=index in (1, 3)) for index in range(6)
    ]
    shards = [set_holders(shard, (shard.holders[0], "node-1")) for shard in ShardMap(members).shards[:8]]
    assert {shard.holders for shard in update_shard_map(shards, members, set(), 2, is_persistent=True)} == {
        ("node-0", "node-3")
    }


def test_only_holder_with_a_data_directory_replaces_the_holder_of_its_domain():
    members = [make_member(index, f"rack-{index % 2}", has_data_directory=index == 0) for index in range(4)]
    shards = update_shard_map(ShardMap(members).shards, members, set(), 2, is_persistent=True)
    assert {frozenset(shard.holders) for shard in shards} == {
        frozenset({"node-0", "node-1"}),
        frozenset({"node-0", "node-3"}),
    }


@pytest.mark.parametrize("departed_index", range(17))
def test_departure_among_unequal_hosts_pairs_no_neighbors(departed_index):
    members = [make_member(index) for index in range(17)]
    for index in (2, 8, 14):
        members[index] = replace(members[index], executor_count=32)
    shard_map = ShardMap(members)
    previous_shards = shard_map.shards
    shard_map.change_members(departed=[members.pop(departed_index)])
    ranks = {member.node_id: rank for rank, member in enumerate(members)}
    for old, new in zip(previous_shards, shard_map.shards, strict=True):
        assert {*old.holders} == {*new.holders} or abs(ranks[new.holders[0]] - ranks[new.holders[1]]) > 1


def test_job_is_a_domain_on_hosts_with_labels():
    members = [make_member(index, f"rack-{index % 4}", job_id=str(index // 4)) for index in range(8)]
    shard_map = ShardMap(members)
    assert not shard_map.count_exposed_shards(lambda member: member.job_id)
    assert not shard_map.count_exposed_shards(get_label)


@pytest.mark.long_except("?")
@pytest.mark.parametrize("seed", range(100))
def test_invariant_holds_with_unequal_draining_and_temporary_nodes(seed):
    random = Random(seed)
    host_count, label_count = random.choice([3, 4, 6, 9, 17, 40]), random.choice([0, 2, 2, 3])
    directory_probability, replica_count = random.choice([0, 0.1, 0.5, 1]), random.choice([2, 2, 3])
    nodes = [
        replace(
            make_member(index, f"rack-{host % label_count}" if label_count else "", host=host),
            executor_count=random.choice([1, 1, 4]),
            disk_bytes=random.choice([0, 0, 1 << 30]),
            has_data_directory=random.random() < directory_probability,
            job_id="" if label_count else str(host % 3),
        )
        for index in range(host_count * random.choice([1, 1, 2]))
        for host in [index % host_count]
    ]
    shards, holder_ids = [], set()
    for _ in range(8):
        members = {member.node_id: member for member in nodes if member is nodes[0] or random.random() < 0.9}
        draining = [member for member in members.values() if member is not nodes[0] and random.random() < 0.2]
        holders = [member for member in members.values() if member not in draining]
        joined_ids = {member.node_id for member in holders} - holder_ids
        shards = update_shard_map(shards, holders, joined_ids, replica_count, 2, (), True, draining)
        holder_ids = {member.node_id for member in holders}
        holder_lists = [shard.holders for shard in shards]
        # With too few hosts, the leader returns the shards of the draining members instead.
        if len({member.host for member in holders}) >= replica_count:
            assert not find_exposed_shards(members, holder_lists, members.keys() - holder_ids)
        assert all(len({*ids} & holder_ids) == min(replica_count, len(holders)) for ids in holder_lists)
        if persistent_ids := {member.node_id for member in holders if member.has_data_directory}:
            assert not any(map(persistent_ids.isdisjoint, holder_lists))


def test_checker_and_status_name_a_domain_with_all_copies():
    members = {item.node_id: item for item in (make_member(index, f"rack-{index % 2}") for index in range(4))}
    holder_lists = [("node-0", "node-1"), ("node-1", "node-3")]
    assert find_exposed_shards(members, holder_lists) == [("node-1", "node-3")]
    assert find_exposed_labels(members.values(), holder_lists) == ["rack-1"]


def test_job_of_several_hosts_is_a_domain():
    shard_map = ShardMap([make_member(index, job_id=str(index % 3)) for index in range(6)])
    assert not shard_map.count_exposed_shards(lambda member: member.job_id)


@pytest.mark.long_except("?")
@pytest.mark.parametrize("seed", range(20))
def test_labels_hold_after_joins_and_departures_of_unequal_nodes(seed):
    random = Random(seed)
    host_count, nodes_per_host = random.choice([12, 40, 60]), random.choice([1, 1, 2])
    nodes = [
        make_member(index, f"rack-{host % 5}", random.choice([1, 1, 2]), host)
        for index in range(host_count * nodes_per_host)
        for host in [index % host_count]
    ]
    shard_map = ShardMap(nodes, random.choice([2, 2, 3]))
    for _ in range(8):
        absent = [member for member in nodes if member.node_id not in shard_map.members]
        joined = random.sample(absent, random.choice([0, len(absent), len(absent)]))
        shard_map.change_members(
            joined, random.sample([*shard_map.members.values()], len(shard_map.members) // 8)
        )
        assert not shard_map.count_exposed_shards(get_label)
        assert shard_map.get_capacity_fraction() > 0.7
        assert shard_map.change_members() == 0


@pytest.mark.parametrize("host_count", [16, 200])
def test_map_with_neighbors_as_backups_is_corrected_when_the_nodes_restart(host_count):
    members = [make_member(index, f"rack-{index * 8 // host_count}") for index in range(host_count)]
    shard_map = ShardMap(members)
    shard_map.shards = [
        set_holders(shard, (shard.holders[0], f"node-{(number // 8 + 1 + number % 8) % host_count}"))
        for number, shard in enumerate(shard_map.shards)
    ]
    assert shard_map.count_exposed_shards(get_label)
    shard_map.change_members(members)
    assert not shard_map.count_exposed_shards(get_label)
    assert shard_map.get_pair_probability() * comb(host_count, 2) <= 1.7 * 200


@pytest.mark.parametrize(
    ("address", "pattern", "expected"),
    [
        ("core.leaf3.tux7", "switch.switch.node", "core.leaf3"),
        ("block2.tux7.example.org", "block.node", "block2"),
        ("tux7.example.org", "node", ""),
    ],
)
def test_label_comes_from_the_topology_of_slurm(address, pattern, expected):
    assert (
        read_topology_label({"SLURM_TOPOLOGY_ADDR": address, "SLURM_TOPOLOGY_ADDR_PATTERN": pattern})
        == expected
    )
    assert read_topology_label({}) == ""
