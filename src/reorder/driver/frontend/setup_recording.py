"""Calls a setup in the client, and records the state that it leaves."""

import sys
from collections.abc import Callable
from types import FunctionType, ModuleType
from typing import Any

from reorder.user_code.code_facts import analyze_code
from reorder.user_code.named_callables import replaced_members
from reorder.user_code.object_graph import Marker, get_attribute_dictionary, read_variable
from reorder.user_code.package_scope import read_namespace
from reorder.user_code.package_state import resolve_path
from reorder.user_code.platform_patches import PROCESS_PACKAGES, Patch, is_replacement
from reorder.user_code.setup_changes import (
    SetupRecord,
    compute_small_digest,
    merge_replacements,
    setup_records,
)
from reorder.user_code.setups import Variable
from reorder.user_code.user_modules import get_package_name, is_installed_module


def list_variables(owners: list[Any]) -> list[Variable]:
    """Return the variables of the functions and modules among owners that those functions name."""
    functions = [item for item in owners if type(item) is FunctionType]
    facts = {item: analyze_code(item.__code__, item.__code__.co_filename) for item in functions}
    all_names = sorted(set[str]().union(*(item.names for item in facts.values())))
    variables = [Variable(owner, name) for owner in owners if type(owner) is ModuleType for name in all_names]
    for function in functions:
        global_name = next((key for key, item in function.__globals__.items() if item is function), "")
        names = facts[function].global_names + function.__code__.co_freevars
        variables += [Variable(function, name, global_name) for name in names]
    return list({(id(item.find_holder()), item.name): item for item in variables}.values())


def _copy_namespaces() -> dict[tuple[str, ...], dict[str, Any]]:
    """Return the attributes of the installed modules and of the classes that they define, by owner_path."""
    namespaces: dict[tuple[str, ...], dict[str, Any]] = {}
    for module_name, module in list(sys.modules.items()):
        if get_package_name(module_name) in PROCESS_PACKAGES or not issubclass(type(module), ModuleType):
            continue
        if is_installed_module(module_name):
            namespaces[module_name,] = dict(read_namespace(module))
            for name, value in namespaces[module_name,].items():
                if issubclass(type(value), type) and value.__module__ == module_name:
                    namespaces[module_name, name] = dict(get_attribute_dictionary(value))
    return namespaces


def call_setup(function: Callable[[], object], label: str, owners: list[Any]) -> SetupRecord:
    holders = [(variable.find_holder(), variable.name) for variable in list_variables(owners)]
    old_namespaces = _copy_namespaces()
    function()
    known_ids = {id(patch.value) for patch in merge_replacements(tuple(setup_records))}
    replacements = []
    for path, namespace in _copy_namespaces().items():
        for name, value in namespace.items():
            old_value = old_namespaces.get(path, {}).get(name)
            if value is old_value or type(value) is ModuleType or not is_replacement(value):
                continue
            replaced_members.add((id(resolve_path(path)), name))
            # An executor lacks what the program has assigned, so a wrapper around that must be sent.
            is_repeatable = id(old_value) in known_ids or not is_replacement(old_value)
            replacements.append(Patch(path, name, value if is_repeatable else Marker.ABSENT))
    states = [(*item, value := read_variable(*item), compute_small_digest(value)) for item in holders]
    return SetupRecord(label, replacements, states, [item for item in owners if isinstance(item, type)])
