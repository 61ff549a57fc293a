"""Scripted sequences of events for the node's scheduler."""

import signal
import sys
from math import prod
from unittest.mock import Mock

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec.structs import replace

from reorder.node.scheduling import costs, scratch
from reorder.node.scheduling.actions import ExecutorExited, PeerMessage
from reorder.node.scheduling.launch import StageCost
from reorder.node.scheduling.link_load import LinkLoad
from reorder.node.scheduling.outcomes import MAX_ATTEMPTS_ON_ONE_HOST
from reorder.node.scheduling.subtasks import find_subtask_ranges
from reorder.primitives.digests import compute_digest
from reorder.primitives.stage import Descriptor, encode_inline, make_decoder
from reorder.protocol.grid import get_region_slices
from reorder.protocol.messages import DefinePayloads, FaultKind, Free, Squash
from reorder.protocol.stealing import ExecutorCrash, WorkGrant, WorkOffer, WorkRequest, WorkResult
from reorder.protocol.tree import DETACHED_STATISTIC
from reorder.storage.interface import CACHE_VERSION_ID, StorageFullError
from tests.unit.scripted_node import ScriptedNode, calls, make_dispatch, make_version
from tests.unit.storage_harness import MIB, StoreHarness

VALUES = np.arange(8)
EXPECTED = (VALUES + 1).tolist()


@pytest.fixture
def make_node(tmp_path):
    harnesses = []

    def create_node(**options):
        harnesses.append(StoreHarness(tmp_path / str(len(harnesses)), MIB, 0))
        return ScriptedNode(harnesses[-1].store, **options)

    calls.clear()
    yield create_node
    for harness in harnesses:
        harness.store.close()


@pytest.fixture
def node(make_node):
    return make_node()


def start_launch(node, sequence, source, output_id, **options):
    dispatch, output = make_dispatch(sequence, source, output_id, **options)
    node.handle_event(dispatch)
    return output


def squash_after(node, key):
    node.handle_event(Squash(1, None, 2, key))


def answer_grant(node, crash):
    grant = node.sent.pop()
    assert type(grant) is WorkGrant
    node.handle_event(PeerMessage("b", WorkResult(grant.epoch, grant.request_id, crash=crash)))


def exit_executor(node, signal_number, tile):
    del node.requests[0]
    node.handle_event(ExecutorExited(0, -signal_number, tile))


def get_printed_text(node, sequence):
    return "".join(output.text for output in node.tree.outputs if output.key[0] == sequence)


def get_cached_keys(node):
    return [key for key in node.store.get_keys() if key[0] == CACHE_VERSION_ID]


def fail_slow_launch(node):
    """Tile 5 of 8 fails, and the driver squashes and frees the launch."""
    start_launch(node, 1, node.add_version(1, np.where(VALUES == 5, -1, VALUES), (8,)), 2)
    node.split_first_task()
    node.finish_all_tasks()
    assert (node.tree.launches.fault.key, calls) == ((1, 0, 5), [0, 1, 2, 3, 4, -1])
    assert (2, 0) not in node.store
    squash_after(node, (1, 0, 5))
    squash_after(node, (0, 0, 0))
    node.handle_event(Free(1, None, 2, [2]))
    calls.clear()


def test_tasks_issue_in_program_order_once_their_inputs_exist(node):
    late_source = make_version(1, (2,), (2,))
    start_launch(node, 1, late_source, 3)
    start_launch(node, 2, node.add_version(2, VALUES[4:], (2,)), 4)
    node.add_blocks(late_source, VALUES[:2])
    assert node.tree.launches.value == 0
    node.finish_all_tasks()
    assert calls == [4, 5, 0, 1, 6, 7]
    assert node.tree.launches.value == 2
    assert node.tree.summaries[2].tile_count == 4


def test_fault_cancels_later_tasks_without_waiting_for_the_squash(node):
    source = node.add_version(1, np.array([0, -1, 2, 3]), (1,))
    start_launch(node, 1, source, 2)
    start_launch(node, 2, source, 3)
    node.finish_all_tasks()
    assert calls == [0, -1]
    assert (node.tree.launches.fault.key, node.tree.launches.value) == ((1, 0, 1), 2)


