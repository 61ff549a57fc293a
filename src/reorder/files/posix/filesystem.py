"""File system operations that the standard library lacks."""

import os
import re
import stat
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from reorder.durability import sync_path

_SYNC_THREAD_COUNT = 8
_ACL_ATTRIBUTES = ("system.posix_acl_access", "system.posix_acl_default", "system.nfs4_acl")


def sync_tree(path: str) -> None:
    """Make a file, or a directory and everything in it, durable."""
    paths = [
        os.path.join(directory, name)
        for directory, subdirectory_names, file_names in os.walk(path)
        for name in (*file_names, *subdirectory_names)
    ]
    # A journaling file system serves concurrent calls with one commit.
    with ThreadPoolExecutor(_SYNC_THREAD_COUNT) as pool:
        list(pool.map(sync_path, [*paths, path]))


def get_mount_id(path: str) -> str:
    """Identify the mount of path. A rename cannot leave it, even for a bind mount of the same device."""
    descriptor = os.open(path, os.O_PATH)
    try:
        return str(re.findall(r"mnt_id:\s*(\d+)", Path(f"/proc/self/fdinfo/{descriptor}").read_text()))
    finally:
        os.close(descriptor)


def copy_permissions(source: str, destination: str) -> None:
    """Copy the owner, group, mode and access control lists, as far as this user may set them."""
    status = os.stat(source)
    for owner in ((-1, status.st_gid), (status.st_uid, -1)):
        with suppress(OSError):
            os.chown(destination, *owner)
    for name in _ACL_ATTRIBUTES:
        with suppress(OSError):
            os.setxattr(destination, name, os.getxattr(source, name))
    with suppress(PermissionError):
        os.chmod(destination, stat.S_IMODE(status.st_mode))
