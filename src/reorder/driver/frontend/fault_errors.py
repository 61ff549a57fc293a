"""Turns a failure of the reorder buffer into the exception that the user catches."""

import copy

from reorder.driver.entry import UNKNOWN_DIGEST, Entry, Failure
from reorder.driver.frontend.failed_launch import FailedLaunch, is_same_stage
from reorder.driver.frontend.faults import Fault, describe_fault, describe_line, locate_tile, make_fault
from reorder.driver.frontend.lost_blocks import explain_loss
from reorder.driver.launch import Origin
from reorder.errors import (
    ClusterError,
    ClusterMemoryError,
    DataLostError,
    ExecutorCrashError,
    NodeLostError,
    RecomputationError,
)
from reorder.primitives.exceptions import (
    break_reference_cycles,
    decode_exception,
    decode_message,
    decode_task_output,
    has_omitted_values,
)
from reorder.primitives.kernel_results import BLOCK_ERROR_ATTRIBUTE, DtypeMismatchError
from reorder.protocol.cluster import View
from reorder.protocol.messages import FaultKind, TaskFault

_CLUSTER_ERRORS: dict[FaultKind, tuple[type[ClusterError], str]] = {
    FaultKind.EXECUTOR_CRASH: (ExecutorCrashError, "the task terminated its executor"),
    FaultKind.STORAGE_FULL: (ClusterMemoryError, "the output does not fit in memory or on disk"),
    FaultKind.DATA_LOST: (DataLostError, "an input is on no reachable node"),
}


DEBUGGING_HINT = "To debug: ro.get_fault().rerun_task(), .find_failures() and .output"


def build_error(failure: Failure, next_origin: Origin, view: View | None) -> tuple[BaseException, Fault]:
    """Return the exception for failure. next_origin stands in if no launch was rolled back."""
    entry, cause = failure.entry, failure.cause
    first_origin = entry.origin if entry is not None and entry.origin is not None else next_origin
    if entry is not None and isinstance(cause, TaskFault):
        error, fault = build_task_error(entry, cause)
    else:
        error = copy.copy(cause) if isinstance(cause, Exception) else ClusterError()
        fault = make_fault(error, first_origin)
    if explain_loss(error, view, failure.table.values()):
        fault.message = str(error)
    lines = [describe_fault(fault), f"Arrays are as they were before launch {first_origin.launch_index}."]
    if line := first_origin.program_line:
        lines.insert(1, f"Called from {describe_line(*line)}")
    if failure.has_printed:
        lines.append("Text that tasks have printed since that launch describes discarded work.")
    if fault.tile_index is not None and not isinstance(error, ClusterError):
        lines.append(DEBUGGING_HINT)
    elif fault.output:
        lines.append("ro.get_fault().output has the task's output and its stack.")
    vars(error).setdefault("__notes__", []).append("\n".join(lines))  # add_note fails if error is frozen.
    return error, fault


def build_task_error(entry: Entry, cause: TaskFault) -> tuple[BaseException, Fault]:
    error, remote_traceback, output = _decode_cause(cause)
    is_block_error = vars(error).pop(BLOCK_ERROR_ATTRIBUTE, False)
    has_returned = (entry.is_confirmed and not entry.is_deferred) or entry.retired_digest is not None
    if cause.kind == FaultKind.EXCEPTION and has_returned:
        task_error = error
        if entry.is_replay:
            error = NodeLostError("a launch that had returned failed when it was run again after a node loss")
        elif entry.retired_digest == UNKNOWN_DIGEST:
            error = RecomputationError(
                "a launch that had succeeded in a fused chain failed when it was run again by itself, so its "
                "function is not reproducible. Mark it with declare_irreproducible, which prevents fusion"
            )
        else:
            error = ClusterError("a launch that had returned as safe failed")
        error.__cause__ = task_error
    _, stage_index, tile = cause.key
    origin = entry.records[stage_index].origin
    fault = make_fault(error, entry.origin or origin)
    fault.remote_traceback, fault.output = remote_traceback, output
    if origin == entry.origin:
        launch = FailedLaunch(entry, stage_index)
        if is_block_error:
            launch.block_tiles.add(tile)
        locate_tile(fault, launch, tile)
    return error, fault


def make_task_faults(
    entry: Entry, causes: list[TaskFault], written_keys: dict[str | None, bool]
) -> list[Fault]:
    """Return a Fault for each failed tile of the earliest failed stage of entry."""
    if not causes:
        return []
    stage_index = min(cause.key[1] for cause in causes)
    record = entry.records[stage_index]
    causes = [cause for cause in causes if is_same_stage(entry.records[cause.key[1]], record)]
    launches = {index: FailedLaunch(entry, index) for index in {cause.key[1] for cause in causes}}
    for launch in launches.values():
        launch.written_keys = written_keys
    origin, block_details = record.origin, set()
    templates: dict[bytes, Fault] = {
        b"": Fault(
            origin.launch_index, *origin.call_site, "", "the node omitted the exception; use rerun_task"
        )
    }
    faults = []
    for tile, cause in sorted({item.key[2]: item for item in causes}.items()):
        if cause.detail not in templates:
            error, remote_traceback, output = _decode_cause(cause)
            template = templates[cause.detail] = make_fault(break_reference_cycles(error), origin)
            template.remote_traceback, template.output = remote_traceback, output
            if cause.kind == FaultKind.EXCEPTION and has_omitted_values(cause.detail):
                template.message = decode_message(cause.detail)
            if BLOCK_ERROR_ATTRIBUTE in vars(error):
                block_details.add(cause.detail)
        # The array layer corrects a wrong prediction of dtypes itself.
        if templates[cause.detail].error_type == DtypeMismatchError.__name__:
            continue
        faults.append(copy.copy(templates[cause.detail]))
        if cause.detail in block_details:
            launches[cause.key[1]].block_tiles.add(tile)
        locate_tile(faults[-1], launches[cause.key[1]], tile)
    return faults


def _decode_cause(cause: TaskFault) -> tuple[BaseException, str, str]:
    """Return the error, its remote traceback and the output of the task."""
    if cause.kind == FaultKind.EXCEPTION:
        return *decode_exception(cause.detail), decode_task_output(cause.detail)
    error_type, text = _CLUSTER_ERRORS[cause.kind]
    detail, _, output = cause.detail.decode(errors="replace").partition("\0")
    return error_type(f"{text} ({detail})"), "", output