def test_squashed_task_is_stopped_and_then_killed(node):
    start_launch(node, 1, node.add_version(1, VALUES, (8,)), 2)
    squash_after(node, (1, -1, -1))
    node.pass_time(0.01, 0)
    assert (node.stopped, node.killed) == ({0}, set())
    node.pass_time(0.05, 0)
    assert node.killed == {0}
    exit_executor(node, signal.SIGKILL, 0)
    assert (node.requests, node.tree.launches.fault) == ({}, None)


def test_payloads_are_dropped_with_their_epoch(node):
    payload = bytes(1000)
    initial_count = sys.getrefcount(payload)
    node.handle_event(DefinePayloads(1, None, 2, {b"digest": payload}, False))
    assert sys.getrefcount(payload) > initial_count
    node.begin_epoch()
    assert sys.getrefcount(payload) == initial_count


def test_third_crash_is_a_fault(node):
    start_launch(node, 1, node.add_version(1, VALUES, (8,)), 2)
    exit_executor(node, signal.SIGSEGV, 3)
    answer_grant(node, ExecutorCrash(-signal.SIGSEGV, 3, ""))
    assert node.tree.launches.fault is None
    exit_executor(node, signal.SIGSEGV, 3)
    fault = node.tree.launches.fault
    assert (fault.key, fault.kind) == ((1, 0, 3), FaultKind.EXECUTOR_CRASH)


def test_task_that_no_other_host_accepts_fails_after_more_attempts(node):
    start_launch(node, 1, node.add_version(1, VALUES, (8,)), 2)
    for _ in range(MAX_ATTEMPTS_ON_ONE_HOST - 1):
        exit_executor(node, signal.SIGKILL, 3)
        answer_grant(node, None)
        assert node.tree.launches.fault is None
    exit_executor(node, signal.SIGKILL, 3)
    assert node.tree.launches.fault.kind == FaultKind.EXECUTOR_CRASH


@pytest.mark.parametrize("max_admitted", [1, 64])
def test_endless_tile_does_not_hide_a_lower_failing_tile_of_another_block(
    make_node, monkeypatch, max_admitted
):
    monkeypatch.setattr("reorder.node.scheduling.scheduler.ADMITTED_TASKS_PER_EXECUTOR", max_admitted)
    node = make_node()
    start_launch(node, 1, node.add_version(1, np.array([[0, -1], [2, 3]]), (2, 1)), 2)
    for seconds in (0.01, 1, 0.6):
        node.pass_time(seconds, 2)
    assert not node.killed
    for seconds in (1, 0.01, 0.6):
        node.pass_time(seconds, 2)
    assert node.killed == {0}
    exit_executor(node, signal.SIGKILL, 2)
    node.finish_all_tasks()
    assert (node.tree.launches.fault.key, node.tree.launches.value, calls) == ((1, 0, 1), 1, [-1])


def test_large_node_issues_before_it_has_admitted_every_task(make_node):
    node = make_node(executor_count=16)
    start_launch(node, 1, node.add_version(1, np.arange(1000), (1,)), 2)
    assert len(node.requests) == 16
    assert len(node.scheduler.issue.ready) < 300
    node.finish_all_tasks()
    assert (node.tree.launches.value, sorted(calls)) == (1, list(range(1000)))


def test_large_node_runs_few_subtasks_and_estimates_each_once(make_node, monkeypatch):
    node, estimate = make_node(executor_count=128), Mock(wraps=scratch._estimate_scratch_bytes)
    monkeypatch.setattr(scratch, "_estimate_scratch_bytes", estimate)
    late_source = make_version(1, (128 * 60,), (60,))
    start_launch(node, 1, late_source, 2)
    next(iter(node.scheduler._table.tasks)).launch.costs[0] = StageCost(0.05, 0.0)
    node.add_blocks(late_source, np.arange(128 * 60))
    tile_counts = []
    while node.requests:
        slot, task = next(iter(node.scheduler.issue.running.items()))
        tile_counts.append(task.tile_count)
        node.now = task.attempt.start_time
        node.finish_task(slot, seconds=0.05 * task.tile_count)
    assert (node.tree.launches.value, sum(tile_counts)) == (1, 128 * 60)
    assert len(tile_counts) < 128 * 60 / 4
    assert max(tile_counts[-64:]) <= 2
    assert estimate.call_count <= len(tile_counts) + 1


