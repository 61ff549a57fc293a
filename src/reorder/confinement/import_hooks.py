"""Wraps the execution of an installed module's body, without importing that module ahead of its use."""

import sys
from collections.abc import Callable
from contextlib import AbstractContextManager
from importlib.abc import MetaPathFinder
from importlib.machinery import ModuleSpec, PathFinder, SourceFileLoader
from types import ModuleType
from typing import Any

ImportHook = Callable[[ModuleType], AbstractContextManager[None]]


class _HookLoader(SourceFileLoader):
    hook: ImportHook

    def exec_module(self, module: ModuleType) -> None:
        with self.hook(module):
            super().exec_module(module)


class _HookFinder(MetaPathFinder):
    def __init__(self, module_name: str, hook: ImportHook) -> None:
        self._module_name, self._hook = module_name, hook

    def find_spec(self, name: str, path: Any, target: object = None) -> ModuleSpec | None:
        spec = PathFinder.find_spec(name, path) if name == self._module_name else None
        if spec is not None and type(spec.loader) is SourceFileLoader:
            spec.loader = loader = _HookLoader(name, spec.loader.path)
            loader.hook = self._hook
        return spec


def add_import_hook(module_name: str, hook: ImportHook) -> None:
    """Run each later import of module_name inside the context hook(module)."""
    sys.meta_path.insert(0, _HookFinder(module_name, hook))
