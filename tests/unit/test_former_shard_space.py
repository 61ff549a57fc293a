"""A commit that finds no disk space waits while the node still holds shards that are moving away."""

from unittest.mock import Mock

import pytest

from reorder.node.machine import NodeMachine
from reorder.protocol.cluster import Catalog, Member, Shard, ShardsReleased, View
from reorder.protocol.messages import FaultKind, Replicate
from tests.unit.scripted_node import make_version
from tests.unit.storage_harness import MIB, StoreHarness


@pytest.mark.parametrize(("is_released", "retry_error"), [(True, None), (True, "full"), (False, "full")])
def test_failed_write_is_retried_after_a_release_or_a_timeout(tmp_path, is_released, retry_error):
    members = tuple(Member(name, 0, name, name, name, 1, MIB, MIB, ()) for name in "ab")
    version, callbacks = make_version(1, (1,), (1,)), []
    with StoreHarness(tmp_path) as harness:
        harness.store.persist_revocably = lambda keys, callback: callbacks.append(callback)
        machine = NodeMachine(members[1], ["coordinator"], Mock(), Mock(), harness.store, Mock())
        machine._handle_notice(View(1, members, (Shard((1,)), Shard((0,), (1,))), 1, "driver", Catalog()))
        replicas = machine._epoch.context.tree.replicas
        harness.put((version.id, 0), version.nbytes)
        machine.handle_message("a", Replicate(1, None, 2, 1, [version], True), 0.0)
        callbacks.pop()("full")
        machine.handle_tick(1.0)
        assert (callbacks, replicas.fault, replicas.value) == ([], None, 0)
        if is_released:
            machine._handle_notice(ShardsReleased(1, [1]))
        else:
            machine.handle_tick(59.0)
            assert not callbacks, "the write must wait while repairs progress"
            machine.link.is_repair_stalled = True
        machine.handle_tick(2.0 if is_released else 60.0)
        callbacks.pop()(retry_error)
        assert replicas.value == 1
        assert (replicas.fault and replicas.fault.kind) == (retry_error and FaultKind.STORAGE_FULL)
