"""Records which files a user's function reads, examines or lists.

An audit hook and wrappers of os.stat see the paths that Python uses. The kernel's counters show that compiled
code has read something, and the strings of the function then stand in for the paths.
"""

import importlib._bootstrap
import importlib.metadata
import os
import posix
import re
import signal
import stat
import sys
import time
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, field
from functools import wraps
from itertools import islice
from traceback import walk_stack
from types import FrameType
from typing import Any, NamedTuple

from reorder.user_code.cached_files import MAX_LISTED_FILES, Signature, read_signature
from reorder.user_code.polling import is_polling_for_file
from reorder.user_code.user_modules import (
    get_package_name,
    is_installed_module,
    is_installed_path,
    is_user_module,
    list_installed_directories,
)

_LISTING_EVENTS = frozenset(["os.listdir", "os.scandir"])
_WRITE_EVENTS = frozenset(["os.mkdir", "os.remove", "os.rename", "os.rmdir", "os.link", "os.symlink"])
_WATCHED_EVENTS = frozenset(["open", "sqlite3.connect", *_LISTING_EVENTS, *_WRITE_EVENTS])
_STATUS_FUNCTIONS = ("stat", "lstat", "access", "readlink")
_SYSTEM_PREFIXES = (
    "/proc/",
    "/sys/",
    "/etc/",
    "/usr/lib/",
    "/usr/share/",
    "/dev/null/",
    f"{sys.prefix}/share/",
    f"{sys.base_prefix}/share/",
)
_VOLATILE_OR_CODE_PATH = re.compile(r"^/(proc|sys|dev)/|/\.cache/|/__pycache__/|-info/|\.pyc?$")
_TASK_MODULES = ("reorder.primitives.execution", "reorder.executor.user_tasks")
"""The frames above theirs belong to the executor."""

_SOURCE_READERS = frozenset(["inspect", "linecache", "numba"])
"""Formatting a warning and compiling a function read its source, on which no result depends."""
_MEMORY_DEVICE_MAJOR = 1
"""Of /dev/null, /dev/zero and /dev/urandom."""

_access, _stat = os.access, os.stat


class IoCounters(NamedTuple):
    read_count: int = 0
    write_count: int = 0


class IoCounterReader:
    """Reads the kernel's counters of this process, less those of imports and of its own reads."""

    def __init__(self) -> None:
        self._descriptor: int | None = None
        with suppress(FileNotFoundError):  # The kernel was built without task I/O accounting.
            self._descriptor = os.open("/proc/self/io", os.O_RDONLY)
        self._excluded_count = 0

    @property
    def is_available(self) -> bool:
        return self._descriptor is not None

    def read_counters(self) -> IoCounters:
        if self._descriptor is None:
            return IoCounters()
        fields = os.pread(self._descriptor, 256, 0).split(None, 8)
        self._excluded_count += 1
        return IoCounters(int(fields[5]) - self._excluded_count, int(fields[7]))

    def exclude_reads_since(self, start: IoCounters) -> None:
        end = self.read_counters()
        self._excluded_count += end.read_count - start.read_count


@dataclass
class FileAccesses:
    """The files that one task has used."""

    named_paths: Collection[bytes]
    start_time: float
    read_paths: set[str] = field(default_factory=set)
    """With those of named_paths that compiled code may have read."""
    observed_path: str | None = None
    """The first file that it has certainly read or listed, or that the user's own code has examined."""
    library_paths: dict[str, Signature] = field(default_factory=dict)
    """Those of read_paths that were read through a library, which may have cached them."""
    written_paths: set[str] = field(default_factory=set)
    polled_paths: set[str | None] = field(default_factory=set)
    """The task waited for these, so their changes do not affect its result."""
    has_opened: bool = False
    has_read: bool = False
    has_written: bool = False


