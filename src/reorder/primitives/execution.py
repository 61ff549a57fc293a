"""Runs one block of a stage on NumPy arrays, and finds the least tile that fails."""

import mmap
import re
import traceback
from collections.abc import Callable, Container, Iterator, Sequence
from functools import partial
from math import prod
from sys import getrefcount
from typing import Any, NamedTuple
from weakref import getweakrefcount

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.primitives.digests import compute_digest
from reorder.primitives.expressions import (
    Expression,
    Literal,
    Reader,
    evaluate_into,
    evaluate_region,
    evaluate_regions,
    has_source,
)
from reorder.primitives.expressions.traversal import iterate_leaves
from reorder.primitives.kernel_results import BLOCK_ERROR_ATTRIBUTE, store_values
from reorder.primitives.layout import is_piecewise
from reorder.primitives.phase_timers import copy_timer
from reorder.primitives.private_tiles import TileCopier
from reorder.primitives.reference_counts import LOCAL_REFERENCE_COUNT
from reorder.primitives.stage import Axes, Stage, make_identity_axes, map_tile_ranges
from reorder.primitives.tiles import (
    PIECE_BYTES,
    PieceConsumer,
    allocate_scratch_outputs,
    compact_tile,
    consume_in_groups,
    copy_in_pieces,
    copy_rows,
    get_tile_indices,
    has_consecutive_tiles,
    iterate_tiles,
    make_c_contiguous,
    split_tiles,
)
from reorder.protocol.grid import (
    Region,
    contains_region,
    get_chunk_counts,
    get_grid_shape,
    get_region_shape,
    get_relative_slices,
    split_region,
    unravel_index,
)
from reorder.protocol.messages import RESULT_CHANNEL
from reorder.protocol.version import BlockKey, Version
from reorder.user_code.classification import CodeManifest
from reorder.user_code.random_streams import load_function
from reorder.user_code.user_modules import is_third_party_path

CURRENT_TILE, STOP_REQUESTED, KEYS_REQUESTED, LOGGED_TILE = range(4)
"""Indices of the 64-bit words that a node shares with an executor."""
PROGRESS_BYTES = 32

sent_results: list[tuple[str, Any]] = []
"""The records of send_result in the running task."""


class ResultLimit:
    """Stops the running task after its current tile, once it has sent too many bytes."""

    progress: memoryview | None = None
    """Of that task, or None if it may not stop."""
    remaining_bytes = 0

    def add_bytes(self, nbytes: int) -> None:
        self.remaining_bytes -= nbytes
        if self.progress is not None and self.remaining_bytes < 0:
            self.progress[STOP_REQUESTED] = 1


result_limit = ResultLimit()

FailureHandler = Callable[[BaseException], None]
_Tiles = Iterator[NDArray[Any]]
_READ_ONLY_TEXT = re.compile(r"read-?only|writ(e)?able", re.IGNORECASE)


class TaskContext(NamedTuple):
    """Tells a kernel which box of tiles it is computing."""

    stage: Stage
    tile_ranges: Region
    outputs: Sequence[NDArray[Any]]
    """A kernel may fill these and return None, which saves a copy."""

    @property
    def tile_index(self) -> tuple[int, ...]:
        """Index of the first tile of the box."""
        return tuple([start for start, _ in self.tile_ranges])

    @property
    def region(self) -> Region:
        """The box in elements of the loop."""
        tiles = self.stage.loop.tiles
        return map_tile_ranges(tiles, self.tile_ranges, make_identity_axes(len(tiles)), get_grid_shape(tiles))

    @property
    def operand_axes(self) -> Sequence[Axes]:
        return [operand.axes for operand in self.stage.operands]

    @property
    def output_axes(self) -> Sequence[Axes]:
        return [output.axes for output in self.stage.outputs]

    def get_operand_region(self, operand_index: int) -> Region:
        return self.stage.operands[operand_index].get_region(self.stage.loop, self.tile_ranges)


