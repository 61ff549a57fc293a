"""The leader's decisions about unhealthy hosts, from modelled heartbeats."""

from random import Random

import pytest

from reorder.coordinator.health import IDLE_SECONDS, MIN_DEMOTION_SECONDS, HealthMonitor
from reorder.coordinator.record import Record
from reorder.protocol.cluster import Member
from reorder.protocol.coordination import HEARTBEAT_INTERVAL, NodeHeartbeat
from reorder.protocol.health import HealthMetrics, encode_health

MEMORY_BYTES = 4e9


class ModelNode:
    def __init__(self, index, host):
        self.member = Member(f"node-{index}", 0, f"node:{index}", host, host, 2, MEMORY_BYTES, 0, ())
        self.metrics = HealthMetrics()
        self.utilization, self.slowdown, self.failure_share, self.stored_bytes = 0.3, 1.0, 0.0, 0
        self.oldest_sequence, self.block_rate, self.byte_rate = 0, 1, 1e7

    def make_heartbeat(self, monitor):
        metrics = self.metrics
        if monitor.requests_probe(self.member.address):
            metrics.record_probe(0.025 * self.slowdown)
        metrics.oldest_sequence = metrics.running_count = 0
        if self.member.node_id not in monitor.demoted_ids:
            metrics.oldest_sequence = self.oldest_sequence
            metrics.running_count = int(self.oldest_sequence > 0)
            metrics.finished_block_tasks += self.block_rate
            metrics.received_bytes += self.byte_rate
            seconds = 2 * HEARTBEAT_INTERVAL * self.utilization
            metrics.task_seconds += seconds
            if self.failure_share:
                metrics.record_failure(self.failure_share * seconds)
        values = encode_health(metrics) | {"memory_used_bytes": self.stored_bytes}
        return NodeHeartbeat(1, 1, 0.0, [], values, 0.0, None, self.member, [], [])


class ModelCluster:
    def __init__(self, node_count=6, host_count=6):
        self.nodes = [ModelNode(index, f"host-{index % host_count}") for index in range(node_count)]
        members = {node.member.node_id: node.member for node in self.nodes}
        self.monitor = HealthMonitor(Record(members=members, replica_count=2))
        self.now = 0.0

    def run_for(self, seconds, on_step=lambda: None):
        """Return (seconds since the call, demoted ids) for each change."""
        changes, start = [], self.now
        while self.now < start + seconds:
            self.now += HEARTBEAT_INTERVAL
            on_step()
            previous_ids = self.monitor.demoted_ids
            for node in self.nodes:
                self.monitor.handle_heartbeat(node.make_heartbeat(self.monitor), self.now)
            self.monitor.check_members((), False, self.now)
            if self.monitor.demoted_ids != previous_ids:
                changes.append((self.now - start, sorted(self.monitor.demoted_ids)))
        return changes


def slow_down(node, slowdown=10):
    node.utilization, node.slowdown, node.oldest_sequence = 1.0, slowdown, 1


def run_with_overloaded_node(cluster, seconds, launch_seconds=4):
    """Node 1 is last in each launch and passes the probe. Its executors get a tenth of a core."""

    def start_launch():
        cluster.nodes[1].oldest_sequence = 1 + cluster.now // launch_seconds

    metrics = cluster.nodes[1].metrics
    metrics.core_utilization = metrics.core_utilization or 1.0
    metrics.executor_cpu_share = metrics.executor_cpu_share or 0.1
    return cluster.run_for(seconds, start_launch)


@pytest.mark.parametrize("node_count", [3, 6, 100])
def test_overloaded_node_loses_its_shards_once_its_delay_exceeds_their_move(node_count):
    cluster = ModelCluster(node_count, node_count)
    cluster.nodes[1].stored_bytes = 6e8
    ((seconds, node_ids),) = run_with_overloaded_node(cluster, 60)
    assert (8 < seconds < 20, node_ids) == (True, ["node-1"])


@pytest.mark.parametrize(
    "change",
    [
        lambda nodes: setattr(nodes[1].metrics, "executor_cpu_share", 0.9),
        lambda nodes: setattr(nodes[1].metrics, "core_utilization", 0.2),
        lambda nodes: setattr(nodes[1], "block_rate", 3),
        lambda nodes: setattr(nodes[1], "byte_rate", 1e8),
        lambda nodes: [setattr(node.metrics, "core_utilization", 1.0) for node in nodes],
        lambda nodes: [setattr(node, "oldest_sequence", 1) for node in nodes],
    ],
    ids=["longer_tasks", "sleeping_tasks", "more_blocks", "more_bytes", "loaded_machine", "busy_peers"],
)
def test_last_node_keeps_its_shards_if_its_host_is_not_the_cause(change):
    cluster = ModelCluster()
    change(cluster.nodes)
    assert run_with_overloaded_node(cluster, 100) == []


@pytest.mark.parametrize("launch_seconds", [0.1, 1000])
def test_short_launches_and_a_single_late_launch_demote_nothing(launch_seconds):
    assert run_with_overloaded_node(ModelCluster(), 100, launch_seconds) == []


def test_node_that_fails_the_probe_without_delaying_a_launch_keeps_its_shards():
    cluster = ModelCluster()
    slow_down(cluster.nodes[1])
    cluster.nodes[1].oldest_sequence, cluster.nodes[1].stored_bytes = 0, 6e8
    assert cluster.run_for(100) == []


