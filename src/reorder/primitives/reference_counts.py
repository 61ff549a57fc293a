"""Tells whether an array has one owner, which can then pass it on without a copy."""

from sys import getrefcount


def _count_local_references() -> int:
    """Return getrefcount of an object that only a local variable holds: 2, or 1 from Python 3.14 on."""
    value = object()
    return getrefcount(value)


LOCAL_REFERENCE_COUNT = _count_local_references()
