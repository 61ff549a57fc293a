"""The shard map balances shards, so large arrays of few blocks must not all use the same few of them."""

from collections import Counter

import pytest

import reorder as ro
from reorder.coordinator.shard_map import choose_shards_per_executor, sort_members, update_shard_map

pytestmark = pytest.mark.long


def test_arrays_of_few_blocks_are_spread_evenly():
    with (
        ro.LocalCluster(4, "96MiB", executors_per_node=1, disk_limit="64MiB") as cluster,
        ro.connect(cluster),
    ):
        members = sort_members(item.member for item in cluster.get_status().members)
        node_ids, block_counts = {member.node_id for member in members}, Counter()
        shards = update_shard_map([], members, node_ids, 2, choose_shards_per_executor(members))
        for seed in range(8):
            array = ro.random.default_rng(seed).integers(0, 9, (204, 8192), chunks=(8, 8192))
            placement = array.get_expression().version.placement
            for block in range(placement.block_count):
                block_counts.update(shards[placement.get_shard(block)].holders)
    assert max(block_counts.values()) <= 1.25 * block_counts.total() / len(members)
