"""Pickles the result of a task, so that none of its functions has a second copy of the user's globals.

A function that the script or a module defines by name resolves to the client's. Any other is copied, and is
therefore refused if it uses the user's globals.
"""

import math
import pickle
import sys
from collections.abc import Callable
from types import BuiltinFunctionType, FunctionType, MethodType
from typing import Any

import cloudpickle
import numpy as np
from cloudpickle.cloudpickle import _class_setstate, _should_pickle_by_reference

from reorder.user_code.class_loading import ClassReferenceMixin
from reorder.user_code.code_facts import analyze_code, copy_function, get_function_state
from reorder.user_code.code_loading import select_value
from reorder.user_code.computed_names import looks_up_globals
from reorder.user_code.module_state import get_module_object, locate_module_objects
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE, is_code
from reorder.user_code.reductions import PickledCall, reduce_extended_instance, reject_file_handle
from reorder.user_code.sentinels import get_sent_marker, is_marker
from reorder.user_code.struct_classes import reduce_returned_struct
from reorder.user_code.task_scope import get_task_scope
from reorder.user_code.user_modules import is_user_code
from reorder.user_code.value_identity import compute_value_digest


def _is_library_constant(name: str, value: object) -> bool:
    """Return whether an import of name gives value, as for math.pi or scipy.stats.norm."""
    if type(value) is float:
        return any(repr(vars(module).get(name)) == repr(value) for module in (math, np))
    namespace = getattr(sys.modules.get(type(value).__module__), "__dict__", {})
    return callable(value) and not is_user_code(type(value)) and type(namespace.get(name)) is type(value)


def _find_user_global(function: FunctionType, visited: set[FunctionType]) -> str | None:
    """Return the name of a global other than installed code that function or a captured function uses."""
    visited.add(function)
    facts = analyze_code(function.__code__, function.__code__.co_filename)
    if looks_up_globals(facts):
        return "globals()"
    _, global_values, cell_values, _ = get_function_state(function, facts)
    for name, value in global_values.items():
        if type(value) is CACHED_FUNCTION_TYPE:
            value = value.__wrapped__
        is_numpy_function = callable(value) and type(value).__module__.partition(".")[0] == "numpy"
        is_library_code = is_code(value) or type(value) is BuiltinFunctionType or is_numpy_function
        if is_user_code(value) or not (is_library_code or _is_library_constant(name, value)):
            return str(name)
    defaults = *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
    for value in (*cell_values.values(), *defaults):
        is_new = type(value) is FunctionType and value not in visited and is_user_code(value)
        if is_new and (found_name := _find_user_global(value, visited)):
            return found_name
    return None


def _describe_refusal(function: FunctionType) -> str:
    """Return an empty string if a copy of function behaves like the original."""
    if (name := _find_user_global(function, set())) is None:
        return ""
    return (
        f"the result of a task holds the function {function.__qualname__}, which would keep its own copy of "
        f"the global {name!r}. Return the data and create the function in your process, or return "
        "functools.partial of a top-level function"
    )


def _is_script_definition(function: FunctionType) -> bool:
    return function.__module__ == "__main__" and function.__qualname__.isidentifier()


def _describe_function(function: FunctionType) -> object:
    state = function.__defaults__ or (), function.__kwdefaults__ or {}, vars(function).copy()
    wrapped = state[2].pop("__wrapped__", None)
    is_wrapper = type(wrapped) is FunctionType
    digest = ((is_wrapper or not function.__closure__) and compute_value_digest(state)) or id(function)
    return function.__code__, digest, _describe_function(wrapped) if is_wrapper else None


def _select_script_function(copy: FunctionType, refusal: str) -> Any:
    """Return the script's own function, unless it differs from copy."""
    original = getattr(sys.modules["__main__"], copy.__qualname__, None)
    if type(original) is FunctionType and _describe_function(original) == _describe_function(copy):
        return original
    if refusal:
        raise pickle.UnpicklingError(refusal)
    return copy


def _is_named_method(method: MethodType) -> bool:
    return is_user_code(method.__func__) and getattr(method.__self__, method.__name__, None) == method


class _EndOfDefinition:
    """Is pickled after the members of a class or the globals of a script's function."""


class ResultPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, file: Any, buffer_callback: Callable[[pickle.PickleBuffer], bool]) -> None:
        super().__init__(file, protocol=5, buffer_callback=buffer_callback)
        self._copies: set[FunctionType] = set()
        self._copy_by_function: dict[FunctionType, FunctionType] = {}
        self._definition_depth = 0
        """Positive inside a definition that the client replaces by its own, where nothing is refused."""

    def reducer_override(self, value: Any) -> Any:
        if type(value) is _EndOfDefinition:
            self._definition_depth -= 1
            return int, ()
        if type(value) is FunctionType and is_user_code(value) and value not in self._copies:
            refusal = "" if self._definition_depth else _describe_refusal(value)
            if _is_script_definition(value):
                # pickle would replace the result of a reduction that contains value itself.
                self._copies.add(copy := self._copy_by_function.setdefault(value, copy_function(value)))
                return _select_script_function, (self._wrap_definition(copy), refusal)
            if refusal and not _should_pickle_by_reference(value):
                raise pickle.PicklingError(refusal)
        if type(value) is MethodType and _is_named_method(value):
            return getattr, (value.__self__, value.__name__)
        if is_marker(value) and (scope := get_task_scope()):
            if value in scope.marker_indices:
                return get_sent_marker, (scope.marker_indices[value],)
            if location := locate_module_objects(scope.sources.keys() & sys.modules.keys()).get(id(value)):
                return get_module_object, location
        reject_file_handle(value, "the result of a task")
        is_class = issubclass(type(value), type)
        reduction = reduce_returned_struct(value) if is_class else reduce_extended_instance(value)
        reduction = super().reducer_override(value) if reduction is NotImplemented else reduction
        if is_class and reduction is not NotImplemented and reduction[-1] is _class_setstate:
            return *reduction[:2], self._wrap_definition(reduction[2]), *reduction[3:]
        return reduction

    def _wrap_definition(self, value: object) -> PickledCall:
        self._definition_depth += 1
        return PickledCall(select_value, value, _EndOfDefinition())


class ClassReferencePickler(ClassReferenceMixin, ResultPickler):
    pass
