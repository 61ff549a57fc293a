"""The registry through which Array reaches its operations, so that they import Array and not the reverse."""

from collections.abc import Callable, Hashable
from typing import Any, NoReturn, TypeVar

Function = TypeVar("Function", bound=Callable[..., Any])


class _Registry(dict[Hashable, Callable[..., Any]]):
    def __missing__(self, key: Hashable) -> NoReturn:
        name = key if isinstance(key, str) else f"{getattr(key, '__module__', 'numpy')}.{key.__name__}"  # type: ignore[attr-defined]
        raise TypeError(
            f"{name} is not implemented for reorder.Array; use map_blocks or apply_gufunc, "
            "or call .compute() to gather the array into a NumPy array"
        )


IMPLEMENTATIONS = _Registry()


def compute_dask_operands(value: Any) -> Any:
    """Compute the Dask collections in value. Call this before taking the lock, which their tasks may need."""
    if (value_type := type(value)) is dict:
        return {name: compute_dask_operands(item) for name, item in value.items()}
    if value_type in (list, tuple):
        item_types = set(map(type, value))
        is_nested = any(item in (list, tuple) or hasattr(item, "__dask_graph__") for item in item_types)
        return value_type(map(compute_dask_operands, value)) if is_nested else value
    is_lazy = hasattr(value_type, "__dask_graph__") and value.__dask_graph__() is not None
    return value.compute() if is_lazy else value


def implements(*keys: Hashable) -> Callable[[Function], Function]:
    """Register the decorated function under each key.

    A key is one of:
    - a NumPy function or gufunc (np.sum, np.matmul), called with the user's arguments; the Array method of
      the same name forwards to it;
    - "ufunc.METHOD" ("ufunc.accumulate"), called with the ufunc followed by the user's arguments;
    - "Array.METHOD", for a method without an equivalent NumPy function.

    Array holds the session's lock during a call of the first two kinds, so that all launches of one call read
    the same versions.
    """

    def register(function: Function) -> Function:
        for key in keys:
            if key in IMPLEMENTATIONS:
                raise ValueError(f"key={key!r} is already implemented by {IMPLEMENTATIONS[key]!r}")
            IMPLEMENTATIONS[key] = function
        return function

    return register
