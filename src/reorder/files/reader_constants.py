"""Finds the constants of a reader's modules that the program has assigned.

Any other global may belong to one process, like a cached descriptor or a temporary path, or may be large.
"""

import ast
import sys
from contextlib import suppress
from functools import lru_cache

import numpy as np

from reorder.user_code.user_modules import ModuleSource


def _is_constant(value: object) -> bool:
    if type(value) is tuple:
        return all(map(_is_constant, value))
    return type(value) in (type(None), bool, int, float, complex, str, bytes) or isinstance(value, np.number)


@lru_cache(maxsize=1024)
def _list_constant_names(text: str) -> list[str]:
    """Return the globals whose only assignment is a literal at the top level."""
    tree, names, literal_targets = ast.parse(text), set[str](), set[ast.AST]()
    for statement in tree.body:
        if isinstance(statement, ast.Assign | ast.AnnAssign) and statement.value is not None:
            with suppress(ValueError, TypeError):
                ast.literal_eval(statement.value)
                targets = statement.targets if isinstance(statement, ast.Assign) else [statement.target]
                literal_targets.update(targets)
                names.update(target.id for target in targets if isinstance(target, ast.Name))
    for statement in tree.body:
        is_definition = isinstance(statement, ast.FunctionDef | ast.AsyncFunctionDef | ast.ClassDef)
        for node in set(ast.walk(statement)) - literal_targets:
            if isinstance(node, ast.Global):
                names.difference_update(node.names)
            elif not is_definition and isinstance(node, ast.Name) and isinstance(node.ctx, ast.Store):
                names.discard(node.id)
    return sorted(names)


def list_constants(sources: dict[str, ModuleSource]) -> list[tuple[str, str, object]]:
    """Return the module name, the name and the present value of each constant."""
    return [
        (module_name, name, namespace[name])
        for module_name, source in sources.items()
        if (namespace := getattr(sys.modules.get(module_name), "__dict__", None))
        for name in _list_constant_names(source.text)
        if name in namespace and _is_constant(namespace[name])
    ]