class FileReadDetector:
    """There must be only one per process, because its hooks cannot be removed."""

    def __init__(
        self,
        enter_import: Callable[[], AbstractContextManager[None]],
        record_data_file: Callable[[str], None],
    ) -> None:
        """record_data_file receives the files of a package or of a hidden directory that an import reads."""
        self._record_data_file = record_data_file
        self._enter_import = enter_import
        list_installed_directories()  # Its reads must not count as those of a task.
        self.counters = IoCounterReader()
        self.accesses: FileAccesses | None = None
        self._start_counters = IoCounters()
        self._can_write = False
        self._user_module_names: Collection[str] = ()
        self._is_importing = False
        self.pause_depth = 0
        """Positive during an import of an installed module, and during the runtime's own work."""
        for name in _STATUS_FUNCTIONS:
            self._wrap_status_function(name)
        bootstrap: Any = importlib._bootstrap
        bootstrap._find_and_load = self._wrap_import(bootstrap._find_and_load)
        # The entry points belong to the installed code, although finding them examines all of sys.path.
        metadata: Any = importlib.metadata
        metadata.entry_points = self.pause_watching()(metadata.entry_points)
        sys.addaudithook(self._handle_audit_event)

    def start_watching(
        self, named_paths: Collection[bytes], user_module_names: Collection[str], can_write: bool
    ) -> None:
        self._user_module_names = user_module_names
        self._start_counters = self.counters.read_counters()
        self.accesses = FileAccesses(named_paths, time.time())
        self._can_write = can_write

    def stop_watching(self) -> FileAccesses:
        accesses, self.accesses = self.accesses, None
        assert accesses is not None
        counters = self.counters.read_counters()
        has_read = counters.read_count > self._start_counters.read_count
        has_written = bool(accesses.written_paths) or counters.write_count > self._start_counters.write_count
        accesses.has_written = self._can_write and has_written
        # Compiled code can examine or map a file without reading. A directory is often named for output.
        includes_entries = has_read and not (accesses.has_opened or accesses.has_written)
        for path in _list_named_files(accesses.named_paths, includes_entries):
            is_candidate = (includes_entries or os.path.isfile(path)) and path not in accesses.polled_paths
            if is_candidate and path not in accesses.read_paths and not _is_system_path(path):
                accesses.read_paths.add(path)
                if has_read and not accesses.has_written:
                    accesses.library_paths.setdefault(path, read_signature(path))
        accesses.has_read |= has_read or bool(accesses.read_paths or accesses.polled_paths)
        return accesses

    @contextmanager
    def pause_watching(self) -> Iterator[None]:
        start = self.counters.read_counters()
        self.pause_depth += 1
        try:
            yield
        finally:
            self.pause_depth -= 1
            self.counters.exclude_reads_since(start)

    def _wrap_status_function(self, name: str) -> None:
        function = getattr(posix, name)

        @wraps(function)
        def record_and_call(path: Any, *arguments: Any, **keywords: Any) -> Any:
            if self.accesses is not None and not self.pause_depth and keywords.get("dir_fd") is None:
                if is_polling_for_file():
                    self.accesses.polled_paths.add(_make_absolute_path(path))
                else:
                    self._record_read(self.accesses, path, is_status=True)
            return function(path, *arguments, **keywords)

        for module in (os, posix):
            setattr(module, name, record_and_call)
        for functions in (os.supports_fd, os.supports_dir_fd, os.supports_follow_symlinks):
            if function in functions:
                functions.add(record_and_call)

    def _record_read(self, accesses: FileAccesses, argument: object, is_status: bool) -> bool:
        self.pause_depth += 1  # Classifying the caller's module examines files too.
        try:
            return _record_read(accesses, argument, is_status)
        finally:
            self.pause_depth -= 1

    def _wrap_import(self, find_and_load: Callable[..., Any]) -> Callable[..., Any]:
        def import_unwatched(name: str, *arguments: Any) -> Any:
            if self.pause_depth or name in sys.modules or name in self._user_module_names:
                return find_and_load(name, *arguments)
            with self.pause_watching(), self._enter_import():
                self._is_importing = True
                try:
                    module = find_and_load(name, *arguments)
                finally:
                    self._is_importing = False
            if self.accesses is not None and is_user_module(name):
                self.accesses.read_paths.add(getattr(module, "__file__", None) or os.curdir)
            return module

        return import_unwatched

    def _record_import_read(self, accesses: FileAccesses, argument: object) -> None:
        """A module keeps what it reads on import. Hidden directories also hold the libraries' own caches."""
        path = _make_absolute_path(argument)
        if not path or _VOLATILE_OR_CODE_PATH.search(path) or not os.path.isfile(path):
            return
        if _is_system_path(path) or "/." in path or path.startswith(sys.prefix + os.sep):
            self._record_data_file(path)
        else:
            accesses.read_paths.add(path)
            accesses.library_paths.setdefault(path, read_signature(path))

    def _check_file_type(self, path: str) -> None:
        try:
            status = _stat(path)
        except OSError:
            return
        is_device = stat.S_ISCHR(status.st_mode) and os.major(status.st_rdev) != _MEMORY_DEVICE_MAJOR
        if (is_device or stat.S_ISFIFO(status.st_mode)) and not self._can_write:
            signal.raise_signal(signal.SIGSYS)  # A read consumes data, so the task stops as at any effect.

    def _handle_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event not in _WATCHED_EVENTS or (accesses := self.accesses) is None:
            return
        if event == "open" and arguments[2] & os.O_TRUNC:
            _check_truncation(arguments[0])
        if self.pause_depth:
            if self._is_importing and event == "open" and not arguments[2] & os.O_ACCMODE:
                self._record_import_read(accesses, arguments[0])
            return
        if event == "open" and (opened_path := _make_absolute_path(arguments[0])):
            self._check_file_type(opened_path)
        if event in _WRITE_EVENTS or (event == "open" and arguments[2] & (os.O_ACCMODE | os.O_CREAT)):
            paths = arguments[: 1 if event == "open" else 2]
            accesses.written_paths.update(filter(None, map(_make_absolute_path, paths)))
            if event == "open" and arguments[2] & (os.O_ACCMODE | os.O_TRUNC | os.O_EXCL) == os.O_RDWR:
                self._record_read(accesses, arguments[0], is_status=False)
        elif event in _LISTING_EVENTS:
            self._record_read(accesses, os.curdir if arguments[0] is None else arguments[0], is_status=False)
        elif (event, arguments[0]) != ("sqlite3.connect", ":memory:"):
            accesses.has_opened |= self._record_read(accesses, arguments[0], is_status=False)


