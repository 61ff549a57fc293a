"""Runs the functions of Client.register_setup outside the client.

See journal/decisions/setup-functions.md.
"""

import pickle
import sys
from typing import Any

from msgspec import Struct, msgpack

from reorder.user_code.import_seeds import preserve_global_generators
from reorder.user_code.library_settings import restore_sent_options
from reorder.user_code.process_state import assign_variables, enter_directory
from reorder.user_code.task_scope import isolate_modules
from reorder.user_code.user_modules import ModuleSource

Setups = tuple[bytes, ...]
"""The encoded Setups of a client, in the order of their registration."""


class Setup(Struct, frozen=True, array_like=True):
    label: str
    """Names the function and is unique, so that no two registrations share an executor or a result."""
    function: bytes
    sources: dict[str, ModuleSource]
    variables: dict[bytes, bytes | None]
    working_directory: bytes


setup_handles: dict[int, tuple[tuple[str, str, str], object]] = {}
"""In the client, by id: each unpicklable global that a setup has assigned, after its get_handle arguments."""
_namespaces: dict[str, dict[str, dict[str, Any]]] = {}
"""By label and module name, the globals that each setup has left in this process."""


def run_setup(data: bytes) -> None:
    setup = msgpack.decode(data, type=Setup)
    assign_variables(setup.variables)
    enter_directory(setup.working_directory)
    with isolate_modules(setup.sources) as scope, preserve_global_generators(), restore_sent_options():
        pickle.loads(setup.function)()
        modules = {name: sys.modules[name] for name in scope.replaced_modules if name in sys.modules}
        modules["__main__"] = scope.main_module
        _namespaces[setup.label] = {name: vars(module) for name, module in modules.items()}


def get_handle(label: str, module_name: str, name: str) -> Any:
    """Return this process's own value of a global that a setup has assigned."""
    for location, value in setup_handles.values():
        if location == (label, module_name, name):
            return value
    try:
        return _namespaces[label][module_name][name]
    except KeyError:
        raise RuntimeError(
            f"{module_name}.{name} cannot be pickled, and the setup function {label} has assigned it in the "
            "client but not in this executor. Register that function with this client, and let it assign "
            "the global in every process"
        ) from None
