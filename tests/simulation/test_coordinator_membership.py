"""Membership, driver and repair policy, in simulated time."""

import os
import socket

import pytest

from reorder.coordinator.config import ClusterSettings
from reorder.coordinator.record import Record
from reorder.protocol.cluster import Binding, Cut, CutCommitted, ShardsReleased, get_software_versions
from reorder.protocol.coordination import decode_view, encode_view
from reorder.protocol.dispatch_level import DispatchLevel
from reorder.protocol.version import Placement, Version
from tests.simulation.link_clients import LinkCluster

OLD_SOFTWARE = tuple(
    (name, "1.0" if name == "NumPy" else version) for name, version in get_software_versions()
)


@pytest.fixture(params=[0, 1])
def cluster(request):
    """Four nodes and an attached driver."""
    cluster = LinkCluster(seed=request.param)
    cluster.scheduler.run_until(cluster.is_settled)
    driver = cluster.start_driver()
    cluster.scheduler.run_for(1)
    assert driver.view.epoch == 2
    return cluster


def get_member_ids(cluster):
    return [member.node_id for member in cluster.get_record().members.values()]


def wait_for_epoch(cluster):
    """Return the simulated time until the driver has a new view."""
    view = cluster.drivers[0].view
    return cluster.scheduler.run_until(lambda: cluster.drivers[0].view is not view)


def report_repaired(node):
    index = node.view.members.index(node.identity)
    shards = [number for number, shard in enumerate(node.view.shards) if index in shard.holders]
    node.link.report_repaired(node.view.epoch, shards)


def test_first_epoch_waits_for_expected_node_count():
    cluster = LinkCluster(node_count=11, expected_node_count=12)
    driver = cluster.start_driver()
    cluster.scheduler.run_for(30)
    assert cluster.get_record().epoch == 0
    cluster.start_node(11)
    cluster.scheduler.run_until(lambda: driver.view)
    assert driver.view.epoch == 1
    assert [member.node_id for member in driver.view.members] == [f"node-{index}" for index in range(12)]


def test_simultaneous_deaths_share_one_prompt_epoch(cluster):
    cluster.nodes[1].process.kill()
    cluster.nodes[2].process.kill()
    assert wait_for_epoch(cluster) < 0.15
    cluster.scheduler.run_for(5)
    assert (cluster.get_record().epoch, get_member_ids(cluster)) == (3, ["node-0", "node-3"])


def test_reset_connection_evicts_nobody(cluster):
    cluster.network.break_link(cluster.nodes[0].name, cluster.coordinators.get_leader().replica.address)
    cluster.scheduler.run_for(10)
    assert cluster.get_record().epoch == 2


def test_paused_node_is_evicted_and_rejoins(cluster):
    cluster.nodes[1].process.pause()
    assert 3.4 < wait_for_epoch(cluster) < 4.3
    assert "node-1 (silent" in cluster.get_record().reason
    cluster.nodes[1].process.resume()
    cluster.scheduler.run_until(cluster.is_settled)
    assert [len(view.members) for view in cluster.nodes[1].notices] == [4, 4, 3, 4]


def test_node_that_cannot_receive_is_evicted_and_stays_out(cluster):
    cluster.network.partition(cluster.coordinators.addresses, [cluster.nodes[1].name], is_one_way=True)
    cluster.scheduler.run_for(40)
    assert (cluster.get_record().epoch, len(get_member_ids(cluster))) == (3, 3)


@pytest.mark.parametrize("address", ["node:2", "node:99"])
def test_restart_is_one_epoch(cluster, address):
    cluster.nodes[1].process.kill(is_silent=True)
    cluster.start_node(1, address=address)
    cluster.scheduler.run_until(cluster.is_settled)
    assert (cluster.get_record().epoch, cluster.get_record().reason) == (3, "restarted node-1")


