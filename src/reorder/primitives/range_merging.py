"""Reads nearby ranges of an object with one request."""

from collections.abc import Sequence

from reorder.primitives.block_store import BlockStore, RangeRead

MAX_GAP_BYTES = 1 << 20
"""A request to an object store takes about as much processor time as this many bytes."""
MAX_BUFFERED_BYTES = 32 << 20


def read_merged_ranges(store: BlockStore, ranges: Sequence[RangeRead]) -> None:
    """Like store.read_ranges, for buffers of bytes. Only neighbors in ranges are merged."""
    groups: list[list[RangeRead]] = []
    for item in ranges:
        if groups and _can_extend(groups[-1], item):
            groups[-1].append(item)
        else:
            groups.append([item])
    batch, nbytes = list[list[RangeRead]](), 0
    for group in groups:
        batch.append(group)
        nbytes += _get_stop(group[-1]) - group[0][1]
        if nbytes >= MAX_BUFFERED_BYTES or group is groups[-1]:
            _read_groups(store, batch)
            batch, nbytes = [], 0


def _get_stop(item: RangeRead) -> int:
    return item[1] + len(item[2])


def _can_extend(group: Sequence[RangeRead], item: RangeRead) -> bool:
    return (
        item[0] == group[0][0]
        and 0 <= item[1] - _get_stop(group[-1]) <= MAX_GAP_BYTES
        and _get_stop(item) - group[0][1] <= MAX_BUFFERED_BYTES
    )


def _read_groups(store: BlockStore, groups: Sequence[Sequence[RangeRead]]) -> None:
    merged = [
        (*first[:2], memoryview(bytearray(_get_stop(others[-1]) - first[1]))) if others else first
        for first, *others in groups
    ]
    store.read_ranges(merged)
    for group, (_, start, data) in zip(groups, merged, strict=True):
        for _, offset, buffer in group if len(group) > 1 else ():
            buffer[:] = data[offset - start : offset - start + len(buffer)]
