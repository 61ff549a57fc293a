"""What the array layer and the client call: launches, reads, sync points and named arrays."""

from _thread import RLock
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import nullcontext
from functools import partial
from operator import setitem
from typing import Any, TypeVar

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.driver.backend import Backend
from reorder.driver.call_site import CallerState
from reorder.driver.channel import ALL_LAUNCHES, WAIT_SLICE_SECONDS
from reorder.driver.core.durability import SNAPSHOT_PREFIX
from reorder.driver.core.machine import DriverCore
from reorder.driver.core.reads import BypassingRead, ReadRequest, count_transferred_bytes
from reorder.driver.core.requests import BlockRequest, SyncLevel, SyncRequest
from reorder.driver.frontend import diagnosis, publication
from reorder.driver.frontend.atomic import apply_steps, call_with_lock
from reorder.driver.frontend.batch import make_write_record
from reorder.driver.frontend.failed_launch import FailedLaunch
from reorder.driver.frontend.faults import ArrayFactory, Fault, FaultHistory, label_registers
from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.frontend.registers import FORWARDED_PREFIX
from reorder.driver.frontend.replacement_storage import (
    ReplacementStorage,
    count_free_durable_bytes,
    store_array,
)
from reorder.driver.frontend.scratch_space import ScratchSpace
from reorder.driver.launch import PUBLISHED_PREFIX, Launch, Register, create_register
from reorder.errors import (
    SHUTDOWN_MESSAGE,
    ClusterError,
    ClusterMemoryError,
    DataLostError,
    LaunchCancelledError,
)
from reorder.primitives.contexts import contextmanager
from reorder.primitives.expressions import (
    Expression,
    Reader,
    Reads,
    collect_reads,
    evaluate_region,
    get_nbytes,
    get_versions,
)
from reorder.primitives.recomputation import RECOMPUTED_PREFIX
from reorder.primitives.self_contained import needs_stored_copy
from reorder.protocol.grid import Grid, Region, make_full_region, make_regular_chunks

Result = TypeVar("Result")

STATISTIC_NAMES = (
    "tasks_committed",
    "launches_dispatched",
    "launches_retired",
    "launches_committed",
    "launches_squashed",
    "launches_fused",
    "chains_undone",
    "runahead_hits",
    "runahead_mispredictions",
    "predictions_squashed",
    "window_peak_launches",
    "window_peak_tasks",
    "window_peak_bytes",
    "effect_reissues",
    "read_reissues",
    "stale_reissues",
    "recoveries",
    "replays_restricted",
    "replays_full",
    "refills",
    "cuts_committed",
    "cuts_abandoned",
    "digest_mismatches",
    "bytes_replicated",
    "bytes_transferred",
    "bytes_read",
    "tasks_reused",
    "tasks_recomputed",
    "tasks_stolen",
    "backups_started",
    "backups_won",
    "bytes_cached",
    "cache_hits",
    "cache_evictions",
)
RUNAHEAD_OFF_STATISTICS = {
    "runahead_state": "off",
    "runahead_forks": 0,
    "runahead_fork_seconds": 0.0,
    "runahead_stops": {},
    "runahead_last_stop": None,
}


