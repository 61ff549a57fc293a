"""The speculative rename table: the registers that the user's arrays hold."""

from collections import deque
from collections.abc import KeysView
from operator import setitem
from weakref import ref

from reorder.driver.frontend.atomic import Step
from reorder.driver.launch import PUBLISHED_PREFIX as PUBLISHED_PREFIX
from reorder.driver.launch import LaunchSink, Register, Value

FORWARDED_PREFIX = "forwarded/"
"""Of the result of a launch that the program has not reached. It is never offered as an array."""


class _RegisterReference(ref[Register]):
    __slots__ = ("key",)
    key: str


class Retention:
    """The registers that a fault keeps alive for the program to take."""

    def __init__(self, registers: list[Register], watched_values: dict[str, Value]) -> None:
        self.registers = registers
        self.watched_values = watched_values
        """Of the registers that something else holds. Each is added to registers when it is dropped."""

    def plan_release(self) -> list[Step]:
        return [(self.watched_values.clear,), (self.registers.clear,)]


class RegisterFile:
    """The plan methods change nothing. They return steps for atomic.apply_steps."""

    def __init__(self, session: LaunchSink, inherited: dict[str, Value]) -> None:
        """inherited is what earlier drivers left committed."""
        self._session = session
        self._references: dict[str, _RegisterReference] = {}
        self.dropped: deque[_RegisterReference] = deque()
        """References of registers that have died. A finalizer only appends here, and runs no Python code."""
        self.retention = Retention([], {})
        self.published: dict[str, Register] = {}
        self.orphans: dict[str, Register] = {}
        """Arrays of earlier drivers that have not yet been recovered."""
        for key, value in inherited.items():
            owner = self.published if key.startswith(PUBLISHED_PREFIX) else self.orphans
            owner[key] = Register(session, key, value)
            self._references[key] = self._make_reference(owner[key])
            if key.startswith(FORWARDED_PREFIX):
                del owner[key]

    def _make_reference(self, register: Register) -> _RegisterReference:
        reference = _RegisterReference(register, self.dropped.append)
        reference.key = register.key
        return reference

    def plan_write(self, register: Register, value: Value) -> list[Step]:
        steps: list[Step] = [(setattr, register, "value", value)]
        if register.value is not None and register.selection is not None:  # A later write could repeat it.
            steps.append((setattr, register, "selection", None))
        if register.key in self.retention.watched_values:
            steps.append((setitem, self.retention.watched_values, register.key, value))
        reference = self._references.get(register.key)
        if reference is None or reference() is not register:
            steps.append((setitem, self._references, register.key, self._make_reference(register)))
        return steps

    def plan_retention(self, key: str, launch_count: int) -> list[Step]:
        """Plan to revive the dead register of key for the latest fault, if that watches it."""
        if (value := self.retention.watched_values.get(key)) is None:
            return []
        register = Register(self._session, key, value)
        register.release_index = launch_count
        return [
            (setitem, self._references, key, self._make_reference(register)),
            (self.retention.registers.append, register),
            (self.retention.watched_values.pop, key, None),
        ]

    def plan_removal(self, key: str) -> Step:
        return (self._references.pop, key, None)

    def is_current(self, reference: _RegisterReference) -> bool:
        """Whether a dropped reference still stands for its key, which a rollback may have revived."""
        return self._references.get(reference.key) is reference

    def get_released_keys(self) -> KeysView[str]:
        """Return the keys of the registers whose drops have not been logged, in the order of their deaths."""
        return dict.fromkeys(item.key for item in list(self.dropped) if self.is_current(item)).keys()

    def get_undropped_keys(self) -> KeysView[str]:
        return self._references.keys()

    def get_registers(self) -> list[Register]:
        registers = (reference() for reference in list(self._references.values()))
        return [register for register in registers if register is not None and register.value is not None]

    def plan_rollback(
        self, table: dict[str, Value], discard_reason: str
    ) -> tuple[list[Step], dict[str, Register], list[Register]]:
        """Plan to give every register its value in table.

        Also return the registers of table by key, and those that are new because their key had been dropped.
        """
        steps: list[Step] = []
        registers = {}
        for key, reference in list(self._references.items()):
            if (register := reference()) is None:
                continue
            if (value := table.get(key)) is not None:
                registers[key] = register
            elif register.value is not None:
                steps.append((setattr, register, "discard_reason", discard_reason))
            if register.value is not value:
                steps.append((setattr, register, "value", value))
        restored = [Register(self._session, key, None) for key in table if key not in registers]
        for register in restored:
            registers[register.key] = register
            steps += self.plan_write(register, table[register.key])
            if register.key.startswith(PUBLISHED_PREFIX):
                steps.append((setitem, self.published, register.key, register))
        return steps, registers, [item for item in restored if not item.key.startswith(PUBLISHED_PREFIX)]
