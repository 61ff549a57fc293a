"""Bugs that the audit must detect on real processes.

Importing this module plants the bug that the environment variable AUDIT_PLANTED_BUG names, if any.
"""

import functools
import os
from unittest.mock import patch

from reorder.coordinator import failure_domains
from reorder.coordinator.effect_pause import EffectPause
from reorder.driver.core.machine import DriverCore
from reorder.driver.core.observation import ObservationTracker
from reorder.driver.core.reads import BypassingRead
from reorder.driver.core.refill import Refiller, RefillSource
from reorder.driver.frontend.scratch_collector import ScratchCollector
from reorder.executor.library_state import LibraryState
from reorder.executor.user_tasks import UserTaskMonitor
from reorder.files.checkpoints.writing import CheckpointWrite
from reorder.read_only import published_values
from reorder.user_code import classification
from reorder.user_code.process_state import ProcessState
from reorder.xarray import checkpoint_resumption

VARIABLE_NAME = "AUDIT_PLANTED_BUG"


def ignore_file_reads():
    for name, result in [
        ("names_file_operation", False),
        ("is_file_operation", False),
        ("are_modules_deferred", True),
    ]:
        patch.object(classification, name, return_value=result).start()
    return patch.object(UserTaskMonitor, "_check_file_reads", lambda *arguments: None)


def keep_executor_state():
    patch.object(LibraryState, "record_squashes", lambda state, request: None).start()
    return patch.object(ProcessState, "finish_task", lambda state: False)


def undo_launches_before_the_named_one():
    def fail_at_youngest_launch(core, failure, retired_entries):
        launches = [entry for entry in (*retired_entries, *core.window.get_entries()) if entry.origin]
        if launches and isinstance(failure.cause, Exception):
            failure.entry = launches[-1]
        fail(core, failure, retired_entries)

    fail = DriverCore._fail
    return patch.object(DriverCore, "_fail", fail_at_youngest_launch)


def skip_digest_check():
    return patch.object(ObservationTracker, "is_verified", lambda tracker, entry: True)


def observe_irreproducible_launch():
    return patch.object(ObservationTracker, "can_observe", lambda tracker, position: True)


def ignore_failure_domains():
    return patch.object(failure_domains, "find_domain_labels", lambda members: {})


def ignore_wall_time():
    return patch("reorder.xarray.automatic_checkpoints.Checkpointer._is_deadline_near", return_value=False)


def resume_oldest_checkpoint():
    def find_oldest_number(store, catalog):
        return min(catalog.checkpoint_numbers, default=None)

    return patch.object(checkpoint_resumption, "find_automatic_number", find_oldest_number)


def keep_one_array_of_the_previous_checkpoint():
    def write_other_objects(write, arrays):
        stale_entries = {key: write._parents[key] for key in list(write._parents)[:1] if key in arrays}
        return write_boxes(write, {**arrays, **stale_entries})

    write_boxes = CheckpointWrite.write_boxes
    return patch.object(CheckpointWrite, "write_boxes", write_other_objects)


def skip_refill():
    return patch.object(Refiller, "add_checkpoint", lambda refiller, url, copies: None)


def refill_written_blocks():
    return patch.object(RefillSource, "add_written_region", lambda source, region: source)


def delete_live_scratch_arrays():
    return patch("reorder.driver.frontend.scratch_collector._References.find_names", lambda references: set())


def keep_scratch_arrays_of_earlier_clients():
    return patch.object(ScratchCollector, "_is_own_name", lambda collector, name: False)


def skip_effect_pause():
    return patch.object(EffectPause, "admit_epoch", lambda pause, now, timeout=0: True)


def raise_from_bypassing_read():
    return patch.object(BypassingRead, "is_affected_by", lambda read, failure: True)


def cache_published_values():
    return patch.object(
        published_values, "_fetch_bindings", functools.cache(published_values._fetch_bindings)
    )


PLANTED_BUGS = {
    "ignore_file_reads": ("user_files", "deferred"),
    "keep_executor_state": ("executor_state", "precise"),
    "undo_launches_before_the_named_one": ("too_few_nodes", "deferred"),
    "skip_digest_check": ("observation_sweep", "precise"),
    "observe_irreproducible_launch": ("observation_sweep", "precise"),
}
"""The schedule and the mode in which each is searched for."""
SLOW_PLANTED_BUGS = {
    "ignore_failure_domains": ("racks", "deferred"),
    "ignore_wall_time": ("wall_times", "precise"),
    "resume_oldest_checkpoint": ("allocations", "deferred"),
    "keep_one_array_of_the_previous_checkpoint": ("checkpoints", "precise"),
    "skip_refill": ("refills", "precise"),
    "refill_written_blocks": ("refills", "deferred"),
    "delete_live_scratch_arrays": ("scratch", "precise"),
    "keep_scratch_arrays_of_earlier_clients": ("scratch", "deferred"),
    "skip_effect_pause": ("slow_hosts", "deferred"),
    "raise_from_bypassing_read": ("nonblocking_blocks", "precise"),
    "cache_published_values": ("readers", "precise"),
}
"""Only the campaign's --planted-bugs searches for these."""

if bug_name := os.environ.get(VARIABLE_NAME):
    globals()[bug_name]().start()
