"""Sizes in bytes, as users write them."""

import re

_UNIT_BYTES = {"": 1, "b": 1} | {
    f"{prefix}{suffix}": base**exponent
    for exponent, prefix in enumerate("kmgt", start=1)
    for suffix, base in (("b", 1000), ("ib", 1024))
}


def parse_byte_count(size: str, parameter: str) -> int:
    """Convert a string such as "4GiB" or "1.5 GB" to bytes."""
    match = re.fullmatch(r"\s*(\d+(?:\.\d+)?)\s*([a-z]*)\s*", size.lower())
    if match is None or match[2] not in _UNIT_BYTES:
        raise ValueError(f"{parameter}={size!r} is not a size such as '512MiB', '4GiB' or '1.5GB'")
    return int(float(match[1]) * _UNIT_BYTES[match[2]])