def test_duplicate_node_id_is_rejected(cluster):
    duplicate = cluster.start_node(9, node_id="node-1")
    cluster.scheduler.run_for(5)
    assert "node_id of the running node at node:2" in duplicate.rejection
    assert cluster.get_record().epoch == 2


def test_joins_are_debounced(cluster):
    for index in range(4, 12):
        cluster.start_node(index)
        cluster.scheduler.run_for(0.03)
    cluster.scheduler.run_until(cluster.is_settled)
    record = cluster.get_record()
    assert (record.epoch, len(record.shards)) == (3, 24 * record.shards_per_executor)


@pytest.mark.parametrize("fault", ["kill", "power_loss", "pause", "partition", "pause_all", "slow_disks"])
def test_coordinator_fault_changes_no_epoch(cluster, fault):
    coordinators, driver = cluster.coordinators, cluster.drivers[0]
    address = coordinators.get_leader().replica.address
    if fault in ("kill", "power_loss"):
        coordinators.kill_replica(address, is_power_loss=fault == "power_loss")
    elif fault == "partition":
        cluster.network.partition([address], list(cluster.network.processes))
        cluster.scheduler.call_later(12, cluster.network.heal)
    elif fault == "slow_disks":
        for disk in coordinators.disks.values():
            disk.mean_sync_time = 3
    else:
        for paused_address in coordinators.addresses if fault == "pause_all" else [address]:
            coordinators.processes[paused_address].pause()
            cluster.scheduler.call_later(12, coordinators.processes[paused_address].resume)
    driver.link.request_commit(2, Cut(1))
    duration = cluster.scheduler.run_until(lambda: driver.notices[-1] == CutCommitted(2, 1))
    assert duration < {"kill": 0.5, "pause_all": 15, "slow_disks": 30}.get(fault, 2.5)
    cluster.scheduler.run_for(30)
    assert cluster.get_record().epoch == 2
    assert driver.notices[1:] == [CutCommitted(2, 1)]


def test_last_contact_time_stops_without_a_quorum(cluster):
    leader_address = cluster.coordinators.get_leader().replica.address
    for address in set(cluster.coordinators.addresses) - {leader_address}:
        cluster.coordinators.kill_replica(address)
    cluster.scheduler.run_for(20)
    assert 16 < cluster.scheduler.now - cluster.drivers[0].link.last_contact_time < 21


@pytest.mark.parametrize("node_count", [3, 4])
def test_cluster_restart_waits_for_previous_members(cluster, node_count):
    shards = list(cluster.get_record().shards)
    for process in cluster.network.processes.values():
        process.kill(is_silent=True)
    for address in cluster.coordinators.addresses:
        cluster.coordinators.kill_replica(address, is_power_loss=True)
        cluster.coordinators.start_replica(address)
    cluster.scheduler.run_for(30)
    for index in reversed(range(node_count)):
        cluster.scheduler.run_for(5)
        cluster.start_node(index)
    cluster.scheduler.run_until(cluster.is_settled)
    record = cluster.get_record()
    assert (record.epoch, record.driver, len(record.members)) == (3, None, node_count)
    assert (record.shards == shards) == (node_count == 4)


def test_software_mismatch_names_the_node_and_both_versions(cluster):
    node, driver = cluster.start_node(7, software=OLD_SOFTWARE), cluster.start_driver(OLD_SOFTWARE)
    cluster.scheduler.run_for(1)
    version = dict(get_software_versions())["NumPy"]
    assert node.rejection == f"node node-7 at node:8 runs NumPy 1.0, but the cluster runs NumPy {version}"
    assert driver.rejection == f"this client runs NumPy 1.0, but node node-3 runs NumPy {version}"


def test_second_driver_is_rejected(cluster):
    second = cluster.start_driver()
    cluster.scheduler.run_for(3)
    assert "one client at a time" in second.rejection
    assert f"process {os.getpid()} on {socket.gethostname()}" in second.rejection
    assert cluster.get_record().epoch == 2


