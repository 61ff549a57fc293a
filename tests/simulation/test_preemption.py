"""A quarter of the hosts get notice during a launch, and are killed after the time for half their data."""

from collections import Counter

import numpy as np
import pytest

import reorder as ro
from reorder.driver.settings import Settings
from reorder.node.transfer import repair
from reorder.protocol.messages import Pull
from tests.simulation import driver_adapter, front_end_adapter, membership_adapter
from tests.simulation.cluster import DrainableNode, SimulatedCluster, iterate_block_keys

HOST_COUNT = 12
SECONDS_PER_COPY = 0.1


@pytest.fixture
def cluster(request, monkeypatch):
    """Each node sends the copies that others request one after another."""
    for replacement in (*membership_adapter.FEW_PARTNER_CONSTANTS, (repair, "MAX_REPAIR_TRANSFERS", 4)):
        monkeypatch.setattr(*replacement)
    cluster = SimulatedCluster(request.param, HOST_COUNT, 0.05, memory_bytes=1 << 20, domain_count=4)
    cluster.on_task = lambda state: None
    idle_times, handle_message = Counter(), DrainableNode.handle_message

    def delay_copy(node, peer, message, now):
        if type(message) is Pull and message.is_copy and message.key in node.store:
            time = idle_times[node] = max(now, idle_times[node]) + SECONDS_PER_COPY
            node.process.call_later(time - now, handle_message, node, peer, message, time)
        else:
            handle_message(node, peer, message, now)

    monkeypatch.setattr(DrainableNode, "handle_message", delay_copy)
    settings = Settings(mode="deferred", runahead=False, min_block_elements=1, max_block_elements=1)
    session = front_end_adapter.open_session(cluster.start_driver(settings))
    yield cluster
    front_end_adapter.abandon_session(session)


@pytest.mark.long_except("0")
@pytest.mark.parametrize("cluster", range(3), indirect=True)
def test_blocks_that_only_leaving_hosts_have_are_copied_in_time(cluster):
    values = np.arange(600)
    array = ro.asarray(values, chunks=1).persist()
    array.session.sync()
    view = driver_adapter.get_view(cluster.backend.core)
    # The worst choice: one host, and the partners that have most of its other copies.
    counts = Counter(index for shard in view.shards if 0 in shard.holders for index in shard.holders)
    victims = [cluster.nodes[view.members[index].node_id] for index, _ in counts.most_common(HOST_COUNT // 4)]
    keys = [
        key
        for key, _ in iterate_block_keys(
            membership_adapter.get_catalog(cluster.coordinators).versions.values()
        )
    ]
    assert not cluster.has_every_block(victims)
    result = ro.map_blocks(np.negative, array, dtype=array.dtype)
    cluster.backend.wait_until(lambda: False, 0.2)
    seconds = SECONDS_PER_COPY * sum(key in node.store for key in keys for node in victims) / len(victims) / 2
    for node in victims:
        cluster.drained_members.add(node.member)
        node.start_drain()
        cluster.scheduler.call_later(seconds, node.process.kill)
    cluster.backend.wait_until(lambda: False, seconds + 1)
    assert not all(node.has_exited for node in victims)
    np.testing.assert_array_equal(result.compute(), -values)
    np.testing.assert_array_equal(array.compute(), values)
