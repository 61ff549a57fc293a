"""Runs a user's function so that its result does not depend on when or where it runs, or says that it does.

See journal/decisions/reproducible-tasks.md.
"""

import decimal
import gc
import inspect
import math
import os
import pickle
import time
from collections.abc import Hashable, Iterator, Sequence
from contextlib import contextmanager, nullcontext, suppress
from contextvars import copy_context
from functools import lru_cache, partial
from types import FrameType
from typing import Any
from weakref import ref

from xxhash import xxh3_64_intdigest

from reorder.errors import SourceChangedError
from reorder.executor.capture import OutputCapture
from reorder.executor.library_state import LibraryState
from reorder.executor.messages import TaskRequest
from reorder.executor.reruns import (
    capture_state,
    check_rerun,
    get_function_record,
    has_pickled_generator,
    reject_kept_generator,
)
from reorder.primitives.execution import BlockRun, FailureHandler, get_user_manifest
from reorder.primitives.phase_timers import import_timer
from reorder.primitives.private_tiles import tile_copies
from reorder.primitives.recomputation import make_refusal
from reorder.primitives.source_io import open_file_cache
from reorder.primitives.stage import Environment, Stage
from reorder.protocol.messages import TaskProperties
from reorder.user_code.cached_files import CachedFiles, read_signature
from reorder.user_code.classification import CodeManifest
from reorder.user_code.client_settings import ClientSettings, decode_settings
from reorder.user_code.file_reads import FileAccesses, FileReadDetector
from reorder.user_code.import_seeds import preserve_global_generators
from reorder.user_code.installed_code import compute_existence_digest
from reorder.user_code.library_settings import LibrarySettings
from reorder.user_code.package_versions import check_package_versions
from reorder.user_code.process_state import ProcessState, override_variables
from reorder.user_code.random_streams import bind_generators, collect_generators
from reorder.user_code.task_scope import get_task_scope, isolate_modules

RERUN_SECONDS = 0.02
RERUN_FRACTION = 0.02
"""A tile runs twice only if it takes less than RERUN_SECONDS, or less than this fraction of its task."""
MAX_COMPARED_KERNEL_BYTES = 1 << 20
MAX_CACHED_KERNEL_BYTES = 1 << 16
_RESUMABLE_FLAGS = inspect.CO_GENERATOR | inspect.CO_COROUTINE | inspect.CO_ASYNC_GENERATOR


def _clear_finished_frames() -> None:
    """A library that keeps an exception, as Numba does, keeps the variables of all its callers too."""
    for item in gc.get_objects():
        if type(item) is FrameType and not item.f_code.co_flags & _RESUMABLE_FLAGS:
            with suppress(RuntimeError):  # The frame is still executing.
                item.clear()
    gc.collect()


_RELEASE_STEPS = (partial(gc.collect, 0), partial(gc.collect, 1), gc.collect, _clear_finished_frames)
"""In order of cost."""


@lru_cache(maxsize=64)
def _load_stateless_function(data: bytes) -> Any:
    """Return one object for all tasks, which cannot change it."""
    with isolate_modules({}):
        return pickle.loads(data)


def _has_object_operand(stage: Stage) -> bool:
    """Arithmetic on Python objects calls their methods, which the classification has not seen."""
    return any(operand.expression.dtype.hasobject for operand in stage.operands)


def _needs_repetition_check(stage: Stage, run: BlockRun) -> bool:
    """Each executor runs one tile twice for each function and its arguments, unless digests verify it."""
    assert stage.kernel is not None
    if (is_rerun_equal := get_function_record(stage.kernel.get_digest()).is_rerun_equal) is not None:
        return not is_rerun_equal
    return not run.has_known_digests


