from collections import Counter, defaultdict
from random import Random

import pytest

from reorder.coordinator.holder_selection import PARTNER_COUNT
from reorder.coordinator.shard_map import (
    choose_shards_per_executor,
    sort_members,
    spread_old_shards,
    update_shard_map,
)
from reorder.protocol.cluster import Member


def make_member(index, host_count=1000, executor_count=8, storage_bytes=None):
    host, disk_bytes = f"host-{index % host_count}", storage_bytes or 1000 * executor_count
    return Member(f"node-{index}", 1, f"node:{index}", host, "", executor_count, 0, disk_bytes, ())


def update_map(shards, members, joined=(), replica_count=2, layer_count=1):
    joined_ids = {member.node_id for member in joined}
    return update_shard_map(shards, members, joined_ids, replica_count, layer_count)


def make_map(node_count, replica_count=2, layer_count=1, **options):
    members = sort_members(make_member(index, **options) for index in range(node_count))
    return members, update_map([], members, members, replica_count, layer_count)


def get_loads(shards):
    return Counter(node_id for shard in shards for node_id in shard.holders)


@pytest.mark.parametrize(
    ("node_count", "host_count"),
    [(2, 1), (3, 3), (4, 2), (5, 5), (12, 3), (50, 1), (50, 50), (200, 2), (200, 25)],
)
@pytest.mark.parametrize("executor_count", [1, 3, 8])
def test_first_map_is_balanced_over_few_partners(node_count, host_count, executor_count):
    members, shards = make_map(node_count, host_count=host_count, executor_count=executor_count)
    hosts = {member.node_id: member.host for member in members}
    assert [shard.holders[0] for shard in shards] == [
        node_id for node_id in hosts for _ in range(executor_count)
    ]
    partners = defaultdict(set)
    for primary, backup in (shard.holders for shard in shards):
        assert primary != backup
        assert hosts[primary] != hosts[backup] or host_count == 1
        partners[primary].add(backup)
    assert max(map(len, partners.values())) <= PARTNER_COUNT
    if node_count >= 50:
        assert min(map(len, partners.values())) >= min(executor_count, 2)
    assert max(get_loads(shards).values()) <= 2.25 * executor_count + 1


def test_members_are_sorted_naturally():
    members = [make_member(index, host_count=1) for index in (10, 2, 1)]
    assert [member.node_id for member in sort_members(members)] == ["node-1", "node-2", "node-10"]


def test_failure_changes_only_the_shards_of_the_lost_node():
    members, shards = make_map(20)
    for before, after in zip(shards, update_map(shards, members[1:]), strict=True):
        if "node-0" in before.holders:
            assert after.holders[0] == next(node_id for node_id in before.holders if node_id != "node-0")
            assert (len(after.holders), after.former_holders) == (2, ("node-0",))
        else:
            assert after == before


def test_returning_node_is_primary_again():
    members, shards = make_map(20)
    restored = update_map(update_map(shards, members[1:]), members, members[:1])
    assert [shard.holders for shard in restored[:8]] == [shard.holders for shard in shards[:8]]
    assert all(len(shard.former_holders) == 1 for shard in restored[:8])


@pytest.mark.parametrize(("executor_count", "shard_count"), [(4, 32), (8, 32), (10, 34)])
def test_replacement_takes_over_shards_of_an_absent_node(executor_count, shard_count):
    members, shards = make_map(4)
    replacement = make_member(9, executor_count=executor_count)
    shards = update_map(shards, [*members[1:], replacement], [replacement])
    assert len(shards) == shard_count
    assert (
        sum(shard.preferred_primary_id == shard.holders[0] == "node-9" for shard in shards) == executor_count
    )


def test_nodes_that_join_one_by_one_share_the_backups():
    members, shards = [], []
    for index in range(30):
        members.append(make_member(index))
        shards = update_map(shards, members, members[-1:])
    assert max(get_loads(shards).values()) <= 21


def test_backups_move_to_a_second_host():
    members, shards = make_map(4, host_count=1)
    shards = update_map(shards, [*members, make_member(7)], [make_member(7)])
    assert all("node-7" in shard.holders for shard in shards)


@pytest.mark.long_except("?")
@pytest.mark.parametrize("seed", range(30))
def test_no_holder_is_ever_forgotten(seed):
    random = Random(seed)
    host_count, replica_count = random.choice([1, 2, 3, 12]), random.randint(1, 3)
    nodes = [make_member(index, host_count, random.randint(1, 5)) for index in range(12)]
    members, shards = [], []
    for _ in range(25):
        previous_members, previous_shards = members, shards
        members = random.sample(nodes, random.randint(0, len(nodes)))
        joined = [member for member in members if member not in previous_members]
        shards = update_map(shards, members, joined, replica_count)
        hosts = {member.node_id: member.host for member in members}
        assert update_map(shards, members, (), replica_count) == shards
        assert len(shards) >= len(previous_shards)
        for shard in shards:
            assert len(set(shard.holders)) == len(shard.holders) == min(replica_count, len(members))
            assert len({hosts[node_id] for node_id in shard.holders}) == min(
                replica_count, len(set(hosts.values()))
            )
            assert shard.preferred_primary_id not in hosts or shard.holders[0] == shard.preferred_primary_id
            assert not set(shard.holders) & set(shard.former_holders)
        for before, after in zip(previous_shards, shards, strict=False):
            assert {*before.holders, *before.former_holders} <= {*after.holders, *after.former_holders}
            survivors = [node_id for node_id in before.holders if node_id in hosts]
            assert after.preferred_primary_id in hosts or not survivors or after.holders[0] == survivors[0]


