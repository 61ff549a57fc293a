"""Planted bugs of the node. Each is a context manager that patches the production code."""

import copy
from unittest.mock import patch

from reorder.node import machine
from reorder.node.scheduling import backups, results, reuse, stealing, table
from reorder.node.transfer import engine, fetch, repair, replication, resolver, serving
from reorder.protocol import messages
from reorder.protocol.cluster import Catalog
from tests.simulation.block_stores import SimulatedMapper, SimulatedStore


def accept_old_epochs(machine_type):
    def handle_any_epoch(receiver, peer, message, now):
        if isinstance(message, messages.Message) and receiver.view is not None:
            message.epoch = max(message.epoch, receiver.view.epoch)
        handle_message(receiver, peer, message, now)

    handle_message = machine_type.handle_message
    return patch.object(machine_type, "handle_message", handle_any_epoch)


def commit_with_one_copy():
    def replicate_on_primaries(context, *args):
        primary_context = copy.copy(context)
        primary_context.get_blocks = lambda placement: (context.get_blocks(placement)[0], [])
        return replication.Replicator(primary_context, *args)

    return patch.object(engine, "Replicator", replicate_on_primaries)


def omit_epoch_check_in_node():
    return accept_old_epochs(machine.NodeMachine)


def omit_epoch_check_of_lease():
    return patch.object(SimulatedMapper, "check_epoch", lambda mapper, epoch: None)


def recycle_target_of_cancelled_read():
    def release_at_once(fetcher, transfer, *arguments):
        release_transfer(fetcher, transfer, *arguments)
        if not transfer.consumers:
            fetcher._release_buffer(transfer)

    release_transfer = fetch.BlockFetcher.release_transfer
    return patch.object(fetch.BlockFetcher, "release_transfer", release_at_once)


def accept_failed_read():
    def finish_without_error(fetcher, transfer, buffer, error):
        finish_read(fetcher, transfer, buffer, None)

    finish_read = fetch.BlockFetcher._finish_read
    return patch.object(fetch.BlockFetcher, "_finish_read", finish_without_error)


def ignore_release_of_lease():
    return patch.object(serving.BlockServer, "handle_release", lambda *arguments: None)


def ignore_corruption_found_by_write():
    set_handler = SimulatedStore.set_loss_handler
    return patch.object(SimulatedStore, "set_loss_handler", lambda store, _: set_handler(store, lambda: None))


def repair_into_memory_only():
    def repair_without_durable_versions(*arguments):
        return repair.Repair(*arguments[:-1], Catalog(versions=arguments[-1].versions))

    return patch.object(engine, "Repair", repair_without_durable_versions)


def read_copy_of_former_holder():
    def is_stored_or_local(block_resolver, version, block):
        return (version.id, block) in block_resolver._store or is_local(block_resolver, version, block)

    is_local = resolver.BlockResolver._is_local
    return patch.object(resolver.BlockResolver, "_is_local", is_stored_or_local)


def never_retry_repair():
    return patch.object(repair.Repair, "handle_tick", lambda *arguments: None)


def reuse_after_changed_input():
    return patch.object(results.BlockResult, "match_units", lambda result, _: result.is_reusable.copy())


def drop_output_of_adopted_tiles():
    def select_without_outputs(result, matches):
        selection = select_units(result, matches)
        selection.outputs = {}
        return selection

    select_units = results.BlockResult.select_units
    return patch.object(results.BlockResult, "select_units", select_without_outputs)


def keep_stale_blocks_after_restart():
    """Cache keys start from 0 in each run of a node, so a restored one names another block."""

    def initialize_without_discard(cache, store):
        with patch.object(store, "discard_version"):
            initialize(cache, store)

    initialize = reuse.KeptResults.__init__
    return patch.object(reuse.KeptResults, "__init__", initialize_without_discard)


def name_result_on_thief():
    def name_and_return_result(thief, subtask, result):
        for key, buffer in zip(subtask.get_output_keys(), subtask.output_buffers, strict=True):
            subtask.launch.resolver.add_block(key, buffer)
        return_result(thief, subtask, result)

    return_result = stealing.WorkThief.return_result
    return patch.object(stealing.WorkThief, "return_result", name_and_return_result)


def recycle_buffers_of_abandoned_attempt():
    def release_and_abandon(task_table, task):
        task.release_buffers()
        abandon_attempts(task_table, task)

    abandon_attempts = table.TaskTable.abandon_attempts
    return patch.object(table.TaskTable, "abandon_attempts", release_and_abandon)


def ignore_cancellation_of_backup():
    return patch.object(backups.BackupScheduler, "handle_cancel", lambda *arguments: None)


PLANTED_BUGS = {
    commit_with_one_copy: None,
    omit_epoch_check_in_node: "staggered_epoch",
    omit_epoch_check_of_lease: "staggered_epoch",
    recycle_target_of_cancelled_read: None,
    accept_failed_read: None,
    ignore_release_of_lease: None,
    ignore_corruption_found_by_write: "corrupt_segment",
    repair_into_memory_only: "moving_shards",
    read_copy_of_former_holder: "released_shards",
    never_retry_repair: "full_disk",
    reuse_after_changed_input: "retries",
    drop_output_of_adopted_tiles: "retries",
    keep_stale_blocks_after_restart: "returning_nodes",
    name_result_on_thief: "slow_tasks",
    recycle_buffers_of_abandoned_attempt: "stragglers",
    ignore_cancellation_of_backup: "stragglers",
}
"""The scenario in which each is searched for."""
