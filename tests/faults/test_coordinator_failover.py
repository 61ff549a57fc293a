"""Failover, restart and replacement of real coordinator processes."""

import asyncio
import shutil
from contextlib import ExitStack, closing
from functools import wraps

import pytest

from reorder.cli.restore import restore_backup
from reorder.consensus.encrypted_disk import decrypt_log
from reorder.consensus.log import MIN_COMPACTION_BYTES
from reorder.coordinator import admin
from reorder.errors import ClusterError
from reorder.protocol.cluster import Rejected, Shutdown, get_software_versions
from tests.faults.coordinator_processes import CoordinatorProcesses, LinkClient


class Cluster(CoordinatorProcesses):
    """Three coordinators, two nodes and a driver."""

    async def start_clients(self, stack):
        self._stack = stack
        self.nodes = [await self.start_node(f"node-{index}") for index in range(2)]
        self.driver = await self.attach_driver()

    async def start_node(self, node_id, **options):
        return self._stack.enter_context(
            closing(await LinkClient.start_node(self.connection, node_id, **options))
        )

    def start_driver(self):
        return self._stack.enter_context(closing(LinkClient.start_driver(self.connection)))

    async def attach_driver(self):
        driver = self.start_driver()
        await driver.wait_for_view()
        return driver

    async def read_value(self):
        """Return the committed value, as a new driver sees it."""
        self.driver.close()
        self.driver = await self.attach_driver()
        return self.driver.view.catalog.bindings["x"].value

    async def get_roles(self):
        leader = (await self.wait_for_voters()).leader
        return leader, *(address for address in self.connection.coordinators if address != leader)


@pytest.fixture
def cluster(tmp_path):
    with Cluster(tmp_path, expected_node_count=2) as processes:
        yield processes


def run_with_clients(test):
    @wraps(test)
    def run_test(cluster, **parameters):
        async def run_body():
            with ExitStack() as stack:
                await cluster.start_clients(stack)
                await test(cluster, **parameters)

        asyncio.run(run_body())

    return run_test


@run_with_clients
async def test_failover_keeps_epoch_members_and_cuts(cluster):
    epoch = cluster.driver.view.epoch
    for index in range(3):
        leader, *_ = await cluster.get_roles()
        cluster.kill_replica(leader)
        await cluster.driver.commit_value(bytes([index]))
        cluster.start_replica(leader)
    leader, *_ = await cluster.get_roles()
    cluster.pause_replica(leader)
    await cluster.driver.commit_value(b"last")
    cluster.resume_replica(leader)
    status = await cluster.wait_for_voters()
    assert (status.epoch, status.eviction_count, status.cut_number) == (epoch, 0, 4)
    assert await cluster.read_value() == b"last"


@run_with_clients
async def test_node_that_dies_with_the_leader_is_evicted(cluster):
    leader, *_ = await cluster.get_roles()
    cluster.kill_replica(leader)
    cluster.nodes[1].close()
    view = await cluster.driver.wait_for_view(lambda view: len(view.members) == 1)
    assert "evicted node-1 (connection closed)" in view.reason
    assert all(shard.holders == (0,) for shard in view.shards)


@run_with_clients
async def test_replica_restarts_from_its_disk_while_another_is_down(cluster):
    leader, first, second = await cluster.get_roles()
    cluster.kill_replica(second)
    await cluster.driver.commit_value(b"one")
    for address in (first, leader):
        cluster.processes[address].terminate()
        cluster.processes[address].join()
        assert cluster.processes[address].exitcode == 0
        cluster.start_replica(address)
        await cluster.driver.commit_value(address.encode())
    assert await cluster.read_value() == leader.encode()


@pytest.mark.long
@pytest.mark.parametrize("disk_state", ["empty", "copied", "overwritten", "corrupt"])
@run_with_clients
async def test_replica_that_lost_a_cut_forms_no_quorum(cluster, disk_state, tmp_path):
    await cluster.driver.commit_value(b"old")
    leader, first, second = await cluster.get_roles()
    directory = cluster.get_directory(first)
    cluster.kill_replica(second)
    shutil.copytree(directory, tmp_path / "backup")
    await cluster.driver.commit_value(b"new")
    cluster.kill_replica(leader)
    cluster.kill_replica(first)
    if disk_state in ("empty", "copied"):
        shutil.rmtree(directory)
    if disk_state in ("copied", "overwritten"):
        shutil.copytree(tmp_path / "backup", directory, dirs_exist_ok=True)
    if disk_state == "corrupt":
        log_path = directory / "record.log"
        data = bytearray(log_path.read_bytes())
        # The first record after the backup holds the new value, or precedes it.
        data[(tmp_path / "backup/record.log").stat().st_size + 20] ^= 1
        log_path.write_bytes(data)
    cluster.start_replica(first)
    cluster.start_replica(second)
    with pytest.raises(ClusterError, match=r"no leader|reachable"):
        await cluster.get_status(timeout=2)
    cluster.start_replica(leader)
    assert await cluster.read_value() == b"new"


