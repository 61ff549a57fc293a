"""Planted bugs of the restricted replay. Each is a context manager that patches the production code."""

from contextlib import contextmanager
from unittest.mock import patch

from reorder.driver.core import replay_plan, resumption, versions, window
from reorder.node import kept_blocks
from reorder.node.scheduling import table
from reorder.primitives.stage import Stage
from reorder.protocol.grid import intersect_regions


def omit_halo_from_slice():
    def get_reads_within_block(stage, block):
        own_region = stage.outputs[0].version.get_block_region(block)
        reads = get_block_reads(stage, block)
        return [(version, intersect_regions(region, own_region)) for version, region in reads]

    def plan_without_halo(planner, entry, stage_index, stage):
        if not stage.per_tile:
            return (yield from plan_run(planner, entry, stage_index, stage))
        with patch.object(Stage, "get_block_reads", get_reads_within_block):
            return (yield from plan_run(planner, entry, stage_index, stage))

    get_block_reads, plan_run = Stage.get_block_reads, replay_plan.ReplayPlanner._plan_run
    return patch.object(replay_plan.ReplayPlanner, "_plan_run", plan_without_halo)


@contextmanager
def list_stale_blocks_of_returning_node():
    """A node that has missed an epoch takes its old blocks for those of the versions with their serials."""
    serials = {}

    def record_serial(version_table, version, version_id):
        serials[version_id] = version.serial
        set_id(version_table, version, version_id)

    def list_by_serial(kept, context, command):
        ids = {version.serial: version.id for version in command.versions}
        for key in kept._get_keys():
            if serials.get(key[0]) in ids:
                context.store.alias((ids[serials[key[0]]], key[1]), key)
        list_blocks(kept, context, command)

    set_id, list_blocks = versions.VersionTable._set_id, kept_blocks.KeptBlocks.list_blocks
    with (
        patch.object(versions.VersionTable, "_set_id", record_serial),
        patch.object(kept_blocks.KeptBlocks, "list_blocks", list_by_serial),
    ):
        yield


def skip_digest_check_of_restored_block():
    return patch.object(table.TaskTable, "verify_digest", lambda *arguments: True)


def keep_block_whose_unretired_input_runs_again():
    return patch.object(resumption, "has_user_code", lambda stage: False)


@contextmanager
def keep_block_whose_retired_input_runs_again():
    def keep_in_full_replay(queue):
        for entry in queue.queued:
            versions_to_keep.extend(entry.get_kept_versions())

    def keep_blocks(kept, context, command):
        command.versions = [*command.versions, *versions_to_keep]
        keep_listed_blocks(kept, context, command)

    versions_to_keep, keep_listed_blocks = [], kept_blocks.KeptBlocks.keep_blocks
    with (
        patch.object(window.Window, "discard_kept_outputs", keep_in_full_replay),
        patch.object(kept_blocks.KeptBlocks, "keep_blocks", keep_blocks),
    ):
        yield


PLANTED_BUGS = {
    omit_halo_from_slice: "lost_blocks",
    list_stale_blocks_of_returning_node: "evicted_nodes",
    skip_digest_check_of_restored_block: "hidden_noise",
    keep_block_whose_unretired_input_runs_again: "unretired_readers",
    keep_block_whose_retired_input_runs_again: "abandoned_replay",
}
"""The scenario in which each is searched for."""
