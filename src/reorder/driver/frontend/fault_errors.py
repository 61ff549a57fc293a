"""Turns a failure of the reorder buffer into the exception that the user catches."""

import copy

from msgspec.structs import replace

from reorder.driver.entry import Entry, Failure
from reorder.driver.frontend.arguments import RegionMatcher
from reorder.driver.frontend.faults import Fault, describe_fault, make_fault
from reorder.driver.launch import Origin
from reorder.errors import ClusterError, ClusterMemoryError, DataLostError, ExecutorCrashError, NodeLostError
from reorder.primitives.exceptions import decode_exception
from reorder.primitives.stage import Operand, make_identity_axes, map_tile_ranges
from reorder.protocol.grid import get_chunk_counts, get_grid_shape, get_region_slices, unravel_index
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
        _locate_tile(fault, entry, stage_index, tile)
    return error, fault


def _locate_tile(fault: Fault, entry: Entry, stage_index: int, tile: int) -> None:
    record = entry.records[stage_index]
    loop = record.stage.loop
    fault.tile_index = unravel_index(tile, get_chunk_counts(loop.tiles))
    tile_ranges = tuple((index, index + 1) for index in fault.tile_index)
    operands = record.reported_operands or record.stage.operands
    fault._input_regions = [(item.expression, item.get_region(loop, tile_ranges)) for item in operands]
    regions = [(item.expression, _remove_halo(item).get_region(loop, tile_ranges)) for item in operands]
    if not regions:
        axes, shape = make_identity_axes(len(loop.tiles)), get_grid_shape(loop.tiles)
        fault.tile_slices = get_region_slices(map_tile_ranges(loop.tiles, tile_ranges, axes, shape))
    elif not entry.context:
        fault.tile_slices = get_region_slices(regions[0][1])
    else:
        temporaries = {
            stage.outputs[0].version: stage.operands[0].expression
            for stage in (item.stage for item in entry.records[:stage_index])
            if stage.kernel is None and stage.operands
        }
        if (match := RegionMatcher(temporaries).find_region(regions, entry.context)) is not None:
            fault.tile_slices = get_region_slices(match[1])
            if (dimensions := match[0].dimensions) is not None:
                fault.indexers = dict(zip(dimensions, fault.tile_slices, strict=True))


def _remove_halo(operand: Operand) -> Operand:
    return Operand(
        operand.expression, tuple(axis and replace(axis, before=0, after=0) for axis in operand.axes)
    )
