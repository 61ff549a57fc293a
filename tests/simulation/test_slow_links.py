"""Hosts with a slow link, and nodes that are evicted repeatedly, in simulated time."""

from itertools import count
from math import inf

import numpy as np
import pytest

import reorder as ro
from reorder.coordinator import handover
from reorder.coordinator.eviction_history import STABLE_SECONDS
from reorder.coordinator.health import IDLE_SECONDS
from reorder.node.scheduling import migration
from reorder.protocol.cluster import Cut
from reorder.protocol.coordination import ProbeRequest
from reorder.protocol.link import CoordinatorLink
from reorder.protocol.version import Placement, Version
from tests.simulation.link_clients import LinkCluster
from tests.simulation.network import SlowLink
from tests.simulation.node_adapter import BULK_READ_CONSTANTS
from tests.simulation.test_coordinator_handover import report_repaired
from tests.simulation.test_effect_pause import CountedRun
from tests.simulation.test_stale_effects import TILE_COUNT, EffectRun, launch_tiles
from tests.support import mark_long_seeds

SLOW_RATE = 4e6


def start_cluster(node_count=8, describe_node=lambda index: {}):
    cluster = LinkCluster(node_count=0, expected_node_count=node_count)
    for index in range(node_count):
        cluster.start_node(index, **describe_node(index))
    cluster.start_driver()
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.scheduler.run_for(1)
    return cluster


def limit_link(cluster, *indices):
    link = SlowLink(SLOW_RATE)
    cluster.network.slow_links.update({cluster.nodes[index].name: link for index in indices})


def report_transfers(cluster, *indices):
    """Every other node has open transfers with the nodes at indices, and with no other."""
    for index, node in cluster.nodes.items():
        node.link.set_metrics({"transfer_host_count": len(cluster.nodes) - 1 if index in indices else 1})


def count_epochs(cluster, seconds):
    epoch = cluster.get_record().epoch
    cluster.scheduler.run_for(seconds)
    return cluster.get_record().epoch - epoch


def evict_nodes(cluster, *indices):
    """Pause the nodes until they are evicted. Return the seconds until they are members again."""
    node_ids = {f"node-{index}" for index in indices}
    for index in indices:
        cluster.nodes[index].process.pause()
    cluster.scheduler.run_until(lambda: node_ids.isdisjoint(cluster.get_record().members))
    for index in indices:
        cluster.nodes[index].process.resume()
    return cluster.scheduler.run_until(lambda: node_ids <= cluster.get_record().members.keys(), 400)


def get_holder_ids(cluster):
    return {node_id for shard in cluster.get_record().shards for node_id in shard.holders}


@pytest.mark.parametrize("node_count", [3, 8, 40])
def test_slow_link_costs_one_epoch_and_its_recovery_another(node_count):
    cluster = start_cluster(node_count)
    limit_link(cluster, 1)
    report_transfers(cluster, 1)
    assert count_epochs(cluster, 10) == 1
    assert "node-1" not in get_holder_ids(cluster)
    for node in cluster.nodes.values():
        node.link.set_metrics({})
    assert count_epochs(cluster, IDLE_SECONDS + 20) == 0
    cluster.network.slow_links.clear()
    assert count_epochs(cluster, 15) == 1
    assert "node-1" in get_holder_ids(cluster)


def test_one_epoch_demotes_all_nodes_of_a_host():
    cluster = start_cluster(12, lambda index: {"host": f"host-{index // 3}"})
    limit_link(cluster, 0, 1, 2)
    report_transfers(cluster, 0, 1, 2)
    assert count_epochs(cluster, 30) == 1
    assert cluster.get_record().draining_ids == ["node-0", "node-1", "node-2"]


def test_slow_link_that_delays_nothing_keeps_its_shards():
    cluster = start_cluster()
    limit_link(cluster, 1)
    assert count_epochs(cluster, 30) == 0


