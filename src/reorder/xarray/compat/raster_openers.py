"""Keeps the files that rasterio reads through opener= from crashing the client.

GDAL borrows its reference to such a file. The only owner is a dictionary of rasterio whose key is the file.
"""

import atexit
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import partial
from typing import Any, Self
from weakref import WeakSet

import wrapt

_datasets: WeakSet[Any] = WeakSet()
_read_errors: ContextVar[list[Exception]] = ContextVar("reorder_opener_read_errors")


@contextmanager
def defer_read_errors() -> Iterator[None]:
    """Raise the first read error of an opener's file after the block. rasterio would abort the process."""
    token = _read_errors.set(errors := list[Exception]())
    try:
        yield
    finally:
        _read_errors.reset(token)
        if errors:
            raise errors[0]


class _OpenerFile(wrapt.ObjectProxy):  # type: ignore[misc, type-arg, unused-ignore]
    """Two files of fsspec with one path are equal, so the second would evict the owner of the first."""

    __eq__ = object.__eq__
    __hash__ = object.__hash__

    def __enter__(self) -> Self:
        return type(self)(self.__wrapped__.__enter__())

    def read(self, size: int = -1) -> bytes:
        try:
            return self.__wrapped__.read(size)  # type: ignore[no-any-return]
        except Exception as error:
            if (errors := _read_errors.get(None)) is None:
                raise  # Some drivers would take a short read for zeros.
            errors.append(error)
            return b""


def _open_file(open_function: Callable[..., Any], /, *args: Any, **options: Any) -> _OpenerFile:
    return _OpenerFile(open_function(*args, **options))


class _OpenerFileSystem(wrapt.ObjectProxy):  # type: ignore[misc, type-arg, unused-ignore]
    def open(self, *args: Any, **options: Any) -> _OpenerFile:
        return _open_file(self.__wrapped__.open, *args, **options)


def open_through_opener(open_dataset: Callable[..., Any], opener: Any) -> Any:
    """Return open_dataset(opener=opener), which must open a dataset for reading."""
    wrapper = partial(_open_file, opener) if callable(opener) else _OpenerFileSystem(opener)
    with defer_read_errors():
        _datasets.add(dataset := open_dataset(opener=wrapper))
    return dataset


@atexit.register
def _close_datasets() -> None:
    """The interpreter's finalization would free the files before GDAL closes them."""
    for dataset in list(_datasets):
        dataset.close()