@pytest.mark.long
@run_with_clients
async def test_trust_disk_recovers_two_unverified_replicas(cluster):
    await cluster.driver.commit_value(b"kept")
    addresses = await cluster.get_roles()
    for address in addresses:
        cluster.kill_replica(address)
    for address in addresses[1:]:
        (cluster.get_directory(address) / "record.stamp").unlink()
        cluster.start_replica(address, trust_disk=True)
    assert await cluster.read_value() == b"kept"


@pytest.mark.long
@run_with_clients
async def test_trust_disk_accepts_a_torn_last_write(cluster):
    await cluster.driver.commit_value(b"kept")
    addresses = await cluster.get_roles()
    for address in addresses:
        cluster.kill_replica(address)
    for address in addresses[1:]:
        with (cluster.get_directory(address) / "record.log").open("ab") as file:
            file.write(bytes(100))
        cluster.start_replica(address, trust_disk=True)
    assert await cluster.read_value() == b"kept"


async def check_refusal(cluster, address, history_value):
    """The replica exits, keeps its log, and joins the others once its directory has been moved away."""
    await asyncio.to_thread(cluster.processes[address].join, 60)
    assert cluster.processes[address].exitcode == 1
    directory = cluster.get_directory(address)
    assert history_value in decrypt_log(
        (directory / "record.log").read_bytes(), cluster.connection.credentials.secret
    )
    directory.rename(directory.with_suffix(".moved"))
    cluster.start_replica(address)
    await cluster.wait_for_voters()


def copy_backup(source, target, is_manual):
    if is_manual:
        shutil.copytree(source, target)
    else:
        restore_backup(source, target, "restored")


@pytest.mark.long
@pytest.mark.parametrize("is_manual", [False, True])
@pytest.mark.parametrize(("is_compacted", "is_restarted"), [(False, False), (True, False), (False, True)])
@run_with_clients
async def test_replica_that_missed_a_restore_is_refused(
    cluster, is_compacted, is_restarted, is_manual, tmp_path
):
    addresses = first, second, absent = cluster.connection.coordinators

    def stop_cluster():
        for client in (*cluster.nodes, cluster.driver):
            client.close()
        for address in addresses:
            cluster.kill_replica(address)

    await cluster.wait_for_voters()
    stop_cluster()
    for address in (first, second):
        shutil.copytree(cluster.get_directory(address), tmp_path / "backup" / address)
    for _ in range(3):
        await resume_cluster(cluster, addresses)
        for _ in range(20):
            await cluster.driver.commit_value(b"abandoned")
        await cluster.driver.commit_value(bytes(4 * MIN_COMPACTION_BYTES if is_compacted else 1))
        await cluster.driver.commit_value(b"abandoned")
        await cluster.wait_for_voters()
        stop_cluster()
    for address in (first, second):
        shutil.rmtree(cluster.get_directory(address))
        copy_backup(tmp_path / "backup" / address, cluster.get_directory(address), is_manual)
        if is_restarted:  # The start with trust_disk ends before an election.
            cluster.start_replica(address, trust_disk=True)
            await asyncio.to_thread(admin.request_shutdown, cluster.connection, 60)
            await asyncio.to_thread(cluster.processes[address].join, 60)
    await resume_cluster(cluster, (first, second), trust_disk=not is_restarted)
    await cluster.driver.commit_value(b"restored")
    stop_cluster()

    # Without stamps, the election needs an answer from the absent replica.
    for address in addresses:
        (cluster.get_directory(address) / "record.stamp").unlink()
    await resume_cluster(cluster, addresses)
    assert await cluster.read_value() == b"restored"
    await check_refusal(cluster, absent, b"abandoned")
    stop_cluster()

    # Any leader then serves the log of the absent replica.
    for address in (first, second):
        shutil.copytree(cluster.get_directory(absent), cluster.get_directory(address), dirs_exist_ok=True)
    await resume_cluster(cluster, addresses)
    assert await cluster.read_value() == b"restored"


async def resume_cluster(cluster, addresses, **options):
    for address in addresses:
        cluster.start_replica(address, **options)
    cluster.nodes = [await cluster.start_node(f"node-{index}") for index in range(2)]
    cluster.driver = await cluster.attach_driver()


async def stop_replicated_cluster(cluster):
    await cluster.wait_for_voters()
    for client in (*cluster.nodes, cluster.driver):
        client.close()
    for address in cluster.processes:
        cluster.kill_replica(address)


