"""Puts launches in program order: batches the safe ones, and passes entries to the I/O thread.

The caller holds the session's lock, except in the timers, which take it. Each change is one call of
apply_steps. The only state that spans calls is an unconfirmed entry, which any later caller may withdraw.
"""

from _thread import RLock
from collections.abc import Callable, Container, Iterable, Sequence
from operator import setitem
from typing import Any, Protocol
from weakref import WeakSet

from reorder.driver.backend import Backend
from reorder.driver.channel import Channel, CoreCall
from reorder.driver.core.chains import inherit_success
from reorder.driver.core.requests import BlockRequest
from reorder.driver.entry import Entry, Failure, Load
from reorder.driver.frontend.atomic import Step, apply_steps, plan_assignments
from reorder.driver.frontend.batch import LogRecord, build_entry, make_write_record
from reorder.driver.frontend.output import OutputRelease
from reorder.driver.frontend.registers import RegisterFile
from reorder.driver.frontend.thread_rollbacks import ThreadRollbacks, get_thread_id
from reorder.driver.frontend.views import ViewTracker
from reorder.driver.frontend.withheld_drops import WithheldDrops
from reorder.driver.launch import Launch, Origin, Register, Value

MAX_BATCH_STAGES = 128
BATCH_IDLE_SECONDS = 0.001
MAX_BATCH_SECONDS = 0.05
MAX_PREDICTED_BATCH_SECONDS = 0.25
MAX_PENDING_COMMANDS = 128
"""Two full chains of fused launches, with their drops. Yielding more often makes the chains shorter."""
MAX_YIELD_SECONDS = 0.004
MAX_HOLD_SECONDS = 1.0
"""A deferred launch that keeps only digests waits this long for a consumer. See forwarding.py."""


class Runahead(Protocol):
    """Continues the program in a fork while the real driver waits."""

    is_child: bool

    def run_ahead(self, entry: Entry, is_done: Callable[[], bool]) -> None:
        """Called in the real driver before it waits for entry. If it forks, it also returns in the child."""

    def send_prediction(self, entry: Entry) -> None:
        """Called in the child for each entry that has stages."""

    def look_ahead(self) -> list[bytes]:
        """Fork, and return the messages of the child once it has ended. This also returns in the child."""

    def send_message(self, data: bytes) -> None:
        """Called in the child of look_ahead."""

    def stop(self, reason: str) -> None:
        """End the child and discard its predictions. Does not return in the child."""

    def get_statistics(self) -> dict[str, Any]: ...


