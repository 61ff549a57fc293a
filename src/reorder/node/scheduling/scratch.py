"""Limits the tasks that run at once by the memory that their temporaries need outside the arena."""

from bisect import bisect_right
from collections.abc import Collection
from functools import lru_cache
from math import prod

from reorder.node.config import ARENA_FRACTION, HEAP_DIVISOR, PROCESS_BYTES, compute_share_bytes
from reorder.node.scheduling.store_clients import StoreClients
from reorder.node.scheduling.task import (
    StolenTask,
    Subtask,
    Task,
)
from reorder.primitives.decoded_cache import get_cache_capacity
from reorder.primitives.expressions import (
    Blockwise,
    Concatenate,
    Expression,
    Reads,
    Source,
    Stored,
    Strided,
    collect_reads,
    has_source,
    iterate_nodes,
)
from reorder.primitives.recomputation import is_recomputed
from reorder.primitives.scratch_arrays import reads_scratch
from reorder.primitives.stage import Loop, Operand, Stage, group_reads
from reorder.primitives.tiling import get_box_region
from reorder.protocol.grid import (
    Chunks,
    Grid,
    Region,
    get_bounds,
    get_chunk_counts,
    get_region_shape,
    group_chunks,
    make_full_region,
    ravel_index,
    select_chunks,
)
from reorder.storage.interface import StorageFullError, Store

KERNEL_COPIES = 2
FILE_COPIES = 3
"""Temporaries as a multiple of a task's largest operand or output. A file's chunk is also held encoded."""
RECOMPUTED_COPIES = 5
"""The same for a tile of a function that runs again inside the task, however little of it the task uses."""
HALO_COPIES = 3
"""Of a cell of a built-in window: its values, the halo from the last cell, and the halo for the next."""
UNCONFINED_BYTES = 32 << 20
"""Private memory of an executor that has written files, together with its helper process."""
ESTIMATE_THRESHOLD = 0.75
"""While this fraction of the arena takes no memory, a small launch does not pay for a reservation."""


