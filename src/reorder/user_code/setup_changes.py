"""In the client: finds what has changed since the setups of a launch, which sends only that.

See journal/decisions/setup-functions.md.
"""

import sys
from contextlib import suppress
from types import CellType
from typing import Any, NamedTuple

from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.computed_names import UnsentGlobal
from reorder.user_code.handles import measure_pickle
from reorder.user_code.module_state import MAX_MODULE_STATE_BYTES
from reorder.user_code.object_graph import read_variable
from reorder.user_code.package_changes import Path
from reorder.user_code.package_state import resolve_path
from reorder.user_code.platform_patches import Patch
from reorder.user_code.reductions import PickledCall
from reorder.user_code.setups import Setups, setup_handles
from reorder.user_code.user_modules import get_package_name
from reorder.user_code.value_identity import compute_value_digest

MAX_COMPARED_BYTES = 1 << 20
"""A larger value of a setup's variable is compared by identity."""
_HOLDERS_PATH = ("reorder.user_code.setups", "variable_holders")


def compute_small_digest(value: object) -> str | None:
    is_small = measure_pickle(value, setup_handles, MAX_COMPARED_BYTES) <= MAX_COMPARED_BYTES
    return compute_value_digest(value) if is_small else None


def _is_sendable(value: object) -> bool:
    """A task has the sources only of its own function's modules."""
    with suppress(Exception):
        if measure_pickle(value, setup_handles, MAX_MODULE_STATE_BYTES) <= MAX_MODULE_STATE_BYTES:
            data, manifest = pickle_with_modules(value)
            return len(data) <= MAX_MODULE_STATE_BYTES and not manifest.sources
    return False


def _replaces_own_base(value: object) -> bool:
    """A pickle refers to the base by name, which in an executor is the subclass of that executor's setup."""
    return isinstance(value, type) and any(
        getattr(sys.modules.get(base.__module__), base.__qualname__, None) is value
        for base in value.__mro__[1:]
    )


class SetupRecord(NamedTuple):
    label: str
    replacements: list[Patch]
    """The user's code that the setup has put in installed packages, as it does in each executor."""
    variables: list[tuple[Any, str, Any, str | None]]
    """The holder, name, value and digest of each variable of its code, after the setup."""
    classes: list[type]
    """An executor has one object for each, which keeps the state of the last task that has received it."""

    def list_variable_changes(self) -> list[tuple[Path, Any, Any]]:
        """Return (owner_path, key, value) for each variable of which an executor has an outdated copy."""
        classes = list(filter(_is_sendable, self.classes))
        changes: list[tuple[Path, Any, Any]] = [(_HOLDERS_PATH, (self.label,), classes)] if classes else []
        for index, (holder, name, old_value, digest) in enumerate(self.variables):
            value = read_variable(holder, name)
            if value is old_value and (digest is None or digest == compute_small_digest(value)):
                continue
            if not _is_sendable(value):
                reason = "in code of a setup, but its new value has no pickle of at most 32 MiB. Pass it"
                value = PickledCall(UnsentGlobal, name, reason)
            key = "cell_contents" if type(holder) is CellType else (name,)
            changes.append(((*_HOLDERS_PATH, ((self.label, index),)), key, value))
        return changes


setup_records: dict[bytes, SetupRecord] = {}
"""By encoded Setup."""


def merge_replacements(setups: Setups) -> list[Patch]:
    records = filter(None, map(setup_records.get, setups))
    return list({patch[:2]: patch for record in records for patch in record.replacements}.values())


def list_later_changes(patches: list[Patch], setups: Setups) -> list[tuple[Any, Any, Any]]:
    """Return patches and all later changes to the state of setups. An executor's copy replaces a handle."""
    changes: list[tuple[Any, Any, Any]] = list(patches)
    for path, name, value in merge_replacements(setups):
        owner, current = resolve_path(path), resolve_path((*path, name))
        others = [item for item in changes if item[1] != name or resolve_path(item[0]) is not owner]
        is_reached = len(others) < len(changes) and not _replaces_own_base(value)
        is_sent = current is not value or (is_reached and _is_sendable(value))
        changes = [*others, (path, name, current)] if is_sent else others
    records = filter(None, map(setup_records.get, setups))
    return changes + [change for record in records for change in record.list_variable_changes()]


def has_numpy_replacement() -> bool:
    """Return whether a setup has replaced what a stateless function may call, even if it is restored."""
    patches = merge_replacements(tuple(setup_records)) if setup_records else ()
    return any(get_package_name(patch.owner_path[0]) in ("math", "numpy") for patch in patches)
