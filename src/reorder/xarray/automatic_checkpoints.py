"""Decides when the driver of a cluster with checkpoint=url writes its published names, and how."""

import logging
import os
import socket
import threading
import time
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import CancelledError, wait
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from functools import partial
from math import inf
from typing import Any

from reorder.array.core.array import Array
from reorder.deploy.batch.deadline import find_cancellation_deadline, find_write_deadline
from reorder.deploy.checkpointing import final_writers
from reorder.deploy.slurm import have_coordinators_exited
from reorder.driver.call_site import registered_setups
from reorder.driver.frontend.faults import label_registers
from reorder.driver.frontend.session import Session
from reorder.errors import ClusterError, NodeLostError
from reorder.files.checkpoints import cluster_records
from reorder.files.checkpoints.catalog import describe_checkpoint, read_catalog
from reorder.files.checkpoints.client_writing import ClientWrite, fetch_committed_blocks
from reorder.files.checkpoints.cluster_records import ClusterRecord
from reorder.files.checkpoints.final_writes import mark_cluster_open, mark_cluster_saved
from reorder.files.checkpoints.restoring import plan_hold_update
from reorder.files.checkpoints.threads import BackgroundWrite, StoreProbe
from reorder.files.checkpoints.writing import TaskWrite, write_arrays
from reorder.files.object_store.block_store import open_block_store
from reorder.transport.credentials import ConnectionInfo
from reorder.xarray.checkpoint_pause import ProgramPause
from reorder.xarray.checkpoint_resumption import (
    list_published_names,
    open_series,
    register_refill_sources,
    resume_lost_name,
)
from reorder.xarray.checkpoint_series import (
    CommittedNames,
    NameFailure,
    SupersededError,
    WriteMethod,
    WrittenCheckpoint,
    select_names,
)
from reorder.xarray.checkpoint_values import ValueEncoder
from reorder.xarray.checkpoints import record_latest_checkpoint

POLL_SECONDS = 0.5
MAX_TIME_FRACTION = 0.1
"""Of the time between two periodic checkpoints, that the first may have taken."""
RETRY_SECONDS = 5.0
"""After a failure. MAX_TIME_FRACTION applies too, except near the deadline."""
MAX_RETRY_SECONDS = 600.0
"""For a name that keeps failing. The delay doubles up to this."""
FAILURE_TIMEOUT = 30.0
"""publish raises once the writes have failed for this many seconds."""
STORE_TIMEOUT = 60.0
FINAL_STORE_TIMEOUT = 300.0
"""A write is abandoned if the store answers no request for this many seconds."""
CATALOG_TIMEOUT = 2.0
"""publish waits this long to learn which checkpoint it follows. The requests then continue in a thread."""
FINAL_ATTEMPT_COUNT = 3
FINAL_RETRY_SECONDS = 1.0
DURABLE_DIRECTORY = "durable"

_logger = logging.getLogger("reorder.checkpoint")


