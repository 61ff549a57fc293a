"""Grouping of tiles into blocks, and their placement."""

from reorder.primitives.expressions import Stored
from reorder.primitives.planning import ClusterShape, plan_loop
from reorder.primitives.stage import AxisMap, Operand
from reorder.protocol.version import Placement, Version


def test_loop_over_part_of_a_version_does_not_inherit_its_blocks():
    version = Version(1, "<f8", (((20, 3),),), Placement(3, 3, 0))
    operand = Operand(Stored(version), (AxisMap(0, ((10, 1),)),))
    loop = plan_loop((((10, 1),),), [operand], True, ClusterShape(3, 1 << 20), 0)
    assert loop.placement.block_count == 1


def test_block_count_follows_executors_and_placement_follows_shards():
    loop = plan_loop((((1, 640),),), [], True, ClusterShape(32, 1 << 20, shards_per_executor=8), 0)
    assert loop.placement == Placement(4, 32, 0)
