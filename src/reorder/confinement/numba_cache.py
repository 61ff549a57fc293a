"""Lets Numba read its cache in a confined process, but neither probe its directory nor write to it.

Merely defining a function with cache=True creates a temporary file, which would count as an external effect.
If Numba renames these methods, that is again so, and no promise depends on them.
"""

import sys
from importlib.abc import MetaPathFinder
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import Any

_MODULE_NAME = "numba.core.caching"
_WRITING_METHODS = (("_CacheLocator", "ensure_cache_path"), ("Cache", "save_overload"))


def _disable_writes(module: ModuleType) -> None:
    for class_name, method_name in _WRITING_METHODS:
        if hasattr(module, class_name):
            setattr(getattr(module, class_name), method_name, lambda *arguments: None)


class _CachingLoader(SourceFileLoader):
    def exec_module(self, module: ModuleType) -> None:
        super().exec_module(module)
        _disable_writes(module)


class _CachingFinder(MetaPathFinder):
    def find_spec(self, name: str, path: Any, target: object = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if name == _MODULE_NAME else None
        if spec is not None and type(spec.loader) is SourceFileLoader:
            spec.loader = _CachingLoader(name, spec.loader.path)
        return spec


def make_numba_cache_read_only() -> None:
    if _MODULE_NAME in sys.modules:
        _disable_writes(sys.modules[_MODULE_NAME])
    else:
        sys.meta_path.insert(0, _CachingFinder())
