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
        newest = self._registers.find_newest_register()
        if (
            newest
            and (value := newest.get_value()).expression.shape in shapes.values()
            and not reads_file(value)
        ):
            self._successor_shapes[newest.key] = value.expression.shape
            shapes = {key: shape for key, shape in shapes.items() if shape != value.expression.shape}
        registers = self._registers.get_registers() if shapes else []
        if any(snapshot.is_new_reference(item.key, item.get_value()) for item in registers):
            self.keys.update(shapes)
