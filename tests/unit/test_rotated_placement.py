"""Arrays of equal shape and chunks stay aligned, unless a common placement would unbalance the nodes."""

import pytest

from reorder.primitives.planning import ClusterShape, plan_loop

CLUSTER = ClusterShape(32, 1 << 17, shards_per_executor=8, node_count=4, min_rotated_elements=1 << 20)


@pytest.mark.parametrize(
    ("tile_count", "is_rotated"), [(2, False), (4, False), (8, False), (12, False), (5, True), (7, True)]
)
def test_large_array_is_rotated_only_if_its_placement_is_unbalanced(tile_count, is_rotated):
    tiles = ((((3 << 19) // tile_count, tile_count),),)
    placements = {plan_loop(tiles, [], False, CLUSTER, seed).placement for seed in range(16)}
    assert (len(placements) > 1) == is_rotated
