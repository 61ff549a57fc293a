"""Decides whether the launch of a function may return before its tasks have run.

It may if the function reaches only a closed list of modules, and names none of their operations on files.
Those modules use files only through Python, where an executor sees each read. A task that reads a file after
its launch has returned raises, so no value depends on this decision. See journal/decisions/deferred-reads.md.
"""

import dis
import re
from collections.abc import Iterable
from functools import lru_cache
from types import CodeType

from reorder.user_code.polling import EXISTENCE_TESTS, find_polling_lines
from reorder.user_code.user_modules import get_package_name, iterate_code

DEFERRED_PACKAGES = set(
    re.findall(
        r"\w+",
        """__future__ __main__ _abc _bisect _collections _contextvars _datetime _decimal _functools _hashlib
        _heapq _operator _random _struct _thread _warnings abc array bisect bottleneck builtins calendar
        cftime cloudpickle cmath collections contextlib contextvars copy copyreg dataclasses datetime decimal
        enum fractions functools gc hashlib heapq itertools json logging math msgspec numba numbers numexpr
        numpy operator os pandas pathlib posixpath random re reorder scipy signal sklearn statistics string
        struct sys textwrap threading time types typing warnings weakref xarray xxhash zlib""",
    )
)
_READING_MODULES = ("pandas.io", "scipy.datasets", "scipy.io", "sklearn.datasets", "xarray.backends")
_READING_BUILTINS = frozenset(["__import__", "eval", "exec", "getattr", "open", "vars"])
_FILE_OPERATION = re.compile(
    r"""open|load(?!ing)|File|(?<!pro)file|^(im|mm)?read|^save|^dump|^fetch_|exists|glob$|dirs?$|^l?stat(vfs)?$|walk$
    |^(access|attrgetter|chdir|DataSource|datasets|fromregex|genfromtxt|io|methodcaller|modules|system)$
    |^(is_?(link|mount|symlink)|get([acm]time|size|xattr)|realpath|resolve|copy_into|ctypes(lib)?)$
    |^(exec|fork|(posix_)?spawn)|memmap
    |^to_(csv|excel|feather|hdf|html|json|latex|markdown|netcdf|orc|parquet|pickle|sql|stata|xml|zarr)$""",
    re.VERBOSE,
)
"""A writer of a library counts too, since it examines its directory."""
_WRITE_MODE = re.compile("[awx][bt]?")
_ATTRIBUTE_OPERATIONS = frozenset(["IMPORT_FROM", "LOAD_ATTR", "LOAD_METHOD"])
_Span = tuple[tuple[int, int], tuple[int, int]]
"""The line and the column of the start and of the end of an expression."""


def is_file_operation(name: str) -> bool:
    """name is an attribute, or the name of an installed function."""
    return bool(_FILE_OPERATION.search(name))


def are_modules_deferred(module_names: Iterable[str]) -> bool:
    return all(
        get_package_name(name) in DEFERRED_PACKAGES and not name.startswith(_READING_MODULES)
        for name in module_names
    )


def _get_span(instruction: dis.Instruction) -> _Span:
    lineno, end_lineno, column, end_column = (item or 0 for item in instruction.positions or (0, 0, 0, 0))
    return (lineno, column), (end_lineno, end_column)


def _find_parent_span(instruction: dis.Instruction, instructions: list[dis.Instruction]) -> _Span | None:
    """Return the span of the expression that uses the value of instruction."""
    start, end = span = _get_span(instruction)
    spans = (_get_span(item) for item in instructions if item.offset > instruction.offset)
    return next((item for item in spans if item != span and item[0] <= start and end <= item[1]), None)


def _has_write_mode(opening: dis.Instruction, instructions: list[dis.Instruction]) -> bool:
    """Return whether a constant such as "w" is an argument of the call whose function opening loads."""
    call_span = _find_parent_span(opening, instructions)
    return call_span is not None and any(
        _WRITE_MODE.fullmatch(item.argval) and _find_parent_span(item, instructions) == call_span
        for item in instructions
        if item.opname == "LOAD_CONST" and type(item.argval) is str
    )


@lru_cache(maxsize=4096)
def names_file_operation(code: CodeType) -> bool:
    """Opening a file only to write it does not count, nor does a loop that sleeps until a file exists."""
    for part in iterate_code(code):
        instructions = list(dis.get_instructions(part))
        for item in instructions:
            if item.opcode not in dis.hasname:
                continue
            if item.argval == "open":
                is_read = not _has_write_mode(item, instructions)
            elif item.opname not in _ATTRIBUTE_OPERATIONS:
                is_read = item.argval in _READING_BUILTINS
            elif item.argval in EXISTENCE_TESTS:
                is_read = _get_span(item)[0][0] not in find_polling_lines(part)
            else:
                is_read = is_file_operation(item.argval)
            if is_read:
                return True
    return False
