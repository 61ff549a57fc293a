"""Loads a pickle as a graph of the calls that it would make, and pickles such a graph again.

Nothing is imported or called, so a process can inspect and edit the pickles of libraries that it lacks.
"""

import io
import pickle
from collections.abc import Iterable, Iterator
from functools import cache
from typing import Any


class Call:
    """An object that a pickle creates by calling function. Without a function, it is a persistent id."""

    def __init__(self, function: Any, args: tuple[Any, ...], opcode: bytes = pickle.REDUCE) -> None:
        self.function = function
        self.args = args
        self.opcode = opcode
        self.state: Any = None
        self.state_setter: Global | None = None
        """The function that applies state, in place of the opcode BUILD."""
        self.elements: list[Any] = []
        self.items: dict[Any, Any] = {}

    def __call__(self, *args: Any) -> "Call":
        return Call(self, args)

    def __setstate__(self, state: Any) -> None:
        self.state = state

    def __setitem__(self, key: Any, value: Any) -> None:
        self.items[key] = value

    def extend(self, elements: Iterable[Any]) -> None:
        self.elements += elements

    @property
    def name(self) -> str:
        return self.function.name if isinstance(self.function, Global) else ""


class Global(type):
    """A class or function that a pickle names. It is a type, because the opcode NEWOBJ requires one."""

    name: str
    """As "module:qualified_name"."""

    def __call__(cls, *args: Any) -> Call:
        if cls.name.endswith((":_function_setstate", ":_class_setstate")):
            # cloudpickle discards the result of this call, so only its first argument can refer to it.
            args[0].state_setter, args[0].state = cls, args[1]
        return Call(cls, args)


@cache
def make_global(name: str) -> Global:
    return Global("Global", (), {"name": name, "__new__": lambda cls, *args: Call(cls, args, pickle.NEWOBJ)})


class _GraphUnpickler(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> Global:
        return make_global(f"{module}:{name}")

    def persistent_load(self, identifier: Any) -> Call:
        return Call(None, (identifier,), pickle.BINPERSID)


def load_graph(data: bytes) -> Any:
    """Raise UnpicklingError if data is no pickle, or creates an instance of a class that it defines."""
    try:
        return _GraphUnpickler(io.BytesIO(data)).load()
    except Exception as error:
        raise pickle.UnpicklingError(str(error)) from error


def iterate_graph(root: Any) -> Iterator[Any]:
    """Yield each object once. The caller may edit it, and then gets its new children."""
    stack, visited = [root], {}
    while stack:
        if id(node := stack.pop()) in visited:
            continue
        visited[id(node)] = node
        yield node
        if isinstance(node, Call):
            stack += node.function, node.args, node.state, node.state_setter, node.elements, node.items
        elif isinstance(node, dict):
            stack += *node, *node.values()
        elif isinstance(node, list | tuple | set | frozenset):
            stack += node


class _GraphPickler(pickle._Pickler):
    """The C implementation would import each Global to verify it."""

    def save(self, value: Any, save_persistent_id: bool = True) -> None:
        base: Any = super()
        pickler: Any = self
        if not isinstance(value, Call | Global) or id(value) in pickler.memo:
            base.save(value, save_persistent_id)
            return
        if isinstance(value, Global):
            operands, opcode = tuple(value.name.split(":")), pickle.STACK_GLOBAL
        else:
            operands = value.args if value.function is None else (value.function, value.args)
            opcode = value.opcode
        for operand in operands:
            self.save(operand)
        pickler.write(opcode)
        if id(value) in pickler.memo:
            # A cycle through the arguments has already created the object.
            pickler.write(pickle.POP + pickler.get(pickler.memo[id(value)][0]))
            return
        pickler.memoize(value)
        if isinstance(value, Call):
            self._save_contents(value)

    def _save_contents(self, call: Call) -> None:
        groups = [((element,), pickle.APPEND) for element in call.elements]
        items = [(item, pickle.SETITEM) for item in call.items.items()]
        state: list[tuple[tuple[Any, ...], bytes]]
        state = [] if call.state is None else [((call.state,), pickle.BUILD)]
        if call.state_setter is not None:
            state = [((call.state_setter, call, call.state), pickle.TUPLE2 + pickle.REDUCE + pickle.POP)]
        for operands, opcode in (*groups, *items, *state):
            for operand in operands:
                self.save(operand)
            self.write(opcode)  # type: ignore[attr-defined]


def dump_graph(root: Any) -> bytes:
    _GraphPickler(buffer := io.BytesIO(), protocol=5).dump(root)
    return buffer.getvalue()
