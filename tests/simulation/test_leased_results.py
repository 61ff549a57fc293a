"""The results of map reach the driver through leases, whatever fails meanwhile."""

import pytest

import reorder as ro
from reorder.driver.settings import Settings
from reorder.protocol import bulk
from tests.simulation import front_end_adapter, node_adapter
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.test_repeated_tasks import CLUSTER_SIZE, drain_node, kill_node, start_epoch

ITEMS = range(24)


def make_result(item):
    return bytes([10 // (item + 1)]) * (50 + item)


@pytest.mark.parametrize("inject_fault", [kill_node, drain_node, start_epoch])
@pytest.mark.parametrize("seed", range(8))
def test_results_are_complete_and_their_buffers_are_released(seed, inject_fault, monkeypatch):
    monkeypatch.setattr(bulk, "MAX_REMOTE_INLINE_BYTES", 8)
    cluster = SimulatedCluster(seed, CLUSTER_SIZE, mean_task_time=0.002)
    cluster.on_task = lambda state: None
    backend = cluster.start_driver(Settings(runahead=False, min_block_elements=1))
    session = front_end_adapter.open_session(backend)
    driver_bulk, leases = backend.core._bulk, []
    start_read = driver_bulk.start_read
    driver_bulk.failure_probability = 0.2

    def count_read(read):
        leases.append(read.source)
        if len(leases) == 1 + 2 * seed:
            cluster.scheduler.call_later(0, inject_fault, cluster)
        start_read(read)

    monkeypatch.setattr(driver_bulk, "start_read", count_read)
    try:
        assert ro.map(make_result, ITEMS) == list(map(make_result, ITEMS))
        assert len(leases) > len(ITEMS)
        with pytest.raises(ZeroDivisionError):
            ro.map(make_result, [*ITEMS, -1, *ITEMS])
        backend.wait_until(lambda: False, 5)
        for node in cluster.nodes.values():
            if node.process.is_alive:
                state = node_adapter.get_retained_state(node)
                assert (state["pins"], state["leased buffers"], state["launches"]) == (0, [], [])
    finally:
        front_end_adapter.abandon_session(session)
