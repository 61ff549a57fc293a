"""Empties the globals in which the module of a reader keeps its files, while that module is pickled."""

import ast
import math
import os
import re
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from copy import copy
from functools import lru_cache, partial, reduce
from types import ModuleType
from typing import Any

import numpy as np

from reorder.files.omitted_entries import OmittedArray, describe_entry
from reorder.user_code.cache_entries import Entry, entry_filter
from reorder.user_code.computed_names import list_imported_user_modules
from reorder.user_code.handles import list_contents, measure_pickle
from reorder.user_code.setups import setup_handles
from reorder.user_code.user_modules import get_filename, is_user_module, read_source

EmptyValues = dict[tuple[str, ...], str]
"""By path of attribute names, the expression for None or for an empty container that the source assigns."""
MAX_FILE_ENTRY_BYTES = 64 << 10
"""A larger cached value for the path of a file would be repeated in the description of each variable."""
_EMPTY_EXPRESSION = re.compile(
    r"None|\[\]|\{\}|([\w.]+\.)?((dict|list|set|local|OrderedDict|WeakValueDictionary)\(\)"
    r"|defaultdict\([\w.]+\)|(deque|LRUCache)\((maxlen=|maxsize=)?\d*\))"
)


def _find_empty_values(body: list[ast.stmt]) -> EmptyValues:
    """This covers class attributes, and what __init__ assigns to an instance of a class in body."""
    values, instance_values = EmptyValues(), dict[str, EmptyValues]()
    for node in body:
        if isinstance(node, ast.ClassDef):
            values |= {(node.name, *path): text for path, text in _find_empty_values(node.body).items()}
            for method in node.body:
                if isinstance(method, ast.FunctionDef) and method.name == "__init__":
                    assigned = _find_empty_values(method.body)
                    instance_values[node.name] = {path[1:]: assigned[path] for path in assigned if path[1:]}
        elif isinstance(node, ast.Assign | ast.AnnAssign) and node.value:
            targets = node.targets if isinstance(node, ast.Assign) else [node.target]
            text = ast.unparse(node.value)
            members = instance_values.get(text.partition("(")[0], {})
            for target in targets:
                for path, item in ({(): text} if _EMPTY_EXPRESSION.fullmatch(text) else members).items():
                    values[*ast.unparse(target).split("."), *path] = item
    return values


def _list_written_names(function: ast.AST) -> Iterator[str]:
    for node in ast.walk(function):
        if isinstance(node, ast.Global):
            yield from node.names
        elif (isinstance(node, ast.Subscript) and isinstance(node.ctx, ast.Store)) or (
            isinstance(node, ast.Attribute) and node.attr in ("append", "add")
        ):
            yield ast.unparse(node.value)


@lru_cache(maxsize=64)
def _list_cache_groups(source_text: str) -> list[EmptyValues]:
    """The globals that one function writes describe each other, as a path and its file do."""
    try:
        values = _find_empty_values((tree := ast.parse(source_text)).body)
    except (SyntaxError, ValueError):
        return []
    groups: list[EmptyValues] = [
        {(name,): values[name,] for name in _list_written_names(node) if (name,) in values}
        for node in ast.walk(tree)
        if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef)
    ]
    return groups + [{path: text} for path, text in values.items() if text != "None" or len(path) > 1]


def _holds_handle(value: object, has_descriptors: bool) -> bool:
    is_descriptor = has_descriptors and int in map(type, [value, *list_contents(value)])
    return is_descriptor or measure_pickle(value, setup_handles) == math.inf


def _is_sent_entry(
    omitted: list[OmittedArray] | None, cache_path: tuple[str, ...], key: Any, value: object, items: Any
) -> bool:
    """Return False for a large value or a handle if items, those of key, include the path of a file."""
    if not any(os.path.isfile(item) for item in items if isinstance(item, str | os.PathLike)):
        return True
    if omitted is None or "<locals>" in cache_path:  # No task could verify the value.
        return measure_pickle(value, setup_handles) < math.inf
    is_large = type(value) is np.ndarray and value.nbytes > MAX_FILE_ENTRY_BYTES
    if not is_large and measure_pickle(value, setup_handles, MAX_FILE_ENTRY_BYTES) <= MAX_FILE_ENTRY_BYTES:
        return True
    omitted += describe_entry(cache_path, key, value)
    return False


def _is_sent_call(omitted: list[OmittedArray] | None, function: Any, entry: Entry) -> bool:
    path = (function.__module__, *getattr(function, "__qualname__", "<locals>").split("."))
    return _is_sent_entry(omitted, path, entry[:2], entry[2], (*entry[0], *entry[1].values()))


def _get_attribute(owner: Any, name: str) -> Any:
    return getattr(owner, name, None)


def _empty_caches(
    module: ModuleType,
    group: EmptyValues,
    has_descriptors: bool,
    stack: ExitStack,
    omitted: list[OmittedArray] | None,
) -> None:
    """stack restores the values."""
    originals = {path: reduce(_get_attribute, path, module) for path in group}
    values = dict(originals)
    for path, value in originals.items():
        entries: dict[Any, Any] = dict(value) if isinstance(value, dict) else {}
        for key, item in entries.items():
            items = key if type(key) is tuple else [key]
            if not _is_sent_entry(omitted, (module.__name__, *path), key, item, items):
                values[path] = copy(value) if values[path] is value else values[path]
                del values[path][key]
    is_filtered = len(group) > 1 and any(values[path] is not originals[path] for path in group)
    if is_filtered or any(_holds_handle(value, has_descriptors) for value in values.values()):
        values = {path: eval(text, dict(vars(module))) for path, text in group.items()}
    for path, value in values.items():
        if value is not originals[path]:
            owner = reduce(_get_attribute, path[:-1], module)
            stack.callback(setattr, owner, path[-1], originals[path])
            setattr(owner, path[-1], value)


@contextmanager
def hide_open_files(module_names: Iterable[str], omitted: list[OmittedArray] | None) -> Iterator[None]:
    """Each process then opens its own files. This covers the user's modules that module_names import.

    Unless omitted is None, the cached contents of files are hidden too, and their arrays are added to it.
    """
    names = sorted(set(filter(is_user_module, module_names)))
    with ExitStack() as stack:
        stack.callback(entry_filter.reset, entry_filter.set(partial(_is_sent_call, omitted)))
        for name in names:  # The loop appends to the list.
            module = sys.modules[name]
            names += [item for item in list_imported_user_modules(vars(module)) if item not in names]
            text = source.text if (source := read_source(get_filename(module))) else ""
            for group in _list_cache_groups(text):
                _empty_caches(module, group, "os.open(" in text, stack, omitted)
        yield