class PartReader:
    """A Reader over parts of blocks, each given as (region of the version, values)."""

    def __init__(self, parts: dict[BlockKey, tuple[Region, NDArray[Any]]]) -> None:
        self._parts = parts

    def __call__(self, version: Version, region: Region) -> NDArray[Any]:
        cells = split_region(version.blocks, region)
        if len(cells) == 1:
            return self._get_part(version, *cells[0])
        result = np.empty(get_region_shape(region), version.dtype)
        self.read_into(version, region, result)
        return result

    def read_into(self, version: Version, region: Region, out: NDArray[Any]) -> None:
        with copy_timer:
            for block, overlap in split_region(version.blocks, region):
                out[get_relative_slices(overlap, region)] = self._get_part(version, block, overlap)

    def _get_part(self, version: Version, block: int, region: Region) -> NDArray[Any]:
        held, values = self._parts[version.id, block]
        if held == region:
            return values
        if not contains_region(held, region):
            raise RuntimeError(f"region={region} of block={block} is outside the fetched region={held}")
        return values[get_relative_slices(region, held)]


class RegionReader:
    """Evaluates pieces of one region of an operand, so that the whole never has to exist at once."""

    def __init__(self, expression: Expression, region: Region, reader: Reader) -> None:
        self.region = region
        self._expression = expression
        self.reader = reader
        self.is_piecewise = is_piecewise(expression)
        self._values: NDArray[Any] | None = None

    def read(self, piece: Region) -> NDArray[Any]:
        """Return the values of piece, which lies within region. They must not be written."""
        if self.is_piecewise:
            return self.evaluate_piece(piece)
        if self._values is None:
            self._values = self.evaluate_piece(self.region)
        return self._values if piece == self.region else self._values[get_relative_slices(piece, self.region)]

    def narrow_region(self, region: Region) -> "RegionReader":
        """Return a reader of a part of self.region, which never evaluates more than that part."""
        reader = RegionReader(self._expression, region, self.reader)
        reader.is_piecewise &= not has_source(self._expression)
        return reader

    def release_values(self) -> None:
        self._values = None

    def evaluate_piece(self, piece: Region) -> NDArray[Any]:
        """Like read, but never evaluate more than piece. For a file, piece should consist of whole chunks."""
        return evaluate_region(self._expression, piece, self.reader)


def map_progress(descriptor: int) -> memoryview:
    return memoryview(mmap.mmap(descriptor, PROGRESS_BYTES)).cast("q")


def _needs_private_tiles(stage: Stage) -> bool:
    return bool(stage.per_tile and (manifest := get_user_manifest(stage)) and not manifest.is_stateless)


