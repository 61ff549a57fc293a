"""Tracks the files that installed libraries have read in this executor, and may serve from a cache."""

import os
from collections.abc import Mapping

from reorder.user_code.classification import CodeManifest

MAX_CACHED_FILES = 4096
MAX_LISTED_FILES = 1024
TIMESTAMP_TOLERANCE = 0.02
"""Seconds by which a timestamp may precede the change: two kernel ticks."""
_stat = os.stat
"""Executors replace the attribute of os with a version that records the path."""
_READER_PACKAGES = frozenset(["h5netcdf", "h5py", "netCDF4", "pandas", "scipy", "xarray", "zarr"])
"""They return the contents of a file only to a caller that names it."""
Signature = tuple[int, int] | None


def read_signature(path: str) -> Signature:
    """Return the inode and the change time, or None if there is no such file."""
    try:
        status = _stat(path)
    except OSError:
        return None
    return status.st_ino, status.st_ctime_ns


def can_have_changed(path: str, start_time: float) -> bool:
    """Return whether the timestamp of path is too recent to rule out a change after start_time."""
    if (signature := read_signature(path)) is None:
        return False
    is_whole_second = signature[1] % 1_000_000_000 == 0
    return signature[1] / 1e9 + is_whole_second + TIMESTAMP_TOLERANCE > start_time


class CachedFiles:
    def __init__(self) -> None:
        self._signatures: dict[str, Signature] = {}
        self._paths_by_code: dict[int, set[str]] = {}
        self._is_unverifiable = False
        self._has_implicit_cache = False
        """A package outside _READER_PACKAGES may hold the contents of a file."""

    def add_paths(
        self, signatures: Mapping[str, Signature], manifest: CodeManifest, read_time: float
    ) -> None:
        """A signature that precedes the read shows a later change whatever the clock of the file server."""
        for path, signature in signatures.items():
            self._paths_by_code.setdefault(manifest.code_digest, set()).add(path)
            self._has_implicit_cache |= not manifest.packages <= _READER_PACKAGES
            if path not in self._signatures:
                self._signatures[path] = signature
                # A second change could get the same timestamp, or the signature followed a compiled read.
                self._is_unverifiable |= os.path.isfile(path) and can_have_changed(path, read_time)

    def has_changed(self) -> bool:
        """Return whether a cache could differ from its file."""
        if self._is_unverifiable or len(self._signatures) > MAX_CACHED_FILES:
            return True
        return any(read_signature(path) != known for path, known in self._signatures.items())

    def can_reach_cache(self, manifest: CodeManifest) -> bool:
        """Return whether a function may get the contents of a file without naming or reading it."""
        return self._has_implicit_cache and not manifest.packages <= _READER_PACKAGES

    def find_reachable_paths(self, manifest: CodeManifest) -> set[str]:
        """Return the files that a function may get from a cache: it has read them before, or names them."""
        if not self._signatures:
            return set()
        prefixes = tuple(os.path.abspath(os.fsdecode(path)) for path in manifest.named_paths)
        named_paths = {path for path in self._signatures if path.startswith(prefixes)}
        return named_paths | self._paths_by_code.get(manifest.code_digest, set())
