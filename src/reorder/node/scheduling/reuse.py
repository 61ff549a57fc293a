"""Keeps the results of slow tasks for a replay or a retry. See docs/internals/reuse.md.

While a result's version lives, the record costs no memory of the store. When its launch fails or its epoch
ends, its blocks get names of CACHE_VERSION_ID, which no reader can request and which a full store discards.

A block that has gone to scratch is loaded from there when a retry adopts it.

A replay, which has the same output serial, may adopt any result of its launch: each is one valid execution
of it. Any other launch may adopt only the reproducible results of a launch that failed or was interrupted.
"""

from collections.abc import Callable, Iterable
from itertools import chain, count
from typing import cast

from msgspec import Struct, msgpack

from reorder.node.scheduling.launch import NodeLaunch, StageCost
from reorder.node.scheduling.results import BlockResult, restore_result
from reorder.node.scheduling.task import (
    BlockTask,
    Task,
)
from reorder.protocol.cluster import View
from reorder.protocol.grid import Region
from reorder.protocol.identifiers import Epoch, VersionId
from reorder.protocol.messages import TaskKey
from reorder.protocol.version import BlockKey
from reorder.storage.interface import CACHE_VERSION_ID, Buffer, Store

RETENTION_SECONDS = 3600.0
MAX_FAILED_LAUNCHES = 3
MAX_KEPT_OUTPUT_BYTES = 16 << 20
"""Per block: text and results of reorder.map, which are on the heap of the node and not in its store."""


def can_reuse_task(task: Task) -> bool:
    """A built-in writer runs again, because its files are not part of its result."""
    stage = task.stage
    is_writer = stage.writes_scratch or (task.launch.command.side_effects and not stage.per_tile)
    return bool(stage.outputs) and not is_writer


class KeptResult(Struct, eq=False):
    result: BlockResult
    block: tuple[int, Region]
    """Its index and its tile ranges."""
    shard: int
    signature: bytes
    serial: int
    launch: tuple[int, int]
    """(epoch, sequence)."""
    cost: StageCost | None
    is_reproducible: bool
    keys: list[BlockKey]
    exports: bytes = b""
    """See NodeLaunch.get_exports."""
    is_exported: bool = False
    """Its blocks are in scratch. keys names the first ones, which have been loaded."""
    has_launch_failed: bool = False
    expiry_time: float | None = None


def _describe_result(task: BlockTask, result: BlockResult) -> KeptResult:
    launch = task.launch
    return KeptResult(
        result,
        (task.block, task.stage.loop.get_tile_ranges(task.block)),
        task.shard,
        launch.get_signature(task.key[1]),
        task.stage.outputs[0].version.serial,
        (launch.context.epoch, launch.sequence),
        launch.costs.get(task.key[1]),
        not (result.properties or launch.command.side_effects),
        task.get_output_keys(),
        launch.get_exports(task.key[1]),
    )


encode_cached_result = msgpack.Encoder(enc_hook=BlockResult.get_state).encode
decode_cached_result = msgpack.Decoder(KeptResult, dec_hook=lambda _, state: restore_result(state)).decode


