"""What connect(read_only=True) returns."""

import importlib
import os
from dataclasses import replace
from typing import Any, NoReturn, Self

from reorder.array.core.reading import evaluate_on_driver
from reorder.driver.settings import Settings
from reorder.read_only.downloads import Downloader
from reorder.read_only.published_array import PublishedArray
from reorder.read_only.published_values import PublishedValues, fetch_names


class ReadOnlyClient:
    """Lists and downloads published arrays. It is no driver, so any number work with or without one."""

    def __init__(self, address: str | os.PathLike[str], settings: Settings) -> None:
        self.address = os.path.expanduser(address)
        self._downloader = Downloader(os.path.abspath(self.address), settings)
        self.get_published_names()

    @property
    def max_gather_bytes(self) -> int:
        """The size of the largest selection that may be downloaded."""
        return self._downloader.settings.max_gather_bytes

    @max_gather_bytes.setter
    def max_gather_bytes(self, nbytes: int) -> None:
        self._downloader.settings = replace(self._downloader.settings, max_gather_bytes=nbytes)

    def get_published_names(self) -> list[str]:
        return fetch_names(self._downloader)

    def get_published(self, name: str) -> Any:
        """Return a PublishedArray, or an xarray object whose variables load lazily. No block is downloaded.

        A read of it raises DiscardedArrayError once the writing client has freed that value.
        """
        values = PublishedValues(self._downloader, name)
        first, *arrays = [PublishedArray(values, expression) for expression in values.expressions]
        if not values.is_object:
            return first
        # Imported here because nodes and executors import this module, and do not need xarray.
        wrap_array = importlib.import_module("reorder.xarray.compat.published_arrays").wrap_array
        join_object = importlib.import_module("reorder.xarray.publishing").join_object
        return join_object(evaluate_on_driver(values.expressions[0]).tobytes(), arrays, wrap_array)

    def close(self) -> None:
        self._downloader.is_closed = True

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __getattr__(self, name: str) -> NoReturn:
        raise AttributeError(
            f"a read-only client has no attribute {name!r}, and can only call get_published_names and "
            "get_published; connect without read_only=True to launch or publish"
        )

    def __repr__(self) -> str:
        state = "closed" if self._downloader.is_closed else f"address={self.address!r}"
        return f"<reorder.ReadOnlyClient {state}>"
