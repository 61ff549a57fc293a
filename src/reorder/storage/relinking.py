"""Restores the hard links between segments, which a copy of their directory may have lost."""

import filecmp
import os
from contextlib import suppress

from reorder.storage.segment import TEMPORARY_SUFFIX, SegmentFile, get_segment_disk_bytes


def relink_segments(segments: list[SegmentFile], max_bytes: int) -> list[SegmentFile]:
    """If segments take more than max_bytes, make the files with equal contents links to one inode.

    Blocks of different indices stay separate, because a repair shares a buffer only within one shard.
    """
    sizes = {segment.inode: get_segment_disk_bytes(segment.location.nbytes) for segment in segments}
    if sum(sizes.values()) <= max_bytes:
        return segments
    originals: dict[tuple[int, int, int], list[SegmentFile]] = {}
    result = []
    for segment in segments:
        identity = (segment.key[1], segment.location.nbytes, segment.location.token)
        candidates = originals.setdefault(identity, [])
        original = next((item for item in candidates if _link_if_equal(item, segment)), None)
        if original is None:
            candidates.insert(0, segment)
            del candidates[2:]  # One of them can be corrupt, or have as many links as the file system allows.
        result.append(segment._replace(inode=(original or segment).inode))
    return result


def _link_if_equal(original: SegmentFile, segment: SegmentFile) -> bool:
    """Return whether segment now has the inode of original."""
    if original.inode == segment.inode:
        return True
    source_path, path = original.location.path, segment.location.path
    with suppress(OSError):
        if filecmp.cmp(source_path, path, shallow=False):
            os.link(source_path, path + TEMPORARY_SUFFIX)
            os.replace(path + TEMPORARY_SUFFIX, path)
            return True
    return False