class Session(FrontEnd):
    def __init__(self, backend: Backend, create_arrays: ArrayFactory, lock: RLock | None = None) -> None:
        super().__init__(backend, FaultHistory(self), lock or RLock())
        self._create_arrays = create_arrays
        self.max_gather_bytes = self.settings.max_gather_bytes
        self.scratch = ScratchSpace(self)
        self.checkpoint_error = ""
        """Of the last automatic checkpoint, if it has failed."""
        self._bytes_gathered = 0
        self._replacements = ReplacementStorage(self, self.commit)
        self._reported_values = self.channel.get_committed_values()
        """The committed arrays when the program last learned that the snapshot is behind, or attached."""
        self._inherited_versions |= self.channel.snapshot.get_superseded_versions()

    def exit_launch(self, launch: Launch, error_type: type[BaseException] | None, *details: Any) -> None:
        if error_type is None and launch.stages and self.scratch.is_enabled:
            with self.scratch.plan_launch(launch):
                super().exit_launch(launch, None)
        else:
            super().exit_launch(launch, error_type)

    @contextmanager
    def export_result(self, launch: Launch) -> Iterator[bool]:
        """Surround the run of a forwarded pass. Yield whether its result fits or goes to scratch."""
        if launch.stages[-1].get_allocated_bytes() <= self.get_free_bytes():
            yield True
            return
        is_exported = self.scratch.export_stage(launch)
        with self.scratch.plan_launch(launch) if is_exported else nullcontext():
            yield is_exported

    def add_passes(self, launch: Launch, caller: CallerState) -> bool:
        return not self.scratch.has_planned(launch) and super().add_passes(launch, caller)

    def enter_sync_point(self, operation: str = "sync") -> None:
        """The program needs a result that the fork cannot have, so no prediction goes further."""
        self.begin_operation(operation)
        self.queue.flush_batch()
        self.queue.stop_runahead("sync point")
        self.forwarder.discard_predictions()

    def commit(self) -> None:
        """Wait until every launch has committed, even if only in memory."""
        self.check_open()
        with self.lock:
            self.enter_sync_point()
            self.waiter.wait_for_level(SyncLevel.COMMITTED)

    def sync(self, durable: bool = False, allow_references: bool = False) -> None:
        """Like commit, but raise if the durable snapshot cannot advance."""
        self.check_open()
        with self.lock:
            if durable:
                self.enter_sync_point()
                self._replacements.resolve_withheld_drops()
                self._store_derived_arrays()
            else:
                self.commit()
            if durable or allow_references:
                self.channel.snapshot.allowed_references = {
                    item.key: item.get_value().expression
                    for item in self.get_registers()
                    if allow_references or item.key not in self.registers.orphans
                }
            if durable:
                self._advance_snapshot(SyncLevel.DURABLE)
            else:
                self._check_snapshot(repeats_error=self.channel.snapshot.is_active)
            if self.channel.snapshot.is_active:
                self.channel.snapshot.record_sync(
                    {item.key: item.get_value() for item in self.get_registers()}
                )

    def _has_unreported_values(self) -> bool:
        """Return whether the snapshot lacks a value that the program does not know to be volatile."""
        values = self.inspect_core(
            lambda core: core.tables.snapshot.select_pending_values(core.tables.committed)
        )
        reported = self._reported_values
        return any(
            key not in reported or reported[key].expression is not value.expression
            for key, value in values.items()
        )

    def _check_snapshot(self, repeats_error: bool) -> None:
        """Without repeats_error, raise only for an unreported value."""
        self._replacements.resolve_withheld_drops()
        snapshot = self.channel.snapshot
        raises = not snapshot.is_behind or repeats_error or self._has_unreported_values()
        if raises and any(replacements := self._replacements.find_values()):
            self._replacements.store_values(replacements)
            self.waiter.wait_for_level(SyncLevel.COMMITTED)
        if snapshot.is_behind:
            self._advance_snapshot(SyncLevel.SNAPSHOT, raises)

    def get_free_durable_bytes(self) -> int:
        return count_free_durable_bytes(self)

    @contextmanager
    def suppress_shortage(self) -> Iterator[None]:
        """The caller has committed all else, so the rollback undoes nothing that must be reported."""
        try:
            yield
        except ClusterMemoryError as error:
            self.waiter.delivery.untrack_error(error)

    def _advance_snapshot(self, level: SyncLevel, raises: bool = True) -> bool:
        """Return whether a lost array has prevented it."""
        if not raises and not self.inspect_core(lambda core: core.window.dispatcher.can_replicate):
            return False  # Too few nodes remain, and the program can still read its arrays.
        request = SyncRequest(level)
        try:
            self.waiter.wait_for_request(request)
        except ClusterError:
            if request.error is None:
                raise
            if raises:
                self._reported_values = self.inspect_core(lambda core: dict(core.tables.committed))
                raise
        return isinstance(request.error, DataLostError)

    def _store_derived_arrays(self) -> None:
        """Evaluate the expressions over files, so that their arrays no longer depend on those files."""
        self.waiter.wait_for_level(SyncLevel.OBSERVABLE)
        unheld_keys = self.faults.get_unheld_keys() | set(self.registers.orphans)
        for register in self.get_registers():
            if register.key not in unheld_keys and needs_stored_copy(register.get_value().expression):
                store_array(self, register)

    def wait_until_observable(self, except_held: bool = False) -> None:
        """Wait until the results of every launch may reach the program, or raise the first error.

        With except_held, the launches that deferred mode holds for forwarding stay held.
        """
        self.check_open()
        with self.lock:
            includes_batch = not (except_held and self.forwarder.awaits_consumer)
            if includes_batch:
                self.enter_sync_point()
            self.waiter.wait_for_level(SyncLevel.OBSERVABLE, includes_batch)

    def leave_deferred_block(self) -> None:
        """The block is the program's, so its error counts as delivered even if a decorator handles it."""
        try:
            if not self.is_closed:
                self.wait_until_observable()
        except BaseException as error:
            self.waiter.delivery.untrack_error(error)
            raise

    def start_commit(self) -> None:
        """Start to commit every launch so far, so that a later sync waits less."""
        self.check_open()
        with self.lock:
            self.enter_sync_point()
            self.channel.add_request(SyncRequest(SyncLevel.COMMIT_HINT))

    def cancel(self, block: BlockRequest | None = None) -> Fault | None:
        """Squash the oldest unfinished launch, or that of block. A waiting thread may hold the lock."""
        self.check_open()
        previous = self.faults[-1] if self.faults else None

        def cancel_launches() -> None:
            if find_cancellation() is None:
                self.enter_sync_point("cancel")
                self.waiter.wait_for_cancellation(block)

        def find_cancellation() -> Fault | None:
            fault = self.faults[-1] if self.faults else None
            return (
                fault
                if fault and fault is not previous and fault.error_type == LaunchCancelledError.__name__
                else None
            )

        try:
            while not call_with_lock(self.lock, WAIT_SLICE_SECONDS / 5, cancel_launches):
                if find_cancellation() is not None or (block and not block.is_pending):
                    break
                # The waiting thread rolls back, and raises LaunchCancelledError.
                self.channel.cancel_launches(None, block.launch_indices if block else ALL_LAUNCHES)
        except KeyboardInterrupt:
            self.channel.withdraw_cancellation()
            raise
        return find_cancellation()

    def create_arrays(self, register: Register, views: bytes) -> list[Any]:
        """Return arrays for a register that the program no longer holds, and track how long it keeps them."""
        arrays = [] if register.key.startswith(FORWARDED_PREFIX) else self._create_arrays(register, views)
        for array in arrays:
            self.queue.views.track_array(register, array)
        return arrays

    def collect_drops(self) -> None:
        with self.lock:
            if not self.is_closed and self.registers.retention.watched_values:
                self.queue.log_drops()

    def get_registers(self) -> list[Register]:
        return self.registers.get_registers()

    def read(self, expression: Expression, tiles: Grid | None = None) -> NDArray[Any]:
        """Return the value of expression as a new array. This is a sync point."""
        region = make_full_region(expression.shape)
        reads: Reads = []
        collect_reads(expression, region, reads)
        nbytes, transferred_bytes = get_nbytes(expression), count_transferred_bytes(reads)
        if transferred_bytes <= 4 * nbytes + (1 << 20) or (
            transferred_bytes <= self.max_gather_bytes and 2 * nbytes > self.get_free_bytes()
        ):
            return self.read_region(expression, region)
        # A sparse selection is cheaper to compact on the nodes than to transfer with its gaps, if it fits.
        with self.lock:
            with self.begin_launch("read") as launch:
                tiles = tiles or tuple(
                    make_regular_chunks(length, max(1, length // 8)) for length in expression.shape
                )
                register = launch.create_register(launch.evaluate(expression, tiles), tiles)
            return self.read_region(register.get_value().expression, region)

    def _fetch_regions(self, reads: Reads, registers: Mapping[str, Expression] | None = None) -> Reader:
        self.check_open()
        with self.lock:
            self.enter_sync_point("read")
            apply_steps(self.queue.plan_snapshot_takeover())
            request = ReadRequest(reads) if registers is None else BypassingRead(reads, registers)
            self.waiter.wait_for_request(request)
        return request.reader

    def read_region(self, expression: Expression, region: Region) -> NDArray[Any]:
        return self.read_regions([(expression, region)])[0]

    def read_regions(
        self, items: Sequence[tuple[Expression, Region]], registers: Mapping[str, Expression] | None = None
    ) -> list[NDArray[Any]]:
        """Fetch all items concurrently. No result shares memory with another.

        With the expressions of the registers that items select from, by key, wait only for their writers.
        """
        reads: Reads = []
        for expression, region in items:
            self.check_versions(get_versions(expression))
            collect_reads(expression, region, reads)
        reader = self._fetch_regions(reads, registers)
        results: dict[int, NDArray[Any]] = {}
        for expression, region in items:
            values = evaluate_region(expression, region, reader)
            self._bytes_gathered += values.nbytes
            is_private = (
                values.flags.owndata
                and values.flags.writeable
                and bool(get_versions(expression))
                and bool(reads)
            )
            values = values if is_private and id(values) not in results else np.array(values, order="C")
            results[id(values)] = values
        return list(results.values())

    def prepare_rerun(self, launch: FailedLaunch, tile: int) -> Callable[[], Any]:
        """Gather the inputs of one task, and return a function that runs it here."""
        reader = diagnosis.fetch_task_inputs(launch, tile, self._fetch_regions)
        return partial(diagnosis.rerun_task, launch, tile, reader)

    def find_failures(self, launch: FailedLaunch) -> list[Fault]:
        with self.lock:
            self.wait_until_observable()
            with self.scratch.pause_deletion():
                return diagnosis.find_failures(self, launch)

    def publish(self, name: str, values: Sequence[tuple[Expression, Grid]], is_object: bool = False) -> None:
        """Commit a snapshot under name: one array, or the pickle of an object followed by its arrays."""
        with self.lock:
            publication.write_values(self, name, values, is_object)
            self.sync()

    def unpublish(self, name: str) -> None:
        self.check_open()
        with self.lock:
            publication.remove_name(self, name)
            self.commit()

    def get_published_names(self) -> list[str]:
        if not self.is_closed:
            self.channel.check_running()
        return publication.get_names(self)

    def detect_snapshot_loss(self, operation: str) -> bool:
        """Advance a stale snapshot. Return True if a lost array or a file pins it instead. Hold the lock."""
        snapshot, is_lost = self.channel.snapshot, False
        if (
            snapshot.is_behind
            or snapshot.is_pinned
            or self.inspect_core(lambda core: snapshot.select_pending_values(core.tables.committed))
        ):
            self.enter_sync_point(operation)
            is_lost = self._advance_snapshot(SyncLevel.SNAPSHOT, raises=False)
            if snapshot.superseded and self._replacements.find_values().blocking:
                snapshot.is_pinned = True
        return is_lost or snapshot.is_pinned

    def recover_arrays(self) -> dict[str, Any]:
        with self.lock:
            self.check_open()
            self.queue.log_drops()
            self._replacements.resolve_withheld_drops()
            snapshot, orphans = self.channel.snapshot, self.registers.orphans
            # The caller may drop the result at once, so this precedes any drop.
            self.queue.recovered_keys |= orphans.keys() & snapshot.inherited_names
            keys = self._restore_snapshot() if self.detect_snapshot_loss("recover_arrays") else set()
            arrays = label_registers([item for item in orphans.values() if item.key not in keys], self, {})
            restored = label_registers([item for item in orphans.values() if item.key in keys], self, {})
            orphans.clear()
            return arrays | {label + publication.SNAPSHOT_SUFFIX: array for label, array in restored.items()}

    def _restore_snapshot(self) -> set[str]:
        """Commit the superseded values as orphans or under new published names, and return their keys."""
        snapshot, keys, steps = self.channel.snapshot, set(), []
        for old_key, value in snapshot.superseded.items():
            if (key := old_key.removeprefix(SNAPSHOT_PREFIX)).startswith(PUBLISHED_PREFIX):
                key, owner = publication.make_snapshot_key(self, key), self.registers.published
                register = owner.get(key) or Register(self, key, None)
            elif key.startswith(FORWARDED_PREFIX):
                continue
            else:
                register, owner = create_register(self), self.registers.orphans
            keys.add(register.key)
            register.has_untracked_array = False
            steps += [
                (setitem, owner, register.key, register),
                (self.queue.batch.append, make_write_record(register.key, value)),
                *self.registers.plan_write(register, value),
            ]
        if steps:
            # Only pinned versions can be bound, and a loss that was recovered once pins nothing again.
            flag_steps = [(setattr, snapshot, name, True) for name in ("is_active", "is_pinned")]
            apply_steps([*flag_steps, *steps])
            self.waiter.wait_for_level(SyncLevel.COMMITTED)
            self._reported_values = self.inspect_core(lambda core: dict(core.tables.committed))
        self.inspect_core(lambda core: snapshot.unpin(core.tables.committed))
        return keys

    def inspect_core(self, function: Callable[[DriverCore], Result]) -> Result:
        """Return function(core), called on the I/O thread so that the state cannot change meanwhile."""
        return function(self.backend.core) if self.is_closed else self.channel.inspect_core(function)

    def get_statistics(self) -> dict[str, Any]:
        counts, view = self.channel.get_statistics(), self.channel.view
        return {
            **{name: counts.get(name, 0) for name in STATISTIC_NAMES},
            "tiles_recomputed": {
                name.removeprefix(RECOMPUTED_PREFIX): count
                for name, count in counts.items()
                if name.startswith(RECOMPUTED_PREFIX)
            },
            "launches_forwarded": self.forwarder.forwarded_count,
            "bytes_stored": self.channel.stored_bytes,
            "bytes_gathered": self._bytes_gathered,
            "node_count": len(view.members) if view else 0,
            **(self.runahead.get_statistics() if self.runahead else RUNAHEAD_OFF_STATISTICS),
        }

    def close(self, wait: bool = True, keep_arrays: bool = False) -> None:
        """Commit, then free the arrays that are neither published, orphaned nor covered by the snapshot.

        With wait=False, unfinished launches are cancelled first. With keep_arrays, no array is freed.
        """
        if self.is_closed:
            return
        is_reachable = self.channel.fatal_error is None and self.channel.seconds_without_quorum < 2.0
        if (view := self.channel.view) is not None and not view.members:
            is_reachable = False  # No drop can commit, as after the end of all batch jobs.
        try:
            if not wait and is_reachable:
                self.cancel()
            with self.lock:
                self.queue.thread_rollbacks.record_notified_threads()  # The next line frees caught errors.
                self.waiter.delivery.raise_suppressed_error()
                if not self.is_closed and (is_reachable or (wait and self._has_pending_results())):
                    self._commit_last_changes(keep_arrays)
                self.raise_thread_error()
        except (ClusterError, KeyboardInterrupt):
            is_reachable = False
            raise
        finally:
            with self.lock:
                if not self.is_closed:
                    self._disconnect(is_reachable and not keep_arrays)

    def postpone_drops(self) -> None:
        """The interpreter exits, and has released variables that the program has not dropped."""
        self.queue.is_exiting = True

    def _commit_last_changes(self, keep_arrays: bool) -> None:
        self.queue.prepare_operation()
        is_durable = self.channel.snapshot.is_active
        if is_durable and self.queue.is_exiting:
            self._record_last_views()
        self.waiter.wait_for_level(
            SyncLevel.COMMITTED if keep_arrays or is_durable else SyncLevel.LAUNCHES_COMMITTED
        )
        if keep_arrays:
            self._check_snapshot(repeats_error=False)

    def _record_last_views(self) -> None:
        """After a final `x = f(x)[::-1]`, the view has died before any call could record it."""
        self.waiter.wait_for_level(SyncLevel.OBSERVABLE)
        values = self.inspect_core(lambda core: dict(core.tables.retired))
        for key in self.registers.get_released_keys():
            value = values.get(key)
            if value and (views := self.queue.views.add_last_view(key, value.views)) != value.views:
                self.queue.batch.append(make_write_record(key, replace(value, views=views)))

    def _has_pending_results(self) -> bool:
        """Return whether closing without a commit could hide an error, or lose a write to a durable array."""
        if self.channel.failure is not None or self.queue.get_unretired_load().launches:
            return True
        snapshot = self.channel.snapshot
        if not snapshot.is_active:
            return False
        return self.queue.has_uncommitted_launches() or (snapshot.is_behind and self._has_unreported_values())

    def _disconnect(self, frees_arrays: bool) -> None:
        registers: list[Register] = []
        try:
            self.queue.stop_runahead("client closed")
            if frees_arrays:
                registers += self.get_registers()
                kept_keys = {*self.registers.published, *self.registers.orphans, *self.queue.recovered_keys}
                if not self.channel.snapshot.is_active:
                    keys = [item.key for item in registers if item.key not in kept_keys]
                    apply_steps([step for key in keys for step in self.queue.plan_drop(key)])
                self.waiter.wait_for_level(SyncLevel.COMMITTED)
                self._check_snapshot(repeats_error=False)
        finally:
            self.queue.is_closed = True
            for register in (*registers, *self.get_registers()):
                register.value, register.discard_reason = None, "its client is closed"
            if self in _open_sessions:
                _open_sessions.remove(self)
            try:
                self.scratch.close()
            finally:
                self.backend.close()


_open_sessions: list[Session | Callable[[], Session]] = []
"""A function stands for a client that has not attached yet."""


@contextmanager
def defer_session(attach_client: Callable[[], Session]) -> Iterator[None]:
    """Like activate_session, for the session that attach_client returns. It is called on first use."""
    activate_session(attach_client)
    try:
        yield
    finally:
        if attach_client in _open_sessions:
            _open_sessions.remove(attach_client)


def resolve_session(attach_client: Callable[[], Session], session: Session) -> None:
    """Give session the position of attach_client, so that a client that connected later stays current."""
    _open_sessions[:] = [session if other == attach_client else other for other in _open_sessions]


def activate_session(session: Session | Callable[[], Session]) -> None:
    """Make session the one that new arrays belong to, until it closes."""
    _open_sessions[:] = [*(other for other in _open_sessions if other != session), session]


def notify_shutdown(coordinators: list[str]) -> None:
    """Spare the sessions of a cluster that this process has stopped the wait for its coordinators."""
    for session in _open_sessions:
        if not callable(session) and session.channel.coordinators == coordinators:
            session.channel.stop(ClusterError(SHUTDOWN_MESSAGE))


def is_session_deferred() -> bool:
    """Return whether get_session would attach a client, which can wait for queued batch jobs."""
    return bool(_open_sessions) and callable(_open_sessions[-1])


def get_session() -> Session:
    if not _open_sessions:
        raise ClusterError("no client is connected that can launch; call reorder.connect() without read_only")
    session = _open_sessions[-1]
    return session() if callable(session) else session
