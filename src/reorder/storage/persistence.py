"""Decides which blocks to write to segments and when: on request, by age, or under memory pressure."""

from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

from reorder.protocol.version import BlockKey
from reorder.storage.block import Block, Segment
from reorder.storage.disk_monitor import STALL_TIMEOUT_SECONDS, DiskMonitor
from reorder.storage.interface import CorruptSegmentError
from reorder.storage.reloading import Reloader
from reorder.storage.segment import get_segment_disk_bytes
from reorder.storage.segment_writer import WriteJob, write_durable_batch, write_optional_batch
from reorder.storage.space_monitor import SpaceMonitor
from reorder.storage.table import BlockTable
from reorder.storage.workers import WorkerPool

WRITE_BEHIND_AGE_SECONDS = 5.0
WRITE_BEHIND_BYTES_PER_SECOND = 64 << 20
MINIMUM_FILE_COST_BYTES = 1 << 20
"""What any file counts for in the rate limit, which therefore also limits files per second."""
SMALL_BLOCK_BYTES = 64 << 10
PRESSURE_FRACTION = 0.75
WRITE_BEHIND_DISK_FRACTION = 0.9
RETRY_DELAY_SECONDS = 5.0
WRITE_TIMEOUT_SECONDS = 10.0
"""No task waits for a batch that has run for this long."""
BATCH_BYTES = 64 << 20
BATCH_JOB_COUNT = 256


@dataclass(slots=True)
class _Request:
    keys: dict[BlockKey, None]
    """Not yet durable. The last is written first."""
    callback: Callable[[str | None], None]
    is_final: bool
    """The node is about to exit, so the blocks in memory may exceed the disk limit."""
    is_revocable: bool
    """If it fails, claimed_blocks become redundant."""
    error: str | None = None
    claimed_blocks: dict[Block, None] = field(default_factory=dict)
    """The blocks whose segments no earlier request needs."""