class Checkpointer:
    """A thread writes between the program's calls. So does publish, because a long launch may follow."""

    def __init__(self, session: Session, address: str, connection: ConnectionInfo, is_final: bool) -> None:
        assert connection.checkpoint is not None
        self._session, self._address, self._settings = session, address, connection.checkpoint
        self.store = open_block_store(self._settings.url, self._settings.options or None)
        self._certificate, self._pid = connection.credentials.certificate, os.getpid()
        self.series = open_series(session, self.store, connection, is_final)
        self._names: CommittedNames | None = None
        """Its digests are reused while the values are the same."""
        self._due_time = self._retry_time = -inf
        self._error: Exception | None = None
        """Of the last write, if it has failed as a whole."""
        self._failure_time = inf
        """The start of the first of the consecutive writes that have failed."""
        self.has_published = self._has_deleted_ended_clusters = self._has_wall_time = False
        self._checked_losses: dict[str, tuple[int, int]] = {}
        """By name, the epoch of the last lost shard and the loss_count that restore_lost_name has handled."""
        self._reported_messages: set[str] = set()
        self._raised_digests: set[str] = set()
        self._write_lock = threading.RLock()
        """Never acquired under the session's lock."""
        self._catalog_read: BackgroundWrite[None] | None = None
        self._is_ending = False
        """A thread waits for the last write, so the one in progress may interrupt the program too."""
        self._is_closed = threading.Event()
        final_writers[self._certificate] = self._write_for_cluster
        if not is_final:
            threading.Thread(target=self._run_thread, name="reorder-checkpoint", daemon=True).start()

    def restore_lost_name(self, name: str) -> None:
        """After a loss, refill the blocks of a name that the checkpoint has unchanged, or else resume it."""
        session, view = self._session, self._session.channel.view
        if not view or len(view.members) < view.replica_count:
            return
        # After a restart from data directories, no host is absent, and only a read reveals a loss.
        has_lost_shard = any(len(shard.absent_hosts) >= view.replica_count for shard in view.shards)
        checked = self._checked_losses.get(name, (0, 0))
        if (view.epoch if has_lost_shard else checked[0], session.waiter.loss_count) != checked:
            resume_lost_name(session, self.series, name)
            self._checked_losses[name] = (session.channel.view or view).epoch, session.waiter.loss_count

    # What is pending

    def _fetch_names(self) -> CommittedNames:
        state = self._session.channel.fetch_committed_values()
        while not wait([state], POLL_SECONDS).done:
            self._session.check_open()
            self._session.channel.check_running()
        self._names = names = select_names(*state.result(), self._names)
        return names

    def _can_commit(self) -> bool:
        view, has_quorum = self._session.channel.view, self._session.channel.seconds_without_quorum <= 2.0
        return has_quorum and view is not None and len(view.members) >= view.replica_count

    def _is_deadline_near(self, names: CommittedNames) -> bool:
        """The last checkpoint starts one lead early if it can, so that it seldom has to cancel a launch."""
        if (view := self._session.channel.view) is None:
            return False
        deadline = find_write_deadline(view.members, view.replica_count, self._address)
        if view.members:
            self._has_wall_time = deadline < inf
        elif self._has_wall_time:
            return True
        return time.time() >= deadline - 2 * self.series.estimate_lead(names, len(view.members))

    def _is_skipped(self, failure: NameFailure) -> bool:
        delay = min(max(RETRY_SECONDS, failure.last_time - failure.first_time), MAX_RETRY_SECONDS)
        return not failure.needs_tasks and time.monotonic() < failure.last_time + delay

    def _is_due(self) -> bool:
        now, view, names = time.monotonic(), self._session.channel.view, self._fetch_names()
        if now < self._retry_time or not view or not view.members:
            return False
        failures = [self.series.find_failure(names, name) for name in self.series.list_changed_names(names)]
        if not (pending := [item for item in failures if item is None or not self._is_skipped(item)]):
            return False
        has_one_copy = len(view.members) < view.replica_count
        return now >= self._due_time or any(pending) or has_one_copy or self._is_deadline_near(names)

    # Occasions

    def _run_thread(self) -> None:
        while not self._is_closed.wait(POLL_SECONDS) and self._session.is_usable:
            try:
                self._write_due_changes()
            except Exception as error:
                self._report_failure(error, time.monotonic())

    def _write_due_changes(self) -> None:
        with self._write_lock:
            if not self._is_closed.is_set() and self._is_due():
                self.write_changes()

    @contextmanager
    def track_publication(self, name: str) -> Iterator[None]:
        """Surround a publish or an unpublish. One that raises does not oblige a later close to save name."""
        series = self.series
        was_saved = name not in series.list_unsaved_names(list_published_names(self._session, self._names))
        try:
            yield
            with series.record_publication():
                self._write_publication(name)
            self._supersede_latest()
        except BaseException:
            if was_saved:
                digests = list_published_names(self._session, self._names).digests
                series.unacknowledged_digests[name] = digests.get(name, "")
            raise

    def _supersede_latest(self) -> None:
        """A store that fails or hangs is reported by the next write, and delays only one publish."""
        if self._catalog_read is None or self._catalog_read.has_finished.is_set():
            with suppress(RuntimeError):  # An exiting interpreter cannot start a thread.
                self._catalog_read = BackgroundWrite(lambda _: self.series.supersede_latest())
                self._catalog_read.has_finished.wait(CATALOG_TIMEOUT)

    def _write_publication(self, name: str) -> None:
        """Raise if returning could lose more work than the interval allows."""
        series = self.series
        self.has_published = True
        series.unacknowledged_digests.pop(name, None)
        if self._retry_time == inf:
            self._retry_time, self._error, self._failure_time = -inf, None, inf
        if self._is_closed.is_set():
            raise ClusterError(
                f"name={name!r} is in no checkpoint, because the cluster or the client is closing"
            )
        cut_number = (names := self._fetch_names()).cut_number

        def is_saved() -> bool:
            return series.has_saved(name, cut_number, self._fetch_names())

        with self._write_lock:
            if not self._is_deadline_near(names) and (self._list_overdue_names(names) or self._is_due()):
                self.write_changes()
            if is_required := self._is_deadline_near(names):
                self._repeat_write(is_saved)
        overdue_names = self._list_overdue_names(names := self._fetch_names())
        if is_required and not is_saved():
            overdue_names.add(name)
        if overdue_names:
            self._raised_digests.update(names.digests.get(item, "") for item in overdue_names)
            raise self._make_error(
                names, overdue_names, "The names are published, and the write is repeated."
            )

    def _list_overdue_names(self, names: CommittedNames) -> set[str]:
        """A value that cannot be read is raised once, so that the program can publish its other names."""
        limit, unsaved_names = time.monotonic() - FAILURE_TIMEOUT, self.series.list_unsaved_names(names)
        if self._failure_time <= limit:
            return unsaved_names
        failures = {name: self.series.find_failure(names, name) for name in unsaved_names}
        return {
            name
            for name, item in failures.items()
            if item and item.first_time <= limit and item.digest not in self._raised_digests
        }

    def _make_error(self, names: CommittedNames, unsaved_names: set[str], advice: str = "") -> ClusterError:
        message = self.series.describe_unsaved_names(names, unsaved_names, self._error)
        if latest := self._session.waiter.latest_checkpoint:
            message += f". The latest checkpoint is {latest}"
        error_type = NodeLostError if isinstance(self._error, NodeLostError) else ClusterError
        return error_type(f"{message}. {advice}".rstrip())

    def follow_explicit_checkpoint(self, url: Any, options: Mapping[str, Any] | None) -> None:
        """The next cluster resumes an automatic checkpoint, which must not be older than one at its url."""
        if open_block_store(url, options).url == self.store.url:
            self._due_time = self._retry_time = -inf
            self._write_due_changes()

    def write_live_arrays(self) -> None:
        """Stand in for a durable sync, and raise if that fails. The caller has synced."""
        session, settings = self._session, self._settings
        self._write_all_names()
        store = open_block_store(f"{settings.url.rstrip('/')}/{DURABLE_DIRECTORY}", settings.options or None)
        has_checkpoint = bool(read_catalog(store).checkpoint_numbers)
        with session.get_lock():
            excluded_keys = {*session.faults.get_unheld_keys(), *session.registers.published}
            registers = [item for item in session.get_registers() if item.key not in excluded_keys]
            arrays: dict[str, Array] = label_registers(registers, session, {})
            if not (arrays or has_checkpoint):
                return
            encoder = ValueEncoder()
            documents = {name: encoder.encode_document(array, name) for name, array in arrays.items()}
            manifest = write_arrays(session, store, documents, encoder.arrays, True, "record")
        cluster_records.mark_automatic(store, manifest.number, self.series.cluster_id)
        cluster_records.prune_automatic(store)

    def write_pending_names(self, checks_store: bool = False) -> None:
        """The one routine of every orderly end: write each name that can be written, and raise for the rest.

        With checks_store, also find out whether the store still has the unchanged names.
        """
        self._is_ending = True
        self._write_all_names(checks_store)
        with suppress(TimeoutError):
            self._call_store(lambda: mark_cluster_saved(self.store, self.series.cluster_id))

    def _write_all_names(self, checks_store: bool = False) -> None:
        def is_saved() -> bool:
            return not self.series.list_changed_names(self._fetch_names())

        if self._catalog_read is not None:
            self._catalog_read.has_finished.wait(CATALOG_TIMEOUT)
        if checks_store and is_saved():
            with suppress(OSError):  # A store that cannot be read now may still have them.
                self._call_store(lambda: self.series.refresh_record(read_catalog(self.store)))
        self._repeat_write(is_saved)
        if self.series.unacknowledged_digests and not is_saved():
            with suppress(OSError):  # The cluster's end then reports these names too.
                self._call_store(self.series.save_record)
        self._check_saved()

    def _call_store(self, send_requests: Callable[[], object]) -> None:
        BackgroundWrite(lambda _: send_requests()).wait_for_result(StoreProbe(self.store, STORE_TIMEOUT))

    def _check_saved(self) -> None:
        if unsaved_names := self.series.list_unsaved_names(names := self._fetch_names()):
            raise self._make_error(names, unsaved_names)

    def _repeat_write(self, is_saved: Callable[[], bool]) -> None:
        """The names that have failed before come second, because each can take a timeout."""
        with self._write_lock:
            for index in range(FINAL_ATTEMPT_COUNT):
                if is_saved() or (index and isinstance(self._error, SupersededError | TimeoutError)):
                    return
                time.sleep(FINAL_RETRY_SECONDS if index and self._error else 0)
                self.write_changes(uses_tasks=index < FINAL_ATTEMPT_COUNT - 1, repeats_failures=index > 0)

    def stop_thread(self) -> None:
        """Cancel the write in progress. The process beside the cluster then writes what is pending."""
        self._is_closed.set()
        if final_writers.get(self._certificate) == self._write_for_cluster:
            del final_writers[self._certificate]

    def has_pending_names(self) -> bool:
        """Return whether this client has to write before it leaves."""
        is_driver = self._session.is_usable and not self._is_closed.is_set()
        return is_driver and self.has_published and bool(self.series.list_changed_names(self._fetch_names()))

    def close(self) -> None:
        """Write the changes that this client has made. An error of the program stays pending."""
        try:
            if self.has_pending_names():
                self.write_pending_names()
        finally:
            self.stop_thread()

    def _write_for_cluster(self) -> bool:
        """This process is about to stop the cluster. Return False if its client is not the driver."""
        if os.getpid() != self._pid or not self._session.is_usable:
            return False
        try:
            self.write_pending_names(checks_store=True)
            self.stop_thread()
            self._check_saved()  # Another thread may have published in between.
        except ClusterError:
            if self._session.is_usable:
                raise
            return False
        return True

    # One write

    def write_changes(self, uses_tasks: bool = True, repeats_failures: bool = False) -> None:
        """Write once. A failure is recorded and logged."""
        with self._write_lock:
            start_time = time.monotonic()
            pause = ProgramPause(self._session, lambda: self._is_ending or self._is_cancellation_due())
            try:
                self._supervise_writes(pause if uses_tasks else None, repeats_failures)
            except Exception as error:
                self._due_time = time.monotonic() + pause.active_seconds / MAX_TIME_FRACTION
                self._report_failure(error, start_time)
                return
            self._error, self._failure_time, self._retry_time = None, inf, -inf
            self._session.checkpoint_error, names = "", self._fetch_names()
            changed_names = self.series.list_changed_names(names)
            if failed_names := {name for name in changed_names if self.series.find_failure(names, name)}:
                message = self.series.describe_unsaved_names(names, failed_names, None)
                self._session.checkpoint_error = message
                if not self._needs_tasks():
                    self._warn_once(message)
                elif not self._can_commit():
                    self._retry_time = time.monotonic() + RETRY_SECONDS

    def _supervise_writes(self, pause: ProgramPause | None, repeats_failures: bool) -> None:
        """The client writes while the tasks have to wait or cannot run. They cancel it if they can begin.

        It also writes beside tasks that take very long, because the store may block only the nodes.
        """
        stall_time = time.monotonic() + FINAL_STORE_TIMEOUT
        probe = StoreProbe(self.store, FINAL_STORE_TIMEOUT if self._is_ending else STORE_TIMEOUT)
        tasks: BackgroundWrite[None] | None = None
        client: BackgroundWrite[bool] | None = None
        with ExitStack() as cancellations:
            while not self._is_closed.is_set():
                if tasks is None and pause is not None and self._can_commit():
                    tasks = BackgroundWrite(partial(self._write_with_tasks, pause, repeats_failures))
                    cancellations.callback(tasks.is_cancelled.set)
                if tasks is not None:
                    has_finished = tasks.has_finished.wait(POLL_SECONDS)
                    if has_finished and (tasks.has_succeeded or self._can_commit()):
                        return tasks.get_result()
                    if not self._can_commit():
                        tasks.is_cancelled.set()
                        tasks = None
                if tasks is None or (pause is not None and pause.is_delayed) or time.monotonic() > stall_time:
                    if tasks is not None and pause is not None:
                        self._cancel_near_deadline(pause)
                    if client is None:
                        client = BackgroundWrite(partial(self._write_from_client, repeats_failures))
                        cancellations.callback(client.is_cancelled.set)
                    if client.has_finished.wait(0 if tasks else POLL_SECONDS) and (
                        client.get_result() or tasks is None or not self._needs_tasks()
                    ):
                        return None
                elif client is not None and pause is not None and (pause.is_active or pause.active_seconds):
                    client.is_cancelled.set()
                    client = None
                probe.check_store()
        raise CancelledError

    def _needs_tasks(self) -> bool:
        names = self._fetch_names()
        failures = [self.series.find_failure(names, name) for name in self.series.list_changed_names(names)]
        return any(item and item.needs_tasks for item in failures)

    def _is_cancellation_due(self) -> bool:
        names, view = self._fetch_names(), self._session.channel.view
        if view is None or not self.series.list_unsaved_names(names):
            return False
        lead = self.series.estimate_lead(names, len(view.members))
        return time.time() >= find_cancellation_deadline(view, self._address) - lead

    def _cancel_near_deadline(self, pause: ProgramPause) -> None:
        if self._is_cancellation_due():
            message = (
                f"cancelled because the wall time is near, and checkpoint={self.store.url!r} lacks published "
                "values, which are now being written"
            )
            pause.cancel_program(ClusterError(message))

    def _write_from_client(self, repeats_failures: bool, is_cancelled: threading.Event) -> bool:
        """Return whether a checkpoint was written. It does not restart the interval, and prunes nothing."""
        fetch_blocks = partial(fetch_committed_blocks, self._session.channel, is_cancelled)
        setups = registered_setups.get(self._session, ())
        method = WriteMethod(
            lambda: closing(ClientWrite(fetch_blocks, self.store, is_cancelled, setups)),
            lambda: nullcontext(self._fetch_names()),
            is_cancelled,
            lambda failure: failure.needs_tasks or (not repeats_failures and self._is_skipped(failure)),
            reads_unchanged=False,
        )
        if (written := self.series.write_changes(method)) is not None:
            self._record_checkpoint(written)
        return written is not None

    def _write_with_tasks(
        self, pause: ProgramPause, repeats_failures: bool, is_cancelled: threading.Event
    ) -> None:
        session, series, names = self._session, self.series, self._fetch_names()
        is_last, start_time = self._is_deadline_near(names), time.monotonic()
        is_retry = all(series.find_failure(names, name) for name in series.list_changed_names(names))
        hold_updates = []

        @contextmanager
        def open_names() -> Iterator[CommittedNames]:
            with pause.pause_program(is_cancelled):
                yield self._fetch_names()
                hold_updates.append(plan_hold_update(session))

        method = WriteMethod(
            # A damaged resumed array does not prevent the checkpoint. Near the deadline, none is read.
            lambda: nullcontext(
                TaskWrite(session, self.store, True, "skip" if is_last or is_retry else "record")
            ),
            open_names,
            is_cancelled,
            lambda failure: not repeats_failures and self._is_skipped(failure),
            reads_unchanged=not is_retry,
        )
        written = series.write_changes(method)
        for update_holds in hold_updates:
            update_holds()
        if written is None:
            return
        start_time += pause.delayed_seconds
        seconds, view = time.monotonic() - start_time, session.channel.view
        series.record_duration(seconds, written.manifest.written_bytes, len(view.members) if view else 1)
        self._record_checkpoint(written)
        if "" not in written.manifest.unverified_arrays.values():  # A prune would read them in this process.
            self._prune_store()
        now = time.monotonic()
        self._due_time = now + max(self._settings.interval, (now - start_time) / MAX_TIME_FRACTION)

    def _record_checkpoint(self, written: WrittenCheckpoint) -> None:
        record_latest_checkpoint(self._session, self.store, describe_checkpoint(written.manifest))
        register_refill_sources(self._session, self.series, written.manifest, written.names)
        self.series.record_checkpoint(written.manifest)
        if not self._is_ending:
            mark_cluster_open(self.store, self.series.cluster_id)

    def _prune_store(self) -> None:
        try:
            if not self._has_deleted_ended_clusters:
                self._has_deleted_ended_clusters = True
                cluster_records.delete_ended_clusters(self.store, _has_cluster_ended)
            cluster_records.prune_automatic(self.store)
        except Exception as error:
            self._warn_once(f"Old checkpoints at {self.store.url} could not be pruned: {error!r}")

    def _report_failure(self, error: Exception, start_time: float) -> None:
        self._error, self._failure_time = error.with_traceback(None), min(self._failure_time, start_time)
        if isinstance(error, SupersededError):
            self._retry_time = inf
            message = (
                f"The published names were not written to checkpoint={self.store.url!r}, because {error}."
            )
        else:
            self._retry_time = time.monotonic() + RETRY_SECONDS
            message = (
                f"The checkpoint at {self.store.url} has failed, and will be tried again. "
                f"{type(error).__name__}: {error}"
            )
        self._session.checkpoint_error = message
        if self._session.is_usable and not self._is_closed.is_set():
            _logger.warning("%s", message)

    def _warn_once(self, message: str) -> None:
        if message not in self._reported_messages:
            self._reported_messages.add(message)
            _logger.warning("%s", message)


def _has_cluster_ended(record: ClusterRecord) -> bool:
    is_loopback = record.coordinators[0].startswith(("127.", "localhost", "[::1]"))
    if not record.is_temporary or (is_loopback and record.host != socket.gethostname()):
        return False
    return have_coordinators_exited(record.coordinators)
