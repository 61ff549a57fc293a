"""What is known of the finished tiles of one block, besides their bytes."""

from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.executor.messages import TaskResult
from reorder.primitives.input_keys import KEY_BYTES
from reorder.protocol.messages import RESULT_CHANNEL, TaskProperties

Outputs = list[tuple[str, str]]
"""(channel, text), as in protocol.messages.TaskOutput."""


class BlockResult:
    """A unit is a tile, in order of rank, or the whole block if that has only one input key."""

    __slots__ = ("digest", "input_keys", "is_reusable", "outputs", "properties")

    def __init__(self, unit_count: int) -> None:
        self.input_keys = np.zeros(unit_count, f"V{KEY_BYTES}")
        self.is_reusable = np.zeros(unit_count, bool)
        """The unit has succeeded, and its input key is known."""
        self.outputs: dict[range, Outputs] = {}
        """By the units that ran in one task. These can only be reused together."""
        self.properties = TaskProperties.NONE
        self.digest: int | None = None
        """Set once every unit is finished."""

    def add_run(self, units: range, result: TaskResult) -> None:
        """Record a task that ran units. Its input keys, if it has any, begin with those of units."""
        self.properties |= result.summary.properties
        if result.outputs:
            self.outputs[units] = result.outputs
        if result.input_keys:
            keys = np.frombuffer(result.input_keys, self.input_keys.dtype, len(units))
            self.input_keys[units.start : units.stop] = keys
            self.is_reusable[units.start : units.stop] = True

    def match_units(self, input_keys: bytes) -> NDArray[np.bool_]:
        """Return which units a task with input_keys may adopt."""
        matches: NDArray[np.bool_] = self.input_keys == np.frombuffer(input_keys, self.input_keys.dtype)
        matches &= self.is_reusable
        for units in self.outputs:
            matches[units.start : units.stop] = matches[units.start : units.stop].all()
        return matches

    def select_units(self, matches: NDArray[np.bool_]) -> "BlockResult":
        """Return the result of the units that match_units has accepted."""
        selection = BlockResult(len(matches))
        selection.input_keys[:], selection.is_reusable[:] = self.input_keys, matches
        selection.outputs = {units: items for units, items in self.outputs.items() if matches[units.start]}
        selection.properties = self.properties
        selection.digest = self.digest if matches.all() else None
        return selection

    def get_outputs(self) -> Outputs:
        return [item for units in sorted(self.outputs, key=min) for item in self.outputs[units]]

    def get_sent_results(self, units: range | None = None) -> frozenset[Any]:
        """Return what the tasks that began in units, or all tasks, sent on RESULT_CHANNEL."""
        runs = [items for run, items in self.outputs.items() if units is None or run.start in units]
        results = [data for items in runs for channel, data in items if channel == RESULT_CHANNEL]
        return frozenset(bytes(data) if isinstance(data, memoryview) else data for data in results)

    def take_sent_results(self) -> list[Any]:
        """Remove what the tasks have sent on RESULT_CHANNEL. Their units can then not be reused."""
        results = []
        for units, items in list(self.outputs.items()):
            results += [data for channel, data in items if channel == RESULT_CHANNEL]
            self.is_reusable[units.start : units.stop] = False
            del self.outputs[units]
            if others := [item for item in items if item[0] != RESULT_CHANNEL]:
                self.outputs[units] = others
        return results

    def count_output_bytes(self) -> int:
        return sum(len(data) for items in self.outputs.values() for _, data in items)

    def get_state(self) -> tuple[Any, ...]:
        """Return the argument of restore_result, in the types of MessagePack."""
        outputs = [(units.start, units.stop, items) for units, items in self.outputs.items()]
        return self.input_keys.tobytes(), self.is_reusable.tobytes(), outputs, self.properties, self.digest


def restore_result(state: Sequence[Any]) -> BlockResult:
    input_keys, is_reusable, outputs, properties, digest = state
    result = BlockResult(len(is_reusable))
    result.input_keys[:] = np.frombuffer(input_keys, result.input_keys.dtype)
    result.is_reusable[:] = np.frombuffer(is_reusable, bool)
    result.outputs = {range(start, stop): list(map(tuple, items)) for start, stop, items in outputs}
    result.properties, result.digest = TaskProperties(properties), digest
    return result
