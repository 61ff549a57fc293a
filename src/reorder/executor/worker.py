"""The executor's loop: map a task's blocks, run it, and report the result."""

import faulthandler
import os
import socket
import sys
import time
import traceback
from collections import Counter
from collections.abc import Callable
from contextlib import nullcontext
from functools import partial
from typing import Any, NoReturn
from weakref import ref

import numpy as np
from msgspec import msgpack
from msgspec.structs import replace
from numpy.typing import NDArray
from threadpoolctl import threadpool_limits

from reorder.confinement.effects import is_confinement_available, prepare_confinement
from reorder.errors import SourceChangedError, UnrepeatableResultError
from reorder.executor.capture import OutputCapture
from reorder.executor.compact_reader import CompactReader, ExpressionReader
from reorder.executor.digests import OutputHasher
from reorder.executor.frames import receive_frames
from reorder.executor.heap import ExecutorHeap
from reorder.executor.inputs import map_inputs
from reorder.executor.messages import (
    FRAME_HEADER,
    MAX_TASK_RESULT_BYTES,
    STACK_SIGNAL,
    TRIM_HEAP_FRAME,
    ExecutorConfig,
    TaskRequest,
    TaskResult,
    TaskStatus,
)
from reorder.executor.recomputation import run_recorded_call
from reorder.executor.relay_client import REMOTE_MARKER, RelayClient, find_remote_stores
from reorder.executor.result_frames import send_result_frame
from reorder.executor.setup_runner import SetupRunner
from reorder.executor.user_tasks import UserTaskMonitor
from reorder.executor.writer_hooks import install_writer_hooks
from reorder.linux import request_kill_on_parent_exit
from reorder.primitives.decoded_cache import decoded_cache, get_cache_capacity
from reorder.primitives.exceptions import (
    MAX_BRIEF_BYTES,
    MAX_INLINE_VALUE_BYTES,
    MAX_VALUE_BYTES,
    encode_exception,
    has_omitted_values,
    unwrap_frozen_error,
)
from reorder.primitives.execution import (
    CURRENT_TILE,
    KEYS_REQUESTED,
    BlockRun,
    PartReader,
    get_user_manifest,
    load_kernel,
    map_progress,
    result_limit,
    sent_results,
)
from reorder.primitives.expressions import Reader
from reorder.primitives.input_keys import compute_input_keys
from reorder.primitives.kernel_results import DtypeMismatchError
from reorder.primitives.network_access import NetworkRequired, network_access
from reorder.primitives.payload import PayloadExpiry
from reorder.primitives.phase_timers import copy_timer, enable_phase_timers, import_timer, read_timer
from reorder.primitives.pins import pin_registry
from reorder.primitives.planning import derive_stage
from reorder.primitives.private_tiles import copy_on_write
from reorder.primitives.recomputation import UNREPEATABLE_ADVICE, RestartRequired, call_runner, make_refusal
from reorder.primitives.sibling_stages import output_separator
from reorder.primitives.source_io import open_file_cache, read_counter
from reorder.primitives.stage import Environment, Stage, make_decoder
from reorder.protocol.grid import Region, get_region_shape
from reorder.protocol.identifiers import Epoch
from reorder.protocol.messages import PhaseTimes, TaskProperties, TaskSummary
from reorder.storage.interface import ArenaUnavailableError, CorruptSegmentError
from reorder.storage.mapper import LocationMapper
from reorder.user_code.classification import CodeManifest
from reorder.user_code.process_state import enter_directory

_STATE_CONFLICT_MESSAGE = (
    "the results of several functions do not fit in the cluster, so one task runs all of them again. One of "
    "them leaves state in its process that could change the result of another, or was launched with other "
    f"setup functions, so {UNREPEATABLE_ADVICE}"
)


def _get_first_environment(request: TaskRequest) -> Environment:
    data = request.import_settings
    return msgpack.decode(data, type=Environment) if data else request.environment


