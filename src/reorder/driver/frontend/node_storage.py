"""Predicts whether a result fills a node, which large blocks can do while the cluster has capacity.

See journal/bugs/last-attempts-on-stops.md.
"""

from collections.abc import Collection
from functools import reduce
from math import prod
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from reorder.primitives.tiling import get_max_chunk
from reorder.protocol.cluster import View
from reorder.protocol.grid import get_bounds
from reorder.protocol.version import Version

RESERVE_FRACTION = 0.05
"""Of the storage of a node, for fetched fragments. A shuffle gets at least one block, for fragmentation."""


class NodeOverflowError(Exception):
    """A launch with checks_node_storage has not been submitted, because its commit would overfill a node."""


class PlannedResult(NamedTuple):
    layout: Version
    scale: float = 1
    """The size of each block of the result, relative to that of layout."""
    is_shuffled: bool = False


def _count_member_bytes(view: View, shard_bytes: NDArray[np.float64]) -> NDArray[np.float64]:
    shards, members = np.array(
        [(i, member) for i, item in enumerate(view.shards) for member in item.holders]
    ).T
    return np.bincount(members, shard_bytes[shards], len(view.members)).astype(np.float64)


def _count_version_bytes(view: View, version: Version) -> NDArray[np.float64]:
    """Return the bytes of all copies of version on each member."""
    sizes = reduce(np.multiply.outer, [np.diff(get_bounds(chunks)) for chunks in version.blocks], np.ones(1))
    blocks, shard_count = list(version.placement.get_all_blocks()), len(view.shards)
    shards = [version.placement.get_shard(block) % shard_count for block in blocks]
    shard_bytes = np.bincount(shards, sizes.ravel()[blocks] * version.dtype.itemsize, shard_count)
    return _count_member_bytes(view, shard_bytes.astype(np.float64))


def exceeds_node_storage(
    view: View, planned: PlannedResult, inputs: Collection[Version], stored_bytes: int, is_rest_even: bool
) -> bool:
    """Return whether all copies of planned and of stored_bytes, which include inputs, overfill a node.

    Without is_rest_even, the data other than inputs counts as placed like planned, as in a loop.
    """
    result, scale, is_shuffled = planned
    member_bytes = scale * (result_bytes := _count_version_bytes(view, result))
    input_bytes = sum(version.nbytes for version in inputs)
    own_fraction = min(1, stored_bytes / max(1, input_bytes))  # After a partial write, versions share blocks.
    for version in inputs:
        member_bytes = member_bytes + own_fraction * _count_version_bytes(view, version)
    even_shares = _count_member_bytes(view, np.full(len(view.shards), 1 / len(view.shards)))
    member_bytes = member_bytes + max(0, stored_bytes - input_bytes) * (
        even_shares if is_rest_even else result_bytes / result.nbytes
    )
    limits = np.array([member.memory_bytes + member.disk_bytes for member in view.members])
    block_bytes = prod(map(get_max_chunk, result.blocks)) * result.dtype.itemsize if is_shuffled else 0
    return bool((member_bytes > limits - np.maximum(RESERVE_FRACTION * limits, block_bytes)).any())
