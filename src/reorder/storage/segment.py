"""The segment file format. docs/operations/storage.md specifies it."""

import errno
import logging
import os
import re
import secrets
import struct
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import NamedTuple

import xxhash

from reorder.durability import sync_path
from reorder.protocol.identifiers import VersionId
from reorder.protocol.messages import Location
from reorder.protocol.version import BlockKey
from reorder.storage.interface import CorruptSegmentError
from reorder.storage.mapping import PAGE_BYTES, Mapping, round_up
from reorder.storage.page_checksums import (
    BlockPart,
    encode_table,
    get_table_bytes,
    hash_pages,
    is_part_intact,
)

logger = logging.getLogger(__name__)

MAGIC = b"RORSEGMT"
FORMAT_VERSION = 2
"""Version 1 has no page checksums. Blocks that need none are still written in it."""
HEADER_BYTES = 64
TEMPORARY_SUFFIX = ".tmp"
_HEADER = struct.Struct("<8sI4xQQ32x")
_FILE_NAME = re.compile(r"(-?\d+)_(-?\d+)_[0-9a-f]{16}\.segment(\.tmp)?")
_WRITE_CHUNK_BYTES = 4 << 20
_READ_CHUNK_BYTES = 512 << 10
_DATA_LOSS_ERRORS = {errno.ENOENT, errno.EIO, errno.EBADMSG, errno.EUCLEAN}


class SegmentFile(NamedTuple):
    key: BlockKey
    inode: tuple[int, int, int]
    """st_dev, st_ino and the checksum. In a union of file systems, inode numbers can repeat."""
    location: Location


def create_segment_path(directory: Path, key: BlockKey) -> str:
    """Return a path that was never used, so that a pending unlink cannot remove a newer copy of key."""
    return f"{directory}/{key[0]}_{key[1]}_{secrets.token_hex(8)}.segment"


def get_segment_disk_bytes(nbytes: int) -> int:
    """Return what counts against the disk limit. The page checksums, 0.2% of the block, do not."""
    return round_up(HEADER_BYTES + nbytes, PAGE_BYTES)


def compute_checksum(data: memoryview) -> int:
    digest = xxhash.xxh3_64()
    digest.update(data)
    return digest.intdigest()


def write_segment(path: str, data: memoryview, is_cancelled: Callable[[], bool]) -> int | None:
    """Create a segment atomically, without fsync, and return its checksum; None if cancelled.

    data may be overwritten once is_cancelled() is true, so the last check follows the last read.
    """
    temporary_path = Path(path + TEMPORARY_SUFFIX)
    digest, has_table, page_hashes = xxhash.xxh3_64(), get_table_bytes(len(data)) > 0, list[int]()
    try:
        with open(os.open(temporary_path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600), "wb") as file:
            file.seek(HEADER_BYTES)
            for start in range(0, len(data), _WRITE_CHUNK_BYTES):
                chunk = data[start : start + _WRITE_CHUNK_BYTES]
                digest.update(chunk)
                page_hashes += hash_pages(chunk) if has_table else ()
                file.write(chunk)
                if is_cancelled():
                    return None
            file.write(encode_table(page_hashes, digest.intdigest()))
            file.seek(0)
            file.write(_HEADER.pack(MAGIC, FORMAT_VERSION if has_table else 1, len(data), digest.intdigest()))
        temporary_path.rename(path)
    finally:
        temporary_path.unlink(missing_ok=True)
    return digest.intdigest()


@contextmanager
def detect_data_loss(path: str) -> Iterator[None]:
    """Raise CorruptSegmentError for an OSError that makes data unavailable. EMFILE and others propagate."""
    try:
        yield
    except OSError as error:
        if error.errno in _DATA_LOSS_ERRORS:
            raise CorruptSegmentError(path) from error
        raise


def map_segment(location: Location, part: BlockPart | None = None, *, verify: bool = True) -> Mapping:
    """Map the header and the block of a segment read-only. With part, only part may be read."""
    stop = location.offset + location.nbytes
    with detect_data_loss(location.path), open(location.path, "rb", buffering=0) as file:
        if os.fstat(file.fileno()).st_size != _get_file_bytes(location):
            raise CorruptSegmentError(location.path)
        if verify:
            verify_file_range(file.fileno(), location, location.token, part)
        return Mapping(file.fileno(), stop, writable=False, populate=verify and part is None)


def _get_file_bytes(location: Location) -> int:
    return location.offset + location.nbytes + location.has_page_checksums * get_table_bytes(location.nbytes)


def verify_file_range(descriptor: int, location: Location, checksum: int, part: BlockPart | None) -> None:
    """Raise CorruptSegmentError unless part, or without one the whole block, is intact."""
    if not is_part_intact(descriptor, location, checksum, part) and (
        compute_file_checksum(descriptor, location) != checksum
    ):
        raise CorruptSegmentError(location.path)