class TaskRunner:
    """Runs TaskRequests against the blocks that a mapper can reach."""

    def __init__(
        self,
        mapper: LocationMapper,
        capture: OutputCapture,
        progress: memoryview,
        monitor: UserTaskMonitor | None = None,
        confine: Callable[[], object] | None = None,
        shared_relay: socket.socket | None = None,
    ) -> None:
        """confine is called before the first task, after its setups. shared_relay is closed before both."""
        self._shared_relay = shared_relay
        self._setups = SetupRunner(monitor.accept_setup if monitor else nullcontext, confine)
        self._mapper = mapper
        self._monitor = monitor
        self._capture = capture
        self._progress = progress
        self._has_unwritten_tiles = False
        self._is_first_task = True
        self._relayed_store_keys: set[str] = set()
        """A new executor would then get the same result."""
        self._pid = os.getpid()
        self._payloads: dict[bytes, bytes] = {}
        self._decode_stage = make_decoder(Stage, self._payloads)
        self._stage_bytes = b""
        self._stage: Stage | None = None
        self._remote_stores: dict[str, bytes] = {}
        """These three are of the latest task. Its stage is decoded once, however many tasks follow."""

    def _load_stage(self, request: TaskRequest) -> Stage:
        if self._stage is None or request.stage != self._stage_bytes:
            self._stage = None  # It may be large.
            self._stage, self._stage_bytes = self._decode_stage(request.stage), request.stage
            # Searching the bytes first spares an ordinary stage the traversal of its expressions.
            may_be_remote = request.payloads or REMOTE_MARKER in request.stage
            self._remote_stores = find_remote_stores(self._stage) if may_be_remote else {}
        if request.tile_ranges is None:
            return self._stage
        return derive_stage(self._stage, request.tile_ranges)[0]

    def run_task(self, request: TaskRequest) -> TaskResult:
        if request.payloads:
            payloads = {digest: data or self._payloads[digest] for digest, data in request.payloads.items()}
            self._payloads.clear()
            self._payloads.update(payloads)
        if self._monitor is not None:
            self._monitor.import_settings = _get_first_environment(request).settings
        try:
            result = self._run_stage(request, self._load_stage(request))
            # A lease ends with its epoch, so the result stands only if every owner is still in that epoch.
            self._mapper.check_epoch(request.epoch)
        except CorruptSegmentError as error:
            result = TaskResult(TaskStatus.CORRUPT_INPUT, 0, error.path.encode(), [])
        except ArenaUnavailableError:
            result = TaskResult(TaskStatus.UNAVAILABLE_INPUT, 0, b"", [])
        self._mapper.finish_task()
        self._is_first_task = False
        return result

    def _run_stage(self, request: TaskRequest, stage: Stage) -> TaskResult:
        monitor = self._monitor
        if monitor is None:
            return self._run_on_blocks(request, stage, None, [])
        manifest = None if request.is_probe else get_user_manifest(stage)
        setups = None if request.is_probe else request.environment.setups
        if self._setups.is_stale(setups, request.epoch) or monitor.is_executor_stale(
            request, stage, manifest
        ):
            return TaskResult(TaskStatus.STALE_EXECUTOR, 0, b"", [])
        if not self._prepare_relay(request, stage, monitor.is_confined or manifest is not None):
            return TaskResult(TaskStatus.STALE_EXECUTOR, 0, b"", [])
        if request.squashed_sequence is not None:  # The squash precedes the functions that this task runs.
            request = replace(request, squashed_sequence=None)
        call_runner.run_call = partial(run_recorded_call, monitor, self._setups, self._capture, request)
        decoded_cache.begin_task((manifest or get_user_manifest(stage)) is None, stage.lazy_operands)
        network_access.can_move_task = monitor.is_confined and manifest is None
        blocks: list[ref[NDArray[Any]]] = []
        read_counter.has_unverified_read = False
        result = self._run_on_blocks(request, stage, manifest, blocks)
        result.read_bytes = read_counter.take_bytes()
        if call_runner.tile_counts:
            result.recomputed_tile_counts, call_runner.tile_counts = call_runner.tile_counts, Counter()
        if read_counter.has_unverified_read:
            if request.is_predicted:
                return TaskResult(TaskStatus.PREMATURE_READ, 0, b"", [])
            result.summary = TaskSummary(
                result.summary.digest, result.summary.properties | TaskProperties.READS_FILES
            )
        if manifest is not None and not manifest.is_stateless:
            monitor.check_tiles_released(blocks)
        if manifest is not None and monitor.properties is not TaskProperties.NONE:
            if request.is_predicted and monitor.properties & TaskProperties.READS_FILES:
                return TaskResult(TaskStatus.PREMATURE_READ, 0, b"", [])
            result.summary = TaskSummary(
                result.summary.digest, result.summary.properties | monitor.properties
            )
        return result

    def _prepare_relay(self, request: TaskRequest, stage: Stage, requires_relay: bool) -> bool:
        """Return False if stage needs a relay to which only a new executor can connect.

        A setup may configure the store's library, so an executor with setups has a relay of its own.
        """
        shared_relay, self._shared_relay = self._shared_relay, None
        with shared_relay or nullcontext():
            stores = self._remote_stores if requires_relay or stage.writes_scratch else {}
            if stores.keys() <= self._relayed_store_keys:
                return True

            def connect_relay(relay: socket.socket | None = None) -> None:
                client = RelayClient(
                    stores, stage.writes_scratch, request.environment.working_directory, relay
                )
                network_access.open_relayed_source, self._relayed_store_keys = client.open_source, set(stores)

            if request.environment.setups or _get_first_environment(request).setups:
                return not requires_relay or self._setups.schedule_call(connect_relay)
            if shared_relay is not None:
                connect_relay(shared_relay)
            return shared_relay is not None

    def _run_on_blocks(
        self,
        request: TaskRequest,
        stage: Stage,
        manifest: CodeManifest | None,
        blocks: list[ref[NDArray[Any]]],
    ) -> TaskResult:
        """Append to blocks a reference to each array over shared memory."""
        output_memories = list(map(self._mapper.map_output, request.outputs))
        parts = map_inputs(self._mapper, request, stage, output_memories, blocks)
        is_compacting = stage.kernel is not None and not stage.per_tile
        reader: Any = (CompactReader if is_compacting else ExpressionReader)(parts, stage, request.block)
        # The blocks of this node stay pinned until the task ends, and a built-in kernel keeps no view.
        if request.side_effects and (manifest is not None or self._mapper.has_peer_inputs):
            reader = self._make_checked_reader(reader, request.epoch)
        if request.is_probe:
            self._setups.run_setups(None, request.epoch)
            result = TaskResult(TaskStatus.SUCCESS, 0, b"", [])
        else:
            outputs = [
                np.ndarray(
                    get_region_shape(output.version.get_block_region(request.block)),
                    output.version.dtype,
                    memory,
                )
                for output, memory in zip(stage.outputs, output_memories, strict=True)
            ]
            pin_registry.begin_task(self._payloads if request.payloads else {})
            result = self._compute_outputs(request, stage, manifest, reader, outputs)
            result.outputs[:0] = pin_registry.finish_task()
        has_valid_tiles = result.status != TaskStatus.EXCEPTION or result.failures
        if has_valid_tiles and (request.is_probe or self._progress[KEYS_REQUESTED]):
            digest = self._monitor.compute_dependency_digest(request, stage) if self._monitor else b""
            result.input_keys = compute_input_keys(stage, request.block, reader, digest)
        return result

    def _compute_outputs(
        self,
        request: TaskRequest,
        stage: Stage,
        manifest: CodeManifest | None,
        reader: Reader,
        outputs: list[NDArray[Any]],
    ) -> TaskResult:
        enter_directory(request.environment.working_directory)
        failures: list[tuple[int, bytes]] = []
        on_failure = partial(self._collect_failure, failures) if request.collects_faults else None
        self._has_unwritten_tiles = False
        sent_results.clear()
        result_limit.progress = self._progress if request.is_splittable else None
        result_limit.remaining_bytes = MAX_TASK_RESULT_BYTES
        hasher = OutputHasher(outputs, request.block)
        self._capture.begin(request.environment)
        try:
            self._run_setups(request, stage, _get_first_environment(request))
            run = BlockRun(stage, request.block, reader, outputs, self._progress, hasher.get_consumer())
            if stage.digested and request.side_effects and not (manifest and manifest.is_stateless):
                raise make_refusal(stage, "has external effects, such as writing a file")
            if manifest is not None and self._monitor is not None:
                # The operands may be recomputed results of launches that precede a setup, or follow none.
                if not self._setups.can_reach(request.environment.setups):
                    raise RestartRequired(request.environment)
                self._run_setups(request, stage, request.environment)
                self._setups.stop_if_unprotected(manifest)
                is_complete = self._monitor.run_function(request, stage, manifest, run, on_failure)
            else:
                is_complete = run.run_kernel(load_kernel(stage, run.get_current_tile), on_failure)
        except RestartRequired as restart:
            self._capture.finish()
            if self._is_first_task and request.import_settings:
                detail = encode_exception(UnrepeatableResultError(_STATE_CONFLICT_MESSAGE), "")
                return TaskResult(TaskStatus.EXCEPTION, self._progress[CURRENT_TILE], detail, [])
            detail = msgpack.encode(restart.args[0]) if self._is_first_task else b""
            return TaskResult(TaskStatus.STALE_EXECUTOR, 0, detail, [])
        except NetworkRequired:
            self._capture.finish()
            return TaskResult(TaskStatus.NETWORK_REQUIRED, 0, b"", [])
        except BaseException as error:
            self._exit_if_forked(error)
            failures.clear()
            full_detail = self._record_failure(failures, error, encodes_large_values=True)
            self._capture.finish()
            if isinstance(error, SourceChangedError):
                pin_registry.finish_task()  # This error names the file, which that of a pin may not.
            if request.is_predicted and isinstance(error, OSError):
                return TaskResult(TaskStatus.PREMATURE_READ, 0, b"", [])
            return TaskResult(TaskStatus.EXCEPTION, *failures[0], [], full_detail=full_detail)
        self._exit_if_forked(None)
        records = self._capture.finish() + sent_results
        sent_results.clear()
        properties = TaskProperties.IRREPRODUCIBLE if self._has_unwritten_tiles else TaskProperties.NONE
        if not is_complete:
            status, tile, detail, digest = TaskStatus.STOPPED, self._progress[CURRENT_TILE], b"", 0
        elif failures:
            status, (tile, detail), digest = TaskStatus.EXCEPTION, failures[0], 0
        else:
            status, tile, detail, digest = TaskStatus.SUCCESS, 0, b"", hasher.compute_digest()
        return TaskResult(status, tile, detail, records, TaskSummary(digest, properties), failures=failures)

    def _run_setups(self, request: TaskRequest, stage: Stage, environment: Environment) -> None:
        if environment.setups:  # A failure of a setup is that of the first tile.
            self._progress[CURRENT_TILE] = stage.loop.get_first_tile(request.block)
        self._setups.run_setups(environment.setups, request.epoch)

    def _exit_if_forked(self, error: BaseException | None) -> None:
        """End a child that the task has forked and that has left the function, as a script's child would."""
        if self._monitor is not None and os.getpid() != self._pid:
            code = error.code if isinstance(error, SystemExit) else error
            os._exit(code if isinstance(code, int) else code is not None)

    def _collect_failure(self, failures: list[tuple[int, bytes]], error: BaseException) -> None:
        """A wrong prediction of the dtype is no failure of the tile, but its block must not be reused."""
        if isinstance(error, DtypeMismatchError):
            self._has_unwritten_tiles = True
        else:
            self._record_failure(failures, error)

    def _record_failure(
        self, failures: list[tuple[int, bytes]], error: BaseException, encodes_large_values: bool = False
    ) -> bytes:
        """Return TaskResult.full_detail."""
        output = self._capture.get_tile_output() if self._monitor is not None else ""
        original = unwrap_frozen_error(error)
        detail = encode_exception(original, output, MAX_BRIEF_BYTES if failures else MAX_INLINE_VALUE_BYTES)
        is_abridged = encodes_large_values and has_omitted_values(detail)
        full_detail = encode_exception(original, output, MAX_VALUE_BYTES) if is_abridged else b""
        failures.append((self._progress[CURRENT_TILE], detail))
        # The frames of the traceback hold tiles, and the exception may be part of a reference cycle.
        traceback.clear_frames(error.__traceback__)
        return full_detail

    def _make_checked_reader(self, reader: PartReader, epoch: Epoch) -> Any:
        """An external effect cannot be discarded afterwards, so its inputs are copied and checked first."""

        def read_checked(version: Any, region: Region) -> NDArray[Any]:
            values = reader(version, region)
            values = values if values.flags.owndata and values.flags.writeable else values.copy()
            self._mapper.check_epoch(epoch)
            return values

        return read_checked


