"""The path of a launch through the user's thread: from its `with` block until its call returns."""

import os
import secrets
from _thread import RLock
from abc import abstractmethod
from collections.abc import Callable, Hashable, Sequence
from contextlib import AbstractContextManager
from functools import partial
from typing import Any
from weakref import ref

from reorder.driver.backend import Backend
from reorder.driver.call_site import (
    CallerState,
    capture_caller_state,
    escape_surrogates,
    find_program_line,
    find_user_call,
    get_module_name,
    is_program_module,
)
from reorder.driver.channel import WAIT_SLICE_SECONDS as WAIT_SLICE_SECONDS
from reorder.driver.channel import Channel
from reorder.driver.core.requests import SyncLevel
from reorder.driver.entry import Entry
from reorder.driver.frontend.admission import Admission
from reorder.driver.frontend.arguments import capture_arguments
from reorder.driver.frontend.batch import LogRecord, build_entry, count_bytes_per_copy, make_log_record
from reorder.driver.frontend.block_policy import BlockPolicy, FunctionCost
from reorder.driver.frontend.deferred import add_sync_function, is_in_deferred_block
from reorder.driver.frontend.faults import FaultHistory
from reorder.driver.frontend.forwarding import Forwarder
from reorder.driver.frontend.interrupts import add_tile_note
from reorder.driver.frontend.passes import PassPlanner, count_shared_bytes, memoize_shared_reads
from reorder.driver.frontend.registers import RegisterFile
from reorder.driver.frontend.result_cache import ResultCache, copy_launch
from reorder.driver.frontend.submission import LaunchQueue, Runahead
from reorder.driver.frontend.waiting import Waiter
from reorder.driver.launch import Launch, LaunchProperties, Origin, Register
from reorder.driver.netcdf_finalizers import collect_promoted_files
from reorder.driver.settings import Mode
from reorder.errors import ClusterError
from reorder.primitives.planning import ClusterShape
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Version

SERIAL_BITS = 32
"""The bits of a serial above these identify the client."""
BUFFER_FRACTION = 0.6
"""Of the free storage. The rest is for the transfer buffers of the shuffle, and for blocks of uneven size."""
_ARITHMETIC_CHANNEL = "builtins:RuntimeWarning"
_SAFE_PROPERTIES = LaunchProperties()


