"""Keeps a dropped durable array until a sync has read the value of a file that may have replaced it.

After `x = opened * 2`, the next commit would free the old x while the new one still needs its file. A
withheld array is simply live for longer, so the snapshot keeps advancing, and stays one whole commit.
"""

from collections.abc import Collection

from reorder.driver.core.durability import Snapshot, reads_file
from reorder.driver.frontend.registers import RegisterFile


class WithheldDrops:
    def __init__(self, registers: RegisterFile) -> None:
        self._registers = registers
        self.keys: set[str] = set()
        self.lacks_successor = False
        """Some of keys have no new array of their shape that needs no file."""
        self._successor_shapes: dict[str, tuple[int, ...]] = {}
        """Of the arrays that need no file, and have replaced a synced one, as after `x = f(x)`."""

    def add_keys(self, dropped_keys: Collection[str], snapshot: Snapshot) -> None:
        """Withhold those that a sync has made durable, unless no value of a file can have replaced them."""
        shapes = {
            key: shape
            for key in dropped_keys
            if key not in self.keys
            and key not in self._registers.retention.watched_values  # Its drop passes it to a fault.
            and (shape := self._successor_shapes.pop(key, snapshot.find_stored_shape(key))) is not None
        }
        if not shapes:
            return
        values = {item.key: item.get_value() for item in self._registers.get_registers()}
        references = [value for key, value in values.items() if snapshot.is_new_reference(key, value)]
        for shape in set(shapes.values()):
            keys = [key for key in shapes if shapes[key] == shape]
            successor_keys = [
                key
                for key, value in values.items()
                if value.expression.shape == shape
                and key not in self._successor_shapes
                and snapshot.find_stored_shape(key) is None
                and not reads_file(value)
            ]
            self._successor_shapes.update(dict.fromkeys(successor_keys, shape))
            if references and len(successor_keys) < len(keys):
                self.keys.update(keys)
                self.lacks_successor = True
            elif any(value.expression.shape == shape for value in references):
                # Only the synced ones: a loop that adds an opened file would otherwise keep every step.
                self.keys.update(key for key in keys if snapshot.find_stored_shape(key) is not None)
