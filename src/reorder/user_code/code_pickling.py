"""Pickles a function together with the parts of the user's own modules that it can reach.

Functions, classes and globals of those modules are captured by value, as cloudpickle does for a notebook's.
Every task therefore starts from the code and state that the driver had at the launching line. If that state
is unpicklable or very large, the modules travel as source text instead.
See journal/decisions/user-modules.md.
"""

import io
import os
import pickle
import sys
import threading
from contextlib import suppress
from contextvars import ContextVar
from functools import lru_cache
from importlib import import_module
from pathlib import PurePath
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any, NamedTuple, TypeVar

import cloudpickle
import numpy as np
from cloudpickle.cloudpickle import (
    _class_reduce,
    _class_setstate,
    _decompose_typevar,
    _dynamic_class_reduce,
    _make_typevar,
    _should_pickle_by_reference,
)

from reorder.user_code import class_loading, code_loading
from reorder.user_code.cache_entries import create_fillable_cache, fill_cache, select_sent_entries
from reorder.user_code.captures import check_capturable
from reorder.user_code.class_pickling import (
    describe_class,
    list_class_assignments,
    list_methods,
    reduce_with_new_arguments,
)
from reorder.user_code.classification import Classifier, CodeManifest
from reorder.user_code.code_facts import CodeFacts, analyze_code, get_function_state
from reorder.user_code.computed_names import (
    IMPORTING_NAMES,
    can_list_globals,
    list_class_names,
    list_computed_imports,
    list_imported_user_modules,
    list_prefixed_user_modules,
    looks_up_globals,
    select_script_globals,
)
from reorder.user_code.module_state import (
    MAX_MODULE_STATE_BYTES,
    capture_modules,
    get_module_object,
    list_tracking_ids,
    locate_module_objects,
    restore_modules,
    set_tracking_ids,
)
from reorder.user_code.named_callables import (
    NAMED_CALLABLE_TYPES,
    find_numba_owner,
    find_replaced_name,
    get_original_function,
    is_numba_object,
)
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE
from reorder.user_code.random_streams import (
    GENERATOR_TYPES,
    draw_sequence_seed,
    reduce_generator,
    set_sequence_seed,
)
from reorder.user_code.reductions import (
    PickledCall,
    find_shared_bases,
    get_module_attributes,
    list_function_arguments,
    reduce_dispatcher,
    reduce_standard_object,
    reduce_view,
)
from reorder.user_code.sentinels import is_marker, reduce_marker, sent_markers
from reorder.user_code.setups import get_handle, setup_handles
from reorder.user_code.substitutes import CapturedSet, Substitutes
from reorder.user_code.task_scope import refuse_imports
from reorder.user_code.user_modules import (
    collect_sources,
    find_imported_names,
    get_filename,
    import_user_modules,
    is_installed_module,
    is_installed_path,
    is_user_code,
    is_user_module,
)

_REFLECTION_NAMES = frozenset(["getattr", "hasattr", "attrgetter", "methodcaller", "dir", "vars", "__dict__"])
LOCK_CONSTRUCTORS = {type(threading.Lock()): threading.Lock, type(threading.RLock()): threading.RLock}
_IMPORT_ATTRIBUTES = frozenset(
    [
        "__builtins__",
        "__cached__",
        "__getattr__",
        "__loader__",
        "__path__",
        "__spec__",
        "__file__",
        "__package__",
    ]
)
_METADATA_ATTRIBUTES = ("__name__", "__all__", "__version__")


@lru_cache(maxsize=64)
def _list_installed_imports(name: str, _spec_id: int, _global_count: int) -> str:
    """Return the names, separated by spaces. The other arguments change when the result may have."""
    modules = [item for item in list(vars(sys.modules[name]).values()) if type(item) is ModuleType]
    return " ".join(item.__name__ for item in modules if not is_user_module(item.__name__))


