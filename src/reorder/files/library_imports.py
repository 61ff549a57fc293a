"""Imports the libraries of file formats, whose extension modules cannot be imported again after Ctrl-C."""

import sys
from importlib import import_module
from typing import Any

from reorder.files.posix.filesystem import call_in_threads


def import_library(name: str) -> Any:
    """Return the module name. Its first import runs in a thread, which KeyboardInterrupt does not reach."""
    if name not in sys.modules:
        call_in_threads(import_module, [name])
    return import_module(name)
