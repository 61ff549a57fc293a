"""Carries a task's exception to the driver.

Plain pickling calls the constructor again, which fails or garbles the message for most user-defined classes,
and one unpicklable attribute loses everything. Here each argument and attribute is pickled by itself, and the
instance is rebuilt without its constructor.
"""

import ast
import builtins
import io
import pickle
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import suppress
from dataclasses import FrozenInstanceError
from functools import partial
from itertools import islice
from types import MemberDescriptorType, TracebackType
from typing import Any, NoReturn, Self

import cloudpickle
from cloudpickle.cloudpickle import _DYNAMIC_CLASS_TRACKER_BY_ID, _make_skeleton_class, _make_skeleton_enum
from msgspec import Struct, msgpack

from reorder.errors import RemoteTaskError
from reorder.user_code.builtin_subclasses import check_struct
from reorder.user_code.class_loading import ClassReferenceMixin
from reorder.user_code.substitutes import get_nan
from reorder.user_code.user_modules import PACKAGE_DIRECTORY

MAX_ENCODED_BYTES = 1 << 20
MAX_BRIEF_BYTES = 2048
MAX_INLINE_VALUE_BYTES = 384 << 10
"""Of the arguments and attributes that every failing task reports."""
MAX_VALUE_BYTES = 256 << 20
"""Of those of the one exception that the program receives."""

_MAX_EXCEPTIONS = 16
_MAX_FRAMES = 48
_MAX_ITEMS = 64
_MAX_TEXT_LENGTH = 8192
_MAX_NAME_LENGTH = 256
_OMISSION_MESSAGE = (
    "this value of the task's exception was too large to send. Repeat the call in the client, "
    "for example with ro.get_fault().rerun_task()"
)


class _EncodedValue(Struct, array_like=True):
    data: bytes | None
    """None if the value is unpicklable or too large."""
    text: str
    """Substitute for a value that cannot be restored."""
    is_too_large: bool = False


class OmittedValue:
    """Stands for an argument that was too large to send. It can be formatted, and any other use raises."""

    def __init__(self, text: str) -> None:
        self._text = text

    def __repr__(self) -> str:
        return self._text

    def _reject_use(self, *arguments: object, **keywords: object) -> NoReturn:
        raise TypeError(_OMISSION_MESSAGE)

    __str__ = __repr__
    __array__ = __bool__ = __contains__ = __eq__ = __ne__ = __getitem__ = __iter__ = __len__ = _reject_use

    def __getattribute__(self, name: str) -> Any:
        if not name.startswith("_"):
            raise AttributeError(_OMISSION_MESSAGE)
        return object.__getattribute__(self, name)


class _OmittedBytes(OmittedValue, bytes):
    """The C code of UnicodeDecodeError needs bytes as the object, and otherwise formats no message."""

    def __new__(cls, text: str) -> Self:
        return super().__new__(cls)


class _OmittedString(OmittedValue, str):
    """The same for the other subclasses of UnicodeError."""

    def __new__(cls, text: str) -> Self:
        return super().__new__(cls)


class _Frame(Struct, array_like=True):
    filename: str
    name: str
    position: tuple[int, int, int, int]
    """First line, last line, first column and end column. The columns are -1 if unknown."""
    definition_lineno: int
    """IPython finds the source of a function in a notebook cell from this."""


class _ExceptionRecord(Struct, array_like=True):
    """One exception. It names related exceptions by their index in the list of records."""

    type_name: str
    message: str
    frames: list[_Frame] = []
    type_data: bytes | None = None
    instance_data: bytes | None = None
    """The whole instance, if its class defines how it is pickled."""
    args: list[_EncodedValue] = []
    attributes: dict[str, _EncodedValue] = {}
    notes: list[str] = []
    cause: int | None = None
    context: int | None = None
    suppress_context: bool = False
    members: list[int] = []
    """The exceptions of a group."""
    task_output: str = ""
    has_omitted_values: bool = False
    """Set in the first record, for all of them."""


def encode_exception(
    error: BaseException, task_output: str = "", max_value_bytes: int = MAX_INLINE_VALUE_BYTES
) -> bytes:
    """Describe error and its chain. Never raises.

    By default the result has at most MAX_ENCODED_BYTES. With MAX_BRIEF_BYTES, task_output is cut too.
    """
    encoder, is_brief = _Encoder(max_value_bytes), max_value_bytes == MAX_BRIEF_BYTES
    with suppress(BaseException):
        encoder.add_exception(error)
        encoder.records[0].task_output = task_output[-MAX_BRIEF_BYTES:] if is_brief else task_output
        data = msgpack.encode(encoder.records)
        if len(data) <= MAX_ENCODED_BYTES + max(0, max_value_bytes - MAX_INLINE_VALUE_BYTES):
            return data
    return msgpack.encode([encoder.summarize_exception(error)])


