"""The kernel that runs several reductions of one array in scratch on a single read of each block.

driver.frontend.sibling_plan makes its stage. See journal/decisions/shared-scans.md.
"""

from collections.abc import Callable, Iterable
from contextlib import AbstractContextManager, nullcontext
from functools import lru_cache
from itertools import islice

from msgspec import Struct, msgpack
from msgspec.structs import replace

from reorder.primitives.execution import (
    PROGRESS_BYTES,
    RegionReader,
    TaskContext,
    run_block,
    sent_results,
)
from reorder.primitives.expressions import Expression, Source, is_kernel, iterate_nodes
from reorder.primitives.recomputation import Outputs
from reorder.primitives.stage import Environment, Operand, Stage, make_decoder
from reorder.protocol.grid import get_chunk_counts, ravel_index

SIBLING_CHANNEL = "sibling outputs"
"""Each record is an encoded list with the Outputs of each sibling. The first block always sends one."""


class Sibling(Struct, array_like=True):
    """The expressions of the operands of stage are placeholders for those of the combined stage."""

    stage: Stage
    environment: Environment


_decode_siblings = lru_cache(maxsize=1)(make_decoder(list[Sibling]))


class _OutputSeparator:
    separate_output: Callable[[Environment], AbstractContextManager[Outputs]] = staticmethod(
        lambda _: nullcontext([])
    )
    """An executor assigns OutputCapture.separate_output."""


output_separator = _OutputSeparator()


def find_scanned_source(expressions: Iterable[Expression]) -> Source | None:
    """Return the array in scratch that expressions read, unless they have another source or a kernel."""
    source = None
    for node in (node for expression in expressions for node in iterate_nodes(expression)):
        if type(node) is Source:
            if not node.scratch_name or (source and source.scratch_name != node.scratch_name):
                return None
            source = node
        elif is_kernel(node):
            return None
    return source


def run_siblings(encoded_siblings: bytes, context: TaskContext, scanned: RegionReader, *_: object) -> None:
    """The first operand is the array in scratch. Those of the siblings follow in order, as do the outputs.

    Each sibling runs as its own task would, so that its result has the same bits.
    """
    source, *expressions = [operand.expression for operand in context.stage.operands]
    assert type(source) is Source
    block = ravel_index(context.tile_index, get_chunk_counts(context.stage.loop.tiles))
    remaining_expressions, remaining_outputs = iter(expressions), iter(context.outputs)
    progress, all_records = memoryview(bytearray(PROGRESS_BYTES)).cast("q"), []
    with source.source.load().hold_region(scanned.region):
        for sibling in _decode_siblings(encoded_siblings):
            operands = [Operand(next(remaining_expressions), item.axes) for item in sibling.stage.operands]
            stage = replace(sibling.stage, operands=tuple(operands))
            outputs = list(islice(remaining_outputs, len(stage.outputs)))
            copy_for_stage = getattr(scanned.reader, "copy_for_stage", None)
            with output_separator.separate_output(sibling.environment) as records:
                run_block(
                    stage,
                    block,
                    copy_for_stage(stage) if copy_for_stage else scanned.reader,
                    outputs,
                    progress,
                )
            all_records.append(records)
    if not block or any(all_records):
        sent_results.append((SIBLING_CHANNEL, msgpack.encode(all_records)))
