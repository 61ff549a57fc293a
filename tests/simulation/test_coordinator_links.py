"""Partitions between members, full disks and the delivery of views, in simulated time."""

import pytest

from reorder.coordinator import link_monitor, view_delivery
from reorder.protocol import link
from reorder.protocol.cluster import Binding, CatalogFullError, Cut, CutCommitted, View
from reorder.protocol.coordination import EncodedView, Ping, StatusRequest
from reorder.protocol.version import Placement, Version
from reorder.transport.timeouts import MANY_LINKS_TIMEOUTS
from tests.simulation.link_clients import LinkClient, LinkCluster


class PingingClient(LinkClient):
    """Keeps sending to every member, and reports failed links, as nodes and the driver do."""

    def handle_tick(self, now):
        super().handle_tick(now)
        if self.name in self.get_peers():
            for member in self.view.members:
                if member.address != self.name:
                    self.process.send(member.address, Ping(-1.0))

    def get_peers(self):
        return {self.view.driver, *(member.address for member in self.view.members)} if self.view else ()

    def handle_notice(self, notice):
        if isinstance(notice, View) and self.view is not None:
            for peer in self.view.get_departed_peers(notice, self.name):
                self.process.disconnect(peer)
        super().handle_notice(notice)

    def handle_link_failure(self, peer, now):
        if self.link.is_coordinator(peer):
            self.link.handle_link_failure(peer, now)
        elif peer in self.get_peers() and ":" in peer:
            self.link.report_suspect(self.view.epoch, peer)


class PingingCluster(LinkCluster):
    def make_client(self, identity):
        return PingingClient(self.network, list(self.coordinators.addresses), identity)


@pytest.fixture(params=range(3))
def cluster(request):
    cluster = PingingCluster(seed=request.param, node_count=5)
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.start_driver()
    cluster.scheduler.run_for(1)
    return cluster


def get_names(cluster, *indices):
    return [cluster.nodes[index].name for index in indices]


@pytest.mark.long_except("0-*")
@pytest.mark.parametrize("kind", ["inbound", "from members", "one pair"])
def test_lasting_partition_costs_one_eviction_until_it_heals(cluster, kind):
    (name,) = get_names(cluster, 3)
    if kind == "inbound":
        # The node's connections to the coordinators are its own dials.
        cluster.network.block_inbound_connections(name)
    else:
        peers = get_names(cluster, 1) if kind == "one pair" else [*get_names(cluster, 0, 1, 2, 4), "driver-0"]
        cluster.network.partition([name], peers)
    cluster.scheduler.run_until(lambda: cluster.get_record().epoch > 2)  # The first link has timed out.
    assert cluster.scheduler.run_until(lambda: cluster.get_record().eviction_count) < 4
    cluster.scheduler.run_for(10)
    record = cluster.get_record()
    epoch = record.epoch
    (evicted_id,) = {f"node-{index}" for index in range(5)} - record.members.keys()
    assert evicted_id in (("node-1", "node-3") if kind == "one pair" else ("node-3",))
    cluster.scheduler.run_for(40)
    assert (record.epoch, record.eviction_count) == (epoch, 1)
    assert cluster.coordinators.get_leader().leader.get_status(0, 0).unreachable_nodes == [evicted_id]
    cluster.network.heal()
    assert cluster.scheduler.run_until(cluster.is_settled) < 10


@pytest.mark.parametrize("duration", [5, 8.5, 12])
def test_no_node_is_evicted_after_a_partition_has_healed(cluster, duration):
    side = get_names(cluster, 0, 1)
    cluster.network.partition(side, [name for name in cluster.network.processes if name not in side])
    cluster.scheduler.run_for(duration)
    cluster.network.heal()
    cluster.scheduler.run_for(30)
    assert cluster.get_record().eviction_count == 2
    assert cluster.is_settled()


def test_evictions_for_links_keep_a_complete_copy_of_each_shard(cluster):
    driver, nodes = cluster.drivers[0], list(cluster.nodes.values())
    shards = driver.view.shards
    version = Version(1, "<f8", (((1, len(shards)),),), Placement(len(shards), len(shards), 0), 1)
    driver.link.request_commit(driver.view.epoch, Cut(1, [version]))
    holder_pairs = {frozenset(shard.holders) for shard in shards}
    # Both ends of the first link share shards with both ends of the second, and no new copy is ever finished.
    original_shards = {
        node.name: {i for i, shard in enumerate(shards) if index in shard.holders}
        for index, node in enumerate(nodes)
    }
    cluster.network.partition(get_names(cluster, 0), get_names(cluster, 1))
    cluster.network.partition(get_names(cluster, 2), get_names(cluster, 3))
    for _ in range(400):
        for node in nodes:
            node.link.report_repaired(node.view.epoch, list(original_shards[node.name]))
        cluster.scheduler.run_for(0.1)
    evicted = {index for index in range(5) if f"node-{index}" not in cluster.get_record().members}
    assert evicted
    assert not any(pair <= evicted for pair in holder_pairs)


def test_link_that_passes_checks_but_fails_after_each_long_timeout_costs_an_eviction(cluster):
    node, timeouts = cluster.nodes[0], MANY_LINKS_TIMEOUTS
    for _ in range(2):
        node.link.report_suspect(node.view.epoch, cluster.nodes[1].name)
        cluster.scheduler.run_for(timeouts.silence_seconds + timeouts.resume_seconds + 5)
    assert cluster.get_record().eviction_count == 1