@pytest.mark.parametrize(("memory_bytes", "running_count"), [(1 << 20, 2), (600, 1), (300, 1)])
def test_tasks_run_together_only_if_their_temporaries_fit(
    make_node, monkeypatch, memory_bytes, running_count
):
    node = make_node(executor_count=2, memory_bytes=memory_bytes)
    monkeypatch.setattr(node.store, "get_unbacked_bytes", lambda: 0)
    monkeypatch.setattr(
        node.store, "get_metrics", lambda: {"memory_used_bytes": memory_bytes, "disk_used_bytes": 0}
    )
    monkeypatch.setattr(node.store, "release_memory", (requested_bytes := []).append)
    start_launch(node, 1, node.add_version(1, np.arange(16), (8,)), 2)
    assert len(node.requests) == running_count
    assert bool(requested_bytes) == (memory_bytes == 300)
    node.finish_all_tasks()
    assert node.tree.launches.value == 1


def test_free_pages_of_the_arena_admit_a_second_task(make_node, monkeypatch):
    node = make_node(executor_count=2, memory_bytes=600)
    monkeypatch.setattr(node.store, "get_unbacked_bytes", lambda: 0)
    monkeypatch.setattr(node.store, "get_metrics", lambda: {"memory_used_bytes": 0, "disk_used_bytes": 0})
    monkeypatch.setattr(node.store, "release_memory", (requested_bytes := []).append)
    start_launch(node, 1, node.add_version(1, np.arange(16), (8,)), 2)
    assert len(node.requests) == 2 and requested_bytes


@pytest.mark.parametrize(("writer_count", "slots"), [(1, [0, 1]), (2, [1])])
def test_scratch_writer_has_its_own_slot_and_a_waiting_one_delays_other_tasks(make_node, writer_count, slots):
    node = make_node(memory_bytes=1 << 30)
    dispatch, _ = make_dispatch(1, node.add_version(1, np.arange(writer_count), (1,)), 2)
    descriptor = make_decoder(Descriptor)(dispatch.descriptor)
    descriptor.stages[0].writes_scratch = True
    node.handle_event(replace(dispatch, descriptor=encode_inline(descriptor)))
    start_launch(node, 2, node.add_version(3, np.arange(1), (1,)), 4)
    assert sorted(node.requests) == slots and node.requests[1].writes_scratch
    node.finish_all_tasks()
    assert node.tree.launches.value == 2


@given(st.lists(st.integers(1, 4), min_size=1, max_size=3), st.integers(1, 70))
def test_subtasks_cover_a_block_in_order_of_rank(shape, max_tile_count):
    ranks, covered = np.arange(prod(shape)).reshape(shape), []
    while len(covered) < ranks.size:
        ranges = find_subtask_ranges(tuple((0, length) for length in shape), len(covered), max_tile_count)
        subtask = ranks[get_region_slices(ranges)]
        assert 0 < subtask.size <= max_tile_count
        covered += subtask.ravel().tolist()
    assert covered == list(range(ranks.size))


def test_split_block_has_the_values_digest_and_output_of_an_unsplit_one(node):
    output = start_launch(node, 1, node.add_version(1, VALUES.reshape(2, 4), (2, 4)), 2)
    node.split_first_task()
    node.finish_all_tasks()
    summary = node.tree.summaries[1]
    assert (node.read_block(output), calls) == (EXPECTED, VALUES.tolist())
    assert (summary.digest, summary.tile_count) == (compute_digest([VALUES + 1], 0), 8)
    assert get_printed_text(node, 1) == "0 1 2 3 4 5 6 7 "


