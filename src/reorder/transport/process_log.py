"""The log file of a server, and the messages with which an administrator reads it from another host."""

import os
import socket
from contextlib import suppress
from pathlib import Path

from msgspec import Struct

LOG_FILE_NAME = "process.log"
MAX_LOG_BYTES = 4 << 20
MAX_TAIL_BYTES = 1 << 20


class LogRequest(Struct, tag=True, array_like=True):
    line_count: int


class LogTail(Struct, tag=True, array_like=True):
    path: str
    """host:path of the file."""
    lines: list[str]


def trim_log(directory: Path) -> None:
    """Keep only the lines in the last MAX_TAIL_BYTES of a log that exceeds MAX_LOG_BYTES.

    The file is rewritten in place, because the server and its executors have it open for appending.
    """
    path = directory / LOG_FILE_NAME
    with suppress(OSError):
        if path.stat().st_size > MAX_LOG_BYTES:
            with path.open("a+b", buffering=0) as file:
                file.seek(-MAX_TAIL_BYTES, os.SEEK_END)
                tail = file.read(MAX_LOG_BYTES)
                file.truncate(0)
                file.write(b"[older lines were removed]\n" + tail[tail.find(b"\n") + 1 :])


def read_log_tail(directory: Path, line_count: int) -> LogTail:
    path = directory / LOG_FILE_NAME
    try:
        with path.open("rb") as file:
            file.seek(max(0, os.fstat(file.fileno()).st_size - MAX_TAIL_BYTES))
            lines = file.read(MAX_TAIL_BYTES).decode(errors="replace").splitlines()[-line_count:]
    except OSError as error:
        lines = [f"cannot read the log: {error}"]
    return LogTail(f"{socket.gethostname()}:{path.resolve()}", lines)