def compute_file_checksum(descriptor: int, location: Location, page_hashes: list[int] | None = None) -> int:
    """Use read, which reports a bad sector as OSError. An access through a mapping would raise SIGBUS.

    The hashes of the pages are appended to page_hashes.
    """
    digest = xxhash.xxh3_64()
    chunk = memoryview(bytearray(min(_READ_CHUNK_BYTES, location.nbytes)))
    offset, stop = location.offset, location.offset + location.nbytes
    with detect_data_loss(location.path):
        while offset < stop and (nbytes := os.preadv(descriptor, [chunk[: stop - offset]], offset)):
            digest.update(chunk[:nbytes])
            if page_hashes is not None:
                page_hashes += hash_pages(chunk[:nbytes])
            offset += nbytes
    return digest.intdigest()


def list_version_ids(directory: Path) -> dict[Path, int]:
    """Return the version id in the name of each segment."""
    matches = {path: _FILE_NAME.fullmatch(path.name) for path in directory.glob("*.segment")}
    return {path: int(match[1]) for path, match in matches.items() if match}


def rename_segments(directory: Path, check_lease: Callable[[], None]) -> None:
    """Give each segment a path that was never used. check_lease is called before each rename."""
    for path in list(directory.glob("*.segment")):
        if match := _FILE_NAME.fullmatch(path.name):
            check_lease()
            with suppress(FileNotFoundError):
                path.rename(create_segment_path(directory, (VersionId(int(match[1])), int(match[2]))))
    sync_path(directory)


def find_conflicting_segments(paths: Iterable[Path]) -> list[Path]:
    """Return the segments of the first key that has several of paths, with different checksums."""
    paths_by_key = defaultdict[str, list[Path]](list)
    for path in paths:
        paths_by_key[path.name.rpartition("_")[0]].append(path)
    for group in paths_by_key.values():
        checksums = set()
        for path in group if len(group) > 1 else ():
            with suppress(OSError):
                if isinstance(location := _read_location(str(path)), Location):
                    checksums.add(location.token)
        if len(checksums) > 1:
            return sorted(group)
    return []


def scan_segments(directory: Path) -> tuple[list[SegmentFile], list[str]]:
    """Return the segments of directory, newest first, and the paths of those that cannot be read at present.

    The torn and the temporary ones are deleted. A file of an unknown format version is corrupt or from a
    later release, so it is neither used nor deleted.
    """
    segments, unreadable_paths, invalid_paths = [], [], []
    for path in directory.iterdir():
        match = _FILE_NAME.fullmatch(path.name)
        if match is None:
            continue
        try:
            location = None if match[3] else _read_location(str(path))
            if location is None:
                invalid_paths.append(path)
            elif isinstance(location, int):
                logger.warning(
                    "Ignoring %s: it has format version %d, expected at most %d",
                    path,
                    location,
                    FORMAT_VERSION,
                )
            else:
                segments.append((path.stat().st_mtime_ns, _describe_segment(location)))
        except OSError as error:
            if error.errno not in _DATA_LOSS_ERRORS:
                raise
            unreadable_paths.append(str(path))
    for path in invalid_paths:
        path.unlink()
    return [segment for _, segment in sorted(segments, key=lambda item: -item[0])], unreadable_paths


def parse_segment_key(path: str) -> BlockKey:
    version_id, block, _ = os.path.basename(path).split("_")
    return VersionId(int(version_id)), int(block)


def verify_segment(path: str) -> SegmentFile | None:
    """Return None if the bytes of path are wrong. Raise OSError if they cannot be read."""
    if not isinstance(location := _read_location(path), Location):
        return None
    try:
        map_segment(location)
    except CorruptSegmentError as error:
        if isinstance(error.__cause__, OSError):
            raise error.__cause__ from None
        return None
    return _describe_segment(location)


def _describe_segment(location: Location) -> SegmentFile:
    status = os.stat(location.path)
    return SegmentFile(
        parse_segment_key(location.path), (status.st_dev, status.st_ino, location.token), location
    )


def _read_location(path: str) -> Location | int | None:
    """Return None for a torn file, and the format version if that is unknown."""
    with open(path, "rb", buffering=0) as file:
        header = file.read(HEADER_BYTES).ljust(HEADER_BYTES, b"\0")
        file_bytes = os.fstat(file.fileno()).st_size
    magic, version, nbytes, checksum = _HEADER.unpack(header)
    if magic != MAGIC or version == 0:
        return None
    if version > FORMAT_VERSION:
        return int(version)
    location = Location(path, HEADER_BYTES, nbytes, checksum, True, has_page_checksums=version > 1)
    return location if file_bytes == _get_file_bytes(location) else None
