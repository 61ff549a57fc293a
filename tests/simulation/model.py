"""The sequential NumPy model of a program, with the history that a rollback or a new driver may return to.

Every operation is linear. A value has a last axis of coefficients: the constant term, then one for the
unknown nonce of each non-deterministic launch. The first read that depends on a nonce fixes it for good.
"""

from itertools import product
from typing import NamedTuple

import numpy as np

from tests.simulation.block_stores import Violation
from tests.simulation.front_end_adapter import PUBLISHED_PREFIX

NOISE_SLOT_COUNT = 3


def make_constant(values):
    """Return the model value of a NumPy array or scalar."""
    values = np.asarray(values)
    result = np.zeros((*values.shape, 1 + NOISE_SLOT_COUNT), np.int64)
    result[..., 0] = values
    return result


class Snapshot(NamedTuple):
    """The state after one step of the program."""

    launch_count: int
    values: dict
    """By register key. None stands for a published array that a new driver could not read."""
    live_keys: frozenset
    """The registers that the program refers to."""
    lines: tuple = ()
    """What the tasks have printed, as one sorted tuple per launch."""
    step: int = -1
    is_irreproducible: bool = False
    """The runtime can tell that the step may not run again once it has been observed."""
    undetectable_slot: int | None = None
    """The noise slot of a step that appears to be reproducible."""
    sources: frozenset = frozenset()
    """A superset of the sources that the step reads."""

    def get_published_names(self):
        keys = [key for key in self.values if key.startswith(PUBLISHED_PREFIX)]
        return sorted(key.removeprefix(PUBLISHED_PREFIX) for key in keys)


class Model:
    def __init__(self):
        self.history = [Snapshot(0, {}, frozenset())]
        """The first snapshot is known to be committed, and the last is current."""
        self.nonces = [{} for _ in range(NOISE_SLOT_COUNT)]
        """The nonces that tasks have used, for each slot."""
        self.observed_launch_count = 0
        """Only a ClusterError or the death of the driver may undo these launches."""
        self._observed_nonces = {}

    @property
    def current(self):
        return self.history[-1]

    def record_commit(self, launch_count):
        """No launch up to launch_count may be lost any more."""
        while any(self.history[0].launch_count < item.launch_count <= launch_count for item in self.history):
            del self.history[0]

    def record_observation(self, launch_count):
        """A value, an error or printed output that follows launch_count launches has reached the program."""
        self.observed_launch_count = max(self.observed_launch_count, launch_count)
        for snapshot in list(self.history):
            if snapshot.is_irreproducible and snapshot.launch_count <= launch_count:
                self.record_commit(snapshot.launch_count)

    def has_diverged(self):
        """Return whether a launch that appears reproducible and may be uncommitted has given two results."""
        slots = [snapshot.undetectable_slot for snapshot in self.history[1:]]
        return any(slot is not None and len(self.nonces[slot]) > 1 for slot in slots)

    def roll_back(self, launch_count, published_names):
        self.observed_launch_count = min(self.observed_launch_count, launch_count)
        for index, snapshot in reversed(list(enumerate(self.history))):
            if snapshot.launch_count <= launch_count and snapshot.get_published_names() == published_names:
                if any(snapshot.launch_count < other.launch_count <= launch_count for other in self.history):
                    break
                del self.history[index + 1 :]
                return
        states = [(item.launch_count, item.get_published_names()) for item in self.history]
        raise Violation(f"the rollback to {launch_count, published_names} is to none of the states {states}")

    def match_values(self, expected, actual):
        """Return whether some execution of the non-deterministic launches gives actual, and then fix it."""
        if actual.shape != expected.shape[:-1]:
            return False
        slots = [slot for slot in range(NOISE_SLOT_COUNT) if expected[..., 1 + slot].any()]
        choices = [
            [self._observed_nonces[slot]] if slot in self._observed_nonces else self.nonces[slot]
            for slot in slots
        ]
        coefficients = expected[..., [0, *(1 + slot for slot in slots)]]
        for nonces in product(*choices):
            if np.array_equal(coefficients @ np.array([1, *nonces]), actual):
                self._observed_nonces.update(zip(slots, nonces, strict=True))
                return True
        return False

    def find_recovered_snapshot(self, arrays, published_names):
        """Return the prefix of the program that a new driver found. arrays has None for unreadable keys."""
        for snapshot in reversed(self.history):
            if (
                snapshot.live_keys <= arrays.keys()
                and snapshot.get_published_names() == published_names
                and all(
                    values is None
                    or snapshot.values.get(key) is None
                    or self.match_values(snapshot.values[key], values)
                    for key, values in arrays.items()
                )
            ):
                return snapshot
        raise Violation(f"P4: the recovered keys={list(arrays)} match no prefix that includes every commit")
