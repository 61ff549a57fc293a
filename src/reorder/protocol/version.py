"""Immutable array versions, their division into blocks, and the placement of blocks on shards."""

import ast
from functools import lru_cache
from math import prod
from typing import Any

import numpy as np
from msgspec import Struct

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
    return repr(dtype.descr) if dtype.names else dtype.str


@lru_cache(maxsize=256)
def decode_dtype(code: str) -> np.dtype[Any]:
    """Invert encode_dtype."""
    description: Any = ast.literal_eval(code) if code[0] == "[" else code
    dtype: np.dtype[Any] = np.lib.format.descr_to_dtype(description)
    return dtype


class Placement(Struct, frozen=True, array_like=True, gc=False):
    """Spreads block_count blocks evenly, in order, over shard_count shards, starting at offset."""

    block_count: int
    shard_count: int
    offset: int

    def get_shard(self, block: int) -> int:
        return (self.offset + block * self.shard_count // self.block_count) % self.shard_count

    def get_blocks(self, shard: int) -> range:
        """Return the blocks of one shard, in constant time."""
        if shard >= self.shard_count:
            return range(0)
        rank = (shard - self.offset) % self.shard_count
        return range(
            -(-rank * self.block_count // self.shard_count),
            -(-(rank + 1) * self.block_count // self.shard_count),
        )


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
    """Name on the nodes. Each dispatch, including a replay, assigns an id that was never used before.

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
