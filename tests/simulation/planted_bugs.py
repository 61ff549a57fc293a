"""Bugs that the simulator must detect. Each is a context manager that patches the production code.

python -m tests.simulation.planted_bugs SEED_COUNT prints how many seeds detect each.
"""

import copy
import sys
from unittest.mock import patch

from reorder.driver.core import machine as core
from reorder.driver.core import tables, window
from reorder.node import machine
from reorder.node.scheduling import scheduler
from reorder.node.transfer import replication, supply
from reorder.protocol import messages, network, tree
from reorder.protocol.cluster import Catalog, Shard
from tests.simulation.block_stores import SimulatedMapper, SimulatedStore
from tests.simulation.system import run_seed


def commit_with_one_copy():
    def replicate_on_primaries(context, *arguments):
        primary_context = copy.copy(context)
        primary_context.held_shards = context.primary_shards
        replication.CutReplication(primary_context, *arguments)

    return patch.object(machine, "CutReplication", replicate_on_primaries)


def _accept_old_epochs(machine_type):
    def handle_any_epoch(receiver, peer, message, now):
        if isinstance(message, messages.Message) and receiver.view is not None:
            message.epoch = max(message.epoch, receiver.view.epoch)
        handle_message(receiver, peer, message, now)

    handle_message = machine_type.handle_message
    return patch.object(machine_type, "handle_message", handle_any_epoch)


def omit_epoch_check_in_node():
    return _accept_old_epochs(machine.NodeMachine)


def omit_epoch_check_in_driver():
    return _accept_old_epochs(core.DriverCore)


def omit_epoch_check_of_lease():
    return patch.object(SimulatedMapper, "check_epoch", lambda mapper, epoch: None)


def report_first_error_to_arrive():
    def keep_first_fault(watermark, fault):
        if watermark.fault is None:
            record_fault(watermark, fault)

    record_fault = tree.Watermark.record_fault
    return patch.object(tree.Watermark, "record_fault", keep_first_fault)


def free_version_before_commit():
    def begin_cut_and_free(rename_tables):
        cut = begin_cut(rename_tables)
        for version in cut.removed:
            version_id = version.id
            rename_tables._free_version(version)
            version.id = version_id
        return cut

    begin_cut = tables.RenameTables.begin_cut
    return patch.object(tables.RenameTables, "begin_cut", begin_cut_and_free)


def ignore_release_of_lease():
    return patch.object(supply.BlockSupply, "handle_release", lambda *arguments: None)


def adopt_wrong_prediction():
    class AnyDescriptor(bytes):
        def __ne__(self, other):
            return False

    return patch.object(window, "encode_with_digests", lambda *arguments: AnyDescriptor())


def send_after_link_failure():
    def send_to_any_peer(epoch_network, peer, message):
        epoch_network._network.send(peer, message)

    return patch.object(network.EpochNetwork, "send", send_to_any_peer)


def ignore_corruption_found_by_write():
    set_handler = SimulatedStore.set_loss_handler
    return patch.object(SimulatedStore, "set_loss_handler", lambda store, _: set_handler(store, lambda: None))


def repair_into_memory_only():
    def repair_without_durable_versions(context, supply, copier, catalog, report_repaired):
        return replication.Repair(
            context, supply, copier, Catalog(versions=catalog.versions), report_repaired
        )

    return patch.object(machine, "Repair", repair_without_durable_versions)


def read_copy_of_former_holder():
    def admit_with_former_holders(node_scheduler, task):
        context, shards = node_scheduler.context, node_scheduler.context.shards
        context.shards = [Shard(shard.holders + shard.former_holders) for shard in shards]
        admit_task(node_scheduler, task)
        context.shards = shards

    admit_task = scheduler.Scheduler._admit_task
    return patch.object(scheduler.Scheduler, "_admit_task", admit_with_former_holders)


def never_retry_repair():
    return patch.object(replication.Repair, "handle_tick", lambda repair, now: None)


def forget_launches_after_rollback_of_drops():
    def submit_without_naming(driver, entry):
        if driver.failure is None:
            submit_entry(driver, entry)

    submit_entry = core.DriverCore.submit_entry
    return patch.object(core.DriverCore, "submit_entry", submit_without_naming)


PLANTED_BUGS = {
    commit_with_one_copy: None,
    omit_epoch_check_in_node: "staggered_epoch",
    omit_epoch_check_in_driver: "staggered_epoch",
    omit_epoch_check_of_lease: "staggered_epoch",
    report_first_error_to_arrive: None,
    free_version_before_commit: None,
    ignore_release_of_lease: None,
    adopt_wrong_prediction: None,
    # The system has had the remaining bugs.
    send_after_link_failure: "lost_message",
    ignore_corruption_found_by_write: "corrupt_segment",
    repair_into_memory_only: "moving_shards",
    read_copy_of_former_holder: "released_shards",
    never_retry_repair: "full_disk",
    forget_launches_after_rollback_of_drops: "no_members",
}
"""The scenario in which each is searched for."""


def iterate_detections(plant_bug, seeds):
    """Yield (seed, exception) for each seed that fails with the bug."""
    for seed in seeds:
        try:
            with plant_bug():
                run_seed(seed, PLANTED_BUGS[plant_bug])
        except Exception as error:
            yield seed, error


def main():
    seeds = range(int(sys.argv[1]))
    for plant_bug in PLANTED_BUGS:
        if plant_bug.__name__ in sys.argv[2:] or len(sys.argv) == 2:
            detections = [(seed, f"{error!r:.40}") for seed, error in iterate_detections(plant_bug, seeds)]
            print(f"{plant_bug.__name__}: {len(detections)} of {len(seeds)} seeds, first {detections[:4]}")


if __name__ == "__main__":
    main()