@pytest.mark.parametrize("ending", ["detach", "kill", "power_loss"])
def test_next_driver_gets_the_committed_catalog(cluster, ending):
    first = cluster.drivers[0]
    first.link.request_commit(2, Cut(1, bindings={"x": Binding("x", b"value")}))
    cluster.scheduler.run_for(0.1)
    if ending == "detach":
        first.link.detach()
    else:
        first.process.kill(is_silent=ending == "power_loss")
    second = cluster.start_driver()
    assert cluster.scheduler.run_until(lambda: second.view) < (10.5 if ending == "power_loss" else 0.1)
    assert second.view.catalog.bindings == {"x": Binding("x", b"value")}
    cluster.scheduler.run_until(cluster.is_settled)
    assert (cluster.nodes[0].view.catalog.cut_number, cluster.nodes[0].view.catalog.bindings) == (1, {})


@pytest.mark.parametrize("is_displaced", [False, True])
def test_slow_driver_attaches_again_unless_displaced(cluster, is_displaced):
    first = cluster.drivers[0]
    first.process.pause()
    cluster.scheduler.run_for(11)
    assert cluster.nodes[0].view.driver is None
    if is_displaced:
        second = cluster.start_driver()
        cluster.scheduler.run_for(1)
        second.link.detach()
    first.link.request_commit(2, Cut(1))
    first.process.resume()
    cluster.scheduler.run_for(2)
    assert cluster.get_record().catalog.cut_number == 0
    if is_displaced:
        assert "driver-1 has attached since" in first.rejection
    else:
        assert [(view.epoch, view.driver) for view in first.notices] == [(2, "driver-0"), (4, "driver-0")]


def test_invalid_cuts_change_nothing(cluster):
    driver = cluster.drivers[0]
    with pytest.raises(ValueError, match="expected 1"):
        driver.link.request_commit(2, Cut(5))
    driver.link.request_commit(2, Cut(1, removed_versions=[42]))
    cluster.scheduler.run_for(1)
    assert "[42]" in driver.rejection
    assert cluster.get_record().catalog.cut_number == 0


def test_repeated_suspicion_evicts_with_a_growing_quarantine(cluster):
    reporter, suspect = cluster.nodes[0], cluster.nodes[1]
    reporter.link.report_suspect(1, suspect.name)
    cluster.scheduler.run_for(1)
    assert cluster.get_record().epoch == 2
    quarantines = []
    for _ in range(3):
        for member_count in (4, 3):
            reporter.link.report_suspect(reporter.view.epoch, suspect.name)
            wait_for_epoch(cluster)
            cluster.scheduler.run_for(0.01)
            assert len(get_member_ids(cluster)) == member_count
        assert "node-1" not in get_member_ids(cluster)
        quarantines.append(cluster.scheduler.run_until(cluster.is_settled))
        cluster.scheduler.run_for(0.01)  # The driver's copy of the view arrives.
    assert quarantines == pytest.approx([2.4, 4.4, 8.4], abs=0.6)


@pytest.mark.parametrize("is_driver", [False, True])
def test_faulty_reporter_does_not_empty_the_cluster(cluster, is_driver):
    reporter = cluster.drivers[0] if is_driver else cluster.nodes[0]
    for _ in range(600):
        for member in reporter.view.members:
            if member != reporter.identity:
                reporter.link.report_suspect(reporter.view.epoch, member.address)
        cluster.scheduler.run_for(0.05)
        assert len(get_member_ids(cluster)) >= 3
    record = cluster.get_record()
    assert record.driver == "driver-0"
    assert record.epoch < 30
    assert is_driver or "node-0" not in record.members


