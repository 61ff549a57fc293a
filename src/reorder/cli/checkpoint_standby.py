"""The process that writes the checkpoints of a cluster while no client is attached, and at its end.

It reads the last commit like a read-only client, so a client that was only suspended can return. It attaches
as the driver only when the cluster ends, or for a client that has exited.
"""

import json
import logging
import os
import signal
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack, closing, contextmanager, nullcontext, suppress
from math import inf
from pathlib import Path

from reorder.client import Client
from reorder.coordinator.admin import get_status
from reorder.deploy.batch.deadline import DEADLINE_MARGIN, find_cancellation_deadline
from reorder.deploy.checkpointing import WRITE_FAILURE_STATUS, has_shutdown_marker
from reorder.deploy.launcher import CLOSING_SIGNAL
from reorder.deploy.slurm import have_coordinators_exited
from reorder.deploy.supervisor import LOG_FORMAT
from reorder.driver.launch import PUBLISHED_PREFIX
from reorder.driver.settings import Settings
from reorder.errors import ClusterError, NodeLostError
from reorder.files.checkpoints.client_writing import ClientWrite
from reorder.files.checkpoints.cluster_records import read_cluster_record
from reorder.files.checkpoints.final_writes import announce_final_write, mark_cluster_saved
from reorder.files.checkpoints.restoring import add_store_credentials
from reorder.files.checkpoints.threads import POLL_SECONDS, BackgroundWrite, StoreProbe
from reorder.files.object_store.block_store import open_block_store
from reorder.primitives.expressions import Reader, Reads
from reorder.protocol.coordination import FINAL_DRIVER_PREFIX, STANDBY_DRIVER_PREFIX, CatalogRequest
from reorder.read_only.downloads import Downloader
from reorder.read_only.published_values import decode_bindings
from reorder.transport.credentials import read_connection_file
from reorder.xarray.automatic_checkpoints import FINAL_STORE_TIMEOUT, STORE_TIMEOUT
from reorder.xarray.checkpoint_resumption import UnsharedStoreError
from reorder.xarray.checkpoint_series import (
    CheckpointSeries,
    CommittedNames,
    WriteMethod,
    make_cluster_id,
    select_names,
)

STATUS_INTERVAL = 1.0
STATUS_TIMEOUT = 3.0
ELECTION_TIMEOUT = 15.0
"""For which the final checkpoint waits for a leader."""
RETRY_SECONDS = 10.0
SHUTDOWN_TIMEOUT = 3.0
"""From the rejection of a driver by a shutdown to the marker of that shutdown."""

_logger = logging.getLogger("reorder.checkpoint")


def _apply_client_state(series: CheckpointSeries, state: str) -> None:
    """state is empty, or what deploy.checkpointing.write_after_exit has passed on."""
    if state:
        series.superseded_number, series.unacknowledged_digests = json.loads(state)


class _StandbyClient(Client):
    """A client that connects meanwhile waits for it."""

    _driver_prefix = STANDBY_DRIVER_PREFIX

    def __init__(self, address: str) -> None:
        super().__init__(address, Settings(runahead=False, progress_bar=False))

    def write_pending_names(self, state: str = "") -> None:
        assert self.session
        _apply_client_state(self._checkpointer.series, state)
        self._checkpointer.write_pending_names(checks_store=True)

    def close(self) -> None:
        with suppress(ClusterError):  # It has nothing to commit.
            self._close(wait=False, keep_arrays=True)


class _FinalClient(_StandbyClient):
    _driver_prefix = FINAL_DRIVER_PREFIX


