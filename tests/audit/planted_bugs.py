"""Bugs that the audit must detect on real processes.

Importing this module plants the bug that the environment variable AUDIT_PLANTED_BUG names, if any.
"""

import os
from unittest.mock import patch

from reorder.driver.core.machine import DriverCore
from reorder.driver.core.observation import ObservationTracker
from reorder.executor.library_state import LibraryState
from reorder.executor.user_tasks import UserTaskMonitor
from reorder.user_code import classification
from reorder.user_code.process_state import ProcessState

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


PLANTED_BUGS = {
    "ignore_file_reads": ("user_files", "deferred"),
    "keep_executor_state": ("executor_state", "precise"),
    "undo_launches_before_the_named_one": ("too_few_nodes", "deferred"),
    "skip_digest_check": ("observation_sweep", "precise"),
    "observe_irreproducible_launch": ("observation_sweep", "precise"),
}
"""The schedule and the mode in which each is searched for."""

if bug_name := os.environ.get(VARIABLE_NAME):
    globals()[bug_name]().start()