def count_primaries(shards):
    return Counter(shard.holders[0] for shard in shards)


def compute_capacity(shards, members):
    loads = get_loads(shards)
    return min(m.disk_bytes * len(shards) / loads[m.node_id] for m in members if loads[m.node_id])


@pytest.mark.parametrize(("executor_count", "layer_count"), [(1, 8), (3, 4), (4, 2), (32, 1)])
def test_lost_node_spreads_over_its_partners_and_every_layer_is_balanced(executor_count, layer_count):
    members, shards = make_map(16, layer_count=layer_count, executor_count=executor_count)
    assert choose_shards_per_executor(members) == layer_count
    for layer in range(layer_count):
        assert set(count_primaries(shards[layer::layer_count]).values()) == {executor_count}
        assert set(get_loads(shards[layer::layer_count]).values()) == {2 * executor_count}
    gains = count_primaries(update_map(shards, members[1:], (), 2, layer_count)) - count_primaries(shards)
    assert len(gains) == PARTNER_COUNT
    assert max(gains.values()) - min(gains.values()) <= 1


@pytest.mark.parametrize("joined_count", [1, 4, 16])
def test_joined_nodes_take_their_share_of_old_shards_only_when_rebalanced(joined_count):
    members, old_shards = make_map(16, layer_count=8, executor_count=1)
    joined = [make_member(16 + index, executor_count=1) for index in range(joined_count)]
    members += joined
    shards = update_map(old_shards, members, joined, 2, 8)
    assert [shard.holders[0] for shard in shards[:128]] == [shard.holders[0] for shard in old_shards]
    assert set(get_loads(shards).values()) == {16}
    shards = update_map(spread_old_shards(shards, members, 128, 8), members, members, 2, 8)
    old_counts = count_primaries(shards[:128])
    assert all(abs(old_counts[member.node_id] - 128 / len(members)) < 1 for member in members)
    for layer in range(8):
        assert set(count_primaries(shards[layer::8]).values()) == {1}
    assert spread_old_shards(shards, members, 128, 8) == shards


@pytest.mark.parametrize("storage_bytes", [1, 130, 700, 1400, 2800])
def test_capacity_is_about_the_sum_and_a_join_never_lowers_it(storage_bytes):
    members, shards = make_map(4, layer_count=8, executor_count=1, storage_bytes=1400)
    previous_capacity = compute_capacity(shards, members)
    members.append(make_member(4, executor_count=1, storage_bytes=storage_bytes))
    shards = update_map(shards, members, members[-1:], 2, 8)
    capacity = compute_capacity(shards, members)
    assert capacity >= max(previous_capacity, 0.9 * sum(member.disk_bytes for member in members) / 2)
    assert storage_bytes > 130 or not any("node-4" in shard.holders for shard in shards[::8])


@pytest.mark.long_except("?")
@pytest.mark.parametrize("seed", range(30))
def test_map_of_unequal_nodes_is_complete_and_stable(seed):
    random = Random(seed)
    host_count, replica_count = random.choice([1, 2, 3, 9]), random.randint(1, 3)
    nodes = [make_member(i, host_count, random.randint(1, 3), 10 ** random.randint(1, 3)) for i in range(9)]
    members, shards = [], []
    for _ in range(15):
        previous_members, previous_shards = members, shards
        members = random.sample(nodes, random.randint(1, len(nodes)))
        joined = [member for member in members if member not in previous_members]
        shards = update_map(shards, members, joined, replica_count, 4)
        if random.random() < 0.5:
            shards = spread_old_shards(shards, members, 4 * random.randint(1, len(shards) // 4), 4)
            shards = update_map(shards, members, members, replica_count, 4)
        layers = [Counter(shard.preferred_primary_id for shard in shards[layer::4]) for layer in range(4)]
        assert layers == layers[:1] * 4
        assert update_map(shards, members, (), replica_count, 4) == shards
        assert {len(set(shard.holders)) for shard in shards} == {min(replica_count, len(members))}
        for before, after in zip(previous_shards, shards, strict=False):
            assert {*before.holders, *before.former_holders} <= {*after.holders, *after.former_holders}


@pytest.mark.parametrize("batch_size", [1, 5, 16])
def test_shards_of_a_node_have_distinct_backups_however_the_nodes_arrive(batch_size):
    random, shards = Random(0), []
    members = [
        make_member(index, executor_count=4, storage_bytes=random.randint(980, 1000)) for index in range(16)
    ]
    for start in range(0, 16, batch_size):
        shards = update_map(shards, members[: start + batch_size], members[start : start + batch_size], 2, 2)
    assert len({shard.holders for shard in shards}) == len(shards) == 128
