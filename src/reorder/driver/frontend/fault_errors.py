"""Turns a failure of the reorder buffer into the exception that the user catches."""

import copy

from reorder.driver.entry import Entry, Failure
from reorder.driver.frontend.failed_launch import FailedLaunch
from reorder.driver.frontend.faults import Fault, describe_fault, make_fault
from reorder.driver.launch import Origin
from reorder.errors import ClusterError, ClusterMemoryError, DataLostError, ExecutorCrashError, NodeLostError
from reorder.primitives.exceptions import decode_exception
from reorder.protocol.grid import get_region_slices
from reorder.protocol.messages import FaultKind, TaskFault

_CLUSTER_ERRORS: dict[FaultKind, tuple[type[ClusterError], str]] = {
    FaultKind.EXECUTOR_CRASH: (ExecutorCrashError, "the task terminated its executor"),
    FaultKind.STORAGE_FULL: (ClusterMemoryError, "the output does not fit in memory or on disk"),
    FaultKind.DATA_LOST: (DataLostError, "an input is on no reachable node"),
}


def build_error(failure: Failure, next_origin: Origin) -> tuple[BaseException, Fault]:
    """Return the exception for failure. next_origin stands in if no launch was rolled back."""
    entry, cause = failure.entry, failure.cause
    first_origin = entry.origin if entry is not None and entry.origin is not None else next_origin
    if entry is not None and isinstance(cause, TaskFault):
        error, fault = build_task_error(entry, cause)
    else:
        error = copy.copy(cause) if isinstance(cause, Exception) else ClusterError()
        fault = make_fault(error, first_origin)
    error.add_note(
        f"{describe_fault(fault)}\nArrays are as they were before launch {first_origin.launch_index}."
    )
    return error, fault


def build_task_error(entry: Entry, cause: TaskFault) -> tuple[BaseException, Fault]:
    _, stage_index, tile = cause.key
    remote_traceback = ""
    if cause.kind == FaultKind.EXCEPTION:
        error, remote_traceback = decode_exception(cause.detail)
        if (entry.is_confirmed and not entry.is_deferred) or entry.retired_digest is not None:
            task_error = error
            if entry.is_replay:
                error = NodeLostError(
                    "a launch that had returned failed when it was run again after a node loss"
                )
            else:
                error = ClusterError("a launch that had returned as safe failed")
            error.__cause__ = task_error
    else:
        error_type, text = _CLUSTER_ERRORS[cause.kind]
        error = error_type(f"{text} ({cause.detail.decode()})")
    origin = entry.records[stage_index].origin
    fault = make_fault(error, entry.origin or origin)
    fault.remote_traceback = remote_traceback
    if origin == entry.origin:
        _locate_tile(fault, FailedLaunch(entry, stage_index), tile)
    return error, fault


def _locate_tile(fault: Fault, launch: FailedLaunch, tile: int) -> None:
    argument, region = launch.locate_tile(tile)
    fault._task = (launch, tile)
    fault.tile_index = launch.get_tile_index(tile)
    if region is not None:
        fault.tile_slices = get_region_slices(region)
        if argument is not None and argument.dimensions is not None:
            fault.indexers = dict(zip(argument.dimensions, fault.tile_slices, strict=True))
