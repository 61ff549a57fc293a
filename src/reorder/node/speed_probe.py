"""A fixed computation, whose wall time compares the speed of hosts independently of their tasks."""

import time

import numpy as np

DIVISION_COUNT = 5_000_000
"""About 25 ms. A shorter probe could fit between two pauses of a throttled process."""


def measure_probe_seconds() -> float:
    """It releases the GIL once. Dependent divisions take about the same cycles on every processor."""
    start_time = time.monotonic()
    np.divide.reduce(np.broadcast_to(1.0000001, DIVISION_COUNT))
    return time.monotonic() - start_time
