"""Tells the user's own modules, which travel with a function, from installed ones, which nodes import."""

import dis
import os
import sys
import sysconfig
from collections.abc import Iterable, Iterator
from contextlib import suppress
from functools import cache, lru_cache
from importlib import import_module
from importlib.machinery import EXTENSION_SUFFIXES
from importlib.util import decode_source, find_spec, resolve_name
from pathlib import Path
from types import CodeType, FunctionType, ModuleType
from typing import Any, NamedTuple

INSTALLED_ATTRIBUTE = "__reorder_installed__"
"""A module that sets this to True is imported by the nodes, like an installed one."""
ENVIRONMENT_NAMES = frozenset(["environ", "getenv"])
PACKAGE_DIRECTORY = os.path.dirname(os.path.dirname(__file__)) + os.sep
STANDARD_LIBRARY_DIRECTORY = sysconfig.get_path("stdlib") + os.sep
_INSTALLED_DIRECTORIES = (
    PACKAGE_DIRECTORY,
    STANDARD_LIBRARY_DIRECTORY,
    os.path.dirname(dis.__file__) + os.sep,
    os.path.dirname(os.__file__) + os.sep,
)
"""The standard library can be imported through a link or from a zip file."""


class ModuleSource(NamedTuple):
    filename: str
    """Empty for a namespace package."""
    text: str

    @property
    def is_package(self) -> bool:
        return os.path.basename(self.filename) in ("", "__init__.py")


def is_third_party_path(path: str) -> bool:
    return "/site-packages/" in path or "/dist-packages/" in path


def is_installed_path(path: str) -> bool:
    return is_third_party_path(path) or path.startswith(_INSTALLED_DIRECTORIES)


def is_user_module(name: object) -> bool:
    """Return whether name is an imported module that is neither installed nor the main program."""
    if not isinstance(name, str) or name not in sys.modules:
        return False
    package_name = name.partition(".")[0]
    if package_name in ("__main__", "__mp_main__"):
        return False
    namespace = getattr(sys.modules[name], "__dict__", {})
    if namespace.get(INSTALLED_ATTRIBUTE):
        return False
    # Iterating over the path of a namespace package would fail once its parent has left sys.modules.
    path = getattr(namespace.get("__path__"), "_path", namespace.get("__path__"))
    location = namespace.get("__file__") or next(iter(path or ()), None)
    return isinstance(location, str) and _is_user_location(name, location)


def is_user_code(value: object) -> bool:
    """Return whether value is a function, class or module of the main program or of the user's modules."""
    if type(value) is FunctionType:
        name = value.__globals__.get("__name__")  # functools.wraps replaces __module__.
    elif issubclass(type(value), type):
        name = value.__module__
    else:
        name = getattr(value, "__name__", "") if issubclass(type(value), ModuleType) else ""
    return name == "__main__" or is_user_module(name)


def is_installed_module(name: object) -> bool:
    """Return whether name is an imported module of which each node imports its own copy."""
    return name in sys.modules and name not in ("__main__", "__mp_main__") and not is_user_module(name)


def get_imported_module(name: str) -> Any:
    """Return None also while a thread is still importing the module or its top-level package."""
    for item in (name, name.partition(".")[0]):
        if getattr(getattr(sys.modules.get(item), "__spec__", None), "_initializing", False):
            return None
    return sys.modules.get(name)


def get_package_name(module_name: str) -> str:
    return module_name.partition(".")[0]


@lru_cache(maxsize=4096)
def _is_user_location(name: str, location: str) -> bool:
    """A package is installed if it has compiled parts, or if an installer's metadata beside it lists it.

    location is the file of the module name, or the directory of a namespace package.
    """
    if is_installed_path(location + os.sep) or location.endswith(tuple(EXTENSION_SUFFIXES)):
        return False
    package_name, path = name.partition(".")[0], Path(location)
    directories = path.parents[name.count(".") + (path.stem == "__init__") :]
    if directories and package_name in _list_installed_names(directories[0]):
        return False
    return not any(
        str(getattr(module, "__file__", "")).endswith(tuple(EXTENSION_SUFFIXES))
        for other_name, module in list(sys.modules.items())
        if other_name.startswith(package_name + ".")
    )


