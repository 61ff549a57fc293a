"""The files that deployment keeps in a data directory: a lock, a cluster id and a node id."""

import errno
import fcntl
import hashlib
import os
import secrets
import socket
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from reorder.deploy.leases import DirectoryLease, has_running_owner, make_owner_record
from reorder.durability import LOCK_FILE_NAME, sync_ancestors, sync_path
from reorder.durability import create_private_directory as create_private_directory
from reorder.errors import ClusterError
from reorder.linux import UNSUPPORTED_LOCK_ERRNOS
from reorder.transport.credentials import Credentials

CONNECTION_FILE_NAME = "connection.json"
NODE_ID_FILE_NAME = "node-id"
CLUSTER_ID_FILE_NAME = "cluster-id"
RESTORE_STAGING_NAME = "incomplete-restore"


def check_restore_complete(directory: Path) -> None:
    if os.path.exists(directory / RESTORE_STAGING_NAME):
        raise ClusterError(
            f"data_directory={directory} has an incomplete `reorder restore`; unless that command still "
            "runs, empty the directory and repeat it"
        )


def lock_directory(directory: Path, lease: DirectoryLease | None = None) -> int:
    """Lock directory until this process exits or closes the returned descriptor. Forks do not inherit it.

    If the file system has no locks, lease excludes other processes instead.
    """
    check_restore_complete(directory)
    create_private_directory(directory)
    descriptor = os.open(directory / LOCK_FILE_NAME, os.O_RDWR | os.O_CREAT, 0o600)
    record = f"process {os.getpid()} on {socket.gethostname()}\n"
    try:
        fcntl.lockf(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except (BlockingIOError, PermissionError):
        owner = os.read(descriptor, 256).decode(errors="replace").strip()
        os.close(descriptor)
        raise ClusterError(f"data_directory={directory} is in use by {owner or 'another process'}") from None
    except OSError as error:
        if error.errno not in UNSUPPORTED_LOCK_ERRNOS:
            raise
        record = make_owner_record()
        if lease is not None:
            lease.acquire(directory)
    os.ftruncate(descriptor, 0)
    os.write(descriptor, record.encode())
    return descriptor


def is_directory_locked(directory: Path) -> bool:
    """Return whether another process holds the lock."""
    try:
        with open(directory / LOCK_FILE_NAME, "rb") as file:
            os.lockf(file.fileno(), os.F_TEST, 0)
    except (BlockingIOError, PermissionError):
        return True
    except OSError as error:
        if error.errno in UNSUPPORTED_LOCK_ERRNOS:
            return has_running_owner(directory)
        if error.errno != errno.ENOENT:
            raise
    return False


def claim_directory(directory: Path, credentials: Credentials) -> None:
    """Raise unless directory is new or belongs to this cluster. Block keys are unique only per cluster."""
    cluster_id = _compute_cluster_id(credentials)
    if _load_value(directory / CLUSTER_ID_FILE_NAME, cluster_id) != cluster_id:
        raise ClusterError(
            f"data_directory={directory} holds the data of a different cluster; use that cluster's "
            "connection file, or an empty directory"
        )


def find_running_servers(data_directory: Path, credentials: Credentials) -> list[Path]:
    """Return the subdirectories that a server of this cluster has locked."""
    directories = []
    for path in data_directory.glob(f"*/{CLUSTER_ID_FILE_NAME}"):
        with suppress(OSError):  # It belongs to another user, or has just been removed.
            if path.read_text().strip() == _compute_cluster_id(credentials) and is_directory_locked(
                path.parent
            ):
                directories.append(path.parent)
    return directories


def _compute_cluster_id(credentials: Credentials) -> str:
    return hashlib.sha256(credentials.certificate.encode()).hexdigest()


def load_node_id(directory: Path) -> str:
    return _load_value(directory / NODE_ID_FILE_NAME, f"{socket.gethostname()}-{secrets.token_hex(4)}")


def _load_value(path: Path, initial_value: str) -> str:
    """Return the line stored at path, after storing initial_value if there is none."""
    if not path.exists() or not path.read_text().strip():
        create_private_directory(path.parent)
        with path.open("w") as file:
            file.write(f"{initial_value}\n")
            file.flush()
            os.fsync(file.fileno())
        sync_ancestors(path)
    else:
        sync_existing_file(path)
    return path.read_text().strip()


def sync_existing_file(path: Path) -> None:
    """A restore may have just written path. A failing disk must not prevent reads of the other files."""
    with suppress(OSError):
        sync_path(path)
        sync_ancestors(path)


def check_link_available(link: Path) -> None:
    """Raise if link is a connection file, or leads to that of a running cluster."""
    if link.is_symlink():
        if is_directory_locked(link.resolve().parent):
            raise ClusterError(
                f"{link} belongs to a running cluster; run `reorder down`, or pass another --connection-file"
            )
    elif link.exists():
        is_in_data_directory = (link.parent / "coordinator-0" / CLUSTER_ID_FILE_NAME).exists()
        raise ClusterError(
            f"{link} already exists, and the stored arrays of its cluster cannot be read without its key; "
            "pass another --connection-file"
            + (f", or run `reorder up --data-directory {link.parent}`" if is_in_data_directory else "")
        )


def create_connection_link(link: Path, target: Path) -> None:
    if not (link.is_symlink() and link.readlink() == target):
        check_link_available(link)
    create_private_directory(link.parent)
    if link.is_symlink() and (link.readlink() == target or not is_directory_locked(link.resolve().parent)):
        link.unlink(missing_ok=True)
    try:
        link.symlink_to(target)
    except FileExistsError:
        raise ClusterError(f"another cluster has just created {link}") from None


def remove_connection_link(link: Path, target: Path) -> None:
    with suppress(FileNotFoundError):  # Several hosts of a Slurm job remove it concurrently.
        if link.is_symlink() and link.readlink() == target:
            link.unlink()


def is_same_entry(first: Path, second: Path) -> bool:
    """Unlike Path.samefile, this tells a symbolic link from its target, and neither has to exist."""
    return first.name == second.name and first.parent.resolve() == second.parent.resolve()


@contextmanager
def link_connection_file(link: Path, target: Path) -> Iterator[None]:
    """Make link a symbolic link to target for the duration of the block."""
    if not is_same_entry(link, target):
        create_connection_link(link, target)
    try:
        yield
    finally:
        remove_connection_link(link, target)