def test_subtask_needs_frequent_ticks_only_after_a_squash(node):
    start_launch(node, 1, node.add_version(1, VALUES.reshape(2, 4), (2, 4)), 2)
    assert all(task.needs_frequent_ticks for task in node.scheduler.issue.running.values())
    node.split_first_task()
    (subtask,) = node.scheduler.issue.running.values()
    assert not subtask.needs_frequent_ticks
    node.handle_event(Squash(1, None, 2, (1, 0, 7)))
    assert subtask.needs_frequent_ticks


def test_retry_runs_only_the_tiles_that_changed_or_had_not_finished(node):
    fail_slow_launch(node)
    values = np.where(VALUES == 3, 30, VALUES)
    output = start_launch(node, 2, node.add_version(3, values, (8,)), 4)
    node.finish_all_tasks()
    assert (calls, node.read_block(output)) == ([30, 4, 5, 6, 7], (values + 1).tolist())  # 4 is the check.
    assert get_printed_text(node, 2) == "0 1 2 30 4 5 6 7 "
    assert (node.tree.summaries[2].reused_tile_count, node.tree.summaries[2].tile_count) == (3, 8)
    assert not get_cached_keys(node)


def test_tiles_that_printed_in_one_task_run_again_together(node):
    fail_slow_launch(node)
    start_launch(node, 2, node.add_version(3, np.where(VALUES == 1, 10, VALUES), (8,)), 4)
    node.finish_all_tasks()
    assert (calls, get_printed_text(node, 2)) == ([0, 10, 2, 5, 6, 7], "0 10 2 3 4 5 6 7 ")  # 2 is the check.


@pytest.mark.parametrize("cause", ["full store", "expiry", "other driver"])
def test_retained_results_are_discarded(node, cause):
    fail_slow_launch(node)
    assert get_cached_keys(node)
    if cause == "full store":
        with pytest.raises(StorageFullError):
            node.store.allocate(2 * MIB)
    elif cause == "expiry":
        node.pass_time(1)
        node.pass_time(3601)
    else:
        node.begin_epoch("other driver")
    assert not get_cached_keys(node)
    start_launch(node, 2, node.add_version(3, VALUES, (8,)), 4)
    node.finish_all_tasks()
    assert calls == VALUES.tolist()


def test_returning_node_discards_the_cached_blocks_on_its_disk(tmp_path):
    with StoreHarness(tmp_path) as harness:
        harness.put((CACHE_VERSION_ID, 0), 64)
        assert harness.persist([(CACHE_VERSION_ID, 0)]) is None
        harness.restart()
        assert harness.store.get_keys() == [(CACHE_VERSION_ID, 0)]
        assert not get_cached_keys(ScriptedNode(harness.store))


def test_only_the_replay_adopts_a_launch_that_did_not_fail(node):
    source = node.add_version(1, VALUES, (8,))
    start_launch(node, 1, source, 2)
    node.split_first_task()
    node.finish_all_tasks()
    node.begin_epoch()
    calls.clear()
    start_launch(node, 1, source, 3)
    node.finish_all_tasks()
    assert calls == VALUES.tolist()
    output = start_launch(node, 2, source, 4, serial=2)
    node.finish_all_tasks()
    assert (calls, node.read_block(output)) == (VALUES.tolist(), EXPECTED)


def test_running_tile_survives_an_epoch(node):
    source = node.add_version(1, VALUES, (8,))
    start_launch(node, 1, source, 2)
    node.split_first_task()
    node.begin_epoch()
    output = start_launch(node, 1, source, 3, serial=2)
    node.pass_time(0.01, 2)
    node.pass_time(100, 2)
    assert not node.killed
    node.finish_all_tasks()
    assert (calls, node.read_block(output)) == (VALUES.tolist(), EXPECTED)