def test_peer_of_a_slow_host_keeps_its_shards():
    cluster = start_cluster()
    limit_link(cluster, 1)
    for index in (1, 2):
        cluster.nodes[index].link.set_metrics({"transfer_host_count": 1})
    assert count_epochs(cluster, 30) == 1
    assert cluster.get_record().draining_ids == ["node-1"]


def test_host_whose_link_is_saturated_by_a_hot_key_keeps_its_shards():
    cluster = start_cluster()
    limit_link(cluster, 1)  # What its other traffic leaves to a probe.
    cluster.nodes[1].link.count_interface_bytes = lambda: [int(100e6 * cluster.scheduler.now), 0]
    report_transfers(cluster, 1)
    assert count_epochs(cluster, 60) == 0


@pytest.mark.parametrize("was_fast", [False, True])
def test_uniformly_slow_cluster_demotes_nothing(was_fast):
    cluster = start_cluster()
    if was_fast:  # The leader then has a high reference rate.
        limit_link(cluster, 2)
        cluster.nodes[2].link.set_metrics({"transfer_host_count": 1})
        cluster.scheduler.run_until(lambda: cluster.get_record().draining_ids)
    for index in cluster.nodes:
        limit_link(cluster, index)
    report_transfers(cluster, 1)
    assert count_epochs(cluster, 60) == 0
    evict_nodes(cluster, 3)
    assert "node-3" in get_holder_ids(cluster)


def test_slow_link_keeps_its_shards_if_their_copies_would_share_a_domain():
    large_node = {"failure_domain": "rack-a", "memory_bytes": 3000}
    small_node = {"failure_domain": "rack-b", "memory_bytes": 1000}
    cluster = start_cluster(5, lambda index: large_node if index == 1 else small_node)
    limit_link(cluster, 1)
    report_transfers(cluster, 1)
    assert count_epochs(cluster, 30) == 0
    evict_nodes(cluster, 1)
    assert "node-1" in get_holder_ids(cluster)


def test_node_that_was_evicted_behind_a_slow_link_returns_without_shards():
    cluster = start_cluster()
    epoch = cluster.get_record().epoch
    limit_link(cluster, 1)
    evict_nodes(cluster, 1)
    cluster.scheduler.run_for(IDLE_SECONDS + 20)
    assert (cluster.get_record().epoch - epoch, cluster.get_record().draining_ids) == (2, ["node-1"])
    assert "node-1" not in get_holder_ids(cluster)
    cluster.network.slow_links.clear()
    assert count_epochs(cluster, 15) == 1
    assert "node-1" in get_holder_ids(cluster)


def test_hosts_that_were_evicted_together_return_together_without_probes():
    cluster, message_types = start_cluster(12), set()
    for node in cluster.nodes.values():

        def send_message(peer, message, send=node.process.send):
            message_types.add(type(message))
            send(peer, message)

        node.process.send = send_message
    evict_nodes(cluster, 1, 2, 3)
    assert ProbeRequest not in message_types
    cluster.scheduler.run_for(20)
    evict_nodes(cluster, 4)
    assert ProbeRequest in message_types


def test_each_eviction_doubles_the_wait_until_the_node_has_been_stable():
    cluster = start_cluster()
    seconds = [evict_nodes(cluster, 1) for _ in range(6)]
    assert seconds == pytest.approx([1, 3, 5, 9, 17, 33], abs=1.2)
    assert "node-1" in get_holder_ids(cluster)
    cluster.scheduler.run_for(STABLE_SECONDS)
    assert evict_nodes(cluster, 1) < 2.2


def test_node_that_crashes_repeatedly_waits_longer_each_time():
    cluster, ports = start_cluster(), count(100)
    for _ in range(5):
        cluster.nodes[1].process.kill()
        cluster.scheduler.run_until(lambda: "node-1" not in cluster.get_record().members)
        cluster.start_node(1, address=f"node:{next(ports)}")
        seconds = cluster.scheduler.run_until(cluster.is_settled)
    assert 15 < seconds < 18


def test_node_does_not_wait_if_too_few_others_remain():
    cluster = start_cluster(2)
    assert max(evict_nodes(cluster, 1) for _ in range(5)) < 2


