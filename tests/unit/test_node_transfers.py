"""Scripted sequences of messages for the node's transfer layer."""

import numpy as np
import pytest

from reorder.node.transfer import replication
from reorder.node.transfer.fetch import TRANSFER_OBJECT_BYTES
from reorder.node.transfer.resolver import InputSet
from reorder.protocol.messages import CancelReplication, Fragment, Free, Pull, Release, Replicate, make_pull
from tests.unit.scripted_node import ScriptedNode, make_version
from tests.unit.storage_harness import MIB, StoreHarness

VERSION = make_version(1, (3,), (1,))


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
    return send_message(node, Fragment(1, pull.request_id, 0, memoryview(bytes(8))))


def test_background_copies_keep_to_their_budget_until_a_foreground_command_needs_them(backup):
    (first,) = send_message(backup, Replicate(1, None, 2, 1, [VERSION], False, True))
    others = send_message(backup, Replicate(1, None, 2, 2, [VERSION], False))
    assert [(pull.key[1], pull.is_background) for pull in (first, *others)] == [
        (0, True),
        (1, False),
        (2, False),
    ]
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


def test_background_part_pauses_while_a_foreground_part_waits(tmp_path):
    with StoreHarness(tmp_path, 8 * MIB) as harness:
        node, streams, request_ids = ScriptedNode(harness.store), [], []
        node.send_bulk = lambda peer, messages, on_done: streams.append((messages, on_done))
        version = node.add_version(1, np.arange(2 * MIB // 8), (2 * MIB // 8,))
        pulls: list[Pull] = [
            make_pull(1, index, version, 0, version.get_block_region(0)) for index in range(3)
        ]
        pulls[0].is_background = True
        for pull in pulls:
            send_message(node, pull)
        while streams:
            messages, on_done = streams.pop()
            request_ids += [message.request_id for message in messages]
            on_done()
        assert request_ids == [0, 1, 1, 2, 2, 0]


def test_tiny_parts_count_with_their_objects_until_they_are_released(backup):
    inputs, resolver = InputSet(), backup.transfers.resolver
    for block in range(3):
        resolver.request_part(inputs, VERSION, block, VERSION.get_block_region(block))
    assert resolver.fetched_bytes > 3 * TRANSFER_OBJECT_BYTES
    resolver.release_inputs(inputs)
    assert resolver.fetched_bytes == 0
