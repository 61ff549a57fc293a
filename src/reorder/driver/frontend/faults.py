"""The Fault record of an error, and the history of a session's faults."""

import copy
import dis
import linecache
import sys
from collections import deque
from collections.abc import Callable, Container, Iterable, Iterator, Mapping
from dataclasses import dataclass, field
from operator import setitem
from textwrap import shorten
from typing import Any, Protocol
from weakref import ref

import numpy as np
from numpy.typing import NDArray

from reorder.driver.call_site import get_source_name
from reorder.driver.frontend.atomic import Step, apply_steps
from reorder.driver.frontend.failed_launch import FailedLaunch
from reorder.driver.frontend.group_scopes import GroupScope, IndexedObject, Indexers
from reorder.driver.frontend.registers import PUBLISHED_PREFIX, Retention
from reorder.driver.launch import Origin, Register
from reorder.errors import DiscardedArrayError, SourceChangedError
from reorder.primitives.expressions import Expression
from reorder.primitives.scratch_arrays import find_scratch_names
from reorder.protocol.grid import Region, get_region_slices
from reorder.user_code.user_modules import is_installed_module

MAX_FAULT_HISTORY = 1000
MAX_REPR_MESSAGE_LENGTH = 200
_RAISE_OPERATION = dis.opmap["RAISE_VARARGS"]
MAP_OPERATION = "reorder.map"
_FAULT_ATTRIBUTE = "__reorder_fault__"
_PRECEDES_FAULT_ATTRIBUTE = "__reorder_precedes_fault__"
_TYPING_ERRORS = (NameError, SyntaxError, AttributeError)
"""A mistyped line between an error and the call of get_fault does not hide that error's fault."""

ArrayFactory = Callable[[Register, bytes], list[Any]]
"""Returns the arrays through which the program held a register: its base, or views of it."""


class FaultSession(Protocol):
    """The part of a session that a Fault uses."""

    def create_arrays(self, register: Register, views: bytes) -> list[Any]: ...

    def get_client_rank(self, register: Register) -> int: ...

    def collect_drops(self) -> None: ...

    def get_registers(self) -> list[Register]: ...

    def read_region(self, expression: Expression, region: Region) -> NDArray[Any]: ...

    def prepare_rerun(self, launch: FailedLaunch, tile: int) -> Callable[[], Any]: ...

    def find_failures(self, launch: FailedLaunch) -> list["Fault"]: ...


