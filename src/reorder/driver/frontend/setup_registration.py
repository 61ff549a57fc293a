"""Client.register_setup. See journal/decisions/setup-functions.md."""

import math
import secrets
import sys
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial
from typing import Any

from msgspec import msgpack
from msgspec.structs import replace

from reorder.driver.call_site import escape_surrogates, registered_setups
from reorder.driver.frontend.item_mapping import map_items
from reorder.driver.frontend.session import Session
from reorder.driver.frontend.setup_recording import call_setup, list_variables
from reorder.primitives.payload import clear_packed_functions
from reorder.user_code.client_settings import describe_unit_registry, select_variables, setup_unit_registries
from reorder.user_code.code_pickling import pickle_with_modules
from reorder.user_code.handles import measure_pickle
from reorder.user_code.iterator_changes import list_user_owners
from reorder.user_code.process_state import get_working_directory
from reorder.user_code.setup_changes import setup_records
from reorder.user_code.setups import Setup, expose_variables, index_members, setup_handles
from reorder.user_code.user_modules import is_user_module

MAX_SETUP_BYTES = 1 << 20
"""Every launch that can fail carries the setups."""

_Handles = list[tuple[tuple[str, ...], object]]
"""Values of user_code.setups.setup_handles."""


def register_setup(session: Session, function: Callable[[], object], resources: ExitStack) -> None:
    """resources is closed with the client."""
    session.check_open()
    with session.lock:
        session.raise_thread_error()
        session.sync()  # No earlier launch is dispatched again once it has committed.
        setup, handles = _run_in_client(function, resources)
        _run_in_executors(setup, resources, session)
        _add_handles(handles, resources)


def defer_setup(function: Callable[[], object], resources: ExitStack) -> Callable[[Session], None]:
    """Call function here. Return the rest of register_setup, which must precede the first launch."""
    setup, handles = _run_in_client(function, resources)
    _add_handles(handles, resources)
    return partial(_run_in_executors, setup, resources)


def _run_in_client(function: Callable[[], object], resources: ExitStack) -> tuple[bytes, _Handles]:
    """Return the encoded Setup, and the handles that function has created."""
    if not callable(function):
        raise TypeError(f"function must be callable, not {type(function).__name__}")
    # The executors must start from the globals that the function has before its call.
    label = f"{getattr(function, '__qualname__', type(function).__name__)} ({secrets.token_hex(8)})"
    variables = list_variables(owners := list_user_owners(function))
    data, manifest = pickle_with_modules(partial(expose_variables, function, label, variables))
    environment = select_variables(manifest), get_working_directory()
    setup = Setup(escape_surrogates(label), data, manifest.sources, *environment)
    if (byte_count := len(msgpack.encode(setup))) > MAX_SETUP_BYTES:
        raise ValueError(
            f"the setup function captures {byte_count:,} bytes, which exceeds "
            f"MAX_SETUP_BYTES={MAX_SETUP_BYTES}. Let it load its data from a file"
        )
    names = ["__main__", *filter(is_user_module, list(sys.modules))]
    old_members = index_members(modules := {name: sys.modules[name] for name in names})
    record = call_setup(function, label, owners)
    clear_packed_functions()
    replaced_paths = tuple((*path, name) for path, name, _ in record.replacements)
    data = msgpack.encode(replace(setup, replaced_paths=replaced_paths))
    setup_records[data] = record
    resources.callback(setup_records.pop, data)
    handles = _list_new_handles(old_members, index_members(modules))
    return data, [((label, *paths), value) for value, paths in handles]


def _run_in_executors(setup: bytes, resources: ExitStack, session: Session) -> None:
    previous = registered_setups.get(session, ())
    try:
        setups = registered_setups[session] = (*previous, setup)
        registries = map_items(
            session, "register_setup", describe_unit_registry, range(session.cluster_shape.executor_count)
        )
    except BaseException:
        registered_setups[session] = previous
        raise
    setup_unit_registries[setups] = registries[0]
    resources.callback(setup_unit_registries.pop, setups)


def _add_handles(handles: _Handles, resources: ExitStack) -> None:
    for location, value in handles:
        setup_handles[id(value)] = location, value
        resources.callback(setup_handles.pop, id(value))


def _list_new_handles(old_members: dict[str, Any], members: dict[str, Any]) -> list[tuple[Any, list[str]]]:
    """Return the innermost new objects without a pickle, and their paths. Their owners travel by value."""
    known_ids, paths = {*map(id, old_members.values()), *setup_handles}, dict[int, list[str]]()
    for path, value in members.items():
        if id(value) not in known_ids:
            paths.setdefault(id(value), []).append(path)
    handles, handle_ids = [], set(setup_handles)
    for value_paths in sorted(paths.values(), key=lambda item: -len(max(item, key=len))):
        if measure_pickle(value := members[value_paths[0]], handle_ids) == math.inf:
            handle_ids.add(id(value))
            handles.append((value, value_paths))
    return handles
