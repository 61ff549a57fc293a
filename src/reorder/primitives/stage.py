"""The one primitive: a loop over a tile grid that reads a region of each operand and writes new versions.

Elementwise operations, reductions, halos, shuffles, gathers, scatters, sources and sinks differ only in their
operands' expressions and axis maps.
"""

from bisect import bisect_left, bisect_right
from collections.abc import Callable, Iterable, Mapping
from itertools import accumulate
from math import prod
from typing import Any

from msgspec import Struct, msgpack
from msgspec.structs import replace

from reorder.primitives.axes import Axes as Axes
from reorder.primitives.axes import AxisMap as AxisMap
from reorder.primitives.axes import make_identity_axes as make_identity_axes
from reorder.primitives.axes import map_tile_ranges as map_tile_ranges
from reorder.primitives.expressions import ErrorState, Expression, Reads, collect_reads
from reorder.primitives.payload import MAX_INLINE_BYTES, Payload, is_reference
from reorder.protocol.grid import (
    Grid,
    Region,
    get_bounds,
    get_cell_region,
    get_chunk_counts,
    get_grid_shape,
    intersect_regions,
    is_empty_region,
    merge_regions,
    ravel_index,
    split_region,
)
from reorder.protocol.version import BlockKey, Placement, Version


class Loop(Struct, frozen=True, array_like=True, gc=False):
    """The tiles of a stage, their grouping into blocks, and where each block runs."""

    tiles: Grid
    """In elements."""
    blocks: Grid
    """In tiles."""
    placement: Placement
    origin: tuple[int, ...] = ()
    """The tile index at which blocks start, if they cover only a box of the tiles."""

    @property
    def tile_count(self) -> int:
        return prod(get_grid_shape(self.blocks))

    def get_tile_ranges(self, block: int) -> Region:
        """Return the range of tile indices that the block covers on each axis."""
        ranges = get_cell_region(self.blocks, block)
        if not self.origin:
            return ranges
        return tuple([(start + at, stop + at) for (start, stop), at in zip(ranges, self.origin, strict=True)])

    def get_first_tile(self, block: int) -> int:
        """Return the least linear tile index in the block."""
        return ravel_index([start for start, _ in self.get_tile_ranges(block)], get_chunk_counts(self.tiles))


class Operand(Struct, array_like=True, gc=False):
    expression: Expression
    axes: Axes

    def get_region(self, loop: Loop, tile_ranges: Region) -> Region:
        return map_tile_ranges(loop.tiles, tile_ranges, self.axes, self.expression.shape)


class Output(Struct, array_like=True, gc=False):
    """Block b of the loop writes block b of version."""

    version: Version
    axes: Axes


class Stage(Struct, array_like=True, gc=False):
    loop: Loop
    operands: tuple[Operand, ...]
    outputs: tuple[Output, ...]
    kernel: Payload | None = None
    """Without a kernel, the output is the value of the first operand, or an upload if there is no operand.

    Any further operand only delays the tasks until it exists.
    """
    per_tile: bool = False
    """Call kernel once per tile. Otherwise it is called once per block, and per tile to locate a fault."""
    takes_context: bool = False
    """Pass an execution.TaskContext before the operands."""
    exact_dtypes: bool = False
    """The output dtypes are predictions: raise DtypeMismatchError instead of casting."""
    base: Version | None = None
    """For a partial write: the output shares with base the blocks that do not intersect written_region."""
    written_region: Region = ()
    lazy_operands: bool = False
    """Pass each operand as an execution.RegionReader, so that the kernel can evaluate it in pieces."""
    digested: tuple[Output, ...] | None = None
    """The outputs as kernel sees them, if they are not stored. Output 0 is then one digest per tile."""
    released: Version | None = None
    """A temporary with the placement of loop. Once its operands exist, each task frees its block of it."""
    is_confined: bool = False
    """Run confined even in a launch that may have effects."""
    writes_scratch: bool = False
    """Its outputs only mark objects in scratch, which are deleted if the launch fails."""
    buffers_object: bool = False
    """Such a task holds its whole object in memory, because the store is remote."""
    keeps_object: bool = False
    """Such a task succeeds if its object exists, even with other values than its operand."""
    exports: tuple[Operand, ...] = ()
    """For a function whose outputs are released once they are in scratch: what reads each of them back."""

    @property
    def is_upload(self) -> bool:
        return self.kernel is None and not self.operands

    def is_writer(self, may_stage_files: bool) -> bool:
        """Return whether the tasks write objects or staged files, and their outputs are only markers."""
        is_sink = self.kernel is not None and not self.per_tile and bool(self.outputs)
        return self.writes_scratch or (may_stage_files and is_sink and not self.outputs[-1].version.nbytes)

    def map_operands(self, function: Callable[[Expression], Expression]) -> "Stage":
        """Return a copy of this stage with function applied to the expression of each operand."""
        operands = [Operand(function(operand.expression), operand.axes) for operand in self.operands]
        return replace(self, operands=tuple(operands))

    def get_allocated_bytes(self) -> int:
        """Return the bytes of new blocks, over all nodes. They are negative for a stage that frees blocks."""
        if self.released is not None:
            return -self.released.nbytes
        if self.base is None:
            return sum([output.version.nbytes for output in self.outputs])
        nbytes = self.base.dtype.itemsize
        for chunks, (start, stop) in zip(self.base.blocks, self.written_region, strict=True):
            bounds = get_bounds(chunks)
            nbytes *= max(0, bounds[bisect_left(bounds, stop)] - bounds[bisect_right(bounds, start) - 1])
        return nbytes

    def is_block_shared(self, block: int) -> bool:
        if self.base is None:
            return False
        return is_empty_region(intersect_regions(self.base.get_block_region(block), self.written_region))

    def get_block_reads(self, block: int) -> Reads:
        reads: Reads = []
        tile_ranges = self.loop.get_tile_ranges(block)
        for operand in self.operands:
            collect_reads(operand.expression, operand.get_region(self.loop, tile_ranges), reads)
        return reads


