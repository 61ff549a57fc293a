"""Functions that the integration and fault tests share."""

import inspect
import time

import pytest


def wait_until(predicate, timeout=60.0):
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{predicate} was still false after timeout={timeout} s")
        time.sleep(0.01)
    return result


def mark_long_seeds(seeds, short_count):
    """Return seeds as parameters, of which `make test` runs the first short_count."""
    return [
        pytest.param(seed, marks=pytest.mark.long if index >= short_count else ())
        for index, seed in enumerate(seeds)
    ]


def get_next_lineno():
    return inspect.currentframe().f_back.f_lineno + 1
