"""Evaluates regions of expressions. Files are read in bounded pieces, and a shared chunk once per piece."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from hashlib import blake2b
from math import prod
from typing import Any

import numpy as np
from msgspec import msgpack
from numpy.typing import NDArray

from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.primitives.expressions.base_nodes import Reader
from reorder.primitives.expressions.elementwise_node import Elementwise
from reorder.primitives.expressions.file_reads import (
    MAX_PIECE_ELEMENTS,
    count_decoded_elements,
    split_file_region,
)
from reorder.primitives.expressions.kernel_nodes import KernelNode
from reorder.primitives.expressions.leaf_nodes import Source, Stored
from reorder.primitives.expressions.nodes import Expression
from reorder.primitives.expressions.task_memo import get_task_memo, get_task_reader
from reorder.primitives.expressions.traversal import has_source
from reorder.primitives.payload import Payload
from reorder.primitives.regions import slice_array
from reorder.protocol.grid import (
    Region,
    contains_region,
    get_region_shape,
    get_relative_slices,
    is_empty_region,
    merge_regions,
    split_region,
)
from reorder.protocol.version import Version

MAX_MERGE_CANDIDATES = 8
"""A read is compared with this many earlier reads of its source, which keeps planning linear."""

MIN_UNCACHED_BYTES = 4 << 20
"""A smaller output is still in the processor's cache when it is complete."""
SLAB_BYTES = 1 << 19


@dataclass
class _SharedRead:
    region: Region
    element_count: int
    """The sum over the reads that region covers."""
    use_count: int = 1
    values: NDArray[Any] | None = None


class _SharingReader:
    """A Reader for one piece. Reads of a source that decode the same chunks are one read, and equal kernels
    run once."""

    def __init__(self, reader: Reader, items: Sequence[tuple[Expression, Region]]) -> None:
        self.task_reader: Reader = get_task_reader(reader)
        self._shared: dict[tuple[bytes, Region], _SharedRead] = {}
        self._results: dict[tuple[bytes, Region], _SharedRead] = {}
        reads, stack = [], [item for item in items if not is_empty_region(item[1])]
        while stack:
            node, region = stack.pop()
            if type(node) is Source:
                reads.append((node, region))
            elif isinstance(node, KernelNode) and (key := self._get_key(node, region)) in self._results:
                self._results[key].use_count += 1
            else:
                if isinstance(node, KernelNode):
                    self._results[key] = _SharedRead(key[1], 0)
                stack += node.get_continued_regions(region)
        self.is_useful = len(reads) > 1 or any(item.use_count > 1 for item in self._results.values())
        self._merge_reads(reads)

    def _get_key(self, node: KernelNode, region: Region) -> tuple[bytes, Region]:
        digests = get_task_memo(self.task_reader).node_digests
        if node not in digests:
            digests[node] = blake2b(msgpack.encode(node, enc_hook=Payload.get_digest)).digest()
        return digests[node], node.get_computed_region(region)

    def _merge_reads(self, reads: Sequence[tuple[Source, Region]]) -> None:
        by_source: dict[bytes, list[_SharedRead]] = {}
        for source, region in reads:
            key, candidates = (source.source.data, region), by_source.setdefault(source.source.data, [])
            if key in self._shared:
                self._shared[key].use_count += 1
                continue
            size = prod(get_region_shape(region))
            for shared in candidates[-MAX_MERGE_CANDIDATES:]:
                if _should_merge(source, shared, region):
                    shared.region = merge_regions(shared.region, region)
                    shared.element_count += size
                    shared.use_count += 1
                    break
            else:
                candidates.append(shared := _SharedRead(region, size))
            self._shared[key] = shared

    def __call__(self, version: Version, region: Region) -> NDArray[Any]:
        return self.task_reader(version, region)

    def get_shared_values(self, source: Source, region: Region) -> NDArray[Any] | None:
        """Return the values of region, or None if no other read needs its chunks."""
        shared = self._shared.get((source.source.data, region))
        if shared is None or (shared.values is None and shared.use_count <= 1):
            return None
        try:
            values = source.read_region(shared.region) if shared.values is None else shared.values
        except (CorruptSourceError, SourceChangedError):
            if count_decoded_elements(source, region) == count_decoded_elements(source, shared.region):
                raise
            # The bounding box may contain a chunk that no read needs, so each read runs by itself.
            shared.use_count = 0
            return None
        values.flags.writeable = False
        shared.use_count -= 1
        shared.values = values if shared.use_count else None
        return slice_array(values, get_relative_slices(region, shared.region))

    def get_shared_result(self, node: KernelNode, region: Region) -> NDArray[Any] | None:
        """Return the values of region, or None if no equal node needs them."""
        shared = self._results.get(self._get_key(node, region))
        if shared is None or (shared.values is None and shared.use_count <= 1):
            return None
        if (values := shared.values) is None:
            values = node.compute_values(shared.region, self)
            values.flags.writeable = False
        shared.use_count -= 1
        shared.values = values if shared.use_count else None
        return slice_array(values, get_relative_slices(region, shared.region))


