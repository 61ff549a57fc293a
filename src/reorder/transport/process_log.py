"""The log file of a server, and the messages with which an administrator reads it from another host."""

import os
import socket
from pathlib import Path

from msgspec import Struct

LOG_FILE_NAME = "process.log"
MAX_TAIL_BYTES = 1 << 20


class LogRequest(Struct, tag=True, array_like=True):
    line_count: int


class LogTail(Struct, tag=True, array_like=True):
    path: str
    """host:path of the file."""
    lines: list[str]


def read_log_tail(directory: Path, line_count: int) -> LogTail:
    path = directory / LOG_FILE_NAME
    try:
        with path.open("rb") as file:
            file.seek(max(0, os.fstat(file.fileno()).st_size - MAX_TAIL_BYTES))
            lines = file.read(MAX_TAIL_BYTES).decode(errors="replace").splitlines()[-line_count:]
    except OSError as error:
        lines = [f"cannot read the log: {error}"]
    return LogTail(f"{socket.gethostname()}:{path.resolve()}", lines)