@pytest.mark.parametrize("have_others_copies", [False, True])
def test_node_does_not_wait_if_its_copies_are_needed(have_others_copies):
    cluster = start_cluster()
    for _ in range(5):
        evict_nodes(cluster, 1)
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.scheduler.run_for(1)
    record = cluster.get_record()
    version = Version(1, "<f8", (((1, 1),),), Placement(1, 1, 0), 1)
    cluster.drivers[0].link.request_commit(record.epoch, Cut(1, [version]))
    cluster.scheduler.run_until(lambda: record.catalog.versions)
    cluster.nodes[1].process.pause()
    cluster.scheduler.run_until(lambda: "node-1" not in record.members)
    cluster.scheduler.run_for(0.1)
    if have_others_copies:
        report_repaired(*(node for index, node in cluster.nodes.items() if index != 1))
    cluster.nodes[1].process.resume()
    cluster.scheduler.run_for(3)
    assert ("node-1" in record.members) != have_others_copies


def test_broken_link_is_not_a_slow_one():
    cluster = start_cluster()
    names = [node.name for node in cluster.nodes.values()]
    cluster.network.partition([names.pop(1)], names)
    report_transfers(cluster, 1)
    assert count_epochs(cluster, 60) == 0


@pytest.mark.parametrize("seed", mark_long_seeds(range(4), 1))
def test_draining_node_whose_links_break_is_evicted(seed):
    run = CountedRun(seed, domain_count=3)
    with run.connect(mode="deferred") as session:
        values = ro.arange(TILE_COUNT, chunks=1) + 0
        session.sync()
        node, *others = run.cluster.nodes.values()
        run.cluster.network.partition([node.member.address], [other.member.address for other in others])
        node.start_drain()
        run.backend.sleep(40)
        assert node.member not in run.backend.core.view.members
        assert values.compute().tolist() == list(range(TILE_COUNT))


@pytest.mark.parametrize("seed", mark_long_seeds(range(6), 1))
def test_demotion_of_a_slow_link_repeats_no_effect_and_reads_no_block_from_it(seed, monkeypatch):
    for replacement in BULK_READ_CONSTANTS:
        monkeypatch.setattr(*replacement)
    run, expected = CountedRun(seed, domain_count=3), np.arange(48 * 48).reshape(48, 48)
    with run.connect() as session:
        values = ro.asarray(expected, chunks=(4, -1))
        session.sync()
        link = run.cluster.network.slow_links["node:1"] = SlowLink(SLOW_RATE, read_bytes=4e6)
        while not run.get_draining_ids():
            transposed = values.rechunk((-1, 4)) + 1
            run.launch_effects(seconds=0)
            session.sync()
        assert run.get_draining_ids() == ["node-1"]
        link.read_bytes = inf
        run.launch_effects(seconds=0)
        run.cluster.run_until(run.cluster.is_repaired)
        assert np.array_equal(transposed.compute(), expected + 1)


@pytest.mark.parametrize("is_link_slow", [False, True])
def test_kept_result_crosses_a_slow_link_only_if_that_is_faster_than_its_task(is_link_slow, monkeypatch):
    run, sent_records = EffectRun(0, mean_task_time=100, domain_count=3), []
    encode_result = migration.encode_cached_result
    monkeypatch.setattr(
        migration, "encode_cached_result", lambda result: sent_records.append(result) or encode_result(result)
    )
    monkeypatch.setattr(handover, "COMMIT_TIMEOUT", 1.0)
    monkeypatch.setattr(CoordinatorLink, "max_link_rate", 0.1 if is_link_slow else inf)
    with run.connect(mode="deferred") as session:
        result = launch_tiles(side_effects=False, seconds=0, slow=[(TILE_COUNT - 1,)])
        run.backend.sleep(6)
        next(node for node in run.cluster.nodes.values() if not node.executions).start_drain()
        session.sync()
        assert result.compute().shape == (TILE_COUNT,)
    assert bool(sent_records) != is_link_slow
