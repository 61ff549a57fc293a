"""A client's use of scratch: where new arrays go, and which launches are rewritten to use it."""

import logging
import time
from collections.abc import Callable, Hashable, Iterator
from contextlib import nullcontext, suppress

from reorder.driver.core.requests import SyncLevel
from reorder.driver.frontend.batch import count_bytes_per_copy
from reorder.driver.frontend.cached_exports import plan_cached_export
from reorder.driver.frontend.failed_exports import get_retry_key
from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.frontend.result_cache import copy_launch
from reorder.driver.frontend.scratch_collector import ScratchCollector
from reorder.driver.frontend.scratch_passes import ScratchPlanner, find_repeated_reads
from reorder.driver.launch import Launch
from reorder.errors import ScratchConflictError, ScratchError
from reorder.primitives.block_store import BlockStore
from reorder.primitives.contexts import contextmanager
from reorder.primitives.expressions import Source, get_nbytes, is_rechunk, iterate_nodes
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.scratch_arrays import ScratchArray, iterate_scratch_sources
from reorder.primitives.scratch_layout import ScratchLayout
from reorder.primitives.stage import Stage
from reorder.primitives.tiling import unify_tiles
from reorder.protocol.grid import get_grid_shape

MIN_BUFFER_FRACTION = 0.1
"""Of the buffers that a launch could have by evicting every cached result."""

_logger = logging.getLogger(__name__)