class _KernelCaller:
    def __init__(self, stage: Stage, reader: Reader, kernel: Any) -> None:
        self.kernel = kernel
        self._stage = stage
        self._reader = reader
        self._copies_inputs = False
        self.unused_count = _count_unused_operands(stage, kernel)
        if _needs_private_tiles(stage) and (manifest := get_user_manifest(stage)):
            self.kernel = TileCopier(kernel, stage.takes_context + self.unused_count, manifest.code_digest)
        self.copy_result: Callable[[NDArray[Any], NDArray[Any]], None] = copy_rows
        """For a result that has the dtype and shape of the only output."""
        self.consume_piece: PieceConsumer | None = None
        """As in BlockRun, for a stage without a kernel."""
        self.keeps_result = False
        """A result that has no other reference becomes kept_result, and the only output stays unwritten."""
        self.kept_result: NDArray[Any] | None = None

    def compute_box(
        self, tile_ranges: Region, inputs: Sequence[Any], outputs: Sequence[NDArray[Any]]
    ) -> None:
        stage = self._stage
        if self.kernel is None:
            operand = stage.operands[0]
            region = operand.get_region(stage.loop, tile_ranges)
            evaluate_into(operand.expression, region, self._reader, outputs[0], self.consume_piece)
            return
        context = [TaskContext(stage, tile_ranges, outputs)] if stage.takes_context else []
        try:
            result = self.kernel(*context, *inputs)
        except Exception as error:
            if not self.enable_input_copies(error):
                raise
        else:
            if (
                self.keeps_result
                and _can_replace_output(result, outputs[0])
                and getrefcount(result) == LOCAL_REFERENCE_COUNT
            ):
                self.kept_result = result
            else:
                self.store_result(result, outputs)
            return
        self.compute_box(tile_ranges, inputs, outputs)

    def store_result(self, result: Any, outputs: Sequence[NDArray[Any]]) -> None:
        is_plain = len(outputs) == 1 and type(result) is np.ndarray
        if is_plain and result.dtype == outputs[0].dtype and result.shape == outputs[0].shape:
            self.copy_result(outputs[0], result)
        else:
            _store_result(self._stage, result, outputs)

    def enable_input_copies(self, error: Exception) -> bool:
        """If error says that a library needs a writable tile, pass copies from now on and return True.

        Numba and Cython reject a read-only array. A write in the user's own code stays an error.
        """
        if type(self.kernel) is TileCopier and self.kernel.has_copied_all:
            return False
        *_, (frame, _) = traceback.walk_tb(error.__traceback__)
        filename = frame.f_code.co_filename
        is_library = is_third_party_path(filename) or filename.endswith(".pyx")
        # Numba reports a failed compilation in many ways, not all of which name the cause.
        is_rejection = "/numba/" in filename or (is_library and _READ_ONLY_TEXT.search(str(error)))
        if self._copies_inputs or not (self._stage.per_tile and is_rejection):
            return False
        self.kernel, self._copies_inputs = partial(_call_with_copies, self.kernel), True
        return True


def _can_replace_output(result: Any, output: NDArray[Any]) -> bool:
    return (
        type(result) is np.ndarray
        and (result.dtype, result.shape, result.strides) == (output.dtype, output.shape, output.strides)
        and result.flags.owndata
        and result.flags.writeable
        and result.flags.c_contiguous
        and not getweakrefcount(result)
    )


class _DigestingCaller(_KernelCaller):
    """Writes the digest of the results to the first output, and the results to any further outputs."""

    def __init__(self, stage: Stage, reader: Reader, kernel: Any) -> None:
        super().__init__(stage, reader, kernel)
        self._value_stage = get_value_stage(stage)
        self._value_caller = _KernelCaller(self._value_stage, reader, kernel)

    def compute_box(
        self, tile_ranges: Region, inputs: Sequence[Any], outputs: Sequence[NDArray[Any]]
    ) -> None:
        digests, *targets = outputs
        results = targets
        if not targets or not all(target.flags.c_contiguous for target in targets):
            results = allocate_scratch_outputs(self._value_stage, tile_ranges)
        if self._stage.digested:
            # Rounding depends on strides, which differ between a file, a buffer and a recomputed operand.
            inputs = [*inputs[: self.unused_count], *map(make_c_contiguous, inputs[self.unused_count :])]
        caller = self._value_caller
        caller.keeps_result = len(results) == 1 and (self.keeps_result or not targets)
        caller.compute_box(tile_ranges, inputs, results)
        if caller.kept_result is not None:
            self.kept_result = caller.kept_result if targets else None
            results = targets = [caller.kept_result]
            caller.kept_result = None
        digests[...] = compute_digest(results, 0)
        for target, values in zip(() if results is targets else targets, results, strict=False):
            copy_rows(target, values)


def _make_caller(stage: Stage, reader: Reader, kernel: Any) -> _KernelCaller:
    return (_KernelCaller if stage.digested is None else _DigestingCaller)(stage, reader, kernel)