def test_block_that_finishes_across_an_epoch_is_reported_before_an_earlier_one_starts(node):
    """Otherwise a launch of long tasks seems to stand still while its jobs are replaced."""
    source, values = make_version(1, (2,), (1,)), VALUES[:2]
    start_launch(node, 1, source, 2)
    node.add_blocks(source, values, [1])
    node.begin_epoch()
    node.add_blocks(source, values, [0])
    output = start_launch(node, 1, source, 3, serial=2)
    node.finish_task()
    assert node.tree.statistics[DETACHED_STATISTIC] == 1
    node.finish_task()
    assert (calls, node.tree.summaries[1].reused_tile_count) == ([1], 1)
    node.finish_all_tasks()
    assert (calls, node.read_block(output), node.tree.launches.value) == ([1, 0], [1], 1)


def test_tiles_that_a_job_is_still_copying_survive_an_epoch(node):
    source = node.add_version(1, VALUES, (8,))
    output = start_launch(node, 1, source, 2)
    node.split_first_task()
    node.holds_jobs = True
    node.finish_all_tasks()
    assert node.jobs
    assert (output.id, 0) not in node.store
    node.begin_epoch()
    late_callbacks, node.jobs, node.holds_jobs = node.jobs, [], False
    output = start_launch(node, 1, source, 3, serial=2)
    node.finish_all_tasks()
    for callback in late_callbacks:
        callback()
    assert (calls, node.read_block(output)) == (VALUES.tolist(), EXPECTED)


@pytest.mark.parametrize("is_replayed", [False, True])
def test_task_of_an_earlier_epoch_is_killed_if_no_replay_needs_it(node, is_replayed):
    source = node.add_version(1, VALUES, (8,))
    start_launch(node, 1, source, 2)
    node.begin_epoch()
    if is_replayed:
        start_launch(node, 1, source, 3, serial=2)
        squash_after(node, (1, -1, -1))
    node.pass_time(0.01, 0)
    node.pass_time(0.1 if is_replayed else 3, 0)
    assert node.killed == {0}


def test_launch_that_runs_to_its_end_reports_every_tile_and_keeps_the_others(node, monkeypatch):
    monkeypatch.setattr("tests.simulation.kernels.TaskCapture.finish", lambda capture: [])
    start_launch(node, 1, node.add_version(1, np.where(VALUES % 3, VALUES, -1), (8,)), 2, runs_to_end=True)
    node.split_first_task()
    node.finish_all_tasks()
    assert [fault.key[2] for fault in node.tree.tile_faults] == [0, 3, 6]
    assert (node.tree.launches.fault, node.tree.launches.value) == (None, 1)
    calls.clear()
    output = start_launch(node, 2, node.add_version(3, VALUES, (8,)), 4)
    node.finish_all_tasks()
    assert (calls, node.read_block(output)) == ([0, 1, 3, 6], EXPECTED)  # 1 is the check.


@pytest.fixture
def busy_and_idle_nodes(make_node):
    primary, thief = make_node(), make_node(index=1)
    thief.add_version(1, VALUES, (8,))
    output = start_launch(primary, 1, primary.add_version(1, VALUES, (8,)), 2)
    primary.split_first_task()
    primary.pass_time(0.01, 2)
    assert primary.sent == [WorkOffer(1)]
    return primary, thief, output


def deliver_messages(sender, receiver):
    messages, sender.sent = sender.sent, []
    for message in messages:
        receiver.handle_event(PeerMessage(sender.members[sender.index].address, message))


def test_idle_node_runs_subtasks_and_only_the_primary_names_the_block(busy_and_idle_nodes):
    primary, thief, output = busy_and_idle_nodes
    while primary.sent:
        deliver_messages(primary, thief)
        thief.finish_all_tasks()
        deliver_messages(thief, primary)
    assert (calls, primary.tree.statistics["tasks_stolen"]) == ([0, 1, 3, 4, 5, 6, 7], 5)
    primary.finish_all_tasks()
    assert (primary.read_block(output), get_printed_text(primary, 1)) == (EXPECTED, "0 1 2 3 4 5 6 7 ")
    assert thief.store.get_keys() == [(1, 0)]