class ScratchSpace:
    """Without a store it only serves the arrays that earlier clients have left in scratch."""

    def __init__(self, session: FrontEnd) -> None:
        self._session = session
        self._store: BlockStore | None = None
        self._prefix = ""
        self._collector: ScratchCollector | None = None
        self._exported_stage: Stage | None = None
        self._planned_stages: list[Stage] | None = None
        self._has_conflict = False
        """The last launch of a function into scratch has raised ScratchConflictError."""

    def attach_store(
        self, store: BlockStore | None, prefix: str, fetch_directory_ids: Callable[[], list[str]]
    ) -> None:
        """New arrays go below prefix in store. Call this before the first launch."""
        channel = self._session.channel
        self._store, self._prefix = store, prefix
        stores = {store.url: store} if store else {}
        values = [*channel.get_committed_values().values(), *channel.snapshot.superseded.values()]
        for source in [leaf for value in values for leaf in iterate_scratch_sources(value.expression)]:
            try:
                old: ScratchArray = source.source.load()
            except Exception as error:  # A read of the array raises this again.
                _logger.warning("An array in scratch cannot be opened: %s: %s", type(error).__name__, error)
                continue
            # A description has no credentials, so it takes those of this client.
            own_store = stores.setdefault(old.store.url, old.store)
            source.source = own_store.pack_payload(
                ScratchArray(own_store, old.prefix, old.layout, old.dtype_code)
            )
        if stores:
            self._collector = ScratchCollector(
                channel, self._session.core, list(stores.values()), prefix, fetch_directory_ids()
            )

    @property
    def is_enabled(self) -> bool:
        return self._store is not None

    @property
    def is_in_use(self) -> bool:
        """Whether any array can be in scratch."""
        return self._collector is not None

    @property
    def is_remote(self) -> bool:
        return self._store is not None and self._store.is_remote

    def create_array(self, layout: ScratchLayout, dtype_code: str) -> tuple[ScratchArray, Source]:
        """Return the writer of a new array, and the expression that reads it."""
        assert self._store is not None and self._collector is not None
        with suppress(OSError):  # The tasks then raise ScratchError, as for any write.
            self._store.create_prefix(self._prefix)  # A purge may have removed it.
        name = self._collector.create_name()
        array = ScratchArray(self._store, f"{self._prefix}/{name}", layout, dtype_code)
        # An intermediate level of a shuffle has no faces, and is read in fragments.
        fragments = map(unify_tiles, zip(layout.objects, layout.ranges, strict=True))
        chunks = layout.ranges if layout.has_faces else tuple(fragments)
        payload = self._store.pack_payload(array)
        return array, Source(get_grid_shape(chunks), dtype_code, payload, chunks, True, name)

    def export_stage(self, launch: Launch) -> bool:
        """Send the outputs of the last stage of launch to scratch. Return False if they cannot go there."""
        stage = launch.stages[-1]
        versions = [output.version for output in stage.outputs]
        if not self.is_enabled or stage.base is not None or stage.is_upload or stage.loop.origin:
            return False
        if not versions or not all(
            item.shape
            and item.dtype.kind != "T"
            and all(size for chunks in item.blocks for size, _ in chunks)
            for item in versions
        ):
            return False
        self._exported_stage = stage
        return True

    def can_cache(self, nbytes: int) -> bool:
        """Return whether one copy of nbytes fits, once earlier launches have freed their storage."""
        session, limits = self._session, self._session.channel.limits
        may_fit = nbytes <= limits.replica_count * limits.capacity_bytes
        if may_fit and not (session.result_cache.can_hold(nbytes) or session.forwarder.awaits_consumer):
            session.result_cache.wait_for_free_storage()
        return session.result_cache.can_hold(nbytes)

    def has_planned(self, launch: Launch) -> bool:
        return launch.stages is self._planned_stages

    @contextmanager
    def plan_launch(self, launch: Launch) -> Iterator[None]:
        """Surround the submission of launch, which is first rewritten if it should use scratch."""
        assert self._collector is not None
        stage, self._exported_stage = self._exported_stage, None
        is_exported = launch.stages[-1] is stage  # No later stage would wait for its objects.
        try:
            retry_key = get_retry_key(launch) if is_exported else None
            if is_exported or self._may_spill(launch):
                self._collector.failed_exports.discard_launches(retry_key)
                self._rewrite_launch(launch, stage if is_exported else None)
            with self._track_retry(launch, retry_key) if retry_key else nullcontext():
                yield
            if is_exported:
                # No reader waits for an object, so this also ends a runahead fork that the launch has made.
                self._session.waiter.wait_for_level(SyncLevel.LAUNCHES_COMMITTED)
        finally:
            self._planned_stages = None
            self._collector.unpin_names()

    @contextmanager
    def _track_retry(self, launch: Launch, retry_key: Hashable) -> Iterator[None]:
        """Surround the run of a function into scratch. If it fails, keep its objects for a retry."""
        assert self._collector is not None
        failed_exports, start_time = self._collector.failed_exports, time.monotonic()
        # The kept results of a function that has had a conflict would prove stale, and cause the next one.
        launch.can_reuse, self._has_conflict = not self._has_conflict, False
        try:
            yield
        except ScratchError as error:
            self._has_conflict = isinstance(error, ScratchConflictError)
            if failed_exports.discard_launches() and not self._has_conflict:
                raise ScratchConflictError("a failed launch's objects may have filled scratch") from error
            raise
        except BaseException:
            failed_exports.add_launch(retry_key, launch.stages, time.monotonic() - start_time)
            raise
        failed_exports.discard_launches()

    def _may_spill(self, launch: Launch) -> bool:
        """The cache and forwarding plan the launches that have a result which fits once."""
        operands = (operand for stage in launch.stages for operand in stage.operands)
        return not (
            any(stage.digested for stage in launch.stages)
            or any(
                is_recomputed(node) or (is_rechunk(node) and self.can_cache(get_nbytes(node)))
                for operand in operands
                for node in iterate_nodes(operand.expression)
            )
            or sum(
                get_nbytes(node)
                for item in launch.stages
                for node in find_repeated_reads(item).nodes.values()
            )
            <= self._session.get_buffer_bytes()
        )

    def _rewrite_launch(self, launch: Launch, exported_stage: Stage | None) -> None:
        session = self._session
        session.forwarder.discard_predictions()
        session.result_cache.wait_for_free_storage()  # This ends a runahead fork.
        if self._collector is not None and self._collector.has_arrays:
            # The launch may need the space of arrays that the program has just dropped.
            session.waiter.wait_for_level(SyncLevel.COMMITTED)
            # A bucket is rarely full, and some services take longer to delete an array than to write one.
            has_failed = bool(session.faults) and session.faults[-1].error_type == ScratchError.__name__
            self._collector.wait_for_collection(is_blocking=has_failed or not self.is_remote)
        stages = [stage for stage in launch.stages if stage is not exported_stage]
        values = [value for _, value in launch.writes]
        result_bytes = count_bytes_per_copy(stages, values, session.channel.limits.replica_count)
        unplanned = copy_launch(launch)
        planned = launch if exported_stage else unplanned
        cached_bytes = session.channel.inspect_core(lambda core: core.cached_versions.count_bytes())
        # The launch adds nothing to the cache, and should not evict it.
        buffer_bytes = max(
            0,
            int(MIN_BUFFER_FRACTION * session.get_buffer_bytes(result_bytes)),
            session.get_buffer_bytes(result_bytes + cached_bytes // session.channel.limits.replica_count),
        )
        planner = ScratchPlanner(
            planned, buffer_bytes, session.allocate_temporary_serial, self, exported_stage
        )
        planner.rewrite_launch()
        if planner.is_scratch_used:
            launch.stages, launch.reported_operands = planned.stages, planned.reported_operands
            launch.writes, self._planned_stages = planned.writes, planned.stages
        if exported_stage:
            launch.properties = launch.properties._replace(is_fallible=True, is_synchronous=True)
            launch.cost = None
            if exported_stage.kernel is not None:  # The objects of a shuffle depend on its input.
                launch.cache_plan = plan_cached_export(session, unplanned, planner)

    @contextmanager
    def pause_deletion(self) -> Iterator[None]:
        """Surround a launch that may write the temporary arrays of a failed launch again."""
        if self._collector is None:
            yield
            return
        with self._collector.pause_deletion():
            yield

    def close(self) -> None:
        if self._collector is not None:
            self._collector.close()
