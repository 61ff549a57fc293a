"""Runs a user's function so that its result does not depend on when or where it runs, or says that it does.

See journal/reproducible-tasks.md.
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
from reorder.executor.kept_generators import has_generator, reject_kept_generator
from reorder.executor.library_state import LibraryState
from reorder.executor.messages import TaskRequest
from reorder.primitives.digests import compute_digest
from reorder.primitives.execution import BlockRun, FailureHandler, get_user_manifest
from reorder.primitives.recomputation import make_refusal
from reorder.primitives.source_io import open_file_cache
from reorder.primitives.stage import Stage
from reorder.protocol.messages import TaskProperties
from reorder.user_code.cached_files import CachedFiles
from reorder.user_code.classification import CodeManifest
from reorder.user_code.client_settings import ClientSettings, decode_settings
from reorder.user_code.code_loading import isolate_modules
from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.file_reads import FileAccesses, FileReadDetector
from reorder.user_code.function_keys import make_function_key
from reorder.user_code.import_seeds import preserve_global_generators
from reorder.user_code.installed_code import compute_existence_digest
from reorder.user_code.library_settings import LibrarySettings
from reorder.user_code.process_state import ProcessState
from reorder.user_code.random_streams import bind_generators, collect_generators

RERUN_SECONDS = 0.02
RERUN_FRACTION = 0.02
"""A tile runs twice only if it takes less than RERUN_SECONDS, or less than this fraction of its task."""
MAX_COMPARED_KERNEL_BYTES = 1 << 20
MAX_CACHED_KERNEL_BYTES = 1 << 16
MAX_KNOWN_FUNCTIONS = 4096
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
        self._file_reads = FileReadDetector(
            self._accept_import, self._library_state.installed_code.record_data_file
        )
        self._process_state = ProcessState(lambda: self._file_reads.pause_depth > 0)
        self._cached_files = CachedFiles()
        self._can_verify = is_confined and self._file_reads.counters.is_available
        self._is_stateful: dict[int, bool] = {}
        """By the hash of the pickle, since the same code can change one argument and not another."""
        self._is_random: dict[int, bool] = {}
        """By code digest, for the functions that have been checked."""
        self._is_repeatable: dict[bytes, bool] = {}
        """By digest of the kernel: whether a tile of a stage that keeps only digests was equal twice."""
        self._stream_checked_digests: set[int] = set()
        self._checked_package_streams: set[int] = set()
        self._is_undone = True
        self._has_retained_tile = False
        self._start_time = 0.0
        """Of the last user task."""
        self.properties = TaskProperties.NONE
        """Of the last task, also if it raised."""

    @contextmanager
    def _accept_import(self) -> Iterator[None]:
        try:
            with (
                self._library_settings.accept_changes(),
                self._packages.accept_import(),
                preserve_global_generators(),
            ):
                yield
        finally:
            self._library_state.installed_code.record_imports(self._settings)

    def is_executor_stale(self, request: TaskRequest, stage: Stage, manifest: CodeManifest | None) -> bool:
        """Return whether an earlier task may have left something that would give this one a wrong value.

        Call this for every request. manifest is None for a built-in task.
        """
        self._library_state.record_squashes(request)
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
            or (not request.is_probe and installed_code.has_changed())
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
            is_small = len(stage.kernel.data) <= MAX_CACHED_KERNEL_BYTES
            load = _load_stateless_function if is_small else _load_stateless_function.__wrapped__
            return run.run_kernel(load(stage.kernel.data), on_failure)
        self._library_state.record_task(request, manifest)
        self._settings = decode_settings(request.environment.settings)
        open_file_cache.close_file()
        with isolate_modules(manifest.sources):
            self._file_reads.start_watching(manifest.named_paths, manifest.sources, request.side_effects)
            return_time = request.return_time
            try:
                # NumPy's print options and the precision of decimal are context variables.
                is_complete = copy_context().run(
                    self._run_and_classify, stage, stage.kernel.data, manifest, run, on_failure
                )
                if not is_complete and run.get_current_tile() == run.first_tile:
                    return_time = 0.0  # No tile has run, so a file that the function names was not read.
                return is_complete
            finally:
                self._library_settings.restore_settings()
                self._check_file_reads(self._file_reads.stop_watching(), manifest, return_time)

    def _run_and_classify(
        self,
        stage: Stage,
        data: bytes,
        manifest: CodeManifest,
        run: BlockRun,
        on_failure: FailureHandler | None,
    ) -> bool:
        digest, data_hash = manifest.code_digest, xxh3_64_intdigest(data[:MAX_COMPARED_KERNEL_BYTES])
        decimal.setcontext(decimal.Context())  # The value of its context variable is mutable.
        if len(self._is_stateful) > MAX_KNOWN_FUNCTIONS:
            self._is_stateful.clear()
            self._is_random.clear()
            self._stream_checked_digests.clear()
            self._is_repeatable.clear()
            self._checked_package_streams.clear()
        is_suspect = manifest.is_irreproducible or not self._can_verify
        checks_state = not is_suspect and data_hash not in self._is_stateful
        kernel = initial_state = None
        settings = self._settings
        try:
            self._process_state.set_variables(settings.variables)
            self._library_settings.apply_settings(settings.options)
            self._packages.begin_task(manifest, data, settings.lasting_assignments)
            self._is_undone = False
            with collect_generators() as generators:
                function = pickle.loads(data)
                self._process_state.begin_task(manifest.assignable_modules)
                self._packages.assign_for_task(settings.task_assignments)
            kernel = bind_generators(function, generators, run.get_current_tile)
            is_suspect |= bool(generators)
            checks_state &= not is_suspect
            if checks_state and len(data) < MAX_COMPARED_KERNEL_BYTES:
                initial_state = self._capture_state(kernel, manifest)
            start = time.perf_counter()
            is_complete = run.run_kernel(kernel, on_failure)
            tile_seconds = (time.perf_counter() - start) / run.tile_count
            is_cheap = tile_seconds < RERUN_SECONDS or RERUN_FRACTION * run.tile_count >= 1
            is_sampled = (
                is_complete and stage.per_tile and stage.outputs and not (on_failure or run.first_tile)
            )
            if stage.digested:
                if is_complete and not on_failure:
                    self._check_repeatable(stage, run, kernel)
            elif is_sampled and is_cheap and not is_suspect and digest not in self._is_random:
                self._is_random[digest] = not self._is_rerun_equal(run, kernel)
            if is_sampled and self._can_verify:
                self._undo_task()
                has_package_stream = self._packages.has_new_generator or (
                    self._packages.has_changed and self._process_state.has_drawn()
                )
                has_own_stream = digest not in self._stream_checked_digests and (
                    manifest.can_keep_generator
                    or (
                        manifest.can_seed_generator
                        and initial_state is not None
                        and (state := self._capture_state(kernel, manifest)) is not None
                        and (
                            (isinstance(state, bytes) and has_generator(state))
                            or (is_cheap and (manifest.sources or state != initial_state))
                        )
                    )
                )
                if has_own_stream or (has_package_stream and data_hash not in self._checked_package_streams):
                    try:
                        reject_kept_generator(
                            run, partial(self._load_fresh_copy, data, run), manifest, self._capture
                        )
                    finally:
                        self._undo_task()
                        self._packages.reset_packages()
                    self._checked_package_streams.add(data_hash)
                self._stream_checked_digests.add(digest)
            return is_complete
        finally:
            self._undo_task()
            is_suspect |= self._process_state.finish_task()
            is_suspect |= self._packages.has_changed and bool(manifest.assignable_modules)
            if checks_state and kernel is not None:
                self._is_stateful[data_hash] = (
                    initial_state is not None and initial_state != self._capture_state(kernel, manifest)
                )
            if is_suspect or self._is_stateful.get(data_hash) or self._is_random.get(digest):
                self.properties |= TaskProperties.IRREPRODUCIBLE

    def _load_fresh_copy(self, data: bytes, run: BlockRun) -> Any:
        self._undo_task()
        self._packages.reset_packages()
        self._is_undone = False
        with collect_generators() as generators:
            self._packages.assign_for_task(self._settings.task_assignments)
            return bind_generators(pickle.loads(data), generators, run.get_current_tile)

    def _undo_task(self) -> None:
        if not self._is_undone:
            self._is_undone = True
            with self._file_reads.pause_watching() if self._packages.is_watching else nullcontext():
                self._packages.undo_task()

    def _check_repeatable(self, stage: Stage, run: BlockRun, kernel: Any) -> None:
        """A change of state proves nothing, since it may be a cache. Digests catch what this misses."""
        assert stage.kernel is not None
        if (key := stage.kernel.get_digest()) not in self._is_repeatable:
            self._is_repeatable[key] = self._is_rerun_equal(run, kernel)
        if not self._is_repeatable[key]:
            raise make_refusal(stage, "is irreproducible: it gave two different results for one tile")

    def _is_rerun_equal(self, run: BlockRun, kernel: Any) -> bool:
        try:
            with self._capture.discard_output():
                first_results, new_results = run.rerun_first_tile(kernel)
        except Exception:
            return False
        return compute_digest(first_results, 0) == compute_digest(new_results, 0)

    def _check_file_reads(self, accesses: FileAccesses, manifest: CodeManifest, return_time: float) -> None:
        for path in self._cached_files.find_reachable_paths(manifest):
            accesses.read_paths.setdefault(path, False)
        if not (accesses.has_read or accesses.read_paths or self._cached_files.can_reach_cache(manifest)):
            return
        self.properties |= TaskProperties.READS_FILES
        self._cached_files.add_paths(
            accesses.library_paths - accesses.written_paths, manifest, accesses.start_time
        )
        if return_time and (changed_path := accesses.find_changed_path(return_time)):
            raise SourceChangedError(
                f"the function read {changed_path}, which changed after the launching line had returned. "
                "Call sync() before changing a file that a deferred launch reads, and after a launch that "
                "writes it"
            ) from None

    def check_tiles_released(self, blocks: Sequence[ref[Any]]) -> None:
        """The memory of blocks is about to be reused, so no later function may see a view of it."""
        for release_references in _RELEASE_STEPS:
            if not any(block() is not None for block in blocks):
                return
            release_references()
        if any(block() is not None for block in blocks):
            self._has_retained_tile = True
            self.properties |= TaskProperties.IRREPRODUCIBLE

    def _capture_state(self, kernel: Any, manifest: CodeManifest) -> Hashable | None:
        """Return the key of a kernel that holds only constants, and otherwise its pickle."""
        with self._file_reads.pause_watching(), suppress(Exception):
            key = None if manifest.sources else make_function_key(kernel)
            return pickle_with_modules(kernel)[0] if key is None else key
        return None
