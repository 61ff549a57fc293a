"""What can be told about a function from its bytecode alone."""

import dis
import marshal
from functools import lru_cache
from types import CodeType
from typing import NamedTuple

from reorder.primitives.user_modules import iterate_code

_GLOBAL_OPERATIONS = frozenset(["LOAD_GLOBAL", "STORE_GLOBAL", "DELETE_GLOBAL", "LOAD_NAME"])
_MARSHAL_VERSION = 2
"""Later versions encode reference counts, so that equal code could give different bytes."""


class CodeFacts(NamedTuple):
    """Each field covers nested functions and classes too."""

    data: bytes
    names: frozenset[str]
    """Globals, attributes and imported names."""
    global_names: tuple[str, ...]
    strings: tuple[str, ...]
    has_attribute_store: bool


@lru_cache(maxsize=4096)
def analyze_code(code: CodeType, _filename: str) -> CodeFacts:
    """Pass code.co_filename, which the equality of code objects ignores."""
    parts = list(iterate_code(code))
    instructions = [item for part in parts for item in dis.get_instructions(part)]
    constants = [item.argval for item in instructions if item.opname == "LOAD_CONST"]
    items = [item for value in constants for item in (value if isinstance(value, tuple) else [value])]
    return CodeFacts(
        marshal.dumps(code, _MARSHAL_VERSION),
        frozenset(name for part in parts for name in part.co_names),
        tuple(dict.fromkeys(item.argval for item in instructions if item.opname in _GLOBAL_OPERATIONS)),
        tuple(item for item in items if isinstance(item, str)),
        any(item.opname == "STORE_ATTR" for item in instructions),
    )
