"""Replays in tasks what the iterator of reorder.map's items assigns between them.

The kernel is pickled after the iteration. It carries the earlier values of each variable that has changed.
A variable is a global, a cell or the defaults of the user's functions, or an attribute of one of its objects.
"""

import io
import pickle
import sys
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass, field
from enum import Enum
from types import FunctionType, ModuleType, SimpleNamespace
from typing import Any

import cloudpickle
import numpy as np
from xxhash import xxh3_128

from reorder.user_code.captures import check_capturable
from reorder.user_code.code_facts import analyze_code
from reorder.user_code.code_pickling import LOCK_CONSTRUCTORS
from reorder.user_code.computed_names import UnsentValue, looks_up_globals, select_script_globals
from reorder.user_code.library_caches import reduce_without_caches
from reorder.user_code.module_state import _RESERVED_ATTRIBUTE, locate_module_objects
from reorder.user_code.named_callables import is_numba_object
from reorder.user_code.object_graph import CACHED_FUNCTION_TYPE, SCALAR_TYPES, Marker, is_code, write_member
from reorder.user_code.random_streams import GENERATOR_TYPES
from reorder.user_code.reductions import PickledCall, reduce_standard_object
from reorder.user_code.substitutes import Substitutes
from reorder.user_code.task_scope import get_task_scope
from reorder.user_code.user_modules import (
    find_imported_names,
    get_imported_module,
    is_user_code,
    is_user_module,
)

MAX_COMPARED_BYTES = 8 << 20
"""Of the values that are compared for every item."""
MAX_CHECKED_BYTES = 1 << 30
"""Once so many bytes of the other values have been compared, they are compared only at powers of two."""
BYTES_PER_OBJECT = 1 << 10
"""The size of an array that takes as long to compare as any other object."""
MAX_HISTORY_BYTES = 64 << 20
"""Of the earlier values of one variable."""
HISTORY_BYTES_PER_OBJECT = 16
_FUNCTION_ATTRIBUTES = ("__defaults__", "__kwdefaults__", "__dict__")
_WITHHELD = object()
_ADVICE = "Put the value in the item, or pass list(items) if all calls may see its last value"
_REFERENCED_TYPES = (CACHED_FUNCTION_TYPE, Enum, np.ufunc, np.random.Generator, np.random.SeedSequence)

_FIRST_REFERENCE = pickle.BININT1 + b"\0" + pickle.BINPERSID + pickle.STOP

VariableKey = str | int | tuple[str]
"""A name, the index of a cell, or a tuple of the name of a function's attribute."""


_withheld_uses: list[str] = []
"""The error message of each use of a placeholder by the running call, which may have caught the error."""


def record_withheld_use(message: str) -> pickle.PicklingError:
    _withheld_uses.append(message)
    return pickle.PicklingError(message)


def _read_variable(owner: Any, key: VariableKey) -> Any:
    if isinstance(key, tuple):
        return getattr(owner, key[0])
    if isinstance(key, str):
        return (owner.__globals__ if type(owner) is FunctionType else vars(owner)).get(key, Marker.ABSENT)
    with suppress(ValueError):  # The cell is empty.
        return owner.__closure__[key].cell_contents
    return Marker.ABSENT


def _write_variable(owner: Any, key: VariableKey, value: Any) -> None:
    if isinstance(key, tuple):
        setattr(owner, key[0], value)
    elif isinstance(key, int):
        owner.__closure__[key].cell_contents = value
        if value is Marker.ABSENT:
            del owner.__closure__[key].cell_contents
    elif type(owner) is FunctionType:
        write_member(owner.__globals__, (key,), value)
    else:
        write_member(owner, key, value)


def _is_plain_instance(value: object) -> bool:
    """Return whether value has a class of the user, and its pickle consists of its __dict__."""
    bases = [base for base in type(value).__mro__ if base.__module__ not in ("abc", "typing")][:-1]
    names = ("__slots__", "__getstate__", "__setstate__", "__reduce__", "__reduce_ex__")
    return bool(bases) and all(is_user_code(base) and vars(base).keys().isdisjoint(names) for base in bases)


def _is_referenced(value: object) -> bool:
    """Return whether value must keep its identity, and therefore travels in the kernel's object graph."""
    has_identity = type(value) is object or issubclass(
        type(value), (*_REFERENCED_TYPES, *GENERATOR_TYPES, *LOCK_CONSTRUCTORS)
    )
    return has_identity or is_code(value) or is_numba_object(value) or _is_plain_instance(value)