def test_thief_returns_a_subtask_if_it_has_seen_another_number_of_squashes(busy_and_idle_nodes):
    primary, thief, output = busy_and_idle_nodes
    squash_after(thief, (2, -1, -1))
    for sender, receiver in [(primary, thief), (thief, primary), (primary, thief)]:
        deliver_messages(sender, receiver)
    assert (thief.sent, thief.requests) == ([WorkResult(1, 1)], {})
    deliver_messages(thief, primary)
    primary.finish_all_tasks()
    assert (calls, primary.read_block(output)) == (VALUES.tolist(), EXPECTED)


@pytest.fixture
def previous_and_new_primary(make_node):
    """The previous primary had finished two tiles, and its third was running."""
    previous, new = make_node(), make_node(index=1)
    source = new.add_version(1, VALUES, (8,))
    start_launch(previous, 1, previous.add_version(1, VALUES, (8,)), 2)
    previous.split_first_task()
    for node in (previous, new):
        node.begin_epoch(holders=(1, 0))
    previous.sent.clear()
    deliver_messages(new, previous)
    output = start_launch(new, 1, source, 3, serial=2)
    assert not previous.sent and not new.requests
    previous.pass_time(0.01, 2)
    previous.pass_time(0.05, 2)
    assert previous.killed == {0}
    exit_executor(previous, signal.SIGKILL, 2)
    return previous, new, output


@pytest.mark.parametrize(("has_squash", "repeated_tiles"), [(False, []), (True, [0, 1])])
def test_new_primary_adopts_the_tiles_of_the_previous_one(
    previous_and_new_primary, has_squash, repeated_tiles
):
    previous, new, output = previous_and_new_primary
    if has_squash:
        squash_after(new, (2, -1, -1))
    while previous.sent:
        deliver_messages(previous, new)
        deliver_messages(new, previous)
    new.finish_all_tasks()
    assert (new.read_block(output), get_printed_text(new, 1)) == (EXPECTED, "0 1 2 3 4 5 6 7 ")
    assert calls == [0, 1, *repeated_tiles, *range(2, 8)]
    assert previous.store.get_metrics()["memory_used_bytes"] == VALUES.nbytes


@pytest.fixture
def owner_of_large_tiles(make_node, monkeypatch):
    """It has 43 tiles and 8 executors. One tile has taken 1.5 s, and moving one takes 1.25 s."""
    monkeypatch.setattr(costs, "SECONDS_PER_BYTE", 1.25 / 16)
    monkeypatch.setattr(costs, "exceeds_transfer_seconds", lambda _, cost: cost.tile_seconds >= 1.25)
    owner = make_node(executor_count=8)
    start_launch(owner, 1, owner.add_version(1, np.arange(43), (1,)), 2)
    owner.pass_time(1.5, *range(8))
    owner.finish_task(seconds=0)
    return owner


def request_work(owner, request_count):
    owner.sent.clear()
    for _ in range(request_count):
        owner.handle_event(PeerMessage("b", WorkRequest(1)))
    return [message for message in owner.sent if type(message) is WorkGrant]


def test_owner_grants_only_what_its_link_carries_in_one_running_time(owner_of_large_tiles):
    assert len(request_work(owner_of_large_tiles, 43)) == 2
    owner_of_large_tiles.handle_event(PeerMessage("b", WorkResult(1, 1)))
    assert len(request_work(owner_of_large_tiles, 43)) == 1


def test_owner_keeps_the_tiles_that_it_finishes_before_a_transfer_would(owner_of_large_tiles):
    owner = owner_of_large_tiles
    while len(calls) < 43 - 8 - 2:
        owner.pass_time(1.5, *[-1] * 8)
        owner.finish_task(seconds=0)
    assert request_work(owner, 1) == []


def test_fast_block_corrects_the_cost_that_a_slow_one_has_set(owner_of_large_tiles):
    owner_of_large_tiles.finish_task(seconds=0.5)
    assert request_work(owner_of_large_tiles, 1) == []


def test_link_rate_is_measured_without_the_running_time():
    link = LinkLoad()
    for _ in range(20):
        link.open_grant("grant", 100 * MIB)
        link.now += 7
        link.close_grant("grant", running_seconds=3)
    assert link.estimate_seconds(50 * MIB) == pytest.approx(2, rel=1e-3)
