"""Restarts of the coordinators from another release, an old copy or an empty disk, in simulated time."""

from msgspec.structs import replace

from tests.simulation.link_clients import LinkCluster


def test_client_is_not_compared_with_the_members_of_a_previous_release():
    cluster = LinkCluster(node_count=1)
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.nodes[0].process.kill()
    coordinators, software = cluster.coordinators, (("reorder", "99.0"),)
    coordinators._settings = replace(coordinators._settings, software=software)
    for address in coordinators.addresses:
        coordinators.kill_replica(address)
        coordinators.start_replica(address)
    driver = cluster.start_driver(software)
    cluster.scheduler.run_for(5)
    assert driver.rejection is None
    cluster.start_node(0, software=software)
    cluster.scheduler.run_until(lambda: driver.view)
