"""Scripted sequences of messages for the node's transfer layer."""

import pytest

from reorder.node.transfer import replication
from reorder.node.transfer.fetch import HEAP_BYTE_WEIGHT, TRANSFER_OBJECT_BYTES
from reorder.node.transfer.resolver import InputSet
from reorder.protocol.messages import (
    CancelReplication,
    Free,
    InlinePart,
    Lease,
    Location,
    Missing,
    Pull,
    Release,
    Replicate,
)
from tests.unit.scripted_node import ScriptedNode, make_version
from tests.unit.storage_harness import StoreHarness

VERSION = make_version(1, (3,), (1,))
LARGE_VERSION = make_version(2, (1 << 14,), (1 << 14,))


@pytest.fixture
def backup(tmp_path, monkeypatch):
    monkeypatch.setattr(replication, "MAX_BACKGROUND_BYTES", 8)
    with StoreHarness(tmp_path) as harness:
        yield ScriptedNode(harness.store, index=1)


def send_message(node, message):
    """Return the messages that the node sends in response."""
    if isinstance(message, Replicate | CancelReplication):
        node.tree.forward_command(message)
    node.sent = []
    node.transfers.handle_message("a", message)
    node.advance()
    return node.sent


def answer_pull(node, pull):
    return send_message(node, InlinePart(1, pull.request_id, bytes(8)))


def test_background_copies_keep_to_their_budget_until_a_foreground_command_needs_them(backup):
    (first,) = send_message(backup, Replicate(1, None, 2, 1, [VERSION], False, True))
    others = send_message(backup, Replicate(1, None, 2, 2, [VERSION], False))
    assert [pull.key[1] for pull in (first, *others)] == [0, 1, 2]
    for pull in (first, *others):
        assert backup.tree.replicas.value == 0
        answer_pull(backup, pull)
    assert (backup.tree.replicas.value, backup.tree.statistics["bytes_replicated"]) == (2, 24)


def test_free_cancels_the_copies_of_a_version(backup):
    (pull,) = send_message(backup, Replicate(1, None, 2, 1, [VERSION], False, True))
    assert send_message(backup, Free(1, None, 2, [VERSION.id])) == [Release(1, pull.request_id)]
    answer_pull(backup, pull)
    assert (backup.store.get_keys(), backup.tree.replicas.value) == ([], 1)


def test_cancelled_command_starts_no_further_copy_and_is_not_answered(backup):
    (pull,) = send_message(backup, Replicate(1, None, 2, 1, [VERSION], False, True))
    send_message(backup, CancelReplication(1, None, 2))
    assert answer_pull(backup, pull) == []
    assert (backup.store.get_keys(), backup.tree.replicas.value) == ([(1, 0)], 0)


def start_read(node, pull):
    send_message(node, Lease(1, pull.request_id, Location("arena", 0, LARGE_VERSION.nbytes, 7), b"key"))
    return node.reads.pop()


def end_read(node, read, error):
    node.sent = []
    read.on_end(error)
    node.advance()
    return node.sent


def test_target_of_a_cancelled_read_stays_allocated_until_the_read_has_ended(backup):
    (pull,) = send_message(backup, Replicate(1, None, 2, 1, [LARGE_VERSION], False, True))
    read = start_read(backup, pull)
    assert read.priority[0]
    assert send_message(backup, Free(1, None, 2, [LARGE_VERSION.id])) == [Release(1, pull.request_id)]
    assert backup.cancelled_reads == [read]
    assert backup.store.get_metrics()["memory_used_bytes"] == LARGE_VERSION.nbytes
    assert end_read(backup, read, None) == []
    assert (backup.store.get_keys(), backup.store.get_metrics()["memory_used_bytes"]) == ([], 0)


def test_parts_of_one_block_share_a_lease_until_the_last_has_arrived(backup):
    inputs, resolver = InputSet(), backup.transfers.resolver
    for region in ((0, 10_000),), ((5000, 15_000),):
        resolver.request_part(inputs, LARGE_VERSION, 0, region)
    (pull,) = backup.sent
    second, first = start_read(backup, pull), backup.reads.pop()
    assert (first.source.region, first.priority < second.priority) == (((0, 10_000),), True)
    for read, expected in (second, []), (first, [Release(1, pull.request_id)]):
        backup.sent = []
        read.on_end(None)
        assert backup.sent == expected


def test_failed_read_is_repeated_without_a_new_epoch(backup):
    (pull,) = send_message(backup, Replicate(1, None, 2, 1, [LARGE_VERSION], False))
    release, second_pull = end_read(backup, start_read(backup, pull), ConnectionError())
    assert (release, backup.store.get_keys()) == (Release(1, pull.request_id), [])
    assert end_read(backup, start_read(backup, second_pull), None) == [Release(1, second_pull.request_id)]
    assert (backup.store.get_keys(), backup.tree.replicas.value, backup.suspects) == ([(2, 0)], 1, [])


@pytest.mark.parametrize("has_other_copy", [True, False])
def test_stalled_reads_try_the_other_copy_before_the_primary_is_reported(tmp_path, has_other_copy):
    with StoreHarness(tmp_path) as harness:
        node, inputs, peers = ScriptedNode(harness.store, index=2, names="abc"), InputSet(), []
        node.send = lambda peer, message: (
            node.sent.append(message),
            type(message) is Pull and peers.append(peer),
        )
        node.transfers.resolver.request_part(inputs, LARGE_VERSION, 0, LARGE_VERSION.get_block_region(0))
        for _ in range(2):
            end_read(node, start_read(node, node.sent[-1]), TimeoutError())
        assert (peers, node.sent[-1].is_repair, node.suspects) == (["a", "a", "b"], True, [])
        if has_other_copy:
            start_read(node, node.sent[-1]).on_end(None)
        else:
            node.transfers.handle_message("b", Missing(1, node.sent[-1].request_id))
        assert inputs.transfers[0].failure is None
        assert (inputs.transfers[0].has_arrived, node.suspects) == (
            has_other_copy,
            [] if has_other_copy else ["a"],
        )


def test_tiny_parts_count_with_their_objects_until_they_are_released(backup):
    inputs, resolver = InputSet(), backup.transfers.resolver
    for block in range(3):
        resolver.request_part(inputs, VERSION, block, VERSION.get_block_region(block))
    assert resolver.fetched_bytes > 3 * TRANSFER_OBJECT_BYTES
    resolver.release_inputs(inputs)
    assert resolver.fetched_bytes == 0


@pytest.mark.parametrize(("nbytes", "weight"), [(1 << 16, HEAP_BYTE_WEIGHT), (1 << 17, 1)])
def test_part_that_travels_in_a_message_counts_as_heap_memory(backup, nbytes, weight):
    resolver = backup.transfers.resolver
    resolver.request_part(InputSet(), LARGE_VERSION, 0, ((0, nbytes // 8),))
    assert resolver.fetched_bytes // nbytes == weight
