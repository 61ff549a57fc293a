"""The kernel of a result that keeps only one digest per tile: it runs the function again and verifies it.

The function travels in a stored array of bytes, so that it never becomes part of a description.
"""

from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec import Struct, msgpack
from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.errors import RecomputationError, UnrepeatableResultError
from reorder.primitives.execution import PROGRESS_BYTES, BlockRun, load_kernel, sent_results
from reorder.primitives.expressions import Blockwise, BoxContext, Expression, Graph, Stored
from reorder.primitives.stage import (
    Axes,
    AxisMap,
    Environment,
    Loop,
    Operand,
    Output,
    Stage,
    encode_inline,
    make_decoder,
)
from reorder.primitives.tiling import make_single_tile
from reorder.protocol.grid import Grid, Region, get_chunk_counts, get_region_shape
from reorder.protocol.identifiers import VersionSerial
from reorder.protocol.version import Placement, Version, encode_dtype

DIGEST_DTYPE = np.dtype(np.uint64)
RECORDED_CHANNEL = "recorded tiles"
RECOMPUTED_PREFIX = "tiles_recomputed "
"""Precedes the label of a launch in the name of a statistic."""
UNREPEATABLE_ADVICE = (
    "it cannot be run again for each consumer. Make it deterministic and free of effects, reduce its result "
    "inside the function, apply it to one part of the array at a time, or add memory or disk"
)
_MISMATCH_ADVICE = (
    "Its result is not stored, so the function must be deterministic, and the files that it reads must not "
    "change. Make that launch again"
)
_SINGLE_BLOCK = Placement(1, 1, 0)

Outputs = list[tuple[str, str]]
"""(channel, text), as in TaskOutput."""


class RecordedCall(Struct, array_like=True):
    """Operand k of stage is a placeholder with serial k. Its outputs are the digests and the results."""

    stage: Stage
    environment: Environment


_decode_call = make_decoder(RecordedCall)


class RestartRequired(BaseException):
    """The executor holds state that could change the function's result. args[0] is its Environment."""


class FirstRun(NamedTuple):
    """Describes a launch whose function runs for the first time inside a consumer."""

    has_returned: bool
    """As in a Dispatch."""
    is_predicted: bool = False


class RecordedTiles(Struct, array_like=True):
    """What such a run sends to the driver, on RECORDED_CHANNEL."""

    serial: int
    """Of the version that will hold the digests."""
    box: Region
    digests: bytes
    outputs: Outputs


def run_in_process(call: RecordedCall, run: BlockRun, first_run: FirstRun | None = None) -> Outputs:
    run.run_kernel(load_kernel(call.stage, run.get_current_tile))
    return []


class CallRunner:
    """An executor replaces run_call, in order to isolate the function and to withhold its output."""

    def __init__(self) -> None:
        self.run_call: Callable[[RecordedCall, BlockRun, FirstRun | None], Outputs] = run_in_process
        self.tile_counts: Counter[str] = Counter()
        """Of the running task, by the label of the launch."""


call_runner = CallRunner()


def make_placeholder(shape: Sequence[int], dtype: np.dtype[Any], serial: int = 0) -> Version:
    """Return a version that has a shape and a dtype, and is not on the nodes."""
    return Version(VersionSerial(serial), encode_dtype(dtype), make_single_tile(shape), _SINGLE_BLOCK)


def get_digest_layout(tiles: Grid) -> tuple[tuple[int, ...], np.dtype[Any], Axes]:
    """Return the shape, the dtype and the axes of an output with one digest per tile."""
    counts = get_chunk_counts(tiles)
    return counts, DIGEST_DTYPE, tuple([AxisMap(axis, ((1, count),)) for axis, count in enumerate(counts)])


def is_recomputed(expression: Expression) -> bool:
    """Return whether the node itself runs a user's function: a Blockwise, or a Graph with such a step."""
    if type(expression) is Graph:
        return expression.is_verified
    return type(expression) is Blockwise and expression.call.is_verified


def get_digest_version(node: Expression) -> Version | None:
    """Return the digests against which node verifies the results of one function, if it does."""
    digests = node.operands[1] if type(node) is Blockwise and node.call.is_verified else None
    return digests.version if type(digests) is Stored else None


