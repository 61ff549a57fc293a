"""The sequential NumPy model of a program, and the states at which a rollback may leave it."""

from dataclasses import dataclass

import numpy as np

from tests.audit import functions
from tests.audit.statements.builder import Statement

UNKNOWN = "unknown"


@dataclass
class State:
    """Digests after the statement at lineno, by the creating line of an array or the name of a register."""

    lineno: int
    digests: dict
    statement: Statement | None = None


class Model:
    def __init__(self, size, noise_samples, registers):
        self.size = size
        self.noise_samples = noise_samples
        self.namespace = {**vars(functions), "get_observed_noise": self.get_observed_noise, "stores": {}}
        self.keys = {}
        self.digests = dict(registers)
        self.has_unknown_noise = False
        self.external_keys = set()  # A checkpoint or scratch has their current values.
        self.is_durable = False  # After a durable sync, every commit is durable and close() frees nothing.
        self.states = [State(0, dict(self.digests))]  # From the last state that is known to be committed.
        self.observed_lineno = 0  # Only a ClusterError or the driver's death may undo the lines up to it.

    def get_observed_noise(self, lineno):
        """A noise array that was never read was rolled back or lost, so later values cannot be derived."""
        grid_size = functions.NOISE_GRID
        self.has_unknown_noise |= lineno not in self.noise_samples
        samples = np.array(self.noise_samples.get(lineno, [[0] * grid_size] * grid_size))
        return samples.repeat(self.size // grid_size, axis=0).repeat(self.size // grid_size, axis=1)

    def compute_digest(self, values):
        return UNKNOWN if self.has_unknown_noise else functions.compute_digest(values)

    def apply_statement(self, statement):
        """Return the digest that the statement must read, or None if it reads nothing."""
        exec(statement.model, self.namespace)
        result = self.namespace.pop("result", None)
        target, expected_digest = statement.target, None
        if not statement.is_binding:
            self.external_keys.discard(self.keys.get(target, target))
        if target and ":" in target:
            self.digests[target] = self.compute_digest(result)
        elif target:
            if statement.is_binding:
                self.digests.pop(self.keys.get(target), None)
                self.keys[target] = statement.lineno
            self.digests[self.keys[target]] = self.compute_digest(self.namespace[target])
        elif statement.register:
            expected_digest = self.digests[statement.register]
        elif result:
            expected_digest = UNKNOWN if self.has_unknown_noise else result["digest"]
        self.states.append(State(statement.lineno, dict(self.digests), statement))
        return expected_digest

    def get_uncommitted_statements(self):
        return [state.statement for state in self.states[1:]]

    def mark_committed(self, lineno):
        self.states = [state for state in self.states if state.lineno >= lineno] or self.states[-1:]

    def mark_observed(self, lineno):
        """A value, an error, a file or printed output that follows line lineno has reached the program."""
        self.observed_lineno = max(self.observed_lineno, lineno)
        for statement in self.get_uncommitted_statements():
            if statement.is_irreproducible and statement.lineno <= lineno:
                self.mark_committed(statement.lineno)

    def mark_checkpointed(self):
        """A refill uses only the latest checkpoint."""
        registers = {key for key in self.external_keys if isinstance(key, str)}
        self.external_keys = registers | {self.keys[name] for name in functions.CHECKPOINT_VARIABLES}

    def mark_durable(self):
        self.is_durable = True