class CommitReader:
    """Writes the last commit without being the driver, so it commits, frees and displaces nothing."""

    def __init__(self, address: str) -> None:
        self._downloader = Downloader(address, Settings())
        self.connection = self._downloader.connection
        settings = self.connection.checkpoint
        assert settings is not None
        self.store = open_block_store(settings.url, settings.options or None)
        self.series: CheckpointSeries | None = None
        self.names = CommittedNames(0, {}, {})

    def _fetch_names(self) -> CommittedNames:
        excerpt, self.view = self._downloader.fetch_catalog(CatalogRequest(PUBLISHED_PREFIX))
        values = decode_bindings(self._downloader, excerpt, excerpt.catalog.bindings)
        add_store_credentials(self.store, values.values())
        self._excerpt, self.names = excerpt, select_names(excerpt.catalog.cut_number, values)
        return self.names

    def _fetch_blocks(self, reads: Reads) -> Reader:
        if not self.view.members:
            raise NodeLostError("no node remains")
        return self._downloader.download_pieces([reads], self._excerpt.position)[0]

    def open_series(self) -> CheckpointSeries | None:
        """Return None if no client has used the store yet."""
        self._fetch_names()
        certificate = self.connection.credentials.certificate
        cluster_id = make_cluster_id(certificate, self._excerpt.history_id)
        if (record := read_cluster_record(self.store, cluster_id)) is not None:
            self.series = CheckpointSeries(self.store, cluster_id, record)
        return self.series

    def write_changes(self, is_cancelled: threading.Event, state: str = "") -> None:
        """Raise ClusterError for the names that remain unsaved."""
        if (series := self.open_series()) is None:
            if self.names.digests:
                raise ClusterError(f"checkpoint={self.store.url!r} has no record of this cluster yet")
            return
        if state:
            _apply_client_state(series, state)
            series.save_record()
        method = WriteMethod(
            lambda: closing(ClientWrite(self._fetch_blocks, self.store, is_cancelled)),
            lambda: nullcontext(self._fetch_names()),
            is_cancelled,
            lambda failure: False,
            reads_unchanged=False,
        )
        cause = None
        try:
            if (written := series.write_changes(method)) is not None:
                series.record_checkpoint(written.manifest)
        except (ClusterError, OSError) as error:
            cause = error
        if unsaved_names := series.list_unsaved_names(self.names):
            raise ClusterError(series.describe_unsaved_names(self.names, unsaved_names, cause))
        if not is_cancelled.is_set():  # Otherwise a client has attached, and may publish.
            mark_cluster_saved(self.store, series.cluster_id)

    def needs_tasks(self, address: str) -> bool:
        """Return whether the wall time would end this process's write, or a name that it cannot read."""
        if (series := self.series) is None or not series.list_unsaved_names(self.names):
            return False
        seconds = find_cancellation_deadline(self.view, address) - time.time()
        is_slow = seconds < series.estimate_lead(self.names, 1) - DEADLINE_MARGIN
        is_near = seconds <= 2 * series.estimate_lead(self.names, len(self.view.members))
        return is_near and (is_slow or any(item.needs_tasks for item in series.failures.values()))


class Standby:
    def __init__(self, address: str, directory: Path) -> None:
        """directory is that of the launcher."""
        self._address, self._connection = address, read_connection_file(Path(address))
        self._directory = directory
        self._written_cut_number = 0
        self._logged_message = ""
        self._is_saved = False
        """At the last step, no client was attached and nothing was pending."""
        self._retry_time = self._attachment_time = -inf
        self._reader: CommitReader | None = None
        self._write: tuple[BackgroundWrite[None], StoreProbe] | None = None

    def run_step(self) -> None:
        status = get_status(self._connection, STATUS_TIMEOUT)
        self._is_saved = status.driver is None and status.cut_number == self._written_cut_number
        if status.driver is not None:
            self.cancel_write()
            self._reader, self._retry_time = None, -inf
        elif (
            self._reader
            and time.monotonic() >= self._attachment_time
            and self._reader.needs_tasks(self._address)
        ):
            self.cancel_write()
            self._reader, self._attachment_time = None, time.monotonic() + RETRY_SECONDS
            with closing(_StandbyClient(self._address)) as client:
                client.write_pending_names()
        elif self._reader is not None and self._write is not None:
            write, probe = self._write
            try:
                if not write.has_finished.is_set():
                    return probe.check_store()
                write.get_result()
                self._written_cut_number = self._reader.names.cut_number
            except Exception as error:
                if (message := str(error)) != self._logged_message:
                    self._logged_message = message
                    _logger.warning("No checkpoint was written while no client was attached: %s", message)
                self._retry_time = time.monotonic() + RETRY_SECONDS
            self.cancel_write()
        elif status.cut_number != self._written_cut_number and time.monotonic() >= self._retry_time:
            self._reader = reader = CommitReader(self._address)
            self._write = BackgroundWrite(reader.write_changes), StoreProbe(reader.store, STORE_TIMEOUT)
        return None

    def cancel_write(self) -> None:
        if self._write is not None:
            self._write[0].is_cancelled.set()
            self._write = None

    def end_cluster(self) -> str | None:
        self.cancel_write()
        if not have_coordinators_exited(self._connection.coordinators):
            with finish_checkpoints(self._address, ELECTION_TIMEOUT, self._wait_for_shutdown) as message:
                if message is None or not have_coordinators_exited(self._connection.coordinators):
                    return message
        if self._is_saved or has_shutdown_marker(self._directory):
            return None
        return "the coordinators had stopped before, so names may be unsaved"

    def _wait_for_shutdown(self) -> bool:
        """Return whether `reorder down` has come first. It reports on its own write."""
        deadline = time.monotonic() + SHUTDOWN_TIMEOUT
        while not (has_marker := has_shutdown_marker(self._directory)) and time.monotonic() < deadline:
            time.sleep(POLL_SECONDS)
        return has_marker


