"""The names that have a meaning in a Zarr store."""

import posixpath
from collections.abc import Iterable
from itertools import accumulate

NODE_METADATA_NAMES = ("zarr.json", ".zarray", ".zgroup")
"""One of these marks a directory as an array or a group."""

METADATA_NAMES = (*NODE_METADATA_NAMES, ".zattrs", ".zmetadata")

STAGING_PREFIX = ".reorder-"

STAGING_ROOT = f"{STAGING_PREFIX}staging"
"""Holds the staged objects and the locks of an object store."""


def is_metadata_key(key: str) -> bool:
    return key.rpartition("/")[2] in METADATA_NAMES


def is_foreign_entry(name: str) -> bool:
    """Return whether an entry in the root of a store belongs to a writer or to the file system."""
    return name.startswith(STAGING_PREFIX) or name == "lost+found"


def get_publication_rank(key: str) -> tuple[bool, int, bool]:
    """Order chunks before metadata, and an array's metadata before the consolidated copy above it."""
    return is_metadata_key(key), -key.count("/"), key.endswith(".zmetadata")


def is_at_or_below(path: str, prefix: str) -> bool:
    return not prefix or path == prefix or path.startswith(prefix + "/")


def list_prefixes(paths: Iterable[str]) -> list[str]:
    """Return paths and the groups between each of them and the root."""
    return sorted(
        {prefix for path in paths if path for prefix in accumulate(path.split("/"), posixpath.join)}
    )