@pytest.mark.parametrize("is_killed", [False, True])
def test_effects_wait_for_the_lease_of_an_evicted_node_unless_it_has_exited(cluster, is_killed):
    driver, node = cluster.drivers[0], cluster.nodes[1]
    (node.process.kill if is_killed else node.process.pause)()
    cluster.nodes[0].link.report_suspect(node.view.epoch, node.name)
    if not is_killed:
        cluster.scheduler.run_for(2.2)  # A silent node is evicted early if it is reported.
        cluster.nodes[0].link.report_suspect(driver.view.epoch, node.name)
    cluster.scheduler.run_until(lambda: node.identity not in driver.view.members)
    assert cluster.scheduler.now < node.link.lease_deadline
    assert driver.link.have_former_leases_expired(is_writer=True) == is_killed
    cluster.scheduler.run_until(lambda: driver.link.have_former_leases_expired(is_writer=True))
    assert is_killed or cluster.scheduler.now >= node.link.lease_deadline
    cluster.scheduler.run_until(lambda: driver.link.have_former_leases_expired(is_writer=False))
    assert cluster.scheduler.now >= node.link.lease_deadline  # A firewall can refuse for a running node.


def test_late_report_from_the_other_end_evicts_nobody(cluster):
    for reporter, suspect in [(0, 1), (1, 0)]:
        node = cluster.nodes[reporter]
        node.link.report_suspect(node.view.epoch, cluster.nodes[suspect].name)
        cluster.scheduler.run_for(5)
    assert (cluster.get_record().epoch, cluster.get_record().eviction_count) == (4, 0)


@pytest.mark.parametrize("is_broken", [False, True])
def test_node_that_lost_the_driver_is_checked_at_once(cluster, is_broken):
    node = cluster.nodes[3]
    if is_broken:
        cluster.network.partition([node.name], ["driver-0"])
    node.link.report_suspect(node.view.epoch, None)
    cluster.scheduler.run_for(4)  # Less than the driver needs to notice the failure itself.
    assert ("node-3" not in cluster.get_record().members) == is_broken


def test_driver_that_every_node_lost_evicts_nobody(cluster, monkeypatch):
    monkeypatch.setattr(link_monitor, "MAX_DRIVER_CHECKS", 2)  # Fewer than half, as in a large cluster.
    cluster.network.partition(get_names(cluster, *range(5)), ["driver-0"])
    for node in cluster.nodes.values():
        node.link.report_suspect(node.view.epoch, None)
    cluster.scheduler.run_for(6)
    assert cluster.get_record().eviction_count == 0


def test_new_node_that_accepts_no_connections_does_not_join(cluster):
    cluster.network.block_inbound_connections("node:6")
    cluster.start_node(5)
    cluster.scheduler.run_for(20)
    assert cluster.get_record().epoch == 2
    cluster.network.heal()
    cluster.scheduler.run_until(cluster.is_settled)


@pytest.mark.parametrize("failed_count", [1, 3])
def test_failed_disks_cost_the_quorum_only_while_they_fail(failed_count):
    cluster = LinkCluster()
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: driver.view)
    cluster.scheduler.run_for(1)
    leader_address = cluster.coordinators.get_leader().replica.address
    addresses = sorted(cluster.coordinators.addresses, key=leader_address.__ne__)[:failed_count]
    for address in addresses:
        cluster.coordinators.disks[address].error = "no space"
    driver.link.request_commit(driver.view.epoch, Cut(1))
    cluster.scheduler.run_for(10)
    assert (driver.notices[-1] == CutCommitted(1, 1)) == (failed_count == 1)
    assert (cluster.scheduler.now - driver.link.last_contact_time > 9) == (failed_count == 3)
    cluster.admin.process.send(leader_address, StatusRequest())
    cluster.scheduler.run_for(0.1)
    assert cluster.admin.replies[-1].error == "no space"
    for address in addresses:
        cluster.coordinators.disks[address].error = None
    cluster.scheduler.run_until(lambda: driver.notices[-1] == CutCommitted(1, 1))
    assert cluster.get_record().epoch == 1


def test_cut_that_overfills_the_catalog_is_refused_and_changes_nothing(monkeypatch):
    monkeypatch.setattr(link, "MAX_BINDING_BYTES", 100)
    cluster = LinkCluster()
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: driver.view)
    driver.link.request_commit(1, Cut(1, bindings={"a": Binding("a", bytes(60))}))
    with pytest.raises(CatalogFullError, match=r"take 120 bytes.*\(line 7\)"):
        driver.link.request_commit(1, Cut(2, bindings={"b": Binding("line 7", bytes(60))}))
    driver.link.request_commit(1, Cut(2, bindings={"a": None, "b": Binding("b", bytes(100))}))
    cluster.scheduler.run_until(lambda: driver.notices[-1] == CutCommitted(1, 2))


@pytest.mark.parametrize("is_relay_paused", [False, True])
def test_views_travel_down_a_tree(monkeypatch, is_relay_paused):
    monkeypatch.setattr(view_delivery, "MAX_DIRECT_MEMBER_COUNT", 4)
    monkeypatch.setattr(view_delivery, "FAN_OUT", 3)
    cluster = LinkCluster(node_count=20)
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.scheduler.run_for(1)
    process = cluster.coordinators.processes[cluster.coordinators.get_leader().replica.address]
    message_types, send = [], process.send
    process.send = lambda peer, message: (message_types.append(type(message)), send(peer, message))
    if is_relay_paused:
        cluster.nodes[0].process.pause()
    cluster.nodes[5].link.report_suspect(1, None)
    duration = cluster.scheduler.run_until(
        lambda: all(cluster.nodes[i].view.epoch == 2 for i in range(1, 20))
    )
    assert duration < (1.4 if is_relay_paused else 0.15)
    assert message_types.count(EncodedView) == (3 + 5 if is_relay_paused else 3)
