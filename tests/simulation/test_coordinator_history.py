"""Restarts of the coordinators from another release, an old copy or an empty disk, in simulated time."""

import pytest
from msgspec.structs import replace

from reorder.protocol.cluster import Binding, Cut
from reorder.protocol.coordination import ReplaceRequest
from tests.simulation.link_clients import LinkCluster
from tests.simulation.test_coordinator_handover import send_admin_request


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


def test_node_joins_only_with_the_history_id_of_the_coordinators():
    cluster = LinkCluster(node_count=1)
    cluster.scheduler.run_until(cluster.is_settled)
    nodes = [cluster.start_node(index) for index in (1, 2)]
    nodes[0].link.history_id, nodes[1].link.history_id = "original", "restored"
    cluster.scheduler.run_until(lambda: nodes[0].view and nodes[1].rejection)
    assert nodes[1].view is None
    assert "history_id=restored" in str(nodes[1].rejection)


@pytest.mark.parametrize(("wiped_count", "bootstrap"), [(1, False), (1, True), (2, True)])
def test_wiped_replica_takes_the_history_id_of_the_others(wiped_count, bootstrap):
    cluster = LinkCluster(node_count=1)
    cluster.scheduler.run_until(cluster.is_settled)
    coordinators, epoch = cluster.coordinators, cluster.get_record().epoch
    for index, address in enumerate(coordinators.addresses):
        coordinators.kill_replica(address, is_power_loss=True)
        if index < wiped_count:
            coordinators.disks[address].restore(b"")
        coordinators.start_replica(address, bootstrap)
        if index >= wiped_count:
            coordinators.processes[address].machine.replica.log.set_history_id("restored")
    cluster.scheduler.run_for(5)
    for address, process in coordinators.processes.items():
        assert coordinators.is_voting(address)
        assert (process.machine.replica.log.history_id, process.machine.record.epoch) == ("restored", epoch)


@pytest.mark.parametrize("state", ["leader", "follower", "partitioned", "restarted"])
def test_replaced_coordinator_exits_and_the_cluster_continues(state):
    cluster = LinkCluster(node_count=2, expected_node_count=2)
    cluster.scheduler.run_for(5)
    coordinators, new_address = cluster.coordinators, "coordinator:4"
    old_address = coordinators.get_leader().replica.address
    if state != "leader":
        old_address = min(set(coordinators.addresses) - {old_address})
    other_addresses = sorted({*coordinators.addresses, new_address} - {old_address})
    if state == "partitioned":
        cluster.network.partition([old_address], other_addresses)
    if state == "restarted":
        coordinators.kill_replica(old_address)
    coordinators.start_replica(new_address)
    send_admin_request(cluster, ReplaceRequest(old_address, new_address))
    cluster.scheduler.run_for(5)
    cluster.network.heal()
    if state == "restarted":  # It first waits for a replacement that adds its address again.
        coordinators.start_replica(old_address)
        cluster.scheduler.run_for(55)
        assert not coordinators.processes[old_address].machine.is_stopped
    cluster.scheduler.run_for(10)
    processes = coordinators.processes
    assert [address for address in processes if processes[address].machine.is_stopped] == [old_address]
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: driver.view)
    assert len(driver.view.members) == 2


@pytest.mark.parametrize("seed", range(40))
def test_two_logs_of_one_history_prevail_over_a_diverged_copy(seed, monkeypatch):
    """Either history may be the longer one, have the higher term, or be compacted."""

    def restart_coordinators(contents):
        for address, content in zip(coordinators.addresses, contents, strict=True):
            coordinators.kill_replica(address)
            coordinators.disks[address].restore(content)
            coordinators.start_replica(address)
        cluster.nodes[0].process.kill()
        cluster.start_node(0)
        driver = cluster.start_driver()
        scheduler.run_until(lambda: driver.view)
        return driver

    def run_history(contents, value):
        for _ in range(scheduler.random.randint(1, 3)):
            driver = restart_coordinators(contents)
            for offset in range(scheduler.random.randint(1, 4)):
                number = driver.view.catalog.cut_number + offset + 1
                driver.link.request_commit(
                    driver.view.epoch, Cut(number, bindings={"x": Binding("x", value)})
                )
                scheduler.run_for(1)
            driver.process.kill()
            contents = [disk.content for disk in coordinators.disks.values()]
        return contents

    monkeypatch.setattr("reorder.consensus.log.MIN_COMPACTION_BYTES", [200, 1 << 20][seed % 2])
    cluster = LinkCluster(seed, node_count=1, restart_timeout=1)
    coordinators, scheduler = cluster.coordinators, cluster.scheduler
    scheduler.run_until(cluster.is_settled)
    backup = [disk.content for disk in coordinators.disks.values()]
    contents, abandoned_contents = run_history(backup, b"kept"), run_history(backup, b"abandoned")
    driver = restart_coordinators([*contents[:2], abandoned_contents[2]])
    assert driver.view.catalog.bindings["x"].value == b"kept"
    scheduler.run_for(2)
    is_stopped = [process.machine.is_stopped for process in coordinators.processes.values()]
    assert is_stopped == [False, False, True]
    assert b"abandoned" in coordinators.disks[coordinators.addresses[2]].content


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


def restore_replicas(coordinators, contents, restored_addresses):
    for address in coordinators.addresses:
        coordinators.kill_replica(address)
    for address in coordinators.addresses:
        if address in restored_addresses:
            coordinators.disks[address].restore(contents[address])
        coordinators.start_replica(address)
        if address in restored_addresses:
            coordinators.processes[address].machine.replica.log.start_restored_history("reused")


@pytest.mark.parametrize("seed", range(12))
def test_reused_history_id_gives_no_leader_until_every_replica_is_restored(seed):
    cluster = LinkCluster(seed, node_count=1)
    coordinators, scheduler = cluster.coordinators, cluster.scheduler
    scheduler.run_until(cluster.is_settled)
    cluster.nodes[0].process.kill()
    contents = {address: disk.content for address, disk in coordinators.disks.items()}
    for count in (3, 1, 2, 3):
        restore_replicas(coordinators, contents, scheduler.random.sample(list(coordinators.addresses), count))
        scheduler.run_for(scheduler.random.uniform(0, 0.3))
        for address in scheduler.random.sample(list(coordinators.addresses), scheduler.random.randint(0, 3)):
            if coordinators.processes[address].machine.replica.log.durable_index:
                coordinators.kill_replica(address)
                coordinators.start_replica(address)
        scheduler.run_for(10)
        assert (coordinators.get_leader() is None) == (count == 2)
