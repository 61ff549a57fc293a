"""Applies a list of renames. Run as a script, it outlives a client that is killed while it publishes.

The script starts without site-packages, so this module imports only the standard library.
"""

import errno
import json
import os
import sys
from contextlib import suppress

_AT_FDCWD = -100
_RENAME_EXCHANGE = 2
HEARTBEAT_RENAME_COUNT = 256


def exchange_paths(first: str, second: str) -> None:
    """Swap two paths atomically. Raises OSError with EINVAL on a file system that cannot, such as NFS."""
    import ctypes  # Most lists need no exchange, and the import would double the script's start-up time.

    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(_AT_FDCWD, os.fsencode(first), _AT_FDCWD, os.fsencode(second), _RENAME_EXCHANGE):
        error_number = ctypes.get_errno()
        raise OSError(error_number, os.strerror(error_number), first, None, second)


def rename_path(source: str, destination: str) -> None:
    """Like os.rename. NFS can report an error for a rename that it has performed, and then retransmitted."""
    inode = os.lstat(source).st_ino
    try:
        os.rename(source, destination)
    except FileNotFoundError:
        with suppress(OSError):
            # This discards cached lookups, and fails if another program has taken over the plan.
            for path in (source, destination):
                os.close(os.open(os.path.dirname(path), os.O_RDONLY))
            if os.lstat(destination).st_ino == inode:
                return
        raise


def apply_renames(directory: str, renames: list[tuple[str | None, str]]) -> None:
    """Move each source, which is below directory, onto its destination. A source of None removes it.

    Every call names a path below directory, so renaming directory stops this function.
    """
    for index, (source, destination) in enumerate(renames):
        if index % HEARTBEAT_RENAME_COUNT == 0:
            os.utime(directory)
        if source is not None and not (os.path.isdir(source) and os.path.lexists(destination)):
            rename_path(source, destination)
            continue
        if source is not None:
            try:
                exchange_paths(source, destination)
                continue
            except OSError as error:
                if error.errno not in (errno.EINVAL, errno.ENOSYS, errno.EOPNOTSUPP):
                    raise
        rename_path(destination, f"{directory}/previous-{os.urandom(8).hex()}")
        if source is not None:
            rename_path(source, destination)


if __name__ == "__main__":
    apply_renames(*json.load(sys.stdin))
