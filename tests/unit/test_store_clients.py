"""Which processes with the client of an object store a node counts, and when it ends one."""

from types import SimpleNamespace

import pytest

from reorder.node.config import CLIENT_PROCESS_BYTES, RELAY_PROCESS_BYTES, compute_arena_bytes
from reorder.node.scheduling.actions import EndUnconfinedExecutor
from reorder.node.scheduling.store_clients import (
    IDLE_CLIENT_SECONDS,
    RELAYED_WRITER_BYTES,
    StoreClients,
    _Process,
)

FILE_TASK = SimpleNamespace(process=_Process.UNCONFINED_EXECUTOR)
SCRATCH_TASK = SimpleNamespace(process=_Process.SHARED_RELAY)
WRITER_TASK = SimpleNamespace(process=_Process.RELAYED_WRITER)


@pytest.fixture
def clients(monkeypatch):
    monkeypatch.setattr(StoreClients, "_get_process", lambda _, task: task.process)
    return StoreClients(compute_arena_bytes(778_000_000, 4))


def test_all_slots_of_a_small_node_use_one_relay(clients):
    for slot in range(8):
        assert slot in clients.filter_slots(SCRATCH_TASK, [slot])
        clients.record_slot(SCRATCH_TASK, slot)
    assert clients.nbytes == RELAY_PROCESS_BYTES


def test_executor_ends_only_if_it_is_idle_and_a_task_of_scratch_lacks_memory(clients):
    def tick(interval_count, delayed_task, running):
        if delayed_task:
            clients.record_shortage(delayed_task)
        return clients.end_idle_executors(running, interval_count * IDLE_CLIENT_SECONDS)

    for slot in (0, 1):
        clients.record_slot(FILE_TASK, slot)
    assert tick(0, SCRATCH_TASK, {}) == tick(1, None, {}) == tick(2, FILE_TASK, {}) == []
    assert tick(3, SCRATCH_TASK, {0: FILE_TASK, 1: SCRATCH_TASK}) == [EndUnconfinedExecutor(1)]
    assert clients.nbytes == CLIENT_PROCESS_BYTES
    clients.record_slot(FILE_TASK, 0)
    assert tick(5, SCRATCH_TASK, {}) == []
    assert tick(6, SCRATCH_TASK, {}) == [EndUnconfinedExecutor(0)]
    assert clients.nbytes == 0


def test_idle_writer_ends_for_a_task_of_files_and_its_relay_stays(clients):
    clients.record_slot(WRITER_TASK, 4)
    assert clients.nbytes == RELAY_PROCESS_BYTES + RELAYED_WRITER_BYTES
    assert clients.end_idle_executors({}, 0) == []
    clients.record_shortage(FILE_TASK)
    assert clients.end_idle_executors({}, IDLE_CLIENT_SECONDS) == [EndUnconfinedExecutor(4)]
    assert clients.nbytes == RELAY_PROCESS_BYTES


def test_executors_exceed_their_limit_only_beside_scratch_and_only_while_they_are_used(clients):
    running = [SimpleNamespace(attempt=SimpleNamespace(slot=0))]
    clients.record_slot(FILE_TASK, 0)
    assert not clients.filter_slots(FILE_TASK, [1, 2])
    clients.record_slot(SCRATCH_TASK, 1)
    assert list(clients.filter_slots(FILE_TASK, [0, 1])) == [0]
    assert list(clients.filter_slots(FILE_TASK, [1, 2])) == [1, 2]
    assert [clients.get_start_bytes(FILE_TASK, tasks) for tasks in ([], running)] == [0, CLIENT_PROCESS_BYTES]
    clients.record_slot(FILE_TASK, 1)
    assert clients.end_idle_executors({}, 0) == []
    assert len(clients.end_idle_executors({}, IDLE_CLIENT_SECONDS)) == 1