class ScratchBudget:
    """The share of memory_limit beside the arena, and half of the arena's free bytes.

    The other half is left for the blocks that arrive while the tasks run. One task may always run,
    after the store has written the blocks that it can evict for it.
    """

    def __init__(self, arena_bytes: int, store: Store) -> None:
        self._store = store
        self._arena_bytes = arena_bytes
        cache_bytes = get_cache_capacity(arena_bytes // HEAP_DIVISOR)
        self._share_bytes = compute_share_bytes(arena_bytes) - cache_bytes
        self.clients = StoreClients(arena_bytes)
        self._is_waiting = False
        self._writer_count = 0
        """The most writers of scratch that have run at once. Their processes have no share of their own."""
        self._unconfined_count = 0
        """The same for tasks with effects. They take memory from the arena, and delay no task."""

    def can_start(self, task: Task, running: Collection[Task]) -> bool:
        if not running or (self._can_add_process(task, running) and self._has_memory(task, running)):
            return True
        self.clients.record_shortage(task)
        return False

    def _can_add_process(self, task: Task, running: Collection[Task]) -> bool:
        """A further writer keeps its process, which must leave half of the arena for blocks."""
        return (
            not task.stage.writes_scratch
            or sum(item.stage.writes_scratch for item in running)
            < max(1, self._writer_count, self.clients.writer_count)
            or self._compute_process_bytes() + PROCESS_BYTES <= self._share_bytes + self._arena_bytes / 2
        )

    def _has_memory(self, task: Task, running: Collection[Task]) -> bool:
        start_bytes = self.clients.get_start_bytes(task, running)
        excess_bytes = self._compute_excess_bytes(task, running) + start_bytes
        if excess_bytes <= 0 or excess_bytes <= self._store.get_unbacked_bytes() / 2:
            return True
        # reserve_memory returns free pages to the system.
        free_bytes = self._arena_bytes - self._store.get_metrics()["memory_used_bytes"]
        stage = task.stage
        if stage.writes_scratch or any(reads_scratch(operand.expression) for operand in stage.operands):
            # Its launch receives few tiles, and a writer frees them.
            return excess_bytes <= free_bytes - stage.get_allocated_bytes() / stage.loop.placement.block_count
        # The processes do not grow, so arriving blocks get half of what those leave.
        process_bytes = max(0, self._compute_process_bytes() + start_bytes - self._share_bytes)
        return excess_bytes <= (free_bytes + min(process_bytes, free_bytes)) / 2

    def is_waiting(self) -> bool:
        """Return whether the writes that reserve_memory asked for are still in progress."""
        if self._is_waiting:
            self._is_waiting = self._store.is_releasing_memory()
        return self._is_waiting

    def reserve_memory(self, task: Task, running: Collection[Task]) -> bool:
        """Take from the arena what task and running need beyond the share. Their buffers must be pinned.

        Return False if task has to wait until blocks have been written. This can raise StorageFullError.
        """
        excess_bytes = 0
        if task.stage.writes_scratch and not task.stage.buffers_object:  # clients counts the others.
            writer_count = 1 + sum(item.stage.writes_scratch for item in running)
            self._writer_count = max(self._writer_count, writer_count)
        if task.launch.command.side_effects:
            unconfined_count = 1 + sum(item.launch.command.side_effects for item in running)
            self._unconfined_count = max(self._unconfined_count, unconfined_count)
        if self.clients.nbytes or self._store.get_unbacked_bytes() < ESTIMATE_THRESHOLD * self._arena_bytes:
            unconfined_bytes = self._unconfined_count * UNCONFINED_BYTES
            excess_bytes = max(0, self._compute_excess_bytes(task, running) + unconfined_bytes)
        if excess_bytes and excess_bytes > self._store.get_unbacked_bytes():
            self._store.release_memory(excess_bytes)
            self._is_waiting = self._store.is_releasing_memory()
            if self._is_waiting:
                return False
            if task.stage.per_tile and not running:
                self._require_tile_memory(task)
        self._store.reserve_memory(excess_bytes)
        return True

    def _require_tile_memory(self, task: Task) -> None:
        """Refuse a function if one tile lacks memory only because other blocks fill arena and disk."""
        stage = task.stage
        box = _find_largest_tile(stage.loop.tiles, stage.loop.get_tile_ranges(task.block))
        sizes = [
            item.expression.version.get_region_nbytes(item.get_region(stage.loop, box))
            for item in stage.operands
            if type(item.expression) is Stored
        ]
        if (scratch_bytes := KERNEL_COPIES * max(sizes, default=0)) <= self._share_bytes:
            return
        metrics = self._store.get_metrics()
        missing_bytes = scratch_bytes - self._arena_bytes / ARENA_FRACTION + metrics["memory_used_bytes"]
        own_bytes = sum(buffer.nbytes for buffer in (*task.input_buffers, *task.output_buffers))
        free_disk_bytes = task.launch.context.member.disk_bytes - metrics["disk_used_bytes"]
        if max(0, free_disk_bytes) < missing_bytes <= metrics["memory_used_bytes"] - own_bytes:
            raise StorageFullError(
                f"the temporaries of one tile need about {scratch_bytes:,} bytes, which exceeds memory_limit "
                f"by {missing_bytes:,.0f}, and the disk is full; use smaller tiles or delete arrays"
            )

    def end_reservation(self) -> None:
        self._store.reserve_memory(max(0, self.clients.nbytes - self._share_bytes))

    def _compute_excess_bytes(self, task: Task, running: Collection[Task]) -> int:
        sizes = [item.scratch_bytes or _record_scratch_bytes(item) for item in (task, *running)]
        return sum(sizes) + self._compute_process_bytes() - self._share_bytes

    def _compute_process_bytes(self) -> int:
        return self._writer_count * PROCESS_BYTES + self.clients.nbytes


def _record_scratch_bytes(task: Task) -> int:
    """Each issue adds up all running tasks, so a task is estimated only once."""
    if task.scratch_bytes is None:
        task.scratch_bytes = _get_scratch_bytes(task)
    return task.scratch_bytes


def _get_scratch_bytes(task: Task) -> int:
    if isinstance(task, (Subtask, StolenTask)):
        return _estimate_scratch_bytes(task.stage, task.block, task.launch.command.side_effects)
    estimates, stage_index = task.launch.scratch_bytes, task.key[1]
    if stage_index not in estimates:
        estimates[stage_index] = max(
            _estimate_scratch_bytes(task.stage, block, task.launch.command.side_effects)
            for block in _find_largest_blocks(task.stage)
        )
    return estimates[stage_index]


def _find_largest_blocks(stage: Stage) -> set[int]:
    """Return the block with most of the loop, and that with most of each operand."""
    if (loop := stage.loop).placement.block_count == 1:
        return {0}
    grids = {loop.tiles, *[_get_operand_tiles(loop, operand) for operand in stage.operands]}
    return {_find_largest_block(loop, grid, stage.lazy_operands) for grid in grids}


@lru_cache(maxsize=16)
def _find_largest_block(loop: Loop, tiles: Grid, is_lazy: bool) -> int:
    """A lazy task holds one tile at a time, so its block is the one with the largest tile."""
    indices, origin = [], loop.origin or (0,) * len(tiles)
    for chunks, groups, first in zip(tiles, loop.blocks, origin, strict=True):
        chunks = select_chunks(chunks, first, first + (bounds := get_bounds(groups))[-1])
        if is_lazy:
            indices.append(bisect_right(bounds, _find_largest_chunk(chunks)) - 1)
        else:
            indices.append(_find_largest_chunk(group_chunks(chunks, groups)))
    return ravel_index(indices, get_chunk_counts(loop.blocks))


def _get_operand_tiles(loop: Loop, operand: Operand) -> Grid:
    """Return the elements of operand in each tile, by axis of loop."""
    chunks = {axis.loop_axis: axis.chunks for axis in operand.axes if axis is not None}
    return tuple([chunks.get(axis) or tiles for axis, tiles in enumerate(loop.tiles)])


def _find_largest_chunk(chunks: Chunks) -> int:
    """Return the index in the middle of the longest run of largest chunks, which has a halo on both sides."""
    position = chunks.index(largest := max(chunks))
    return sum([count for _, count in chunks[:position]]) + largest[1] // 2


def _find_largest_tile(tiles: Grid, tile_ranges: Region) -> Region:
    indices = [
        start + _find_largest_chunk(select_chunks(chunks, start, stop))
        for chunks, (start, stop) in zip(tiles, tile_ranges, strict=True)
    ]
    return tuple([(index, index + 1) for index in indices])


def _estimate_scratch_bytes(stage: Stage, block: int, side_effects: bool) -> int:
    tile_ranges = stage.loop.get_tile_ranges(block)
    if stage.lazy_operands:
        tile_ranges = _find_largest_tile(stage.loop.tiles, tile_ranges)
    copy_count = FILE_COPIES if side_effects else KERNEL_COPIES if stage.kernel else 1
    if stage.writes_scratch:
        copy_count = int(stage.buffers_object)
    sizes = [item.version.get_region_nbytes(item.version.get_block_region(block)) for item in stage.outputs]
    recomputed_bytes = assembled_bytes = 0
    for operand in stage.operands:
        expression, region = operand.expression, operand.get_region(stage.loop, tile_ranges)
        nbytes = prod(get_region_shape(region)) * expression.dtype.itemsize
        if has_source(expression):
            copy_count = FILE_COPIES
            # A comparison or a cast can be narrower than the values that it reads from a file.
            sources = [node for node in iterate_nodes(expression) if type(node) is Source]
            sizes += [prod(get_region_shape(region)) * source.dtype.itemsize for source in sources]
            recomputed_bytes = max(recomputed_bytes, _get_recomputed_tile_bytes(expression))
            assembled_bytes += HALO_COPIES * _get_window_cell_bytes(expression)
        else:
            # A broadcast or a sliding window is a view of fewer bytes.
            reads: Reads = []
            collect_reads(expression, region, reads)
            nbytes = min(nbytes, sum(version.get_region_nbytes(part) for version, part in reads))
            if (stage.per_tile or stage.writes_scratch) and not _is_block_view(expression, reads):
                assembled_bytes += nbytes
        sizes.append(nbytes)
    return max(copy_count * max(sizes, default=0) + assembled_bytes, RECOMPUTED_COPIES * recomputed_bytes)


def _is_block_view(expression: Expression, reads: Reads) -> bool:
    """Otherwise, as with a halo, the operand stays in private memory beside the temporaries of a function."""
    is_selection = all(type(node) in (Stored, Strided, Concatenate) for node in iterate_nodes(expression))
    return is_selection and len(reads) <= 1 and len(group_reads(reads)) <= 1


def _get_window_cell_bytes(expression: Expression) -> int:
    """Return the largest cell, with its halo, of an unstored window such as a rolling mean in expression."""
    sizes = []
    for node in iterate_nodes(expression):
        if type(node) is Blockwise and not is_recomputed(node) and all(node.shape):
            call = node.call
            if any(axis and (axis.before or axis.after) for axes in call.operand_axes for axis in axes):
                cell = _find_largest_tile(call.cells, make_full_region(get_chunk_counts(call.cells)))
                sizes.append(call.count_box_bytes(node.operands, get_box_region(call.cells, cell)))
    return max(sizes, default=0)


def _get_recomputed_tile_bytes(expression: Expression) -> int:
    """Return the largest operand region that a user's function in expression reads for its first element."""
    sizes = [
        prod(get_region_shape(region)) * child.dtype.itemsize
        for node in iterate_nodes(expression)
        if is_recomputed(node) and all(node.shape)
        for child, region in node.get_child_regions(((0, 1),) * len(node.shape))
    ]
    return max(sizes, default=0)
