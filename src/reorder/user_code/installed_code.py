"""Identifies the installed code that a task runs, and the files whose absence it may have seen.

An executor is replaced when a file that it has imported changes, so it runs what is on its disk. The digest
of that state is part of the keys under which results are kept for a retry.
"""

import os
import re
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import lru_cache
from importlib.machinery import EXTENSION_SUFFIXES
from itertools import islice
from os import stat  # An executor replaces os.stat with a slower function that records the path.
from types import ModuleType

from xxhash import xxh3_128

from reorder.user_code.cached_files import MAX_LISTED_FILES, can_have_changed
from reorder.user_code.classification import CodeManifest
from reorder.user_code.client_settings import ClientSettings
from reorder.user_code.package_scope import (
    STATELESS_PACKAGES,
    find_dependencies,
    is_inspected_module,
    is_platform_module,
)
from reorder.user_code.user_modules import (
    get_filename,
    get_package_name,
    is_installed_module,
)

_FILE_NAME = re.compile(rb"\S*\.[A-Za-z][A-Za-z0-9]{0,4}")
_METADATA_SUFFIXES = (".dist-info", ".egg-info")


def list_required_packages(manifest: CodeManifest) -> tuple[str, ...]:
    """In the client: return the packages that a function names, and those that they have imported."""
    return _list_dependencies(manifest.library_modules, len(sys.modules), _get_spec_ids(manifest))


def _get_spec_ids(manifest: CodeManifest) -> tuple[int, ...]:
    """A reload changes the result."""
    return tuple([id(getattr(sys.modules.get(name), "__spec__", None)) for name in manifest.library_modules])


@lru_cache(maxsize=256)
def _list_dependencies(
    module_names: tuple[str, ...], _module_count: int, _spec_ids: object
) -> tuple[str, ...]:
    packages = set(map(get_package_name, module_names)) - sys.stdlib_module_names
    return tuple(sorted(set(map(_find_owning_package, find_dependencies(packages, follows_platform=True)))))


def _find_owning_package(name: str) -> str:
    """Cython also registers a module under its short name, such as _cyutility, which cannot be imported."""
    spec = getattr(sys.modules.get(name), "__spec__", None)
    is_extension = spec is not None and str(spec.origin).endswith(tuple(EXTENSION_SUFFIXES))
    return get_package_name(spec.name) if spec and is_extension else name


class _FileWatch:
    """Detects a change of an installed file.

    uv and conda add a hard link to it for each environment that they create, which changes its ctime.
    """

    def __init__(self, path: str) -> None:
        self._path = path
        self._version, self._link_count, self._ctime = self._read_status()

    def _read_status(self) -> tuple[tuple[int, ...], int, int]:
        try:
            status = stat(self._path)
        except OSError:
            return (), 0, 0
        return (status.st_ino, status.st_size, status.st_mtime_ns), status.st_nlink, status.st_ctime_ns

    def has_changed(self) -> bool:
        version, link_count, ctime = self._read_status()
        if version == self._version and link_count != self._link_count:
            self._link_count, self._ctime = link_count, ctime
        return (version, ctime) != (self._version, self._ctime)


