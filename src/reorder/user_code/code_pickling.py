"""Pickles a function together with the parts of the user's own modules that it can reach.

Functions, classes and globals of those modules are captured by value, as cloudpickle does for a notebook's.
Every task therefore starts from the code and state that the driver had at the launching line. If that state
is unpicklable or very large, the modules travel as source text instead. See journal/user-modules.md.
"""

import gc
import io
import os
import pickle
import re
import sys
import threading
from functools import lru_cache
from importlib import import_module
from pathlib import PurePath
from pkgutil import resolve_name
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, TypeVar

import cloudpickle
import numpy as np
from cloudpickle.cloudpickle import (
    _class_reduce,
    _class_setstate,
    _decompose_typevar,
    _dynamic_class_reduce,
    _make_skeleton_class,
    _make_typevar,
    _should_pickle_by_reference,
)

from reorder.user_code import code_loading
from reorder.user_code.captures import check_capturable
from reorder.user_code.classification import Classifier, CodeManifest
from reorder.user_code.code_facts import CodeFacts, analyze_code, get_function_state
from reorder.user_code.module_state import MAX_MODULE_STATE_BYTES, capture_modules, restore_modules
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE
from reorder.user_code.random_streams import GENERATOR_TYPES, reduce_generator, reduce_seed_sequence
from reorder.user_code.user_modules import (
    ModuleSource,
    collect_sources,
    find_imported_names,
    get_filename,
    import_user_modules,
    is_installed_module,
    is_installed_path,
    is_user_code,
    is_user_module,
    read_source,
)

_REFLECTION_NAMES = frozenset(["getattr", "hasattr", "attrgetter", "methodcaller", "dir", "vars", "__dict__"])
_GLOBAL_REFLECTION_NAMES = frozenset(
    ["globals", "eval", "exec", "modules", "import_module", "__import__", "__subclasses__"]
)
LOCK_CONSTRUCTORS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}
_NAMED_CALLABLE_TYPES = (FunctionType, BuiltinFunctionType, np.ufunc, type(np.mean))
_MODULE_ATTRIBUTES = ("__name__", "__package__", "__file__")
_REGISTERING_DECORATOR = re.compile(r"^@[\w.]*register", re.MULTILINE)


@lru_cache(maxsize=256)
def _find_registering_source(filename: str, _spec_id: int) -> ModuleSource | None:
    """Return the source if a top-level decorator registers something. A reload changes _spec_id."""
    source = read_source(filename)
    return source if source and _REGISTERING_DECORATOR.search(source.text) else None


@lru_cache(maxsize=64)
def _list_installed_imports(name: str, _spec_id: int, _global_count: int) -> str:
    """Return the names, separated by spaces. The other arguments change when the result may have."""
    modules = [item for item in list(vars(sys.modules[name]).values()) if type(item) is ModuleType]
    return " ".join(item.__name__ for item in modules if not is_user_module(item.__name__))


def _looks_up_globals(facts: CodeFacts) -> bool:
    """A query of pandas or xarray names a global with "@"."""
    has_query = "query" in facts.names and any("@" in text for text in facts.strings)
    return has_query or not facts.names.isdisjoint(_GLOBAL_REFLECTION_NAMES)


def _is_numba_object(value: object) -> bool:
    return str(type(value).__module__).startswith("numba.") and callable(value)


@lru_cache(maxsize=256)
def _find_numba_owner(ufunc: np.ufunc) -> object:
    """Return the function that Numba has compiled to ufunc, or None. Only that function can be pickled."""
    if "numba" not in sys.modules or getattr(np, ufunc.__name__, None) is ufunc:
        return None
    candidates = filter(_is_numba_object, gc.get_objects())
    return next((item for item in candidates if getattr(item, "__dict__", {}).get("ufunc") is ufunc), None)


def _find_replaced_name(function: Any) -> str | None:
    """Return the name of an installed function in whose place the program has put its own, or None."""
    module_name, qualified_name = getattr(function, "__module__", ""), getattr(function, "__qualname__", "")
    value = sys.modules.get(module_name)
    for name in qualified_name.split("."):
        value = getattr(value, "__dict__", {}).get(name)
    is_replaced = value is not function and is_user_code(value) and not is_user_code(function)
    return f"{module_name}:{qualified_name}" if is_replaced and is_installed_module(module_name) else None