class LaunchQueue:
    def __init__(self, backend: Backend, channel: Channel, lock: RLock, registers: RegisterFile) -> None:
        self.backend = backend
        self.channel = channel
        self.lock = lock
        self.registers = registers
        self.views = ViewTracker()
        self.thread_rollbacks = ThreadRollbacks()
        self.output_release = OutputRelease(channel.released_outputs)
        self.runahead: Runahead | None = None
        self.is_predicting = False
        """True in the runahead fork."""
        self.is_closed = False
        self.is_exiting = False
        """The interpreter exits, and has released variables that the program has not dropped."""
        self.recovered_keys: set[str] = set()
        """The arrays of an earlier client's snapshot that recover_arrays has returned."""
        self.withheld_drops = WithheldDrops(registers)
        self._is_timer_flushing = False
        self.launch_count = 0
        self.last_fallible_index = 0
        self.last_fused_entry: Entry | None = None
        """The latest fallible launch, if predicted successors have completed together with it."""
        self.last_staging_entry: Entry | None = None
        """The latest confirmed launch that stages files, until its call of collect_results ends."""
        self.block_requests = WeakSet[BlockRequest]()
        self.last_block_request: BlockRequest | None = None
        """Of the `deferred(wait=False)` block that was left last, since the latest rollback of one."""
        self.ordinal = 0
        self.batch: list[LogRecord] = []
        self.submitted_load = Load()
        self.load = Load()
        """submitted_load plus the load of batch."""
        self._withdrawal_steps: list[Step] = []
        self._batch_stage_count = 0
        self._batch_start = self._batch_end = self._hold_deadline = 0.0
        self._is_batch_timer_armed = False

    @property
    def _follows_fallible_launch(self) -> bool:
        """Whether the youngest launch before the batch can fail."""
        first_index = next((item.origin.launch_index for item in self.batch if item.origin), 0)
        return first_index == self.last_fallible_index + 1

    @property
    def has_pending_block(self) -> bool:
        return (request := self.last_block_request) is not None and request.is_pending

    def _plan_command(self, command: CoreCall) -> Step:
        return (self.channel.commands.append, command)

    def stop_runahead(self, reason: str) -> None:
        if self.runahead is not None:
            self.runahead.stop(reason)

    def has_uncommitted_launches(self) -> bool:
        return any(record.origin for record in self.batch) or self.channel.has_uncommitted_launches

    def get_unretired_load(self) -> Load:
        return self.load.subtract(self.channel.retired_load)

    def plan_drop(self, key: str) -> list[Step]:
        return [(self.batch.append, make_write_record(key, None)), self.registers.plan_removal(key)]

    def log_drops(self) -> None:
        dropped, index = self.registers.dropped, 0
        count = len(dropped)  # A register that dies after the next line is left to the next call.
        postponed_keys = self._get_postponed_keys() if count else ()
        for _ in range(count):
            if (key := dropped[index].key) in postponed_keys:
                index += 1
                continue
            if self.registers.is_current(dropped[index]):
                self._log_drop(key)
            del dropped[index]

    def _log_drop(self, key: str) -> None:
        apply_steps(self.registers.plan_retention(key, self.launch_count) or self.plan_drop(key))

    def release_withheld_drops(self) -> None:
        for key in self.registers.get_released_keys():
            if key in self.withheld_drops.keys:
                self._log_drop(key)
        self.withheld_drops.keys.clear()
        self.withheld_drops.lacks_successor = False

    def get_snapshot_keys(self) -> Container[str]:
        """Return the keys of the program's arrays that outlast it."""
        return self.registers.get_undropped_keys() if self.channel.snapshot.is_active else self.recovered_keys

    def _get_postponed_keys(self) -> Container[str]:
        """Their drops wait for a call, because the return from main() releases variables before the exit."""
        if self._is_timer_flushing or self.is_exiting:
            return self.get_snapshot_keys()
        if (snapshot := self.channel.snapshot).is_active:
            self.withheld_drops.add_keys(self.registers.get_released_keys(), snapshot)
        return self.withheld_drops.keys

    def prepare_operation(self) -> None:
        """Catch up with what happened since the last operation. No launch may be in progress."""
        if self._withdrawal_steps:
            self.withdraw_entry()
        if self.views.has_changes:
            self.views.record_deaths(self.launch_count)
            self.views.retain_last_chains(self.registers.get_undropped_keys())
            for register, value in self.views.iterate_changes(
                self.get_snapshot_keys() if self._is_timer_flushing else ()
            ):
                record = make_write_record(register.key, value)
                apply_steps([(self.batch.append, record), *self.registers.plan_write(register, value)])

    def plan_snapshot_takeover(self) -> list[Step]:
        """A client that launches or reads while it holds a recovered array continues its snapshot."""
        if self.registers.get_undropped_keys().isdisjoint(self.recovered_keys):
            return []
        return [(setattr, self.channel.snapshot, "is_active", True), (self.recovered_keys.clear,)]

    def _plan_writes(self, origin: Origin, writes: Iterable[tuple[Register, Value]]) -> list[Step]:
        steps: list[Step] = [(setattr, self, "launch_count", origin.launch_index)]
        if self.recovered_keys:
            steps += self.plan_snapshot_takeover()
        for register, value in writes:
            steps += self.registers.plan_write(register, value)
            if not self.is_predicting:
                steps.append((setitem, register.write_indices, get_thread_id(), origin.launch_index))
        return steps

    def add_safe_launch(
        self,
        origin: Origin,
        writes: Sequence[tuple[Register, Value]],
        record: LogRecord,
        extra_steps: Sequence[Step] = (),
    ) -> None:
        steps = self._plan_writes(origin, writes)
        steps += (
            (self.batch.append, record),
            (setattr, self, "load", self.load.add(record.load)),
            *extra_steps,
        )
        apply_steps(steps)
        self._batch_stage_count += len(record.stages)
        if self._batch_stage_count >= MAX_BATCH_STAGES or not self.channel.settings.commit_interval:
            self.flush_batch()
        elif not self.is_predicting:
            self._batch_end = self.backend.get_time()
            if not self._is_batch_timer_armed:
                self._is_batch_timer_armed, self._batch_start = True, self._batch_end
                self.backend.post_timer(BATCH_IDLE_SECONDS, self._handle_batch_timer)

    def flush_batch(self, wakes: bool = True) -> None:
        """Pass wakes=False if another command follows at once."""
        self.log_drops()
        # A chain of fused launches retires with the drop of its last intermediate, before any later launch.
        if self._follows_fallible_launch and self.batch and self.batch[0].origin is None:
            count = next((index for index, record in enumerate(self.batch) if record.origin), len(self.batch))
            self._submit_entry(build_entry(self.batch[:count]), [], wakes, self.batch[count:])
        while self.batch:
            if self._hold_deadline and (entry := self.batch[0].entry):
                self._submit_entry(entry, [], wakes, self.batch[1:])
            else:
                held = (index for index, record in enumerate(self.batch) if record.entry)
                count = next(held, len(self.batch)) if self._hold_deadline else len(self.batch)
                self._submit_entry(build_entry(self.batch[:count]), [], wakes, self.batch[count:])
        self._hold_deadline = 0.0

    def hold_launch(self, launch: Launch, record: LogRecord) -> None:
        """Add a deferred fallible launch to the batch. Its tasks count only from the flush on."""
        assert record.entry is not None
        record.entry.has_returned = True
        steps = self._plan_writes(launch.origin, launch.writes)
        steps += plan_assignments(
            self, load=self.load.add(Load(1)), _hold_deadline=self.backend.get_time() + MAX_HOLD_SECONDS
        )
        apply_steps([*steps, (self.batch.append, record)])

    def submit_returned_launch(self, launch: Launch, entry: Entry) -> None:
        """Submit a fallible launch whose call does not wait. The batch must be empty."""
        entry.has_returned = True
        self._submit_entry(entry, self._plan_writes(launch.origin, launch.writes))

    def submit_fused_launch(self, launch: Launch, entry: Entry) -> bool:
        """Submit a fallible launch without a wait if it has already succeeded. Return whether it has."""
        previous, self.last_fused_entry = self.last_fused_entry, None
        if previous is None or previous.ordinal != self.ordinal or self.channel.failure is not None:
            return False
        if self.runahead is None or not inherit_success(previous, entry):
            return False
        self.submit_returned_launch(launch, entry)
        self.last_fused_entry = entry if entry.successors else None
        self.runahead.run_ahead(entry, lambda: True)
        return True

    def yield_to_backend(self) -> None:
        """Let the I/O thread run its pending commands, in a loop of launches that do not wait.

        Each launch releases the GIL for a moment, which restarts the interval after which CPython switches.
        """
        if (count := len(self.channel.commands)) and not self.is_predicting:
            is_first_pending = self.submitted_load.launches == self.channel.retired_load.launches + 1
            if is_first_pending or count >= MAX_PENDING_COMMANDS:
                self.backend.wait_until(lambda: True, MAX_YIELD_SECONDS)

    def submit_unconfirmed_entry(self, entry: Entry) -> None:
        """Submit an entry that cannot retire before confirm_launch. It precedes the batch.

        The caller's wait wakes the I/O thread.
        """
        entry.is_confirmed = False
        withdrawal_steps = plan_assignments(
            self,
            submitted_load=self.submitted_load,
            load=self.load,
            _withdrawal_steps=[],
        )
        withdrawal_steps.append(self._plan_command(self.channel.make_cancellation(entry)))
        self._submit_entry(entry, [(setattr, self, "_withdrawal_steps", withdrawal_steps)], False, self.batch)

    def confirm_launch(self, launch: Launch, entry: Entry, is_counted: bool = True) -> None:
        steps = self._plan_writes(launch.origin, launch.writes)
        steps += [] if is_counted else plan_assignments(self, launch_count=self.launch_count)
        steps += plan_assignments(self, last_staging_entry=entry) if entry.stages_files else []
        steps += (setattr, entry, "is_confirmed", True), (setattr, self, "_withdrawal_steps", [])
        apply_steps(steps)

    def withdraw_entry(self) -> bool:
        """Squash the unconfirmed entry. Return whether there was one."""
        steps = self._withdrawal_steps
        apply_steps(steps)
        self.channel.wake()
        return bool(steps)

    def _submit_entry(
        self, entry: Entry, steps: list[Step], wakes: bool = True, remaining: Sequence[LogRecord] = ()
    ) -> None:
        entry.ordinal = self.ordinal + bool(entry.records)
        entry.end_load = self.submitted_load.add(entry.load)
        steps += plan_assignments(
            self,
            batch=list(remaining),
            _batch_stage_count=0,
            ordinal=entry.ordinal,
            submitted_load=entry.end_load,
            load=entry.end_load,
        )
        if not self.is_predicting:
            apply_steps([*steps, self._plan_command(self.channel.make_submission(entry))])
            if wakes:
                self.channel.wake()
            return
        apply_steps(steps)
        if entry.records and self.runahead is not None:
            self.runahead.send_prediction(entry)

    def plan_rollback(self, failure: Failure, launch_count: int) -> list[Step]:
        """Plan to forget everything after the state of failure, and to let the I/O thread continue."""
        steps = plan_assignments(
            self,
            batch=[],
            _batch_stage_count=0,
            launch_count=launch_count,
            last_fused_entry=None,
            submitted_load=self.channel.retired_load,
            load=self.channel.retired_load,
            _withdrawal_steps=[],
        )
        return [*steps, self._plan_command(self.channel.make_acknowledgement(failure))]

    # The remaining methods run on the I/O thread.

    def _handle_batch_timer(self) -> None:
        """Send the batch once the program has stopped adding to it."""
        now = self.backend.get_time()
        # A batch that is cut short would not match its prediction.
        if self.channel.has_predictions:
            deadline = self._batch_start + MAX_PREDICTED_BATCH_SECONDS
        else:
            deadline = min(self._batch_end + BATCH_IDLE_SECONDS, self._batch_start + MAX_BATCH_SECONDS)
        if now >= deadline or not self.batch:
            self._is_batch_timer_armed = False
            if self._try_flush() or not self.batch:
                return
            self._is_batch_timer_armed = True
        self.backend.post_timer(BATCH_IDLE_SECONDS, self._handle_batch_timer)

    def poll_changes(self) -> None:
        """Periodically send drops, and whatever an interrupted call left behind."""
        self.backend.post_timer(MAX_BATCH_SECONDS, self.poll_changes)
        if self.backend.get_time() > self._batch_start + 2 * MAX_PREDICTED_BATCH_SECONDS:
            self._is_batch_timer_armed = False  # An interrupt came before the timer was posted.
        if not self._is_batch_timer_armed and (
            self.registers.dropped or self.batch or self._withdrawal_steps or self.views.has_changes
        ):
            self._try_flush()

    def _try_flush(self) -> bool:
        if not self.lock.acquire(blocking=False):
            return False
        self._is_timer_flushing = True
        try:
            if self.backend.get_time() < self._hold_deadline:
                return False
            if not self.is_closed:
                self.prepare_operation()
                self.flush_batch()
        finally:
            self._is_timer_flushing = False
            self.lock.release()
        return True
