"""Classifies a function from the code and the values that its pickle contains.

The resulting CodeManifest is all that the driver and the executors know about a function before it runs.
"""

import os
import re
import sys
from collections.abc import Callable, Iterable
from contextlib import suppress
from functools import cache, wraps
from importlib import metadata
from types import CodeType, FunctionType, ModuleType
from typing import Any, ParamSpec, TypeVar

from msgspec import Struct
from msgspec.structs import astuple, replace
from xxhash import xxh3_64

from reorder.user_code.code_facts import CodeFacts, analyze_code
from reorder.user_code.deferral import are_modules_deferred, is_file_operation, names_file_operation
from reorder.user_code.package_scope import STATELESS_PACKAGES, is_inspected_module
from reorder.user_code.purity import is_self_contained, is_stateless
from reorder.user_code.random_streams import is_global_generator
from reorder.user_code.untracked_access import OPENING_NAMES, has_untracked_file_access
from reorder.user_code.user_modules import (
    ENVIRONMENT_NAMES,
    PACKAGE_DIRECTORY,
    STANDARD_LIBRARY_DIRECTORY,
    ModuleSource,
    compile_source,
    find_imported_names,
    get_package_name,
    is_installed_module,
    is_installed_path,
    is_user_code,
    is_user_module,
)

MAX_NAMED_PATHS = 256
MAX_NAMED_VARIABLES = 64

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")

_IRREPRODUCIBLE_ATTRIBUTE = "__reorder_irreproducible__"
_IRREPRODUCIBLE_NAMES = frozenset(
    ["getpid", "getppid", "gethostname", "getfqdn", "uname", "get_ident", "now", "today", "utcnow"]
)
_SEEDING_NAMES = frozenset(["default_rng", "Generator", "Random", "RandomState", "seed"])
_VARYING_NAMES = frozenset(
    ["monotonic", "perf_counter", "random", "rvs", "sample", "time_ns", "urandom", "uuid1", "uuid4"]
)
_VARYING_MODULES = frozenset(["_random", "numpy.random", "random", "secrets", "sklearn", "time", "uuid"])
_MUTATION_NAMES = frozenset(["setattr", "vars", "__dict__", "modules"])
_RUNTIME_PACKAGES = frozenset(["__main__", "builtins", "cloudpickle", "reorder"])
_EXTENSIBLE_CLASSES = {
    "pandas": ("DataFrame", "Index", "Series"),
    "xarray": ("DataArray", "DataTree", "Dataset", "Variable"),
}
"""Programs and libraries give them methods and accessors, which a function can call on an argument."""
_PICKLE_MODULES = frozenset(["_pickle", "cloudpickle", "dill", "joblib", "pickle", "torch"])
_POSSIBLE_PATH = re.compile(r"[^\0\n\ud800-\udc7f\udd00-\udfff]{1,4095}")


class CodeManifest(Struct, frozen=True, array_like=True, gc=False):
    """Stored descriptions contain manifests, so a new field goes last and has a default."""

    code_digest: int
    """Identifies the code, regardless of arguments and captured values."""
    has_user_code: bool
    is_irreproducible: bool
    """It is declared so, captures a random generator, or asks for the date or the identity of its process."""
    named_paths: tuple[bytes, ...]
    """Its strings that could name a file."""
    assignable_modules: tuple[str, ...]
    """Installed modules whose attributes it might assign."""
    sources: dict[str, ModuleSource]
    can_change_libraries: bool = False
    """Code that the user wrote refers to an installed package that is not in STATELESS_PACKAGES."""
    is_stateless: bool = False
    """As in purity.is_stateless. Its tasks need no checks and no settings of the client."""
    library_modules: tuple[str, ...] = ()
    """The installed modules that it names, and those that define what it uses of them, except NumPy's."""
    named_variables: tuple[str, ...] = ()
    """Its strings that could name an environment variable, if it reads any."""
    can_seed_generator: bool = False
    can_keep_generator: bool = False
    """It caches a function that can seed a generator, or uses a quasi-random sequence of SciPy."""
    platform_globals: tuple[tuple[str, str], ...] = ()
    """The module and name of each global, or Class.attribute, of a platform package that it may use."""
    library_names: tuple[str, ...] = ()
    """The names that it may look up in library_modules, if one of them is a third-party module."""
    reads_variables: bool = False
    """Its code uses os.environ or os.getenv."""
    can_change_settings: bool = False
    has_copied_class: bool = False
    """Both are unused, and keep the positions that they have in stored manifests."""
    has_indirect_values: bool = False
    """Its pickle holds values that its bytecode does not name, which make_function_key does not cover."""
    has_untracked_file_access: bool = False
    """As in untracked_access.py."""
    can_change_process: bool = True
    """False if purity.is_self_contained proves that a task leaves nothing in its executor."""
    can_read_files: bool = False
    """Its launch waits also in deferred mode, as in deferral.py."""
    can_vary: bool = False
    """It names a clock or a source of random numbers, which only some of its tiles may use."""

    @property
    def can_differ_on_rerun(self) -> bool:
        """Whether a tile's result may depend on a clock, random numbers or a file."""
        return self.can_vary or self.can_read_files or self.has_untracked_file_access

    @property
    def packages(self) -> set[str]:
        """The third-party packages of library_modules."""
        return set(map(get_package_name, self.library_modules)) - sys.stdlib_module_names