class _ValuePickler(cloudpickle.Pickler):  # type: ignore[misc]
    def __init__(self, value: object) -> None:
        super().__init__(buffer := io.BytesIO())
        self.references: list[Any] = []
        self.object_count = 0
        self.data: bytes | None = None
        """None if value cannot be pickled."""
        self._substitutes = Substitutes()
        self._substitutes.add_user_values([value])
        with suppress(Exception):
            self.dump(value)
            self.data = buffer.getvalue()
        self.cost_bytes = buffer.tell() + self.object_count * BYTES_PER_OBJECT

    def persistent_id(self, value: object) -> object:
        self.object_count += 1
        if type(value) in SCALAR_TYPES or not _is_referenced(value):
            return self._substitutes.find_substitute(value)
        self.references.append(value)
        return len(self.references) - 1

    def reducer_override(self, value: Any) -> Any:
        check_capturable(value)
        return reduce_standard_object(value)


class _DigestPickler(cloudpickle.Pickler):  # type: ignore[misc]
    """Unlike _ValuePickler, it copies no array, and makes no Python call for a scalar or a container."""

    def __init__(self, value: object, lazy_states: "dict[int, _LazyState] | None" = None) -> None:
        """With lazy_states, it covers the user's instances, and ignores that xarray loads a variable."""
        hasher, self._lazy_states = xxh3_128(), lazy_states

        def hash_buffer(data: Any) -> None:
            hasher.update(pickle.PickleBuffer(data).raw())

        super().__init__(SimpleNamespace(write=hash_buffer), protocol=5, buffer_callback=hash_buffer)
        with suppress(Exception):
            self.dump(value)
        self.digest = hasher.digest()

    def reducer_override(self, value: Any) -> Any:
        if value is int:
            return NotImplemented
        if self._lazy_states is not None and _is_plain_instance(value):
            return int, (id(value),), vars(value)
        if self._lazy_states is not None and _is_unchunked_variable(value):
            return int, (), (value.dims, value.attrs, value.encoding, _digest_data(value, self._lazy_states))
        if _is_referenced(value):
            return int, (id(value),)
        check_capturable(value)
        reduction = reduce_standard_object(value)
        return reduce_without_caches(value) if reduction is NotImplemented else reduction


@dataclass
class _LazyState:
    """An xarray.Variable as it was before it was loaded."""

    variable: Any
    lazy_copy: Any
    lazy_digest: bytes
    file_digest: bytes = b""


def _is_unchunked_variable(value: Any) -> bool:
    xarray = get_imported_module("xarray")
    return xarray is not None and type(value) is xarray.Variable and value.chunks is None


def _digest_data(variable: Any, states: dict[int, _LazyState]) -> Any:
    """Return a value that stays equal when variable is loaded, if it then has the values of its file."""
    if not variable._in_memory:
        digest = _DigestPickler(variable._data).digest
        if id(variable) not in states or states[id(variable)].lazy_digest != digest:
            states[id(variable)] = _LazyState(variable, variable.copy(), digest)
        return digest
    if (state := states.get(id(variable))) is None:
        return variable._data
    if not state.file_digest:
        state.file_digest, state.lazy_copy = _DigestPickler(state.lazy_copy.data).digest, None
    digest = _DigestPickler(variable.data).digest
    return state.lazy_digest if digest == state.file_digest else digest


class ReferenceUnpickler(pickle.Unpickler):
    def __init__(self, data: bytes, references: Sequence[Any]) -> None:
        super().__init__(io.BytesIO(data))
        self._references = references

    def persistent_load(self, key: Any) -> Any:
        """key is an index of references, or a substitute."""
        return self._references[key] if type(key) is int else key


@dataclass
class VariableHistory:
    owner: Any
    key: VariableKey
    first_indices: list[int] = field(default_factory=list)
    """Of the first item that sees each of versions."""
    versions: list[tuple[bytes | None, list[Any]]] = field(default_factory=list)
    """The data and the references of a _ValuePickler."""
    assigned_version: int = -1

    def get_name(self) -> str:
        if isinstance(self.key, tuple):
            return f"{self.owner.__name__}.{self.key[0]}"
        return self.key if isinstance(self.key, str) else str(self.owner.__code__.co_freevars[self.key])

    def make_error(self, reason: str) -> pickle.PicklingError:
        return pickle.PicklingError(
            f"the iterator of map's items changes the variable {self.get_name()!r}, which the calls can use, "
            f"but {reason}. {_ADVICE}"
        )


