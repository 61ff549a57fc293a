"""Finds the helpers of a closure that a task returns, and compares their globals with the client's."""

import gc
import io
import sys
from contextlib import suppress
from types import FrameType, FunctionType, GeneratorType, ModuleType
from typing import Any

import cloudpickle
from cloudpickle.cloudpickle import _should_pickle_by_reference

from reorder.user_code.code_facts import analyze_code, get_function_state
from reorder.user_code.task_scope import get_task_scope


def is_user_closure(function: FunctionType) -> bool:
    """Return whether function is a lambda or local function of a module that the running task received."""
    if (scope := get_task_scope()) is None or "<" not in function.__code__.co_qualname:
        return False
    name = function.__globals__.get("__name__", "")
    module = sys.modules.get(name) if name in scope.replaced_modules else scope.main_module
    is_received = getattr(module, "__dict__", None) is function.__globals__
    return is_received and not _should_pickle_by_reference(function)


def list_helpers(function: FunctionType) -> list[FunctionType]:
    """Return the functions among the globals that function names, its closure variables and its defaults."""
    code, namespace = function.__code__, function.__globals__
    values = [namespace.get(name) for name in analyze_code(code, code.co_filename).global_names]
    values += *(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()
    for cell in function.__closure__ or ():
        with suppress(ValueError):  # The cell is empty.
            values.append(cell.cell_contents)
    return [value for value in values if type(value) is FunctionType]


def find_outer_functions(result: object) -> set[FunctionType]:
    """Return the functions that result holds outside any function or class. Programs compare these.

    It runs no code of the objects, since a __getstate__ may work only once.
    """
    visited, pending = {}, [result]
    while pending:
        if id(value := pending.pop()) not in visited:
            visited[id(value)] = value
            if not issubclass(type(value), type | ModuleType | FunctionType | FrameType | GeneratorType):
                pending += filter(gc.is_tracked, gc.get_referents(value))
    return {value for value in visited.values() if type(value) is FunctionType}


def has_client_globals(function: FunctionType) -> bool:
    """Return False if a global that function names differs from the client's: its task has changed it."""
    code = function.__code__
    with suppress(Exception):  # A global is absent, cyclic or unpicklable.
        namespace = vars(sys.modules[function.__globals__["__name__"]])
        return all(
            function.__globals__[name] is namespace[name]
            or _ComparablePickler.dump_value(function.__globals__[name])
            == _ComparablePickler.dump_value(namespace[name])
            for name in analyze_code(code, code.co_filename).global_names
            if name in function.__globals__
        )
    return False


class _ComparablePickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Gives a value and its copy from a task equal bytes."""

    @classmethod
    def dump_value(cls, value: object) -> bytes:
        cls(file := io.BytesIO(), protocol=4).dump(value)  # Protocol 5 marks read-only arrays.
        return file.getvalue()

    def persistent_id(self, value: Any) -> object:
        """Strings bypass the memo, since interning differs between the two."""
        if type(value) is str:
            return int.from_bytes(b"s" + value.encode(errors="surrogatepass"))
        if isinstance(value, set | frozenset):
            return sorted(map(self.dump_value, value))
        return -id(value) if issubclass(type(value), type | ModuleType) else None

    def reducer_override(self, value: Any) -> Any:
        if type(value) is FunctionType and not _should_pickle_by_reference(value):
            facts = analyze_code(value.__code__, value.__code__.co_filename)
            return tuple, (bytearray(facts.data),), get_function_state(value, facts)
        return super().reducer_override(value)
