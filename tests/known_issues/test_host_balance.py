"""After a host with two nodes returns, no full node of another host keeps more than its quota of shards."""

from collections import Counter

import pytest

from reorder.coordinator.shard_map import choose_shards_per_executor, update_shard_map
from reorder.protocol.cluster import Member
from tests.unit.storage_harness import MIB


@pytest.mark.parametrize("full_ids", ["", "cd"])
def test_shards_are_balanced_after_all_nodes_return(full_ids):
    hosts = {"a": "host-0", "b": "host-0", "c": "host-1", "d": "host-2"}
    members = {name: Member(name, 0, name, host, host, 1, MIB, MIB, ()) for name, host in hosts.items()}
    layer_count = choose_shards_per_executor(list(members.values()))
    shards, previous_ids = [], set()
    for node_ids in ("abcd", "bcd", "cd", "d", "cd", "abcd"):
        holders, joined_ids = [members[name] for name in node_ids], set(node_ids) - previous_ids
        shards = update_shard_map(shards, holders, joined_ids, 2, layer_count, previous_ids & set(full_ids))
        previous_ids = set(node_ids)
    assert Counter(name for shard in shards for name in shard.holders) == dict.fromkeys(members, 16)
