"""At a sync, stores the values of files that may have replaced durable arrays."""

import warnings
from collections.abc import Callable, Collection
from operator import setitem

from reorder.driver.core.durability import Replacements, count_free_disk_bytes
from reorder.driver.core.machine import DriverCore
from reorder.driver.frontend.atomic import apply_steps
from reorder.driver.frontend.front_end import FrontEnd
from reorder.driver.frontend.result_cache import WORKING_SET_FACTOR
from reorder.driver.launch import Register, Value
from reorder.errors import ClusterMemoryError, CorruptSourceError, SourceChangedError
from reorder.primitives.expressions import get_nbytes


def store_array(session: FrontEnd, register: Register, operation: str = "sync") -> None:
    with session.begin_launch(operation, wait=True) as launch:
        value = register.get_value()
        launch.assign(register, launch.evaluate(value.expression, value.tiles))


def count_free_durable_bytes(session: FrontEnd) -> int:
    """Like get_free_bytes, for an array that must also fit on the disks."""
    if not (view := session.channel.view):
        return session.get_free_bytes()
    return min(session.get_free_bytes(), count_free_disk_bytes(view, session.channel.stored_bytes))


class ReplacementStorage:
    """The caller holds the session's lock."""

    def __init__(self, session: FrontEnd, commit: Callable[[], None]) -> None:
        self._session, self._commit = session, commit
        self._optional_sizes: dict[str, int] = {}
        """By key, those of the live values of Replacements.possible that were stored."""

    def find_values(self, withheld_keys: Collection[str] = ()) -> Replacements:
        def find_in_core(core: DriverCore) -> Replacements:
            tables = core.tables
            table = {key: value for key, value in tables.retired.items() if key not in withheld_keys}
            return tables.snapshot.find_replacements(table, core.window.dispatcher.view, tables.stored_bytes)

        if withheld_keys or self._session.channel.snapshot.has_replacements:
            return self._session.channel.inspect_core(find_in_core)
        return Replacements({}, {}, {})

    def resolve_withheld_drops(self) -> None:
        """Store what may have replaced those arrays, and drop them. If it is unreadable, keep them."""
        session, queue = self._session, self._session.queue
        if not queue.withheld_drops.keys:
            return
        self._commit()
        # A rollback revives a withheld array, and its fault then keeps it.
        keys = queue.withheld_drops.keys & {
            *session.registers.get_released_keys(),
            *session.faults.get_unheld_keys(),
        }
        earlier_sizes: dict[str, int] = {}
        if queue.withheld_drops.lacks_successor:  # Earlier guesses then do not reduce the budget.
            earlier_sizes, self._optional_sizes = self._optional_sizes, {}
        try:
            message = self.store_values(self.find_values(keys))
        finally:
            self._optional_sizes |= earlier_sizes
        labels = self._create_orphans(keys) if message else []
        queue.release_withheld_drops()
        self._commit()
        if labels:
            message = (
                f"the dropped durable arrays from {', '.join(labels)} stay until client.recover_arrays() "
                f"returns them, because a value that may have replaced them cannot be read: {message}"
            )
            warnings.warn(message, RuntimeWarning, stacklevel=5)

    def _create_orphans(self, keys: Collection[str]) -> list[str]:
        """Return the labels of their origins."""
        session, registers = self._session, self._session.registers
        table = session.channel.inspect_core(lambda core: dict(core.tables.retired))
        values = {key: table[key] for key in keys if key in table}
        live_registers = {register.key: register for register in registers.get_registers()}
        for key, value in values.items():
            register = live_registers.get(key) or Register(session, key, value)
            register.has_untracked_array = False
            apply_steps([(setitem, registers.orphans, key, register), *registers.plan_write(register, value)])
        session.faults.release_registers(values)  # The failed read has passed them to its fault.
        return sorted({value.origin.label for value in values.values()})

    def store_values(self, replacements: Replacements) -> str:
        """One that is too large or unreadable stays an expression. Return the message of a read error.

        At exit, a value has no register.
        """
        session, message = self._session, ""
        registers = {register.key: register for register in session.registers.get_registers()}
        snapshot, unheld_keys = session.channel.snapshot, session.faults.get_unheld_keys()
        self._optional_sizes = {key: size for key, size in self._optional_sizes.items() if key in registers}
        newest_first = sorted(replacements.possible.items(), key=lambda item: -item[1].origin.launch_index)
        for key, value in [*(replacements.blocking | replacements.likely).items(), *newest_first]:
            is_exempt, is_optional = key in unheld_keys, key in replacements.possible
            if not is_exempt and (not is_optional or self._is_within_budget(value)):
                try:
                    store_array(session, registers.get(key) or Register(session, key, value))
                    if is_optional:
                        self._optional_sizes[key] = get_nbytes(value.expression)
                except (ClusterMemoryError, SourceChangedError, CorruptSourceError, OSError) as error:
                    session.waiter.delivery.untrack_error(error)  # The caller has committed all else.
                    is_exempt = is_optional
                    if not isinstance(error, ClusterMemoryError):
                        message = f"{type(error).__name__}: {error}"
            if is_exempt:
                snapshot.allowed_references = {**snapshot.allowed_references, key: value.expression}
        return message

    def _is_within_budget(self, value: Value) -> bool:
        """All optional values share a fraction of the capacity that would be free without them."""
        used_bytes = sum(self._optional_sizes.values())
        budget_bytes = (used_bytes + count_free_durable_bytes(self._session)) / WORKING_SET_FACTOR
        return (
            used_bytes + get_nbytes(value.expression) <= budget_bytes and not value.expression.dtype.hasobject
        )
