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