@lru_cache(maxsize=256)
def _list_installed_names(directory: Path) -> set[str]:
    """Return the top-level names that `pip install --target`, Spack or the like has put in directory.

    The egg-info directory of a source tree has no version in its name.
    """
    patterns = (
        "*.dist-info/RECORD",
        "*.dist-info/top_level.txt",
        "*-*.egg-info/top_level.txt",
        "EGG-INFO/top_level.txt",
    )
    lines = [
        line for item in patterns for path in directory.glob(item) for line in path.read_bytes().splitlines()
    ]
    return {os.fsdecode(line.partition(b"/")[0].partition(b".")[0]) for line in lines}


@cache
def list_installed_directories() -> tuple[str, ...]:
    """Return the directories of the packages that are installed on sys.path, but not in site-packages."""
    directories = [Path(item).absolute() for item in sys.path if not is_installed_path(item + os.sep)]
    return tuple(f"{path}/{name}/" for path in directories for name in _list_installed_names(path) if name)


def iterate_code(code: CodeType) -> Iterator[CodeType]:
    """Yield code and the code of all functions and classes that it defines."""
    yield code
    for constant in code.co_consts:
        if isinstance(constant, CodeType):
            yield from iterate_code(constant)


@lru_cache(maxsize=4096)
def find_imported_names(code: CodeType, package: str | None) -> tuple[str, ...]:
    """Return the absolute names that the import statements of code mention, parents first.

    A name after `from ... import` is listed although it need not be a module.
    """
    names: dict[str, None] = {}
    for part in iterate_code(code):
        instructions = [item for item in dis.get_instructions(part) if item.opname != "EXTENDED_ARG"]
        for level, members, statement in zip(instructions, instructions[1:], instructions[2:], strict=False):
            if statement.opname != "IMPORT_NAME":
                continue
            with suppress(ImportError):
                name = resolve_name("." * level.argval + statement.argval, package)
                names.update(dict.fromkeys(list_ancestors(name)))
                names.update(dict.fromkeys(f"{name}.{member}" for member in members.argval or ()))
    return tuple(names)


def list_ancestors(name: str) -> list[str]:
    """Return the packages that contain a module, outermost first, followed by its name."""
    parts = name.split(".")
    return [".".join(parts[: count + 1]) for count in range(len(parts))]


def import_user_modules(names: Iterable[str]) -> list[ModuleType]:
    """Return the user's modules among names, importing them if needed. Installed ones are not imported."""
    modules = []
    for name in names:
        parent_name = name.rpartition(".")[0]
        if name not in sys.modules and (not parent_name or is_user_module(parent_name)):
            # A task that executes the import statement gets the error.
            with suppress(Exception):
                spec = find_spec(name)
                location = spec and (spec.origin or next(iter(spec.submodule_search_locations or ())))
                if location and os.path.isabs(location) and _is_user_location(name, location):
                    import_module(name)
        if is_user_module(name):
            modules.append(sys.modules[name])
    return modules


def get_filename(module: ModuleType) -> str:
    return vars(module).get("__file__") or ""


def read_source(filename: str) -> ModuleSource | None:
    """Return the current contents of a module's file, or None if it is not readable source."""
    try:
        return ModuleSource(filename, filename and decode_source(Path(filename).read_bytes()))
    except (OSError, SyntaxError, ValueError):
        return None


def collect_sources(names: Iterable[str]) -> dict[str, ModuleSource]:
    """Return the sources of the named modules, of their packages, and of the user's modules they import."""
    sources: dict[str, ModuleSource] = {}
    pending = import_user_modules(ancestor for name in names for ancestor in list_ancestors(name))
    while pending:
        module = pending.pop()
        if module.__name__ not in sources and (source := read_source(get_filename(module))) is not None:
            sources[module.__name__] = source
            pending += import_user_modules(find_imported_names(compile_source(source), module.__package__))
    return sources


@lru_cache(maxsize=256)
def compile_source(source: ModuleSource) -> CodeType:
    return compile(source.text, source.filename, "exec", dont_inherit=True)
