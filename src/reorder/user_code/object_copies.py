"""Copies the elements of an object array in the client."""

from types import FunctionType
from typing import Any

from reorder.user_code.code_pickling import CodePickler
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE
from reorder.user_code.user_modules import is_user_code
from reorder.user_code.variable_history import ReferenceUnpickler


class _DataPickler(CodePickler):
    def __init__(self) -> None:
        self._references: list[Any] = []
        super().__init__(captures_modules=True, renews_locks=True)

    def copy_value(self, value: object) -> Any:
        self._substitutes.add_user_values([value])
        self.dump(value)
        return ReferenceUnpickler(self._buffer.getvalue(), self._references).load()

    def persistent_id(self, value: Any) -> object:
        if type(value) in (FunctionType, CACHED_FUNCTION_TYPE) or is_user_code(value):
            self._references.append(value)
            return len(self._references) - 1
        return super().persistent_id(value)

    def _has_unvisited_class(self, value: object) -> bool:
        return False


def copy_data(value: object) -> Any:
    """Return a deep copy of value that holds the program's own functions, classes and modules."""
    return _DataPickler().copy_value(value)