class UserTaskMonitor:
    """There must be only one per process."""

    def __init__(self, capture: OutputCapture, is_confined: bool) -> None:
        self.is_confined = is_confined
        self._capture = capture
        self._library_settings = LibrarySettings()
        self._library_state = LibraryState()
        self._packages = self._library_state.packages
        self._settings = ClientSettings()
        """Of the last user task that is not stateless."""
        self.import_settings = b""
        """The ClientSettings whose variables apply to the imports of the running task's readers."""
        self._file_reads = FileReadDetector(
            self._accept_import, self._library_state.installed_code.record_data_file
        )
        self._process_state = ProcessState(lambda: self._file_reads.pause_depth > 0)
        self._cached_files = CachedFiles()
        self._can_verify = is_confined and self._file_reads.counters.is_available
        self._has_retained_tile = False
        self._start_time = 0.0
        """Of the last user task."""
        self.properties = TaskProperties.NONE
        """Of the last task, also if it raised."""

    @contextmanager
    def _accept_import(self) -> Iterator[None]:
        is_in_function = bool(get_task_scope())
        variables = (self._settings if is_in_function else decode_settings(self.import_settings)).variables
        try:
            with (
                import_timer,
                override_variables({} if is_in_function else variables),
                self._library_settings.accept_changes(),
                self._packages.accept_import(),
                preserve_global_generators(),
            ):
                yield
        finally:
            self._library_state.installed_code.record_imports(variables)

    @contextmanager
    def accept_setup(self) -> Iterator[None]:
        """Surround a setup with this: its changes stay, and the client has shown its output."""
        with (
            self._capture.separate_output(Environment()),
            self._file_reads.pause_watching(),
            self._packages.accept_setup(),
        ):
            yield
            self._library_settings.accept_setup()
            self._library_state.installed_code.record_imports(None)

    @contextmanager
    def ignore_own_changes(self) -> Iterator[None]:
        """Surround a staged write with this. No cache holds its directories, or the files that it replaces.

        Their changes would otherwise replace the executor after each task.
        """
        paths = {} if (accesses := self._file_reads.accesses) is None else accesses.library_paths
        known_paths = set(paths)
        try:
            yield
        finally:
            with self._file_reads.pause_watching():
                for path in paths.keys() - known_paths:
                    if not os.path.isfile(path) or read_signature(path) != paths.get(path):
                        paths.pop(path, None)

    def is_executor_stale(self, request: TaskRequest, stage: Stage, manifest: CodeManifest | None) -> bool:
        """Return whether an earlier task may have left something that would give this one a wrong value.

        Call this for every request. manifest is None for a built-in task.
        """
        self._library_state.record_squashes(request)
        if self._library_state.has_discarded_changes:
            return True
        if manifest is None or stage.kernel is None:
            return False
        self._start_time = time.time()
        return (
            self._has_retained_tile
            or self._library_state.is_stale(request, manifest, stage.kernel.data)
            or (not manifest.is_stateless and self._cached_files.has_changed())
        )

    def compute_dependency_digest(self, request: TaskRequest, stage: Stage) -> bytes:
        """Return what the keys of a task or probe must cover besides its function, settings and operands.

        If that has changed during the task, the result equals no other.
        """
        if (manifest := get_user_manifest(stage)) is None or manifest.is_stateless:
            return b""
        installed_code = self._library_state.installed_code
        code_digest = installed_code.compute_digest(
            request.environment.packages, (request.epoch, request.sequence)
        )
        # A task with effects may create the files itself, and is never adopted by a retry. Without
        # third-party code, every attempt to open a file is seen.
        existence_digest = compute_existence_digest(
            manifest.named_paths if manifest.packages and not request.side_effects else (),
            request.environment.working_directory,
            math.inf if request.is_probe else self._start_time,
        )
        if (
            code_digest is None
            or existence_digest is None
            or (not request.is_probe and installed_code.has_changed(request.environment.packages))
        ):
            return os.urandom(16)
        return code_digest + existence_digest

    def run_function(
        self,
        request: TaskRequest,
        stage: Stage,
        manifest: CodeManifest,
        run: BlockRun,
        on_failure: FailureHandler | None,
    ) -> bool:
        """Like run.run_kernel, but raise SourceChangedError for a read of a file that has changed."""
        assert stage.kernel is not None
        self.properties = TaskProperties.NONE
        if manifest.is_stateless and self.is_confined and not _has_object_operand(stage):
            return self._run_stateless(request.environment, stage, stage.kernel.data, run, on_failure)
        self._library_state.record_task(request, manifest)
        if request.is_predicted and manifest.has_untracked_file_access:
            self.properties |= TaskProperties.READS_FILES
        self._settings = decode_settings(request.environment.settings)
        check_package_versions(self._settings.package_versions)
        open_file_cache.close_file()
        with isolate_modules(manifest.sources):
            self._file_reads.start_watching(manifest.named_paths, manifest.sources, request.side_effects)
            try:
                # NumPy's print options and the precision of decimal are context variables.
                return copy_context().run(
                    self._run_and_classify,
                    request.environment,
                    stage,
                    stage.kernel.data,
                    manifest,
                    run,
                    on_failure,
                )
            finally:
                self._library_settings.restore_settings()
                self._check_file_reads(self._file_reads.stop_watching(), manifest, request.has_returned)

    def _run_stateless(
        self,
        environment: Environment,
        stage: Stage,
        data: bytes,
        run: BlockRun,
        on_failure: FailureHandler | None,
    ) -> bool:
        is_small = len(data) <= MAX_CACHED_KERNEL_BYTES
        kernel = (_load_stateless_function if is_small else _load_stateless_function.__wrapped__)(data)
        context = copy_context()
        if environment.settings:
            context.run(self._library_settings.apply_settings, decode_settings(environment.settings).options)
        self._process_state.take_entropy_use()
        try:
            is_complete = context.run(run.run_kernel, kernel, on_failure)
        finally:
            if has_used_entropy := self._process_state.take_entropy_use():  # A generator's seed was None.
                self.properties |= TaskProperties.IRREPRODUCIBLE
        if has_used_entropy and stage.digested and not on_failure:
            context.run(self._check_drawn_tiles, stage, run, kernel, is_complete)
        return is_complete

    def _run_and_classify(
        self,
        environment: Environment,
        stage: Stage,
        data: bytes,
        manifest: CodeManifest,
        run: BlockRun,
        on_failure: FailureHandler | None,
    ) -> bool:
        decimal.setcontext(decimal.Context())  # The value of its context variable is mutable.
        code_record = get_function_record(manifest.code_digest)
        # The same code can change one argument and not another.
        record = get_function_record(xxh3_64_intdigest(data[:MAX_COMPARED_KERNEL_BYTES]))
        is_suspect = manifest.is_irreproducible or manifest.has_untracked_file_access or not self._can_verify
        kernel, initial_state, checks_state = None, None, False
        try:
            self._process_state.set_variables(self._settings.variables, self._settings.unsent_variables)
            self._library_settings.apply_settings(self._settings.options)
            self._packages.begin_task(
                manifest, data, self._settings.lasting_assignments, self._settings.task_assignments[0]
            )
            kernel, has_generators = self._load_function(data, run, manifest.assignable_modules)
            if manifest.sources and environment.warning_filters:
                self._capture.reload_filters(environment)
            is_suspect |= has_generators
            checks_state = not is_suspect and record.is_stateful is None
            is_sampled = stage.per_tile and stage.outputs and not run.first_tile
            checks_streams = (
                is_sampled and manifest.can_seed_generator and not code_record.has_checked_streams
            )
            if checks_streams or (checks_state and len(data) < MAX_COMPARED_KERNEL_BYTES):
                initial_state = self._capture_state(kernel, manifest)
            checks_repetition = bool(stage.digested) and _needs_repetition_check(stage, run)
            may_draw = bool(
                stage.digested and not run.has_known_digests and (manifest.can_vary or manifest.packages)
            )
            if stage.digested and not (checks_repetition or is_sampled or may_draw):
                run.forbid_rerun()
            start = time.perf_counter()
            is_complete = run.run_kernel(kernel, on_failure)
            self._packages.check_large_values()
            tile_seconds = (time.perf_counter() - start) / run.tile_count
            is_cheap = tile_seconds < RERUN_SECONDS or RERUN_FRACTION * run.tile_count >= 1
            if on_failure or not (is_complete or run.get_current_tile() != run.first_tile):
                return is_complete
            if may_draw and (self._process_state.has_drawn() or self._process_state.has_used_entropy):
                self._check_drawn_tiles(stage, run, kernel, is_complete)
            if not is_complete:
                is_cheap = False
            elif stage.digested:
                if checks_repetition:
                    self._check_repeatable(stage, run, kernel)
            elif is_sampled and is_cheap and not is_suspect:
                check_rerun(code_record, run, kernel, self._capture)
            if is_sampled and self._can_verify:
                self._undo_task()
                has_package_stream = not record.has_checked_streams and (
                    self._packages.has_new_generator
                    or (self._packages.has_changed and self._process_state.has_drawn())
                )
                if has_package_stream or (
                    not code_record.has_checked_streams
                    and self._can_keep_stream(kernel, manifest, initial_state, is_cheap)
                ):
                    self._check_streams(data, run, manifest)
                    record.has_checked_streams = True
                code_record.has_checked_streams = True
            return is_complete
        finally:
            self._undo_task()
            is_suspect |= self._process_state.finish_task()
            is_suspect |= self._packages.has_changed and bool(manifest.assignable_modules)
            if checks_state:
                record.is_stateful = initial_state is not None and initial_state != self._capture_state(
                    kernel, manifest
                )
            if is_suspect or record.is_stateful or code_record.is_rerun_equal is False:
                self.properties |= TaskProperties.IRREPRODUCIBLE

    def _load_function(
        self, data: bytes, run: BlockRun, assignable_modules: Sequence[str] | None
    ) -> tuple[Any, bool]:
        """Return the function, and whether it has generators. assignable_modules is None for a rerun."""
        with collect_generators() as generators:
            function = pickle.loads(data)
            if assignable_modules is not None:
                self._process_state.begin_task(assignable_modules)
            self._packages.assign_for_task(self._settings.task_assignments)
            run.load_object_operands()
        return bind_generators(function, generators, run.get_current_tile), bool(generators)

    def _undo_task(self) -> None:
        with self._file_reads.pause_watching() if self._packages.can_have_changes else nullcontext():
            self._packages.undo_task()

    def _can_keep_stream(
        self, kernel: Any, manifest: CodeManifest, initial_state: object, is_cheap: bool
    ) -> bool:
        if not manifest.can_seed_generator or initial_state is None or manifest.can_keep_generator:
            return manifest.can_keep_generator
        state = self._capture_state(kernel, manifest)
        if state is None or (has_pickled_generator(state) and not has_pickled_generator(initial_state)):
            return True
        if state == initial_state:
            return is_cheap and bool(manifest.sources)
        return is_cheap or self._process_state.has_drawn()

    def _check_streams(self, data: bytes, run: BlockRun, manifest: CodeManifest) -> None:
        def reset_packages() -> None:
            self._undo_task()
            self._packages.reset_packages()

        def load_copy() -> Any:
            reset_packages()
            return self._load_function(data, run, None)[0]

        try:
            reject_kept_generator(run, load_copy, manifest, self._capture)
        finally:
            reset_packages()

    def _check_repeatable(self, stage: Stage, run: BlockRun, kernel: Any) -> None:
        """A change of state proves nothing, since it may be a cache. Digests catch what this misses."""
        assert stage.kernel is not None
        if not check_rerun(get_function_record(stage.kernel.get_digest()), run, kernel, self._capture):
            raise make_refusal(stage, "is irreproducible: it gave two different results for one tile")

    def _check_drawn_tiles(self, stage: Stage, run: BlockRun, kernel: Any, is_complete: bool) -> None:
        """A tile has used a global generator or entropy, but may have seeded it or ignored the numbers."""
        with self._capture.discard_output():
            if not run.has_known_digests and not run.repeats_digests(kernel, is_complete):
                raise make_refusal(
                    stage,
                    "is irreproducible: it drew random numbers, and gave two different results for one tile",
                )

    def _check_file_reads(self, accesses: FileAccesses, manifest: CodeManifest, has_returned: bool) -> None:
        accesses.read_paths |= self._cached_files.find_reachable_paths(manifest)
        if not (accesses.has_read or accesses.read_paths or self._cached_files.can_reach_cache(manifest)):
            return
        self.properties |= TaskProperties.READS_FILES
        for path in accesses.written_paths:
            accesses.library_paths.pop(path, None)
        self._cached_files.add_paths(accesses.library_paths, manifest, accesses.start_time)
        if has_returned and accesses.observed_path:
            raise SourceChangedError(
                f"the function read {accesses.observed_path} after the launching line had returned, when the "
                "file may have changed. Its code names no file operation, so the launch did not wait. Make "
                "this launch outside deferred mode"
            ) from None

    def check_tiles_released(self, blocks: Sequence[ref[Any]]) -> None:
        """No later function may see a tile of this task, or a view of blocks, whose memory is reused."""
        for release_references in _RELEASE_STEPS:
            if not (tile_copies or any(block() is not None for block in blocks)):
                return
            release_references()
        if tile_copies or any(block() is not None for block in blocks):
            self._has_retained_tile = True
            self.properties |= TaskProperties.IRREPRODUCIBLE

    def _capture_state(self, kernel: Any, manifest: CodeManifest) -> Hashable | None:
        with self._file_reads.pause_watching():
            return capture_state(kernel, manifest)
