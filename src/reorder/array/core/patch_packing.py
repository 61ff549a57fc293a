"""Joins many small stored patches into one array. Each line visits every version of its operands."""

from collections import Counter
from math import prod

from reorder.array.core.graphs import MAX_TREE_INSTRUCTIONS
from reorder.array.core.redistribution import get_policy
from reorder.array.core.views import apply_view, make_slice_view
from reorder.driver.launch import Launch
from reorder.primitives.expressions import Concatenate, Expression, Graph, Overlay, Stored, Strided
from reorder.primitives.tiling import make_single_tile
from reorder.protocol.grid import encode_chunks
from reorder.protocol.version import Version

MAX_UNPACKED_OPERANDS = 64
"""Up to this many, a patch shares the blocks of the assigned array, which the program may still hold."""

MIN_PACKED_PATCHES = 8


def _get_whole_version(patch: Expression) -> Version | None:
    """Return the version of which patch is a view of the same size."""
    base = patch.base if type(patch) is Strided else patch
    return base.version if type(base) is Stored and prod(base.shape) == prod(patch.shape) else None


def pack_patches(launch: Launch, overlay: Expression) -> Expression:
    """If overlay is about to become part of a graph with many operands, store its patches as fewer arrays."""
    if type(overlay) is not Overlay or len(overlay.operands) <= MAX_TREE_INSTRUCTIONS:
        return overlay
    operands = list(overlay.operands)
    if type(operands[0]) is not Graph or len(operands[0].operands) <= MAX_UNPACKED_OPERANDS:
        return overlay
    use_counts, groups = Counter(map(_get_whole_version, operands)), dict[tuple[int, ...], list[int]]()
    for index, patch in enumerate(operands):
        is_small = 0 < prod(patch.shape) <= launch.session.cluster_shape.max_block_elements
        if is_small and (version := _get_whole_version(patch)) and use_counts[version] == 1:
            groups.setdefault(patch.shape[1:], []).append(index)
    for row_shape, indices in groups.items():
        patches = tuple([operands[index] for index in indices])
        lengths = [patch.shape[0] for patch in patches]
        joined = Concatenate(
            (sum(lengths), *row_shape), overlay.dtype_code, patches, 0, encode_chunks(lengths)
        )
        if len(indices) >= MIN_PACKED_PATCHES and get_policy(launch).can_keep(joined):
            stored, start = launch.evaluate(joined, (joined.lengths, *make_single_tile(row_shape))), 0
            for index, length in zip(indices, lengths, strict=True):
                operands[index] = apply_view(stored, make_slice_view(stored.shape, 0, start, length))
                start += length
    return overlay.replace_children(tuple(operands))