def has_omitted_values(data: bytes) -> bool:
    """Return whether a larger max_value_bytes could add to the encoded exception."""
    return msgpack.decode(data, type=list[_ExceptionRecord])[0].has_omitted_values


def decode_message(data: bytes) -> str:
    """Return str() of the encoded exception in the task, where it had all its values."""
    return msgpack.decode(data, type=list[_ExceptionRecord])[0].message


def unwrap_frozen_error(error: BaseException) -> BaseException:
    """Return the frozen dataclass whose __traceback__ contextlib has failed to assign, or else error."""
    if (
        type(error) is FrozenInstanceError
        and "'__traceback__'" in str(error)
        and error.__context__ is not None
    ):
        return error.__context__
    return error


def decode_exception(data: bytes) -> tuple[BaseException, str]:
    """Return the exception and its formatted remote traceback.

    An exception whose type cannot be rebuilt here becomes a RemoteTaskError that names the type.
    """
    records = msgpack.decode(data, type=list[_ExceptionRecord])
    errors: dict[int, BaseException] = {}
    get_error = partial(_get_or_build_exception, records, errors)
    for index, record in enumerate(records):
        error = get_error(index)
        links = {
            "__cause__": None if record.cause is None else get_error(record.cause),
            "__context__": None if record.context is None else get_error(record.context),
            "__suppress_context__": record.suppress_context,
            "__traceback__": _build_traceback(record.frames),
        }
        for name, value in links.items():
            object.__setattr__(error, name, value)
        if record.notes:
            vars(error)["__notes__"] = record.notes
    return errors[0], "".join(traceback.format_exception(errors[0]))


def decode_task_output(data: bytes) -> str:
    """Return what the task printed, logged and warned before it raised the encoded exception."""
    return msgpack.decode(data, type=list[_ExceptionRecord])[0].task_output


def _get_or_build_exception(
    records: list[_ExceptionRecord], errors: dict[int, BaseException], index: int
) -> BaseException:
    if index not in errors:
        members = [_get_or_build_exception(records, errors, member) for member in records[index].members]
        errors[index] = _build_exception(records[index], members)
    return errors[index]


def iterate_linked_errors(error: BaseException | None) -> Iterator[BaseException]:
    """Yield error, its causes and contexts, and the members of groups, each once."""
    pending: list[BaseException | None] = [error]
    seen = {id(None)}
    while pending:
        if id(current := pending.pop()) in seen or current is None:
            continue
        seen.add(id(current))
        pending += [current.__cause__, current.__context__]
        pending += current.exceptions if isinstance(current, BaseExceptionGroup) else ()
        yield current


def break_reference_cycles(error: BaseException) -> BaseException:
    """Clear the frames that rebuilt error, and return it.

    A rebuilt frame links to its callers, whose variables hold the error. That cycle would keep the failing
    line's arrays on the cluster until the next garbage collection.
    """
    for current in iterate_linked_errors(error):
        frame = current.__traceback__.tb_frame.f_back if current.__traceback__ else None
        with suppress(RuntimeError):  # Raised by the first frame that is still executing.
            while frame is not None:
                frame.clear()
                frame = frame.f_back
    return error


def _format_text(function: Callable[[Any], str], value: object, max_length: int = _MAX_TEXT_LENGTH) -> str:
    try:
        text = function(value)
    except BaseException:
        text = f"<unprintable {type(value).__name__}>"
    if len(text) > max_length:
        text = f"{text[:max_length]}... [truncated from {len(text)} characters]"
    return text.encode(errors="backslashreplace").decode()


def _get_builtin_base(error_type: type[BaseException]) -> Any:
    return next(
        base
        for base in error_type.__mro__
        if getattr(builtins, base.__name__, None) is base and issubclass(base, BaseException)
    )


def _get_attributes(error: BaseException) -> dict[str, Any]:
    """Return the instance dictionary, the slots, and the fields of built-in types such as OSError.errno."""
    attributes = {}
    for base in type(error).__mro__:
        for name, member in vars(base).items():
            if isinstance(member, MemberDescriptorType) and base not in (BaseException, BaseExceptionGroup):
                with suppress(AttributeError):
                    value = member.__get__(error)
                    # An unset field of a built-in type reads as None, but formats differently once it is set.
                    if value is not None or base.__module__ != "builtins":
                        attributes[name] = value
    attributes.update(vars(error))
    attributes.pop("__notes__", None)
    return attributes


