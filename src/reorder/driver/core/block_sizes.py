"""The sizes and the primaries of all blocks of a version, as arrays."""

from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from reorder.protocol.cluster import View
from reorder.protocol.grid import get_bounds
from reorder.protocol.version import Placement, Version


def get_primaries(placement: Placement, view: View) -> NDArray[np.intp]:
    """Return the index of the member that computes and holds each block."""
    count = placement.period or placement.block_count
    ranks = np.arange(placement.block_count) % count * placement.shard_count // count
    primaries: NDArray[np.intp] = np.array([shard.holders[0] for shard in view.shards])
    return primaries[(placement.offset + ranks) % placement.shard_count]


def get_block_bytes(version: Version) -> NDArray[np.float64]:
    sizes = np.full((), version.dtype.itemsize, float)
    for chunks in version.blocks:
        sizes = np.multiply.outer(sizes, np.diff(get_bounds(chunks)))
    return sizes.ravel()


def count_member_bytes(versions: Iterable[Version], view: View) -> NDArray[np.float64]:
    """Return the bytes of versions of which each member is the primary."""
    totals = np.zeros(len(view.members))
    for version in versions:
        totals += np.bincount(get_primaries(version.placement, view), get_block_bytes(version), len(totals))
    return totals