async def run_and_undo_restore(cluster, directory, is_compacted=False, is_manual=True):
    """Leave the cluster stopped, with two original directories and the last replica's restored one."""
    addresses = cluster.connection.coordinators
    await stop_replicated_cluster(cluster)
    for address in addresses:
        copy_backup(cluster.get_directory(address), directory / f"backup-{address}", is_manual)
    await resume_cluster(cluster, addresses)
    await cluster.driver.commit_value(b"original")
    await cluster.wait_for_voters()
    # A kill during a write would leave an invalid stamp.
    for client in (*cluster.nodes, cluster.driver):
        client.close()
    for address in addresses:
        cluster.processes[address].terminate()
    for address in addresses:
        await asyncio.to_thread(cluster.processes[address].join, 60)

    # Renaming the original directories would invalidate their stamps too.
    directories = {address: directory / f"backup-{address}" for address in addresses}
    original_directories = {address: cluster.get_directory(address) for address in addresses[:2]}
    cluster.get_directory = directories.__getitem__
    await resume_cluster(cluster, addresses)
    await cluster.driver.commit_value(bytes(4 * MIN_COMPACTION_BYTES if is_compacted else 1))
    await cluster.driver.commit_value(b"abandoned")
    await stop_replicated_cluster(cluster)
    directories.update(original_directories)


@pytest.mark.long
@pytest.mark.parametrize("is_compacted", [False, True])
@pytest.mark.parametrize("is_manual", [False, True])
@run_with_clients
async def test_replica_that_missed_an_undone_restore_is_refused(cluster, is_compacted, is_manual, tmp_path):
    addresses = first, second, absent = cluster.connection.coordinators
    await run_and_undo_restore(cluster, tmp_path, is_compacted, is_manual)
    await resume_cluster(cluster, (first, second))
    cluster.start_replica(absent)
    await check_refusal(cluster, absent, b"abandoned")
    assert await cluster.read_value() == b"original"
    await stop_replicated_cluster(cluster)

    # Any leader then serves the log of the absent replica.
    for address in (first, second):
        shutil.copytree(cluster.get_directory(absent), cluster.get_directory(address), dirs_exist_ok=True)
    await resume_cluster(cluster, addresses)
    assert await cluster.read_value() == b"original"


@pytest.mark.long
@run_with_clients
async def test_two_replicas_resume_after_a_shutdown_request(cluster):
    await cluster.driver.commit_value(b"kept")
    await cluster.wait_for_voters()
    await asyncio.to_thread(admin.request_shutdown, cluster.connection)
    for process in cluster.processes.values():
        await asyncio.to_thread(process.join, 60)
    for address in cluster.connection.coordinators[:2]:
        cluster.start_replica(address)
    assert (await cluster.get_status()).leader in cluster.connection.coordinators[:2]


@pytest.mark.long
@run_with_clients
async def test_replacement_that_would_end_the_quorum_is_refused(cluster):
    await cluster.wait_for_voters()
    _, live_address, dead_address = await cluster.get_roles()
    cluster.kill_replica(dead_address)
    while all(replica.is_reachable for replica in (await cluster.get_status()).replicas):
        pass
    cluster.start_replica(new_address := cluster.reserve_address())
    with pytest.raises(ClusterError, match=f"{dead_address} is unreachable"):
        await asyncio.to_thread(admin.replace_coordinator, cluster.connection, live_address, new_address, 15)
    await cluster.driver.commit_value(b"new")


@run_with_clients
async def test_links_follow_the_replacement_of_every_replica(cluster):
    epoch = cluster.driver.view.epoch
    for old_address in list(cluster.connection.coordinators):
        await cluster.wait_for_voters()
        new_address = cluster.reserve_address()
        cluster.kill_replica(old_address)
        cluster.start_replica(new_address)
        status = await asyncio.to_thread(
            admin.replace_coordinator, cluster.connection, old_address, new_address
        )
        cluster.connection.coordinators = [replica.address for replica in status.replicas]
        assert old_address not in cluster.connection.coordinators
        await cluster.driver.commit_value(new_address.encode())
    assert cluster.driver.view.epoch == epoch
    assert await cluster.read_value() == new_address.encode()
    with pytest.raises(ClusterError, match="must include old_address"):
        await asyncio.to_thread(
            admin.replace_coordinator, cluster.connection, old_address, cluster.reserve_address()
        )


@run_with_clients
async def test_rejections_status_and_shutdown(cluster):
    software = (("Python", "2.7"), *get_software_versions()[1:])
    outdated_node, second_driver = (
        await cluster.start_node("outdated", software=software),
        cluster.start_driver(),
    )
    cluster.nodes[0].link.set_metrics({"memory_bytes": 5})
    for client, text in ((outdated_node, "runs Python 2.7"), (second_driver, "one client at a time")):
        await client.wait_until(lambda client=client: client.notices)
        assert isinstance(client.notices[0], Rejected)
        assert text in client.notices[0].reason
    status = await asyncio.to_thread(admin.wait_for_members, cluster.connection, 2)
    assert status.members[0].metrics == {"memory_bytes": 5}
    assert (status.driver, status.shard_count) == (cluster.driver.identity.name, 16)
    with pytest.raises(ClusterError, match="member_count=3"):
        await asyncio.to_thread(admin.wait_for_members, cluster.connection, 3, 1)
    await asyncio.to_thread(admin.request_shutdown, cluster.connection)
    for client in (*cluster.nodes, cluster.driver):
        await client.wait_until(lambda client=client: client.notices == [Shutdown()])
    for process in cluster.processes.values():
        process.join(60)
        assert process.exitcode == 0
