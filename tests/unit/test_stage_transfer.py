"""A stage can have a run for each block, so a task must not cost its size."""

from functools import partial
from unittest.mock import MagicMock

import numpy as np
from msgspec import msgpack

import reorder as ro
from reorder.driver.settings import Settings
from reorder.executor import worker
from reorder.executor.messages import FRAME_HEADER, TaskRequest
from reorder.node.pool import ExecutorPool
from reorder.primitives.stage import Environment
from tests.simulation import test_durable_updates
from tests.simulation.test_durable_updates import DurableRun


def test_pool_sends_a_stage_once():
    pool, executor = MagicMock(), MagicMock(stage_bytes=b"", squashed_sequence=None)
    for stage in (b"first", b"first", b"second", b"first"):
        ExecutorPool._send_task(
            pool, executor, TaskRequest(0, stage, Environment(), 0, [], [], False, False, {})
        )
        assert executor.request.stage == stage  # A successor of this executor needs it.
    frames = [call.args[1][FRAME_HEADER.size :] for call in pool._release_frame.call_args_list]
    stages = [msgpack.decode(frame, type=TaskRequest).stage for frame in frames]
    assert stages == [b"first", b"", b"second", b"first"]


def test_executor_decodes_the_stage_of_a_reduction_once(monkeypatch):
    """The simulator runs the executors in this thread."""

    def make_counting_decoder(*arguments):
        decode = make_decoder(*arguments)
        return lambda data: sizes.append(len(data)) or decode(data)

    def count_decoded_bytes(block_count):
        with DurableRun(0).connect(commit_interval=1000):
            values = ro.asarray(np.ones(8 * block_count), chunks=1).persist()
            sizes.clear()
            assert values.max().compute() == 1
        return sum(sizes)

    monkeypatch.setattr(test_durable_updates, "Settings", partial(Settings, max_block_elements=8))
    sizes, make_decoder = [], worker.make_decoder
    monkeypatch.setattr(worker, "make_decoder", make_counting_decoder)
    assert 0 < count_decoded_bytes(400) <= 12 * count_decoded_bytes(40)
