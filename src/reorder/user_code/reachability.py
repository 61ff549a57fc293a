"""Finds the globals of installed packages that a function can use, by following the names in their code.

Every method of a class that is reached counts, and so does a whole module in which code computes a name.
"""

import dis
import gc
import sys
from collections import defaultdict
from collections.abc import Iterable
from functools import lru_cache
from itertools import filterfalse
from types import CodeType, FunctionType, ModuleType
from typing import Any

from reorder.user_code.object_graph import (
    SCALAR_TYPES,
    Members,
    Site,
    get_attribute_dictionary,
    iterate_objects,
    make_module_site,
    read_module_members,
)
from reorder.user_code.package_code import list_mentioned_names
from reorder.user_code.package_scope import (
    is_inspected_module,
    is_platform_module,
    list_imported_modules,
    read_namespace,
)
from reorder.user_code.user_modules import get_package_name, iterate_code, list_ancestors

_IMPORT_NAME = dis.opmap["IMPORT_NAME"]
_ATTRIBUTE_REFLECTION = frozenset(["getattr", "attrgetter", "getmembers", "vars", "__dict__"])
_GLOBAL_REFLECTION = frozenset(["globals", "eval", "exec"])
_MODULE_REFLECTION = frozenset(["import_module", "__import__", "modules"])


@lru_cache(maxsize=65536)
def _read_code(code: CodeType) -> tuple[frozenset[str], bool]:
    """Return the names and strings of code, and whether it has an import statement."""
    parts = list(iterate_code(code))
    names = frozenset[str]().union(*map(list_mentioned_names, parts))
    return names, any(_IMPORT_NAME in part.co_code[::2] for part in parts)


class ReachableState:
    """The code of a platform package is not followed, so only the globals that the function names count."""

    def __init__(self, module_names: Iterable[str], names: Iterable[str]) -> None:
        """The function can access names in each of module_names."""
        self.names = set(names)
        """The names and strings of all code that is reached."""
        self.globals = defaultdict[str, set[str]](set)
        """By the name of their module."""
        self.reflected_modules: set[str] = set()
        """Code computes the names of their globals."""
        self.functions: list[FunctionType] = []
        """Those of the inspected packages that are reached."""
        self._objects: list[tuple[Any, Members | None, Site]] = []
        self._seen: dict[int, object] = {}
        self._followed_ids: set[int] = set()
        self._pending: list[tuple[Any, Site]] = []
        self._root_names = frozenset(self.names)
        self._root_modules = list(module_names)
        self._exposed_modules = set(filterfalse(is_platform_module, self._root_modules))
        self._importers: list[FunctionType] = []

    def find_new_objects(self, *values: tuple[Any, Site]) -> list[tuple[Any, Members | None, Site]]:
        """Return the results of iterate_objects that values or new modules add to those of earlier calls."""
        self._pending += values
        is_reflective = not self._root_names.isdisjoint(_ATTRIBUTE_REFLECTION)
        for name in self._root_modules:
            self._add_globals(name, None if is_reflective else self._root_names)
        for function in self._importers:
            self._expose_imports(function)
        while True:
            for name in sorted(self._exposed_modules):
                self._add_globals(name, self.names)
            if not self._pending:
                objects, self._objects = self._objects, []
                return objects
            while self._pending:
                self._add_value(*self._pending.pop())

    def _add_globals(self, module_name: str, names: Iterable[str] | None) -> None:
        """None stands for all of the module's names."""
        if not issubclass(type(module := sys.modules.get(module_name)), ModuleType) or module is None:
            return
        namespace, site = read_namespace(module), make_module_site(module_name)
        if module_name not in self.globals:
            self._objects.append((module, read_module_members(module), site))
        known = self.globals[module_name]
        if names is None:
            self.reflected_modules.add(module_name)
        for name in sorted((set(namespace) if names is None else namespace.keys() & names) - known):
            known.add(name)
            if name not in ("__builtins__", "__loader__", "__spec__"):
                self._pending.append((namespace[name], site.enter_member(module, name)))

    def _add_value(self, value: Any, site: Site) -> None:
        self._follow_code(value, site)
        for item in iterate_objects(value, site, self._seen):
            self._objects.append(item)
            for member in (item[1] or {}).values():
                self._follow_code(member, item[2])

    def _follow_code(self, value: Any, site: Site) -> None:
        if (value_type := type(value)) in SCALAR_TYPES or id(value) in self._followed_ids:
            return
        self._followed_ids.add(id(value))
        if value_type is FunctionType:
            self._follow_function(value, site)
        elif issubclass(value_type, ModuleType):
            if is_inspected_module(name := read_namespace(value).get("__name__")):
                self._exposed_modules.add(str(name))
        elif issubclass(value_type, type) or is_inspected_module(value_type.__module__):
            for base in (value if issubclass(value_type, type) else value_type).__mro__:
                if is_inspected_module(base.__module__):
                    self._add_globals(base.__module__, [base.__qualname__.partition(".")[0]])
        elif callable(value):  # Such as a function that Numba has compiled, or one of np.vectorize.
            for member in list(get_attribute_dictionary(value).values()):
                if type(member) is FunctionType:
                    self._follow_code(member, site)

    def _follow_function(self, function: FunctionType, site: Site) -> None:
        namespace = function.__globals__
        if (module_name := str(namespace.get("__name__"))) != "__main__" and is_platform_module(module_name):
            return
        names, has_import = _read_code(function.__code__)
        self.names |= names
        if not is_inspected_module(module_name):  # The program has stored a function of its own in a package.
            for value in [*map(namespace.get, names), *gc.get_referents(*function.__closure__ or ())]:
                self._follow_code(value, site)
            self._exposed_modules.update(filter(is_inspected_module, names) if has_import else ())
            return
        self.functions.append(function)
        self._add_globals(module_name, names if names.isdisjoint(_GLOBAL_REFLECTION) else None)
        if not names.isdisjoint(_ATTRIBUTE_REFLECTION):
            for value in map(namespace.get, names):
                if type(value) is ModuleType and is_inspected_module(value.__name__):
                    self._add_globals(value.__name__, None)
        if has_import or not names.isdisjoint(_MODULE_REFLECTION):
            self._importers.append(function)
            self._expose_imports(function)

    def _expose_imports(self, function: FunctionType) -> None:
        module_name, names = str(function.__globals__["__name__"]), _read_code(function.__code__)[0]
        packages = list_ancestors(module_name)
        candidates = [*packages, *(item for name in names for item in list_ancestors(name))]
        candidates += [f"{package}.{name}" for package in packages for name in names]
        if not names.isdisjoint(_MODULE_REFLECTION):
            candidates += list_imported_modules([get_package_name(module_name)])
        self._exposed_modules.update(
            name for name in candidates if name in sys.modules and is_inspected_module(name)
        )