def get_value_stage(stage: Stage) -> Stage:
    """Return stage with the results of its kernel as outputs, in place of their digests."""
    return stage if stage.digested is None else replace(stage, outputs=stage.digested, digested=None)


def _count_unused_operands(stage: Stage, kernel: Any) -> int:
    """Only the runtime's adapters take a context. Their leading operands may serve just to place blocks."""
    return getattr(kernel, "unused_operand_count", 0) if stage.takes_context else 0


class BlockRun:
    """One block of a stage. Creating it evaluates the operands, so that run_kernel only calls the kernel.

    progress is shared with the node. Its CURRENT_TILE always holds the linear index of the current tile, so
    that the node can name it even if the process dies. consume_piece receives parts of the only output as
    they are written. If it receives every byte, it has received them in order.
    """

    def __init__(
        self,
        stage: Stage,
        block: int,
        reader: Reader,
        outputs: Sequence[NDArray[Any]],
        progress: memoryview,
        consume_piece: PieceConsumer | None = None,
    ) -> None:
        self._consume_piece = consume_piece
        self._stage = stage
        self._tile_ranges = stage.loop.get_tile_ranges(block)
        self._reader = reader
        self._outputs = outputs
        self._progress = progress
        self.tile_count = prod(get_region_shape(self._tile_ranges))
        self.first_tile = progress[CURRENT_TILE] = stage.loop.get_first_tile(block)
        self._inputs: list[Any] | None = None
        self._read_error: Exception | None = None
        self._object_indices = _list_object_operands(stage)
        self._needs_private_tiles = _needs_private_tiles(stage)
        self._can_rerun = not self.first_tile or stage.digested is not None
        self.has_known_digests = False
        """The caller compares the digests with those of an earlier run."""
        self._offered_inputs: Sequence[NDArray[Any]] | None = None
        self._keeps_result = False
        self._kept_result: NDArray[Any] | None = None
        is_one_call = self._needs_private_tiles and self.tile_count == 1
        try:
            self._inputs = _get_inputs(stage, self._tile_ranges, reader, self._object_indices, is_one_call)
        except Exception as error:
            self._read_error = error
        if self._inputs is not None and is_one_call and self._can_rerun and not stage.lazy_operands:
            self._offered_inputs = None if self._object_indices else self._inputs
            self._inputs = list(map(_make_read_only, self._inputs))

    def offer_inputs(self, inputs: Sequence[NDArray[Any]]) -> None:
        """Give the values of all operands, of which the writable ones have no other use.

        The caller must then use the result of take_result, if there is one, in place of its only array.
        """
        if self.tile_count == 1:
            self._offered_inputs, self._keeps_result = inputs, len(self._outputs) == 2

    def forbid_rerun(self) -> None:
        """Declare that rerun_first_tile will not be called, which saves the copies of offered inputs."""
        self._can_rerun, offered = False, self._offered_inputs
        if offered is not None and self._inputs is not None and self._needs_private_tiles:
            pairs = zip(offered, self._inputs, strict=True)
            self._inputs = [new if new.flags.writeable else old for new, old in pairs]

    def take_result(self) -> NDArray[Any] | None:
        result, self._kept_result = self._kept_result, None
        return result

    def load_object_operands(self) -> None:
        """Call this after the kernel is unpickled, so that the objects share its classes and globals."""
        indices, self._object_indices = self._object_indices, []
        if indices and self._inputs is not None:
            skipped_indices = set(range(len(self._stage.operands))).difference(indices)
            inputs = _get_inputs(self._stage, self._tile_ranges, self._reader, skipped_indices)
            for index, values in zip(indices, inputs, strict=True):
                self._inputs.insert(index, values)

    def get_current_tile(self) -> int:
        return self._progress[CURRENT_TILE]

    def run_kernel(self, kernel: Any, on_failure: FailureHandler | None = None) -> bool:
        """Fill the outputs, or raise the exception of the least failing tile.

        With on_failure, pass it each failing tile's exception instead, and continue. Return False if
        STOP_REQUESTED ended the run, in which case CURRENT_TILE is the first tile that has not run.
        """
        self.load_object_operands()
        caller = _make_caller(self._stage, self._reader, kernel)
        caller.keeps_result = self._keeps_result
        error, self._read_error = self._read_error, None
        try:
            if self._inputs is not None:
                if self._consume_piece and (
                    not self._stage.per_tile
                    or has_consecutive_tiles(self._stage.outputs[0].axes, self._tile_ranges)
                ):
                    caller.copy_result = partial(copy_in_pieces, self._consume_piece)
                    caller.consume_piece = self._consume_piece
                if self._stage.per_tile:
                    return self._run_tiles(caller, self._inputs, on_failure)
                try:
                    caller.compute_box(self._tile_ranges, self._inputs, self._outputs)
                    return True
                except Exception as block_error:
                    error = block_error
            assert error is not None
            caller.copy_result, caller.consume_piece = copy_rows, None
            return self._locate_failures(caller, error, on_failure)
        finally:
            self._kept_result, caller.kept_result = caller.kept_result, None
            del error  # Its traceback refers to this frame.

    def rerun_first_tile(self, kernel: Any) -> tuple[list[NDArray[Any]], list[NDArray[Any]]]:
        """After a run of a per-tile kernel, return copies of the first tile's results, and new results.

        This must be the first block of its stage, unless the stage keeps digests, which are then the results.
        """
        assert self._inputs is not None and self._can_rerun
        columns, targets = self._split_block(self._inputs)
        targets = targets[:1] if self._stage.digested else targets
        first_results = [next(target).copy() for target in targets]
        new_results = [np.zeros_like(values) for values in first_results]
        current_tile = self.get_current_tile()
        self._progress[CURRENT_TILE], tile_range = next(iterate_tiles(self._stage, self._tile_ranges))
        caller = _make_caller(self._stage, self._reader, kernel)
        try:
            caller.compute_box(tile_range, [next(column) for column in columns], new_results)
        finally:
            if self._progress[STOP_REQUESTED]:  # The node continues at this tile.
                self._progress[CURRENT_TILE] = current_tile
        return first_results, new_results

    def repeats_digests(self, kernel: Any, is_complete: bool) -> bool:
        """After a run of a stage that keeps digests, return whether each finished tile repeats its digest."""
        assert self._inputs is not None and self._can_rerun
        caller, stop_tile = _make_caller(self._stage, self._reader, kernel), self.get_current_tile()
        columns, targets = self._split_block(self._inputs, caller.unused_count)
        for tile, tile_range in iterate_tiles(self._stage, self._tile_ranges):
            self._progress[CURRENT_TILE] = tile
            if not is_complete and tile == stop_tile:
                break
            digest = np.zeros_like(expected_digest := next(targets[0]))
            caller.compute_box(tile_range, [next(column) for column in columns], [digest])
            if digest != expected_digest:
                return False
        return True

    def _locate_failures(
        self, caller: _KernelCaller, error: Exception, on_failure: FailureHandler | None
    ) -> bool:
        """Run tile by tile after error has occurred for the whole block."""
        stage, progress, has_failed = self._stage, self._progress, False
        targets = self._split_block([])[1] if stage.per_tile else None
        tiles = iterate_tiles(stage, self._tile_ranges) if self.tile_count > 1 else ()
        for progress[CURRENT_TILE], tile_range in tiles:
            if progress[STOP_REQUESTED] and stage.per_tile:
                return False
            outputs = list(map(next, targets)) if targets else allocate_scratch_outputs(stage, tile_range)
            try:
                caller.compute_box(tile_range, _get_tile_inputs(stage, tile_range, self._reader), outputs)
            except (Exception, SystemExit) as tile_error:
                if on_failure is None:
                    raise
                on_failure(tile_error)
                has_failed = True
        if not has_failed:
            progress[CURRENT_TILE] = self.first_tile
            if self.tile_count > 1:
                vars(error)[BLOCK_ERROR_ATTRIBUTE] = True
            if on_failure is None:
                raise error
            on_failure(error)
        return True

    def _split_block(
        self, inputs: Sequence[NDArray[Any]], unused_count: int = 0
    ) -> tuple[list[_Tiles], list[_Tiles]]:
        stage, tile_ranges = self._stage, self._tile_ranges
        columns: list[_Tiles] = [
            split_tiles(stage, tile_ranges, operand.axes, operand.expression.shape, values)
            for operand, values in zip(stage.operands, inputs, strict=False)
        ]
        compact = partial(compact_tile, is_writable=True) if self._needs_private_tiles else compact_tile
        for index in range(unused_count, len(columns)):
            is_compact = inputs[index].flags.c_contiguous
            if not (is_compact and has_consecutive_tiles(stage.operands[index].axes, tile_ranges)):
                columns[index] = map(compact, columns[index])
        targets = [
            split_tiles(stage, tile_ranges, output.axes, output.version.shape, values)
            for output, values in zip(stage.outputs, self._outputs, strict=True)
        ]
        return columns, targets

    def _run_tiles(
        self, caller: _KernelCaller, inputs: Sequence[NDArray[Any]], on_failure: FailureHandler | None
    ) -> bool:
        stage, progress = self._stage, self._progress
        columns, targets = self._split_block(inputs, caller.unused_count)
        is_plain = not (stage.takes_context or on_failure) and stage.digested is None
        if len(targets) == 1 and columns and is_plain:
            return self._run_plain_tiles(caller, columns, targets[0])
        for (progress[CURRENT_TILE], tile_range), *views in zip(
            iterate_tiles(stage, self._tile_ranges), *columns, *targets, strict=True
        ):
            if progress[STOP_REQUESTED]:
                return False
            try:
                caller.compute_box(tile_range, views[: len(columns)], views[len(columns) :])
            except (Exception, SystemExit) as error:
                if on_failure is None:
                    raise
                on_failure(error)
        return True

    def _run_plain_tiles(self, caller: _KernelCaller, columns: list[_Tiles], targets: _Tiles) -> bool:
        """The loop of _run_tiles for a function from tiles to one tile, with the least work per tile."""
        progress, dtype, ndarray = self._progress, self._outputs[0].dtype, np.ndarray
        # Small tiles that follow each other in memory are copied without a call, and consumed in groups.
        is_inline = self._outputs[0].nbytes < PIECE_BYTES * self.tile_count and has_consecutive_tiles(
            self._stage.outputs[0].axes, self._tile_ranges
        )
        if is_inline and self._consume_piece is not None:
            targets = consume_in_groups(self._consume_piece, self._outputs[0], targets)
        tile_indices = get_tile_indices(self._stage.loop.tiles, self._tile_ranges)
        for progress[CURRENT_TILE], target, inputs in zip(
            tile_indices, targets, zip(*columns, strict=True), strict=True
        ):
            if progress[STOP_REQUESTED]:
                return False
            try:
                result = caller.kernel(*inputs)
            except Exception as error:
                if not caller.enable_input_copies(error):
                    raise
            else:
                if type(result) is not ndarray or result.dtype != dtype or result.shape != target.shape:
                    _store_result(self._stage, result, (target,))
                elif is_inline:
                    target[...] = result
                else:
                    caller.copy_result(target, result)
                continue
            _store_result(self._stage, caller.kernel(*inputs), (target,))
        return True