class Persistence:
    """Runs one batch of writes at a time. A write holds no pin, so it never delays the reuse of memory."""

    def __init__(
        self,
        directory: Path,
        table: BlockTable,
        writer: WorkerPool,
        space: SpaceMonitor,
        discard_cached_blocks: Callable[[], None],
        check_directory: Callable[[], None],
    ) -> None:
        self._check_directory = check_directory
        self._discard_cached_blocks = discard_cached_blocks
        self._directory = directory
        self._table = table
        self._writer = writer
        self._reloader = Reloader(table, writer)
        self._space = space
        space.get_pending_bytes = self._get_pending_bytes
        self._requests: deque[_Request] = deque()
        self._batch: dict[Block, WriteJob] = {}
        self._batch_count = 0
        self._batch_deadline = 0.0
        self._is_batch_awaited = False
        self._large_blocks: OrderedDict[Block, float] = OrderedDict()
        """Blocks in memory for which write-behind makes eviction possible, with their insertion times."""
        self._other_blocks: OrderedDict[Block, float] = OrderedDict()
        self._uptime = 0.0
        self._last_overflow_time = 0.0
        self._retry_time = 0.0
        self._credit_bytes = 0.0
        self.monitor = DiskMonitor(directory, table.overflow.descriptor, writer, check_directory)
        self.on_loss: Callable[[], None] = lambda: None
        self.on_suspect_files: Callable[[list[str]], None] = lambda paths: None

    def enqueue(self, block: Block) -> None:
        """Record that a key of block has no file."""
        is_large = block.nbytes >= SMALL_BLOCK_BYTES and block.arena is self._table.memory
        queue = self._large_blocks if is_large and block.segment is None else self._other_blocks
        if block.keys:
            queue.setdefault(block, self._uptime)
            if block.arena is self._table.overflow:
                self._last_overflow_time = self._uptime

    def dequeue(self, block: Block) -> None:
        self._large_blocks.pop(block, None)
        self._other_blocks.pop(block, None)

    def persist(
        self,
        keys: Iterable[BlockKey],
        callback: Callable[[str | None], None],
        is_final: bool = False,
        is_revocable: bool = False,
    ) -> None:
        self._requests.append(_Request(dict.fromkeys(keys), callback, is_final, is_revocable))
        self.start_batch()

    def handle_tick(self, uptime: float) -> None:
        credit_bytes = self._credit_bytes + (uptime - self._uptime) * WRITE_BEHIND_BYTES_PER_SECOND
        self._credit_bytes = min(credit_bytes, WRITE_BEHIND_BYTES_PER_SECOND)
        self._uptime = uptime
        progress = (self._batch_count, sum(job.step_count for job in self._batch.values()))
        self.monitor.handle_tick(uptime, progress if self._is_busy() else None, bool(self._requests))
        while self._requests and self.monitor.stalled_seconds >= STALL_TIMEOUT_SECONDS:
            self._writer.schedule(partial(self._requests.popleft().callback, self.monitor.get_error()))
        self.start_batch()

    def write_for_eviction(self, nbytes: int) -> None:
        """Start to write nbytes of unpinned blocks, or await the batch that has to end first."""
        blocks = [block for block in self._large_blocks if not block.pin_count]
        if not self._is_busy() and self._uptime >= self._retry_time:
            for block in blocks:
                if nbytes <= 0 or len(self._batch) == BATCH_JOB_COUNT:
                    break
                if self._add_optional_job(block):
                    nbytes -= block.size
            self._submit_optional_batch()
        memory = self._table.memory
        has_candidates = blocks or any(block.arena is memory and not block.pin_count for block in self._batch)
        self._is_batch_awaited = bool(self._batch and has_candidates)

    def is_batch_awaited(self) -> bool:
        return self._is_batch_awaited and self._uptime < self._batch_deadline

    def reclaim_disk(self, nbytes: int) -> bool:
        """Undo write-behind, then discard cached blocks, to free nbytes of the disk limit. Return success."""
        table = self._table
        while table.get_free_disk_bytes() < nbytes and table.redundant_blocks:
            block, _ = table.redundant_blocks.popitem()
            if block.job is not None:  # Another write would take the space again, and tasks would await it.
                self._retry_time = self._uptime + RETRY_DELAY_SECONDS
            table.drop_segment(block)
            self.enqueue(block)
        if table.get_free_disk_bytes() < nbytes:
            self._discard_cached_blocks()
        return table.get_free_disk_bytes() >= nbytes

    def handle_failed_read(self, block: Block) -> None:
        """Like handle_corruption, but keep the files: they may be intact."""
        if block.segment is not None:
            self.on_suspect_files(self._table.detach_files(block.segment))
        self.handle_corruption(block)

    def handle_corruption(self, block: Block) -> None:
        """Drop the segment of block, and its names too if it has no other copy."""
        if block.arena is None:
            self.discard_block(block)
        else:
            self._table.drop_segment(block)
            self.dequeue(block)
            self.enqueue(block)

    def discard_block(self, block: Block) -> None:
        """Drop the names of a block whose bytes are corrupt."""
        self._table.drop_segment(block)
        self.dequeue(block)
        for key in list(block.keys):
            self._table.remove_key(key, block)
            for request in self._requests:
                if key in request.keys:
                    request.error = str(CorruptSegmentError(block.location.path))
        self._table.update_block(block)
        self.on_loss()

    def start_batch(self) -> None:
        while self._requests and not self._is_busy():
            request = self._requests[0]
            self._select_requested(request)
            if self._batch:
                if request.is_final:  # The batch can need the space that the previous one has released.
                    self._writer.submit(self._table.submit_cleaner_barrier(), lambda _: None)
                function = partial(write_durable_batch, self._directory, list(self._batch.values()))
                self._submit_batch(function, request)
            elif not self._reloader.is_running:
                if request.error is not None and request.is_revocable:
                    self._revoke_claims(request)
                self._writer.schedule(partial(self._requests.popleft().callback, request.error))
        if not self._is_busy() and self._uptime >= self._retry_time:
            self._select_optional()
            self._submit_optional_batch()

    def _is_busy(self) -> bool:
        return bool(self._batch) or self._reloader.is_running

    def _claim_block(self, request: _Request, block: Block) -> None:
        """Keep reclaim_disk from deleting the segment of block."""
        table = self._table
        if block.segment is None or block in table.redundant_blocks or block in table.reloadable_blocks:
            table.redundant_blocks.pop(block, None)
            table.reloadable_blocks.pop(block, None)
            request.claimed_blocks[block] = None

    def _revoke_claims(self, request: _Request) -> None:
        """Requests run one at a time, so no other has relied on these segments since request claimed them."""
        for block in request.claimed_blocks:
            if block.segment is not None and block.arena is self._table.memory:
                self._table.redundant_blocks[block] = None
            elif block.segment is not None and block.arena is None:
                self._table.reloadable_blocks[block] = None

    def _get_pending_bytes(self) -> int:
        return sum(
            get_segment_disk_bytes(block.nbytes)
            for block, job in self._batch.items()
            if block.segment is None and not job.is_cancelled
        )

    def _submit_optional_batch(self) -> None:
        if jobs := list(self._batch.values()):
            function = partial(write_optional_batch, self._directory, jobs, self._table.memory.capacity)
            self._submit_batch(function, None)

    def _submit_batch(self, function: Callable[[], None], request: _Request | None) -> None:
        self._batch_count += 1
        self._batch_deadline = self._uptime + WRITE_TIMEOUT_SECONDS
        self._writer.submit(function, partial(self._finish_batch, request))

    def _select_requested(self, request: _Request) -> None:
        """Fill the batch. A key stays in request until a later call finds it durable or absent."""
        table = self._table
        selected_keys = []
        batch_bytes = overflow_bytes = 0
        # A block in the overflow arena takes its disk space twice until the batch ends.
        max_overflow_bytes = min(table.disk_bytes // 16, table.memory.capacity // 4)
        while (
            request.keys
            and (request.error is None or request.is_final)
            and batch_bytes < 4 * BATCH_BYTES
            and overflow_bytes <= max_overflow_bytes
            and len(self._batch) < BATCH_JOB_COUNT
        ):
            key, _ = request.keys.popitem()
            if (block := table.get_block(key)) is None:
                continue
            self._claim_block(request, block)
            if block.segment is not None and key in block.segment.durable_keys:
                continue
            if block.segment is None and block.job is None:
                disk_bytes = get_segment_disk_bytes(block.nbytes)
                if not request.is_final and not self.reclaim_disk(disk_bytes):
                    request.keys[key] = None
                    # A finished batch can release overflow space, so only an empty one proves failure.
                    if not self._batch and self._reloader.start_reload(request.keys, self.start_batch):
                        self._batch_count += 1
                    elif not self._batch:
                        request.error = (
                            f"block {key} needs {disk_bytes} bytes of disk in {self._directory}, and "
                            f"{table.get_free_disk_bytes()} of disk_bytes={table.disk_bytes} are free"
                        )
                    break
                batch_bytes += disk_bytes
                overflow_bytes += disk_bytes if block.arena is table.overflow else 0
            if block.job is None:
                self._add_job(block, needs_verification=True)
            selected_keys.append(key)
        request.keys.update(dict.fromkeys(selected_keys))

    def _select_optional(self) -> None:
        table = self._table
        resident_bytes = table.memory.allocator.used_bytes - table.eviction_queue.nbytes
        excess_bytes = resident_bytes - PRESSURE_FRACTION * table.memory.capacity
        batch_bytes = 0
        for queue in self._large_blocks, self._other_blocks:
            while queue and batch_bytes < BATCH_BYTES and len(self._batch) < BATCH_JOB_COUNT:
                block, insertion_time = next(iter(queue.items()))
                is_urgent = queue is self._large_blocks and batch_bytes < excess_bytes
                if block.arena is table.overflow:  # While blocks overflow, a second write competes with them.
                    insertion_time = self._last_overflow_time
                is_old = self._uptime - insertion_time >= WRITE_BEHIND_AGE_SECONDS
                if not (is_urgent or (is_old and self._credit_bytes > 0)):
                    break
                disk_bytes = get_segment_disk_bytes(block.nbytes) if block.segment is None else 0
                if not self._add_optional_job(block):
                    queue.move_to_end(block)
                    break
                batch_bytes += disk_bytes
                if not is_urgent:
                    self._credit_bytes -= max(disk_bytes, MINIMUM_FILE_COST_BYTES)

    def _add_optional_job(self, block: Block) -> bool:
        """Return False if the segment of block would exceed WRITE_BEHIND_DISK_FRACTION of the disk limit."""
        table = self._table
        if block.segment is None:
            headroom_bytes = (1 - WRITE_BEHIND_DISK_FRACTION) * table.disk_bytes
            if table.get_free_disk_bytes() - get_segment_disk_bytes(block.nbytes) < headroom_bytes:
                return False
            table.redundant_blocks[block] = None
        self._add_job(block)
        return True

    def _add_job(self, block: Block, needs_verification: bool = False) -> None:
        self.dequeue(block)
        segment = block.segment
        if segment is None:
            self._table.segment_bytes += get_segment_disk_bytes(block.nbytes)
            block.job = WriteJob(block.get_arena_view(), list(block.keys), self._check_directory)
        else:
            keys = [key for key in block.keys if key not in segment.paths]
            block.job = WriteJob(segment.location, keys, self._check_directory, needs_verification)
            block.job.error = segment.sync_error
        self._batch[block] = block.job

    def _finish_batch(self, request: _Request | None, _: None) -> None:
        batch, self._batch, self._is_batch_awaited = self._batch, {}, False
        for block, job in batch.items():
            if request is not None:
                self._space.record_error(job.error)
            self._finish_job(block, job, request)
        self.start_batch()

    def _finish_job(self, block: Block, job: WriteJob, request: _Request | None) -> None:
        table = self._table
        checksum = block.location.overflow_checksum
        if not job.is_cancelled and job.location is not None and checksum not in (None, job.location.token):
            self.discard_block(block)
        if job.is_cancelled or job.error is not None or job.location is None:
            for path in job.created_paths.values():
                table.delete_file(path)
            if not job.is_cancelled:
                self._handle_failure(block, job, request)
            return
        block.job = None
        if block.segment is None:
            block.segment = Segment(job.location, {})
        for key, path in job.created_paths.items():
            table.add_link(block, block.segment, key, path)
        if request is not None:
            block.segment.durable_keys.update(block.segment.paths)
        table.update_block(block)

    def _handle_failure(self, block: Block, job: WriteJob, request: _Request | None) -> None:
        self._retry_time = self._uptime + RETRY_DELAY_SECONDS
        self.monitor.start_probe()
        is_corrupt = isinstance(job.error, CorruptSegmentError)
        has_intact_copy = is_corrupt and block.segment is not None and block.arena is not None
        if request is not None and block.keys and not has_intact_copy:
            request.error = f"cannot write block {block.keys[0]} to {self._directory}: {job.error}"
            for key in block.keys:
                request.keys.pop(key, None)
        # Linux reports a failed write once and marks the pages clean, so a second fsync would prove nothing.
        segment = block.segment
        must_rewrite = (
            job.has_sync_failed and block.arena is not None and not (segment and segment.durable_keys)
        )
        if is_corrupt and not must_rewrite:
            self.handle_failed_read(block)
        elif segment is None or must_rewrite:
            self.handle_corruption(block)
        else:
            if job.has_sync_failed and not segment.durable_keys:
                segment.sync_error = OSError(str(job.error))
            block.job = None
            self.enqueue(block)
            self._table.update_block(block)
