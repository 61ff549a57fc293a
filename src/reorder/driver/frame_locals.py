"""Reads the variables of a running frame without extending the lifetime of their values."""

import sys
from collections.abc import Mapping
from inspect import CO_OPTIMIZED
from types import FrameType
from typing import Any


def read_locals(frame: FrameType) -> Mapping[str, Any]:
    code, variables = frame.f_code, frame.f_locals
    if code.co_flags & CO_OPTIMIZED and type(variables) is dict:
        # Before Python 3.13 this is a snapshot that the frame keeps, and with it the arrays that it names.
        snapshot, variables = variables, dict(variables)
        # When the callback of a debugger returns, the interpreter unbinds the names that the snapshot lacks.
        is_traced = sys.gettrace() is not None or sys.getprofile() is not None
        if not is_traced and sys.getrefcount(snapshot) <= 3:  # Otherwise the program holds locals().
            for name in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
                snapshot.pop(name, None)
    return variables
