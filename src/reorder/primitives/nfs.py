"""Works around the caches of an NFS client. See "Data and metadata coherence" in nfs(5)."""

import errno
import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager, suppress

REMOVAL_ERRORS = (errno.ENOENT, errno.ESTALE)
"""A call on an open file or directory gives ESTALE if another host has removed it."""
SILLY_RENAME_PREFIX = ".nfs"
"""Of the name that a removed file has while it is open. Removing that name gives EBUSY."""


def revalidate_directories(directories: Iterable[str | os.PathLike[str]]) -> None:
    """Make lookups in directories see the changes of other hosts. A parent must precede its children.

    The result of a lookup, also of a failed one, is cached for up to a minute unless its directory is opened.
    """
    for directory in directories:
        with suppress(OSError):
            os.close(os.open(directory, os.O_RDONLY | os.O_DIRECTORY))


@contextmanager
def suppress_removal() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in REMOVAL_ERRORS:
            raise
