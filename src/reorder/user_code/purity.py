"""Proves that a function's result depends only on its arguments, and that a call changes nothing else.

The proof is an allow-list of instructions, attribute names and values. Whatever is missing from it is checked
in every task instead. The code is examined once, and the captured values at each launch.

A call may create a random generator from a seed, and draw from it. Only the executor can see that a seed is
None, and then reports the task as irreproducible.
"""

import builtins
import dis
import math
import random
import sys
import time
from collections.abc import Callable, Iterator
from functools import lru_cache, partial
from itertools import pairwise
from types import CodeType, EllipsisType, FunctionType, NoneType
from typing import Any

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple

from reorder.user_code.code_facts import analyze_code, get_function_state
from reorder.user_code.user_modules import is_installed_module, iterate_code

MAX_EXAMINED_OBJECTS = 512
ADAPTER_ATTRIBUTE = "is_stateless_adapter"
"""Marks a frozen dataclass of the runtime that only calls its field function with tiles and arguments."""

_ARRAY_NAMES = """
    T abs all allclose amax amin any append arange argmax argmin argsort around array array_equal asarray
    ascontiguousarray astype atleast_1d atleast_2d average bincount bool bool_ broadcast_to clip complex128
    complex64 concatenate convolve copy corrcoef count_nonzero cov cross cumprod cumsum diag diff digitize dot
    dtype e einsum expand_dims eye fill flat flatten flip float16 float32 float64 full full_like gradient
    hstack imag inf int16 int32 int64 int8 interp isclose isin item itemsize linspace max mean median min
    moveaxis nan nan_to_num nanargmax nanargmin nancumsum nanmax nanmean nanmedian nanmin nanpercentile
    nanquantile nanstd nansum nanvar nbytes ndim newaxis nonzero ones ones_like outer percentile pi polyfit
    polyval prod ptp quantile ravel real repeat reshape roll round searchsorted shape size sort squeeze stack
    std sum swapaxes take take_along_axis tensordot tile tolist trace transpose uint16 uint32 uint64 uint8
    timedelta64 unique var vstack where zeros zeros_like
"""
_SUBMODULE_NAMES = "fft det eigh fftfreq ifft inv irfft linalg lstsq norm rfft rfftfreq solve svd"
_BUILTIN_NAMES = """
    ArithmeticError AssertionError Exception FloatingPointError IndexError KeyError OverflowError RuntimeError
    TypeError ValueError ZeroDivisionError abs all any bool complex divmod enumerate float hash int isinstance
    len list map max min pow range reversed round slice sorted sum tuple zip
"""
_DRAW_NAMES = """
    beta betavariate binomial chisquare choice choices exponential expovariate gammavariate gauss geometric
    getrandbits gumbel integers laplace logistic lognormal lognormvariate multinomial multivariate_normal
    normal normalvariate pareto permutation permuted poisson randint randrange rayleigh sample
    standard_exponential standard_gamma standard_normal standard_t triangular uniform vonmises weibull
"""
"""Methods of a generator. Its module, which has the same names for the global one, must stay unreachable."""
_CONSTRUCTORS = {"Random": random.Random, "default_rng": np.random.default_rng}
_VARYING_FUNCTIONS = {**_CONSTRUCTORS, "hash": hash}
"""A seed may be None, and only the nodes share a PYTHONHASHSEED."""
_NUMPY_NAMES = {*_ARRAY_NAMES.split(), *(name for name, item in vars(np).items() if type(item) is np.ufunc)}
_MATH_NAMES = {name for name in vars(math) if not name.startswith("_")}
_PURE_ATTRIBUTES = frozenset(
    [*_NUMPY_NAMES, *_MATH_NAMES, *_SUBMODULE_NAMES.split(), *_DRAW_NAMES.split(), *_CONSTRUCTORS, "sleep"]
)
_PURE_BUILTINS = frozenset(_BUILTIN_NAMES.split())
_PURE_OBJECTS = {
    id(value): value
    for value in [
        np,
        math,
        time,
        time.sleep,
        *_CONSTRUCTORS.values(),
        *(vars(np)[name] for name in _NUMPY_NAMES & vars(np).keys()),
        *(vars(math)[name] for name in _MATH_NAMES),
        *(vars(builtins)[name] for name in _PURE_BUILTINS),
    ]
}
_SCALAR_TYPES = frozenset([NoneType, EllipsisType, bool, int, float, complex, str, bytes, range])
_ATTRIBUTE_LOADS = ("LOAD_ATTR", "LOAD_METHOD")
_PREFIXES = ("EXTENDED_ARG", "PRECALL", "PUSH_NULL")


def is_stateless(function: object) -> bool:
    """Return whether function and all values that it can reach are provably free of state and effects."""
    return _has_only_known_parts(function, _list_parts)


def is_deterministic(function: object) -> bool:
    """Like is_stateless, for a caller that no executor checks: function uses none of _VARYING_FUNCTIONS."""
    return _has_only_known_parts(function, _list_deterministic_parts)


def _list_deterministic_parts(value: Any) -> list[Any] | None:
    names = (
        analyze_code(value.__code__, value.__code__.co_filename).names if type(value) is FunctionType else ()
    )
    if any(value is item or name in names for name, item in _VARYING_FUNCTIONS.items()):
        return None
    return _list_parts(value)


