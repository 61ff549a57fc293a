"""Identifies the data directories of a cluster's coordinators. No copy of a directory has its id."""

import os
import secrets
import socket
from contextlib import suppress
from pathlib import Path

from msgspec import Struct
from xxhash import xxh3_64_hexdigest

from reorder.coordinator.admin import request_from_each, run_in_thread
from reorder.coordinator.config import IDENTITY_MARKER_NAME
from reorder.transport.credentials import ConnectionInfo

REPLY_TIMEOUT = 2.0


class DirectoryIdRequest(Struct, tag=True, array_like=True):
    pass


class DirectoryIdReply(Struct, tag=True, array_like=True):
    directory_id: str


def read_directory_id(directory: Path) -> str:
    """A copy can set neither the ctime of the marker, nor with hard links the inode of the directory.

    A snapshot of the block device keeps both, but is mounted at another path or on another host.
    """
    path = directory / IDENTITY_MARKER_NAME
    with suppress(OSError):
        path.touch(0o600, exist_ok=False)
    try:
        status = path.stat()
        inodes = f"{directory.stat().st_ino}-{status.st_ino}-{status.st_ctime_ns}"
        mount_point = next(filter(os.path.ismount, path.resolve().parents), "")
        return xxh3_64_hexdigest(os.fsencode(f"{inodes}-{socket.gethostname()}-{mount_point}"))
    except OSError:
        return secrets.token_hex(8)


def fetch_directory_ids(connection: ConnectionInfo) -> list[str]:
    """Return the ids of the coordinators that answer, or a random one if none does."""
    addresses, request = set(connection.coordinators), DirectoryIdRequest()
    replies = run_in_thread(
        request_from_each(connection.credentials, addresses, request, DirectoryIdReply, REPLY_TIMEOUT)
    )
    return sorted({reply.directory_id for reply in replies.values()}) or [secrets.token_hex(8)]
