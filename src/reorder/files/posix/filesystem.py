"""File system operations that the standard library lacks."""

import _thread
import errno
import fcntl
import os
import re
import shutil
import stat
import struct
import threading
from collections.abc import Callable, Iterator
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from reorder.durability import sync_path
from reorder.primitives.contexts import contextmanager

_MAX_THREAD_COUNT = 8
_FS_IOC_FSGETXATTR = 0x801C581F
_FS_XFLAG_PROJINHERIT = 0x200
_ACL_ATTRIBUTES = ("system.posix_acl_access", "system.posix_acl_default", "system.nfs4_acl")


def sync_tree(path: str) -> None:
    """Make a file, or a directory and everything in it, durable."""
    paths = [
        os.path.join(directory, name)
        for directory, subdirectory_names, file_names in os.walk(path)
        for name in (*file_names, *subdirectory_names)
    ]
    # A journaling file system serves concurrent calls with one commit.
    call_in_threads(sync_path, [*paths, path])


def remove_tree(path: str) -> None:
    """Remove what can be removed. Interrupted in the main thread, rmtree would close a descriptor twice."""
    if threading.current_thread() is threading.main_thread():
        call_in_threads(partial(shutil.rmtree, ignore_errors=True), [path])
    else:  # A background thread must not start an unnamed one. See driver.netcdf_finalizers.
        shutil.rmtree(path, ignore_errors=True)


def call_in_threads(function: Callable[[str], object], paths: list[str]) -> None:
    """The locks are primitive, because KeyboardInterrupt can leave those of a Future or a Thread acquired."""
    errors: list[BaseException] = []

    def run_calls(batch: list[str], lock: _thread.LockType) -> None:
        try:
            for path in batch:
                function(path)
        except BaseException as error:
            errors.append(error)
        finally:
            lock.release()

    locks = [_thread.allocate_lock() for _ in paths[:_MAX_THREAD_COUNT]]
    for index, lock in enumerate(locks):
        lock.acquire()
        _thread.start_new_thread(run_calls, (paths[index :: len(locks)], lock))
    for lock in locks:
        lock.acquire()
    if errors:
        raise errors[0]


def get_mount_id(path: str) -> str:
    """Identify the mount of path. A rename cannot leave it, even for a bind mount of the same device."""
    descriptor = os.open(path, os.O_PATH)
    try:
        return str(re.findall(r"mnt_id:\s*(\d+)", Path(f"/proc/self/fdinfo/{descriptor}").read_text()))
    finally:
        os.close(descriptor)


def get_quota_project(directory: str) -> int:
    """Return the project id that directory gives its entries, or 0. No file of another can be moved there."""
    with suppress(OSError):
        descriptor = os.open(directory, os.O_RDONLY | os.O_DIRECTORY)
        try:
            flags, project_id = struct.unpack(
                "I8xI12x", fcntl.ioctl(descriptor, _FS_IOC_FSGETXATTR, bytes(28))
            )
        finally:
            os.close(descriptor)
        return int(project_id) if flags & _FS_XFLAG_PROJINHERIT else 0
    return 0


def copy_permissions(source: str, destination: str) -> None:
    """Copy the owner, group, mode and access control lists, as far as this user may set them."""
    status = os.stat(source)
    for owner in ((-1, status.st_gid), (status.st_uid, -1)):
        with suppress(OSError):
            os.chown(destination, *owner)
    # On NFSv4, chmod may rewrite the access control list, so it comes first.
    with suppress(PermissionError):
        os.chmod(destination, stat.S_IMODE(status.st_mode))
    for name in _ACL_ATTRIBUTES:
        with suppress(OSError):
            os.setxattr(destination, name, os.getxattr(source, name))


def copy_inner_permissions(source: str, destination: str) -> None:
    """Call copy_permissions for each file and directory that exists below both source and destination."""
    if os.path.isdir(source) and os.path.isdir(destination):
        is_directory = {entry.name: entry.is_dir() for entry in os.scandir(source)}
        for entry in os.scandir(destination):
            if is_directory.get(entry.name) == entry.is_dir():
                with suppress(FileNotFoundError):
                    if entry.is_dir():
                        copy_inner_permissions(f"{source}/{entry.name}", entry.path)
                    copy_permissions(f"{source}/{entry.name}", entry.path)


@contextmanager
def exclude_hdf5_writers(path: str) -> Iterator[None]:
    """Hold the shared lock of HDF5's readers. A writer of the replaced file would lose its changes."""
    with ExitStack() as stack:
        try:
            fcntl.flock(stack.enter_context(open(path, "rb")), fcntl.LOCK_SH | fcntl.LOCK_NB)
        except BlockingIOError:
            raise PermissionError(
                errno.EACCES, "another program has the file open for writing", path
            ) from None
        except OSError:
            pass  # The file is new, or its file system has no locks.
        yield