class FrontEnd:
    """lock defines program order. A launch holds it from the start of its `with` block until it returns."""

    def __init__(self, backend: Backend, history: FaultHistory, lock: RLock) -> None:
        self.backend = backend
        self.core = backend.core
        self.channel = Channel(backend)
        self.settings = self.channel.settings
        self.default_mode = self.settings.mode
        self.faults = history
        self.lock = lock
        self._pid = os.getpid()
        self._launch_reference: Callable[[], object] = lambda: None
        self._wait_until_attached()
        self._serial = secrets.randbits(62 - SERIAL_BITS) << SERIAL_BITS
        self._temporary_serial = self._serial + (1 << SERIAL_BITS)
        inherited = self.channel.get_committed_values()
        self._inherited_versions = {version for value in inherited.values() for version in value.versions}
        client_ids = dict.fromkeys(
            map(_get_client_id, inherited)
        )  # The catalog keeps keys in order of creation.
        self._client_ranks = {client_id: rank for rank, client_id in enumerate(client_ids)}
        self.use_queue(LaunchQueue(backend, self.channel, lock, RegisterFile(self, inherited)))
        backend.post_timer(0, self.queue.poll_changes)

    def _wait_until_attached(self) -> None:
        channel, timeout = self.channel, self.settings.recovery_timeout
        start_time, link = self.backend.get_time(), self.backend.core.link
        while not self.backend.wait_until(
            lambda: channel.is_attached or channel.fatal_error is not None, WAIT_SLICE_SECONDS
        ):
            if self.backend.get_time() > max(start_time, link.last_progress_time) + timeout:
                raise ClusterError(
                    f"could not attach within recovery_timeout={timeout} s: no coordinator majority "
                    "answered, the cluster has no nodes, or it runs another release of reorder; "
                    "see `reorder status`"
                )
        channel.check_running()

    def use_queue(self, queue: LaunchQueue) -> None:
        self.queue = queue
        self.registers = queue.registers
        self.waiter = Waiter(queue, self.faults)
        self.admission = Admission(queue, self.waiter, self.faults)
        self.forwarder = Forwarder(self)
        self.result_cache = ResultCache(self)
        self._block_policy = BlockPolicy(queue.stop_runahead)

    @property
    def cluster_shape(self) -> ClusterShape:
        return self.channel.limits.cluster_shape

    @property
    def mode(self) -> Mode:
        return "deferred" if is_in_deferred_block() else self.default_mode

    @property
    def launch_count(self) -> int:
        return self.queue.launch_count

    @property
    def is_closed(self) -> bool:
        return self.queue.is_closed

    @property
    def is_usable(self) -> bool:
        return not self.queue.is_closed and self.channel.fatal_error is None

    @property
    def runahead(self) -> Runahead | None:
        return self.queue.runahead

    @runahead.setter
    def runahead(self, runahead: Runahead | None) -> None:
        self.queue.runahead = runahead

    @property
    def is_predicting(self) -> bool:
        return self.queue.is_predicting

    @is_predicting.setter
    def is_predicting(self, is_predicting: bool) -> None:
        self.queue.is_predicting = is_predicting

    def flush_batch(self) -> None:
        self.queue.flush_batch()

    def wait_until(self, predicate: Callable[[], bool]) -> None:
        self.waiter.wait_until(predicate)

    @abstractmethod
    def leave_deferred_block(self) -> None: ...

    @abstractmethod
    def export_result(self, launch: Launch) -> AbstractContextManager[bool]: ...

    def allocate_serial(self) -> VersionSerial:
        self._serial += 1
        return VersionSerial(self._serial)

    def allocate_temporary_serial(self) -> VersionSerial:
        """A predicted launch has no passes, so their versions must not shift the serials of later ones."""
        self._temporary_serial -= 1
        return VersionSerial(self._temporary_serial)

    def track_view(self, register: Register, parent: Any, view: Any) -> None:
        self.queue.views.track_view(register, parent, view)

    def get_client_rank(self, register: Register) -> int:
        """Return a number that orders the clients by time, for the one that created register."""
        return self._client_ranks.get(_get_client_id(register.key), len(self._client_ranks))

    def get_function_cost(self, key: Hashable) -> FunctionCost:
        return self._block_policy.get_cost(key, self.queue.is_predicting)

    def get_free_bytes(self) -> int:
        return self.admission.get_free_bytes()

    def get_buffer_bytes(self, result_bytes: int = 0) -> int:
        """Return how large the temporaries of a launch may be, beside results of result_bytes."""
        replica_count = self.channel.limits.replica_count  # A temporary has no backup.
        return int(BUFFER_FRACTION * replica_count * (self.get_free_bytes() - result_bytes))

    def check_open(self) -> None:
        if self.queue.is_closed:
            raise ClusterError("the client is closed")
        self._check_process()

    def get_lock(self) -> RLock:
        """Return lock, or raise in a fork, where the thread that holds it may not exist."""
        self._check_process()
        return self.lock

    def _check_process(self) -> None:
        if os.getpid() != self._pid and not self.queue.is_predicting:
            raise ClusterError(
                f"the client belongs to process {self._pid}, and cannot be used in a fork of it"
            )

    def check_versions(self, versions: Sequence[Version]) -> None:
        """Refuse versions of another client, whose ids could name other data here."""
        for version in versions:
            if (
                version.serial >> SERIAL_BITS != self._serial >> SERIAL_BITS
                and version not in self._inherited_versions
            ):
                raise ValueError("an input array belongs to another client")

    def begin_launch(
        self,
        operation: str,
        *,
        fallible: bool = False,
        side_effects: bool = False,
        is_staging: bool = False,
        wait: bool = False,
    ) -> Launch:
        """Return a context manager that describes one launch. The flags set its LaunchProperties."""
        if not (fallible or side_effects or is_staging or wait):
            return Launch(self, operation, _SAFE_PROPERTIES)
        properties = LaunchProperties(
            is_fallible=True, has_side_effects=side_effects, stages_files=is_staging, is_synchronous=wait
        )
        return Launch(self, escape_surrogates(str(operation)), properties)

    def begin_operation(self, operation: str) -> None:
        """Called after check_open and with the lock held, at the start of each launch and sync point."""
        if self.queue.is_closed:
            self.check_open()
        if self._launch_reference() is not None:
            raise RuntimeError(f"operation={operation!r} began inside another launch")
        collect_promoted_files()
        self.queue.prepare_operation()
        self.raise_thread_error(includes_discarded=False)
        self.waiter.delivery.raise_suppressed_error()

    def raise_thread_error(self, includes_discarded: bool = True) -> None:
        """Raise a ClusterError that has undone a write of this thread, but reached another. Hold the lock."""
        queue = self.queue
        if queue.is_predicting:
            return
        if error := queue.thread_rollbacks.take_error(self.faults, includes_discarded):
            try:
                self.waiter.delivery.track_error(error)
                raise error
            finally:
                del error  # It would form a reference cycle with this frame.

    def make_origin(self, operation: str) -> tuple[Origin, str]:
        """Begin an operation. Return the origin of the next launch, and the module of the user's line."""
        queue = self.queue
        if self.channel.released_outputs and not queue.is_predicting:
            queue.output_release.release_outputs()
        self.begin_operation(operation)
        frame = find_user_call(skipped_count=2)[0]
        module_name = get_module_name(frame)
        line = None if is_program_module(module_name) else find_program_line(frame)
        return Origin(
            queue.launch_count + 1, operation, frame.f_code.co_filename, frame.f_lineno, line
        ), module_name

    def enter_launch(self, operation: str, exit_reference: ref[Any]) -> tuple[Origin, str]:
        self.check_open()
        with self.lock:
            location = self.make_origin(operation)
            # No signal handler can run between the assignment and the acquisition that its callback undoes.
            self._launch_reference = ref(exit_reference(), partial(self.lock.__exit__, None, None))
            self.lock.acquire()
            return location

    def exit_launch(self, launch: Launch, error_type: type[BaseException] | None, *details: Any) -> None:
        if error_type is not None:
            return
        add_sync_function(self.leave_deferred_block)
        for register, value in launch.writes:
            if register.session is not self:
                raise ValueError("the array belongs to another client")
            self.check_versions(value.versions)
        caller = (
            capture_caller_state(launch.module_name, launch.origin.lineno, self) if launch.stages else None
        )
        record = make_log_record(launch, caller)
        for stage in record.stages:
            self.check_versions(stage.inputs)
        if caller is not None and record.properties.is_fallible:
            if self.forwarder.submit_launch(launch, record, caller, self._is_deferred(record)):
                return
            is_producer = launch.cached_rechunk or any(stage.digested for stage in launch.stages)
            if (record.properties.reads_sources or is_producer) and self.add_passes(launch, caller):
                record = make_log_record(launch, caller)
            if launch.checks_node_storage:
                self.admission.check_node_storage(launch)
            self.admission.admit_work(launch)
        self.admission.admit_launch(launch.origin, record, launch.refusal_reason, launch.is_selection)
        if caller is not None and record.properties.is_fallible:
            self._run_fallible_launch(launch, record, caller)
        else:
            self.queue.add_safe_launch(launch.origin, launch.writes, record)

    @memoize_shared_reads()
    def add_passes(self, launch: Launch, caller: CallerState) -> bool:
        """Buffer the reads that the tasks of launch would repeat, and set its cache_plan.

        Return whether its stages have changed.
        """
        shared_bytes = count_shared_bytes(launch.stages)
        may_use_cache = self.result_cache.is_relevant(launch, shared_bytes)
        if not (shared_bytes or may_use_cache):
            return False
        result_bytes = count_bytes_per_copy(
            launch.stages, [value for _, value in launch.writes], self.channel.limits.replica_count
        )
        if not self.forwarder.awaits_consumer:
            # What earlier launches and dropped arrays still hold would make the passes smaller.
            if may_use_cache:
                self.result_cache.wait_for_free_storage()
            if shared_bytes > max(0, self.get_buffer_bytes(result_bytes)):
                self.waiter.wait_for_level(SyncLevel.OBSERVABLE)
        buffer_bytes = self.get_buffer_bytes(result_bytes)
        unplanned, writes = copy_launch(launch), launch.writes
        planner = PassPlanner(launch, buffer_bytes, self.allocate_temporary_serial)
        planner.rewrite_launch()
        if may_use_cache and (launch.writes is writes or planner.divide_last_stage(unplanned)):
            launch.cache_plan = self.result_cache.plan_launch(
                unplanned, caller, buffer_bytes, planner.stage_indices, result_bytes
            )
        return bool(shared_bytes)

    def _is_deferred(self, record: LogRecord) -> bool:
        return self.mode == "deferred" and not record.properties.is_synchronous

    def create_entry(self, launch: Launch, record: LogRecord) -> Entry:
        """Return the entry of a fallible launch."""
        self.queue.last_fallible_index = launch.origin.launch_index
        entry = build_entry([record])
        entry.cache_plan, entry.can_reuse = launch.cache_plan, launch.can_reuse
        entry.side_effects = record.properties.has_side_effects
        entry.stages_files = record.properties.stages_files
        entry.is_deferred = self._is_deferred(record)
        if launch.cost is not None:
            launch.cost.offer_sample(entry)
        if launch.reports_arguments and not self.queue.is_predicting:
            entry.context = capture_arguments(find_user_call()[1])
        return entry

    def _run_fallible_launch(self, launch: Launch, record: LogRecord, caller: CallerState) -> None:
        queue = self.queue
        queue.yield_to_backend()
        queue.flush_batch(wakes=False)
        entry = self.create_entry(launch, record)
        if entry.is_deferred or queue.is_predicting:
            queue.submit_returned_launch(launch, entry)
            return
        if queue.submit_fused_launch(launch, entry):
            return
        try:
            queue.submit_unconfirmed_entry(entry)
            self.waiter.wait_for_completion(entry)
            if caller.has_error_handler and not queue.is_predicting:
                _call_error_handler(entry, caller)
            may_have_outputs = bool(entry.outputs) or entry.is_replay
            queue.last_fused_entry = entry if entry.successors else None
            queue.confirm_launch(launch, entry)
        except BaseException as error:
            sequence = entry.sequence
            if queue.withdraw_entry():
                queue.stop_runahead("interrupt")
                if isinstance(error, KeyboardInterrupt):
                    self.channel.cancel_refill()
                    add_tile_note(error, queue, entry, sequence)
                if entry.runs_alone:
                    self.channel.wait_for_stale_effects()
            raise
        if queue.is_predicting:
            return
        try:
            # A writer waits for the commit itself, before it publishes the staged files.
            if entry.needs_prompt_commit and not entry.stages_files:
                self.waiter.wait_for_level(SyncLevel.LAUNCHES_COMMITTED)
            elif may_have_outputs:
                self.waiter.wait_for_level(SyncLevel.OBSERVABLE)
        finally:
            entry.has_returned = True


def _get_client_id(register_key: str) -> int | None:
    serial = register_key.removeprefix("array/")
    return int(serial) >> SERIAL_BITS if serial.isdecimal() else None


def _call_error_handler(entry: Entry, caller: CallerState) -> None:
    """Pass the floating-point conditions of a complete entry to the handler, instead of showing them."""
    outputs = sorted(entry.outputs, key=lambda output: output.key)
    warnings = [item for item in outputs if item.channel.partition("@")[0] == _ARITHMETIC_CHANNEL]
    handled_texts = caller.call_error_handler(item.text for item in warnings)
    handled = {item for item in warnings if item.text in handled_texts}
    entry.outputs = [item for item in outputs if item not in handled]