def _refer_to_context_variables(namespace: dict[str, Any], values: dict[str, Any]) -> dict[str, PickledCall]:
    """A copy of an installed decorator's wrapper, such as np.errstate's, sets its module's ContextVar."""
    return {
        name: PickledCall(getattr, sys.modules[namespace["__name__"]], name)
        for name, value in values.items()
        if type(value) is ContextVar and is_installed_module(namespace.get("__name__"))
    }


class _PendingClassState(NamedTuple):
    """Pickles as the assignments that complete a class. They depend on what has been pickled until then."""

    class_object: type
    attributes: dict[str, Any]


class _PendingAttributes:
    """Pickles as the assignment of the module attributes that the code pickled so far can reach."""


class CodePickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(
        self,
        captures_modules: bool,
        is_nested: bool = False,
        renews_locks: bool = False,
    ) -> None:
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
        self._module_references: dict[ModuleType, PickledCall] = {}
        self._namespaces: dict[int, object] = {}
        self._classifier = Classifier()
        self._visited_classes: set[type] = set()
        self._copied_classes: set[type] = set()
        self._variables: list[tuple[str, str, Any]] = []
        """The qualified name of each function, with the name and value of each variable that it captures."""
        self._copied_functions: dict[FunctionType, CodeFacts] = {}
        self._deferred_methods: set[FunctionType] = set()
        """They are pickled without their state, which their class sets."""
        self._cells: dict[int, PickledCall] = {}
        self._substitutes = Substitutes()
        self.follows_strings = True
        self.arrays: list[Any] = []
        self.shared_base_ids: set[int] = set()
        """Of the arrays whose views are pickled as views."""
        self._seed_sequences: list[np.random.SeedSequence] = []
        self._saved_keys: set[object] = set()
        """Of what _list_indirect_values has returned, and the names of the modules that were restored."""
        self._module_objects: dict[int, tuple[str]] = {}
        self.watched_ids: dict[int, bool] = {}
        """The value becomes True once the object with that id is pickled."""

    def pickle_value(self, value: object) -> tuple[bytes, CodeManifest]:
        call = PickledCall(code_loading.select_value, value, _PendingAttributes())
        if self.user_module_names:
            call = PickledCall(code_loading.select_last, _PendingAttributes(), call)
        self._substitutes.add_user_values([value])
        self.dump(call)
        data = self._substitutes.wrap_pickle(self._buffer.getvalue())
        if "__subclasses__" in self._classifier.names:
            self._check_subclasses()
        sources = {} if self._captures_modules else collect_sources(self.user_module_names)
        return data, self._classifier.make_manifest(value, bool(self.user_module_names), sources)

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
                CodePickler(self._captures_modules).pickle_value(value)
            except Exception:
                error.add_note(
                    f"{function_name} captures the whole variable {name!r} of type {type(value).__name__}. "
                    "Assign the part that it needs to a variable of its own, or pass that as an argument."
                )
                return

    def persistent_id(self, value: Any) -> object:
        """The only hook that sees strings."""
        if type(value) is str:
            self._classifier.record_string(value)
            return None
        if id(value) in self.watched_ids:
            self.watched_ids[id(value)] = True
        if value is CapturedSet:  # An item of map holds an instance.
            self._substitutes.has_set_subclass = True
        return self._substitutes.find_substitute(value) if type(value) in (float, set, frozenset) else None

    def reducer_override(self, value: Any) -> Any:
        value_type = type(value)
        if value_type is PickledCall:
            return value.__reduce__()
        if value_type is _PendingClassState:
            return self._reduce_class_state(*value)
        if value_type in NAMED_CALLABLE_TYPES and (name := find_replaced_name(value)):
            # A task unpickles this before the replacement is assigned.
            self._classifier.record_definition(*name.split(":"))
            return get_original_function, (name,)
        if value_type is FunctionType:
            return self._reduce_function(value)
        if issubclass(value_type, type):
            return self._reduce_class(value)
        if issubclass(value_type, ModuleType):
            return self._reduce_module(value)
        check_capturable(value)
        if id(value) in self._module_objects:
            return get_module_object, self._module_objects[id(value)]
        if value_type is _PendingAttributes:
            return self._reduce_pending_attributes()
        if value_type is CACHED_FUNCTION_TYPE and self._is_cache_captured(value):
            return self._reduce_cached_function(value)
        if value_type is np.ndarray and value.flags.writeable:
            self.arrays.append(value)
            if id(value.base) in self.shared_base_ids:
                return reduce_view(value)
        if value_type in LOCK_CONSTRUCTORS and (
            self._renews_locks or (self.user_module_names and self._captures_modules)
        ):
            return LOCK_CONSTRUCTORS[value_type], ()
        if value_type is TypeVar and is_user_module(value.__module__) and self._captures_modules:
            return _make_typevar, _decompose_typevar(value)
        if value_type is np.ufunc and (owner := find_numba_owner(value)) is not None:
            return getattr, (owner, "ufunc")
        if is_numba_object(value) and not self._is_nested:
            return self._reduce_compiled_function(value)
        if issubclass(value_type, PurePath):
            return value_type, (os.fspath(value),)
        if value_type is BuiltinFunctionType and isinstance(value.__self__, ModuleType):
            self._classifier.record_definition(value.__self__.__name__)
            self._classifier.record_builtin(value.__name__)
        elif value_type in (CACHED_FUNCTION_TYPE, type(np.mean)):
            self._classifier.record_definition(value.__module__, value.__qualname__)
        elif issubclass(value_type, GENERATOR_TYPES) or value_type is np.random.SeedSequence:
            return self._reduce_generator(value)
        elif self._has_unvisited_class(value):
            # The class may refer to value, whose state would then be set twice.
            return code_loading.select_last, (value_type, value)
        elif id(value) in setup_handles:
            self._classifier.record_handle()
            return get_handle, setup_handles[id(value)][0]
        elif (markers := sent_markers.get()) is not None and is_marker(value):
            return reduce_marker(value, markers)
        elif value_type in self._copied_classes and (
            (reduction := reduce_with_new_arguments(value)) is not NotImplemented
        ):
            return reduction
        return reduce_standard_object(value)

    def _reduce_cached_function(self, function: Any) -> tuple[Any, ...]:
        self._classifier.record_cached_function(function.__wrapped__)
        arguments = (function.__wrapped__, function.cache_parameters())
        entries = select_sent_entries(function)
        attributes = {
            name: item
            for name, item in vars(function).items()
            if not name.startswith(("__", "cache_parameters", "cache_clear"))
        }
        return create_fillable_cache, arguments, (entries, attributes), None, None, fill_cache

    def _has_unvisited_class(self, value: object) -> bool:
        return type(value) not in self._visited_classes and is_user_code(type(value))

    def _reduce_generator(self, generator: Any) -> Any:
        if type(generator) is np.random.SeedSequence:
            self._seed_sequences.append(generator)
            return NotImplemented
        self._classifier.record_generator(generator)
        return reduce_generator(generator)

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

    def _is_copied(self, function: FunctionType) -> bool:
        is_replacement = is_user_code(function) and is_installed_module(function.__module__)
        return self._is_captured(function) or is_replacement or not _should_pickle_by_reference(function)

    def _reduce_function(self, function: FunctionType) -> Any:
        if function.__globals__ is vars(code_loading) or function.__globals__ is vars(class_loading):
            return NotImplemented
        self._classifier.record_declarations(function)
        if not self._is_copied(function):
            self._classifier.record_definition(function.__module__, function.__qualname__)
            return NotImplemented
        if reduction := reduce_dispatcher(function):
            return reduction
        facts = self._copied_functions[function] = analyze_code(
            function.__code__, function.__code__.co_filename
        )
        if self._classifier.record_code(function.__code__):
            self._substitutes.record_function(function)
            self._record_imports(function)
        arguments = list_function_arguments(function, self._get_namespace(function, facts), self._cells)
        if function in self._deferred_methods:
            return code_loading.create_function, arguments
        state = self._get_function_state(function)
        return code_loading.create_function, arguments, state, None, None, code_loading.set_function_state

    def _get_function_state(self, function: FunctionType) -> tuple[Any, ...]:
        code = function.__code__
        _, global_values, cell_values, _ = state = get_function_state(
            function, analyze_code(code, code.co_filename)
        )
        if type(self._get_namespace(function, analyze_code(code, code.co_filename))) is ModuleType:
            global_values.clear()  # The module travels as source.
        global_values.update(_refer_to_context_variables(function.__globals__, global_values))
        cells = {code.co_freevars[index]: value for index, value in cell_values.items()}
        if self._captures_modules and (
            attributes := self._list_used_attributes(
                function, [*global_values.values(), *cell_values.values()]
            )
        ):
            # Unpickling can call the function, so these cannot wait for _PendingAttributes.
            state[3].append(PickledCall(code_loading.set_module_attributes, attributes))
        if self._is_nested and self._captures_modules:
            for value in [*global_values.values(), *(item for *_, item in attributes)]:
                if type(value) is FunctionType and self._is_captured(value):
                    raise pickle.PicklingError(f"a copy of {value.__qualname__} is not registered with Numba")
        self._substitutes.add_user_values(state)
        self._variables += [
            (function.__qualname__, name, value) for name, value in (global_values | cells).items()
        ]
        return state

    def _list_used_attributes(
        self, function: FunctionType, values: list[Any]
    ) -> list[tuple[PickledCall, str, Any]]:
        """Return the attributes that function names of the user's modules among values and its imports."""
        code = function.__code__
        values += map(sys.modules.get, find_imported_names(code, function.__globals__.get("__package__")))
        modules, attributes = set[ModuleType](), []
        for module in values:
            if (
                type(module) is ModuleType
                and module not in modules
                and is_user_module(module.__name__)
                and sys.modules[module.__name__] is module
            ):
                modules.add(module)
                for name in sorted(
                    analyze_code(code, code.co_filename).names & vars(module).keys() - _IMPORT_ATTRIBUTES
                ):
                    values.append(vars(module)[name])
                    attributes.append((self._get_module_reference(module), name, values[-1]))
        return attributes

    def _reduce_compiled_function(self, function: Any) -> Any:
        """Numba pickles by value even what an installed module defines, and the copy is compiled again."""
        module, name = sys.modules.get(function.__module__), getattr(function, "__name__", "")
        if module and vars(module).get(name) is function and is_installed_path(get_filename(module)):
            self._classifier.record_definition(function.__module__, name)
            return getattr, (module, name)
        pickler = CodePickler(self._captures_modules, is_nested=True)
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
                if looks_up_globals(facts):
                    raise pickle.PicklingError(f"{function.__qualname__} looks up globals by computed names")
                return self._get_module_reference(module)
            if not self._is_nested:
                return module
        attributes = self._get_module_attributes(namespace)
        is_main = namespace is vars(sys.modules["__main__"])
        reference = PickledCall(code_loading.create_main_namespace, attributes) if is_main else attributes
        return self._namespaces.setdefault(id(namespace), reference)

    def _get_module_attributes(self, namespace: dict[str, Any]) -> dict[str, Any]:
        attributes = get_module_attributes(namespace)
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
        self._visited_classes.add(class_object)
        if is_numba_object(class_object) and self._is_captured(class_object):
            raise pickle.PicklingError(f"Numba has compiled {class_object.__qualname__}")
        reduction = (_dynamic_class_reduce if self._is_captured(class_object) else _class_reduce)(
            class_object
        )
        if reduction is NotImplemented:
            self._classifier.record_definition(class_object.__module__, class_object.__qualname__)
        if reduction is NotImplemented or reduction[-1] is not _class_setstate:
            return reduction
        class_loading.protect_class(class_object)
        self._copied_classes.add(class_object)
        constructor, arguments, attributes = describe_class(class_object, reduction)
        state = (
            _PendingClassState(class_object, attributes),
            [name for name in attributes if not (name[0] == name[-1] == "_")],
        )
        return constructor, arguments, state, None, None, class_loading.finish_class

    def _reduce_class_state(self, class_object: type, attributes: dict[str, Any]) -> Any:
        method_states = {
            method: self._get_function_state(method)
            for attribute in attributes.values()
            for method in list_methods(attribute)
            if not (
                method in self._copied_functions
                or method in self._deferred_methods
                or reduce_dispatcher(method)
            )
            and self._is_copied(method)
        }
        self._substitutes.add_user_values([attributes])
        self._deferred_methods.update(method_states)
        return code_loading.select_last, tuple(
            list_class_assignments(class_object, attributes, method_states)
        )

    def _reduce_module(self, module: ModuleType) -> Any:
        if sys.modules.get(module.__name__) is not module or not is_user_module(module.__name__):
            self._classifier.record_modules([module.__name__])
            is_subclass = type(module) is not ModuleType and sys.modules.get(module.__name__) is module
            return (import_module, (module.__name__,)) if is_subclass else NotImplemented
        self.user_module_names[module.__name__] = None
        if not self._captures_modules:
            return import_module, (module.__name__,)
        self._exposed_modules[module] = None
        return code_loading.select_value, (self._get_module_reference(module), None)

    def _get_module_reference(self, module: ModuleType) -> PickledCall:
        """Return the one object that pickles as the rebuilt module."""
        if module not in self._module_references:
            namespace = vars(module)
            attributes = self._get_module_attributes(namespace)
            installed_imports = _list_installed_imports(module.__name__, id(module.__spec__), len(namespace))
            self._classifier.internal_strings.add(installed_imports)
            self._module_references[module] = PickledCall(
                code_loading.create_module, attributes, installed_imports
            )
            # Pickling a function by name, as multiprocessing does, imports its top-level package.
            if is_user_module(package_name := module.__name__.partition(".")[0]):
                self._definitions.append((sys.modules[package_name], "__name__"))
        return self._module_references[module]

    def _reduce_pending_attributes(self) -> Any:
        """Pickling these attributes can reach more, which the next _PendingAttributes covers."""
        indirect_values = self._list_indirect_values()
        attributes = self._list_pending_attributes() if self._captures_modules else []
        if attributes or indirect_values:
            self._substitutes.add_user_values([attributes, indirect_values])
            assignment = PickledCall(code_loading.set_module_attributes, attributes)
            return code_loading.select_last, (indirect_values, assignment, _PendingAttributes())
        sources = () if self._captures_modules or self._is_nested else collect_sources(self.user_module_names)
        if not (names := [name for name in sources if name not in self._saved_keys]):
            return code_loading.select_last, (None,)
        self._saved_keys.update(names)
        self._module_objects |= locate_module_objects(names)
        self.watched_ids.update(dict.fromkeys(self.watched_ids.keys() & self._module_objects.keys(), True))
        restoration = PickledCall(restore_modules, capture_modules(names))
        return code_loading.select_last, (
            restoration,
            PickledCall(set_tracking_ids, list_tracking_ids(names)),
        )

    def _list_pending_attributes(self) -> list[tuple[PickledCall, str, Any]]:
        if any(map(code_loading.has_computed_attributes, self._exposed_modules)):
            raise pickle.PicklingError("a module computes its attributes")
        names = self._classifier.names - _IMPORT_ATTRIBUTES
        is_reflective = not names.isdisjoint(_REFLECTION_NAMES)
        reachable = self._definitions + [
            (module, name)
            for module in self._exposed_modules
            for name in list(vars(module))
            if name in names or name in _METADATA_ATTRIBUTES or (is_reflective and not name.startswith("__"))
        ]
        pending = [item for item in dict.fromkeys(reachable) if item not in self._saved_attributes]
        self._saved_attributes.update(pending)
        return [(self._get_module_reference(module), name, vars(module)[name]) for module, name in pending]

    def _list_indirect_values(self) -> list[object]:
        """Return what the code pickled so far can reach without naming it as a global or attribute."""
        classifier = self._classifier
        values: dict[object, object] = {id(item): item for item in classifier.list_user_accessors()}
        while self._seed_sequences and "spawn" in classifier.names:
            classifier.record_generator(sequence := self._seed_sequences.pop())
            values[id(sequence)] = PickledCall(set_sequence_seed, sequence, draw_sequence_seed(sequence))
        sources = {} if self._captures_modules or self._is_nested else collect_sources(self.user_module_names)
        module_names = list_computed_imports(sources)
        if is_importing := bool(module_names) or not classifier.names.isdisjoint(IMPORTING_NAMES):
            module_names += list(filter(is_user_module, classifier.list_strings()))
            for facts in self._copied_functions.values():
                module_names += list_prefixed_user_modules(facts)
            self._exposed_modules.update({sys.modules[name]: None for name in module_names})
        if refuse_imports not in self._saved_keys and (
            is_importing
            or "resolve_name" in classifier.names
            or any(map(classifier.can_unpickle, self._copied_functions.values()))
        ):
            # As bytes, the names do not count as strings of the function.
            imported_names = " ".join(sorted(filter(is_user_module, list(sys.modules)))).encode()
            values[refuse_imports] = PickledCall(refuse_imports, imported_names)
        for function, facts in self._copied_functions.items():
            namespace = function.__globals__
            if (
                id(namespace) in self._namespaces
                and looks_up_globals(facts)
                and not is_installed_module(namespace.get("__name__"))
            ):
                names = select_script_globals(namespace, facts, classifier.list_strings())
                names = [name for name in names if self.follows_strings and _can_capture(namespace[name])]
                values[function, *names] = PickledCall(
                    code_loading.add_script_globals,
                    self._namespaces[id(namespace)],
                    {name: namespace[name] for name in names},
                    " ".join(namespace if can_list_globals(facts) else ()).encode(),
                )
            for name in list_imported_user_modules(namespace) if classifier.can_unpickle(facts) else ():
                module_names.append(name)
                self._definitions += [
                    (sys.modules[name], item) for item in list_class_names(sys.modules[name])
                ]
        new_values = [value for key, value in values.items() if key not in self._saved_keys]
        self._saved_keys.update(values)
        classifier.has_indirect_values |= bool(values or module_names)
        self.user_module_names.update(dict.fromkeys(module_names))
        return new_values


