"""The replicated record under random faults, and proof that the checks detect planted bugs."""

import pytest

from reorder.consensus import replica as consensus
from reorder.consensus import replication
from reorder.consensus.log import Log
from reorder.coordinator.record import CommitCut, Record
from reorder.coordinator.repair import RepairTracker
from reorder.protocol.cluster import Binding, Cut
from tests.simulation.coordinator_faults import HistoryError, run_seed
from tests.simulation.link_clients import LinkCluster
from tests.support import mark_long_seeds


@pytest.mark.parametrize("first_seed", mark_long_seeds(range(0, 100, 20), 1))
def test_record_is_linearizable_and_makes_progress(first_seed):
    for seed in range(first_seed, first_seed + 20):
        print(f"seed={seed}")
        assert len(run_seed(seed).history.chain) > 2


def test_outgoing_leader_finishes_its_replacement_after_a_reboot():
    assert len(run_seed(20526).history.chain) > 2


def test_seed_reproduces_a_run():
    first, second = run_seed(7), run_seed(7)
    assert (first.history.chain, first.scheduler.now) == (second.history.chain, second.scheduler.now)


def plant_vote_without_catching_up(monkeypatch):
    has_quorum = consensus.has_quorum
    for module in (consensus, replication):
        monkeypatch.setattr(
            module, "has_quorum", lambda sets, supporters, _: has_quorum(sets, supporters, supporters)
        )


def plant_acknowledgement_before_sync(monkeypatch):
    write_entries = Log.write_entries

    def write_and_count_as_durable(log, *arguments):
        write_entries(log, *arguments)
        log.durable_index = log.last_index

    monkeypatch.setattr(Log, "write_entries", write_and_count_as_durable)


def plant_missing_epoch_check(monkeypatch):
    apply_command = Record.apply_command

    def apply_in_any_epoch(record, command):
        is_cut = isinstance(command, CommitCut)
        return apply_command(record, CommitCut(record.epoch, command.cut) if is_cut else command)

    monkeypatch.setattr(Record, "apply_command", apply_in_any_epoch)


def plant_release_before_repair(monkeypatch):
    monkeypatch.setattr(RepairTracker, "is_repaired", lambda tracker, number: True)


@pytest.mark.long
@pytest.mark.parametrize(
    "plant_bug",
    [
        plant_vote_without_catching_up,
        plant_acknowledgement_before_sync,
        plant_missing_epoch_check,
        plant_release_before_repair,
    ],
)
def test_planted_bug_is_detected(plant_bug, monkeypatch):
    plant_bug(monkeypatch)
    with pytest.raises(HistoryError):
        for seed in range(200):
            print(f"seed={seed}")
            run_seed(seed)


def start_with_value():
    cluster = LinkCluster()
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: driver.view)
    driver.link.request_commit(driver.view.epoch, Cut(1, bindings={"x": Binding("x", b"value")}))
    cluster.scheduler.run_for(1)
    return cluster


@pytest.mark.parametrize(
    ("disk_states", "has_leader"),
    [
        (("killed", "killed", "down"), True),
        (("rebooted", "rebooted", "rebooted"), True),
        (("rebooted", "rebooted", "empty"), True),
        (("running", "killed", "down"), True),
        (("running", "running", "empty"), True),
        (("running", "rebooted", "down"), False),
        (("running", "empty", "down"), False),
        (("running", "empty", "empty"), False),
        (("empty", "empty", "empty"), False),
    ],
)
def test_quorum_after_restarts(disk_states, has_leader):
    cluster = start_with_value()
    coordinators = cluster.coordinators
    for address, state in zip(coordinators.addresses, disk_states, strict=True):
        if state != "running":
            coordinators.kill_replica(address, is_power_loss=state == "rebooted")
        if state == "empty":
            coordinators.disks[address].restore(b"")
        if state not in ("running", "down"):
            coordinators.start_replica(address)
    cluster.scheduler.run_for(1)
    driver = cluster.start_driver()
    cluster.drivers[0].process.kill()
    cluster.scheduler.run_for(20)
    if has_leader:
        assert driver.view.catalog.bindings["x"].value == b"value"
    else:
        assert driver.view is None


def test_bootstrap_flag_on_a_wiped_replica_loses_nothing():
    cluster = start_with_value()
    coordinators = cluster.coordinators
    address = coordinators.get_leader().replica.address
    coordinators.kill_replica(address)
    coordinators.disks[address].restore(b"")
    coordinators.start_replica(address, bootstrap=True)
    cluster.scheduler.run_until(lambda: coordinators.is_voting(address))
    assert coordinators.processes[address].machine.record.catalog.bindings["x"].value == b"value"


def test_single_coordinator_survives_a_reboot():
    cluster = LinkCluster(coordinator_options={"count": 1})
    cluster.scheduler.run_until(cluster.is_settled)
    cluster.coordinators.kill_replica("coordinator:1", is_power_loss=True)
    cluster.coordinators.start_replica("coordinator:1")
    driver = cluster.start_driver()
    cluster.scheduler.run_until(lambda: driver.view)
    assert (driver.view.epoch, len(driver.view.members)) == (2, 4)
