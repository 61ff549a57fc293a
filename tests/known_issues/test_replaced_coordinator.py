"""A coordinator that is replaced while it runs must not outlive the cluster."""

from reorder.protocol.coordination import ReplaceRequest, ShutdownRequest
from tests.simulation.link_clients import LinkCluster
from tests.simulation.test_coordinator_handover import send_admin_request


def test_shutdown_stops_a_replaced_coordinator():
    cluster = LinkCluster(node_count=2, expected_node_count=2)
    cluster.scheduler.run_for(5)
    coordinators, new_address = cluster.coordinators, "coordinator:4"
    old_address = min(set(coordinators.addresses) - {coordinators.get_leader().replica.address})
    coordinators.start_replica(new_address)
    send_admin_request(cluster, ReplaceRequest(old_address, new_address))
    cluster.scheduler.run_until(lambda: coordinators.is_voting(new_address))
    cluster.admin.process.send(new_address, ShutdownRequest())
    cluster.scheduler.run_for(5)
    processes = coordinators.processes
    assert [address for address in processes if not processes[address].machine.is_stopped] == []
