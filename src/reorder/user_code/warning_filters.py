"""Loads the client's warning filters in a task."""

import io
import pickle
from typing import Any


class _UnavailableWarning(Warning):
    """Replaces a filter's category that this process cannot import, and which no task can therefore issue."""


class _FilterUnpickler(pickle.Unpickler):
    def find_class(self, module_name: str, name: str) -> Any:
        try:
            return super().find_class(module_name, name)
        except (ImportError, AttributeError):
            return _UnavailableWarning


def load_filters(data: bytes) -> list[Any]:
    return list(_FilterUnpickler(io.BytesIO(data)).load())