def run_block(
    stage: Stage, block: int, reader: Reader, outputs: Sequence[NDArray[Any]], progress: memoryview
) -> None:
    """Fill outputs in this process, or raise the exception of the least failing tile."""
    run = BlockRun(stage, block, reader, outputs, progress)
    run.run_kernel(load_kernel(stage, run.get_current_tile))


def run_tile(stage: Stage, tile: int, reader: Reader) -> list[NDArray[Any]]:
    """Return the results of the tile with a linear index, computed in this process as an executor would."""
    stage = get_value_stage(stage)
    index = unravel_index(tile, get_chunk_counts(stage.loop.tiles))
    tile_range = tuple([(position, position + 1) for position in index])
    outputs = allocate_scratch_outputs(stage, tile_range)
    inputs = _get_tile_inputs(stage, tile_range, reader)
    try:
        _KernelCaller(stage, reader, load_kernel(stage, lambda: tile)).compute_box(
            tile_range, inputs, outputs
        )
    finally:
        sent_results.clear()
    return outputs


def send_result(data: str | bytes) -> None:
    """In a kernel: deliver data to the driver, on the channel RESULT_CHANNEL of the task's outputs."""
    sent_results.append((RESULT_CHANNEL, data))
    result_limit.add_bytes(len(data))


def load_kernel(stage: Stage, get_tile_index: Callable[[], int] = lambda: 0) -> Any:
    """Return the kernel. User code is unpickled again each time, so that it keeps no state between tasks.

    get_tile_index selects the streams of the random generators that it captures.
    """
    if stage.kernel is None:
        return None
    return (
        load_function(stage.kernel.data, get_tile_index) if get_user_manifest(stage) else stage.kernel.load()
    )


