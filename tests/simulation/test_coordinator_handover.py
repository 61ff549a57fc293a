"""Drains and rebalancing, in simulated time."""

import pytest

from reorder.coordinator.handover import COMMIT_TIMEOUT
from reorder.protocol.cluster import Cut, Shutdown
from reorder.protocol.coordination import DrainRequest, ShutdownRequest
from reorder.protocol.version import Placement, Version
from tests.simulation.link_clients import LinkCluster


@pytest.fixture
def cluster():
    cluster = LinkCluster(node_count=6)
    cluster.start_driver()
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.scheduler.run_for(1)
    return cluster


def wait_for_views(cluster, epoch):
    nodes = [node for node in cluster.nodes.values() if node.process.is_alive]
    return cluster.scheduler.run_until(lambda: all(node.view and node.view.epoch == epoch for node in nodes))


def report_repaired(*nodes):
    for node in nodes:
        index = node.view.members.index(node.identity)
        shards = [number for number, shard in enumerate(node.view.shards) if index in shard.holders]
        node.link.report_repaired(node.view.epoch, shards)


def get_stopped_indices(cluster):
    return [index for index, node in cluster.nodes.items() if Shutdown in map(type, node.notices)]


@pytest.mark.parametrize("has_failover", [False, True])
def test_half_of_the_nodes_leave_only_after_their_shards_are_copied(cluster, has_failover):
    nodes = list(cluster.nodes.values())
    for node in nodes[:3] * 2:  # Slurm sends SIGTERM twice.
        node.link.request_drain()
    wait_for_views(cluster, 2)
    view = nodes[0].view
    assert len(view.members) == 6
    assert {index for shard in view.shards for index in shard.holders} == {3, 4, 5}
    if has_failover:
        cluster.coordinators.kill_replica(cluster.coordinators.get_leader().replica.address)
    report_repaired(*nodes[3:5])
    cluster.scheduler.run_for(20)
    assert get_stopped_indices(cluster) == []
    assert not any(node.link.is_drain_abandoned for node in nodes)
    report_repaired(nodes[5])
    assert cluster.scheduler.run_until(lambda: get_stopped_indices(cluster) == [0, 1, 2]) < 1.5
    record = cluster.get_record()
    assert (record.epoch, record.eviction_count, record.draining_ids) == (3, 0, [])
    assert list(record.members) == ["node-3", "node-4", "node-5"]


@pytest.mark.parametrize("does_commit", [False, True])
def test_drain_waits_for_the_driver_to_commit(cluster, does_commit):
    link = cluster.drivers[0].link
    link.has_uncommitted_work = True
    cluster.nodes[0].link.request_drain()
    cluster.scheduler.run_for(3)
    assert link.is_commit_requested
    assert cluster.get_record().epoch == 1
    link.has_uncommitted_work = not does_commit
    assert wait_for_views(cluster, 2) == pytest.approx(0.4 if does_commit else COMMIT_TIMEOUT - 3, abs=0.4)


def test_nodes_stop_at_once_if_all_of_them_drain(cluster):
    for node in cluster.nodes.values():
        node.link.request_drain()
    assert cluster.scheduler.run_until(lambda: len(get_stopped_indices(cluster)) == 6) < 1
    assert cluster.get_record().epoch == 1


@pytest.mark.parametrize("cause", ["no coordinator", "no leader"])
def test_drain_is_abandoned(cluster, cause):
    link, addresses = cluster.nodes[0].link, cluster.coordinators.addresses
    for address in addresses if cause == "no coordinator" else addresses[:2]:
        cluster.coordinators.kill_replica(address)
    link.request_drain()
    assert cluster.scheduler.run_until(lambda: link.is_drain_abandoned) < (9 if cause == "no leader" else 0.1)


@pytest.mark.parametrize("node_count", [4, 5])
def test_drain_request_must_leave_enough_nodes(cluster, node_count):
    request = DrainRequest([f"node-{index}" for index in range(node_count)])
    cluster.admin.process.send(cluster.coordinators.get_leader().replica.address, request)
    cluster.scheduler.run_for(3)
    if node_count == 4:
        assert (cluster.admin.replies[0].error, cluster.get_record().draining_ids) == (None, request.node_ids)
    else:
        assert "would leave 1 node(s)" in cluster.admin.replies[0].error
        assert cluster.get_record().epoch == 1