def count_peak_bytes(stages: Iterable[Stage]) -> int:
    """Return the most bytes of new blocks that exist at once while stages run."""
    return max(accumulate([stage.get_allocated_bytes() for stage in stages], initial=0))


def group_reads(reads: Reads) -> dict[BlockKey, tuple[Version, Region]]:
    """Return, for each block key that reads touch, its version and the bounding box of what they touch."""
    parts: dict[BlockKey, tuple[Version, Region]] = {}
    for version, region in reads:
        for block, overlap in split_region(version.blocks, region):
            key = (version.id, block)
            known = parts.get(key)
            parts[key] = (version, overlap if known is None else merge_regions(known[1], overlap))
    return parts


class Environment(Struct, frozen=True, array_like=True, gc=False):
    """The state of the driver that a task runs under."""

    error_state: ErrorState = ("warn", "warn", "ignore", "warn")
    warning_filters: bytes = b""
    """Pickled warnings.filters, if any of them has the action "error"."""
    working_directory: bytes = b""
    settings: bytes = b""
    """Encoded user_code.client_settings.ClientSettings. They may hold credentials, and must not be stored."""
    packages: tuple[str, ...] = ()
    """The installed packages that a user's function may run."""
    setups: tuple[bytes, ...] | None = None
    """As in user_code.setups. None for a launch that cannot fail, which is indifferent to its client's."""


class Descriptor(Struct, array_like=True, gc=False):
    """One launch, or a batch of safe launches. It retires as a whole."""

    stages: list[Stage]
    environments: list[Environment]
    """One per stage."""


def encode_with_digests(value: object, payloads: dict[bytes, bytes]) -> bytes:
    """Encode value, naming each large payload by its digest and adding it to payloads."""

    def encode_payload(payload: Payload) -> bytes:
        if len(payload.data) <= MAX_INLINE_BYTES:
            return payload.data
        payloads[payload.get_digest()] = payload.data
        return payload.get_digest()

    return msgpack.encode(value, enc_hook=encode_payload)


def encode_inline(value: object) -> bytes:
    """Encode value together with all its payloads."""
    return msgpack.encode(value, enc_hook=lambda payload: payload.data)


def make_decoder(
    value_type: Any, payloads: Mapping[bytes, bytes] | None = None, resolved_type: type[Payload] = Payload
) -> Callable[[bytes], Any]:
    """Return a decoder for value_type. It resolves the digests of resolved_type, if there are payloads."""

    def decode_payload(payload_type: type[Payload], data: bytes) -> Payload:
        if payloads is not None and is_reference(data) and issubclass(payload_type, resolved_type):
            return payload_type(payloads[data], data)
        return payload_type(data)

    return msgpack.Decoder(value_type, dec_hook=decode_payload).decode
