"""The next step of a shuffle runs as soon as its blocks exist, ahead of the tasks that produce the others."""

import numpy as np
import pytest

from reorder.node.scheduling.issue import PREEMPTION_DELAY
from reorder.primitives.expressions import Stored
from reorder.primitives.payload import pack_importable
from reorder.primitives.planning import plan_tile_loop
from reorder.primitives.stage import (
    Descriptor,
    Environment,
    Operand,
    Output,
    Stage,
    encode_inline,
    make_identity_axes,
)
from reorder.protocol.messages import Dispatch
from tests.unit.scripted_node import ScriptedNode, make_version
from tests.unit.storage_harness import MIB, StoreHarness


@pytest.fixture
def store(tmp_path):
    store = StoreHarness(tmp_path, MIB, 0).store
    yield store
    store.close()


def make_stage(source, output, kernel=None):
    axes = make_identity_axes(1)
    return Stage(
        plan_tile_loop(output.blocks, 1), (Operand(Stored(source), axes),), (Output(output, axes),), kernel
    )


def start_launch(store, second_kernel):
    """Return the node. Its first stage has four blocks, and its second stage joins them in pairs."""
    node = ScriptedNode(store)
    source = node.add_version(1, np.arange(4), (1,))
    first, second = make_version(2, (4,), (1,)), make_version(3, (4,), (2,))
    stages = [
        make_stage(source, first, pack_importable(np.negative)),
        make_stage(first, second, second_kernel),
    ]
    descriptor = encode_inline(Descriptor(stages, [Environment()] * 2))
    node.handle_event(Dispatch(1, None, 2, 1, descriptor, [], False, False))
    return node


@pytest.mark.parametrize(
    ("second_kernel", "expected"),
    [(None, [0, 0, 1, 0, 0, 1]), (pack_importable(np.negative), [0, 0, 0, 0, 1, 1])],
    ids=["copy", "kernel"],
)
def test_only_a_copy_overtakes_the_stage_that_it_reads(store, second_kernel, expected):
    node, stage_indices = start_launch(store, second_kernel), []
    while node.requests:
        stage_indices.append(node.scheduler.issue.running[0].key[1])
        node.finish_task()
    assert stage_indices == expected


def test_copy_is_not_preempted_by_the_stage_that_it_reads(store):
    node = start_launch(store, None)
    node.finish_task()
    node.finish_task()
    assert node.scheduler.issue.running[0].key[1] == 1
    for _ in range(3):
        node.pass_time(PREEMPTION_DELAY, 0)
    assert not node.killed
