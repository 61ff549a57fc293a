"""Measures the pickle of a value, and describes the handles that have none, such as open files."""

import io
import linecache
import os
import pickle
import re
import sys
import threading
from contextlib import suppress
from contextvars import ContextVar
from traceback import walk_stack
from types import CodeType, GeneratorType
from typing import Any

import cloudpickle
from xxhash import xxh3_128

from reorder.user_code.captures import check_capturable
from reorder.user_code.reductions import reduce_standard_object
from reorder.user_code.user_modules import (
    get_filename,
    get_imported_module,
    get_package_name,
    is_installed_path,
    is_user_code,
)

MAX_DESCRIBED_DEPTH = 3
_PATH_ATTRIBUTES = ("filepath", "filename", "name", "_name")
"""An open file or library is compared by its path."""


class TrialPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Counts the bytes of a pickle without keeping or copying them, and skips the user's code."""

    def __init__(self) -> None:
        self.byte_count = 0
        self.buffers: list[pickle.PickleBuffer] = []
        super().__init__(self, protocol=5, buffer_callback=self.buffers.append)

    def write(self, data: Any) -> None:
        self.byte_count += memoryview(data).nbytes

    def reducer_override(self, value: Any) -> Any:
        check_capturable(value)
        is_quantity = get_package_name(str(type(value).__module__)) == "pint"  # It would lose its registry.
        if is_quantity or type(value) is object or issubclass(type(value), io.IOBase):
            raise pickle.PicklingError(f"a copy of a {type(value).__name__} would not be equivalent")
        if is_user_code(value):
            return tuple, ()
        reduction = reduce_standard_object(value)
        return super().reducer_override(value) if reduction is NotImplemented else reduction


def measure_pickle(value: object) -> float:
    """Return its length in bytes, or infinity if value holds a handle."""
    try:
        (pickler := TrialPickler()).dump(value)
    except Exception:
        return float("inf")
    return pickler.byte_count + sum(item.raw().nbytes for item in pickler.buffers)


def list_contents(value: object) -> list[Any]:
    """Return what the user can have changed inside an object. A library's own fields differ by process."""
    if isinstance(value, ContextVar):
        return [value.get(None)]
    if isinstance(value, GeneratorType):
        code, frame = value.gi_code, value.gi_frame
        state = [frame.f_lasti, *frame.f_locals.values()] if frame else []
        return [code.co_qualname, *(item for item in code.co_consts if type(item) is not CodeType), *state]
    if (sqlite3 := get_imported_module("sqlite3")) and isinstance(value, sqlite3.Connection):
        with suppress(sqlite3.Error):  # The connection is closed.
            databases = sqlite3.Cursor(value).execute("PRAGMA database_list").fetchall()
            return [os.fsdecode(path) if path else "".join(value.iterdump()) for *_, path in databases[:1]]
    for name in () if is_user_code(type(value)) else _PATH_ATTRIBUTES:
        with suppress(Exception):
            path = getattr(value, name)
            if isinstance(path := path() if name == "filepath" else path, str) and os.path.isfile(path):
                return [] if type(value).__module__ == "tempfile" else [os.path.abspath(path)]
    if isinstance(value, threading.local) or is_user_code(type(value)):
        value = getattr(value, "__dict__", {})
    if isinstance(value, dict):
        return [*value, *value.values()]
    return list(value) if isinstance(value, list | tuple) else []


def is_assigned_by_program(module_name: str, name: str) -> bool:
    """Return whether any code of the user, other than the top level of its module, assigns that global."""
    filenames = {get_filename(module) for module in list(sys.modules.values()) if is_user_code(module)}
    filenames.update(list(linecache.cache), [frame.f_code.co_filename for frame, _ in walk_stack(None)])
    texts = {item: "".join(linecache.getlines(item)) for item in filenames if not is_installed_path(item)}
    own_text, name = texts.get(get_filename(sys.modules[module_name]), ""), re.escape(name)
    pattern = re.compile(rf"""(?<!self)\.{name}\s*=[^=]|(setattr|patch\.object)\(.*["']{name}["']""")
    return bool(re.search(rf"(?m)^\s*global\b.*\b{name}\b", own_text)) or any(
        name in text and pattern.search(text) for text in texts.values()
    )


def compute_fingerprint(value: Any, depth: int = 0) -> bytes:
    """Return a digest of the type, the array buffers and the contents of value, equal in all processes."""
    hasher, pickler = xxh3_128(type(value).__qualname__.encode()), TrialPickler()
    if isinstance(value, int | float | complex | str | bytes | bytearray):
        hasher.update(pickle.dumps(value) if type(value).__module__ == "builtins" else repr(value).encode())
    elif depth < MAX_DESCRIBED_DEPTH and (parts := list_contents(value)):
        hasher.update(b"".join(compute_fingerprint(part, depth + 1) for part in parts))
    else:
        with suppress(Exception):
            pickler.dump(getattr(value, "magnitude", value))
            for buffer in pickler.buffers:
                hasher.update(buffer.raw())
    return hasher.digest()
