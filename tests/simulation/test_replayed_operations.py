"""Every kind of stage can be restricted: its freed result is computed again in part, with the same bits."""

from contextlib import ExitStack
from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from reorder.driver.settings import Settings
from tests.simulation import driver_adapter, front_end_adapter, kernels
from tests.simulation.cluster import SimulatedCluster

NODE_COUNT = 5
VALUES = np.random.default_rng(0).normal(size=(18, 14))
INDICES = np.random.default_rng(1).integers(14, size=25)


def assign_regions(array):
    for row in range(0, 18, 5):
        array[row, 2:9] = array[row + 1, 3:10]
    return array


def scatter_points(array):
    array[ro.asarray(np.arange(14), chunks=4), ro.asarray(np.arange(14)[::-1], chunks=4)] = 5
    return array


OPERATIONS = {
    "transcendental": lambda x: np.exp(np.sin(x)) ** 1.5,
    "transpose": lambda x: x.T[::-1, ::2] * 2,
    "reshape": lambda x: x.reshape(6, -1) + 1,
    "rechunk": lambda x: x.rechunk((-1, 1)),
    "concatenate": lambda x: np.concatenate([x, 2 * x[3:], x[:0]]).copy(),
    "take": lambda x: x[:, INDICES] + 1,
    "gather": lambda x: x[ro.asarray(INDICES, chunks=7), ro.asarray(INDICES[::-1], chunks=7)],
    "mask": lambda x: x[x > 0],
    "assignment": assign_regions,
    "scatter": scatter_points,
    "mean": lambda x: x - x.mean(),
    "deviation": lambda x: x / x.std(axis=0),
    "argmax": lambda x: x.argmax(axis=1),
    "scan": lambda x: np.cumsum(x, axis=0),
    "difference": lambda x: np.diff(x, axis=0),
    "padding": lambda x: np.pad(x, 2, mode="reflect"),
    "sort": lambda x: np.sort(x, axis=0),
    "median": lambda x: np.median(x, axis=1),
    "product": lambda x: x @ x.T,
    "decomposition": lambda x: np.linalg.qr(x[:, :3])[0],
    "transform": lambda x: np.fft.rfft(x, axis=1),
    "histogram": lambda x: np.histogram(x, 5, (-2, 2))[0],
    "two outputs": lambda x: np.divmod(x, 0.3)[1],
    "random": lambda x: x + ro.random.default_rng(3).normal(size=x.shape, chunks=(4, 5)),
    "stencil": lambda x: ro.map_overlap(kernels.add_neighbors, x, depth=1, boundary="reflect", dtype=float),
}


def compute_result(seed, operation, lost_node_id):
    cluster = SimulatedCluster(seed, NODE_COUNT, mean_task_time=0.0005, memory_bytes=1 << 20)
    cluster.on_task = lambda state: None
    backend = cluster.start_driver(Settings(runahead=False, min_block_elements=1, commit_interval=1000))
    with ExitStack() as stack:
        for replacement in driver_adapter.get_replay_constants("restricted"):
            stack.enter_context(patch.object(*replacement))
        stack.callback(front_end_adapter.abandon_session, front_end_adapter.open_session(backend))
        result = operation(ro.asarray(VALUES, chunks=(2, 3)) + 0.5)
        result.compute()
        result = result[::-1] * 3
        result.compute()
        statistics = driver_adapter.get_statistics(backend.core)
        if lost_node_id is not None:
            cluster.nodes.pop(lost_node_id).process.kill()
            while not statistics["recoveries"]:
                backend.sleep(0.01)
        return result.compute(), statistics


@pytest.mark.parametrize("seed", [0, *(pytest.param(seed, marks=pytest.mark.long) for seed in range(1, 5))])
@pytest.mark.parametrize("name", OPERATIONS)
def test_lost_blocks_get_the_same_bits(name, seed):
    expected, _ = compute_result(seed, OPERATIONS[name], None)
    actual, statistics = compute_result(seed, OPERATIONS[name], f"node-{1 + seed}")
    assert actual.tobytes() == expected.tobytes()
    assert statistics["replays_restricted"] and not statistics["replays_full"]
