"""Records through which views the program holds a register, so that recovery returns those and not the base.

Creating a view is not a launch. An array is a root if every array that it was derived from has died. While
the array that created the register lives, it is the only root, and nothing is recorded.
"""

from collections import deque
from collections.abc import Container, Iterable, Iterator
from typing import Any
from weakref import getweakrefs, ref

from msgspec import msgpack
from msgspec.structs import replace

from reorder.driver.launch import Register, Value

MAX_RECORDED_VIEWS = 256
"""A register with more distinct roots is recovered as its base, which bounds the cost of a launch."""

ViewChain = tuple[tuple[Any, ...], ...]
"""The fields of each step in Array.views."""


class _ArrayReference(ref[Any]):
    __slots__ = ("chain", "key", "parent", "register")
    chain: ViewChain
    key: str
    parent: "_ArrayReference | None"
    register: ref[Register]

    def find_live_ancestor(self) -> "_ArrayReference | None":
        ancestor = self.parent  # The I/O thread may shorten the same chain meanwhile.
        while ancestor is not None and ancestor() is None:
            ancestor = ancestor.parent
        self.parent = ancestor
        return ancestor


class ViewTracker:
    def __init__(self) -> None:
        self.dead_arrays: deque[_ArrayReference] = deque()
        self._changed: dict[str, ref[Register]] = {}
        self._last_chains: dict[str, ViewChain] = {}
        """By the key of a dead register that has not been dropped: the chain of its last array."""

    @property
    def has_changes(self) -> bool:
        return bool(self.dead_arrays or self._changed)

    def track_view(self, register: Register, parent: Any, view: Any) -> None:
        """Any thread may call this without the session's lock."""
        self._add_reference(register, view, self._track_parent(register, parent))

    def track_array(self, register: Register, array: Any) -> None:
        """Track a new array that was derived from no other."""
        self._add_reference(register, array, None)
        self.mark_changed([register])

    def _track_parent(self, register: Register, array: Any) -> _ArrayReference:
        for reference in getweakrefs(array):
            if type(reference) is _ArrayReference and reference.register() is register:
                reference.find_live_ancestor()
                return reference
        reference = self._add_reference(register, array, None)
        register.has_untracked_array = False
        return reference

    def _add_reference(
        self, register: Register, array: Any, parent: _ArrayReference | None
    ) -> _ArrayReference:
        chain, register_reference = array.views, ref(register)
        reference = _ArrayReference(array, self.dead_arrays.append)
        reference.chain, reference.parent, reference.register = chain, parent, register_reference
        reference.key = register.key
        if register.view_references is None:
            register.view_references = {}
        register.view_references[id(reference)] = reference
        return reference

    def mark_changed(self, registers: Iterable[Register]) -> None:
        self._changed.update((item.key, ref(item)) for item in registers if item.view_references)

    def record_deaths(self, launch_count: int) -> None:
        while self.dead_arrays:
            reference = self.dead_arrays[0]
            if (register := reference.register()) is not None and register.view_references:
                register.release_index = launch_count
                register.view_references.pop(id(reference), None)
                if reference.find_live_ancestor() is None:
                    self._changed[register.key] = reference.register
            elif register is None:
                self._last_chains[reference.key] = reference.chain
            self.dead_arrays.popleft()

    def retain_last_chains(self, keys: Container[str]) -> None:
        self._last_chains = {key: chain for key, chain in self._last_chains.items() if key in keys}

    def add_last_view(self, key: str, views: bytes) -> bytes:
        """Return Value.views with the last array of a dead register, which may have outlived the others."""
        chain, chains = self._last_chains.get(key), decode_views(views)
        return msgpack.encode([*chains, chain], enc_hook=int) if chain and chain not in chains else views

    def iterate_changes(self, postponed_keys: Container[str]) -> Iterator[tuple[Register, Value]]:
        """Yield each register whose roots differ from the recorded ones, with its new value.

        A change stays pending until the caller asks for the next.
        """
        for key, register_reference in list(self._changed.items()):
            if key in postponed_keys:
                continue
            register = register_reference()
            if (
                register is not None
                and not register.has_untracked_array
                and (value := register.value) is not None
            ):
                views = _encode_roots(list((register.view_references or {}).values()))
                if views is not None and views != value.views:
                    yield register, replace(value, views=views)
            del self._changed[key]


def _encode_roots(references: list[_ArrayReference]) -> bytes | None:
    """Return None if no array is left, so that the last record stands."""
    chains: dict[ViewChain, None] = {}
    for reference in references:
        if reference() is not None and reference.find_live_ancestor() is None:
            chains[reference.chain] = None
            if len(chains) > MAX_RECORDED_VIEWS:
                return b""
    if not chains:
        return None
    return b"" if list(chains) == [()] else msgpack.encode(list(chains), enc_hook=int)


def decode_views(views: bytes) -> list[ViewChain]:
    """Return the chains of Value.views. The empty chain is the base."""
    return list(_convert_lists(msgpack.decode(views))) if views else [()]


def _convert_lists(value: Any) -> Any:
    return tuple(map(_convert_lists, value)) if type(value) is list else value
