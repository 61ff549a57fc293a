"""In the client: records the state that a setup leaves, so that a launch sends only the later differences.

See journal/decisions/setup-functions.md.
"""

import sys
from collections.abc import Callable
from types import CellType, FunctionType, ModuleType
from typing import Any, NamedTuple

from reorder.user_code.code_facts import analyze_code
from reorder.user_code.computed_names import UnsentGlobal
from reorder.user_code.handles import measure_pickle
from reorder.user_code.module_state import MAX_MODULE_STATE_BYTES
from reorder.user_code.named_callables import replaced_members
from reorder.user_code.object_graph import Marker, get_attribute_dictionary
from reorder.user_code.package_changes import Path
from reorder.user_code.package_scope import read_namespace
from reorder.user_code.package_state import resolve_path
from reorder.user_code.platform_patches import PROCESS_PACKAGES, Patch, is_replacement
from reorder.user_code.reductions import PickledCall
from reorder.user_code.setups import Setups, Variable, setup_handles
from reorder.user_code.user_modules import get_package_name, is_installed_module
from reorder.user_code.value_identity import compute_value_digest

MAX_COMPARED_BYTES = 1 << 20
"""A larger value of a setup's variable is compared by identity."""
_HOLDERS_PATH = ("reorder.user_code.setups", "variable_holders")


def _compute_digest(value: object) -> str | None:
    is_small = measure_pickle(value, setup_handles, MAX_COMPARED_BYTES) <= MAX_COMPARED_BYTES
    return compute_value_digest(value) if is_small else None


def _read_variable(holder: Any, name: str) -> Any:
    if type(holder) is not CellType:
        return holder.get(name, Marker.ABSENT)
    return Marker.ABSENT if holder == CellType() else holder.cell_contents


def list_variables(owners: list[Any]) -> list[Variable]:
    """Return the variables of owners, which are functions and modules, that the functions name."""
    functions = [item for item in owners if type(item) is FunctionType]
    facts = {item: analyze_code(item.__code__, item.__code__.co_filename) for item in functions}
    all_names = sorted(set[str]().union(*(item.names for item in facts.values())))
    variables = [Variable(owner, name) for owner in owners if owner not in facts for name in all_names]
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


class SetupRecord(NamedTuple):
    label: str
    replacements: list[Patch]
    """The user's code that the setup has put in installed packages, as it does in each executor."""
    variables: list[tuple[Any, str, Any, str | None]]
    """The holder, name, value and digest of each result of list_variables, after the setup."""

    def list_variable_changes(self) -> list[tuple[Path, Any, Any]]:
        """Return (owner_path, key, value) for each variable of which an executor has an outdated copy."""
        changes: list[tuple[Path, Any, Any]] = []
        for index, (holder, name, old_value, digest) in enumerate(self.variables):
            value = _read_variable(holder, name)
            if value is old_value and (digest is None or digest == _compute_digest(value)):
                continue
            if measure_pickle(value, setup_handles, MAX_MODULE_STATE_BYTES) > MAX_MODULE_STATE_BYTES:
                reason = "in code of a setup, but its new value has no pickle of at most 32 MiB. Pass it"
                value = PickledCall(UnsentGlobal, name, reason)
            key = "cell_contents" if type(holder) is CellType else (name,)
            changes.append(((*_HOLDERS_PATH, ((self.label, index),)), key, value))
        return changes


setup_records: dict[bytes, SetupRecord] = {}
"""By encoded Setup."""


def call_setup(function: Callable[[], object], label: str, variables: list[Variable]) -> SetupRecord:
    holders = [(variable.find_holder(), variable.name) for variable in variables]
    old_namespaces = _copy_namespaces()
    function()
    known_ids = {id(patch.value) for patch in _merge_replacements(tuple(setup_records))}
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
    states = [(*item, value := _read_variable(*item), _compute_digest(value)) for item in holders]
    return SetupRecord(label, replacements, states)


def _merge_replacements(setups: Setups) -> list[Patch]:
    records = filter(None, map(setup_records.get, setups))
    return list({patch[:2]: patch for record in records for patch in record.replacements}.values())


def list_later_changes(patches: list[Patch], setups: Setups) -> list[tuple[Any, Any, Any]]:
    """Return patches without what setups have assigned, and with all later changes to their state."""
    changes: list[tuple[Any, Any, Any]] = list(patches)
    for path, name, value in _merge_replacements(setups):
        owner = resolve_path(path)
        changes = [item for item in changes if item[1] != name or resolve_path(item[0]) is not owner]
        if (current := resolve_path((*path, name))) is not value:
            changes.append((path, name, current))
    records = filter(None, map(setup_records.get, setups))
    return changes + [change for record in records for change in record.list_variable_changes()]


def has_numpy_replacement() -> bool:
    """Return whether a setup has replaced what a stateless function may call, even if it is restored."""
    patches = _merge_replacements(tuple(setup_records)) if setup_records else ()
    return any(get_package_name(patch.owner_path[0]) in ("math", "numpy") for patch in patches)
