"""Runs the functions of Client.register_setup outside the client.

See journal/decisions/setup-functions.md.
"""

import pickle
import sys
from collections.abc import Callable, Mapping
from functools import partial, reduce
from types import FunctionType
from typing import Any, NamedTuple

import wrapt
from msgspec import Struct, msgpack

from reorder.user_code.handles import walk_members
from reorder.user_code.import_seeds import preserve_global_generators
from reorder.user_code.library_settings import restore_sent_options
from reorder.user_code.named_callables import original_functions
from reorder.user_code.process_state import assign_variables, enter_directory
from reorder.user_code.task_scope import isolate_modules
from reorder.user_code.user_modules import ModuleSource, is_user_code

Setups = tuple[bytes, ...]
"""The encoded Setups of a client, in the order of their registration."""


class Setup(Struct, frozen=True, array_like=True):
    label: str
    """Names the function and is unique, so that no two registrations share an executor or a result."""
    function: bytes
    sources: dict[str, ModuleSource]
    variables: dict[bytes, bytes | None]
    working_directory: bytes
    replaced_paths: tuple[tuple[str, ...], ...] = ()
    """The module and attribute names at which it has put the user's code in the client."""


setup_handles: dict[int, tuple[tuple[str, ...], object]] = {}
"""In the client, by id: each unpicklable object that a setup has stored, after its get_handle arguments."""
_members: dict[str, dict[str, Any]] = {}
"""By label, the result of index_members after each setup in this process."""
variable_holders: dict[tuple[str, int], Any] = {}
"""By label and index, where the code of a setup in this process finds each of its variables."""


class Variable(NamedTuple):
    owner: Any
    """A function or a module."""
    name: str
    global_name: str = ""
    """Of a function. A module that travels as source has its own copy under that name."""

    def find_holder(self) -> Any:
        """Return the cell or the namespace that has the value."""
        if type(self.owner) is not FunctionType:
            return vars(self.owner)
        function = self.owner.__globals__.get(self.global_name, self.owner)
        cells = dict(zip(function.__code__.co_freevars, function.__closure__ or (), strict=True))
        return cells.get(self.name, function.__globals__)


def expose_variables(function: Callable[[], object], label: str, variables: list[Variable]) -> None:
    """Call function, and let launches assign variables, which the code that it registers keeps using."""
    variable_holders.update({(label, index): item.find_holder() for index, item in enumerate(variables)})
    function()


def _save_original(names: list[str], module: object) -> None:
    value: Any = reduce(lambda owner, name: getattr(owner, name, None), names, module)
    value = getattr(value, "__func__", getattr(value, "fget", value))
    if hasattr(value, "__qualname__") and not is_user_code(value):
        original_functions.setdefault(f"{getattr(value, '__module__', '')}:{value.__qualname__}", value)


def index_members(modules: Mapping[str, object]) -> dict[str, Any]:
    """Return the globals and the objects in them, by a path that is equal in all processes."""
    return {
        ".".join([module_name, name, *map(repr, keys)]): item
        for module_name, module in modules.items()
        for name, value in list(getattr(module, "__dict__", {}).items())
        if not name.startswith("__")
        for keys, item in walk_members(value)
    }


def run_setup(data: bytes) -> None:
    setup = msgpack.decode(data, type=Setup)
    assign_variables(setup.variables)
    enter_directory(setup.working_directory)
    for module_name, *names in setup.replaced_paths:  # The setup may be the first to import the module.
        wrapt.register_post_import_hook(partial(_save_original, names), module_name)
    with isolate_modules(setup.sources) as scope, preserve_global_generators(), restore_sent_options():
        pickle.loads(setup.function)()
        modules = {name: sys.modules[name] for name in scope.replaced_modules if name in sys.modules}
        modules["__main__"] = scope.main_module
        _members[setup.label] = index_members(modules)


def get_handle(label: str, *paths: str) -> Any:
    """Return this process's own value of an object that a setup has stored under one of paths."""
    values = [value for location, value in setup_handles.values() if location == (label, *paths)]
    values += [_members[label][path] for path in paths if path in _members.get(label, ())]
    if not values:
        raise RuntimeError(
            f"{paths[0]} cannot be pickled, and the setup function {label} has assigned it in the client but "
            "not in this executor. Register that function with this client, and let it assign the object in "
            "every process"
        )
    return values[0]
