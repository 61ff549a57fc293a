"""Holds back the text and warnings of a task, so that the driver can release them in program order."""

import ctypes
import io
import logging
import os
import sys
import warnings
from collections.abc import Iterator
from contextlib import ExitStack, chdir, contextmanager, suppress
from functools import lru_cache
from typing import Any, TextIO

import numpy as np

from reorder.executor.log_forwarding import forward_log_records
from reorder.executor.output_files import MAX_CHARACTERS, OutputFiles, read_file_end, read_range
from reorder.primitives.execution import CURRENT_TILE, LOGGED_TILE
from reorder.primitives.stage import Environment
from reorder.protocol.messages import LOG_CHANNEL
from reorder.user_code.warning_filters import load_filters

MAX_RECORDS = 256
"""Of warnings, whose text can be empty. MAX_CHARACTERS bounds the other records."""
TRUNCATION_NOTICE = (
    f"\n[task output truncated: the limit is {MAX_CHARACTERS} characters and {MAX_RECORDS} warnings]\n"
)

_DESCRIPTORS = {"stdout": 1, "stderr": 2}
_MAX_LOG_BYTES = 16 * MAX_CHARACTERS
_MAX_RECORD_OVERHEAD = 16
"""The bytes of the forwarded log records of a task may be this multiple of MAX_CHARACTERS."""
_UNBUFFERED_MODE = 2
_ERROR_CONDITIONS = ("divide", "over", "under", "invalid")


@lru_cache(maxsize=64)
def _load_environment(environment: Environment) -> tuple[dict[str, Any], list[Any]]:
    """Return the arguments of np.seterr and the warning filters."""
    # The driver's np.seterrcall handler does not exist here.
    modes = ["warn" if mode in ("call", "log") else mode for mode in environment.error_state]
    data = environment.warning_filters
    filters = load_filters(data) if data else []
    return dict(zip(_ERROR_CONDITIONS, modes, strict=True)), filters


class _ChannelWriter(io.RawIOBase):
    """The binary layer of sys.stdout or sys.stderr."""

    def __init__(self, capture: "OutputCapture", channel: str) -> None:
        self._capture = capture
        self._channel = channel
        self.name = f"<{channel}>"

    def writable(self) -> bool:
        return True

    def fileno(self) -> int:
        return _DESCRIPTORS[self._channel]

    def close(self) -> None:
        """Stay open for later tasks."""

    def write(self, data: Any) -> int:
        encoded = bytes(data)
        self._capture.write_bytes(self._channel, encoded)
        return len(encoded)


