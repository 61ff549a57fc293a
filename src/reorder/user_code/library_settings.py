"""Reads and writes the global options of libraries, such as those of xarray.set_options.

The client sends the options that differ from their defaults. An executor applies them for one task, and
afterwards undoes them together with the task's own changes.
"""

import logging
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import Context
from enum import Enum
from functools import reduce
from operator import attrgetter
from typing import Any, NamedTuple

from reorder.user_code.code_loading import load_separately
from reorder.user_code.user_modules import get_imported_module

Options = dict[str, Any]
"""A value that is a dictionary is a group of options."""
Changes = dict[tuple[str, ...], Any]
"""By path of keys."""

_LOCALE_CATEGORIES = ("LC_COLLATE", "LC_MONETARY", "LC_NUMERIC", "LC_TIME")
_DEFAULT_FILL_VALUES = {
    "b": True,
    "c": 1e20 + 0j,
    "f": 1e20,
    "i": 999999,
    "u": 999999,
    "S": b"N/A",
    "U": "N/A",
}
_CALENDAR_OPTIONS = (
    "USFederalHolidayCalendar.rules",
    *(f"AbstractHolidayCalendar.{name}" for name in ("rules", "start_date", "end_date")),
)
_DECIMAL_OPTIONS = ("prec", "rounding", "Emin", "Emax", "capitals", "clamp")


class _Marker(Enum):
    ABSENT = 0


class Library(NamedTuple):
    """Each function takes the module."""

    read_options: Callable[[Any], Options]
    read_defaults: Callable[[Any], Options]
    write_options: Callable[[Any, Options], object] | None = None
    """None if read_options returns the library's own dictionary."""
    is_sent: Callable[[str], bool] = lambda key: True
    """False for the top-level keys that configure the client's process rather than results."""
    is_context_local: bool = False
    """The options are context variables, which end with the task's context."""
    is_sent_if_named: bool = False
    """Only a function that names the module receives the options."""


def _read_xarray_defaults(module: Any) -> Options:
    namespace: dict[str, Any] = {"__name__": module.__name__, "__package__": module.__package__}
    exec(module.__spec__.loader.get_code(module.__name__), namespace)
    return dict(namespace["OPTIONS"])


def _read_pandas_defaults(module: Any) -> Options:
    defaults: Options = {}
    registered = module._registered_options
    _write_changes(defaults, {tuple(key.split(".")): item.defval for key, item in registered.items()})
    return defaults


def _read_decimal_options(context: Any) -> Options:
    traps = frozenset(signal for signal, is_trapped in context.traps.copy().items() if is_trapped)
    return {"traps": traps, **{name: getattr(context, name) for name in _DECIMAL_OPTIONS}}


def _write_gdal_options(module: Any, options: Options) -> None:
    if module.hasenv():
        module.delenv()
    if options:
        module.defenv(**options)


def _list_loggers(module: Any) -> list[Any]:
    loggers = list(module.root.manager.loggerDict.values())
    return [module.root, *(item for item in loggers if isinstance(item, module.Logger))]


def _read_logging_options(module: Any) -> Options:
    levels = {logger.name: logger.level for logger in _list_loggers(module) if logger.level}
    return {"levels": levels, "disable": module.root.manager.disable}


def _write_logging_options(module: Any, options: Options) -> None:
    for logger in [*_list_loggers(module), *map(module.getLogger, options["levels"])]:
        logger.level = options["levels"].get(logger.name, module.NOTSET)
    module.disable(options["disable"])  # This also clears the caches of all loggers.


def _write_mime_types(module: Any, options: Options) -> None:
    module._db, module.inited = None, False
    module._default_mime_types()
    for extension, mime_type in options.items():
        module.add_type(mime_type, extension)


def _read_calendars(module: Any) -> Options:
    return {path: attrgetter(path)(module) for path in _CALENDAR_OPTIONS}


