"""An idle node runs whole blocks of a built-in stage that reduces an array in scratch."""

from functools import partial

import numpy as np
import pytest

from reorder.node.scheduling.actions import PeerMessage
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_importable
from reorder.primitives.stage import (
    AxisMap,
    Descriptor,
    Environment,
    Loop,
    Operand,
    Output,
    Stage,
    encode_inline,
)
from reorder.protocol.messages import Dispatch, Squash
from reorder.protocol.stealing import WorkOffer, WorkRefusal, WorkRequest, WorkResult
from tests.unit.scripted_node import ScriptedNode, make_version
from tests.unit.storage_harness import MIB, StoreHarness
from tests.unit.test_node_scheduler import deliver_messages

BLOCK_COUNT = 6


@pytest.fixture
def nodes(tmp_path):
    harnesses = [StoreHarness(tmp_path / name, MIB, 0) for name in "ab"]
    yield [ScriptedNode(harness.store, index) for index, harness in enumerate(harnesses)]
    for harness in harnesses:
        harness.store.close()


def sum_rows(failing_value, values):
    if failing_value in values:
        raise ValueError(f"failing_value={failing_value}")
    return values.sum(axis=1)


def start_slow_reduction(owner, row_length=16, scratch_name="array", failing_value=-1):
    """Block 0 has taken 1 s, and block 1 is running. Return the output and its expected blocks."""
    values = np.arange(BLOCK_COUNT * row_length).reshape(BLOCK_COUNT, row_length)
    output = make_version(2, (BLOCK_COUNT,), (1,))
    chunks = (*output.blocks, ((row_length, 1),))
    source = Source(values.shape, "<i8", pack_importable(values), chunks, True, scratch_name)
    stage = Stage(
        Loop(output.blocks, output.blocks, output.placement),
        (Operand(source, (AxisMap(0), None)),),
        (Output(output, (AxisMap(0),)),),
        pack_importable(partial(sum_rows, failing_value)),
    )
    descriptor = encode_inline(Descriptor([stage], [Environment()]))
    owner.handle_event(Dispatch(1, None, 2, 1, descriptor, [], False, False))
    owner.pass_time(1.0, 0)
    owner.finish_task(seconds=0)
    owner.pass_time(0.01, 1)
    return output, values.sum(axis=1, keepdims=True).tolist()


def run_thief(owner, thief):
    while owner.sent:
        deliver_messages(owner, thief)
        thief.finish_all_tasks()
        deliver_messages(thief, owner)


def read_blocks(node, version):
    return [node.read_block(version, block) for block in range(BLOCK_COUNT)]


def test_idle_node_runs_the_waiting_blocks(nodes):
    owner, thief = nodes
    output, expected = start_slow_reduction(owner)
    assert owner.sent == [WorkOffer(1)]
    run_thief(owner, thief)
    assert owner.tree.statistics["tasks_stolen"] == BLOCK_COUNT - 2
    owner.finish_all_tasks()
    assert (read_blocks(owner, output), thief.store.get_keys()) == (expected, [])


@pytest.mark.parametrize("options", [{"row_length": 4}, {"scratch_name": ""}])
def test_blocks_with_large_outputs_or_without_scratch_stay(nodes, options):
    owner, _ = nodes
    start_slow_reduction(owner, **options)
    owner.handle_event(PeerMessage("b", WorkRequest(1)))
    assert owner.sent == [WorkRefusal(1)]


def test_returned_block_runs_on_its_owner(nodes):
    owner, _ = nodes
    output, expected = start_slow_reduction(owner)
    owner.handle_event(PeerMessage("b", WorkRequest(1)))
    owner.handle_event(PeerMessage("b", WorkResult(1, owner.sent.pop().request_id)))
    owner.finish_all_tasks()
    assert read_blocks(owner, output) == expected


def test_error_of_a_stolen_block_is_a_fault_of_its_tile(nodes):
    owner, thief = nodes
    output, _ = start_slow_reduction(owner, failing_value=3 * 16)
    run_thief(owner, thief)
    owner.finish_all_tasks()
    assert owner.tree.launches.fault.key == (1, 0, 3)
    assert sorted(owner.store.get_keys()) == [(output.id, block) for block in range(3)]


@pytest.mark.parametrize("cause", ["squash", "epoch"])
def test_cancelled_grant_names_no_block(nodes, cause):
    owner, thief = nodes
    output, _ = start_slow_reduction(owner)
    for sender, receiver in [(owner, thief), (thief, owner), (owner, thief)]:
        deliver_messages(sender, receiver)
    thief.finish_task()
    if cause == "squash":
        owner.handle_event(Squash(1, None, 2, (0, 0, 0)))
    else:
        owner.begin_epoch()
    deliver_messages(thief, owner)
    owner.finish_all_tasks()
    assert (output.id, 2) not in owner.store
    assert not owner.scheduler._table.tasks