def test_former_holder_is_released_only_after_every_holder_reports(cluster):
    cluster.nodes[1].process.kill()
    wait_for_epoch(cluster)
    cluster.start_node(1)
    cluster.scheduler.run_until(cluster.is_settled)
    view = cluster.nodes[0].view
    shard = next(number for number, shard in enumerate(view.shards) if shard.former_holders)
    nodes = {node.identity: node for node in cluster.nodes.values()}
    first, second = (nodes[view.members[index]] for index in view.shards[shard].holders)
    former_holder = nodes[view.members[view.shards[shard].former_holders[0]]]
    report_repaired(first)
    second.link.report_repaired(view.epoch - 1, [shard])
    cluster.scheduler.run_for(2)
    assert cluster.get_record().shards[shard].former_holders
    cluster.coordinators.kill_replica(cluster.coordinators.get_leader().replica.address)
    report_repaired(second)
    cluster.scheduler.run_for(3)
    releases = [notice for notice in former_holder.notices if isinstance(notice, ShardsReleased)]
    assert sum(release.shards.count(shard) for release in releases) == 1
    assert (cluster.get_record().epoch, cluster.get_record().shards[shard].former_holders) == (view.epoch, ())


def test_former_holder_is_remembered_below_full_replica_count():
    cluster = LinkCluster(node_count=2)
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.nodes[1].process.kill()
    cluster.scheduler.run_until(cluster.is_settled)
    report_repaired(cluster.nodes[0])
    cluster.scheduler.run_for(2)
    assert all(shard.former_holders == ("node-1",) for shard in cluster.get_record().shards)


def test_overload_lengthens_the_failure_timeout_only_while_it_lasts():
    cluster = LinkCluster(node_count=12)
    cluster.scheduler.run_until(cluster.is_settled)
    for duration in (2, 5, 10):
        for index in range(6):
            cluster.nodes[index].process.pause()
            cluster.scheduler.call_later(duration, cluster.nodes[index].process.resume)
        cluster.scheduler.run_for(duration + 1)
    assert cluster.get_record().epoch == 1
    cluster.scheduler.run_for(25)
    cluster.nodes[0].process.pause()
    assert cluster.scheduler.run_until(lambda: cluster.get_record().epoch == 2) < 4.3


def test_new_leader_waits_for_a_lease_that_overload_has_extended():
    cluster = LinkCluster(node_count=6)
    driver, node = cluster.start_driver(), cluster.nodes[5]
    cluster.scheduler.run_until(lambda: driver.view)
    for duration in (2, 5):
        for index in range(4):
            cluster.nodes[index].process.pause()
            cluster.scheduler.call_later(duration, cluster.nodes[index].process.resume)
        cluster.scheduler.run_for(duration + 2)
    node.process.pause()
    assert node.link.lease_deadline > cluster.scheduler.now + 12
    cluster.coordinators.kill_replica(cluster.coordinators.get_leader().replica.address)
    cluster.scheduler.run_until(lambda: len(driver.view.members) == 5)
    cluster.scheduler.run_until(lambda: driver.link.have_former_leases_expired(is_writer=False))
    assert cluster.scheduler.now >= node.link.lease_deadline


def test_slow_node_skips_views(cluster):
    cluster.nodes[0].process.pause()
    for _ in range(3):
        cluster.drivers[0].link.report_suspect(cluster.drivers[0].view.epoch, None)
        wait_for_epoch(cluster)
    cluster.nodes[0].process.resume()
    cluster.scheduler.run_until(cluster.is_settled)
    assert [view.epoch for view in cluster.nodes[0].notices] == [1, 2, 3, 5]


