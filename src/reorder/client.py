"""The user's connection to a cluster."""

import atexit
import importlib
import logging
import os
import threading
import time
from collections.abc import Callable, Mapping
from contextlib import AbstractContextManager, ExitStack, nullcontext
from functools import cached_property, partial, reduce
from pathlib import Path
from types import TracebackType
from typing import TYPE_CHECKING, Any, Literal, Self, overload

import numpy as np

from reorder.array.core.array import Array
from reorder.array.core.lowering import MAX_LITERAL_BYTES, create_array, make_literal
from reorder.array.core.stored_operands import list_stored_operands
from reorder.array.core.views import ComponentView, ReshapeView, StridedView, apply_view
from reorder.coordinator.directory_ids import fetch_directory_ids
from reorder.dashboard.history import SessionHistory
from reorder.deploy.batch.client_checks import (
    JobMonitor,
    check_durable_storage,
    has_job_storage,
    is_unscaled_batch_cluster,
    wait_for_batch_nodes,
)
from reorder.deploy.checkpointing import write_after_exit
from reorder.deploy.local import LocalCluster
from reorder.driver.backend import ThreadBackend
from reorder.driver.frontend import faults
from reorder.driver.frontend.arguments import PassedArray, list_passed_arrays
from reorder.driver.frontend.deferred import DeferredBlock
from reorder.driver.frontend.faults import Fault
from reorder.driver.frontend.handles import NonblockingBlock
from reorder.driver.frontend.inventory import ArrayRecord, list_arrays
from reorder.driver.frontend.process_exit import close_at_exit, is_notebook_kernel
from reorder.driver.frontend.session import (
    Session,
    activate_session,
    defer_session,
    get_session,
    resolve_session,
)
from reorder.driver.frontend.setup_registration import defer_setup, register_setup
from reorder.driver.frontend.views import decode_views
from reorder.driver.launch import Register
from reorder.driver.runahead.controller import RunaheadController
from reorder.driver.settings import Mode, Settings
from reorder.errors import SHUTDOWN_MESSAGE, ClusterError
from reorder.files.checkpoints.restoring import plan_hold_release, plan_hold_update
from reorder.files.scratch_location import get_scratch_prefix, open_scratch
from reorder.files.selections import make_arrays_durable, prepare_publication, publish_values
from reorder.notebook.cleanup import install_cell_cleanup
from reorder.notebook.progress import ProgressBar
from reorder.notebook.summaries import render_session
from reorder.notebook.tracebacks import configure_tracebacks
from reorder.notebook.variable_files import VariableDirectory
from reorder.primitives.expressions import Expression, Source
from reorder.primitives.payload import Payload
from reorder.primitives.tiling import make_single_tile
from reorder.protocol.coordination import STANDBY_DRIVER_PREFIX
from reorder.protocol.version import encode_dtype
from reorder.read_only.client import ReadOnlyClient
from reorder.transport.credentials import read_connection_file

if TYPE_CHECKING:
    from matplotlib.figure import Figure

    from reorder.dashboard.service import Dashboard
    from reorder.files.checkpoints.catalog import CheckpointRecord

_CHANGEABLE_SETTINGS = ("mode", "max_gather_bytes", "progress_bar", "short_tracebacks")
_logger = logging.getLogger(__name__)
_open_clients: list["Client"] = []
_VIEW_TYPES: dict[int, Any] = {len(kind._fields): kind for kind in (StridedView, ReshapeView, ComponentView)}


@list_passed_arrays.register(Array)
def _describe_array(array: Array) -> list[PassedArray]:
    if (value := array.register.value) is None:
        return []
    steps = (step for view in array.views if type(view) is StridedView for row in view.steps for step in row)
    passed = PassedArray(array.shape, reduce(apply_view, array.views, value.expression), array.register.key)
    if any(step < 0 for step in steps):
        dtype_code = encode_dtype(value.expression.dtype)
        base: Expression = Source(array.register_shape, dtype_code, Payload(b""))
        passed = passed._replace(reversed_view=reduce(apply_view, array.views, base))
    return [passed]


