"""Temporary data directories: their location, and the removal of those whose launcher was killed."""

import os
import shutil
import tempfile
from contextlib import suppress
from pathlib import Path

import psutil

from reorder.deploy.directories import is_directory_locked

_PREFIX = "reorder-"
_MARKER_NAME = "remove-when-unlocked"
_DISK_DIRECTORY = "/var/tmp"


def get_temporary_root() -> Path:
    """Return the system's temporary directory, unless that is a /tmp in RAM, where spilling frees nothing."""
    root = tempfile.gettempdir()
    if root == "/tmp" and is_memory_backed(Path(root)) and os.access(_DISK_DIRECTORY, os.W_OK):
        return Path(_DISK_DIRECTORY)
    return Path(root)


def is_memory_backed(path: Path) -> bool:
    """Return whether files under path occupy RAM, as everywhere on a diskless host."""
    file_systems = {Path(mount.mountpoint): mount.fstype for mount in psutil.disk_partitions(all=True)}
    path = path.resolve()
    mount_point = next((parent for parent in (path, *path.parents) if parent in file_systems), path)
    return file_systems.get(mount_point) in ("tmpfs", "ramfs", "rootfs")


def create_temporary_directory() -> Path:
    root = get_temporary_root()
    for marker in root.glob(f"{_PREFIX}*/{_MARKER_NAME}"):
        with suppress(OSError):
            if _is_abandoned(marker):
                shutil.rmtree(marker.parent)
    return Path(tempfile.mkdtemp(prefix=_PREFIX, dir=root))


def set_temporary_marker(directory: Path, is_temporary: bool) -> None:
    """Record whether directory may be removed once it is unlocked. Call this only while it is locked."""
    if is_temporary:
        (directory / _MARKER_NAME).write_bytes(_make_marker_content(directory))
    else:
        (directory / _MARKER_NAME).unlink(missing_ok=True)


def _make_marker_content(directory: Path) -> bytes:
    """It matches no copy, no renamed directory, and no other host, whose lock may be invisible."""
    return os.fsencode(f"{os.uname().nodename} {directory.name} {directory.lstat().st_ino}")


def _is_abandoned(marker: Path) -> bool:
    return (
        marker.parent.lstat().st_uid == os.geteuid()
        and marker.read_bytes() == _make_marker_content(marker.parent)
        and not is_directory_locked(marker.parent)
    )