def _write_calendars(module: Any, options: Options) -> None:
    for path, value in options.items():
        setattr(getattr(module, path.split(".")[0]), path.split(".")[1], value)


LIBRARIES = {
    "logging": Library(
        _read_logging_options,
        lambda module: {"levels": {"root": module.WARNING}, "disable": module.NOTSET},
        _write_logging_options,
        is_sent_if_named=True,
    ),
    "mimetypes": Library(
        lambda module: dict(module._db.types_map[True]) if module._db else {},
        lambda module: {},
        _write_mime_types,
        is_sent_if_named=True,
    ),
    "numpy.ma.core": Library(
        lambda module: {kind: module.default_filler[kind] for kind in _DEFAULT_FILL_VALUES},
        lambda module: _DEFAULT_FILL_VALUES,
        lambda module, options: module.default_filler.update(options),
    ),
    "numpy": Library(
        lambda module: module.get_printoptions(),
        lambda module: Context().run(module.get_printoptions),
        lambda module, options: module.set_printoptions(**options),
        is_context_local=True,
    ),
    "decimal": Library(
        lambda module: _read_decimal_options(module.getcontext()),
        lambda module: _read_decimal_options(module.Context()),
        lambda module, options: module.setcontext(module.Context(**options | {"traps": [*options["traps"]]})),
        is_context_local=True,
    ),
    "locale": Library(
        lambda module: {name: module.setlocale(getattr(module, name)) for name in _LOCALE_CATEGORIES},
        lambda module: dict.fromkeys(_LOCALE_CATEGORIES, "C"),
        lambda module, options: [module.setlocale(getattr(module, name), options[name]) for name in options],
    ),
    "calendar": Library(
        lambda module: {"firstweekday": module.firstweekday()},
        lambda module: {"firstweekday": module.MONDAY},
        lambda module, options: module.setfirstweekday(options["firstweekday"]),
    ),
    "scipy.special": Library(
        lambda module: module.geterr(),
        lambda module: dict.fromkeys(module.geterr(), "ignore"),
        lambda module, options: module.seterr(**options),
        is_sent=lambda key: key != "memory",
    ),
    "xarray.core.options": Library(
        lambda module: module.OPTIONS, _read_xarray_defaults, is_sent=lambda key: key != "chunk_manager"
    ),
    "pandas._config.config": Library(lambda module: module._global_config, _read_pandas_defaults),
    "pandas.tseries.holiday": Library(_read_calendars, lambda module: {}, _write_calendars),
    "dask.config": Library(
        lambda module: module.config,
        lambda module: module.merge(*module.defaults),
        is_sent="array".__eq__,
    ),
    "matplotlib": Library(
        lambda module: dict(dict.items(module.rcParams)),
        lambda module: dict(dict.items(module.rcParamsDefault)),
        lambda module, options: dict.update(module.rcParams, options),
        lambda key: key not in ("backend", "backend_fallback", "interactive"),
    ),
    "rasterio.env": Library(
        lambda module: module.getenv() if module.hasenv() else {},
        lambda module: {},
        _write_gdal_options,
        lambda key: key not in ("GDAL_DATA", "PROJ_DATA", "PROJ_LIB"),
    ),
    "sklearn": Library(
        lambda module: module.get_config(),
        lambda module: module._config._global_config,
        lambda module, options: module.set_config(**options),
    ),
}
"""By the name of the module that holds the options."""


def read_library_options() -> dict[str, Options]:
    """Return the present options of the imported libraries. The caller must not change them."""
    return {
        name: item.read_options(module)
        for name, item in LIBRARIES.items()
        if name in sys.modules and (module := get_imported_module(name))
    }


def find_changes(old: Options, new: Options, path: tuple[str, ...] = ()) -> Changes:
    """Return the changes that turn old into new."""
    changes: Changes = {(*path, key): _Marker.ABSENT for key in old if key not in new}
    for key, value in new.items():
        if type(value) is dict and type(old.get(key)) is dict:
            changes |= find_changes(old[key], value, (*path, key))
        elif key not in old or not is_equal(old[key], value):
            changes[*path, key] = copy_nested(value)
    return changes