@pytest.mark.parametrize("has_data", [False, True])
def test_dispatch_level_rises_only_for_a_new_driver_of_an_empty_catalog(has_data):
    low, high = DispatchLevel("x86_64", ("A",), ""), DispatchLevel("x86_64", ("A", "B"), "")
    cluster = LinkCluster(node_count=0, expected_node_count=3)
    nodes = [cluster.start_node(index, dispatch_level=level) for index, level in enumerate([high, high, low])]
    first = cluster.start_driver()
    cluster.scheduler.run_until(lambda: first.view)
    first.link.request_commit(
        first.view.epoch, Cut(1, bindings={"x": Binding("x", b"1")} if has_data else {})
    )
    nodes[2].process.kill()
    cluster.scheduler.run_for(1)
    assert (len(first.view.members), first.view.dispatch_level) == (2, low)
    first.link.detach()
    second = cluster.start_driver()
    cluster.scheduler.run_until(lambda: second.view)
    assert second.view.dispatch_level == (low if has_data else high)


@pytest.mark.parametrize("pin", ["heartbeat", "catalog"])
@pytest.mark.parametrize("release", ["unpinned", "no members"])
def test_node_with_a_lower_level_waits_while_the_level_is_pinned(pin, release):
    low, high = DispatchLevel("x86_64", ("A",), ""), DispatchLevel("x86_64", ("A", "B"), "")
    cluster = LinkCluster(node_count=0, expected_node_count=2)
    nodes = [cluster.start_node(index, dispatch_level=high) for index in range(2)]
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: driver.view)
    driver.link.pins_level = pin == "heartbeat"
    binding = Binding("x", b"1", pins_level=pin == "catalog")
    driver.link.request_commit(driver.view.epoch, Cut(1, bindings={"x": binding}))
    cluster.scheduler.run_for(1)
    cluster.start_node(2, dispatch_level=low)
    nodes.append(cluster.start_node(3, dispatch_level=high))
    cluster.scheduler.run_for(10)
    assert (get_member_ids(cluster), driver.view.dispatch_level) == (["node-0", "node-1", "node-3"], high)
    if release == "unpinned":
        driver.link.pins_level = False
        driver.link.request_commit(driver.view.epoch, Cut(2, bindings={"x": None}))
    else:
        nodes[0].process.kill()
        nodes[1].process.kill()
        cluster.scheduler.run_for(10)
        assert (get_member_ids(cluster), driver.view.dispatch_level) == (["node-3"], high)
        nodes[2].process.kill()
    cluster.scheduler.run_for(10)
    assert ("node-2" in get_member_ids(cluster), driver.view.dispatch_level) == (True, low)


def test_cluster_forms_without_an_absent_node_and_reports_the_missing_copies():
    cluster = LinkCluster(node_count=1, expected_node_count=2, formation_timeout=10)
    node = cluster.nodes[0]
    assert cluster.scheduler.run_until(lambda: node.view) > 10
    node.link.report_repaired(node.view.epoch, list(range(len(node.view.shards))))
    cluster.scheduler.run_for(2)
    status = cluster.coordinators.get_leader().leader.get_status(0, 0)
    assert status.repairing_shard_count == status.shard_count > 0


@pytest.mark.parametrize("is_paused", [False, True])
def test_fence_covers_the_leases_of_a_deposed_leader(is_paused):
    cluster = LinkCluster()
    driver, node = cluster.start_driver(), cluster.nodes[0]
    cluster.scheduler.run_until(lambda: cluster.is_settled() and driver.view)
    cluster.scheduler.run_for(2)
    side = [node.name, cluster.coordinators.get_leader().replica.address]
    cluster.network.partition(side, [name for name in cluster.network.processes if name not in side])
    if is_paused:
        cluster.network.processes[side[1]].pause()
    cluster.scheduler.run_until(
        lambda: len(driver.view.members) == 3 and driver.link.have_former_leases_expired(is_writer=False)
    )
    if is_paused:
        cluster.network.processes[side[1]].resume()
        cluster.scheduler.run_for(1)
    assert node.link.lease_deadline < node.link._now


def test_leader_does_not_compress_a_large_view():
    record = Record()
    record.catalog.bindings["key"] = Binding("", bytes(8 << 20))
    message = encode_view(view := record.make_view(has_bindings=True))
    assert len(message.data) > 8 << 20
    assert decode_view(message) == view


