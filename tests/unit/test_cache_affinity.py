"""A task waits briefly for the executor that has decoded its file chunks."""

from types import SimpleNamespace

import pytest

from reorder.node.scheduling.issue import AFFINITY_DELAY, IssueQueue
from reorder.node.scheduling.task import Task
from reorder.primitives.expressions import Source
from reorder.primitives.payload import Payload
from reorder.primitives.planning import plan_tile_loop


def add_task(queue, sequence, block, file_name, block_count=2):
    operand = SimpleNamespace(expression=Source((block_count,), "<f8", Payload(file_name)))
    loop = plan_tile_loop((((1, block_count),),), 2)
    stage = SimpleNamespace(loop=loop, operands=[operand], lazy_operands=True, writes_scratch=False)
    queue.add_task(task := Task(SimpleNamespace(sequence=sequence), 0, stage, block))
    return task


@pytest.fixture
def queue():
    """Slot 0 reads block 0 of the file u, and slot 1 is idle."""
    budget = SimpleNamespace(
        can_start=lambda task, running: True,
        is_waiting=lambda: False,
        reserve_memory=lambda task, running: True,
        end_reservation=lambda: None,
        clients=SimpleNamespace(filter_slots=lambda task, slots: slots, record_slot=lambda task, slot: None),
    )
    queue = IssueQueue(2, budget)
    add_task(queue, 1, 0, b"u")
    assert queue.assign_slot(queue.pop_issuable_task(0.0), 0.0) == 0
    return queue


def test_task_takes_the_executor_that_has_read_its_file(queue):
    task = add_task(queue, 2, 0, b"u")
    assert queue.pop_issuable_task(0.0) is None
    queue.vacate_slot(0)
    assert queue.pop_issuable_task(0.01) is task
    assert queue.assign_slot(task, 0.01) == 0


def test_task_takes_another_executor_after_the_delay(queue):
    task = add_task(queue, 2, 0, b"u")
    assert queue.pop_issuable_task(1.0) is None
    assert queue.pop_issuable_task(1.0 + AFFINITY_DELAY) is task
    assert queue.assign_slot(task, 1.1) == 1


@pytest.mark.parametrize(("block", "file_name", "block_count"), [(0, b"v", 2), (2, b"u", 4), (0, b"u", 1)])
def test_other_files_other_blocks_and_narrow_loops_do_not_wait(queue, block, file_name, block_count):
    task = add_task(queue, 2, block, file_name, block_count)
    assert queue.pop_issuable_task(0.0) is task