def _refuse_breakpoint(*arguments: object, **keywords: object) -> NoReturn:
    raise RuntimeError(
        "breakpoint() was called in a task, which has no terminal. Catch this error and call "
        "get_fault(error).rerun_task() to run the task, and its breakpoint, in your own process"
    )


def _record_seconds(result: TaskResult, start: float) -> TaskResult:
    seconds = time.perf_counter() - start
    reading, importing, copying = (
        read_timer.take_seconds(),
        import_timer.take_seconds(),
        copy_timer.take_seconds(),
    )
    times = PhaseTimes(reading, importing, max(0.0, seconds - reading - importing - copying), copying)
    result.summary = replace(result.summary, executor_seconds=seconds, times=times)
    return result


def run_executor(config: ExecutorConfig) -> None:
    """Serve tasks until the node closes the connection. Call this in a new child process of the node."""
    request_kill_on_parent_exit()
    decoded_cache.set_capacity(cache_bytes := get_cache_capacity(config.heap_bytes))
    heap = ExecutorHeap(config.heap_bytes - cache_bytes)
    sys.dont_write_bytecode = True
    threadpool_limits(1)
    connection = socket.socket(fileno=config.connection)
    progress = map_progress(config.progress)
    sys.breakpointhook = _refuse_breakpoint
    is_confined = config.is_confined and is_confinement_available()
    capture = OutputCapture(config.output_files, progress)
    faulthandler.enable(config.output_files.stack, all_threads=False)
    faulthandler.register(STACK_SIGNAL, config.output_files.stack, all_threads=False)
    mapper = LocationMapper(config.arenas)
    copy_on_write.map_private = mapper.map_private
    monitor = UserTaskMonitor(capture, is_confined)
    install_writer_hooks(monitor.ignore_own_changes)
    output_separator.separate_output = capture.separate_output
    confine = prepare_confinement() if is_confined else None
    runner = TaskRunner(mapper, capture, progress, monitor, confine, socket.socket(fileno=config.relay))
    decode_request = msgpack.Decoder(TaskRequest).decode
    open_file_cache.is_enabled = True
    enable_phase_timers()
    payload_expiry = PayloadExpiry(time.perf_counter())
    stage_bytes = b""
    for frame in receive_frames(connection, heap):
        if not frame:
            mapper.forget_peers()
        elif frame == TRIM_HEAP_FRAME[FRAME_HEADER.size :]:
            heap.release_free_memory()
        else:
            start = time.perf_counter()
            request = decode_request(frame)
            stage_bytes = request.stage = request.stage or stage_bytes
            heap.begin_task(stage_bytes)
            send_result_frame(connection, _record_seconds(runner.run_task(request), start))
            del request
            heap.finish_task(time.perf_counter() - start)
            payload_expiry.clear_cache_if_due(start)