def get_recorded_serial(node: Expression) -> int | None:
    """If the kernel of node is record_tiles, return the serial of the digests that it records."""
    if type(node) is not Blockwise or not node.call.is_verified or get_digest_version(node):
        return None
    return int(node.call.kernel.load().args[0])


def make_refusal(stage: Stage, cause: str) -> UnrepeatableResultError:
    """Return the error for a stage that keeps only the digests of a function that cannot be run again."""
    nbytes = sum(output.version.nbytes for output in stage.digested or ())
    return UnrepeatableResultError(
        f"the result of {nbytes:,} bytes does not fit in the cluster. The function {cause}, so "
        f"{UNREPEATABLE_ADVICE}"
    )


def encode_call(stage: Stage, environment: Environment) -> NDArray[np.uint8]:
    """Return the first operand of recompute_tiles, for a stage whose output is digests."""
    shape, dtype, axes = get_digest_layout(stage.loop.tiles)
    operands = [
        Operand(Stored(make_placeholder(item.expression.shape, item.expression.dtype, index)), item.axes)
        for index, item in enumerate(stage.operands)
    ]
    outputs = (Output(make_placeholder(shape, dtype), axes), *(stage.digested or ()))
    loop = Loop(stage.loop.tiles, (), _SINGLE_BLOCK)
    call = RecordedCall(replace(stage, loop=loop, operands=tuple(operands), outputs=outputs), environment)
    return np.frombuffer(encode_inline(call), np.uint8)


def recompute_tiles(
    label: str,
    context: BoxContext,
    encoded_call: NDArray[np.uint8],
    expected_digests: NDArray[np.uint64],
    *inputs: NDArray[Any],
) -> NDArray[Any] | None:
    """Fill the outputs of context, or return the only one as a new array. Writable inputs may be changed.

    label names the launch. Stored descriptions refer to this function.
    """
    run = _prepare_run(
        call := _decode_call(encoded_call.tobytes()),
        context,
        digests := np.empty_like(expected_digests),
        inputs,
    )
    run.has_known_digests = True
    try:
        call_runner.run_call(call, run, None)
    except Exception as error:
        raise RecomputationError(
            f"{label} raised {error!r} when it was run again. {_MISMATCH_ADVICE}"
        ) from error
    call_runner.tile_counts[label] += run.tile_count
    verify_digests(label, call.stage.loop.origin, digests, expected_digests)
    return run.take_result()


def record_tiles(
    serial: int,
    first_run: FirstRun,
    context: BoxContext,
    encoded_call: NDArray[np.uint8],
    _: Any,
    *inputs: NDArray[Any],
) -> NDArray[Any] | None:
    """Replaces recompute_tiles while the digests are not known, and sends them to the driver."""
    call, digests = (
        _decode_call(encoded_call.tobytes()),
        np.empty(get_region_shape(context.tile_ranges), DIGEST_DTYPE),
    )
    outputs = call_runner.run_call(call, run := _prepare_run(call, context, digests, inputs), first_run)
    sent_results.append(
        (
            RECORDED_CHANNEL,
            msgpack.encode(RecordedTiles(serial, context.tile_ranges, digests.tobytes(), outputs)),
        )
    )
    return run.take_result()


def discard_values(values: NDArray[Any]) -> None:
    """The kernel of a stage that only evaluates its operand."""


def _prepare_run(
    call: RecordedCall, context: BoxContext, digests: NDArray[Any], inputs: Sequence[NDArray[Any]]
) -> BlockRun:
    """Make the tiles of context the one block of call."""
    box, progress = context.tile_ranges, memoryview(bytearray(PROGRESS_BYTES)).cast("q")
    origin = tuple([start for start, _ in box])
    call.stage.loop = Loop(
        call.stage.loop.tiles, make_single_tile(get_region_shape(box)), _SINGLE_BLOCK, origin
    )
    run = BlockRun(
        call.stage, 0, lambda version, _: inputs[version.serial], [digests, *context.outputs], progress
    )
    run.offer_inputs(inputs)
    return run


def verify_digests(label: str, origin: Sequence[int], actual: NDArray[Any], expected: NDArray[Any]) -> None:
    """origin is the index of the first tile."""
    if len(mismatches := np.argwhere(actual != expected)):
        tile_index = tuple((mismatches[0] + origin).tolist())
        raise RecomputationError(
            f"{label} returned other values for tile {tile_index} when it was run again. {_MISMATCH_ADVICE}"
        )
