"""Tells from bytecode whether a launch is inside a for loop, and how many iterations that loop has left.

Both are hints for speculation. A wrong answer costs time, and changes no result.
"""

import dis
import sys
from collections.abc import Sequence
from functools import lru_cache
from inspect import CO_OPTIMIZED
from types import CodeType, FrameType
from typing import NamedTuple

from reorder.driver.frame_locals import read_locals
from reorder.user_code.code_facts import analyze_code

MAX_CALLER_FRAMES = 4
_LOCALS_BUILTINS = frozenset(["locals", "vars", "eval", "exec"])
_FRAME_ACCESS_NAMES = frozenset(["currentframe", "_getframe", "f_locals"])


class _ForLoop(NamedTuple):
    body: range
    """In offsets of the bytecode."""
    terms: Sequence[str | int]
    """For `for variable in range(...)`, the variable and the arguments, as names or constants. Else empty."""


def _find_frame(filename: str, lineno: int) -> FrameType | None:
    """Return the innermost frame of this thread that is at filename and lineno."""
    frame: FrameType | None = sys._getframe(1)
    while frame is not None and (frame.f_code.co_filename, frame.f_lineno) != (filename, lineno):
        frame = frame.f_back
    return frame


def _find_innermost_loop(frame: FrameType) -> _ForLoop | None:
    return next((loop for loop in reversed(_find_loops(frame.f_code)) if frame.f_lasti in loop.body), None)


def is_inside_for_loop(filename: str, lineno: int) -> bool:
    return (frame := _find_frame(filename, lineno)) is not None and _find_innermost_loop(frame) is not None


def count_remaining_iterations(filename: str, lineno: int) -> int | None:
    """Return the iterations after the current one, if the line or a near caller is in a loop over a range."""
    frame = _find_frame(filename, lineno)
    for _ in range(MAX_CALLER_FRAMES):
        if frame is None:
            break
        if (loop := _find_innermost_loop(frame)) is not None:
            values = _read_integers(frame, loop.terms) if loop.terms else None
            if values is None or values[3:] == [0]:
                break
            index, stop, step = values[0], values[min(2, len(values) - 1)], (*values[3:], 1)[0]
            return max(0, (stop - index - (1 if step > 0 else -1)) // step)
        frame = frame.f_back
    return None


@lru_cache(maxsize=256)
def _can_hold_locals(code: CodeType) -> bool:
    facts = analyze_code(code, code.co_filename)
    return not (
        _LOCALS_BUILTINS.isdisjoint(facts.global_names) and _FRAME_ACCESS_NAMES.isdisjoint(facts.names)
    )


def _read_integers(frame: FrameType, terms: Sequence[str | int]) -> list[int] | None:
    code = frame.f_code
    if code.co_flags & CO_OPTIMIZED and _can_hold_locals(code):
        return None  # Before Python 3.13, reading f_locals updates the dictionary that locals() returned.
    variables = read_locals(frame)
    if not (code.co_flags & CO_OPTIMIZED or type(variables) is dict):
        return None  # Looking up a name could run the user's code.
    values = [
        term if isinstance(term, int) else variables.get(term, frame.f_globals.get(term)) for term in terms
    ]
    integers = [value for value in values if type(value) is int]
    return integers if len(integers) == len(values) else None


@lru_cache(maxsize=256)
def _find_loops(code: CodeType) -> list[_ForLoop]:
    instructions = [item for item in dis.get_instructions(code) if item.opname != "EXTENDED_ARG"]
    return [
        _ForLoop(range(item.offset, item.argval), _parse_range(instructions[:index], instructions[index + 1]))
        for index, item in enumerate(instructions)
        if item.opname == "FOR_ITER"
    ]


def _parse_range(preceding: list[dis.Instruction], store: dis.Instruction) -> list[str | int]:
    arguments: list[str | int] = []
    for item in reversed(preceding):
        if item.argval == "range" and item.opname in ("LOAD_GLOBAL", "LOAD_NAME"):
            if store.opname.startswith("STORE_") and 1 <= len(arguments) <= 3:
                return [_list_operands(store)[0], *arguments]
            break
        if item.opname.startswith("LOAD_") and item.opname != "LOAD_ATTR":
            arguments[:0] = _list_operands(item)
        elif item.opname not in ("GET_ITER", "CALL", "PRECALL", "PUSH_NULL"):
            break
    return []


def _list_operands(instruction: dis.Instruction) -> list[str | int]:
    """From Python 3.13 on, one instruction can name two variables."""
    return list(instruction.argval) if type(instruction.argval) is tuple else [instruction.argval]
