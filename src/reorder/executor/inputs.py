"""Maps the inputs of a task as arrays."""

from typing import Any
from weakref import ref

import numpy as np
from numpy.typing import NDArray

from reorder.executor.messages import TaskRequest
from reorder.primitives.stage import Stage, group_reads
from reorder.protocol.grid import Region, get_region_shape, get_relative_slices
from reorder.protocol.messages import Location
from reorder.protocol.version import BlockKey, Version, decode_dtype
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

    Of a block with page checksums, only the bounding box of the task's reads is verified and returned.
    """
    parts: dict[BlockKey, tuple[Region, NDArray[Any]]] = {}
    boxes: dict[BlockKey, tuple[Version, Region]] = {}
    for part in request.inputs:
        source, region = part.source, part.region
        shape, dtype = get_region_shape(region), decode_dtype(part.dtype_code)
        memory: bytes | memoryview
        if not isinstance(source, Location):
            memory = source
        elif stage.kernel is None and source in request.outputs:
            memory = output_memories[0]  # NumPy skips the assignment of a view to itself.
        elif source.has_page_checksums:
            boxes = boxes or group_reads(stage.get_block_reads(request.block))
            region = boxes[part.key][1] if part.key in boxes else region
            box = tuple([(span.start, span.stop) for span in get_relative_slices(region, part.region)])
            memory = mapper.map_input(source, BlockPart(shape, dtype.itemsize, box))
        else:
            memory = mapper.map_input(source)
        values = np.ndarray(shape, dtype, memory, part.offset)
        blocks.append(ref(values))
        if region != part.region:
            values = values[get_relative_slices(region, part.region)]
        parts[part.key] = (region, values)
    return parts