def merge_manifests(first: CodeManifest, second: CodeManifest) -> CodeManifest:
    """Return the manifest of a task that runs the code of both."""

    def merge_fields(left: Any, right: Any) -> Any:
        if type(left) is tuple:
            return tuple(sorted({*left, *right}))
        return xxh3_64(f"{left} {right}".encode()).intdigest() if type(left) is int else left | right

    return replace(
        CodeManifest(*map(merge_fields, astuple(first), astuple(second))),
        is_stateless=False,
        can_change_process=True,
    )


def declare_irreproducible(function: Callable[_Parameters, _Result]) -> Callable[_Parameters, _Result]:
    """Return function, marked as one that may give another result if it runs again on the same inputs.

    A launch that calls it commits before its results can be observed, and its tasks are never reused.
    """

    @wraps(function)
    def call_function(*arguments: _Parameters.args, **keywords: _Parameters.kwargs) -> _Result:
        return function(*arguments, **keywords)

    setattr(call_function, _IRREPRODUCIBLE_ATTRIBUTE, True)
    return call_function


def _find_attributes(class_object: type, names: set[str]) -> set[str]:
    found = (name for base in class_object.__mro__ for name in vars(base).keys() & names)
    return {name for name in found if not name.startswith("__")}


def list_extensible_classes() -> list[tuple[str, type]]:
    """Return the imported classes of _EXTENSIBLE_CLASSES, each after the name of its package."""
    return [
        (package_name, class_object)
        for package_name, class_names in _EXTENSIBLE_CLASSES.items()
        for class_object in map(getattr(sys.modules.get(package_name), "__dict__", {}).get, class_names)
        if class_object
    ]


def get_accessor(attribute: object) -> Any:
    """Return the class or function that register_dataarray_accessor or the like has stored in attribute."""
    return getattr(attribute, "__dict__", {}).get("_accessor")


@cache
def _list_engines() -> tuple[metadata.EntryPoint, ...]:
    return tuple(metadata.entry_points(group="xarray.backends"))


def _can_open_any(engine: metadata.EntryPoint, paths: Iterable[bytes]) -> bool:
    with suppress(Exception):  # xarray also skips an engine whose guess fails.
        return any(map(engine.load()().guess_can_open, map(os.fsdecode, paths)))
    return False


