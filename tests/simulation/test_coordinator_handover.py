"""Drains and rebalancing, in simulated time."""

import pytest

from reorder.coordinator.handover import COMMIT_TIMEOUT
from reorder.protocol.cluster import Cut, Shutdown
from reorder.protocol.coordination import DrainRequest
from reorder.protocol.version import Placement, Version
from tests.simulation.link_clients import LinkCluster


@pytest.fixture
def cluster():
    cluster = LinkCluster(node_count=6)
    cluster.start_driver()
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.scheduler.run_for(1)
    return cluster


def wait_for_views(cluster, epoch):
    nodes = [node for node in cluster.nodes.values() if node.process.is_alive]
    return cluster.scheduler.run_until(lambda: all(node.view and node.view.epoch == epoch for node in nodes))


def report_repaired(*nodes):
    for node in nodes:
        index = node.view.members.index(node.identity)
        shards = [number for number, shard in enumerate(node.view.shards) if index in shard.holders]
        node.link.report_repaired(node.view.epoch, shards)


def get_stopped_indices(cluster):
    return [index for index, node in cluster.nodes.items() if Shutdown() in node.notices]


@pytest.mark.parametrize("has_failover", [False, True])
def test_half_of_the_nodes_leave_only_after_their_shards_are_copied(cluster, has_failover):
    nodes = list(cluster.nodes.values())
    for node in nodes[:3] * 2:  # Slurm sends SIGTERM twice.
        node.link.request_drain()
    wait_for_views(cluster, 2)
    view = nodes[0].view
    assert len(view.members) == 6
    assert {index for shard in view.shards for index in shard.holders} == {3, 4, 5}
    if has_failover:
        cluster.coordinators.kill_replica(cluster.coordinators.get_leader().replica.address)
    report_repaired(*nodes[3:5])
    cluster.scheduler.run_for(20)
    assert get_stopped_indices(cluster) == []
    assert not any(node.link.is_drain_abandoned for node in nodes)
    report_repaired(nodes[5])
    assert cluster.scheduler.run_until(lambda: get_stopped_indices(cluster) == [0, 1, 2]) < 1.5
    record = cluster.get_record()
    assert (record.epoch, record.eviction_count, record.draining_ids) == (3, 0, [])
    assert list(record.members) == ["node-3", "node-4", "node-5"]


@pytest.mark.parametrize("does_commit", [False, True])
def test_drain_waits_for_the_driver_to_commit(cluster, does_commit):
    link = cluster.drivers[0].link
    link.has_uncommitted_work = True
    cluster.nodes[0].link.request_drain()
    cluster.scheduler.run_for(3)
    assert link.is_commit_requested
    assert cluster.get_record().epoch == 1
    link.has_uncommitted_work = not does_commit
    assert wait_for_views(cluster, 2) == pytest.approx(0.4 if does_commit else COMMIT_TIMEOUT - 3, abs=0.4)


def test_nodes_stop_at_once_if_all_of_them_drain(cluster):
    for node in cluster.nodes.values():
        node.link.request_drain()
    assert cluster.scheduler.run_until(lambda: len(get_stopped_indices(cluster)) == 6) < 1
    assert cluster.get_record().epoch == 1


@pytest.mark.parametrize("cause", ["no coordinator", "no leader"])
def test_drain_is_abandoned(cluster, cause):
    link, addresses = cluster.nodes[0].link, cluster.coordinators.addresses
    for address in addresses if cause == "no coordinator" else addresses[:2]:
        cluster.coordinators.kill_replica(address)
    link.request_drain()
    assert cluster.scheduler.run_until(lambda: link.is_drain_abandoned) < (9 if cause == "no leader" else 0.1)


@pytest.mark.parametrize("node_count", [4, 5])
def test_drain_request_must_leave_enough_nodes(cluster, node_count):
    request = DrainRequest([f"node-{index}" for index in range(node_count)])
    cluster.admin.process.send(cluster.coordinators.get_leader().replica.address, request)
    cluster.scheduler.run_for(3)
    if node_count == 4:
        assert (cluster.admin.replies[0].error, cluster.get_record().draining_ids) == (None, request.node_ids)
    else:
        assert "would leave 1 node(s)" in cluster.admin.replies[0].error
        assert cluster.get_record().epoch == 1


def test_node_that_restarts_during_its_drain_holds_shards_again(cluster):
    cluster.nodes[0].link.request_drain()
    wait_for_views(cluster, 2)
    cluster.nodes[0].process.kill(is_silent=True)
    cluster.start_node(0)
    wait_for_views(cluster, 3)
    assert cluster.get_record().draining_ids == []
    assert cluster.get_record().shards[0].holders[0] == "node-0"


def test_old_shards_move_to_a_joined_node_once_the_driver_is_idle(cluster):
    driver, old_count = cluster.drivers[0], len(cluster.get_record().shards)
    version = Version(1, "<f8", (((1, old_count),),), Placement(old_count, old_count, 0), 1)
    driver.link.request_commit(1, Cut(1, [version]))
    driver.link.has_uncommitted_work = True
    cluster.start_node(6)
    wait_for_views(cluster, 2)
    report_repaired(*cluster.nodes.values())
    cluster.scheduler.run_for(10)
    assert not any(shard.holders[0] == "node-6" for shard in cluster.get_record().shards[:old_count])
    driver.link.has_uncommitted_work = False
    wait_for_views(cluster, 3)
    moved_shards = [
        shard for shard in cluster.get_record().shards[:old_count] if shard.holders[0] == "node-6"
    ]
    assert len(moved_shards) in (old_count // 7, old_count // 7 + 1)
    report_repaired(*cluster.nodes.values())
    cluster.scheduler.run_for(10)
    assert cluster.get_record().epoch == 3
