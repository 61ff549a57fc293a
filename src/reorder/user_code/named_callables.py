"""Finds the name or the owner under which a compiled or replaced function can be pickled."""

import gc
import sys
from functools import lru_cache
from pkgutil import resolve_name
from types import BuiltinFunctionType, FunctionType, ModuleType
from typing import Any

import numpy as np

from reorder.user_code.package_scope import read_namespace
from reorder.user_code.user_modules import is_installed_module, is_user_code

NAMED_CALLABLE_TYPES = (FunctionType, BuiltinFunctionType, np.ufunc, type(np.mean))

replaced_members: set[tuple[int, str]] = set()
"""In the client: the id of the owner and the name of each attribute that a setup has replaced."""
original_functions: dict[str, Any] = {}
"""In an executor: the functions that setups have replaced, by their results of find_replaced_name."""


def is_numba_object(value: object) -> bool:
    return str(type(value).__module__).startswith("numba.") and callable(value)


@lru_cache(maxsize=256)
def find_numba_owner(ufunc: np.ufunc) -> object:
    """Return the function that Numba has compiled to ufunc, or None. Only that function can be pickled."""
    if "numba" not in sys.modules or getattr(np, ufunc.__name__, None) is ufunc:
        return None
    candidates = filter(is_numba_object, gc.get_objects())
    return next((item for item in candidates if getattr(item, "__dict__", {}).get("ufunc") is ufunc), None)


@lru_cache(maxsize=256)
def find_ufunc_module(ufunc: np.ufunc) -> str | None:
    """Return an installed module that holds ufunc. pickle would accept the script that has imported it."""
    for name, module in list(sys.modules.items()):
        namespace = read_namespace(module) if issubclass(type(module), ModuleType) else {}
        if namespace.get(ufunc.__name__) is ufunc and is_installed_module(name):
            return name
    return None


def find_replaced_name(function: Any) -> str | None:
    """Return the name of an installed function in whose place the program has put its own, or None."""
    module_name, qualified_name = getattr(function, "__module__", ""), getattr(function, "__qualname__", "")
    value = sys.modules.get(module_name)
    for name in qualified_name.split("."):
        owner, value = value, getattr(value, "__dict__", {}).get(name)
    is_replaced = (value is not function and is_user_code(value)) or (id(owner), name) in replaced_members
    is_original = is_replaced and not is_user_code(function) and is_installed_module(module_name)
    return f"{module_name}:{qualified_name}" if is_original else None


def get_original_function(name: str) -> Any:
    """Stored array descriptions can name this function."""
    return original_functions[name] if name in original_functions else resolve_name(name)
