"""Maps the inputs of a task as arrays."""

from typing import Any
from weakref import ref

import numpy as np
from numpy.typing import NDArray

from reorder.executor.messages import TaskRequest
from reorder.primitives.sparse_reads import BlockRead, find_block_reads
from reorder.primitives.stage import Stage
from reorder.protocol.grid import Region, get_region_shape, get_relative_slices
from reorder.protocol.messages import Location
from reorder.protocol.version import BlockKey, decode_dtype
from reorder.storage.mapper import LocationMapper
from reorder.storage.page_checksums import BlockPart


def map_inputs(
    mapper: LocationMapper,
    request: TaskRequest,
    stage: Stage,
    output_memories: list[memoryview],
    blocks: list[ref[NDArray[Any]]],
) -> dict[BlockKey, tuple[Region, NDArray[Any]]]:
    """Return the region and the values of each input, and append to blocks a reference to each mapped array.

    Of a block with page checksums, only what the task reads is verified, and its bounding box is returned.
    """
    parts: dict[BlockKey, tuple[Region, NDArray[Any]]] = {}
    reads: dict[BlockKey, BlockRead] = {}
    for part in request.inputs:
        source, region = part.source, part.region
        dtype = decode_dtype(part.dtype_code)
        memory: bytes | memoryview
        if not isinstance(source, Location):
            memory = source
        elif stage.kernel is None and source in request.outputs:
            memory = output_memories[0]  # NumPy skips the assignment of a view to itself.
        elif source.has_page_checksums:
            reads = reads or find_block_reads(stage, request.block)
            read = reads.get(part.key, BlockRead(region))
            memory = mapper.map_input(source, _make_block_part(read, region, dtype.itemsize))
            region = read.box
        else:
            memory = mapper.map_input(source)
        values = np.ndarray(get_region_shape(part.region), dtype, memory, part.offset)
        blocks.append(ref(values))
        if region != part.region:
            values = values[get_relative_slices(region, part.region)]
        parts[part.key] = (region, values)
    return parts


def _make_block_part(read: BlockRead, block_region: Region, itemsize: int) -> BlockPart:
    box = tuple([(span.start, span.stop) for span in get_relative_slices(read.box, block_region)])
    selection = None
    if read.axis is not None:
        selection = read.axis, tuple([index - block_region[read.axis][0] for index in sorted(read.indices)])
    return BlockPart(get_region_shape(block_region), itemsize, box, selection)
