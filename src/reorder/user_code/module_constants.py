"""The constants of the user's modules that a node imports by name, and whose values may differ there."""

import ast
import pickle
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import lru_cache, reduce
from types import FunctionType, ModuleType
from typing import Any

from reorder.user_code.cache_entries import list_plain_data
from reorder.user_code.user_modules import get_filename, is_user_module, read_source

MAX_CONSTANT_BYTES = 1024

Constants = tuple[tuple[tuple[str, ...], bytes], ...]
"""The name of a module with the path of an attribute, and the pickle of its value."""


def _iterate_constant_paths(body: list[ast.stmt]) -> Iterator[tuple[str, ...]]:
    """The result of a call can belong to one process, and an empty container is a cache."""
    for statement in body:
        if isinstance(statement, ast.ClassDef):
            yield from ((statement.name, *path) for path in _iterate_constant_paths(statement.body))
        elif isinstance(statement, ast.Assign | ast.AnnAssign) and (value := statement.value):
            has_call = any(isinstance(node, ast.Call) for node in ast.walk(value))
            if not has_call and ast.unparse(value) not in ("[]", "{}"):
                targets = statement.targets if isinstance(statement, ast.Assign) else [statement.target]
                names = [item for target in targets for item in getattr(target, "elts", [target])]
                yield from ((name.id,) for name in names if isinstance(name, ast.Name))


@lru_cache(maxsize=256)
def _list_constant_paths(source_text: str) -> list[tuple[str, ...]]:
    """A global that a function of the module assigns is no constant."""
    try:
        tree = ast.parse(source_text)
    except (SyntaxError, ValueError):
        return []
    variables = {name for node in ast.walk(tree) if isinstance(node, ast.Global) for name in node.names}
    return sorted({path for path in _iterate_constant_paths(tree.body) if path[0] not in variables})


def capture_constants(module_names: Iterable[str]) -> Constants:
    """Return the small plain constants of the user's modules among module_names and their imports."""
    names, constants = sorted(set(filter(is_user_module, module_names))), []
    for name in names:  # The loop appends to the list.
        source = read_source(get_filename(module := sys.modules[name]))
        for path in _list_constant_paths(source.text) if source else ():
            with suppress(AttributeError):
                value = reduce(getattr, path, module)
                if list_plain_data(value) and len(data := pickle.dumps(value)) <= MAX_CONSTANT_BYTES:
                    constants.append(((name, *path), data))
        imported_names = {
            getattr(value, "__name__" if type(value) is ModuleType else "__module__", "")
            for value in list(vars(module).values())
            if type(value) in (ModuleType, FunctionType, type)
        }
        names += sorted(filter(is_user_module, imported_names.difference(names)))
    return tuple(constants)


@contextmanager
def override_constants(constants: Constants) -> Iterator[list[str]]:
    """Assign those of constants that have another value in this process, and yield their names."""
    with ExitStack() as stack:
        names = []
        for (module_name, *path), data in constants:
            with suppress(AttributeError, KeyError):
                owner: Any = reduce(getattr, path[:-1], sys.modules[module_name])
                if list_plain_data(value := getattr(owner, path[-1])) and pickle.dumps(value) != data:
                    setattr(owner, path[-1], pickle.loads(data))
                    stack.callback(setattr, owner, path[-1], value)
                    names.append(".".join([module_name, *path]))
        yield names
