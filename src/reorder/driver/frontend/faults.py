"""Turns a failure of the reorder buffer into the exception that the user catches, and its Fault record."""

import copy
import linecache
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any
from weakref import ref

from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.entry import Failure, StageRecord
from reorder.driver.launch import Origin, Register
from reorder.errors import ClusterError, ClusterMemoryError, DataLostError, ExecutorCrashError, NodeLostError
from reorder.primitives.exceptions import decode_exception
from reorder.primitives.expressions import Expression
from reorder.primitives.stage import Operand, make_identity_axes, map_tile_ranges
from reorder.protocol.grid import Region, get_chunk_counts, get_grid_shape, get_region_slices, unravel_index
from reorder.protocol.messages import FaultKind, TaskFault

_FAULT_ATTRIBUTE = "__reorder_fault__"

_CLUSTER_ERRORS: dict[FaultKind, tuple[type[ClusterError], str]] = {
    FaultKind.EXECUTOR_CRASH: (ExecutorCrashError, "the task terminated its executor"),
    FaultKind.STORAGE_FULL: (ClusterMemoryError, "the output does not fit in memory or on disk"),
    FaultKind.DATA_LOST: (DataLostError, "an input is on no reachable node"),
}


@dataclass(eq=False)
class Fault:
    """Where an error came from, and the arrays that exist after it."""

    launch_index: int
    """Position in program order, from 1, of the launch that failed or was the first to be rolled back."""
    operation: str
    filename: str
    lineno: int
    error_type: str
    message: str
    tile_index: tuple[int, ...] | None = None
    tile_slices: tuple[slice, ...] | None = None
    """The failing task's region of the launch's first input."""
    remote_traceback: str = ""
    _input_regions: list[tuple[Expression, Region]] = field(default_factory=list, repr=False)
    _read_region: Callable[[Expression, Region], NDArray[Any]] | None = field(default=None, repr=False)
    _inputs: tuple[NDArray[Any], ...] | None = field(default=None, repr=False)
    _wrap_register: Callable[[Register], Any] | None = field(default=None, repr=False)
    _registers: list[ref[Register]] = field(default_factory=list, repr=False)
    _pinned_registers: list[Register] = field(default_factory=list, repr=False)

    @property
    def inputs(self) -> tuple[NDArray[Any], ...]:
        """The failing task's inputs as NumPy arrays. Read them before you overwrite their arrays."""
        if self._inputs is None:
            read = self._read_region
            self._inputs = tuple(read(*item) for item in self._input_regions) if read else ()
        return self._inputs

    @property
    def arrays(self) -> dict[str, Any]:
        """The arrays live at the rollback point, by their creating "filename:lineno", oldest first."""
        registers = [register for reference in self._registers if (register := reference()) is not None]
        return label_registers(registers, self._wrap_register) if self._wrap_register else {}

    def release(self) -> None:
        """Free the arrays that only this fault keeps alive. The next error does the same."""
        self._pinned_registers.clear()

    def __reduce__(self) -> tuple[Any, ...]:
        return Fault, tuple(value for name, value in vars(self).items() if not name.startswith("_"))


def label_registers(registers: list[Register], wrap_register: Callable[[Register], Any]) -> dict[str, Any]:
    """Key arrays by their creating line. Further arrays from one line get the suffixes #2, #3 and so on."""
    values = [(register, register.value) for register in registers if register.value is not None]
    arrays: dict[str, Any] = {}
    counts: dict[str, int] = {}
    for register, value in sorted(values, key=lambda item: item[1].origin.launch_index):
        label = value.origin.label
        counts[label] = counts.get(label, 0) + 1
        arrays[label if counts[label] == 1 else f"{label}#{counts[label]}"] = wrap_register(register)
    return arrays


def get_fault(error: BaseException) -> Fault:
    """Return the Fault of an error that a launch raised, or of the error that it was re-raised from."""
    for cause in get_error_chain(error):
        if (fault := get_attached_fault(cause)) is not None:
            return fault
    raise ValueError(f"{type(error).__name__} was not raised by a task or by a rollback, so it has no fault")


def get_attached_fault(error: BaseException) -> Fault | None:
    fault = vars(error).get(_FAULT_ATTRIBUTE)
    return fault if isinstance(fault, Fault) else None


def get_error_chain(error: BaseException) -> list[BaseException]:
    """Return error, followed by its causes or contexts."""
    chain: dict[int, BaseException] = {}
    cause: BaseException | None = error
    while cause is not None and id(cause) not in chain:
        chain[id(cause)] = cause
        cause = cause.__cause__ or cause.__context__
    return list(chain.values())


def make_fault(error: BaseException, origin: Origin) -> Fault:
    """Attach a new Fault to error."""
    try:
        message = str(error)
    except Exception:
        message = repr(error.args)
    fault = Fault(*origin, type(error).__name__, message)
    vars(error)[_FAULT_ATTRIBUTE] = fault
    return fault


def describe_launch(origin: Origin) -> str:
    source = linecache.getline(origin.filename, origin.lineno).strip()
    return f"launch {origin.launch_index} ({origin.operation}) at {origin.label}" + (
        f": {source}" if source else ""
    )


def describe_fault(fault: Fault) -> str:
    """Return the first line of the note on fault's error."""
    launch = describe_launch(Origin(fault.launch_index, fault.operation, fault.filename, fault.lineno))
    if fault.tile_slices is None:
        return f"Rolled back from {launch}"
    ranges = ", ".join(f"{item.start}:{item.stop}" for item in fault.tile_slices)
    return f"Raised in tile {fault.tile_index} = [{ranges}] of {launch}"


def build_error(failure: Failure, next_origin: Origin) -> tuple[BaseException, Fault]:
    """Return the exception for failure. next_origin stands in if no launch was rolled back."""
    entry, cause = failure.entry, failure.cause
    first_origin = entry.origin if entry is not None and entry.origin is not None else next_origin
    state_note = f"Arrays are as they were before launch {first_origin.launch_index}."
    if entry is None or not isinstance(cause, TaskFault):
        error: BaseException = copy.copy(cause) if isinstance(cause, Exception) else ClusterError()
        fault = make_fault(error, first_origin)
        error.add_note(f"{describe_fault(fault)}\n{state_note}")
        return error, fault
    record = entry.records[cause.key[1]]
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
    fault = make_fault(error, first_origin)
    fault.remote_traceback = remote_traceback
    if record.origin == first_origin:
        _locate_tile(fault, record, cause.key[2])
    error.add_note(f"{describe_fault(fault)}\n{state_note}")
    return error, fault


def _locate_tile(fault: Fault, record: StageRecord, tile: int) -> None:
    stage = record.stage
    tiles = stage.loop.tiles
    fault.tile_index = unravel_index(tile, get_chunk_counts(tiles))
    tile_ranges = tuple((index, index + 1) for index in fault.tile_index)
    if operands := record.reported_operands or stage.operands:
        first = operands[0]
        axes = tuple(axis and replace(axis, before=0, after=0) for axis in first.axes)
        region = Operand(first.expression, axes).get_region(stage.loop, tile_ranges)
    else:
        region = map_tile_ranges(tiles, tile_ranges, make_identity_axes(len(tiles)), get_grid_shape(tiles))
    fault.tile_slices = get_region_slices(region)
    fault._input_regions = [(item.expression, item.get_region(stage.loop, tile_ranges)) for item in operands]
