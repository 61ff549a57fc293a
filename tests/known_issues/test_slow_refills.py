"""A node cannot tell a slow read of a refill from a hung one."""

import numpy as np
import pytest

import reorder as ro
from reorder.node.scheduling import scheduler
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_importable
from reorder.protocol.version import encode_dtype
from tests.simulation import kernels
from tests.simulation.test_durable_updates import DurableRun
from tests.simulation.test_refill import VALUES

TIMEOUT = 10.0
MARK_OPEN = pytest.mark.xfail(strict=True, raises=ro.DataLostError, reason="REFILL_TIMEOUT is fixed")


class SlowStore:
    def __init__(self, read_seconds):
        self.read_seconds = read_seconds

    def __getitem__(self, slices):
        kernels.TaskCapture.state.stall_seconds = self.read_seconds
        return VALUES[slices]


@pytest.mark.parametrize("read_seconds", [0.9 * TIMEOUT, pytest.param(1.1 * TIMEOUT, marks=MARK_OPEN)])
def test_refill_from_a_slow_store_finishes(read_seconds, monkeypatch):
    monkeypatch.setattr(scheduler, "REFILL_TIMEOUT", TIMEOUT)
    run = DurableRun(0, node_count=3)
    with run.connect() as session:
        arrays = [ro.asarray(VALUES, chunks=2).persist() for _ in range(3)]
        payload = pack_importable(SlowStore(read_seconds))
        source = Source(VALUES.shape, encode_dtype(VALUES.dtype), payload, is_verified=True)
        session.channel.add_refill_sources("slow", [(array.get_expression(), source) for array in arrays])
        run.restart_nodes(keeps_disks=False)
        for array in arrays:
            np.testing.assert_array_equal(array.compute(), VALUES)