class KeptResults:
    def __init__(self, store: Store) -> None:
        self._store = store
        self._live: dict[int, list[KeptResult]] = {}
        """By the id of the first output version."""
        self._retained: dict[tuple[int, Region], list[KeptResult]] = {}
        self._retained_by_version: dict[int, list[KeptResult]] = {}
        """Those of _retained whose version a restricted replay may keep, until its Free."""
        self._indices = count()
        self._driver: str | None = None
        self._next_scan_time = 0.0
        store.discard_version(CACHE_VERSION_ID)

    def add_result(self, task: BlockTask, result: BlockResult, buffers: list[Buffer] | None = None) -> None:
        """Record the result of a completed task, or that of a cancelled one together with its buffers."""
        launch = task.launch
        if not can_reuse_task(task) or not result.is_reusable.any():
            return
        if result.count_output_bytes() > MAX_KEPT_OUTPUT_BYTES:
            return
        cached = _describe_result(task, result)
        has_failed = launch.command.runs_to_end or (launch.limit or (0,))[0] == launch.sequence
        if buffers is None:
            if has_failed:
                self._retain_for_retry([cached])
            else:
                self._live.setdefault(cached.keys[0][0], []).append(cached)
        elif (has_failed and cached.is_reproducible) or not launch.context.is_current:
            cached.has_launch_failed = has_failed and cached.is_reproducible
            self.insert_result(cached, buffers)

    def insert_result(self, cached: KeptResult, buffers: list[Buffer]) -> None:
        """Retain a result whose blocks have no names."""
        cached.keys, cached.expiry_time = [self._allocate_key() for _ in buffers], None
        for key, buffer in zip(cached.keys, buffers, strict=True):
            self._store.insert(key, buffer)
        self._retained.setdefault(cached.block, []).append(cached)

    def take_result(self, shards: set[int]) -> tuple[KeptResult, list[Buffer]] | None:
        """Remove a retained result of shards, and return it with its pinned blocks."""
        for cached in chain.from_iterable(self._retained.values()):
            if cached.shard in shards and self.has_blocks(cached):
                buffers = [cast(Buffer, self._store.acquire(key)) for key in cached.keys]
                self.discard_result(cached)
                return cached, buffers
        return None

    def find_result(self, task: BlockTask) -> KeptResult | None:
        """Return the result that task may adopt, as far as their input keys are equal."""
        if not self._retained or not can_reuse_task(task) or not task.launch.command.can_reuse:
            return None
        serial = task.stage.outputs[0].version.serial
        candidates = [
            cached
            for cached in self._retained.get((task.block, task.stage.loop.get_tile_ranges(task.block)), ())
            if (
                cached.serial == serial or (cached.has_launch_failed and not task.launch.command.side_effects)
            )
            and cached.signature == task.launch.get_signature(task.key[1])
            and (cached.is_exported or self.has_blocks(cached))
        ]
        return max(reversed(candidates), key=lambda cached: cached.serial == serial, default=None)

    def has_blocks(self, cached: KeptResult) -> bool:
        return not cached.is_exported and all(key in self._store for key in cached.keys)

    def add_loaded_block(self, cached: KeptResult, buffer: Buffer, output_count: int) -> None:
        """Give an exported result its next block, unless it has been discarded meanwhile."""
        if cached in self._retained.get(cached.block, ()):
            cached.keys.append(self._allocate_key())
            self._store.insert(cached.keys[-1], buffer)
            cached.is_exported = len(cached.keys) < output_count

    def discard_result(self, cached: KeptResult) -> None:
        if cached in (results := self._retained.get(cached.block, [])):
            results.remove(cached)
            if not results:
                del self._retained[cached.block]
            for key in cached.keys:
                self._store.discard(key)

    def discard_stale_results(self, launch: NodeLaunch) -> None:
        signatures = {launch.get_signature(index) for index in range(len(launch.descriptor.stages))}
        self._discard_results(lambda cached: cached.signature in signatures)

    def forget_versions(self, version_ids: Iterable[VersionId]) -> None:
        for version_id in version_ids if self._live or self._retained_by_version else ():
            self._live.pop(version_id, None)
            for cached in self._retained_by_version.pop(version_id, ()):
                self.discard_result(cached)

    def handle_squash(self, epoch: Epoch, key: TaskKey) -> None:
        """Keep the results of the oldest squashed launch for a retry, and none of a younger one."""
        if not key[0]:
            self._discard_results(lambda cached: not cached.has_launch_failed)
            return
        failed = (epoch, key[0])
        self._discard_results(lambda cached: cached.launch > failed)
        version_ids = [
            version_id for version_id, results in self._live.items() if results[0].launch == failed
        ]
        self._retain_for_retry(
            [cached for version_id in version_ids for cached in self._live.pop(version_id)]
        )
        results = (cached for results in self._retained.values() for cached in results)
        launches = sorted({cached.launch for cached in results if cached.has_launch_failed})
        expired = launches[:-MAX_FAILED_LAUNCHES]
        self._discard_results(lambda cached: cached.has_launch_failed and cached.launch in expired)

    def begin_epoch(self, view: View) -> None:
        """Keep the uncommitted results. Call this before their versions are discarded."""
        live, self._live = self._live, {}
        self._retained_by_version = {
            version_id: results
            for version_id, results in self._retained_by_version.items()
            if any(map(self.has_blocks, results))
        }
        if view.driver not in (None, self._driver):  # A detached driver may attach again.
            self._driver = view.driver
            self._discard_results(lambda cached: True)
            return
        for version_id, results in live.items():
            if version_id not in view.catalog.versions:
                self._retained_by_version[version_id] = results
                for cached in results:
                    self._retain_result(cached)

    def handle_tick(self, now: float) -> None:
        if self._retained and now >= self._next_scan_time:
            self._next_scan_time = now + RETENTION_SECONDS / 100
            for results in self._retained.values():
                for cached in results:
                    cached.expiry_time = cached.expiry_time or now + RETENTION_SECONDS
            self._discard_results(lambda cached: now >= (cached.expiry_time or now))

    def _allocate_key(self) -> BlockKey:
        return (CACHE_VERSION_ID, next(self._indices))

    def _retain_for_retry(self, results: list[KeptResult]) -> None:
        for cached in results:
            if cached.is_reproducible:
                cached.has_launch_failed = True
                if cached.exports and not any(key in self._store for key in cached.keys):
                    # A block is released only after its writer has created or compared its object.
                    cached.keys, cached.is_exported = [], True
                    self._retained.setdefault(cached.block, []).append(cached)
                else:
                    self._retain_result(cached)

    def _retain_result(self, cached: KeptResult) -> None:
        if self.has_blocks(cached):
            version_keys, cached.keys = cached.keys, [self._allocate_key() for _ in cached.keys]
            for key, version_key in zip(cached.keys, version_keys, strict=True):
                self._store.alias(key, version_key)
            self._retained.setdefault(cached.block, []).append(cached)

    def _discard_results(self, predicate: Callable[[KeptResult], bool]) -> None:
        for cached in [
            cached for results in self._retained.values() for cached in results if predicate(cached)
        ]:
            self.discard_result(cached)