def _extract_frames(error: BaseException) -> list[_Frame]:
    """Return the frames outside the runtime, or the innermost frame if there are none.

    traceback.extract_tb would read the source files, which is slow and counts as a read by the task.
    """
    entries, entry = [], error.__traceback__
    while entry is not None:
        entries.append(entry)
        entry = entry.tb_next
    user_entries = [
        item for item in entries if not item.tb_frame.f_code.co_filename.startswith(PACKAGE_DIRECTORY)
    ]
    del user_entries[_MAX_FRAMES // 2 : -_MAX_FRAMES // 2]
    return list(map(_describe_frame, user_entries or entries[-1:]))


def _describe_frame(entry: TracebackType) -> _Frame:
    code, lineno = entry.tb_frame.f_code, entry.tb_lineno or 0
    positions = islice(code.co_positions(), entry.tb_lasti // 2, None) if entry.tb_lasti >= 0 else iter(())
    _, end_lineno, column, end_column = next(positions, (None,) * 4)
    if (
        end_lineno is None
        or column is None
        or end_column is None
        or (end_lineno, end_column) < (lineno, column)
    ):
        end_lineno, column, end_column = lineno, -1, -1
    return _Frame(
        _format_text(str, code.co_filename, 4 * _MAX_NAME_LENGTH),
        _format_text(str, code.co_name, _MAX_NAME_LENGTH),
        (lineno, end_lineno, column, end_column),
        min(code.co_firstlineno, lineno or 1),
    )


class _Encoder:
    def __init__(self, max_value_bytes: int) -> None:
        self.records: list[_ExceptionRecord] = []
        self._indices: dict[int, int] = {}
        self._remaining_bytes = max_value_bytes

    def summarize_exception(self, error: BaseException) -> _ExceptionRecord:
        error_type = type(error)
        type_name = _format_text(str, f"{error_type.__module__}.{error_type.__qualname__}", _MAX_NAME_LENGTH)
        return _ExceptionRecord(type_name, _format_text(str, error), _extract_frames(error))

    def add_exception(self, error: BaseException | None) -> int | None:
        if error is None or id(error) in self._indices or len(self.records) == _MAX_EXCEPTIONS:
            return self._indices.get(id(error))
        index = self._indices[id(error)] = len(self.records)
        record = self.summarize_exception(error)
        self.records.append(record)
        record.type_data = self._admit_pickle(_pickle_value(type(error)))
        if isinstance(error, BaseExceptionGroup):
            record.args = [self._encode_value(error.message)]
            indices = [self.add_exception(member) for member in error.exceptions]
            record.members = [member for member in indices if member is not None]
        else:
            record.args = [self._encode_value(value) for value in error.args[:_MAX_ITEMS]]
            if type(error).__reduce__ is not _get_builtin_base(type(error)).__reduce__:
                record.instance_data = self._admit_pickle(_pickle_value(error))
        for name, value in list(_get_attributes(error).items())[:_MAX_ITEMS]:
            # The interpreter sets obj for each misspelled attribute of a tile, and no pickle includes it.
            is_optional = name == "obj" and isinstance(error, AttributeError)
            record.attributes[name] = self._encode_value(value, is_optional)
        record.notes = [_format_text(str, note) for note in getattr(error, "__notes__", ())[:_MAX_ITEMS]]
        record.cause = self.add_exception(error.__cause__)
        record.context = self.add_exception(error.__context__)
        record.suppress_context = error.__suppress_context__
        return index

    def _encode_value(self, value: object, is_optional: bool = False) -> _EncodedValue:
        pickled = _pickle_value(value)
        is_skipped = is_optional and len(pickled or b"") > min(self._remaining_bytes, MAX_INLINE_VALUE_BYTES)
        data = None if is_skipped else self._admit_pickle(pickled)
        max_length = _MAX_TEXT_LENGTH if data is None else _MAX_NAME_LENGTH
        text = _format_text(str if isinstance(value, str) else repr, value, max_length)
        return _EncodedValue(data, text, is_too_large=data is not pickled)

    def _admit_pickle(self, data: bytes | None) -> bytes | None:
        if len(data or b"") > self._remaining_bytes:
            self.records[0].has_omitted_values = True
            return None
        self._remaining_bytes -= len(data or b"")
        return data


def _pickle_value(value: object) -> bytes | None:
    for pickler_type in (_CheckingPickler, _ClassReferencePickler):
        with suppress(BaseException):
            pickler_type(buffer := io.BytesIO()).dump(value)
            return buffer.getvalue()
    return None


class _CheckingPickler(cloudpickle.Pickler):  # type: ignore[misc]
    def reducer_override(self, value: Any) -> Any:
        check_struct(value)
        return super().reducer_override(value)


class _ClassReferencePickler(ClassReferenceMixin, _CheckingPickler):
    pass


def _find_or_create_class(make_skeleton: Callable[..., type], *arguments: Any) -> type:
    class_object: type | None = _DYNAMIC_CLASS_TRACKER_BY_ID.get(arguments[-2])
    return make_skeleton(*arguments) if class_object is None else class_object


class ClassPreservingUnpickler(pickle.Unpickler):
    """Resolves a class that was sent by value to the driver's original, and leaves that original unchanged.

    cloudpickle alone would replace its methods with copies whose globals are a snapshot from the executor.
    """

    def find_class(self, module_name: str, name: str) -> Any:
        value = super().find_class(module_name, name)
        if value is _make_skeleton_class or value is _make_skeleton_enum:
            # Creating a class, even an unused one, would run the hooks of its bases and its metaclass.
            return partial(_find_or_create_class, value)
        if value is not cloudpickle.cloudpickle._class_setstate:
            return value
        return lambda cls, state: cls if cls in self._known_classes else value(cls, state)

    def persistent_load(self, is_numpy: Any) -> Any:
        """Only the NaN constants of a result have persistent ids."""
        return get_nan(is_numpy)

    def load(self) -> Any:
        self._known_classes = set(cloudpickle.cloudpickle._DYNAMIC_CLASS_TRACKER_BY_CLASS)
        return super().load()


def load_in_client(data: bytes | memoryview, buffers: Sequence[memoryview] = ()) -> Any:
    """Unpickle an object that a task has pickled with cloudpickle."""
    return ClassPreservingUnpickler(io.BytesIO(data), buffers=buffers).load()


def _unpickle_value(data: bytes | None, default: object = None) -> Any:
    if data is not None:
        with suppress(Exception):
            return load_in_client(data)
    return default


def _decode_value(value: _EncodedValue) -> Any:
    return OmittedValue(value.text) if value.is_too_large else _unpickle_value(value.data, value.text)


def _build_exception(record: _ExceptionRecord, members: list[BaseException]) -> BaseException:
    error_type = _unpickle_value(record.type_data)
    instance = _unpickle_value(record.instance_data)
    if isinstance(instance, BaseException) and type(instance) is error_type:
        return instance
    if isinstance(error_type, type) and issubclass(error_type, BaseException):
        with suppress(Exception):
            return _restore_instance(error_type, record, members)
    return RemoteTaskError(f"{record.type_name}: {record.message}")


def _restore_instance(
    error_type: type[BaseException], record: _ExceptionRecord, members: list[BaseException]
) -> BaseException:
    args = tuple(map(_decode_value, record.args))
    error: BaseException
    if issubclass(error_type, BaseExceptionGroup):
        message = record.args[0].text if record.args[0].is_too_large else args[0]
        error = BaseExceptionGroup.__new__(error_type, message, members)
    else:
        error = _get_builtin_base(error_type).__new__(error_type)
        object.__setattr__(error, "args", args)
    for name, value in record.attributes.items():
        with suppress(AttributeError, TypeError):
            object.__setattr__(error, name, _decode_attribute(error, name, value))
    return error


def _decode_attribute(error: BaseException, name: str, value: _EncodedValue) -> Any:
    """The interpreter and the traceback module assume the types of some attributes."""
    if value.is_too_large and isinstance(error, UnicodeError) and name == "object":
        return (_OmittedBytes if isinstance(error, UnicodeDecodeError) else _OmittedString)(value.text)
    if value.is_too_large and isinstance(error, SyntaxError) and name in vars(SyntaxError):
        return value.text if name == "msg" else None
    return _decode_value(value)


def _build_traceback(frames: list[_Frame]) -> TracebackType | None:
    """Create each frame by raising from code that has its name and position.

    tblib does the same without columns, which makes Python underline the wrong part of the line.
    """
    result = None
    for frame in reversed(frames):
        lineno, end_lineno, column, end_column = frame.position
        position = {
            "lineno": lineno - frame.definition_lineno + 1,
            "end_lineno": end_lineno - frame.definition_lineno + 1,
            "col_offset": column,
            "end_col_offset": end_column,
        }
        statement = ast.Raise(ast.Name("Exception", ast.Load(), **position), None, **position)
        code = compile(ast.Module([statement], []), frame.filename, "exec")
        code = code.replace(
            co_name=frame.name, co_qualname=frame.name, co_firstlineno=frame.definition_lineno
        )
        try:
            exec(code, {})
        except Exception as error:
            if error.__traceback__ is not None and (entry := error.__traceback__.tb_next) is not None:
                entry.tb_next, result = result, entry
    return result