def get_user_manifest(stage: Stage) -> CodeManifest | None:
    """Return the manifest of the kernel if it is the user's function or calls one."""
    manifest = stage.kernel.get_manifest() if stage.kernel is not None else None
    return manifest if manifest and (stage.per_tile or manifest.has_user_code) else None


def _call_with_copies(kernel: Any, *arguments: Any) -> Any:
    return kernel(*[item.copy() if isinstance(item, np.ndarray) else item for item in arguments])


def _list_object_operands(stage: Stage) -> list[int]:
    """Return the indices of the operands of a user's function that consist of pickled Python objects."""
    return [
        index
        for index, operand in enumerate(stage.operands if stage.per_tile else ())
        if operand.expression.dtype.hasobject
        and get_user_manifest(stage)
        and all(type(leaf) is Literal for leaf in iterate_leaves(operand.expression))
    ]


def _get_inputs(
    stage: Stage,
    tile_ranges: Region,
    reader: Reader,
    skipped_indices: Container[int] = (),
    is_last_use: bool = False,
) -> list[Any]:
    """Return the arguments of the kernel for a box of tiles.

    Arrays are read-only, except with is_last_use those whose memory has no other reference.
    """
    if stage.kernel is None:
        return []
    regions = [
        (item.expression, item.get_region(stage.loop, tile_ranges))
        for index, item in enumerate(stage.operands)
        if index not in skipped_indices
    ]
    if stage.lazy_operands:
        return [RegionReader(*item, reader) for item in regions]
    inputs, pending = [], evaluate_regions(regions, reader)[::-1]
    while pending:
        values = pending.pop()
        is_private = is_last_use and values.flags.owndata and getrefcount(values) == LOCAL_REFERENCE_COUNT
        inputs.append(values if is_private else _make_read_only(values))
    return inputs


def _make_read_only(values: NDArray[Any]) -> NDArray[Any]:
    if values.flags.writeable:
        values = values.view()
        values.flags.writeable = False
    return values


def _get_tile_inputs(stage: Stage, tile_range: Region, reader: Reader) -> list[Any]:
    inputs = _get_inputs(stage, tile_range, reader)
    return list(map(compact_tile, inputs)) if stage.per_tile else inputs


def _store_result(stage: Stage, result: Any, outputs: Sequence[NDArray[Any]]) -> None:
    if outputs and not (result is None and stage.takes_context):
        store_values(result, outputs, stage.exact_dtypes)