def test_node_that_restarts_during_its_drain_holds_shards_again(cluster):
    cluster.nodes[0].link.request_drain()
    wait_for_views(cluster, 2)
    cluster.nodes[0].process.kill(is_silent=True)
    cluster.start_node(0)
    wait_for_views(cluster, 3)
    assert cluster.get_record().draining_ids == []
    assert cluster.get_record().shards[0].holders[0] == "node-0"


@pytest.mark.parametrize("has_effects", [False, True])
def test_old_shards_move_to_a_joined_node_once_the_driver_is_idle(cluster, has_effects):
    driver, old_count = cluster.drivers[0], len(cluster.get_record().shards)
    version = Version(1, "<f8", (((1, old_count),),), Placement(old_count, old_count, 0), 1)
    driver.link.request_commit(1, Cut(1, [version]))
    driver.link.has_uncommitted_work = True
    cluster.start_node(6)
    wait_for_views(cluster, 2)
    report_repaired(*cluster.nodes.values())
    cluster.scheduler.run_for(10)
    assert not any(shard.holders[0] == "node-6" for shard in cluster.get_record().shards[:old_count])
    driver.link.has_uncommitted_work = False
    if has_effects:  # The launch began after the tick that updates has_uncommitted_work.
        driver.link.set_uncommitted_effects(True)
        cluster.scheduler.run_for(30)
        assert driver.link.are_effects_paused and cluster.get_record().epoch == 2
        driver.link.set_uncommitted_effects(False)
    wait_for_views(cluster, 3)
    moved_shards = [
        shard for shard in cluster.get_record().shards[:old_count] if shard.holders[0] == "node-6"
    ]
    assert len(moved_shards) in (old_count // 7, old_count // 7 + 1)
    report_repaired(*cluster.nodes.values())
    cluster.scheduler.run_for(10)
    assert cluster.get_record().epoch == 3


def send_drain_request(cluster, *indices, **options):
    if (leader := cluster.coordinators.get_leader()) is not None:
        request = DrainRequest([f"node-{index}" for index in indices], **options)
        cluster.admin.process.send(leader.replica.address, request)


def get_holder_ids(cluster):
    return {node_id for shard in cluster.get_record().shards for node_id in shard.holders}


def test_second_of_two_concurrent_drains_is_refused(cluster):
    for node in cluster.nodes.values():
        node.process.pause()
    send_drain_request(cluster, 0, 1, 2)
    send_drain_request(cluster, 3, 4, 5)
    cluster.scheduler.run_for(1)
    assert [reply.error is None for reply in cluster.admin.replies] == [True, False]


def test_cancelled_drain_returns_the_shards(cluster):
    for is_cancellation, holder_count in ((False, 4), (True, 6)):
        send_drain_request(cluster, 0, 1, is_cancellation=is_cancellation)
        cluster.scheduler.run_for(6)
        assert len(get_holder_ids(cluster)) == holder_count


@pytest.mark.parametrize("seed", range(24))
def test_no_fault_stops_a_draining_node_before_its_blocks_are_copied(seed):
    cluster = LinkCluster(seed, node_count=5)
    scheduler, random, nodes = cluster.scheduler, cluster.scheduler.random, list(cluster.nodes.values())
    scheduler.run_until(cluster.is_settled)
    if has_sigterm := seed % 2:
        for node in nodes[:3]:
            node.link.request_drain()
    else:
        send_drain_request(cluster, 0, 1, 2)
    for _ in range(3):
        scheduler.run_for(random.choice([0.001, 0.1, 1, 6]) * random.random())
        # Nodes that all got SIGTERM stop without receivers, and keep their directories.
        groups = [nodes[:1], nodes[:3], nodes[2:4], nodes[4:] if has_sigterm else nodes[3:]]
        processes = [node.process for node in random.choice(groups)]
        processes += random.sample(list(cluster.coordinators.processes.values()), random.randint(0, 1))
        for process in processes:
            process.pause()
        scheduler.run_for(random.choice([1, 7]))
        for process in processes:
            process.resume()
        scheduler.run_for(3)
    assert get_stopped_indices(cluster) == []
    for _ in range(10):
        send_drain_request(cluster, 0, 1, 2)
        report_repaired(*nodes[3:])
        scheduler.run_for(1)
    assert get_stopped_indices(cluster) == [0, 1, 2]


@pytest.mark.parametrize(("failure_count", "holder_count"), [(1, 5), (6, 6)])
def test_node_holds_no_shard_while_its_disk_has_failed(cluster, failure_count, holder_count):
    nodes = list(cluster.nodes.values())
    for error, expected_count in (("Input/output error", holder_count), (None, 6)):
        for node in nodes[:failure_count]:
            node.link.report_disk_error(error)
        cluster.scheduler.run_for(6)
        report_repaired(*nodes)
        cluster.scheduler.run_for(2)
        assert (len(get_holder_ids(cluster)), get_stopped_indices(cluster)) == (expected_count, [])


@pytest.mark.parametrize("fault", ["failed disk", "full disk"])
@pytest.mark.parametrize(
    ("field", "failure_count", "holder_count"),
    [("host", 1, 3), ("host", 2, 4), ("failure_domain", 1, 3), ("failure_domain", 2, 4)],
)
def test_evacuation_keeps_the_copies_in_two_domains(fault, field, failure_count, holder_count):
    cluster = LinkCluster(node_count=0, expected_node_count=4)
    for index in range(4):
        node = cluster.start_node(index, disk_bytes=1000, **{field: f"domain-{index // 2}"})
        node.link.set_metrics({"disk_free_bytes": 500})
    cluster.scheduler.run_until(cluster.is_settled)
    for index in range(failure_count):
        if fault == "failed disk":
            cluster.nodes[index].link.report_disk_error("Input/output error")
        else:
            cluster.nodes[index].link.set_metrics({"disk_missing_bytes": 100})
    cluster.scheduler.run_for(8)
    record = cluster.get_record()
    assert len(get_holder_ids(cluster)) == holder_count
    for shard in record.shards:
        assert len({getattr(record.members[node_id], field) for node_id in shard.holders}) == 2


@pytest.mark.parametrize(("free_bytes", "holder_count"), [(99, 4), (100, 3)])
def test_full_node_holds_no_shard_if_the_others_have_space(free_bytes, holder_count):
    cluster = LinkCluster(node_count=0, expected_node_count=4)
    for index in range(4):
        cluster.start_node(index, disk_bytes=1000).link.set_metrics({"disk_free_bytes": free_bytes})
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.nodes[0].link.set_metrics({"disk_missing_bytes": 100})
    cluster.scheduler.run_for(3)
    epoch = cluster.get_record().epoch
    cluster.nodes[1].link.set_metrics({"disk_free_bytes": 50})
    cluster.coordinators.kill_replica(cluster.coordinators.get_leader().replica.address)
    cluster.scheduler.run_for(15)
    assert (len(get_holder_ids(cluster)), cluster.get_record().epoch) == (holder_count, epoch)
    cluster.nodes[0].link.set_metrics({})
    cluster.scheduler.run_for(3)
    assert (len(get_holder_ids(cluster)), get_stopped_indices(cluster)) == (4, [])


def test_node_is_no_primary_while_its_repair_lacks_space(cluster):
    initial_shards, (node, *others) = list(cluster.get_record().shards), cluster.nodes.values()
    node.link.set_metrics({"shards_without_space": 1})
    for _ in range(3):
        report_repaired(*others)
        cluster.scheduler.run_for(3)
        assert all(shard.holders[0] != "node-0" for shard in cluster.get_record().shards)
    node.link.set_metrics({})
    report_repaired(node)
    cluster.scheduler.run_for(3)
    assert (cluster.get_record().shards, cluster.get_record().epoch) == (initial_shards, 3)


@pytest.mark.parametrize("replica_count", [1, 2, 3])
@pytest.mark.parametrize("host", ["host-0", "host-4"])
def test_each_shard_has_a_holder_with_a_data_directory(replica_count, host):
    cluster = LinkCluster(has_data_directory=True, replica_count=replica_count)
    cluster.scheduler.run_until(cluster.is_settled)
    for change_members in (
        lambda: cluster.start_node(4, has_data_directory=True, host=host),
        cluster.nodes[1].process.kill,
        lambda: cluster.start_node(5, has_data_directory=True),
    ):
        change_members()
        cluster.scheduler.run_until(cluster.is_settled)
        for shard in cluster.get_record().shards:
            holders = [cluster.get_record().members[node_id] for node_id in shard.holders]
            assert any(holder.has_data_directory for holder in holders)
            assert len({holder.host for holder in holders}) == replica_count


def start_mixed_cluster(persistent_count):
    """Two nodes with temporary directories, then some with data directories, and one committed version."""
    cluster = LinkCluster(node_count=2, has_data_directory=True)
    cluster.scheduler.run_until(cluster.is_settled)
    for index in range(2, 2 + persistent_count):
        cluster.start_node(index, has_data_directory=True)
    driver = cluster.start_driver()
    cluster.scheduler.run_for(3)
    version = Version(1, "<f8", (((1, 1),),), Placement(1, 1, 0), 1)
    driver.link.request_commit(driver.view.epoch, Cut(1, [version]))
    cluster.scheduler.run_for(1)
    assert cluster.get_record().catalog.versions
    return cluster


def send_admin_request(cluster, request):
    cluster.admin.process.send(cluster.coordinators.get_leader().replica.address, request)
    cluster.scheduler.run_for(0.2)
    return cluster.admin.replies.pop()


def test_drain_of_the_last_node_with_a_data_directory_is_refused():
    cluster = start_mixed_cluster(2)
    assert send_admin_request(cluster, DrainRequest(["node-2"])).error is None
    assert "data directory" in send_admin_request(cluster, DrainRequest(["node-3"])).error


@pytest.mark.parametrize(
    ("persistent_count", "is_killed", "is_repaired", "expected"),
    [(0, False, True, False), (1, False, True, True), (1, False, False, True), (1, True, True, True)],
)
def test_shutdown_tells_temporary_nodes_whether_they_have_the_only_copies(
    persistent_count, is_killed, is_repaired, expected
):
    cluster = start_mixed_cluster(persistent_count)
    if is_killed:
        cluster.nodes.pop(2).process.kill()
        cluster.scheduler.run_until(cluster.is_settled)
    if is_repaired:
        report_repaired(*cluster.nodes.values())
    cluster.scheduler.run_for(1)
    send_admin_request(cluster, ShutdownRequest())
    assert cluster.nodes[0].notices[-1] == Shutdown(has_no_receivers=expected)


def test_shutdown_reaches_the_clients_of_a_paused_leader(cluster):
    leader_address = cluster.coordinators.get_leader().replica.address
    cluster.network.processes[leader_address].pause()
    for address in cluster.coordinators.addresses:
        cluster.admin.process.send(address, ShutdownRequest())
    cluster.scheduler.run_for(0.1)
    assert get_stopped_indices(cluster) == list(range(6))
    assert cluster.drivers[0].notices[-1] == Shutdown()


@pytest.mark.parametrize(("hosts", "holder_count"), [("abb", 3), ("aab", 2), ("aaa", 2)])
def test_full_node_keeps_its_shards_if_both_copies_would_move_to_one_host(hosts, holder_count):
    cluster = LinkCluster(node_count=0, expected_node_count=3)
    for index, host in enumerate(hosts):
        cluster.start_node(index, host=host, disk_bytes=1000).link.set_metrics({"disk_free_bytes": 1000})
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.nodes[0].link.set_metrics({"disk_missing_bytes": 100})
    cluster.scheduler.run_for(3)
    assert len(get_holder_ids(cluster)) == holder_count


@pytest.mark.parametrize(
    ("hosts", "other_disk_bytes", "is_relieved"),
    [("abcd", 10_000, True), ("aabb", 10_000, True), ("abbb", 10_000, False), ("abcd", 1000, False)],
)
def test_shards_leave_a_node_whose_disk_limit_is_too_low(hosts, other_disk_bytes, is_relieved):
    def count_shards():
        return sum("node-0" in shard.holders for shard in cluster.get_record().shards)

    cluster = LinkCluster(node_count=0, expected_node_count=4)
    for index, host in enumerate(hosts):
        disk_bytes = other_disk_bytes if index else 1000
        node = cluster.start_node(index, host=host, disk_bytes=disk_bytes, memory_bytes=20_000 - disk_bytes)
        node.link.set_metrics({"disk_free_bytes": 100_000})
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: cluster.is_settled() and driver.view)
    count, initial_count = len(driver.view.shards), count_shards()
    version = Version(1, "|u1", (((count, 100),),), Placement(count, count, 0), 1)
    driver.link.request_commit(driver.view.epoch, Cut(1, [version], durable_versions=[1]))
    cluster.nodes[0].link.set_metrics({"shards_without_space": 1})
    cluster.scheduler.run_for(4)
    epoch = cluster.get_record().epoch
    cluster.scheduler.run_for(20)
    record = cluster.get_record()
    assert record.epoch == epoch
    assert count_shards() <= 3 if is_relieved else count_shards() == initial_count
    assert sum("node-0" in shard.holders + shard.former_holders for shard in record.shards) == initial_count
    assert all(len({record.members[name].host for name in shard.holders}) == 2 for shard in record.shards)