def _can_capture(value: object) -> bool:
    pickler = CodePickler(captures_modules=False)
    pickler.follows_strings = False
    with suppress(Exception):
        return bool(pickler.pickle_value(value))
    return False


def _pickle_with_sources(value: object, first_pickler: CodePickler) -> tuple[bytes, CodeManifest]:
    pickler = CodePickler(captures_modules=False)
    pickler.watched_ids = first_pickler.watched_ids
    pickler.user_module_names = dict(first_pickler.user_module_names)
    try:
        return pickler.pickle_value(value)
    except Exception as error:
        pickler.name_unpicklable_variable(error)
        raise


def pickle_with_modules(
    value: object, renews_locks: bool = False, watched_ids: dict[int, bool] | None = None
) -> tuple[bytes, CodeManifest]:
    """With renews_locks, a lock is unpickled as a new one, as that of a user's module always is.

    The entry of watched_ids for the id of each pickled object, if it has one, becomes True.
    """
    pickler = CodePickler(captures_modules=True, renews_locks=renews_locks)
    pickler.watched_ids = watched_ids or {}
    try:
        data, manifest = pickler.pickle_value(value)
        if manifest.has_user_code and (base_ids := find_shared_bases(arrays := pickler.arrays)):
            pickler = CodePickler(captures_modules=True, renews_locks=renews_locks)
            pickler.arrays, pickler.shared_base_ids = arrays, base_ids  # arrays keeps the ids valid.
            data, manifest = pickler.pickle_value(value)
        if len(data) <= MAX_MODULE_STATE_BYTES or not pickler.user_module_names:
            return data, manifest
    except Exception as error:
        if not pickler.user_module_names:
            pickler.name_unpicklable_variable(error)
            raise
        return _pickle_with_sources(value, pickler)
    smaller = _pickle_with_sources(value, pickler)
    return smaller if len(data) - len(smaller[0]) > MAX_MODULE_STATE_BYTES else (data, manifest)
