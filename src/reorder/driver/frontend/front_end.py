"""Program order: admits launches to the window, batches the safe ones and waits for the fallible ones.

KeyboardInterrupt may arrive between any two calls. Each launch therefore takes effect in one step (an append
to the batch, or the confirmation of its entry), and what follows that step can be repeated.
"""

import copy
import os
import secrets
import sys
import threading
from abc import ABC, abstractmethod
from collections import deque
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, NoReturn, Protocol
from weakref import ref

from numpy.typing import NDArray

from reorder.driver.backend import Backend
from reorder.driver.call_site import EnvironmentCapture, find_user_line
from reorder.driver.channel import Channel
from reorder.driver.core.requests import SyncLevel, SyncRequest
from reorder.driver.entry import Entry, EntryState, Failure, Load
from reorder.driver.frontend.batch import (
    LogRecord,
    build_entry,
    continues_chain,
    make_drop_record,
    make_log_record,
)
from reorder.driver.frontend.faults import Fault, build_error, describe_launch, make_fault
from reorder.driver.frontend.registers import PUBLISHED_PREFIX, RegisterFile
from reorder.driver.launch import Launch, Origin, Register
from reorder.driver.settings import Mode
from reorder.errors import ClusterError, ClusterMemoryError
from reorder.primitives.exceptions import break_reference_cycles
from reorder.primitives.execution import DtypeMismatchError
from reorder.primitives.expressions import Expression
from reorder.primitives.planning import ClusterShape
from reorder.protocol.grid import Region
from reorder.protocol.version import Version

SERIAL_BITS = 32
"""The bits of a serial above these identify the client."""
MAX_BATCH_STAGES = 128
BATCH_IDLE_SECONDS = 0.001
MAX_BATCH_SECONDS = 0.05
MAX_PREDICTED_BATCH_SECONDS = 0.25
WAIT_SLICE_SECONDS = 0.25

mode_override: ContextVar[Mode | None] = ContextVar("reorder_mode", default=None)


class Runahead(Protocol):
    """Continues the program in a fork while the real driver waits."""

    is_child: bool

    def run_ahead(self, entry: Entry, is_done: Callable[[], bool]) -> None:
        """Called in the real driver before it waits for entry. If it forks, it also returns in the child."""

    def send_prediction(self, entry: Entry) -> None:
        """Called in the child for each entry that has stages."""

    def stop(self, reason: str) -> None:
        """End the child and discard its predictions. Does not return in the child."""

    def get_statistics(self) -> dict[str, Any]: ...


class WaitObserver(Protocol):
    def update(self, waited_seconds: float) -> None:
        """Called several times a second during a long wait."""

    def finish(self) -> None: ...


