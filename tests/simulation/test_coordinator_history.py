"""Restarts of the coordinators from another release, an old copy or an empty disk, in simulated time."""

import pytest
from msgspec.structs import replace

from reorder.protocol.cluster import Cut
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


@pytest.mark.parametrize("seed", range(12))
def test_node_joins_only_if_the_record_contains_its_history(seed):
    cluster = LinkCluster(seed, node_count=2, restart_timeout=1)
    coordinators, scheduler = cluster.coordinators, cluster.scheduler

    def advance_history(cut_count):
        driver = cluster.start_driver()
        scheduler.run_until(lambda: driver.view)
        for number in range(driver.view.catalog.cut_number, driver.view.catalog.cut_number + cut_count):
            driver.link.request_commit(driver.view.epoch, Cut(number + 1))
            scheduler.run_for(2)
            yield cluster.nodes[1].link.position, [disk.content for disk in coordinators.disks.values()]
        driver.link.detach()

    def restart_coordinators(contents):
        for address, content in zip(coordinators.addresses, contents, strict=True):
            coordinators.kill_replica(address)
            coordinators.disks[address].restore(content)
            coordinators.start_replica(address, bootstrap=True)

    backups = [(None, [b""] * 3)]
    for _ in range(2):
        backups += advance_history(2)
        restart_coordinators([disk.content for disk in coordinators.disks.values()])
    for node in cluster.nodes.values():
        node.process.kill()
    restart_coordinators(backups[restored_index := seed % len(backups)][1])
    for index in range(2):
        cluster.start_node(index)
    for _ in range(scheduler.random.choice([0, 6])):  # The new history can overtake the old one.
        list(advance_history(1))
    for index, (position, _) in enumerate(backups):
        node = cluster.start_node(2 + index)
        node.link.position = position
        scheduler.run_until(lambda node=node: node.view or node.rejection)
        assert (node.view is None) == ("another history" in str(node.rejection)) == (index > restored_index)


def test_restarted_cluster_is_forming_until_its_first_epoch_has_committed():
    def get_formed_status():
        if (coordinator := coordinators.get_leader()) is None:
            return None
        status = coordinator.leader.get_status(0, 0)
        return None if status.is_forming else status

    cluster = LinkCluster(node_count=1)
    coordinators = cluster.coordinators
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.nodes[0].process.kill()
    for address in coordinators.addresses:
        coordinators.kill_replica(address)
        coordinators.start_replica(address)
    node = cluster.start_node(0)
    cluster.scheduler.run_until(get_formed_status)
    assert [entry.member for entry in get_formed_status().members] == [node.identity]