@pytest.mark.parametrize(("used_bytes", "is_relieved"), [(2000, True), (9900, False)])
def test_blocks_that_snapshots_share_count_once_when_shards_leave_a_small_disk(used_bytes, is_relieved):
    def count_shards():
        return sum("node-0" in shard.holders for shard in cluster.get_record().shards)

    cluster = LinkCluster(node_count=0, expected_node_count=4)
    for index, host in enumerate("abcd"):
        disk_bytes = 10_000 if index else 1000
        node = cluster.start_node(index, host=host, disk_bytes=disk_bytes, memory_bytes=20_000 - disk_bytes)
        node.link.set_metrics({"disk_free_bytes": 100_000, "disk_used_bytes": used_bytes})
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: cluster.is_settled() and driver.view)
    count, initial_count = len(driver.view.shards), count_shards()
    version_ids, chunks = list(range(1, 51)), (((count, 2000 // initial_count),),)
    versions = [Version(number, "|u1", chunks, Placement(count, count, 0), number) for number in version_ids]
    driver.link.request_commit(driver.view.epoch, Cut(1, versions, durable_versions=version_ids))
    cluster.nodes[0].link.set_metrics({"shards_without_space": 1, "disk_used_bytes": 1000})
    cluster.scheduler.run_for(4)
    epoch = cluster.get_record().epoch
    cluster.scheduler.run_for(20)
    assert cluster.get_record().epoch == epoch
    assert count_shards() <= initial_count // 2 if is_relieved else count_shards() == initial_count


def test_nodes_on_one_full_file_system_give_up_their_shards_together():
    cluster = LinkCluster(node_count=0, expected_node_count=4)
    for index, host in enumerate("aabc"):
        node = cluster.start_node(index, host=host, disk_bytes=1000)
        node.link.set_metrics({"disk_free_bytes": 0 if host == "a" else 1000})
    cluster.scheduler.run_until(cluster.is_settled)
    for metrics, holder_count in (({"disk_missing_bytes": 100}, 2), ({}, 4)):
        cluster.nodes[0].link.set_metrics(metrics)
        cluster.scheduler.run_for(8)
        assert len(get_holder_ids(cluster)) == holder_count
        cluster.nodes[1].link.set_metrics({"disk_free_bytes": 200})
        cluster.scheduler.run_for(3)
        assert len(get_holder_ids(cluster)) == holder_count


def test_shards_return_to_a_shared_file_system_only_if_it_has_room_for_all_its_nodes():
    cluster = LinkCluster(node_count=0, expected_node_count=4)
    for index, host in enumerate("aabc"):
        node = cluster.start_node(index, host=host, disk_bytes=1000)
        node.link.set_metrics({"disk_free_bytes": 0 if host == "a" else 1000, "disk_used_bytes": 200})
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.nodes[0].link.set_metrics({"disk_missing_bytes": 20, "disk_used_bytes": 200})
    cluster.scheduler.run_for(8)
    for free_bytes, holder_count in ((400, 2), (420, 4)):
        cluster.nodes[0].link.set_metrics({"disk_free_bytes": free_bytes})
        cluster.nodes[1].link.set_metrics({"disk_free_bytes": 400})
        cluster.scheduler.run_for(8)
        assert len(get_holder_ids(cluster)) == holder_count


def test_shards_return_to_separate_disks_of_one_host_that_each_have_room_for_their_node():
    cluster = LinkCluster(node_count=0, expected_node_count=4)
    for index, host in enumerate("aabc"):
        cluster.start_node(index, host=host, disk_bytes=1000).link.set_metrics({"disk_free_bytes": 1000})
    cluster.scheduler.run_until(cluster.is_settled)
    for name, nbytes, holder_count in (("disk_missing_bytes", 220, 2), ("disk_free_bytes", 300, 4)):
        for index in (0, 1):
            cluster.nodes[index].link.set_metrics({name: nbytes, "disk_device_number": 2049 + index})
        cluster.scheduler.run_for(8)
        assert len(get_holder_ids(cluster)) == holder_count


@pytest.mark.parametrize("volatile_bytes", [5000, 8000])
def test_shards_move_to_a_larger_disk_only_if_their_other_blocks_fit_too(volatile_bytes):
    def get_fill_fraction(node_id):
        record = cluster.get_record()
        shard_count = sum(node_id in shard.holders for shard in record.shards)
        member = record.members[node_id]
        return shard_count * sum(sizes) / (member.memory_bytes + member.disk_bytes)

    cluster = LinkCluster(node_count=0, expected_node_count=4)
    for index, host in enumerate("abcd"):
        memory_bytes, disk_bytes = (1000, 4000) if index > 1 else (20_000, 400)
        node = cluster.start_node(index, host=host, disk_bytes=disk_bytes, memory_bytes=memory_bytes)
        node.link.set_metrics({"disk_free_bytes": 100_000, "shards_without_space": index < 2})
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: cluster.is_settled() and driver.view)
    count = len(driver.view.shards)
    sizes, initial_shards = [600 // count, volatile_bytes // count], list(cluster.get_record().shards)
    versions = [
        Version(number, "|u1", (((count, size),),), Placement(count, count, 0), number)
        for number, size in enumerate(sizes, 1)
    ]
    driver.link.request_commit(driver.view.epoch, Cut(1, versions, durable_versions=[1]))
    cluster.scheduler.run_for(10)
    assert cluster.get_record().shards != initial_shards
    assert max(map(get_fill_fraction, ["node-2", "node-3"])) <= 0.9


@pytest.mark.parametrize("has_repaired", [True, False])
def test_blocks_that_snapshots_share_count_once_also_if_they_are_not_durable(has_repaired):
    """The usage of a member that still lacks blocks does not show the size of its shards."""

    def list_shards(node_id):
        shards = cluster.get_record().shards
        return [number for number, shard in enumerate(shards) if node_id in shard.holders]

    cluster = LinkCluster(node_count=0, expected_node_count=4)
    for index, host in enumerate("abcd"):
        disk_bytes = 10_000 if index else 1000
        node = cluster.start_node(index, host=host, disk_bytes=disk_bytes, memory_bytes=20_000 - disk_bytes)
        node.link.set_metrics({"disk_free_bytes": 100_000, "memory_used_bytes": 3000, "spilled_bytes": 1000})
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: cluster.is_settled() and driver.view)
    count, initial_count = len(driver.view.shards), len(list_shards("node-0"))
    chunks = (((count, 2000 // initial_count),),)
    versions = [Version(number, "|u1", chunks, Placement(count, count, 0), number) for number in range(1, 51)]
    driver.link.request_commit(driver.view.epoch, Cut(1, versions, durable_versions=[1]))
    for index in (1, 2, 3) if has_repaired else ():
        cluster.nodes[index].link.report_repaired(driver.view.epoch, list_shards(f"node-{index}"))
    cluster.nodes[0].link.set_metrics({"shards_without_space": 1, "disk_used_bytes": 1000})
    cluster.scheduler.run_for(10)
    final_count = len(list_shards("node-0"))
    assert final_count <= initial_count // 2 if has_repaired else final_count == initial_count


@pytest.mark.parametrize("lacks_space", [False, True])
def test_drain_whose_command_has_died_is_cancelled_if_it_lacks_space(cluster, lacks_space):
    cluster.nodes[1].link.set_metrics({"shards_without_space": int(lacks_space)})
    send_drain_request(cluster, 0)
    cluster.scheduler.run_for(15)
    assert "node-0" not in get_holder_ids(cluster)
    cluster.scheduler.run_for(15)
    assert ("node-0" in get_holder_ids(cluster)) == lacks_space
