"""Keys that identify what a task computes, independently of version ids, block plans and placement.

Two reproducible tasks compute the same bytes for a box of tiles if their stages have the same signature and
the box has the same input key. A key covers the bytes of stored inputs, the status of source files and the
description of everything else, so computing it reads no file.
"""

import pickle
from itertools import product
from math import prod
from typing import Any, Protocol, runtime_checkable

import numpy as np
from msgspec import msgpack
from xxhash import xxh3_128

from reorder.primitives.expressions import (
    Concatenate,
    Expression,
    Overlay,
    Reader,
    Reshape,
    Source,
    Stored,
    Strided,
    Take,
    get_node_types,
    get_read_grid,
)
from reorder.primitives.network_access import NetworkRequired
from reorder.primitives.payload import REFERENCE_PREFIX, Payload
from reorder.primitives.stage import Environment, Operand, Stage
from reorder.protocol.grid import (
    Region,
    find_chunk_range,
    get_bounds,
    get_region_shape,
    get_relative_slices,
    is_empty_region,
    split_region,
)

KEY_BYTES = 16
MAX_KEYED_TILES = 1 << 16
"""A block with more tiles has one key for all of them."""
_SELECTION_TYPES = frozenset((Source, Strided, Reshape, Take, Concatenate))


@runtime_checkable
class IdentifiableSource(Protocol):
    def identify_region(self, region: Region) -> object:
        """Return a picklable value that two openings share only if region has the same values in both.

        Return None if that is unknown, and raise if the region has changed since the opening.
        """


def has_tile_keys(stage: Stage, tile_count: int) -> bool:
    """Return whether a block of tile_count tiles has one key per tile, as opposed to one in total."""
    return stage.per_tile and tile_count <= MAX_KEYED_TILES


def compute_signature(stage: Stage, environment: Environment) -> bytes:
    """Return a digest of everything besides the operands' values that determines the result of a tile."""
    operands = [(_describe_geometry(stage, item), str(item.expression.dtype)) for item in stage.operands]
    outputs = [(item.axes, item.version.shape, item.version.dtype_code) for item in stage.outputs]
    options = (stage.per_tile, stage.takes_context, stage.exact_dtypes, stage.lazy_operands, stage.digested)
    grids = (stage.loop.tiles, () if stage.per_tile else stage.loop.blocks)
    return _compute_digest((stage.kernel, options, grids, operands, outputs, environment))


def _describe_geometry(stage: Stage, operand: Operand) -> object:
    """A function that sees only its tile does not depend on the lengths of the other tiles of operand."""
    axes = operand.axes
    if stage.per_tile and not stage.takes_context:
        ragged_axes = [axis for axis in axes if axis and axis.chunks and not (axis.before or axis.after)]
        if len(ragged_axes) == len(axes):
            return [axis.loop_axis for axis in ragged_axes]
    return axes, operand.expression.shape


def compute_input_keys(stage: Stage, block: int, reader: Reader, dependency_digest: bytes = b"") -> bytes:
    """Return the keys of a block, each of KEY_BYTES, in C order of its tiles.

    dependency_digest identifies what the function uses on this host, such as installed packages.
    """
    boxes = [stage.loop.get_tile_ranges(block)]
    if has_tile_keys(stage, prod(get_region_shape(boxes[0]))):
        boxes = list(product(*[[(index, index + 1) for index in range(*span)] for span in boxes[0]]))
    hasher = _RegionHasher(reader)
    return b"".join(
        _compute_digest(
            [hasher.hash_region(item.expression, item.get_region(stage.loop, box)) for item in stage.operands]
            + [dependency_digest]
        )
        for box in boxes
    )


class _RegionHasher:
    def __init__(self, reader: Reader) -> None:
        self._reader = reader
        self._parameter_digests: dict[int, bytes] = {}
        self._region_digests: dict[tuple[int, Region], bytes] = {}
        """By id of the expression. Tiles often share a region, such as a whole table of weights."""

    def hash_region(self, expression: Expression, region: Region) -> bytes:
        key = (id(expression), region)
        if key not in self._region_digests:
            self._region_digests[key] = b"" if is_empty_region(region) else self._hash(expression, region)
        return self._region_digests[key]

    def _hash(self, expression: Expression, region: Region) -> bytes:
        if type(expression) is Stored:
            version, hasher = expression.version, xxh3_128(msgpack.encode(expression.version.dtype_code))
            for _, part in split_region(version.blocks, region):
                hasher.update(
                    msgpack.encode([(item.start, item.stop) for item in get_relative_slices(part, region)])
                )
                hasher.update(
                    np.ascontiguousarray(self._reader(version, part)).reshape(-1).view(np.uint8).data
                )
            return hasher.digest()
        if (cells := _expand_to_chunks(expression, region)) != region:
            return _compute_digest((self.hash_region(expression, cells), region))
        if type(expression) is Source and (identity := _identify_source(expression, region)):
            return _compute_digest((identity, expression.shape, expression.dtype_code, region))
        children = expression.get_child_regions(region)
        if type(expression) is Overlay and len(children) == 1 and children[0][0].dtype == expression.dtype:
            return self.hash_region(*children[0])  # A patch elsewhere must not change the key of this region.
        digests = [self.hash_region(*child) for child in children]
        return _compute_digest((self._hash_parameters(expression), region, digests))

    def _hash_parameters(self, expression: Expression) -> bytes:
        if id(expression) not in self._parameter_digests:
            children: Any = tuple((child.shape, str(child.dtype)) for child in expression.get_children())
            self._parameter_digests[id(expression)] = _compute_digest(expression.replace_children(children))
        return self._parameter_digests[id(expression)]


def _expand_to_chunks(expression: Expression, region: Region) -> Region:
    """If expression only selects from files, return its cells that region intersects, and otherwise region.

    The tiles of a rechunk then share one identification of each chunk.
    """
    if (
        type(expression) not in (Source, Take, Concatenate)
        or not get_node_types(expression) <= _SELECTION_TYPES
    ):
        return region
    ranges = []
    for bounds, span in zip(map(get_bounds, get_read_grid(expression)), region, strict=True):
        first, last = find_chunk_range(bounds, *span)
        ranges.append((bounds[first], bounds[last]))
    return tuple(ranges)


def _identify_source(expression: Source, region: Region) -> bytes | None:
    """Without an identity the key covers the payload, which is particular to one opening."""
    try:
        source = expression.source.load()
        identity = source.identify_region(region) if isinstance(source, IdentifiableSource) else None
        return None if identity is None else pickle.dumps(identity)
    except (Exception, NetworkRequired):  # The task raises this itself if it reads the region.
        return None


def _encode_payload(payload: Payload) -> bytes:
    """A node holds a large payload only as its digest."""
    return payload.data if payload.data[:1] == REFERENCE_PREFIX else payload.get_digest()


def _compute_digest(value: object) -> bytes:
    return xxh3_128(msgpack.encode(value, enc_hook=_encode_payload)).digest()