def _should_merge(source: Source, shared: _SharedRead, region: Region) -> bool:
    if contains_region(shared.region, region):
        return True
    merged = merge_regions(shared.region, region)
    useful_count = shared.element_count + prod(get_region_shape(region))
    return prod(get_region_shape(merged)) <= max(MAX_PIECE_ELEMENTS, 2 * useful_count) and (
        count_decoded_elements(source, merged)
        < count_decoded_elements(source, shared.region) + count_decoded_elements(source, region)
    )


def _share_reads(reader: Reader, items: Sequence[tuple[Expression, Region]]) -> Reader:
    sharing_reader = _SharingReader(reader, items)
    return sharing_reader if sharing_reader.is_useful else reader


def _split_region(expression: Expression, region: Region) -> list[Region]:
    return [region] if type(expression) is Source else split_file_region(expression, region)


def _evaluate_pieces(
    expression: Expression, region: Region, pieces: list[Region], reader: Reader, out: NDArray[Any]
) -> NDArray[Any]:
    for piece in pieces:
        target = slice_array(out, get_relative_slices(piece, region))
        expression.evaluate_into(piece, _share_reads(reader, [(expression, piece)]), target)
    return out


def evaluate_regions(items: Sequence[tuple[Expression, Region]], reader: Reader) -> list[NDArray[Any]]:
    """Return the values of a region of each expression. They may alias a block and must not be written."""
    results: dict[int, NDArray[Any]] = {}
    for index, (expression, region) in enumerate(items):
        if is_empty_region(region):
            results[index] = np.empty(get_region_shape(region), expression.dtype)
        elif not has_source(expression):
            results[index] = expression.evaluate(region, reader)
        elif len(pieces := _split_region(expression, region)) > 1:
            out = np.empty(get_region_shape(region), expression.dtype)
            results[index] = _evaluate_pieces(expression, region, pieces, reader, out)
    if len(results) < len(items):
        reader = _share_reads(reader, [item for index, item in enumerate(items) if index not in results])
    return [
        results[index] if index in results else expression.evaluate(region, reader)
        for index, (expression, region) in enumerate(items)
    ]


def evaluate_region(expression: Expression, region: Region, reader: Reader) -> NDArray[Any]:
    """Return the values of one region. The result may alias a block and must not be written."""
    return evaluate_regions([(expression, region)], reader)[0]


def evaluate_into(
    expression: Expression,
    region: Region,
    reader: Reader,
    out: NDArray[Any],
    consume_piece: Callable[[NDArray[Any]], None] | None = None,
) -> None:
    """Write the values of one region to out, without a full-size temporary where possible.

    consume_piece receives either nothing, or all of out in consecutive pieces that are still in the cache.
    """
    if not out.size:
        return
    if has_source(expression):
        _evaluate_pieces(expression, region, _split_region(expression, region), reader, out)
    elif consume_piece is not None and type(expression) is Elementwise:
        for piece in expression.evaluate_strips(region, reader, out, out.nbytes >= MIN_UNCACHED_BYTES):
            consume_piece(piece)
    elif consume_piece is not None and (slabs := _split_slabs(expression, region, out.nbytes)):
        for slab in slabs:
            expression.evaluate_into(slab, reader, piece := out[get_relative_slices(slab, region)])
            consume_piece(piece)
    else:
        expression.evaluate_into(region, reader, out)


def _split_slabs(expression: Expression, region: Region, nbytes: int) -> list[Region]:
    """Return cache-sized slabs of a large copy from blocks that each span it on all axes but the first."""
    if type(expression) is not Stored or nbytes < MIN_UNCACHED_BYTES:
        return []
    parts = [part for _, part in split_region(expression.version.blocks, region)]
    step = SLAB_BYTES * get_region_shape(region)[0] // nbytes
    if not step or any(part[1:] != region[1:] for part in parts):
        return []
    return [
        ((low, min(low + step, stop)), *region[1:])
        for (start, stop), *_ in parts
        for low in range(start, stop, step)
    ]
