"""The queries of a Fault that run tasks again. None of them changes an array or records a fault."""

import sys
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import numpy as np
from msgspec.structs import replace

from reorder.driver.call_site import find_user_line
from reorder.driver.entry import Entry, EntryState, Load
from reorder.driver.frontend.failed_launch import FailedLaunch
from reorder.driver.frontend.fault_errors import build_task_error, make_task_faults
from reorder.driver.frontend.faults import Fault, describe_fault
from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.launch import Origin
from reorder.errors import DiscardedArrayError
from reorder.primitives.exceptions import load_in_client
from reorder.primitives.execution import run_tile
from reorder.primitives.expressions import Reader, Reads, collect_reads
from reorder.primitives.stage import count_peak_bytes
from reorder.protocol.grid import Region
from reorder.protocol.messages import FaultKind, TaskFault
from reorder.protocol.version import Version
from reorder.user_code.class_loading import use_captured_attributes

_ERROR_CONDITIONS = ("divide", "over", "under", "invalid")
_EFFECTS_MESSAGE = "find_failures would repeat the external effects of the function, so it does not run it"


def fetch_task_inputs(launch: FailedLaunch, tile: int, fetch_regions: Callable[[Reads], Reader]) -> Reader:
    stage, reads = launch.get_standalone_stage(), list[tuple[Version, Region]]()
    for operand in stage.operands:
        collect_reads(operand.expression, operand.get_region(stage.loop, launch.get_tile_ranges(tile)), reads)
    return fetch_regions(reads)


def rerun_task(launch: FailedLaunch, tile: int, reader: Reader) -> Any:
    """Run one tile in this process, under the error state and the raising filters of its launch."""
    stage, environment = launch.get_standalone_stage(), launch.records[-1].environment
    modes = dict(zip(_ERROR_CONDITIONS, environment.error_state, strict=True))
    with np.errstate(**modes), warnings.catch_warnings(), _enable_breakpoints(), use_captured_attributes():
        if environment.warning_filters:
            warnings.filters[:] = load_in_client(environment.warning_filters)  # type: ignore[index]
        outputs = run_tile(stage, tile, reader)
    return outputs[0] if len(outputs) == 1 else tuple(outputs) or None


@contextmanager
def _enable_breakpoints() -> Iterator[None]:
    """A Jupyter kernel hands breakpoint() to debugpy, which ignores it unless a debugger is attached."""
    hook, debugpy = sys.breakpointhook, sys.modules.get("debugpy")
    is_ignored = debugpy and "debugpy" in getattr(hook, "__name__", "") and not debugpy.is_client_connected()
    try:
        sys.breakpointhook = sys.__breakpointhook__ if is_ignored else hook
        yield
    finally:
        sys.breakpointhook = hook


def find_failures(session: FrontEnd, launch: FailedLaunch) -> list[Fault]:
    """Run every tile of launch and then squash it. The caller is at a sync point and holds the lock."""
    if launch.has_effects:
        raise RuntimeError(_EFFECTS_MESSAGE)
    records = launch.repeated_records
    stages = [record.stage for record in records]
    load = Load(1, sum(stage.loop.tile_count for stage in stages), count_peak_bytes(stages))
    # A rollback resets launch_count from the origin of its entry, so the query takes the next launch_index.
    entry = Entry(records, {}, load, Origin(session.launch_count + 1, "find_failures", *find_user_line()))
    entry.uploads = {key: launch.uploads[key] for key in entry.get_output_versions() if key in launch.uploads}
    entry.context, entry.runs_to_end = launch.arguments, True
    registers = session.registers.get_registers()  # They keep the inputs alive until the query ends.
    available = {version for register in registers for version in register.get_value().versions}
    available.update(entry.get_output_versions())
    if not all(version in available for record in records for version in record.inputs):
        raise DiscardedArrayError(
            "an input of the launch has been overwritten or dropped; call find_failures before you change it"
        )
    causes, final_cause = _collect_task_faults(session, entry)
    if final_cause is None:
        return make_task_faults(entry, causes, launch.written_keys)
    if final_cause.kind == FaultKind.EXTERNAL_EFFECT:
        raise RuntimeError(_EFFECTS_MESSAGE)
    error, fault = build_task_error(replace(entry, origin=records[-1].origin), final_cause)
    error.add_note(f"{describe_fault(fault)}\nfind_failures could not run the other tiles to their end.")
    raise error


def _collect_task_faults(session: FrontEnd, entry: Entry) -> tuple[list[TaskFault], TaskFault | None]:
    """Return the faults of the tiles, or the fault that stopped the launch."""
    outcomes: list[tuple[list[TaskFault], TaskFault | None]] = []

    def collect_outcome() -> bool:
        """Runs on the I/O thread, where no new epoch can reset entry meanwhile."""
        failure = session.channel.failure
        if failure is not None and failure.entry is entry and isinstance(failure.cause, TaskFault):
            outcomes.append(([], failure.cause))
        elif entry.state == EntryState.COMPLETE:
            outcomes.append((list(entry.tile_faults), None))
        return bool(outcomes)

    try:
        session.queue.submit_unconfirmed_entry(entry)
        session.waiter.wait_until(collect_outcome, entry)
    finally:
        session.queue.withdraw_entry()
    return outcomes[0]
