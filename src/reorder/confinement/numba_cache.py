"""Lets Numba read its cache in a confined process, but neither probe its directory nor write to it.

Merely defining a function with cache=True creates a temporary file, which would count as an external effect.
If Numba renames these methods, that is again so, and no promise depends on them.
"""

import sys
from collections.abc import Iterator
from contextlib import contextmanager
from types import ModuleType

from reorder.confinement.import_hooks import add_import_hook

_MODULE_NAME = "numba.core.caching"
_WRITING_METHODS = (("_CacheLocator", "ensure_cache_path"), ("Cache", "save_overload"))


def _disable_writes(module: ModuleType) -> None:
    for class_name, method_name in _WRITING_METHODS:
        if hasattr(module, class_name):
            setattr(getattr(module, class_name), method_name, lambda *arguments: None)


@contextmanager
def _disable_writes_after_import(module: ModuleType) -> Iterator[None]:
    yield
    _disable_writes(module)


def make_numba_cache_read_only() -> None:
    if _MODULE_NAME in sys.modules:
        _disable_writes(sys.modules[_MODULE_NAME])
    else:
        add_import_hook(_MODULE_NAME, _disable_writes_after_import)