class OutputCapture:
    """Takes over descriptors 1 and 2, sys.stdout, sys.stderr, logging and the warning filters.

    Python-level text outside begin and finish, such as the executor's own traceback, goes to the original
    descriptors.
    """

    def __init__(self, files: OutputFiles, progress: memoryview) -> None:
        self._files = files
        self._progress = progress
        self._logged_bytes = 0
        sys.stdout.flush()
        sys.stderr.flush()
        self._original_descriptors = {channel: os.dup(number) for channel, number in _DESCRIPTORS.items()}
        self._memfds = {"stdout": files.stdout, "stderr": files.stderr}
        for channel, memfd in self._memfds.items():
            os.dup2(memfd, _DESCRIPTORS[channel])
        libc = ctypes.CDLL(None)
        libc.setvbuf(ctypes.c_void_p.in_dll(libc, "stdout"), None, _UNBUFFERED_MODE, ctypes.c_size_t(0))
        sys.stdout, sys.stderr = self._streams = [self._open_stream(channel) for channel in _DESCRIPTORS]
        sys.__stdout__, sys.__stderr__ = self._streams  # type: ignore[misc]
        self._is_active = False
        self._records: list[tuple[str, list[str]]] = []
        self._seen_warnings: set[tuple[str, str]] = set()
        self._character_count = 0
        self._is_truncated = False
        forward_log_records(self._write_log_record)

    def begin(self, environment: Environment) -> None:
        """Start a task under the driver's error state and warning filters, whatever the last task left."""
        self._apply_environment(environment)
        self._progress[LOGGED_TILE] = -1
        self._is_active = True

    def _apply_environment(self, environment: Environment) -> None:
        error_modes, filters = _load_environment(environment)
        np.seterr(**error_modes)
        # This also invalidates the per-module registries of warnings that have already been shown.
        warnings.resetwarnings()
        warnings.filters.extend(filters)  # type: ignore[attr-defined]
        warnings.showwarning = self._record_warning

    def reload_filters(self, environment: Environment) -> None:
        """Let the filters refer to the classes that the source modules of the running task define."""
        warnings.resetwarnings()
        warnings.filters.extend(_load_environment.__wrapped__(environment)[1])  # type: ignore[attr-defined]

    @contextmanager
    def separate_output(self, environment: Environment) -> Iterator[list[tuple[str, str]]]:
        """Run part of a task under the environment of another launch. On exit, the list has its records."""
        self._drain_descriptors()
        state = self._records, self._seen_warnings, self._character_count, self._is_truncated
        self._records, self._seen_warnings, self._character_count, self._is_truncated = [], set(), 0, False
        records: list[tuple[str, str]] = []
        try:
            with warnings.catch_warnings(), np.errstate(), ExitStack() as stack:
                self._apply_environment(environment)
                with suppress(OSError):
                    stack.enter_context(chdir(environment.working_directory))
                yield records
        finally:
            records += self.finish()
            self._records, self._seen_warnings, self._character_count, self._is_truncated = state
            self._is_active = True

    def get_tile_output(self) -> str:
        """Return the text of the current tile, which is kept even if the task's records were truncated."""
        self._drain_descriptors()
        return self._files.read_tile_output(self._progress)

    @contextmanager
    def discard_output(self) -> Iterator[None]:
        self._drain_descriptors()
        is_truncated, self._is_truncated = self._is_truncated, True
        try:
            yield
        finally:
            self._drain_descriptors()
            self._is_truncated = is_truncated

    def finish(self) -> list[tuple[str, str]]:
        """Return the (channel, text) records since begin, in order."""
        self._drain_descriptors()
        self._is_active = False
        sys.stdout, sys.stderr = self._streams
        if not self._records:
            return []
        records = [(channel, "".join(parts)) for channel, parts in self._records]
        if self._is_truncated:
            records.append(("stderr", TRUNCATION_NOTICE))
        self._records, self._seen_warnings = [], set()
        self._character_count, self._is_truncated = 0, False
        return records

    def write_bytes(self, channel: str, data: bytes) -> None:
        if not self._is_active:
            os.write(self._original_descriptors[channel], data)
        else:
            self._drain_descriptors()
            self._append_record(channel, data.decode(errors="replace"))

    def _write_log_record(self, level: int, text: str, line: str) -> None:
        """text counts toward MAX_CHARACTERS, and line is what the client receives."""
        if not self._is_active or len(text) + self._character_count > MAX_CHARACTERS:
            if self._is_active or level >= logging.WARNING:
                self.write_bytes("stderr", text.encode(errors="backslashreplace"))
            return
        self._drain_descriptors()
        self._log_text(text)
        if not self._is_truncated:
            if not self._records or self._records[-1][0] != LOG_CHANNEL:
                self._records.append((LOG_CHANNEL, []))
            self._records[-1][1].append(line)
            self._character_count += max(len(text), len(line) // _MAX_RECORD_OVERHEAD)

    def _open_stream(self, channel: str) -> io.TextIOWrapper:
        writer: Any = _ChannelWriter(self, channel)
        return io.TextIOWrapper(writer, "utf-8", "backslashreplace", write_through=True)

    def _drain_descriptors(self) -> None:
        for channel, memfd in self._memfds.items():
            if size := os.lseek(memfd, 0, os.SEEK_END):
                data = read_range(memfd, 0, min(size, 4 * MAX_CHARACTERS + 1))
                os.ftruncate(memfd, 0)
                self._append_record(channel, data.decode(errors="replace"))

    def _record_warning(
        self,
        message: Warning | str,
        category: type[Warning],
        filename: str,
        lineno: int,
        file: TextIO | None = None,
        line: str | None = None,
    ) -> None:
        text = str(message).encode(errors="backslashreplace").decode()
        channel = f"{category.__module__}:{category.__qualname__}"
        if getattr(message, "is_located", False):
            channel += f"@{lineno}@{filename}".encode(errors="backslashreplace").decode()
        if not self._is_active:
            return
        self._drain_descriptors()
        self._log_text(f"{filename}:{lineno}: {category.__name__}: {text}\n")
        if not self._is_truncated and (channel, text) not in self._seen_warnings:
            self._seen_warnings.add((channel, text))
            self._append_record(channel, text)

    def _log_text(self, text: str) -> None:
        progress, descriptor = self._progress, self._files.tile_log
        data = text[-MAX_CHARACTERS:].encode(errors="backslashreplace")
        is_new_tile = progress[LOGGED_TILE] != progress[CURRENT_TILE]
        if is_new_tile or self._logged_bytes > _MAX_LOG_BYTES:
            data = data if is_new_tile else read_file_end(descriptor).encode() + data
            os.ftruncate(descriptor, 0)
            progress[LOGGED_TILE], self._logged_bytes = progress[CURRENT_TILE], 0
        self._logged_bytes += os.write(descriptor, data)

    def _append_record(self, channel: str, text: str) -> None:
        if channel in _DESCRIPTORS:
            self._log_text(text)
        if self._is_truncated:
            return
        if not (channel in _DESCRIPTORS and self._records and self._records[-1][0] == channel):
            if len(self._seen_warnings) > MAX_RECORDS:
                self._is_truncated = True
                return
            self._records.append((channel, []))
        self._records[-1][1].append(text[: MAX_CHARACTERS - self._character_count])
        self._character_count += len(text)
        self._is_truncated = self._character_count > MAX_CHARACTERS