@contextmanager
def finish_checkpoints(
    address: str, timeout: float, is_reported_elsewhere: Callable[[], bool] | None = None
) -> Iterator[str | None]:
    """Detach the client, write what is pending, and yield an error message or None.

    No client can attach inside the block, which is to stop the cluster. Only the standby passes
    is_reported_elsewhere. Any other process raises if its host lacks the store.
    """

    def attach_client() -> _StandbyClient:
        return resources.enter_context(closing(_FinalClient(address)))

    with ExitStack() as resources:
        message = None
        try:
            with announce_final_write((reader := CommitReader(address)).store):
                try:
                    _write_pending_names(reader, attach_client, timeout)
                except ClusterError:
                    if is_reported_elsewhere is None or not is_reported_elsewhere():
                        raise
        except ClusterError as error:
            if isinstance(error, UnsharedStoreError) and is_reported_elsewhere is None:
                raise ClusterError(
                    f"the client was detached, but the cluster was not stopped, because {error}. Repeat the "
                    "command on a host that reaches that store"
                ) from None
            message = str(error)
        yield message


def _write_pending_names(
    reader: CommitReader, attach_client: Callable[[], _StandbyClient], timeout: float, state: str = ""
) -> None:
    """Raise only ClusterError."""

    def write_names(is_cancelled: threading.Event) -> None:
        status = get_status(reader.connection, timeout)
        if not status.members:  # No driver can attach, and no publish can be acknowledged.
            reader.write_changes(is_cancelled, state)
        elif status.driver is not None or reader.open_series() is not None or reader.names.digests:
            attach_client().write_pending_names(state)

    try:
        BackgroundWrite(write_names).wait_for_result(StoreProbe(reader.store, FINAL_STORE_TIMEOUT))
    except ClusterError:
        raise
    except Exception as error:
        raise ClusterError(f"{type(error).__name__}: {error}") from error


def run_standby(parent_pid: int, address: str, directory: Path) -> str | None:
    """Write the final checkpoint on CLOSING_SIGNAL, which is blocked, or when the parent has died."""
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # A service manager signals the parent too.
    standby, step_time = Standby(address, directory), -inf
    while os.getppid() == parent_pid and signal.sigtimedwait([CLOSING_SIGNAL], POLL_SECONDS) is None:
        if time.monotonic() >= step_time + STATUS_INTERVAL:
            step_time = time.monotonic()
            try:
                standby.run_step()
            except Exception as error:  # An election is in progress, or the coordinators have stopped.
                _logger.debug("The step of the standby has failed: %r", error)
    return standby.end_cluster()


def write_for_exited_client(address: str, state: str) -> str | None:
    reader = CommitReader(address)
    try:
        with ExitStack() as resources:
            _write_pending_names(
                reader,
                lambda: resources.enter_context(closing(_StandbyClient(address))),
                ELECTION_TIMEOUT,
                state,
            )
    except ClusterError as error:
        with suppress(ClusterError):
            driver = get_status(reader.connection, STATUS_TIMEOUT).driver
            if driver is not None and not driver.startswith(STANDBY_DRIVER_PREFIX):
                return None  # The next client has taken over the names.
        return f"the published names were not written: {error}"
    return None


def run_command(mode: str, address: str, argument: str, directory: str = "") -> int:
    """Print the error message, if any, for deploy.checkpointing."""
    if mode == "exit":
        message = write_for_exited_client(address, argument)
    else:
        try:
            message = run_standby(int(argument), address, Path(directory))
        except FileNotFoundError:
            message = "the cluster had stopped before"
    if message is None:
        return 0
    _logger.error("%s", message)
    with suppress(OSError):  # The parent has died.
        os.write(1, message.encode(errors="replace"))
    return WRITE_FAILURE_STATUS


if __name__ == "__main__":
    logging.Formatter.converter = time.gmtime
    logging.basicConfig(format=LOG_FORMAT)
    os._exit(run_command(*sys.argv[1:]))  # An abandoned request to the store would delay the exit.