def is_self_contained(function: object) -> bool:
    """Like is_stateless, but allow arrays and containers, of which each task unpickles its own copies."""
    return _has_only_known_parts(function, _list_data_parts)


def _list_data_parts(value: Any) -> list[Any] | None:
    if type(value) is np.ndarray and not value.dtype.hasobject:
        return []
    if type(value) in (dict, list, set, frozenset):
        return list(value.items() if type(value) is dict else value)
    return _list_parts(value)


def _has_only_known_parts(function: object, list_parts: Callable[[Any], list[Any] | None]) -> bool:
    pending, visited = [function], dict[int, object]()
    while pending:
        if id(value := pending.pop()) in visited:
            continue
        visited[id(value)] = value
        if len(visited) + len(pending) > MAX_EXAMINED_OBJECTS or (parts := list_parts(value)) is None:
            return False
        pending += parts
    return True


def _list_parts(value: Any) -> list[Any] | None:
    """Return the values that value gives access to, or None unless value itself is immutable and pure."""
    value_type = type(value)
    if value_type in _SCALAR_TYPES or id(value) in _PURE_OBJECTS:
        return []
    if value_type.__module__ in ("numpy", "numpy.dtypes") and isinstance(
        value, np.number | np.bool_ | np.dtype
    ):
        return []
    if value_type is tuple:
        return list(value)
    if value_type is partial:
        # A ufunc leaves the elements uninitialized that the keyword "where" excludes.
        return None if "where" in value.keywords else [value.func, *value.args, *value.keywords.values()]
    if value_type is FunctionType:
        return _list_function_parts(value)
    return list_runtime_members(value)


def list_runtime_members(value: Any) -> list[Any] | None:
    """Return the fields of an adapter or an immutable record of the runtime, and otherwise None."""
    if not str(type(value).__module__).startswith("reorder."):
        return None
    if isinstance(value, tuple):
        return list(value)
    if isinstance(value, Struct) and value.__struct_config__.frozen:
        return list(astuple(value))
    return list(vars(value).values()) if getattr(type(value), ADAPTER_ATTRIBUTE, False) else None


def _list_function_parts(function: FunctionType) -> list[Any] | None:
    """An installed function that has a name is pickled by it, so a node may run other code for it."""
    code = function.__code__
    has_importable_name = is_installed_module(function.__module__) and "<" not in function.__qualname__
    if vars(function) or has_importable_name or not _is_code_pure(code):
        return None
    facts = analyze_code(code, code.co_filename)
    _, global_values, cell_values, _ = get_function_state(function, facts)
    if not _PURE_BUILTINS.issuperset(facts.global_names - global_values.keys()):
        return None
    for name, value in list(global_values.items()):
        if (value is random or value is np.random) and _is_only_constructor_loaded(code, name):
            del global_values[name]
    defaults = [*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values()]
    return [*global_values.values(), *cell_values.values(), *defaults]


def _iterate_instruction_pairs(code: CodeType) -> Iterator[tuple[dis.Instruction, dis.Instruction]]:
    """Yield each instruction of code and its nested code with the next one. The last ones use no name."""
    for part in iterate_code(code):
        yield from pairwise(item for item in dis.get_instructions(part) if item.opname not in _PREFIXES)


def _loads_constructor(item: dis.Instruction) -> bool:
    return item.opname in _ATTRIBUTE_LOADS and item.argval in _CONSTRUCTORS


def _loads_method(item: dis.Instruction) -> bool:
    """Return whether the attribute that item loads is called at once, which a module cannot be."""
    return item.opname == "LOAD_METHOD" or (sys.version_info >= (3, 12) and bool((item.arg or 0) & 1))


@lru_cache(maxsize=4096)
def _is_only_constructor_loaded(code: CodeType, global_name: str) -> bool:
    return all(
        _loads_constructor(following)
        for item, following in _iterate_instruction_pairs(code)
        if item.opname == "LOAD_GLOBAL" and item.argval == global_name
    )


@lru_cache(maxsize=4096)
def _is_code_pure(code: CodeType) -> bool:
    """Return whether code stores only into its own variables, and loads only globals and pure attributes."""
    for part in iterate_code(code):
        if any(item == "where" or (type(item) is tuple and "where" in item) for item in part.co_consts):
            return False
    for item, following in _iterate_instruction_pairs(code):
        if item.opcode in dis.hasname and item.argval in _CONSTRUCTORS and following.opname == "CALL":
            return False  # It has no seed.
        if item.opname in _ATTRIBUTE_LOADS and item.argval == "random":
            if not (_loads_method(item) or _loads_constructor(following)):
                return False
        elif item.opcode in dis.hasname and item.opname != "LOAD_GLOBAL":
            if item.opname not in _ATTRIBUTE_LOADS or item.argval not in _PURE_ATTRIBUTES:
                return False
        elif item.opname in ("STORE_DEREF", "DELETE_DEREF") and item.argval in code.co_freevars:
            return False
        if item.opname == "PUSH_EXC_INFO":  # A handler could catch the error of a read-only tile.
            return False
    return True