@dataclass
class _Observation:
    history: VariableHistory
    values: list[tuple[Any, bytes]] = field(default_factory=list)
    """The object and the digest of each version. A constant has an empty digest."""
    cost_bytes: int = 0
    compared_bytes: int = 0
    large_digest: bytes = b""
    """Of the latest value with its instances, if it is beyond MAX_COMPARED_BYTES."""
    checked_index: int = 0
    """Of the last item for which large_digest was compared."""
    history_bytes: int = 0
    placeholder: bytes = b""
    """If set, this pickle stands for each value that is no constant."""

    def withhold_values(self, reason: str) -> None:
        """Raise, unless the variable is an attribute of an instance, which the calls may not use."""
        history, error = self.history, self.history.make_error(reason)
        if not _is_plain_instance(history.owner):
            raise error
        self.placeholder = pickle.dumps(PickledCall(UnsentValue, record_withheld_use, str(error)))
        self.large_digest = b""
        for index, (_, digest) in enumerate(self.values):
            if digest:
                history.versions[index], self.values[index] = (self.placeholder, []), (_WITHHELD, b"")


class VariableRecorder:
    def __init__(self, function: object) -> None:
        self.root = SimpleNamespace(function=function)
        """The arguments of a partial can change too, so function is a variable itself."""
        self._observations = [_Observation(VariableHistory(self.root, "function"))]
        self._owners: dict[int, Any] = {}
        self._variable_ids: set[tuple[int, VariableKey | None]] = set()
        self._modules: list[ModuleType] = []
        self._attribute_owners: list[Any] = []
        self._names: set[str] = set()
        self._lazy_states: dict[int, _LazyState] = {}
        self._index = self._compared_bytes = self._checked_bytes = 0

    def record_item(self, new_code: Iterable[Any]) -> None:
        """Call this when an item has been yielded, with the code that no earlier item holds."""
        self._add_owners(new_code)
        for owner in self._attribute_owners:  # The iterator may have added attributes.
            self._add_variables(owner, vars(owner), was_absent=True)
        checks_large = self._checked_bytes < MAX_CHECKED_BYTES or self._index.bit_count() == 1
        for observation in self._observations:  # The loop appends to the list.
            self._observe_variable(observation, checks_large)
        self._index += 1

    def finish_recording(self) -> list[VariableHistory]:
        """Return the variables that have changed."""
        for observation in self._observations if self._index else ():
            self._observe_variable(observation, checks_large=True)
        changed = [item for item in self._observations if len(item.history.versions) > 1 or item.placeholder]
        for observation in changed:
            history = observation.history
            if history.first_indices[-1] == self._index:
                del history.first_indices[-1], history.versions[-1], observation.values[-1]
            if any(data is None for data, _ in history.versions):
                observation.withhold_values("one of its values cannot be pickled")
            # An object that is as it was keeps its identity.
            final_digests = dict[int, bytes]()
            for index, (value, digest) in enumerate(observation.values):
                if digest and id(value) not in final_digests:
                    final_digests[id(value)] = _DigestPickler(value).digest
                if digest == final_digests.get(id(value)):
                    history.versions[index] = (_FIRST_REFERENCE, [value])
        return [item.history for item in changed]

    def _observe_variable(self, observation: _Observation, checks_large: bool) -> None:
        history = observation.history
        value = _read_variable(history.owner, history.key)
        previous_value, previous_digest = observation.values[-1] if observation.values else (object(), b"")
        if observation.large_digest and (checks_large or value is not previous_value):
            self._checked_bytes += observation.cost_bytes
            if _DigestPickler(previous_value, self._lazy_states).digest != observation.large_digest:
                observation.large_digest = b""
                has_instances = any(map(_is_plain_instance, history.versions[-1][1]))
                if has_instances or observation.checked_index < self._index - 1:
                    observation.withhold_values("it is too large to copy for each item")
            observation.checked_index = self._index
        is_unchecked = observation.large_digest or observation.placeholder or not previous_digest
        if value is previous_value and is_unchecked:
            return
        is_constant = type(value) in SCALAR_TYPES or _is_referenced(value)
        digest = b"" if is_constant or observation.placeholder else _DigestPickler(value).digest
        if value is previous_value and digest == previous_digest:
            return
        if observation.history_bytes > MAX_HISTORY_BYTES and not observation.placeholder:
            observation.withhold_values(f"the earlier values exceed MAX_HISTORY_BYTES={MAX_HISTORY_BYTES}")
        if observation.placeholder and not is_constant:
            if observation.values[-1][0] is not _WITHHELD:
                history.first_indices.append(self._index)
                history.versions.append((observation.placeholder, []))
                observation.values.append((_WITHHELD, b""))
            return
        pickler = _ValuePickler(value)
        observation.history_bytes += (
            len(pickler.data or b"") + pickler.object_count * HISTORY_BYTES_PER_OBJECT
        )
        history.first_indices.append(self._index)
        history.versions.append((pickler.data, pickler.references))
        observation.values.append((value, digest))
        self._compared_bytes -= observation.compared_bytes
        observation.cost_bytes = 0 if is_constant else pickler.cost_bytes
        is_large = self._compared_bytes + observation.cost_bytes > MAX_COMPARED_BYTES
        observation.large_digest = _DigestPickler(value, self._lazy_states).digest if is_large else b""
        observation.checked_index = self._index
        observation.compared_bytes = 0 if is_large else observation.cost_bytes
        self._compared_bytes += observation.compared_bytes
        self._add_owners(
            type(item) if is_large and not is_code(item) else item for item in pickler.references
        )

    def _add_owners(self, owners: Iterable[Any]) -> None:
        for owner in owners:
            if id(owner) in self._owners:
                continue
            self._owners[id(owner)] = owner
            if type(owner) is FunctionType and is_user_code(owner):
                self._add_function(owner)
            elif type(owner) in (FunctionType, CACHED_FUNCTION_TYPE):
                self._add_owners([vars(owner).get("__wrapped__"), *vars(owner).get("registry", {}).values()])
            elif type(owner) is ModuleType and is_user_code(owner):
                self._modules.append(owner)
                self._add_variables(owner, sorted(self._names))
            elif is_user_code(owner) or _is_plain_instance(owner):
                self._attribute_owners.append(owner)
                self._add_variables(owner, vars(owner))
                methods = [item for item in vars(owner).values() if type(item) is FunctionType]
                self._add_owners([type(owner), *(owner.__mro__ if isinstance(owner, type) else ()), *methods])

    def _add_function(self, function: FunctionType) -> None:
        code = function.__code__
        facts = analyze_code(code, code.co_filename)
        self._add_variables(function, [*facts.global_names, *range(len(code.co_freevars))])
        self._add_variables(function, [(name,) for name in _FUNCTION_ATTRIBUTES if getattr(function, name)])
        if looks_up_globals(facts):
            self._add_variables(function, select_script_globals(function.__globals__, facts, ()))
        for module in self._modules:
            self._add_variables(module, sorted(facts.names - self._names))
        self._names |= facts.names
        imported_names = find_imported_names(code, function.__globals__.get("__package__"))
        self._add_owners(sys.modules[name] for name in imported_names if is_user_module(name))

    def _add_variables(self, owner: Any, keys: Iterable[VariableKey], was_absent: bool = False) -> None:
        namespace = owner.__globals__ if type(owner) is FunctionType else vars(owner)
        holder_id = id(owner if isinstance(owner, type) else namespace)
        for key in keys:
            variable_id: tuple[int, VariableKey | None] = (
                (id(owner.__closure__[key]), None)
                if isinstance(key, int)
                else (holder_id if isinstance(key, str) else id(owner), key)
            )
            if variable_id not in self._variable_ids and not _is_reserved(owner, str(key)):
                self._variable_ids.add(variable_id)
                self._observations.append(observation := _Observation(history := VariableHistory(owner, key)))
                if was_absent:
                    pickler = _ValuePickler(Marker.ABSENT)
                    history.first_indices, history.versions = [0], [(pickler.data, pickler.references)]
                    observation.values.append((Marker.ABSENT, b""))