@dataclass(eq=False, repr=False)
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
    """The failing task's region of the first array argument that it reads, as the user passed it."""
    remote_traceback: str = ""
    indexers: Indexers | None = None
    """tile_slices by dimension name, if the argument is an xarray object. See also leave_ended_groups."""
    output: str = ""
    """What the failing task printed, logged and warned. After an executor crash, also its Python stack."""
    _rerun: Callable[[], Any] | None = None
    _task: tuple[FailedLaunch, int] | None = None
    _session: FaultSession | None = None
    _inputs: tuple[NDArray[Any], ...] | None = None
    _registers: dict[str, ref[Register]] = field(default_factory=dict)
    _views: dict[str, bytes] = field(default_factory=dict)
    """Value.views at the rollback point, by register key."""
    _retention: Retention = field(default_factory=lambda: Retention([], {}))
    _has_offered_arrays: bool = False
    _indexed_object: IndexedObject | None = None
    _group_scopes: tuple[GroupScope, ...] = ()
    """Those that indexers have not been translated out of."""

    @property
    def inputs(self) -> tuple[NDArray[Any], ...]:
        """The failing task's inputs as NumPy arrays. Read them before you overwrite their arrays."""
        if self._inputs is None and self._task is not None and self._session is not None:
            session, launch, tile = self._get_task()
            self._inputs = tuple(session.read_region(*item) for item in launch.get_input_regions(tile))
        return self._inputs or ()

    @property
    def arrays(self) -> dict[str, Any]:
        """The arrays live at the rollback point, by their creating "filename:lineno", oldest first."""
        self._has_offered_arrays = True
        return label_registers(self._get_registers(), self._session, self._views) if self._session else {}

    def _get_registers(self) -> list[Register]:
        registers = {key: reference() for key, reference in self._registers.items()}
        if self._session is not None and self._retention.watched_values:
            self._session.collect_drops()
        registers.update((register.key, register) for register in self._retention.registers)
        return [register for register in registers.values() if register is not None]

    def rerun_task(self) -> Any:
        """Run the failing task in this process, so that its exception has every frame for a debugger.

        Return its result if it does not raise. The function is the one that the launch captured.
        """
        if self._rerun is None:
            session, launch, tile = self._get_task()
            self._rerun = session.prepare_rerun(launch, tile)
            self._pin_inputs(launch)
        try:
            return self._rerun()
        except Exception as error:
            vars(error)[_FAULT_ATTRIBUTE] = self
            raise

    def find_failures(self) -> list["Fault"]:
        """Run the failed launch to its end, keep none of its effects, and return a Fault per failing task."""
        session, launch, _ = self._get_task()
        faults = session.find_failures(launch)
        for fault in faults:
            if fault.error_type == SourceChangedError.__name__ != self.error_type:
                raise SourceChangedError(f"find_failures cannot read an input of the launch: {fault.message}")
            fault._session = session
        return faults

    def _get_task(self) -> tuple[FaultSession, FailedLaunch, int]:
        if self._session is None or self._task is None:
            raise ValueError("the fault has no task: no task failed, or this is a copy of an earlier fault")
        if names := self._task[0].find_scratch_inputs():
            values = filter(None, (register.value for register in self._session.get_registers()))
            if not names <= find_scratch_names(value.expression for value in values):
                raise DiscardedArrayError("an input of the launch in scratch has been overwritten or dropped")
        return self._session, *self._task

    def _pin_inputs(self, launch: FailedLaunch) -> None:
        """In a notebook the rerun's traceback replaces the one that keeps the launch's temporaries alive."""
        inputs = {version for record in launch.records for version in record.inputs}
        names = launch.find_scratch_inputs()
        for register in self._get_registers():
            if (value := register.value) and (
                not inputs.isdisjoint(value.versions) or names & find_scratch_names([value.expression])
            ):
                self._retention.registers.append(register)

    def release(self) -> None:
        """Free the arrays that only this fault keeps alive. The next error does the same."""
        apply_steps(self._retention.plan_release())

    def __repr__(self) -> str:
        region = "" if self.tile_index is None else f"{describe_region(self)} of "
        label = Origin(self.launch_index, self.operation, self.filename, self.lineno).label
        error = f"{self.error_type}({shorten(self.message, MAX_REPR_MESSAGE_LENGTH, placeholder='...')!r})"
        return f"<Fault {error} in {region}launch {self.launch_index} ({self.operation}) at {label}>"

    def __reduce__(self) -> tuple[Any, ...]:
        return Fault, tuple(value for name, value in vars(self).items() if not name.startswith("_"))