def restart_coordinators(cluster, settings):
    """The two followers restart with settings, and one of them takes over."""
    coordinators = cluster.coordinators
    leader_address = coordinators.get_leader().replica.address
    for address in [address for address in coordinators.addresses if address != leader_address]:
        coordinators.kill_replica(address)
        coordinators.start_replica(address, settings=settings)
        cluster.scheduler.run_for(2)
    return leader_address


def test_new_leader_inherits_the_failure_timeout():
    cluster = LinkCluster(failure_timeout=30)
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.scheduler.run_for(2)
    settings = ClusterSettings.from_options(failure_timeout=None)
    cluster.coordinators.kill_replica(restart_coordinators(cluster, settings))
    cluster.scheduler.run_for(2)
    cluster.nodes[0].process.pause()
    assert 29 < cluster.scheduler.run_until(lambda: len(get_member_ids(cluster)) == 3) < 31


def test_fence_covers_the_leases_of_a_leader_with_a_longer_failure_timeout():
    cluster = LinkCluster(failure_timeout=30)
    driver, node = cluster.start_driver(), cluster.nodes[0]
    cluster.scheduler.run_until(lambda: cluster.is_settled() and driver.view)
    cluster.scheduler.run_for(2)
    side = [node.name, restart_coordinators(cluster, ClusterSettings(failure_timeout=4))]
    cluster.network.partition(side, [name for name in cluster.network.processes if name not in side])
    cluster.scheduler.run_until(
        lambda: len(driver.view.members) == 3 and driver.link.have_former_leases_expired(is_writer=False)
    )
    assert node.link.lease_deadline < node.link._now


@pytest.mark.parametrize(("initial", "option", "expected"), [(3, None, 3), (1, None, 1), (3, 2, 2)])
def test_new_leader_changes_the_replica_count_only_if_it_was_given_one(initial, option, expected):
    cluster = LinkCluster(replica_count=initial)
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.scheduler.run_for(2)
    settings = ClusterSettings.from_options(replica_count=option)
    cluster.coordinators.kill_replica(restart_coordinators(cluster, settings))
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: driver.view)
    assert {len(shard.holders) for shard in driver.view.shards} == {expected}


def test_leader_with_a_temporary_directory_keeps_the_data_persistent():
    cluster = LinkCluster(node_count=0, expected_node_count=1, has_data_directory=True)
    cluster.start_node(0, has_data_directory=True)
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.scheduler.run_for(2)
    cluster.coordinators.kill_replica(restart_coordinators(cluster, ClusterSettings()))
    node = cluster.start_node(1)
    cluster.scheduler.run_for(10)
    assert "pass --data-directory" in node.rejection


@pytest.mark.parametrize("has_other_copies", [False, True])
def test_member_that_restarts_with_a_lower_level_waits_unless_its_blocks_are_needed(has_other_copies):
    low, high = DispatchLevel("x86_64", ("A",), ""), DispatchLevel("x86_64", ("A", "B"), "")
    cluster = LinkCluster(node_count=0, expected_node_count=3)
    nodes = [cluster.start_node(index, dispatch_level=high) for index in range(3)]
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: cluster.is_settled() and driver.view)
    driver.link.pins_level = True
    version = Version(1, "<f8", (((1, 1),),), Placement(1, 1, 0), 1)
    driver.link.request_commit(driver.view.epoch, Cut(1, [version]))
    for node in nodes if has_other_copies else ():
        node.link.report_repaired(node.view.epoch, list(range(len(node.view.shards))))
    cluster.scheduler.run_for(1)
    nodes[0].process.kill(is_silent=True)
    cluster.start_node(0, dispatch_level=low)
    cluster.scheduler.run_for(10)
    expected = (2, high) if has_other_copies else (3, low)
    assert (len(driver.view.members), driver.view.dispatch_level) == expected
