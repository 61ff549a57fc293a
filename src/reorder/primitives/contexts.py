"""A contextmanager through which the exception of a task passes with its own type.

That of contextlib assigns to __traceback__, which a frozen dataclass refuses, and it turns a StopIteration
that the generator's own statements raise into a RuntimeError.
"""

from collections.abc import Callable, Generator, Iterator
from contextlib import AbstractContextManager
from functools import wraps
from typing import Any, ParamSpec, TypeVar, cast

_Parameters = ParamSpec("_Parameters")
_Value = TypeVar("_Value")
_FINISHED: Any = object()


class _GeneratorContext(AbstractContextManager[_Value]):
    def __init__(self, generator: Iterator[_Value]) -> None:
        self._generator = cast(Generator[_Value], generator)

    def __enter__(self) -> _Value:
        return self._resume_generator(None)

    def __exit__(self, error_type: object, error: BaseException | None, traceback: Any) -> bool:
        try:
            self._resume_generator(error)
        except BaseException as raised:
            if raised is not error:
                raise
            BaseException.with_traceback(raised, traceback)
            return False
        return True

    def _resume_generator(self, error: BaseException | None) -> _Value:
        try:
            return next(self._generator) if error is None else self._generator.throw(error)
        except StopIteration:
            return cast(_Value, _FINISHED)
        except RuntimeError as raised:
            # The interpreter's replacement has no frame below this one.
            is_replacement = raised.__traceback__ is not None and raised.__traceback__.tb_next is None
            if not (is_replacement and isinstance(cause := raised.__cause__, StopIteration)):
                raise
        raise cause


def contextmanager(
    function: Callable[_Parameters, Iterator[_Value]],
) -> Callable[_Parameters, AbstractContextManager[_Value]]:
    @wraps(function)
    def create_context(*args: _Parameters.args, **options: _Parameters.kwargs) -> _GeneratorContext[_Value]:
        return _GeneratorContext(function(*args, **options))

    return create_context
