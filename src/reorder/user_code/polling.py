"""Recognizes a task that waits for a file to appear. Its result does not depend on when the file does."""

import dis
import sys
from functools import lru_cache
from types import CodeType, FrameType

from reorder.user_code.user_modules import is_installed_path

EXISTENCE_TESTS = frozenset(["exists", "isfile", "is_file"])


def is_polling_for_file() -> bool:
    """Return whether the innermost user code is testing a file's existence in a loop that sleeps."""
    frame: FrameType | None = sys._getframe(1)
    callee_name = ""
    while frame is not None and _is_library_code(frame.f_code):
        callee_name, frame = frame.f_code.co_name, frame.f_back
    if frame is None or callee_name not in EXISTENCE_TESTS:
        return False
    return frame.f_lineno in find_polling_lines(frame.f_code)


def _is_library_code(code: CodeType) -> bool:
    return code.co_filename.startswith("<frozen") or is_installed_path(code.co_filename)


@lru_cache(maxsize=256)
def find_polling_lines(code: CodeType) -> set[int | None]:
    instructions = list(dis.get_instructions(code))
    lines: set[int | None] = set()
    for jump in instructions:
        if "JUMP_BACKWARD" in jump.opname:
            body = [item for item in instructions if jump.argval <= item.offset <= jump.offset]
            if any(item.argval == "sleep" for item in body):
                lines.update(item.positions.lineno for item in body if item.positions)
    return lines