class FaultHistory:
    """Keeps the latest fault whole. Of an earlier one that the program has dropped, it keeps the text."""

    def __init__(self, session: FaultSession) -> None:
        self._session = session
        self._latest: Fault | None = None
        self._entries: deque[tuple[ref[Fault], Fault]] = deque(maxlen=MAX_FAULT_HISTORY)

    def plan_append(self, fault: Fault, registers: Iterable[Register], retention: Retention) -> list[Step]:
        """registers exist at the rollback point."""
        fault._session, fault._retention = self._session, retention
        fault._registers = {
            item.key: ref(item) for item in registers if not item.key.startswith(PUBLISHED_PREFIX)
        }
        steps: list[Step] = []
        if (latest := self._latest) is not None:
            steps += [*latest._retention.plan_release(), (latest._registers.clear,)]
        steps += [(setitem, vars(error), _PRECEDES_FAULT_ATTRIBUTE, True) for error in get_current_errors()]
        return [
            *steps,
            (self._entries.append, (ref(fault), copy.copy(fault))),
            (setattr, self, "_latest", fault),
        ]

    def retain_registers(self, fault: Fault | None, registers: list[Register]) -> None:
        """Offer registers in fault.arrays again, for as long as the latest fault retains its own."""
        if fault is not None and self._latest is not None:
            pinned_keys = set(self.get_pinned_keys())
            self._latest._retention.registers += [item for item in registers if item.key not in pinned_keys]
            fault._registers.update({item.key: ref(item) for item in registers})

    def find_inherited_pins(self, launch_index: int) -> list[Register]:
        """Return the registers that the latest fault alone keeps, and that a rollback to launch_index needs.

        The program either held them at that launch, or has had no opportunity to take them.
        """
        if (latest := self._latest) is None or not latest._retention.registers:
            return []
        error = sys.exception()
        is_propagating = error is not None and latest in map(get_attached_fault, get_error_chain(error))
        if launch_index < latest.launch_index or (is_propagating and not latest._has_offered_arrays):
            return list(latest._retention.registers)
        return [
            register
            for register in latest._retention.registers
            if register.release_index >= launch_index and not register.view_references
        ]

    def get_pinned_keys(self) -> list[str]:
        return [] if self._latest is None else [item.key for item in self._latest._retention.registers]

    def release_registers(self, keys: Container[str]) -> None:
        """Stop keeping those of keys alive, which have another owner."""
        if self._latest is not None:
            registers = self._latest._retention.registers
            registers[:] = [item for item in registers if item.key not in keys]

    def get_unheld_keys(self) -> set[str]:
        """Return the keys of the registers that the latest fault keeps, and the program has not taken."""
        pinned_registers = [] if self._latest is None else self._latest._retention.registers
        return {item.key for item in pinned_registers if not item.view_references}

    def get_latest_fault(self) -> Fault:
        """Raise ValueError if there is none, or if a later error, which the caller may mean, has none."""
        if self._latest is None:
            raise ValueError("the client has reported no fault")
        for error in get_current_errors():
            if _find_fault(error) is not None:
                break
            if _PRECEDES_FAULT_ATTRIBUTE not in vars(error) and not isinstance(error, _TYPING_ERRORS):
                raise ValueError(
                    f"the latest error, {type(error).__name__}, was not raised by a task or by a rollback, "
                    "so it has no fault; client.get_faults() returns the faults of earlier errors"
                )
        return self._latest

    def has_error(self, error: BaseException) -> bool:
        """Return whether error was reported. A wrong prediction of dtypes that can be corrected is not."""
        return (fault := get_attached_fault(error)) is not None and fault._session is self._session

    def __len__(self) -> int:
        return len(self._entries)

    def __getitem__(self, index: int) -> Fault:
        reference, summary = self._entries[index]
        return reference() or summary

    def __iter__(self) -> Iterator[Fault]:
        return (reference() or summary for reference, summary in list(self._entries))


def label_registers(
    registers: list[Register], session: FaultSession, views: Mapping[str, bytes]
) -> dict[str, Any]:
    """Key arrays by their creating line. Further arrays from one line get the suffixes #2, #3 and so on."""
    values = [(register, register.value) for register in registers if register.value is not None]
    arrays: dict[str, Any] = {}
    counts: dict[str, int] = {}
    values.sort(key=lambda item: (session.get_client_rank(item[0]), item[1].origin.launch_index))
    for register, value in values:
        label = value.origin.label
        for array in session.create_arrays(register, views.get(register.key, value.views)):
            counts[label] = counts.get(label, 0) + 1
            arrays[label if counts[label] == 1 else f"{label}#{counts[label]}"] = array
    return arrays


def get_fault(error: BaseException) -> Fault:
    """Return the Fault of an error that a launch raised, or of the error that it was re-raised from."""
    if (fault := _find_fault(error)) is not None:
        return fault
    raise ValueError(f"{type(error).__name__} was not raised by a task or by a rollback, so it has no fault")


def _find_fault(error: BaseException) -> Fault | None:
    for link in get_error_chain(error):
        if (fault := get_attached_fault(link)) is not None:
            return fault
        if link.__cause__ is None and not _is_wrapper_of_context(link):
            break
    return None


