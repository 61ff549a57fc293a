"""Finds the globals in which a reader caches its open files, descriptors or libraries."""

import ast
from collections import defaultdict
from collections.abc import Iterable, Iterator

from reorder.user_code.user_modules import ModuleSource

_ENTRY_POINTS = ("__getitem__", "__setstate__", "_open", "get", "cat_file", "_cat_file")
"""The methods through which tasks read an array of a backend, a store or a file system."""
_MUTATING_METHODS = ("add", "append", "extend", "insert", "setdefault", "update")


def _iterate_target_names(node: ast.AST) -> Iterator[str]:
    """Yield "a" and "b" for a.b[c]."""
    while isinstance(node, ast.Attribute | ast.Subscript):
        if isinstance(node, ast.Attribute):
            yield node.attr
        node = node.value
    if isinstance(node, ast.Name):
        yield node.id


def find_cache_names(sources: Iterable[ModuleSource]) -> set[str]:
    """Return the globals and attributes that _ENTRY_POINTS, or the functions that they name, modify."""
    functions: defaultdict[str, list[ast.AST]] = defaultdict(list)
    for source in sources:
        for node in ast.walk(ast.parse(source.text)):
            if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
                functions[node.name].append(node)
            elif isinstance(node, ast.ClassDef):
                functions[node.name] += [
                    item for item in node.body if getattr(item, "name", "").startswith("__")
                ]
    pending_names, names = list[str](_ENTRY_POINTS), set[str]()
    while pending_names:
        for node in (
            item for function in functions.pop(pending_names.pop(), ()) for item in ast.walk(function)
        ):
            if isinstance(node, ast.Global):
                names.update(node.names)
            elif isinstance(node, ast.Attribute | ast.Subscript) and (
                isinstance(node.ctx, ast.Store) or getattr(node, "attr", "") in _MUTATING_METHODS
            ):
                names.update(_iterate_target_names(node))
            pending_names += _iterate_target_names(node)
    return names