class Classifier:
    """Receives everything that a pickler encounters in one function."""

    def __init__(self) -> None:
        self.names: set[str] = set()
        """The globals, attributes and imported names of all code that is not part of the runtime."""
        self.internal_strings: set[str] = set()
        """Strings of the pickle that the code does not use."""
        self.has_indirect_values = False
        self._hasher = xxh3_64()
        self._paths: dict[str, None] = {}
        self._identifiers: dict[str, None] = {}
        self._module_names: dict[str, None] = {}
        """The installed modules that the code holds as objects."""
        self._defining_module_names: set[str] = set()
        self._defined_names: set[str] = set()
        """Both are of the functions and classes that are pickled by name."""
        self._has_user_code = self._has_uninstalled_code = False
        self._has_attribute_store = self._is_irreproducible = self._can_cache_generator = False
        self._names_file_operation = self._can_vary = False

    def record_string(self, text: str) -> None:
        if "/" in text or "." in text:
            if _POSSIBLE_PATH.fullmatch(text):
                self._paths[text] = None
        elif text.isidentifier() and text.isascii():
            self._identifiers[text] = None

    def list_strings(self) -> list[str]:
        """Return the strings of the pickle that could be names."""
        return [text for text in (*self._identifiers, *self._paths) if text not in self.internal_strings]

    def list_named_paths(self) -> tuple[bytes, ...]:
        paths = [
            text
            for text in self._paths
            if text not in self.internal_strings and text not in sys.modules and text.strip("./")
        ]
        return tuple(map(os.fsencode, paths[:MAX_NAMED_PATHS]))

    def list_user_accessors(self) -> list[object]:
        namespaces = [vars(class_object) for _, class_object in list_extensible_classes()]
        accessors = [
            get_accessor(item[name]) for item in namespaces for name in sorted(item.keys() & self.names)
        ]
        return list(filter(is_user_code, accessors))

    def can_unpickle(self, facts: CodeFacts) -> bool:
        """Return whether the code of facts may load a pickle, which names its classes itself."""
        if "read_pickle" in facts.names or "shelve" in facts.names or b"allow_pickle" in facts.data:
            return True
        return not facts.names.isdisjoint(["load", "loads", "Unpickler"]) and not _PICKLE_MODULES.isdisjoint(
            map(get_package_name, self._defining_module_names.union(self._module_names))
        )

    def record_generator(self, generator: object) -> None:
        """Every distribution of SciPy holds a global generator, whose real use an executor detects."""
        self._is_irreproducible |= not is_global_generator(generator)
        self._can_vary = True

    def record_handle(self) -> None:
        """The state of an object that a setup has created outlasts a task."""
        self._is_irreproducible = True

    def record_cached_function(self, function: object) -> None:
        if type(function) is FunctionType:
            self._can_cache_generator |= not _SEEDING_NAMES.isdisjoint(function.__code__.co_names)

    def record_modules(self, names: Iterable[str]) -> None:
        self._module_names.update(dict.fromkeys(names))

    def record_definition(self, module_name: object, qualified_name: str = "") -> None:
        """Record a function or class that is pickled by name."""
        self._defining_module_names.add(str(module_name))
        if qualified_name:
            if get_package_name(str(module_name)) not in _RUNTIME_PACKAGES:
                self._defined_names.add(qualified_name.partition(".")[0])
                self._names_file_operation |= is_file_operation(qualified_name.rpartition(".")[2])
            self._hasher.update(f"{module_name}:{qualified_name}".encode())

    def record_builtin(self, name: str) -> None:
        self._names_file_operation |= is_file_operation(name)

    def record_declarations(self, function: FunctionType) -> None:
        self._is_irreproducible |= getattr(function, _IRREPRODUCIBLE_ATTRIBUTE, False)
        self.internal_strings.update((function.__qualname__, function.__doc__ or ""))

    def record_code(self, code: CodeType) -> bool:
        """Return whether code is neither part of the runtime nor of the standard library."""
        facts = analyze_code(code, code.co_filename)
        self._hasher.update(facts.data)
        is_standard = code.co_filename.startswith(STANDARD_LIBRARY_DIRECTORY)
        if is_standard or code.co_filename.startswith(PACKAGE_DIRECTORY):
            return False
        self._has_user_code = True
        self._has_uninstalled_code |= not is_installed_path(code.co_filename)
        self.names |= facts.names
        self._names_file_operation |= names_file_operation(code)
        self._has_attribute_store |= facts.has_attribute_store
        for text in facts.strings:
            self.record_string(text)
        return True

    def record_nested_function(self, manifest: CodeManifest) -> None:
        self._hasher.update(manifest.code_digest.to_bytes(8))
        self._has_user_code |= manifest.has_user_code
        self._names_file_operation |= manifest.can_read_files
        self._can_vary |= manifest.can_vary

    def make_manifest(
        self, function: object, has_user_modules: bool, sources: dict[str, ModuleSource]
    ) -> CodeManifest:
        for name, source in sources.items():
            self.record_code(code := compile_source(source))
            imported_names = find_imported_names(code, sys.modules[name].__package__)
            self.record_modules(item for item in imported_names if not is_user_module(item))
        if not OPENING_NAMES.isdisjoint(self.names | self._defined_names):
            for engine in _list_engines():
                if is_inspected_module(engine.module) and (
                    engine.name in self._identifiers or _can_open_any(engine, self.list_named_paths())
                ):
                    self.record_definition(engine.module, engine.attr or "")
        can_assign = self._has_attribute_store or not self.names.isdisjoint(_MUTATION_NAMES)
        packages = set(map(get_package_name, self._defining_module_names.union(self._module_names)))
        library_modules, platform_globals = self._list_library_uses()
        has_third_party = not sys.stdlib_module_names.issuperset(map(get_package_name, library_modules))
        modules = [*self._defining_module_names, *self._module_names, *library_modules]
        module_prefixes = {".".join(name.split(".")[:depth]) for name in modules for depth in (1, 2)}
        return CodeManifest(
            self._hasher.intdigest(),
            self._has_user_code or has_user_modules,
            self._is_irreproducible or not self.names.isdisjoint(_IRREPRODUCIBLE_NAMES),
            self.list_named_paths(),
            tuple(self._module_names) if can_assign else (),
            sources,
            bool(sources) or (self._has_uninstalled_code and not packages <= STATELESS_PACKAGES),
            not sources and is_stateless(function),
            library_modules,
            self._list_named_variables(),
            not self.names.isdisjoint(_SEEDING_NAMES),
            self._can_cache_generator or "scipy.stats._qmc" in self._defining_module_names,
            platform_globals,
            tuple(sorted(self.names | self._defined_names)) if has_third_party else (),
            not self.names.isdisjoint(ENVIRONMENT_NAMES),
            can_read_files=bool(sources) or self._names_file_operation or not are_modules_deferred(modules),
            can_vary=self._can_vary
            or bool(self.names & _VARYING_NAMES or module_prefixes & _VARYING_MODULES),
            has_indirect_values=self.has_indirect_values,
            can_change_process=bool(sources) or not is_self_contained(function),
            has_untracked_file_access=has_untracked_file_access(
                set(map(get_package_name, library_modules)),
                self.names | self._defined_names,
            ),
        )

    def _list_named_variables(self) -> tuple[str, ...]:
        if self.names.isdisjoint(ENVIRONMENT_NAMES):
            return ()
        names = [name for name in self._identifiers if name.isupper() or name in os.environ]
        return tuple(names[:MAX_NAMED_VARIABLES])

    def _record_class_attributes(self) -> list[tuple[str, str]]:
        """Return the platform_globals in _EXTENSIBLE_CLASSES, and record the accessors among them."""
        attributes = []
        for package_name, class_object in list_extensible_classes():
            for name in _find_attributes(class_object, self.names):
                attributes.append((package_name, f"{class_object.__name__}.{name}"))
                accessor = get_accessor(vars(class_object).get(name))
                if isinstance(accessor, type) and is_inspected_module(accessor.__module__):
                    self.record_definition(accessor.__module__, accessor.__qualname__)
        return attributes

    def _list_library_uses(self) -> tuple[tuple[str, ...], tuple[tuple[str, str], ...]]:
        """Return CodeManifest.library_modules and platform_globals.

        A module that the function imports itself is listed even if this process has not imported it.
        """
        platform_globals = self._record_class_attributes()
        pending = [*self._module_names, *self._defining_module_names]
        visited, module_names = set[str](), list[str]()
        names = self.names | self._defined_names
        while pending:
            name = pending.pop()
            package_name = get_package_name(name)
            if name in visited or package_name in _RUNTIME_PACKAGES:
                continue
            visited.add(name)
            if name in sys.modules and not is_installed_module(name):
                continue
            namespace = getattr(sys.modules.get(name), "__dict__", {})
            used_names = namespace.keys() & names
            if used_names and not is_inspected_module(name):
                platform_globals += [(name, item) for item in used_names if not item.startswith("__")]
            is_listed = package_name not in STATELESS_PACKAGES or package_name in _EXTENSIBLE_CLASSES
            if is_listed:
                module_names.append(name)
            for value in map(namespace.get, used_names):
                if isinstance(value, ModuleType):
                    pending.append(value.__name__)
                elif is_listed and isinstance(value, FunctionType | type):
                    pending.append(str(value.__module__))
        return tuple(sorted(module_names)), tuple(sorted(platform_globals))