class FrontEnd(ABC):
    def __init__(self, backend: Backend, wrap_register: Callable[[Register], Any]) -> None:
        self.backend = backend
        self.core = backend.core
        self.channel = Channel(backend)
        self.settings = self.core.settings
        self.runahead: Runahead | None = None
        self.wait_observer: WaitObserver | None = None
        self.is_predicting = False
        """True in the runahead fork."""
        self.is_closed = False
        self._pid = os.getpid()
        self.faults: deque[Fault] = deque(maxlen=1000)
        self.wrap_register = wrap_register
        self.lock = threading.RLock()
        self.launch_count = 0
        self._capture = EnvironmentCapture()
        self._is_building = False
        self._batch: list[LogRecord] = []
        self._batch_stage_count = 0
        self._batch_start = self._batch_end = 0.0
        self._is_batch_timer_armed = False
        self._load = self._submitted_load = Load()
        self._ordinal = 0
        self._last_entry: Entry | None = None
        self._last_launch_entry: Entry | None = None
        deadline = backend.get_time() + self.settings.recovery_timeout
        self.wait_until(lambda: self.core.is_attached or backend.get_time() > deadline)
        if not self.core.is_attached or self.core.view is None:
            raise ClusterError(
                f"could not attach within recovery_timeout={self.settings.recovery_timeout} s: no "
                "coordinator majority answered, or the cluster has no nodes; see `reorder status`"
            )
        self._serial = secrets.randbits(62 - SERIAL_BITS) << SERIAL_BITS
        self._inherited_versions = {
            v for value in self.channel.get_committed_values().values() for v in value.versions
        }
        self.registers = RegisterFile(self, dict(self.core.tables.committed))
        backend.post_timer(MAX_BATCH_SECONDS, self._poll_drops)

    @property
    def cluster_shape(self) -> ClusterShape:
        return self.core.limits.cluster_shape

    @property
    def mode(self) -> Mode:
        return mode_override.get() or self.settings.mode

    def allocate_serial(self) -> int:
        self._serial += 1
        return self._serial

    def check_open(self) -> None:
        if self.is_closed:
            raise ClusterError("the client is closed")
        if os.getpid() != self._pid and not self.is_predicting:
            raise ClusterError(
                f"the client belongs to process {self._pid}, and cannot be used in a fork of it"
            )

    def enter_launch(self, operation: str) -> Origin:
        self.check_open()
        self.lock.acquire()
        try:
            if self._is_building:
                raise RuntimeError(f"operation={operation!r} began inside another launch")
            if self.channel.released_outputs and not self.is_predicting:
                self.release_outputs()
            origin = Origin(self.launch_count + 1, operation, *find_user_line())
            self._is_building = True
            return origin
        except BaseException:
            self.lock.release()
            raise

    def exit_launch(self, launch: Launch, is_complete: bool) -> None:
        try:
            self._is_building = False
            if not is_complete:
                return
            for register, _ in launch.writes:
                if register.session is not self:
                    raise ValueError("the array belongs to another client")
            record, is_fallible = make_log_record(launch, self._capture)
            for stage in record.stages:
                self.check_versions(stage.inputs)
            for _, value in launch.writes:
                self.check_versions(value.versions)
            self._log_drops()
            self._admit_launch(launch, record)
            if is_fallible:
                self._run_fallible_launch(launch, record)
            else:
                self._batch_safe_launch(launch, record)
        finally:
            self.lock.release()

    def check_versions(self, versions: list[Version]) -> None:
        """Refuse versions of another client, whose ids could name other data here."""
        for version in versions:
            if (
                version.serial >> SERIAL_BITS != self._serial >> SERIAL_BITS
                and version not in self._inherited_versions
            ):
                raise ValueError("an input array belongs to another client")

    def has_uncommitted_launches(self) -> bool:
        return any(record.origin for record in self._batch) or self.channel.has_uncommitted_launches

    def _apply_launch(self, launch: Launch) -> None:
        self.launch_count = launch.origin.launch_index
        for register, value in launch.writes:
            self.registers.write_register(register, value)

    def _log_drops(self) -> None:
        dropped = self.registers.dropped
        while dropped:
            if self.registers.is_current(dropped[0]):
                self._batch.append(make_drop_record(dropped[0].key))
                self.registers.forget_register(dropped[0].key)
            dropped.popleft()

    def _admit_launch(self, launch: Launch, record: LogRecord) -> None:
        """Block while the window is full. Raise ClusterMemoryError if the launch can never fit."""
        if self.is_predicting:
            return
        core, limits = self.core, self.core.limits
        load = self._load.subtract(core.retired_load).add(record.load)
        if record.load.nbytes and not limits.can_store(core.tables.stored_bytes, load.nbytes):
            self.commit_launches()
            nbytes = record.count_bytes_per_copy(core.limits.replica_count)
            if not core.limits.can_store(core.tables.stored_bytes, nbytes):
                self._raise_memory_error(launch, nbytes)
            return
        if not load.is_within(limits.window):
            is_batch_alone = self._submitted_load.launches == core.retired_load.launches
            fits_when_fused = Load(load.launches, load.tasks).is_within(limits.window)
            if is_batch_alone and fits_when_fused and continues_chain(self._batch, record):
                return
            self.flush_batch()

            def has_room() -> bool:
                in_flight = self._load.subtract(core.retired_load)
                return not in_flight.launches or in_flight.add(record.load).is_within(core.limits.window)

            if not has_room():
                self.wait_until(has_room)

    def _raise_memory_error(self, launch: Launch, nbytes: int) -> NoReturn:
        error = ClusterMemoryError(
            f"{launch.operation} needs {nbytes:,} bytes, but live arrays take "
            f"{self.core.tables.stored_bytes:,} of the {self.core.limits.capacity_bytes:,} bytes that the "
            "nodes' memory_limit and disk_limit allow for one copy. Nothing has changed: delete arrays or "
            "add nodes, and retry"
        )
        self._record_fault(make_fault(error, launch.origin), [])
        raise error

    def _batch_safe_launch(self, launch: Launch, record: LogRecord) -> None:
        try:
            self._batch.append(record)
            self._apply_launch(launch)
        except BaseException:
            if self._batch and self._batch[-1] is record:
                self._apply_launch(launch)
            raise
        self._load = self._load.add(record.load)
        self._batch_stage_count += len(record.stages)
        if self._batch_stage_count >= MAX_BATCH_STAGES or not self.settings.commit_interval:
            self.flush_batch()
        elif not self.is_predicting:
            self._batch_end = self.backend.get_time()
            if not self._is_batch_timer_armed:
                self._is_batch_timer_armed, self._batch_start = True, self._batch_end
                self.backend.post_timer(BATCH_IDLE_SECONDS, self._handle_batch_timer)

    def _handle_batch_timer(self) -> None:
        """On the I/O thread: send the batch once the program has stopped adding to it."""
        now = self.backend.get_time()
        # A batch that is cut short would not match its prediction.
        if self.core.window.prediction_count:
            deadline = self._batch_start + MAX_PREDICTED_BATCH_SECONDS
        else:
            deadline = min(self._batch_end + BATCH_IDLE_SECONDS, self._batch_start + MAX_BATCH_SECONDS)
        if now >= deadline or not self._batch:
            self._is_batch_timer_armed = False
            if self._try_flush() or not self._batch:
                return
            self._is_batch_timer_armed = True
        self.backend.post_timer(BATCH_IDLE_SECONDS, self._handle_batch_timer)

    def _poll_drops(self) -> None:
        if not self._is_batch_timer_armed and (self.registers.dropped or self._batch):
            self._try_flush()
        self.backend.post_timer(MAX_BATCH_SECONDS, self._poll_drops)

    def _try_flush(self) -> bool:
        if not self.lock.acquire(blocking=False):
            return False
        try:
            if not self.is_closed:
                self.flush_batch()
        finally:
            self.lock.release()
        return True

    def flush_batch(self) -> None:
        self._log_drops()
        if self._batch:
            self._submit_entry(build_entry(self._batch))

    def _submit_entry(self, entry: Entry) -> None:
        entry.ordinal = self._ordinal + bool(entry.records)
        entry.end_load = self._submitted_load.add(entry.load)
        command = self.channel.make_submission(entry)
        try:
            self._batch, self._batch_stage_count, self._ordinal, self._last_entry = (
                [],
                0,
                entry.ordinal,
                entry,
            )
            self._load = self._submitted_load = entry.end_load
            if entry.origin is not None:
                self._last_launch_entry = entry
            if not self.is_predicting:
                self.channel.post(command)
            elif entry.records and self.runahead is not None:
                self.runahead.send_prediction(entry)
        except KeyboardInterrupt:
            # The state machine ignores an entry that it has already received.
            self.channel.post(command)
            raise

    def _run_fallible_launch(self, launch: Launch, record: LogRecord) -> None:
        self.flush_batch()
        entry = build_entry([record])
        entry.side_effects, entry.is_confirmed = launch.side_effects, False
        entry.is_deferred = self.mode == "deferred" and not launch.wait
        previous = (self._submitted_load, self._last_entry, self._last_launch_entry)
        try:
            self._submit_entry(entry)
            if not entry.is_deferred and not self.is_predicting:
                self._wait_for_completion(entry)
            has_outputs = bool(entry.outputs) or entry.is_replay
            entry.is_confirmed = True
            self._apply_launch(launch)
        except BaseException:
            if entry.is_confirmed:
                self._apply_launch(launch)
            elif self._last_entry is entry:
                self.channel.post(self.channel.make_cancellation(entry))
                self._submitted_load, self._last_entry, self._last_launch_entry = previous
                self._load = self._submitted_load
                self.stop_runahead("interrupt")
            raise
        if not entry.is_deferred and not self.is_predicting:
            if entry.needs_prompt_commit:
                self.commit_launches(include_drops=False)
            elif has_outputs:
                self.wait_for_request(SyncRequest(SyncLevel.OBSERVABLE))

    def _wait_for_completion(self, entry: Entry) -> None:
        def is_complete() -> bool:
            return entry.state >= EntryState.COMPLETE

        if self.runahead is not None:
            self.runahead.run_ahead(entry, lambda: is_complete() or self.core.failure is not None)
        if not self.is_predicting and (not is_complete() or self.core.failure is not None):
            self.wait_until(is_complete)

    def stop_runahead(self, reason: str) -> None:
        if self.runahead is not None:
            self.runahead.stop(reason)

    def enter_sync_point(self) -> None:
        """The program needs a result that the fork cannot have, so no prediction goes further."""
        if self.runahead is not None:
            self.flush_batch()
            self.runahead.stop("sync point")

    def commit_launches(self, durable: bool = False, include_drops: bool = True) -> None:
        """Wait until every launch so far has committed, or raise the error of the earliest that failed."""
        level = SyncLevel.COMMITTED if include_drops else SyncLevel.LAUNCHES_COMMITTED
        self.wait_for_request(SyncRequest(SyncLevel.DURABLE if durable else level))

    def wait_for_request(self, request: SyncRequest) -> None:
        self.flush_batch()
        if self.is_predicting:
            self.stop_runahead("sync point")
        try:
            self.channel.add_request(request)
            self.wait_until(lambda: request.is_done)
        except BaseException:
            self.channel.cancel_request(request)
            raise
        self.release_outputs()
        if request.error is not None:
            # Raising the original would form a reference cycle that keeps the caller's arrays alive.
            raise copy.copy(request.error)

    def wait_until(self, predicate: Callable[[], bool]) -> None:
        """Block until predicate holds. Every wait is a sync point: it raises a pending error instead."""
        core, timeout = self.core, self.settings.recovery_timeout
        start = self.backend.get_time()

        def can_wake() -> bool:
            return predicate() or core.failure is not None or core.fatal_error is not None

        try:
            while not self.backend.wait_until(can_wake, WAIT_SLICE_SECONDS):
                waited_seconds = self.backend.get_time() - start
                if min(self.channel.seconds_without_quorum, waited_seconds) > max(timeout, 2.0):
                    raise ClusterError(
                        f"no coordinator majority answered for recovery_timeout={timeout} s. This call had "
                        "no effect; launches that have returned will commit when the coordinators are back"
                    )
                if self.wait_observer is not None:
                    self.wait_observer.update(waited_seconds)
        finally:
            if self.wait_observer is not None:
                self.wait_observer.finish()
        if core.fatal_error is not None:
            raise ClusterError(*core.fatal_error.args) from core.fatal_error.__cause__
        if core.failure is not None:
            raise break_reference_cycles(self._roll_back(core.failure))

    def _roll_back(self, failure: Failure) -> BaseException:
        """Return the front end to the state in failure, and return the exception to raise."""
        self.stop_runahead("fault")
        unsent_origin = next((record.origin for record in self._batch if record.origin), None)
        origin = failure.entry.origin if failure.entry is not None else unsent_origin
        error, fault = build_error(
            failure, origin or Origin(self.launch_count + 1, "sync", *find_user_line())
        )
        reason = (
            f"it was rolled back by {fault.error_type} in {describe_launch(origin)}"
            if origin
            else fault.message
        )
        self._batch, self._batch_stage_count = [], 0
        revived = self.registers.roll_back(failure.table, reason)
        self._load = self._submitted_load = self.core.retired_load
        self._last_entry = self._last_launch_entry = None
        if origin is not None:
            self.launch_count = origin.launch_index - 1
        if not isinstance(error, DtypeMismatchError) or (failure.entry and failure.entry.is_deferred):
            self._record_fault(fault, revived)
        try:
            self.channel.post(self.channel.make_acknowledgement(failure))
            self.backend.wait_until(lambda: True, self.settings.recovery_timeout)
            self.release_outputs()
        except KeyboardInterrupt as interrupt:
            # The arrays have been rolled back, and no later sync point reports why.
            raise interrupt from error
        return error

    def _record_fault(self, fault: Fault, revived: list[Register]) -> None:
        if self.faults:
            self.faults[-1].release()
            self.faults[-1]._registers = []
        registers = self.registers.get_registers()
        fault._registers = [ref(item) for item in registers if not item.key.startswith(PUBLISHED_PREFIX)]
        fault._pinned_registers, fault._wrap_register, fault._read_region = (
            revived,
            self.wrap_register,
            self.read_region,
        )
        self.faults.append(fault)

    @abstractmethod
    def read_region(self, expression: Expression, region: Region) -> NDArray[Any]: ...

    def release_outputs(self) -> None:
        """Print the output and show the warnings of committed launches, in program order."""
        outputs = self.channel.released_outputs
        previous = None
        shown: set[tuple[str, str]] = set()
        while outputs:
            record, output = outputs.popleft()
            if record.origin is not previous:
                previous, shown = record.origin, set()
            if output.channel in ("stdout", "stderr"):
                getattr(sys, output.channel).write(output.text)
            elif record.warning_state is not None and (output.channel, output.text) not in shown:
                shown.add((output.channel, output.text))
                record.warning_state.show_warning(output.channel, output.text, *record.origin[2:])
