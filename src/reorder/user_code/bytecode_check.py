"""Recognizes the bytecode of another Python version in the pickles of releases that record no version."""

import dis
import struct
from typing import Any

_HEADER = struct.Struct("<22xI")
"""Of marshalled code: its type, five counts, the type of its instructions, and their length."""


def has_native_bytecode(code_data: bytes) -> bool:
    """Opcodes and the lengths of their caches differ by version. Loading foreign code can corrupt memory."""
    cache_lengths: Any = vars(dis)["_inline_cache_entries"]
    if isinstance(cache_lengths, list):  # Before Python 3.13, it is a list by opcode.
        cache_lengths = dict(zip(dis.opname, cache_lengths, strict=False))
    opcodes = iter(code_data[_HEADER.size : _HEADER.size + _HEADER.unpack_from(code_data)[0] : 2])
    names = set()
    for opcode in opcodes:
        names.add(name := dis.opname[opcode])
        if any(next(opcodes, True) for _ in range(cache_lengths.get(name, 0))):
            return False
    return "RESUME" in names and "CACHE" not in names and names <= dis.opmap.keys()
