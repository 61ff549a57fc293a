"""Results of map and parts of a shuffle arrive intact, whatever fails during their reads."""

import numpy as np
import pytest

import reorder as ro
from reorder.driver.settings import Settings
from reorder.protocol import bulk
from tests.simulation import front_end_adapter, node_adapter
from tests.simulation.bulk import SimulatedBulk
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.test_repeated_tasks import CLUSTER_SIZE, drain_node, kill_node, start_epoch

ITEMS = range(24)


def make_result(item):
    return bytes([10 // (item + 1)]) * (50 + item)


class ClusterOfSeparateHosts(SimulatedCluster):
    def start_node(self, node_id, address, host, executor_count, disk):
        super().start_node(node_id, address, node_id, executor_count, disk)


@pytest.fixture(params=range(8))
def seed(request):
    return request.param


def kill_executors(cluster, remaining_count=200):
    """Kill each task once. A dead executor leaves arbitrary bytes in its outputs."""
    for node in cluster.nodes.values():
        for slot, execution in list(node.executions.items()):
            request = execution.request
            if (key := (request.stage, request.tile_ranges, request.block)) not in cluster.killed_tasks:
                cluster.killed_tasks.add(key)
                node.kill_task(slot)
    if remaining_count:
        cluster.scheduler.call_later(0.0005, kill_executors, cluster, remaining_count - 1)


@pytest.fixture(params=[kill_node, drain_node, start_epoch, kill_executors])
def reads(request, seed, monkeypatch):
    """The reads that start. A fifth of them fail, and a fault comes with one of the first."""
    monkeypatch.setattr(bulk, "MAX_REMOTE_INLINE_BYTES", 8)
    cluster = ClusterOfSeparateHosts(seed, CLUSTER_SIZE, mean_task_time=0.002)
    cluster.on_task, cluster.killed_tasks = lambda state: None, set()
    backend = cluster.start_driver(Settings(runahead=False, min_block_elements=1))
    session = front_end_adapter.open_session(backend)
    reads, start_read = [], SimulatedBulk.start_read

    def record_read(network, read):
        network.failure_probability = 0.2
        reads.append(read)
        if len(reads) == 1 + 4 * seed:
            cluster.scheduler.call_later(0, request.param, cluster)
        start_read(network, read)

    monkeypatch.setattr(SimulatedBulk, "start_read", record_read)
    try:
        yield reads
        backend.wait_until(lambda: False, 10)
        for node in cluster.nodes.values():
            if node.process.is_alive:
                state = node_adapter.get_retained_state(node)
                assert (state["pins"], state["leased buffers"], state["launches"]) == (0, [], [])
    finally:
        front_end_adapter.abandon_session(session)


@pytest.mark.long_except("*-[01]")
def test_results_of_map_are_complete(reads):
    assert ro.map(make_result, ITEMS) == list(map(make_result, ITEMS))
    assert len(reads) > len(ITEMS)
    with pytest.raises(ZeroDivisionError):
        ro.map(make_result, [*ITEMS, -1, *ITEMS])


@pytest.mark.long_except("*-[01]")
def test_parts_of_a_shuffle_arrive_in_its_output(reads):
    values = np.arange(24 * 16).reshape(24, 16)
    np.testing.assert_array_equal(ro.asarray(values, chunks=(4, 16)).rechunk((24, 2)).persist(), values)
    assert any(read.target_offset for read in reads)