def _create_arrays(register: Register, views: bytes) -> list[Array]:
    """Return the arrays of register that views describes, as in Value.views."""
    base, arrays = Array.from_register(register), []
    for chain in decode_views(views):
        array = base
        for fields in chain:
            view = _VIEW_TYPES[len(fields)](*fields)
            array = array.make_view(view, writeable=not _has_repeated_elements(view))
        arrays.append(array)
    return arrays


def _has_repeated_elements(view: object) -> bool:
    """Return whether view is a broadcast, a sliding window or a diagonal, which are read-only."""
    if type(view) is not StridedView:
        return False
    rows = [row for length, row in zip(view.shape, view.steps, strict=True) if length > 1]
    return any(sum(map(bool, row)) != 1 for row in rows) or any(
        sum(map(bool, column)) > 1 for column in zip(*rows, strict=True)
    )


class Client:
    """The driver of a cluster. New arrays belong to the most recently connected client that is still open."""

    _driver_prefix = "driver"

    def __init__(self, address: str | os.PathLike[str] | None, settings: Settings) -> None:
        self.cluster: LocalCluster | None = None
        """The embedded cluster, if connect was called without an address."""
        self._pid = os.getpid()
        self._settings = settings
        self._session: Session | None = None
        self._checkpointer: Any = None
        self._history = SessionHistory()
        self._deferred_setups: list[Callable[[Session], None]] = []
        self._attach_lock = threading.RLock()
        self._is_closed = self._is_reused = False
        self._owning_blocks: list[bool] = []
        """For each open `with` block, whether leaving it closes the client."""
        with ExitStack() as resources:
            if address is None:
                self.cluster = resources.enter_context(LocalCluster())
                address = self.cluster.address
            self.address = os.path.expanduser(address)
            self._absolute_address = os.path.realpath(self.address)
            self._connection = read_connection_file(Path(self.address))
            self._resources = resources
            if is_unscaled_batch_cluster(self.address):
                resources.enter_context(defer_session(self._get_session))
            else:
                activate_session(self._attach())
            # Imported here because nodes and executors import this module, and do not need xarray.
            importlib.import_module("reorder.xarray.arguments")
            resources.callback(importlib.import_module("reorder.xarray").configure_xarray())
            _open_clients.append(self)
            resources.callback(_open_clients.remove, self)
            self._resources = resources.pop_all()
        atexit.register(self._close_at_exit)

    @property
    def session(self) -> Session:
        """The client of a batch cluster without jobs attaches on first use, so that scale can follow it."""
        return self._session or self._get_session()

    def _get_session(self) -> Session:
        if self._is_closed:
            raise ClusterError("the client is closed")
        if not os.path.exists(self.address):
            raise ClusterError(SHUTDOWN_MESSAGE)
        with self._attach_lock:
            return self._session or self._attach()

    def _attach(self) -> Session:
        scratch_store = open_scratch(self._settings, self._connection)
        if not (is_standby := self._driver_prefix.startswith(STANDBY_DRIVER_PREFIX)):
            wait_for_batch_nodes(self.address, self._connection, node_count=None)
        with ExitStack() as resources:
            backend, session = self._open_session(resources)
            resources.callback(session.close)
            session.scratch.attach_store(
                scratch_store,
                get_scratch_prefix(self._connection),
                partial(fetch_directory_ids, self._connection),
            )
            job_monitor = JobMonitor(self.address, self._connection, session.channel, session.waiter)
            session.waiter.check_cluster = job_monitor.check_jobs
            resources.callback(job_monitor.stop_thread)
            job_monitor.start_thread(session)
            backend.post_call(self._history.attach_to_core, backend.core)
            if self._settings.runahead:
                session.runahead = RunaheadController(session)
            resources.callback(install_cell_cleanup(session))
            if not is_standby:
                directory = VariableDirectory(self.address, self._connection)
                self._variable_names = importlib.import_module("reorder.xarray.variable_names").VariableNames(
                    session, directory, is_recording=self.cluster is None
                )
                resources.callback(self._variable_names.close)
            if self._connection.checkpoint is not None:
                module = importlib.import_module("reorder.xarray.automatic_checkpoints")
                self._checkpointer = module.Checkpointer(
                    session, self._absolute_address, self._connection, is_standby
                )
                resources.callback(self._checkpointer.stop_thread)
            self._resources.enter_context(resources.pop_all())
        with (
            session.lock,
            ExitStack() as setups,
        ):  # Each runs before any launch, also if an earlier one raises.
            resolve_session(self._get_session, session)
            self._session = session
            self._apply_settings(self._settings)
            while self._deferred_setups:
                setups.callback(self._deferred_setups.pop(), session)
        if not is_standby and (orphan_count := len(session.registers.orphans)):
            _logger.warning(
                "An earlier client left %d array%s on this cluster. client.recover_arrays() returns them, "
                "and frees those that you do not keep. For those of a notebook, first call "
                "client.recover_variables(), which returns them by name.",
                orphan_count,
                "" if orphan_count == 1 else "s",
            )
        return session

    def _open_session(self, resources: ExitStack) -> tuple[ThreadBackend, Session]:
        """Wait for as long as the driver is the process that writes a checkpoint in place of a client."""
        is_waiting = False
        while True:
            with ExitStack() as attempt:
                backend = ThreadBackend(self._connection, self._settings, self._driver_prefix)
                attempt.callback(backend.close)
                backend.start_thread()
                try:
                    session = Session(backend, _create_arrays)
                except ClusterError as error:
                    if f"attached driver {STANDBY_DRIVER_PREFIX}-" not in str(error):
                        raise
                else:
                    resources.enter_context(attempt.pop_all())
                    return backend, session
            if not is_waiting:
                is_waiting = True
                _logger.warning("Waiting for the cluster to finish a checkpoint.")
            time.sleep(0.2)

    def _apply_settings(self, settings: Settings) -> None:
        self.session.default_mode = settings.mode
        self.session.max_gather_bytes = settings.max_gather_bytes
        self.session.waiter.observer = ProgressBar(self.session) if settings.progress_bar else None
        configure_tracebacks(settings.short_tracebacks)

    def _reuse(self, settings: Settings) -> Self:
        for name, value in vars(self._settings).items():
            if name not in _CHANGEABLE_SETTINGS and getattr(settings, name) != value:
                old, new = ("...",) * 2 if name.startswith("scratch") else (value, getattr(settings, name))
                raise ValueError(
                    f"this process is already connected to the cluster with {name}={old!r}, which cannot "
                    f"change to {new!r}; pass the same value, or close that client first"
                )
        self._settings = settings
        if self._session is None:
            self._resources.enter_context(defer_session(self._get_session))
        else:
            self._apply_settings(settings)
            activate_session(self._session)
        self._is_reused = True
        return self

    @property
    def mode(self) -> Mode:
        return self.session.mode

    @property
    def max_gather_bytes(self) -> int:
        """The size of the largest array that may be converted to NumPy in this process."""
        return self.session.max_gather_bytes

    @max_gather_bytes.setter
    def max_gather_bytes(self, nbytes: int) -> None:
        self.session.max_gather_bytes = nbytes

    def sync(self, durable: bool = False, *, allow_references: bool = False) -> None:
        """Wait until every launch has committed, and raise the error of the earliest one that failed.

        With durable=True, also write a snapshot of every live array to the disks, which each later commit
        advances. An array that needs its file and does not fit can raise, unless allow_references is set.
        """
        self.session.check_open()
        with self.session.lock:
            self.session.raise_thread_error()
            writes_checkpoint = durable and self._checkpointer and has_job_storage(self.session)
            if durable and not writes_checkpoint:
                check_durable_storage(self.session)
                make_arrays_durable(self.session, allow_references)
            else:
                self.session.sync(allow_references=allow_references)
            update_holds = plan_hold_update(self.session)
        update_holds()
        if writes_checkpoint:
            self._checkpointer.write_live_arrays()

    def register_setup(self, function: Callable[[], object]) -> None:
        """Sync, and call function here and once in each executor, including later ones, before later tasks.

        Use it for state that does not travel with a function. If it raises, it is not registered.
        """
        with self._attach_lock:
            if self._session is None and not self._is_closed and is_unscaled_batch_cluster(self.address):
                self._deferred_setups.append(defer_setup(function, self._resources))
                return
        register_setup(self.session, function, self._resources)

    def cancel(self) -> Fault | None:
        """Squash the oldest unfinished launch and every later one, as if it had failed.

        Return a Fault that names it and offers the arrays as of then, or None if every launch had finished.
        """
        return self.session.cancel()

    def get_stats(self) -> dict[str, Any]:
        """Return counters since the client connected. This is not a sync point."""
        return self.session.get_statistics()

    def get_faults(self) -> list[Fault]:
        """Return the last 1,000 reported errors, oldest first, including any that a library suppressed."""
        return list(self.session.faults)

    def list_arrays(self) -> list[ArrayRecord]:
        """Return a record for each live array, largest first. This is not a sync point."""
        return list_arrays(self.session.registers, self.session.faults)

    @cached_property
    def _dashboard(self) -> "Dashboard":
        # Imported here so that a client that never opens it does not import an HTTP server.
        service = importlib.import_module("reorder.dashboard.service")
        dashboard: Dashboard = service.Dashboard(
            lambda: self._session,
            self._history,
            self._connection,
            Path(self.address),
            self._settings.dashboard_address,
        )
        self._resources.callback(dashboard.close)
        return dashboard

    @property
    def dashboard_link(self) -> str:
        """The URL of the live dashboard, with its token. The first access starts the server."""
        if self._is_closed:
            raise ClusterError("the client is closed")
        return self._dashboard.get_link()

    def write_report(self, path: str | os.PathLike[str]) -> None:
        """Write what the dashboard shows now to one self-contained HTML file. This is not a sync point."""
        self._dashboard.write_report(Path(path).expanduser())

    def plot_timeline(self, last: int = 60) -> "Figure":
        """Sync, and draw the last launches from dispatch to completion to commit or squash."""
        if last < 1:
            raise ValueError(f"last={last!r} must be at least 1")
        if not self.session.is_closed:
            self.session.commit()
        events = self.session.inspect_core(lambda core: list(core.timeline))
        # Imported here because matplotlib is slow to import.
        figure: Figure = importlib.import_module("reorder.notebook.timeline").plot_events(events, last)
        return figure

    def publish(self, name: str, array: Any, *, allow_references: bool = False) -> None:
        """Commit a copy-on-write snapshot, which stays on the cluster after this client closes.

        array is an Array, or a DataArray, Dataset or DataTree of xarray. An opened variable that does not
        fit raises, or with allow_references is published as a reference to its file.
        """
        if not isinstance(name, str):
            raise TypeError(f"name must be a str, not {type(name).__name__}")
        with self._track_publication(name):
            self._publish_value(name, array, allow_references)

    def _track_publication(self, name: str) -> AbstractContextManager[None]:
        self.session.check_open()
        return nullcontext() if self._checkpointer is None else self._checkpointer.track_publication(name)

    def _publish_value(self, name: str, array: Any, allow_references: bool) -> None:
        if isinstance(array, Array):
            with self.session.get_lock():
                array = prepare_publication(array)
                publish_values(self.session, name, [(array.get_expression(), array.tiles)], allow_references)
            return
        pickled, arrays = importlib.import_module("reorder.xarray.publishing").split_object(
            array, self.session
        )
        header = make_literal(np.frombuffer(pickled, np.uint8))
        with self.session.get_lock():
            if len(pickled) > MAX_LITERAL_BYTES:
                self.session.commit()  # If the catalog refuses the header, no earlier launch is rolled back.
            arrays = list(map(prepare_publication, arrays))
            values = [(item.get_expression(), item.tiles) for item in arrays]
            publish_values(
                self.session,
                name,
                [(header, make_single_tile(header.shape)), *values],
                allow_references,
                is_object=True,
            )

    def get_published(self, name: str) -> Any:
        """Return a copy-on-write copy of what was published as name."""
        if self.session and self._checkpointer is not None:
            self._checkpointer.restore_lost_name(name)
        return importlib.import_module("reorder.xarray.publishing").get_published(self.session, name)

    def get_published_names(self) -> list[str]:
        return self.session.get_published_names()

    def unpublish(self, name: str) -> None:
        with self._track_publication(name):
            self.session.unpublish(name)

    def checkpoint(
        self,
        url: str | os.PathLike[str],
        values: dict[str, Any] | None = None,
        *,
        incremental: bool = True,
        storage_options: Mapping[str, Any] | None = None,
    ) -> "CheckpointRecord":
        """Write arrays and xarray objects to url by name, atomically, so that reorder.restore returns them.

        values defaults to all published names. With incremental, only what differs from the latest
        checkpoint at url is written. This is a sync point.
        """
        record: CheckpointRecord = importlib.import_module("reorder.xarray.checkpoints").write_checkpoint(
            self.session, url, values, incremental, storage_options
        )
        if self._checkpointer is not None:
            self._checkpointer.follow_explicit_checkpoint(url, storage_options)
        return record

    def recover_arrays(self) -> dict[str, Array]:
        """Take over the committed arrays of earlier clients, keyed by their creating "filename:lineno".

        They are ordinary arrays from then on: one that you do not keep a reference to is freed. If a restart
        has lost an array that was not durable, the result also has the earlier values of the snapshot.
        """
        with self.session.lock:
            arrays = self.session.recover_arrays()
            self._variable_names.release_orphan_views()
        return arrays

    def recover_operands(self, array: Array) -> list[Array]:
        """Return the stored arrays in the expression of array, such as the old x after `x = x + opened`.

        They can be read even if array cannot, because its file has been removed or changed. An operand that
        is a view, such as `x[::-1]`, is returned as that view, followed by the array that stores its values.
        """
        if not isinstance(array, Array):
            raise TypeError(f"array must be a reorder.Array, not {type(array).__name__}")
        with self.session.begin_launch("recover_operands") as launch:
            return [create_array(launch, *item) for item in list_stored_operands(array.get_expression())]

    def recover_variables(self) -> dict[str, Any]:
        """Take over the arrays and xarray objects of an earlier notebook kernel, keyed by variable name.

        Each has its value at the end of that kernel's last cell. A name whose committed value is another
        one is omitted with a warning. Call recover_arrays afterwards for the remaining arrays.
        """
        self.session.check_open()
        variables: dict[str, Any] = self._variable_names.recover_variables()
        return variables

    def close(self) -> None:
        """Sync and disconnect. Published arrays stay, and after sync(durable=True) all live arrays do.

        On a cluster with checkpoint=url, raise ClusterError if the last published values cannot be written.
        """
        if self._session is not None:
            self._variable_names.record_names()  # The hook does not run after this cell.
        self._close(wait=True, keep_arrays=False)

    def _close(self, wait: bool, keep_arrays: bool) -> None:
        if os.getpid() == self._pid:
            atexit.unregister(self._close_at_exit)
            with self._resources:
                self._is_closed = True
                if self._session is not None:
                    self._close_session(self._session, wait, keep_arrays)

    def _close_session(self, session: Session, wait: bool, keep_arrays: bool) -> None:
        """An error of the program takes precedence over that of the checkpoint."""
        checkpoint_error = None
        if self._checkpointer is not None:
            try:
                self._checkpointer.close() if wait else self._checkpointer.stop_thread()
            except ClusterError as error:
                checkpoint_error = error
        release_holds = plan_hold_release(session, keep_arrays, self.cluster is not None)
        try:
            session.close(wait, keep_arrays and self.cluster is None)
        except Exception as error:
            if checkpoint_error is not None:
                error.add_note(str(checkpoint_error))
            raise
        release_holds()
        if checkpoint_error is not None:
            raise checkpoint_error

    def _close_at_exit(self) -> None:
        if self._session is not None:
            self._session.postpone_drops()
        close_at_exit(self._close_for_exit)

    def _close_for_exit(self, wait: bool, keep_arrays: bool) -> None:
        with ExitStack() as later_steps:
            if (checkpointer := self._checkpointer) is not None and os.getpid() == self._pid:
                if wait and checkpointer.has_pending_names():
                    series, address = checkpointer.series, self._absolute_address
                    later_steps.callback(
                        write_after_exit, address, series.superseded_number, series.unacknowledged_digests
                    )
                checkpointer.stop_thread()
            self._close(wait, keep_arrays)

    def __enter__(self) -> Self:
        self._owning_blocks.append(not self._is_reused)
        self._is_reused = False
        return self

    def __exit__(
        self,
        error_type: type[BaseException] | None,
        error: BaseException | None,
        traceback: TracebackType | None,
    ) -> None:
        is_interrupted = isinstance(error, KeyboardInterrupt)
        if not self._owning_blocks or self._owning_blocks.pop():
            if is_interrupted:  # A kernel is interrupted before it is restarted.
                self._close(wait=False, keep_arrays=is_notebook_kernel())
            else:
                self.close()
        elif not is_interrupted and self._session is not None and not self._session.is_closed:
            self.sync()

    def __repr__(self) -> str:
        if self._session is None:
            state = "closed" if self._is_closed else "unattached"
            return f"<reorder.Client mode={self._settings.mode!r} {state}>"
        state = "closed" if self.session.is_closed else f"nodes={self.get_stats()['node_count']}"
        return f"<reorder.Client mode={self.mode!r} {state}>"

    def _repr_html_(self) -> str | None:
        if self._session is None:
            return None
        return render_session(self.session, self.address, lambda: self.dashboard_link)


