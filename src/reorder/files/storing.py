"""store: assigns Arrays to other objects in place, after keeping the values of the arrays that read those."""

import os
from typing import Any

import zarr

from reorder.array.core.array import Array
from reorder.array.core.lowering import create_snapshot
from reorder.array.indexing.storing import select_ranges, write_slabs
from reorder.files.locations import join_key, resolve_location
from reorder.files.object_store.clients import make_client
from reorder.files.opened_arrays import forget_sources
from reorder.files.sessions import WriteBarrier
from reorder.files.zarr_layout import iterate_cells
from reorder.files.zarr_metadata import get_layout


def store(sources: Any, targets: Any, regions: Any = None, *, lock: Any = None) -> None:
    """Assign each source to its target, or to a tuple of slices of it, one slab of tiles at a time.

    The write is not atomic: after an error, a target holds the slabs before the one that failed. A lock
    object is held during each assignment. True and False have no effect, because the writes are sequential.
    Arrays that read a target that is a zarr.Array keep their values.
    """
    if isinstance(sources, Array):
        sources, targets = [sources], [targets]
    if not isinstance(regions, list):
        regions = [regions] * len(sources)
    if not len(sources) == len(targets) == len(regions) or not all(
        isinstance(item, Array) for item in sources
    ):
        raise ValueError("sources must be Arrays, and there must be as many targets and regions as sources")
    selections = list(map(select_ranges, sources, targets, regions))
    snapshots = list(map(create_snapshot, sources))
    if paths := [path for item in zip(targets, selections, strict=True) for path in _list_chunk_paths(*item)]:
        barrier = WriteBarrier(source.session for source in sources)
        barrier.protect_readers([], paths)
        forget_sources(paths)
        barrier.commit_launches()
    for source, target, ranges in zip(snapshots, targets, selections, strict=True):
        write_slabs(source, target, ranges, lock)


def _list_chunk_paths(target: Any, ranges: list[range]) -> list[str]:
    """Return the names by which sources know the files that an assignment to ranges of target changes."""
    if not isinstance(target, zarr.Array) or target.read_only or not all(ranges):
        return []
    location, path = resolve_location(target.store_path)
    if isinstance(location, str):
        directory = os.path.realpath(os.path.join(location, path))
    else:
        directory = make_client(location).get_url(path)
    layout = get_layout(target)
    cells = iterate_cells(tuple(item if item.step > 0 else item[::-1] for item in ranges), layout.file_shape)
    return [join_key(directory, layout.key_format.format(*cell.position)) for cell in cells]
