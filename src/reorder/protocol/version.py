"""Immutable array versions, their division into blocks, and the placement of blocks on shards."""

import ast
from collections.abc import Mapping, Sequence
from functools import lru_cache
from math import prod
from typing import Any

import numpy as np
from msgspec import Struct, msgpack

from reorder.protocol.grid import Grid, Region, get_cell_region, get_chunk_counts, get_grid_shape
from reorder.protocol.identifiers import VersionId, VersionSerial

NO_VERSION_ID = VersionId(0)

BlockKey = tuple[VersionId, int]
"""(version id, linear block index). Every copy of a key has the same bytes, in every epoch."""


@lru_cache(maxsize=256)
def encode_dtype(dtype: np.dtype[Any]) -> str:
    """Return the wire form of a dtype."""
    if dtype.kind == "T":
        if dtype != np.dtype("T"):
            raise TypeError(f"dtype={dtype} is not supported; use StringDType() without options, or object")
        return "T"
    # h5py gives string fields metadata, which descr_to_dtype cannot parse.
    return repr(np.lib.format.drop_metadata(dtype).descr) if dtype.names else dtype.str


@lru_cache(maxsize=256)
def decode_dtype(code: str) -> np.dtype[Any]:
    """Invert encode_dtype."""
    description: Any = ast.literal_eval(code) if code[0] == "[" else code
    dtype: np.dtype[Any] = np.lib.format.descr_to_dtype(description)
    return dtype


def get_member_shard(member_index: int) -> int:
    """Return a shard number that stands for one member of the current epoch, and vice versa."""
    return ~member_index


@lru_cache(maxsize=256)
def _decode_assignments(data: bytes) -> tuple[dict[int, int], dict[int, list[int]]]:
    """Return the shard of each block, and the blocks of each shard."""
    shards: dict[int, int] = msgpack.decode(data)
    blocks: dict[int, list[int]] = {}
    for block, shard in shards.items():
        blocks.setdefault(shard, []).append(block)
    return shards, blocks


class Placement(Struct, frozen=True, array_like=True, omit_defaults=True, gc=False):
    """Spreads block_count blocks evenly, in order, over shard_count shards, starting at offset."""

    block_count: int
    shard_count: int
    offset: int
    assignments: bytes = b""
    """If not empty, the only blocks that exist, with their shards. Such a placement is never committed."""
    period: int = 0
    """If not 0, only the first period blocks are spread, and the others repeat them. Never committed."""

    def assign_blocks(self, shards: Mapping[int, int]) -> "Placement":
        """Return the placement that has only the blocks that are keys of shards."""
        assignments = msgpack.encode(dict(sorted(shards.items())))
        return Placement(self.block_count, self.shard_count, self.offset, assignments)

    def get_all_blocks(self) -> Sequence[int]:
        return list(_decode_assignments(self.assignments)[0]) if self.assignments else range(self.block_count)

    def get_shard(self, block: int) -> int:
        if self.assignments:
            return _decode_assignments(self.assignments)[0][block]
        count = self.period or self.block_count
        return (self.offset + block % count * self.shard_count // count) % self.shard_count

    def get_blocks(self, shard: int) -> Sequence[int]:
        """Return the blocks of one shard, without a visit to the others."""
        if self.assignments:
            return _decode_assignments(self.assignments)[1].get(shard, ())
        if shard >= self.shard_count:
            return range(0)
        rank, count = (shard - self.offset) % self.shard_count, self.period or self.block_count
        blocks = range(-(-rank * count // self.shard_count), -(-(rank + 1) * count // self.shard_count))
        if not self.period:
            return blocks
        return sorted(block for first in blocks for block in range(first, self.block_count, self.period))


class Version(Struct, frozen=True, eq=False, array_like=True, gc=False):
    """One immutable value of an array. Instances compare by identity.

    A block is a box of whole tiles, stored in C order. It is the unit of storage, transfer and issue.
    """

    serial: VersionSerial
    """Name in program order. The driver and its runahead fork assign the same serials."""
    dtype_code: str
    blocks: Grid
    placement: Placement
    id: VersionId = NO_VERSION_ID
    """Name on the nodes. Each dispatch, including a full replay, assigns an id that was never used before.

    In the driver, core.versions.VersionTable owns it. It is NO_VERSION_ID unless the version is on the nodes.
    """

    @property
    def shape(self) -> tuple[int, ...]:
        return get_grid_shape(self.blocks)

    @property
    def dtype(self) -> np.dtype[Any]:
        return decode_dtype(self.dtype_code)

    @property
    def nbytes(self) -> int:
        return prod(get_grid_shape(self.blocks)) * decode_dtype(self.dtype_code).itemsize

    @property
    def block_counts(self) -> tuple[int, ...]:
        return get_chunk_counts(self.blocks)

    def get_block_region(self, block: int) -> Region:
        return get_cell_region(self.blocks, block)

    def get_region_nbytes(self, region: Region) -> int:
        return prod([stop - start for start, stop in region]) * decode_dtype(self.dtype_code).itemsize
