"""Imports packages in a new interpreter on the client's host, and describes the state that they start with.

Whatever differs from that in the client is the work of its program. See journal/decisions/package-state.md.
"""

import os
import pickle
import posix
import signal
import subprocess
import sys
import tempfile
from collections import deque
from collections.abc import Collection
from contextlib import suppress
from importlib import import_module
from typing import Any, NamedTuple

from reorder.user_code.object_graph import Members, is_buffer, is_generator, read_members, read_module_members
from reorder.user_code.package_scope import (
    find_dependencies,
    get_module_spec,
    is_inspected_module,
    list_imported_modules,
)
from reorder.user_code.process_state import enter_directory, get_working_directory
from reorder.user_code.setups import Setups, run_setup
from reorder.user_code.user_modules import get_package_name
from reorder.user_code.value_identity import identify_keys, identify_value

MAX_KEPT_STATES = 8
IMPORT_TIMEOUT_SECONDS = 600
_PROGRAM = (
    "import pickle, sys; sys.path[:], *arguments = pickle.load(sys.stdin.buffer); "
    f"from {__name__} import write_fresh_state; write_fresh_state(*arguments)"
)

Description = str | int
"""The result of identify_value, or an index of FreshState.objects."""


class FreshObject(NamedTuple):
    text: str
    """The result of identify_value."""
    members: dict[Any, Description] | None
    """By the results of identify_keys."""


class FreshState(NamedTuple):
    modules: dict[str, dict[Any, Description]]
    objects: list[FreshObject]
    import_variables: tuple[bytes, ...]
    """The environment variables that the imports have read."""

    def read_variables(self) -> list[bytes | None]:
        return list(map(posix.environ.get, self.import_variables))


class _KeptState(NamedTuple):
    state: FreshState
    first_names: list[str]
    setups: Setups
    specs: dict[str, object]
    """Of the client's modules. A reload replaces one."""
    variables: list[bytes | None]


_kept_states = deque[_KeptState](maxlen=MAX_KEPT_STATES)


def find_fresh_state(first_names: list[str], module_names: Collection[str], setups: Setups) -> FreshState:
    """Return a state after setups that covers module_names. Each executor imports at least first_names."""
    for kept in _kept_states:
        if (
            (kept.first_names, kept.setups) == (first_names, setups)
            and kept.variables == kept.state.read_variables()
            and all(name in kept.specs and kept.specs[name] is get_module_spec(name) for name in module_names)
        ):
            return kept.state
    packages = set(filter(is_inspected_module, map(get_package_name, module_names)))
    imported_names = [name for name in list(sys.modules) if name in module_names]
    other_names = list_imported_modules(filter(is_inspected_module, find_dependencies(packages, False)))
    state = _import_in_new_process(first_names, imported_names, other_names, setups)
    specs = {name: get_module_spec(name) for name in [*imported_names, *state.modules]}
    _kept_states.appendleft(_KeptState(state, first_names, setups, specs, state.read_variables()))
    return state


def _import_in_new_process(*arguments: object) -> FreshState:
    options = ["-B"] * sys.dont_write_bytecode + ["-O"] * sys.flags.optimize
    # A process that an import starts would keep a pipe open, and a plot's window would block the import.
    with tempfile.TemporaryFile() as output, tempfile.TemporaryFile() as errors:
        with subprocess.Popen(
            [sys.executable, *options, "-c", _PROGRAM],
            stdin=subprocess.PIPE,
            stdout=output,
            stderr=errors,
            env=os.environ | {"MPLBACKEND": "agg"},
            start_new_session=True,
        ) as process:
            try:
                process.communicate(pickle.dumps((sys.path, *arguments)), IMPORT_TIMEOUT_SECONDS)
                failure = process.returncode and f"exited with status {process.returncode}"
            except subprocess.TimeoutExpired:
                failure = f"did not finish within {IMPORT_TIMEOUT_SECONDS} s"
            finally:
                with suppress(ProcessLookupError):
                    os.killpg(process.pid, signal.SIGKILL)
        (errors if failure else output).seek(0)
        if failure:
            raise RuntimeError(
                f"a new interpreter {failure} when it imported {arguments[0]}, so the program's changes to "
                "those packages are unknown: " + errors.read()[-2000:].decode(errors="replace")
            )
        state: FreshState = pickle.load(output)
    return state


class _Describer:
    def __init__(self) -> None:
        self.objects: list[FreshObject] = []
        self._indices: dict[int, tuple[int, object]] = {}
        self._pending: list[tuple[Members, dict[Any, Description]]] = []

    def describe_module(self, module_name: str) -> dict[Any, Description]:
        result: dict[Any, Description] = {}
        self._pending.append((read_module_members(sys.modules[module_name]), result))
        while self._pending:
            members, descriptions = self._pending.pop()
            descriptions.update(
                zip(identify_keys(members), map(self._describe_value, members.values()), strict=True)
            )
        return result

    def _describe_value(self, value: object) -> Description:
        if id(value) in self._indices:
            return self._indices[id(value)][0]
        if (members := read_members(value)) is None and not (is_buffer(value) or is_generator(value)):
            return identify_value(value)
        self._indices[id(value)] = (len(self.objects), value)
        self.objects.append(
            item := FreshObject(identify_value(value, members is not None), None if members is None else {})
        )
        if members and item.members is not None:
            self._pending.append((members, item.members))
        return len(self.objects) - 1


def write_fresh_state(
    first_names: list[str], imported_names: list[str], other_names: list[str], setups: Setups
) -> None:
    """In the new interpreter: write a FreshState to the standard output, and exit.

    It describes imported_names, and those of other_names that get imported with them.
    """
    output = os.fdopen(os.dup(1), "wb")
    os.dup2(2, 1)
    present_variables, directory = dict(os.environ), get_working_directory()
    for setup in setups:
        run_setup(setup)
    os.environ.update(present_variables)
    enter_directory(directory)
    modules, describer, variables = dict[str, Any](), _Describer(), set[bytes]()

    class RecordingEnvironment(type(os.environ)):  # type: ignore[misc]
        def __getitem__(self, name: str) -> Any:
            if sys._getframe(1).f_code.co_name not in ("__iter__", "copy"):  # These read all.
                variables.add(os.fsencode(name))
            return super().__getitem__(name)

    os.environ.__class__ = RecordingEnvironment
    pending = {*imported_names, *other_names}
    for names in [first_names, *zip(imported_names)]:
        if names is first_names or names[0] in pending:
            for name in names:
                with suppress(Exception):  # A task that imports it gets the error.
                    import_module(name)
            # A module is described before a later import, which an executor might not repeat, can change it.
            for name in [item for item in list(sys.modules) if item in pending]:
                pending.remove(name)
                modules[name] = describer.describe_module(name)
    output.write(pickle.dumps(FreshState(modules, describer.objects, tuple(sorted(variables)))))
    output.flush()
    os._exit(0)  # An imported package may have started threads.