class InstalledCode:
    """The modules that an executor has imported since it started."""

    def __init__(self) -> None:
        self._known_names = set(sys.modules)
        self._watches = defaultdict[str, dict[str, _FileWatch]](dict)
        """By file. The submodules of a platform package are under its name, and all else under ""."""
        self._import_variables: dict[str, dict[bytes, bytes | None] | None] = {}
        """By package, the client's variables when a task imported it."""
        self._digest_key: object = None
        self._digest: bytes | None = None

    def record_imports(self, variables: dict[bytes, bytes | None] | None) -> None:
        """Call this after each import, with the client's variables that were set. A setup passes None."""
        for name in sys.modules.keys() - self._known_names:
            package_name = get_package_name(name)
            # Only an installer changes these packages, and it replaces their top-level file too.
            is_covered = package_name in STATELESS_PACKAGES and name != package_name
            if is_covered or package_name in sys.stdlib_module_names:
                self._known_names.add(name)
            elif is_installed_module(name):
                self._known_names.add(name)
                if is_inspected_module(name):
                    self._import_variables.setdefault(package_name, variables)
                if type(module := sys.modules[name]) is ModuleType and (path := get_filename(module)):
                    is_platform_part = is_platform_module(name) and name != package_name
                    self._watches[package_name if is_platform_part else ""][path] = _FileWatch(path)

    def record_data_file(self, path: str) -> None:
        """Call this before an import reads path, whose contents the module may keep."""
        self._watches[""].setdefault(path, _FileWatch(path))

    def has_changed(self, packages: tuple[str, ...]) -> bool:
        """Of a platform package that is not in packages, only the top-level file counts."""
        watches = (item for name in ("", *packages) for item in self._watches.get(name, {}).values())
        return any(watch.has_changed() for watch in watches)

    def has_other_variables(self, packages: tuple[str, ...], settings: ClientSettings) -> bool:
        """Return whether the import of one of packages may have read a variable that has changed.

        Call this while no function runs. A variable that the client has not sent has the executor's value.
        """
        return any(
            variables.get(name, own_value := os.environb.get(name)) != settings.variables.get(name, own_value)
            for package_name in packages
            if (variables := self._import_variables.get(package_name)) is not None
            and variables != settings.variables
            for name in settings.import_variables
        )

    def compute_digest(self, packages: tuple[str, ...], launch: object) -> bytes | None:
        """Return a digest of the versions of all distributions, and of the files of packages.

        The disk is examined once for each value of launch. Return None if a package was imported from a
        directory that only a task had added to sys.path, or if it has imported one that is not in packages.
        """
        imported = find_dependencies(filter(is_inspected_module, packages), follows_platform=False)
        if any(name in sys.modules for name in imported.difference(packages)):
            return None
        if self._digest_key != (packages, launch):
            files = [sorted(_iterate_package_files(name)) for name in packages]
            self._digest_key = (packages, launch)
            self._digest = xxh3_128(ascii((sorted(_iterate_distributions()), files)).encode()).digest()
            if any(name in sys.modules and not item for name, item in zip(packages, files, strict=True)):
                self._digest = None
        return self._digest


def _iterate_distributions() -> Iterator[str]:
    """Yield the names of the installers' metadata directories, which include the versions."""
    for directory in sys.path:
        with suppress(OSError):
            yield from (name for name in os.listdir(directory) if name.endswith(_METADATA_SUFFIXES))


def _iterate_package_files(package_name: str) -> Iterator[tuple[str, int, int]]:
    """Yield the name, size and modification time of each file, without importing the package."""
    # importlib.util.find_spec would answer from sys.modules, which differs between executors.
    specs = (finder.find_spec(package_name, None) for finder in sys.meta_path)
    if (spec := next(filter(None, specs), None)) is None:
        return
    paths = [spec.origin] if spec.origin and not spec.submodule_search_locations else []
    for location in spec.submodule_search_locations or ():
        for directory, subdirectories, names in os.walk(location):
            subdirectories[:] = [item for item in subdirectories if item not in ("__pycache__", "tests")]
            paths += [os.path.join(directory, name) for name in names]
    for path in paths:
        with suppress(OSError):
            status = stat(path)
            yield os.path.basename(path), status.st_size, status.st_mtime_ns


def find_search_path(named_path: bytes, directory: bytes) -> bytes | None:
    """Return named_path if it exists in directory, or else the directory in which it could come to exist.

    named_path can be a pattern or a part of a path. Return None if it does not look like either.
    """
    if os.path.exists(path := os.path.join(directory, named_path)):
        return path
    is_plausible = os.path.dirname(named_path) or _FILE_NAME.fullmatch(named_path)
    return parent if is_plausible and os.path.isdir(parent := os.path.dirname(path) or b".") else None


def record_named_files(named_paths: Iterable[bytes]) -> None:
    """In a task: count as read the files that a value names which is not part of the function."""
    for path in named_paths:
        if os.path.isabs(path) or _FILE_NAME.fullmatch(path):
            os.access(path, os.F_OK)  # FileReadDetector records the path.


def compute_existence_digest(
    named_paths: Iterable[bytes], directory: bytes, start_time: float
) -> bytes | None:
    """Return a digest of the results of find_search_path, and of the names in those that are directories.

    Return None if that may have changed since start_time. Compiled code can try to open a file without
    leaving any trace, so the paths that its function names stand in for the attempts.
    """
    states: list[tuple[bytes, list[bytes]]] = []
    for path in sorted(set(filter(None, (find_search_path(item, directory) for item in named_paths)))):
        if can_have_changed(os.fsdecode(path), start_time):
            return None
        states.append((path, []))
        with suppress(OSError), os.scandir(path) as entries:
            states[-1][1].extend(sorted(entry.name for entry in islice(entries, MAX_LISTED_FILES)))
    return xxh3_128(ascii(states).encode()).digest()