def _record_read(accesses: FileAccesses, argument: object, is_status: bool) -> bool:
    """Return whether argument is the path of a file of the user."""
    path = _make_absolute_path(argument)
    if path is None or _is_system_path(path) or _is_classifying_module():
        return False
    if path in accesses.read_paths and accesses.observed_path:
        return True
    if libraries := _list_calling_libraries():
        # Libraries look for configuration files, such as .numba_config.yaml, that rarely exist.
        if os.path.basename(path).startswith(".") and not _access(path, os.F_OK):
            return False
        if path.endswith(".py") and not libraries.isdisjoint(_SOURCE_READERS):
            return False
        if path not in accesses.read_paths:
            accesses.library_paths.setdefault(path, read_signature(path))
    accesses.read_paths.add(path)
    if libraries.isdisjoint(_SOURCE_READERS) and not (is_status and libraries):
        accesses.observed_path = accesses.observed_path or path
    return True


def _list_named_files(named_paths: Iterable[bytes], includes_entries: bool) -> list[str]:
    """Return the absolute paths that exist, and with includes_entries the entries below directories."""
    paths = []
    for path in map(os.fsdecode, named_paths):
        with suppress(OSError):
            is_directory = stat.S_ISDIR(_stat(path).st_mode)
            paths.append(os.path.abspath(path))
            if is_directory and includes_entries:
                paths += islice(_iterate_entries(paths[-1]), MAX_LISTED_FILES)
    return paths


def _iterate_entries(directory: str) -> Iterator[str]:
    """Unlike os.walk, this lists no more of a huge directory than the caller takes."""
    with suppress(OSError), os.scandir(directory) as entries:
        for entry in entries:
            yield entry.path
            if entry.is_dir(follow_symlinks=False):
                yield from _iterate_entries(entry.path)


def _check_truncation(argument: object) -> None:
    """Raise if the top level of a module of the user, which has run in the client, truncates a file."""
    frame: FrameType | None = sys._getframe()
    while frame is not None and frame.f_globals.get("__name__") not in _TASK_MODULES:
        if frame.f_code.co_name == "<module>" and is_user_module(name := frame.f_globals.get("__name__")):
            path = _make_absolute_path(argument)
            if path and _access(path, os.F_OK) and stat.S_ISREG(_stat(path).st_mode):
                raise RuntimeError(
                    f"each task executes the top level of module {name!r}, which would truncate {path} "
                    "again. Open that file in a function or in another module"
                )
        frame = None if frame.f_code.co_name == "<module>" else frame.f_back


def _make_absolute_path(argument: object) -> str | None:
    return os.path.abspath(os.fsdecode(argument)) if isinstance(argument, str | bytes | os.PathLike) else None


def _is_system_path(path: str) -> bool:
    prefixes = _SYSTEM_PREFIXES + list_installed_directories()
    return (path + os.sep).startswith(prefixes) or "/__pycache__" in path or is_installed_path(path)


def _is_classifying_module() -> bool:
    """is_user_module looks for an installer's metadata beside a module, on which no result depends."""
    return any(frame.f_code is is_user_module.__code__ for frame, _ in walk_stack(sys._getframe()))


def _list_calling_libraries() -> set[str]:
    """NumPy and most of the standard library cache no file, and the user's modules end with the task."""
    libraries = set()
    frame: FrameType | None = sys._getframe()
    while frame is not None and frame.f_globals.get("__name__") not in _TASK_MODULES:
        package_name = get_package_name(module_name := str(frame.f_globals.get("__name__")))
        is_standard = package_name in sys.stdlib_module_names or package_name in ("numpy", "reorder")
        is_third_party = not is_standard and is_installed_module(module_name)
        if is_third_party or package_name in ("inspect", "linecache"):
            libraries.add(package_name)
        frame = frame.f_back
    return libraries