def test_large_cluster_returns_shards_only_when_it_is_idle():
    cluster = ModelCluster(100, 100)
    assert [node_ids for _, node_ids in run_with_overloaded_node(cluster, 300)] == [["node-1"]]
    for node in cluster.nodes:
        node.utilization = 0
    ((seconds, node_ids),) = cluster.run_for(IDLE_SECONDS + 10)
    assert (seconds >= IDLE_SECONDS, node_ids) == (True, [])


@pytest.mark.parametrize("node_count", [3, 6])
def test_slow_node_loses_its_shards_once_and_gets_them_back_when_it_recovers(node_count):
    cluster = ModelCluster(node_count, node_count)
    slow_down(cluster.nodes[1])
    ((seconds, node_ids),) = cluster.run_for(100)
    assert (seconds < 5, node_ids) == (True, ["node-1"])
    cluster.nodes[1].slowdown = 4
    assert cluster.run_for(50) == []
    cluster.nodes[1].slowdown = 2
    ((seconds, node_ids),) = cluster.run_for(50)
    assert (seconds < 15, node_ids) == (True, [])


def test_slow_node_of_a_large_cluster_loses_its_shards_once_and_gets_them_back_when_idle():
    cluster = ModelCluster(200, 200)
    slow_down(cluster.nodes[1])
    ((seconds, node_ids),) = cluster.run_for(100)
    assert (seconds < 5, node_ids) == (True, ["node-1"])
    for node in cluster.nodes:
        node.utilization = 0
    cluster.nodes[1].slowdown = 4
    assert cluster.run_for(IDLE_SECONDS + 10) == []
    cluster.nodes[1].slowdown = 2
    ((seconds, node_ids),) = cluster.run_for(50)
    assert (seconds < 15, node_ids) == (True, [])


def test_busy_node_with_a_slower_processor_keeps_its_shards():
    cluster = ModelCluster()
    slow_down(cluster.nodes[0], 4)
    assert cluster.run_for(600) == []
    assert 0 < cluster.nodes[0].metrics.probe_count <= 60


def test_balanced_cluster_is_not_probed():
    cluster = ModelCluster()
    assert cluster.run_for(60) == []
    assert not any(node.metrics.probe_count for node in cluster.nodes)


def test_loaded_machine_with_uneven_tasks_demotes_nothing():
    def draw_load():
        for node in cluster.nodes:
            node.utilization = min(1, random.lognormvariate(-1.5, 1))
            node.slowdown = 5 * random.lognormvariate(0, 0.7)

    cluster, random = ModelCluster(), Random(0)
    assert cluster.run_for(3600, draw_load) == []


def test_failing_node_of_a_partly_used_cluster_returns_when_that_is_profitable():
    """It is a fifth of the holders, which are 30% busy, so three epochs of 2 s are lost in 100 s."""
    cluster = ModelCluster()
    cluster.nodes[2].failure_share = 0.9
    changes = cluster.run_for(500)
    assert [node_ids for _, node_ids in changes] == [["node-2"], []] * 3 + [["node-2"]]
    durations = [end[0] - start[0] for start, end in zip(changes[::2], changes[1::2], strict=False)]
    assert durations == pytest.approx([100, 100, 16 * MIN_DEMOTION_SECONDS], abs=1)


def test_each_demotion_of_a_failing_node_is_longer():
    cluster = ModelCluster(3, 3)
    for node in cluster.nodes:
        node.utilization = 1.0
    cluster.nodes[2].failure_share = 0.9
    changes = cluster.run_for(350)
    assert [node_ids for _, node_ids in changes] == [["node-2"], []] * 3 + [["node-2"]]
    durations = [end - start for (start, _), (end, _) in zip(changes[::2], changes[1::2], strict=False)]
    assert durations == [MIN_DEMOTION_SECONDS * factor for factor in (1, 4, 16)]


@pytest.mark.parametrize(("failing_count", "share", "seconds"), [(1, 0.2, 100), (1, 1.0, 1.5), (3, 1.0, 100)])
def test_cheap_brief_and_common_failures_demote_nothing(failing_count, share, seconds):
    cluster = ModelCluster()
    for node in cluster.nodes[:failing_count]:
        node.failure_share = share
    assert cluster.run_for(seconds) == []


def test_node_stays_demoted_while_its_killed_executors_do_not_exit():
    cluster = ModelCluster()
    cluster.nodes[0].metrics.stuck_executors = 1
    assert [node_ids for _, node_ids in cluster.run_for(120)] == [["node-0"]]
    cluster.nodes[0].metrics.stuck_executors = 0
    assert [node_ids for _, node_ids in cluster.run_for(1)] == [[]]


@pytest.mark.parametrize("host_count", [1, 2])
def test_copies_stay_on_separate_hosts(host_count):
    cluster = ModelCluster(6, host_count)
    slow_down(cluster.nodes[0])
    cluster.nodes[0].failure_share = 1.0
    assert cluster.run_for(60) == []


def test_at_most_a_quarter_of_the_hosts_lose_their_shards():
    cluster = ModelCluster(8, 8)
    for node in cluster.nodes[:3]:
        slow_down(node)
    assert len(cluster.run_for(100)[-1][1]) == 2


def test_full_cluster_takes_the_slow_node_back_and_keeps_it():
    cluster = ModelCluster()
    slow_down(cluster.nodes[0])
    cluster.run_for(10)
    for node in cluster.nodes:
        node.stored_bytes = 0.9 * MEMORY_BYTES
    assert [node_ids for _, node_ids in cluster.run_for(100)] == [[]]
