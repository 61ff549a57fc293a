"""A commit waits for the disk space of former shards until the leader reports that no repair progresses."""

from unittest.mock import Mock

import pytest

from reorder.coordinator.record import Record
from reorder.coordinator.repair import STALL_TIMEOUT, RepairTracker
from reorder.node.machine import NodeMachine
from reorder.protocol.cluster import Catalog, Member, Shard, ShardsReleased, View
from reorder.protocol.coordination import LeaderContact
from reorder.protocol.messages import Replicate
from tests.unit.scripted_node import make_version
from tests.unit.storage_harness import MIB, StoreHarness


@pytest.mark.parametrize("repair_seconds", [10, 20])
def test_commit_waits_for_a_slow_repair_to_release_a_shard(tmp_path, repair_seconds):
    members = tuple(Member(name, 0, name, name, name, 1, MIB, MIB, ()) for name in "ab")
    version, callbacks = make_version(1, (1,), (1,)), []
    with StoreHarness(tmp_path) as harness:
        harness.store.persist_revocably = lambda keys, callback: callbacks.append(callback)
        machine = NodeMachine(members[1], ["coordinator"], Mock(), Mock(), harness.store, Mock())
        machine._handle_notice(View(1, members, (Shard((1,)), Shard((0,), (1,))), 1, "driver", Catalog()))
        harness.put((version.id, 0), version.nbytes)
        machine.handle_message("a", Replicate(1, None, 2, 1, [version], True), 0.0)
        for now in range(repair_seconds + 1):
            if now == repair_seconds:
                machine._handle_notice(ShardsReleased(1, [1]))
            machine.handle_tick(now)
            if callbacks:
                callbacks.pop()("full" if now < repair_seconds else None)
        replicas = machine._epoch.context.tree.replicas
        assert (replicas.value, replicas.fault) == (1, None)


def test_commit_fails_once_the_leader_reports_a_stalled_repair(tmp_path):
    members = tuple(Member(name, 0, name, name, name, 1, MIB, MIB, ()) for name in "ab")
    version, tracker = make_version(1, (1,), (1,)), RepairTracker(Record())
    with StoreHarness(tmp_path) as harness:
        harness.store.persist_revocably = lambda keys, callback: callback("full")
        machine = NodeMachine(members[1], ["coordinator"], Mock(), Mock(), harness.store, Mock())
        machine._handle_notice(View(1, members, (Shard((1,)), Shard((0,), (1,))), 1, "driver", Catalog()))
        harness.put((version.id, 0), version.nbytes)
        machine.handle_message("a", Replicate(1, None, 2, 1, [version], True), 0.0)
        for now in range(60):
            tracker.record_progress("a", max(5, 35 - now), now)
            contact = LeaderContact(1, now, ("coordinator",), is_repair_stalled=tracker.is_stalled(now))
            machine.handle_message("coordinator", contact, now)
            machine.handle_tick(now)
            assert (machine._epoch.context.tree.replicas.fault is not None) == (now >= 30 + STALL_TIMEOUT)