def _is_reserved(owner: object, name: str) -> bool:
    return name.endswith("__") or (isinstance(owner, type) and bool(_RESERVED_ATTRIBUTE.fullmatch(name)))


def check_source_owners(histories: Sequence[VariableHistory], source_names: Iterable[str]) -> None:
    """Raise if a task would assign to a copy of a global of a module that travels as source."""
    global_ids = {id(value) for name in source_names for value in vars(sys.modules[name]).values()}
    copied_ids = global_ids - locate_module_objects(source_names).keys()
    for history in histories:
        if not is_code(history.owner) and id(history.owner) in copied_ids:
            raise history.make_error("its object belongs to a module that travels as source")


@contextmanager
def assign_variables(histories: Sequence[VariableHistory], index: int) -> Iterator[None]:
    """Give the variables their values for the item at index. In the client, the context restores them."""
    with ExitStack() as stack:
        for history in histories:
            version = max(bisect_right(history.first_indices, index) - 1, 0)
            if get_task_scope() is None:
                original = _read_variable(history.owner, history.key)
                stack.callback(_write_variable, history.owner, history.key, original)
            elif version == history.assigned_version:
                continue
            history.assigned_version = version
            data, references = history.versions[version]
            _write_variable(history.owner, history.key, ReferenceUnpickler(data or b"", references).load())
        _withheld_uses.clear()
        yield
        if _withheld_uses:
            raise pickle.PicklingError(_withheld_uses[0])