@overload
def connect(
    address: str | os.PathLike[str] | None = None,
    mode: Mode = "precise",
    *,
    read_only: Literal[False] = False,
    **options: Any,
) -> Client: ...
@overload
def connect(
    address: str | os.PathLike[str], mode: Mode = "precise", *, read_only: Literal[True], **options: Any
) -> ReadOnlyClient: ...
def connect(
    address: str | os.PathLike[str] | None = None,
    mode: Mode = "precise",
    *,
    read_only: bool = False,
    **options: Any,
) -> Client | ReadOnlyClient:
    """Connect to the cluster whose connection file is at address, or start a local cluster if there is none.

    options are the fields of reorder.driver.settings.Settings. If this process is already connected to that
    cluster, return the same client, with its arrays. With read_only, return a client that only downloads
    published arrays, beside the one that launches.
    """
    settings = Settings(mode, **options)
    if read_only:
        if address is None:
            raise ValueError("read_only=True needs address, the connection file of a running cluster")
        return ReadOnlyClient(address, settings)
    connection = None if address is None else read_connection_file(Path(address).expanduser())
    for client in reversed(_open_clients):
        is_same_cluster = (
            client.cluster is not None if connection is None else client._connection == connection
        )
        is_usable = client._session is None or client._session.is_usable
        if is_same_cluster and client._pid == os.getpid() and is_usable:
            return client._reuse(settings)
    return Client(address, settings)


def get_fault(error: BaseException | None = None) -> Fault:
    """Return the Fault of error or of the error that it was raised from. The default is the latest fault."""
    if error is not None:
        return faults.get_fault(error)
    return get_session().faults.get_latest_fault()


def deferred(*, wait: bool = True) -> DeferredBlock:
    """Do not wait for fallible launches inside the block. Their errors arrive at the next sync point.

    Leaving the block is a sync point. If the body raises, an error of an earlier launch takes precedence.
    With wait=False, leaving it does not wait, and `as` binds a DeferredHandle of its launches. Until they
    have finished, a read of a stored array waits only for the launches that write that array.
    """
    return (
        DeferredBlock(lambda: get_session().leave_deferred_block) if wait else NonblockingBlock(get_session)
    )
