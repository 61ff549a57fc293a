"""The race between a task and its backup, with scripted nodes on three hosts."""

import numpy as np
import pytest

from reorder.node.scheduling.actions import PeerMessage, Tick
from reorder.node.scheduling.backups import UNCOMPARED_SECONDS
from reorder.node.transfer.unnamed_buffers import BufferExchange
from reorder.protocol.messages import FaultKind
from reorder.protocol.stealing import BackupCancel, BackupOffer
from tests.unit.scripted_node import ScriptedNode, calls, make_dispatch
from tests.unit.storage_harness import MIB, StoreHarness


class AddressedNode(ScriptedNode):
    def send(self, peer, message):
        self.sent.append((peer, message))


@pytest.fixture
def nodes(tmp_path):
    """Node a is the primary. Each of the others is a backup in its own view, and has the input."""
    stores = [StoreHarness(tmp_path / name, MIB, 0).store for name in "abc"]
    nodes = {name: AddressedNode(stores[index], index, names="abc") for index, name in enumerate("abc")}
    for node in nodes.values():
        node.begin_epoch(holders=(0, 1, 2))
        node.sent.clear()
    calls.clear()
    yield nodes
    for store in stores:
        store.close()


def start_launch(nodes, values=(4, 4, 4), side_effects=False):
    """Each node reads its own item of values. A negative one raises."""
    for node, value in zip(nodes.values(), values, strict=True):
        source = node.add_version(1, np.array([value]), (1,))
    dispatch, output = make_dispatch(1, source, 2)
    dispatch.side_effects = side_effects
    nodes["a"].handle_event(dispatch)
    return output


def run_for(node, seconds, cpu_share=0.0):
    for _ in range(round(seconds / 0.1)):
        node.now += 0.1
        node.handle_event(Tick(node.now, {0: 0}, {0: cpu_share * node.now}))


def deliver_messages(nodes):
    while senders := [name for name, node in nodes.items() if node.sent]:
        peer, message = nodes[senders[0]].sent.pop(0)
        nodes[peer].handle_event(PeerMessage(senders[0], message))


def start_backup(nodes, seconds=2 * UNCOMPARED_SECONDS):
    run_for(nodes["a"], seconds)
    deliver_messages(nodes)
    (peer,) = [nodes[name] for name in "bc" if nodes[name].requests]
    return peer


def test_backup_wins_and_the_late_original_changes_nothing(nodes):
    output, primary = start_launch(nodes, (4, 7, 7)), nodes["a"]
    start_backup(nodes).finish_task()
    deliver_messages(nodes)
    assert (primary.read_block(output), primary.stopped) == ([8], {0})
    primary.finish_task()
    assert calls == [7, 4]
    assert (primary.read_block(output), [item.text for item in primary.tree.outputs]) == ([8], ["7 "])


def test_original_that_finishes_before_the_next_advance_is_not_stopped(nodes, monkeypatch):
    output, primary = start_launch(nodes, (4, 7, 7)), nodes["a"]
    start_backup(nodes).finish_task()
    pending_transfers = []
    with monkeypatch.context() as patch:
        patch.setattr(BufferExchange, "fill_buffers", lambda *arguments: pending_transfers.append(arguments))
        deliver_messages(nodes)
    BufferExchange.fill_buffers(*pending_transfers.pop())
    primary.finish_task()
    assert (primary.read_block(output), primary.stopped) == ([8], set())


def test_original_wins_and_cancels_the_backup(nodes):
    output, primary = start_launch(nodes, (4, 7, 7)), nodes["a"]
    peer = start_backup(nodes)
    primary.finish_task()
    assert [type(message) for _, message in primary.sent] == [BackupCancel]
    deliver_messages(nodes)
    assert (primary.read_block(output), peer.stopped) == ([5], {0})


def test_error_of_one_backup_is_ignored(nodes):
    output, primary = start_launch(nodes, (4, -1, -1)), nodes["a"]
    start_backup(nodes).finish_task()
    deliver_messages(nodes)
    primary.finish_task()
    assert (primary.read_block(output), primary.tree.launches.fault) == ([5], None)


def test_error_of_backups_on_two_hosts_is_the_fault(nodes):
    start_launch(nodes, (-1, -1, -1))
    peers = []
    for _ in range(2):
        assert nodes["a"].tree.launches.fault is None
        peers.append(start_backup(nodes))
        peers[-1].finish_task()
        deliver_messages(nodes)
    fault = nodes["a"].tree.launches.fault
    assert (fault.key, fault.kind, len(set(peers))) == ((1, 0, 0), FaultKind.EXCEPTION, 2)


def test_hung_backup_is_replaced(nodes):
    output, first_peer = start_launch(nodes), start_backup(nodes)
    run_for(nodes["a"], 20 * UNCOMPARED_SECONDS)
    deliver_messages(nodes)
    (second_peer,) = {nodes["b"], nodes["c"]} - {first_peer}
    second_peer.finish_task()
    deliver_messages(nodes)
    assert (nodes["a"].read_block(output), first_peer.stopped) == ([5], {0})


@pytest.mark.parametrize(("cpu_share", "side_effects"), [(0.9, False), (0.0, True)])
def test_no_backup_for_a_computing_task_or_one_with_effects(nodes, cpu_share, side_effects):
    start_launch(nodes, side_effects=side_effects)
    run_for(nodes["a"], 60, cpu_share)
    assert nodes["a"].sent == []


def test_peer_declines_until_the_task_exceeds_its_own_slowest_twice(nodes):
    start_launch(nodes)
    peer = start_backup(nodes)
    peer.finish_task(seconds=3)
    peer.sent.clear()
    for seconds, request_count in [(5.9, 0), (6.1, 1)]:
        peer.handle_event(PeerMessage("a", BackupOffer(2, 99, 1, 0, 1, seconds)))
        assert len(peer.sent) == request_count
