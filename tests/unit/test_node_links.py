"""Which link failures make a node request a new epoch."""

from unittest.mock import Mock

import pytest

from reorder.node.machine import NodeMachine
from reorder.protocol.cluster import Catalog, Member, Shard, View
from reorder.protocol.messages import make_pull
from reorder.protocol.stealing import WorkOffer, WorkRefusal, WorkRequest
from tests.unit.scripted_node import make_version
from tests.unit.storage_harness import StoreHarness

MEMBERS = tuple(Member(name, 0, name, name, name, 1, 1 << 20, 0, ()) for name in "abc")


@pytest.fixture
def network():
    return Mock()


@pytest.fixture
def machine(tmp_path, network):
    with StoreHarness(tmp_path) as harness:
        machine = NodeMachine(MEMBERS[0], ["coordinator"], network, Mock(), harness.store, Mock())
        machine.link = Mock(**{"is_coordinator.return_value": False})
        machine.link.handle_message.return_value = View(1, MEMBERS, (Shard((0, 1)),), 2, "driver", Catalog())
        machine.handle_message("coordinator", object(), 0.0)
        yield machine


def test_lost_negotiation_needs_no_epoch_and_other_offers_are_still_taken(machine, network):
    for peer in "bc":
        machine.handle_message(peer, WorkOffer(1), 0.0)
    machine.advance(0.0)
    machine.handle_link_failure("b", 0.0)
    machine.advance(0.0)
    machine.handle_message("b", WorkRequest(1), 0.0)
    machine.link.report_suspect.assert_not_called()
    assert [call.args for call in network.send.call_args_list] == [
        ("b", WorkRequest(1)),
        ("c", WorkRequest(1)),
        ("b", WorkRefusal(1)),
    ]


def test_lost_answer_to_a_pull_needs_an_epoch(machine):
    pull = make_pull(1, 1, make_version(1, (1,), (1,)), 0, ((0, 1),))
    pull.is_repair = True
    machine.handle_message("b", pull, 0.0)
    machine.handle_link_failure("b", 0.0)
    machine.link.report_suspect.assert_called_once_with(1, "b")
