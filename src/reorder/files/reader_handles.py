"""Empties the globals in which the module of a reader keeps its open files, while that module is pickled."""

import ast
import math
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from functools import lru_cache, reduce
from typing import Any

from reorder.user_code.computed_names import list_imported_user_modules
from reorder.user_code.handles import list_contents, measure_pickle
from reorder.user_code.setups import setup_handles
from reorder.user_code.user_modules import get_filename, is_user_module, read_source

EmptyValues = dict[tuple[str, ...], str]
"""By path of attribute names, the literal None, [] or {} that the source assigns."""


def _find_empty_values(body: list[ast.stmt]) -> EmptyValues:
    values: EmptyValues = {}
    for node in body:
        if isinstance(node, ast.ClassDef):
            values |= {(node.name, *path): text for path, text in _find_empty_values(node.body).items()}
        elif isinstance(node, ast.Assign | ast.AnnAssign) and node.value:
            targets = node.targets if isinstance(node, ast.Assign) else [node.target]
            if (text := ast.unparse(node.value)) in ("None", "[]", "{}"):
                values |= {(item.id,): text for item in targets if isinstance(item, ast.Name)}
    return values


@lru_cache(maxsize=64)
def _list_cache_groups(source_text: str) -> list[EmptyValues]:
    """The names of one global statement describe each other, as a path and its file do."""
    try:
        values = _find_empty_values((tree := ast.parse(source_text)).body)
    except (SyntaxError, ValueError):
        return []
    groups: list[EmptyValues] = [
        {(name,): values[name,] for name in node.names if (name,) in values}
        for node in ast.walk(tree)
        if isinstance(node, ast.Global)
    ]
    return groups + [{path: text} for path, text in values.items() if text != "None" or len(path) > 1]


def _holds_handle(value: object, has_descriptors: bool) -> bool:
    is_descriptor = has_descriptors and int in map(type, [value, *list_contents(value)])
    return id(value) not in setup_handles and (is_descriptor or measure_pickle(value) == math.inf)


def _get_attribute(owner: Any, name: str) -> Any:
    return getattr(owner, name, None)


@contextmanager
def hide_open_files(module_names: Iterable[str]) -> Iterator[None]:
    """Each process then opens its own files. This covers the user's modules that module_names import."""
    names = sorted(set(filter(is_user_module, module_names)))
    with ExitStack() as stack:
        for name in names:  # The loop appends to the list.
            module = sys.modules[name]
            names += [item for item in list_imported_user_modules(vars(module)) if item not in names]
            text = source.text if (source := read_source(get_filename(module))) else ""
            for group in _list_cache_groups(text):
                values = {path: reduce(_get_attribute, path, module) for path in group}
                if any(_holds_handle(value, "os.open(" in text) for value in values.values()):
                    for path, value in values.items():
                        owner = reduce(_get_attribute, path[:-1], module)
                        stack.callback(setattr, owner, path[-1], value)
                        setattr(owner, path[-1], ast.literal_eval(group[path]))
        yield
