"""Undoes the seeding of the global generators by the top level of a module.

A sequential program imports a module once. Each executor or task imports it again, and would then repeat the
draws of all the others.
"""

import random
from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar

import numpy as np

_is_importing = ContextVar("is_importing", default=False)


@contextmanager
def preserve_global_generators() -> Iterator[None]:
    """Surround an import with this. The seed of a nested import lasts until the outermost one ends."""
    if _is_importing.get():
        yield
        return
    python_state, numpy_state = random.getstate(), np.random.get_state()
    token = _is_importing.set(True)
    try:
        yield
    finally:
        _is_importing.reset(token)
        random.setstate(python_state)
        np.random.set_state(numpy_state)