def is_equal(first: Any, second: Any) -> bool:
    try:
        return first is second or bool(first == second)
    except ValueError:  # An option has been set to an array.
        return False


def copy_nested(value: Any) -> Any:
    if type(value) is dict:
        return {key: copy_nested(item) for key, item in value.items()}
    return list(value) if type(value) is list else value


def _write_changes(options: Options, changes: Changes) -> None:
    for (*group_path, key), value in changes.items():
        group = reduce(lambda parent, name: parent.setdefault(name, {}), group_path, options)
        if value is _Marker.ABSENT:
            group.pop(key, None)
        else:
            group[key] = copy_nested(value)


def _apply_changes(name: str, changes: Changes) -> None:
    library, module = LIBRARIES[name], sys.modules[name]
    _write_changes(options := library.read_options(module), changes)
    if library.write_options is not None:
        library.write_options(module, options)


@contextmanager
def restore_sent_options(is_in_task: bool = False) -> Iterator[None]:
    """Surround a call that the client has made too. Launches send its changes to these options."""
    before = copy_nested(read_library_options())
    yield
    for name, options in read_library_options().items():
        if name in before if is_in_task else not LIBRARIES[name].is_sent_if_named:
            original = before[name] if name in before else LIBRARIES[name].read_defaults(sys.modules[name])
            changes = find_changes(options, original).items()
            _apply_changes(name, {path: item for path, item in changes if LIBRARIES[name].is_sent(path[0])})


class LibrarySettings:
    """The options of an executor."""

    def __init__(self) -> None:
        self._snapshots: dict[str, Options] = {}
        """The options between tasks, of the imported libraries that are not context-local."""
        self._pending_changes: dict[str, bytes] = {}
        """The client's changes for libraries that the running task has not imported so far."""
        self._search_path: list[str] = []
        self.accept_setup()

    def apply_settings(self, changes: dict[str, bytes]) -> None:
        """Call this in the task's context, with the pickled Changes of each library."""
        self._pending_changes = dict(changes)
        self._apply_pending_changes()

    @contextmanager
    def accept_changes(self) -> Iterator[None]:
        """Surround an import with this: the options that it defines or sets must stay."""
        undoing_changes, has_original_path = self._find_undoing_changes(), sys.path == self._search_path
        try:
            yield
        finally:
            self._take_snapshots(undoing_changes)
            self._search_path = list(sys.path) if has_original_path else self._search_path
            self._apply_pending_changes()

    def accept_setup(self) -> None:
        self._search_path = list(sys.path)
        self._recursion_limit, self._log_handlers = sys.getrecursionlimit(), list(logging.root.handlers)
        self._take_snapshots({})

    def restore_settings(self) -> None:
        self._pending_changes = {}
        sys.setrecursionlimit(self._recursion_limit)
        sys.path[:], logging.root.handlers[:] = self._search_path, self._log_handlers
        for name, changes in self._find_undoing_changes().items():
            _apply_changes(name, changes)

    def _apply_pending_changes(self) -> None:
        for name in [name for name in self._pending_changes if name in sys.modules]:
            if (data := self._pending_changes.pop(name, None)) is not None:
                _apply_changes(name, load_separately(data))

    def _find_undoing_changes(self) -> dict[str, Changes]:
        return {
            name: find_changes(options, snapshot)
            for name, snapshot in self._snapshots.items()
            if name in sys.modules
            and not is_equal(options := LIBRARIES[name].read_options(sys.modules[name]), snapshot)
        }

    def _take_snapshots(self, undoing_changes: dict[str, Changes]) -> None:
        for name, options in read_library_options().items():
            if not LIBRARIES[name].is_context_local:
                self._snapshots[name] = copy_nested(options)
                _write_changes(self._snapshots[name], undoing_changes.get(name, {}))
