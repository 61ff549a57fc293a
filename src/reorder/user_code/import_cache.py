"""Keeps the description of a fresh import on the client's disk, for as long as its inputs stay the same.

The inputs are the environment and every path that the import has used. An import that has started a process,
or has connected to a socket or a database, is not kept. See journal/decisions/package-state.md.
"""

import os
import re
import stat
import sys
import tempfile
import time
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import wraps
from pathlib import Path
from types import ModuleType
from typing import Any

from msgspec import DecodeError, Struct, msgpack
from xxhash import xxh3_128

from reorder.user_code.cached_files import can_have_changed
from reorder.user_code.package_scope import read_namespace
from reorder.user_code.process_state import get_working_directory
from reorder.user_code.user_modules import is_installed_path

MAX_ENTRIES = 16
"""That of xclim takes 6 MB."""
_SESSION_VARIABLES = re.compile(rb"(JPY|LSB|PBS|SLURMD?|SSH|XDG_SESSION)_\w+|OLDPWD|SHLVL|_")
"""They differ in each session, and are inputs only of an import that reads them by name."""
_IGNORED_PATH = re.compile(rb"^/(proc|sys|dev)/|/__pycache__(/|$)")
_UNTRACKED_EVENTS = re.compile(
    r"subprocess\.|sqlite3\.connect|socket\.(connect|sendto)|os\.(fork|system|\w*spawn)"
)


class ImportInputs(Struct):
    paths: dict[bytes, bool]
    """True for a directory that was listed."""
    variables: list[bytes]
    start_time: float

    def compute_digest(self, data: bytes) -> bytes:
        """Return a digest of data and of the present state of the inputs."""
        states = [_read_path_state(*item) for item in self.paths.items()]
        return xxh3_128(ascii((states, list(map(os.environb.get, self.variables)))).encode() + data).digest()

    def can_have_changed(self) -> bool:
        paths = [path for path, is_listed in self.paths.items() if is_listed or not os.path.isdir(path)]
        return any(can_have_changed(os.fsdecode(path), self.start_time) for path in paths)


def _read_path_state(path: bytes, is_listed: bool) -> object:
    try:
        if not stat.S_ISDIR((status := os.stat(path)).st_mode):
            # uv and conda add a hard link for each environment that they create, which changes the ctime.
            return (
                status.st_ino,
                status.st_size,
                status.st_mtime_ns,
                status.st_nlink > 1 or status.st_ctime_ns,
            )
        return sorted(set(os.listdir(path)) - {b"__pycache__"}) if is_listed else True
    except OSError:
        return None


class InputRecorder:
    """For the new interpreter. Its hooks cannot be removed."""

    def __init__(self) -> None:
        self._start_time = time.time()
        self._paths: dict[bytes, bool] = {}
        self._is_complete = True
        self._search_directories = {os.path.abspath(item) for item in sys.path if not is_installed_path(item)}
        """They also hold the program and its results, so only the names that are imported count."""
        for name in ("stat", "lstat", "access", "readlink"):
            setattr(os, name, self._wrap_status_function(getattr(os, name)))
        sys.addaudithook(self._handle_audit_event)
        sys.meta_path.insert(0, self)

    def find_spec(self, name: str, path: object, target: object = None) -> None:
        for directory in self._search_directories if path is None else ():
            for suffix in ("", ".py"):
                self._record_path(os.path.join(directory, name + suffix))

    def finish_recording(self, variables: Iterable[bytes]) -> ImportInputs | None:
        """Return None if the inputs are unknown."""
        for module in [item for item in list(sys.modules.values()) if issubclass(type(item), ModuleType)]:
            self._record_path(read_namespace(module).get("__file__"))
        return ImportInputs(self._paths, list(variables), self._start_time) if self._is_complete else None

    def _record_path(self, argument: object, is_listed: bool = False) -> None:
        if isinstance(argument, str | bytes | os.PathLike):
            path = os.path.abspath(os.fsencode(argument))
            if not _IGNORED_PATH.search(path):
                self._paths[path] = is_listed or self._paths.get(path, False)

    def _wrap_status_function(self, function: Callable[..., Any]) -> Callable[..., Any]:
        @wraps(function)
        def record_and_call(path: Any, *arguments: Any, **keywords: Any) -> Any:
            self._record_path(path)
            return function(path, *arguments, **keywords)

        for functions in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
            functions.update([record_and_call] if function in functions else [])
        return record_and_call

    def _handle_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and not arguments[2] & (os.O_EXCL | os.O_TRUNC):
            self._record_path(arguments[0])
        elif event in ("os.listdir", "os.scandir"):
            is_search = str(sys._getframe(1).f_globals.get("__name__")).startswith("importlib")
            path = os.curdir if arguments[0] is None else arguments[0]
            if not (is_search and os.path.abspath(path) in self._search_directories):
                self._record_path(path, is_listed=True)
        elif _UNTRACKED_EVENTS.match(event):
            self._is_complete = False


def get_cache_directory() -> Path:
    return Path(os.environ.get("XDG_CACHE_HOME") or os.path.expanduser("~/.cache"), "reorder", "imports")


def make_entry_name(*arguments: object) -> str:
    variables = sorted(item for item in os.environb.items() if not _SESSION_VARIABLES.fullmatch(item[0]))
    host = tuple(os.uname()), len(os.sched_getaffinity(0))
    interpreter = sys.executable, sys.version, sys.flags.optimize, sys.path
    key = arguments, variables, host, interpreter, get_working_directory()
    return xxh3_128(ascii(key).encode()).hexdigest()


def read_entry(name: str) -> bytes | None:
    """Return the data of write_entry, unless an input has changed since."""
    with suppress(OSError, ValueError, DecodeError), open(get_cache_directory() / name, "rb") as file:
        inputs, data, digest = msgpack.decode(file.read(), type=tuple[ImportInputs, bytes, bytes])
        if os.fstat(file.fileno()).st_uid == os.getuid() and inputs.compute_digest(data) == digest:
            os.utime(file.fileno())
            return data
    return None


def write_entry(name: str, inputs: ImportInputs, data: bytes) -> None:
    """Keep the most recently used entries. A directory that cannot be written only costs time."""
    digest = inputs.compute_digest(data)
    if inputs.can_have_changed():
        return
    with suppress(OSError):
        (directory := get_cache_directory()).mkdir(0o700, parents=True, exist_ok=True)
        with tempfile.NamedTemporaryFile(dir=directory, delete=False) as file:
            file.write(msgpack.encode((inputs, data, digest)))
        os.replace(file.name, directory / name)
        for path in sorted(directory.iterdir(), key=os.path.getmtime)[:-MAX_ENTRIES]:
            path.unlink()