def _is_wrapper_of_context(error: BaseException) -> bool:
    """Return whether error replaces its __context__, as opposed to being a new failure of its handler.

    It does if a raise statement raised it: one with `from None` in the user's handler, or one in the
    handler of an installed library, or in a function to which that has passed the context.
    """
    if (context := error.__context__) is None or context.__traceback__ is None or error.__traceback__ is None:
        return False
    handler_frame, last = context.__traceback__.tb_frame, error.__traceback__
    while last.tb_next is not None:
        last = last.tb_next
    if last.tb_frame.f_code.co_code[last.tb_lasti] != _RAISE_OPERATION:
        return False
    if not is_installed_module(handler_frame.f_globals.get("__name__")):
        return error.__suppress_context__ and last.tb_frame is handler_frame
    return last.tb_frame is handler_frame or any(item is context for item in last.tb_frame.f_locals.values())


def get_current_errors() -> list[BaseException]:
    """Return the error that is being handled, and the last uncaught one of an interactive session."""
    return [error for error in (sys.exception(), getattr(sys, "last_value", None)) if error is not None]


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
    fault = Fault(origin.launch_index, *origin.call_site, type(error).__name__, message)
    vars(error)[_FAULT_ATTRIBUTE] = fault
    return fault


def locate_tile(fault: Fault, launch: FailedLaunch, tile: int) -> None:
    argument, region = launch.locate_tile(tile)
    fault._task = (launch, tile)
    fault.tile_index = launch.get_tile_index(tile)
    if region is not None:
        fault.tile_slices = get_region_slices(region)
        if argument is not None and argument.dimensions is not None:
            fault.indexers = dict(zip(argument.dimensions, fault.tile_slices, strict=True))
            sizes = dict(zip(argument.dimensions, argument.shape, strict=True))
            fault._indexed_object = IndexedObject(sizes, [argument.expression])
            fault._group_scopes = argument.group_scopes
            leave_ended_groups(fault)


def leave_ended_groups(fault: Fault) -> None:
    """Make the indexers refer to the grouped object of each function of GroupBy.map that has ended."""
    while fault._group_scopes and not (scope := fault._group_scopes[0]).is_active:
        assert fault.indexers is not None and fault._indexed_object is not None
        scope.translate_indexers(fault.indexers, fault._indexed_object)
        fault._indexed_object, fault._group_scopes = scope.grouped, fault._group_scopes[1:]


def describe_line(filename: str, lineno: int) -> str:
    source = linecache.getline(filename, lineno).strip()
    return f"{get_source_name(filename)}:{lineno}" + (f": {source}" if source else "")


def describe_launch(origin: Origin) -> str:
    return f"launch {origin.launch_index} ({origin.operation}) at {describe_line(*origin.line)}"


def describe_fault(fault: Fault) -> str:
    """Return the first line of the note on fault's error."""
    launch = describe_launch(Origin(fault.launch_index, fault.operation, fault.filename, fault.lineno))
    if fault.tile_index is None:
        return f"Rolled back from {launch}"
    return f"Raised in {describe_region(fault)} of {launch}"


def describe_region(fault: Fault) -> str:
    if fault.operation == MAP_OPERATION and fault.tile_index is not None and len(fault.tile_index) == 1:
        return f"item {fault.tile_index[0]}"
    if fault.tile_slices is None:
        return f"tile {fault.tile_index} of an intermediate result"
    ranges = list(map(_describe_indexer, fault.tile_slices))
    if fault.indexers is not None:
        ranges = [f"{dimension}={_describe_indexer(item)}" for dimension, item in fault.indexers.items()]
    return f"tile {fault.tile_index} = [{', '.join(ranges)}]"


def _describe_indexer(indexer: slice | NDArray[Any]) -> str:
    if isinstance(indexer, slice):
        return f"{indexer.start}:{indexer.stop}"
    return np.array2string(indexer, threshold=4, edgeitems=2, separator=", ")
