"""The speculative rename table: the registers that the user's arrays hold."""

from collections import deque
from weakref import KeyedRef

from reorder.driver.launch import LaunchSink, Register, Value

PUBLISHED_PREFIX = "published/"


class RegisterFile:
    def __init__(self, session: LaunchSink, inherited: dict[str, Value]) -> None:
        """inherited is what earlier drivers left committed."""
        self._session = session
        self._references: dict[str, KeyedRef[str, Register]] = {}
        self.dropped: deque[KeyedRef[str, Register]] = deque()
        """References of registers that have died. A finalizer only appends here, and runs no Python code."""
        self.published: dict[str, Register] = {}
        self.orphans: dict[str, Register] = {}
        """Arrays of earlier drivers that have not yet been recovered."""
        for key, value in inherited.items():
            owner = self.published if key.startswith(PUBLISHED_PREFIX) else self.orphans
            owner[key] = self._create_register(key, value)

    def _create_register(self, key: str, value: Value) -> Register:
        register = Register(self._session, key, None)
        self.write_register(register, value)
        return register

    def write_register(self, register: Register, value: Value) -> None:
        reference = self._references.get(register.key)
        if reference is None or reference() is not register:
            self._references[register.key] = KeyedRef(register, self.dropped.append, register.key)
        register.value = value

    def is_current(self, reference: KeyedRef[str, Register]) -> bool:
        """Whether a dropped reference still stands for its key, which a rollback may have revived."""
        return self._references.get(reference.key) is reference

    def forget_register(self, key: str) -> None:
        del self._references[key]

    def get_registers(self) -> list[Register]:
        registers = (reference() for reference in list(self._references.values()))
        return [register for register in registers if register is not None and register.value is not None]

    def roll_back(self, table: dict[str, Value], discard_reason: str) -> list[Register]:
        """Give every register its value in table. Return new registers for the keys that had been dropped."""
        live_keys = set()
        for key, reference in list(self._references.items()):
            if (register := reference()) is not None:
                live_keys.add(key)
                if key not in table and register.value is not None:
                    register.discard_reason = discard_reason
                register.value = table.get(key)
        revived = [self._create_register(key, value) for key, value in table.items() if key not in live_keys]
        self.published.update((item.key, item) for item in revived if item.key.startswith(PUBLISHED_PREFIX))
        return [register for register in revived if register.key not in self.published]
