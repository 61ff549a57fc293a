"""A commit stops waiting for the disk space of former shards after RELEASE_TIMEOUT."""

from unittest.mock import Mock

import pytest

from reorder.node.machine import NodeMachine
from reorder.protocol.cluster import Catalog, Member, Shard, ShardsReleased, View
from reorder.protocol.messages import Replicate
from tests.unit.scripted_node import make_version
from tests.unit.storage_harness import MIB, StoreHarness

TIMES_OUT = pytest.mark.xfail(strict=True, raises=AssertionError, reason="the node waits for only 12 s")


@pytest.mark.parametrize("repair_seconds", [10, pytest.param(20, marks=TIMES_OUT)])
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
