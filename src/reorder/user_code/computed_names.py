"""Finds the globals that a function can use without naming them in its bytecode."""

import re
import sys
from collections.abc import Iterable
from types import ModuleType, NoneType
from typing import Any, NoReturn

from reorder.user_code.code_facts import CodeFacts, analyze_code
from reorder.user_code.user_modules import ModuleSource, compile_source, is_user_module

IMPORTING_NAMES = frozenset(["modules", "import_module", "__import__"])
_GLOBAL_REFLECTION_NAMES = IMPORTING_NAMES | {"globals", "eval", "exec", "__subclasses__"}
_RELATIVE_NAME = re.compile(r"^(%s|\{\w*\})?\.[\w.%{}]*$")
_IDENTIFIER = re.compile(r"\w+")
_QUERY_VARIABLE = re.compile(r"@(\w+)")
_COMPUTED_NAME_REASON = "by a computed name, so its value was not sent. Name it in the function, or pass it"


class UnsentGlobal:
    """Stands for a global of the script, so that globals() has the client's keys. Any use of it raises."""

    def __init__(self, name: str, reason: str = _COMPUTED_NAME_REASON) -> None:
        self._message = f"the function looked up the global {name!r} {reason} as an argument"

    def __getattribute__(self, *arguments: Any, **keywords: Any) -> NoReturn:
        raise RuntimeError(object.__getattribute__(self, "_message"))

    __bool__ = __call__ = __eq__ = __getitem__ = __hash__ = __len__ = __repr__ = __getattribute__


def can_list_globals(facts: CodeFacts) -> bool:
    names_own_module = "__name__" in facts.global_names or "__main__" in facts.strings
    has_own_module = "__main__" in facts.names or (
        names_own_module and not facts.names.isdisjoint(IMPORTING_NAMES)
    )
    return has_own_module or "globals" in facts.global_names


def looks_up_globals(facts: CodeFacts) -> bool:
    """A query of pandas or xarray names a global with "@"."""
    has_query = "query" in facts.names and any("@" in text for text in facts.strings)
    return has_query or can_list_globals(facts) or not facts.names.isdisjoint(_GLOBAL_REFLECTION_NAMES)


def select_script_globals(namespace: dict[str, Any], facts: CodeFacts, strings: Iterable[str]) -> list[str]:
    """Return the globals that strings mention, and all numbers if the code of facts can list them."""
    has_builtin = can_list_globals(facts) or not {"eval", "exec"}.isdisjoint(facts.global_names)
    modules = [item for item in map(namespace.get, facts.global_names) if type(item) is ModuleType]
    has_pandas_eval = "eval" in facts.names and "pandas" in facts.names.union(
        item.__name__ for item in modules
    )
    pattern = _IDENTIFIER if has_builtin or has_pandas_eval else _QUERY_VARIABLE
    words = {word for text in (*facts.strings, *strings) for word in pattern.findall(text)}
    number_types = (NoneType, bool, int, float) if can_list_globals(facts) else ()
    return [
        name
        for name, value in list(namespace.items())
        if (name in words or type(value) in number_types) and not name.startswith("__")
    ]


def list_imported_user_modules(namespace: dict[str, Any]) -> list[str]:
    """Return the user's modules among that of namespace, its globals, and those that define its classes."""
    names = [namespace.get("__name__")] + [
        value.__name__ if type(value) is ModuleType else value.__module__
        for value in list(namespace.values())
        if type(value) is ModuleType or issubclass(type(value), type)
    ]
    return [str(name) for name in dict.fromkeys(names) if is_user_module(name)]


def list_prefixed_user_modules(facts: CodeFacts) -> list[str]:
    """Return the user's modules that the code of facts may import by a name such as f"scenario_{index}"."""
    prefixes = tuple(text for item in facts.strings if len(text := re.split("[{%]", item)[0]) > 1)
    if facts.names.isdisjoint(IMPORTING_NAMES):
        return []
    return [name for name in list(sys.modules) if name.startswith(prefixes) and is_user_module(name)]


def list_computed_imports(sources: dict[str, ModuleSource]) -> list[str]:
    """Return the sources that can import by a computed name, and the user's modules that they may find."""
    names = []
    for name, source in sources.items():
        facts = analyze_code(compile_source(source), source.filename)
        if not facts.names.isdisjoint(["import_module", "__import__"]):
            namespace, prefix = vars(sys.modules[name]), f"{sys.modules[name].__package__}."
            names += [name, *list_imported_user_modules(namespace), *list_prefixed_user_modules(facts)]
            # The nodes execute each module, so the rest of the package travels only for a relative name.
            names_package = not {"__name__", "__package__", "__spec__"}.isdisjoint(facts.global_names)
            if names_package and any(map(_RELATIVE_NAME.search, facts.strings)):
                names += filter(is_user_module, [key for key in list(sys.modules) if key.startswith(prefix)])
    return names


def list_class_names(module: ModuleType) -> list[str]:
    return [
        name
        for name, value in list(vars(module).items())
        if issubclass(type(value), type) and value.__module__ == module.__name__
    ]