class _Call:
    """Pickles as a call of function."""

    def __init__(self, function: Any, *arguments: Any) -> None:
        self._reduction = (function, arguments)

    def __reduce__(self) -> tuple[Any, ...]:
        return self._reduction


class _PendingAttributes:
    """Pickles as the assignment of the module attributes that the code pickled so far can reach."""


class _CodePickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, captures_modules: bool, is_nested: bool = False, renews_locks: bool = False) -> None:
        self._buffer = io.BytesIO()
        super().__init__(self._buffer)
        self._captures_modules = captures_modules
        self._is_nested = is_nested
        self._renews_locks = renews_locks
        self.user_module_names: dict[str, None] = {}
        self._exposed_modules: dict[ModuleType, None] = {}
        """Modules whose attributes the code can access, as opposed to only using them as globals."""
        self._definitions: list[tuple[ModuleType, str]] = []
        self._saved_attributes: set[tuple[ModuleType, str]] = set()
        self._module_references: dict[ModuleType, _Call] = {}
        self._namespaces: dict[int, dict[str, Any]] = {}
        self._classifier = Classifier()
        self._copied_classes: set[type] = set()
        self._variables: list[tuple[str, str, Any]] = []
        """The qualified name of each function, with the name and value of each variable that it captures."""

    def pickle_value(self, value: object) -> tuple[bytes, CodeManifest]:
        self.dump(_Call(code_loading.select_value, value, _PendingAttributes()))
        if "__subclasses__" in self._classifier.names:
            self._check_subclasses()
        sources = {} if self._captures_modules else collect_sources(self.user_module_names)
        return self._buffer.getvalue(), self._classifier.make_manifest(
            value, bool(self.user_module_names), sources
        )

    def _check_subclasses(self) -> None:
        for base in self._copied_classes:
            if missing := set[type](type.__subclasses__(base)) - self._copied_classes:
                raise pickle.PicklingError(
                    f"the function uses __subclasses__, but a task would not find "
                    f"{missing.pop().__qualname__} below {base.__qualname__}. "
                    "Capture the list of the classes instead"
                )

    def name_unpicklable_variable(self, error: Exception) -> None:
        """Add a note to the error of pickle_value that names a captured variable which cannot be pickled."""
        for function_name, name, value in reversed(self._variables):
            try:
                _CodePickler(self._captures_modules).pickle_value(value)
            except Exception:
                error.add_note(
                    f"{function_name} captures the whole variable {name!r} of type {type(value).__name__}. "
                    "Assign the part that it needs to a variable of its own, or pass that as an argument."
                )
                return

    def persistent_id(self, value: object) -> None:
        """The only hook that sees strings."""
        if type(value) is str:
            self._classifier.record_string(value)

    def reducer_override(self, value: Any) -> Any:
        value_type = type(value)
        if value_type in _NAMED_CALLABLE_TYPES and (name := _find_replaced_name(value)):
            # A task unpickles this before the replacement is assigned.
            self._classifier.record_definition(*name.split(":"))
            return resolve_name, (name,)
        if value_type is FunctionType:
            return self._reduce_function(value)
        if issubclass(value_type, type):
            return self._reduce_class(value)
        if issubclass(value_type, ModuleType):
            return self._reduce_module(value)
        check_capturable(value)
        if value_type is _PendingAttributes:
            return self._reduce_pending_attributes()
        if value_type is CACHED_FUNCTION_TYPE and self._is_cache_captured(value):
            self._classifier.record_cached_function(value.__wrapped__)
            return code_loading.create_cached_function, (value.__wrapped__, value.cache_parameters())
        if value_type in LOCK_CONSTRUCTORS and (
            self._renews_locks or (self.user_module_names and self._captures_modules)
        ):
            return LOCK_CONSTRUCTORS[value_type], ()
        if value_type is TypeVar and is_user_module(value.__module__) and self._captures_modules:
            return _make_typevar, _decompose_typevar(value)
        if value_type is np.ufunc and (owner := _find_numba_owner(value)) is not None:
            return getattr, (owner, "ufunc")
        if _is_numba_object(value) and not self._is_nested:
            return self._reduce_compiled_function(value)
        if issubclass(value_type, PurePath):
            return value_type, (os.fspath(value),)
        if value_type is BuiltinFunctionType and isinstance(value.__self__, ModuleType):
            self._classifier.record_definition(value.__self__.__name__)
        elif value_type in (CACHED_FUNCTION_TYPE, type(np.mean)):
            self._classifier.record_definition(value.__module__, value.__qualname__)
        elif issubclass(value_type, GENERATOR_TYPES):
            self._classifier.record_generator(value)
            return reduce_generator(value)
        elif value_type is np.random.SeedSequence and "spawn" in self._classifier.names:
            self._classifier.record_generator(value)
            return reduce_seed_sequence(value)
        elif (xarray := sys.modules.get("xarray")) and issubclass(
            value_type, xarray.Variable | xarray.Dataset
        ):
            # The first read creates these dictionaries, which in a task would count as a change of state.
            _ = value.attrs, value.encoding
        return NotImplemented

    def _is_captured(self, definition: Any) -> bool:
        """Return whether a function or class belongs to a module that is captured by value."""
        name, qualified_name = definition.__module__, definition.__qualname__
        if not is_user_module(name):
            return False
        self.user_module_names[name] = None
        if self._captures_modules and vars(sys.modules[name]).get(qualified_name) is definition:
            # A task that pickles it, as multiprocessing does, must find it in its module.
            self._definitions.append((sys.modules[name], qualified_name))
        return self._captures_modules

    def _is_cache_captured(self, function: Any) -> bool:
        """The result of functools.lru_cache pickles only by name, which a local function lacks."""
        is_local = function.__module__ == "__main__" or "<locals>" in function.__qualname__
        return is_local or self._is_captured(function)

    def _reduce_function(self, function: FunctionType) -> Any:
        if function.__globals__ is vars(code_loading):
            return NotImplemented
        self._classifier.record_declarations(function)
        is_replacement = is_user_code(function) and is_installed_module(function.__module__)
        if not (self._is_captured(function) or is_replacement) and _should_pickle_by_reference(function):
            self._classifier.record_definition(function.__module__, function.__qualname__)
            return NotImplemented
        facts = analyze_code(function.__code__, function.__code__.co_filename)
        if self._classifier.record_code(function.__code__):
            self._record_imports(function)
        arguments = (facts.data, self._get_namespace(function, facts))
        _, global_values, cell_values, _ = state = get_function_state(function, facts)
        cells = {function.__code__.co_freevars[index]: value for index, value in cell_values.items()}
        self._variables += [
            (function.__qualname__, name, value) for name, value in (global_values | cells).items()
        ]
        return code_loading.create_function, arguments, state, None, None, code_loading.set_function_state

    def _reduce_compiled_function(self, function: Any) -> Any:
        """Numba pickles by value even what an installed module defines, and the copy is compiled again."""
        module, name = sys.modules.get(function.__module__), getattr(function, "__name__", "")
        if module and vars(module).get(name) is function and is_installed_path(get_filename(module)):
            self._classifier.record_definition(function.__module__, name)
            return getattr, (module, name)
        pickler = _CodePickler(self._captures_modules, is_nested=True)
        try:
            data, manifest = pickler.pickle_value(function)
        finally:
            self.user_module_names.update(pickler.user_module_names)
        self._classifier.record_nested_function(manifest)
        return code_loading.load_compiled_function, (data,)

    def _get_namespace(self, function: FunctionType, facts: CodeFacts) -> object:
        """Return the object that pickles as the globals, which the functions of one module share."""
        namespace = function.__globals__
        module = sys.modules.get(namespace.get("__name__", ""))
        if module is not None and vars(module) is namespace and is_user_module(module.__name__):
            self.user_module_names[module.__name__] = None
            if self._captures_modules:
                if _looks_up_globals(facts):
                    raise pickle.PicklingError(f"{function.__qualname__} looks up globals by computed names")
                return self._get_module_reference(module)
        return self._namespaces.setdefault(id(namespace), self._get_module_attributes(namespace))

    def _get_module_attributes(self, namespace: dict[str, Any]) -> dict[str, Any]:
        attributes = {name: namespace[name] for name in _MODULE_ATTRIBUTES if name in namespace}
        if "__path__" in namespace:
            attributes["__path__"] = list(namespace["__path__"])
        self._classifier.internal_strings.update(
            [str(attributes.get("__file__")), *attributes.get("__path__", ())]
        )
        return attributes

    def _record_imports(self, function: FunctionType) -> None:
        imported_names = find_imported_names(function.__code__, function.__globals__.get("__package__"))
        for module in import_user_modules(imported_names):
            self.user_module_names[module.__name__] = None
            self._exposed_modules[module] = None
        self._classifier.record_modules(name for name in imported_names if name not in self.user_module_names)

    def _reduce_class(self, class_object: type) -> Any:
        reduction = (_dynamic_class_reduce if self._is_captured(class_object) else _class_reduce)(
            class_object
        )
        if reduction is NotImplemented:
            self._classifier.record_definition(class_object.__module__, class_object.__qualname__)
        if reduction is NotImplemented or reduction[-1] is not _class_setstate:
            return reduction
        code_loading.protect_class(class_object)
        self._copied_classes.add(class_object)
        constructor = code_loading.create_class if reduction[0] is _make_skeleton_class else reduction[0]
        return constructor, *reduction[1:-1], code_loading.set_class_state

    def _reduce_module(self, module: ModuleType) -> Any:
        if sys.modules.get(module.__name__) is not module or not is_user_module(module.__name__):
            self._classifier.record_modules([module.__name__])
            return NotImplemented
        self.user_module_names[module.__name__] = None
        if not self._captures_modules:
            return import_module, (module.__name__,)
        self._exposed_modules[module] = None
        return code_loading.select_value, (self._get_module_reference(module), None)

    def _get_module_reference(self, module: ModuleType) -> _Call:
        """Return the one object that pickles as the rebuilt module."""
        if module not in self._module_references:
            namespace = vars(module)
            attributes = self._get_module_attributes(namespace)
            installed_imports = _list_installed_imports(module.__name__, id(module.__spec__), len(namespace))
            self._classifier.internal_strings.add(installed_imports)
            self._module_references[module] = _Call(code_loading.create_module, attributes, installed_imports)
            # Pickling a function by name, as multiprocessing does, imports its top-level package.
            if is_user_module(package_name := module.__name__.partition(".")[0]):
                self._definitions.append((sys.modules[package_name], "__name__"))
        return self._module_references[module]

    def _reduce_pending_attributes(self) -> Any:
        """Pickling these attributes can reach more, which the next _PendingAttributes covers."""
        if not self._captures_modules:
            return self._reduce_module_states()
        if any("__getattr__" in vars(module) and module.__spec__ for module in self._exposed_modules):
            raise pickle.PicklingError("a module computes its attributes")
        is_reflective = not self._classifier.names.isdisjoint(_REFLECTION_NAMES)
        reachable = self._definitions + [
            (module, name)
            for module in self._exposed_modules
            for name in [
                "__name__",
                *sorted(vars(module) if is_reflective else self._classifier.names & vars(module).keys()),
            ]
            if name == "__name__" or not name.startswith("__")
        ]
        pending = [item for item in dict.fromkeys(reachable) if item not in self._saved_attributes]
        self._saved_attributes.update(pending)
        attributes = [
            (self._get_module_reference(module), name, vars(module)[name]) for module, name in pending
        ]
        if attributes:
            return code_loading.set_module_attributes, (attributes, _PendingAttributes())
        registrations = [
            _Call(code_loading.run_registrations, module.__name__, module.__package__, source)
            for module in self._module_references
            if (source := _find_registering_source(get_filename(module), id(module.__spec__)))
        ]
        return code_loading.set_module_attributes, ([], *registrations)

    def _reduce_module_states(self) -> Any:
        names = () if self._is_nested else collect_sources(self.user_module_names)
        return restore_modules, (capture_modules(names),)


def _pickle_with_sources(value: object) -> tuple[bytes, CodeManifest]:
    pickler = _CodePickler(captures_modules=False)
    try:
        return pickler.pickle_value(value)
    except Exception as error:
        pickler.name_unpicklable_variable(error)
        raise


def pickle_with_modules(value: object, renews_locks: bool = False) -> tuple[bytes, CodeManifest]:
    """With renews_locks, a lock is unpickled as a new one, as that of a user's module always is."""
    pickler = _CodePickler(captures_modules=True, renews_locks=renews_locks)
    try:
        data, manifest = pickler.pickle_value(value)
        if len(data) <= MAX_MODULE_STATE_BYTES or not pickler.user_module_names:
            return data, manifest
    except Exception as error:
        if not pickler.user_module_names:
            pickler.name_unpicklable_variable(error)
            raise
        return _pickle_with_sources(value)
    smaller = _pickle_with_sources(value)
    return smaller if len(data) - len(smaller[0]) > MAX_MODULE_STATE_BYTES else (data, manifest)
