"""A loop of functions whose results exceed the memory stores only its last result on the disks."""

from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core import machine
from reorder.driver.runahead import controller, predictor
from tests.capacity_support import SERIES_CHUNKS, VALUES, count_recomputed_tiles
from tests.support import connect_to_empty_cluster


@pytest.fixture
def client(shared_cluster, monkeypatch):
    for module in (controller, predictor):
        monkeypatch.setattr(module, "LOOKAHEAD_SECONDS", 60.0)
    compute_limits = machine.compute_limits

    def compute_small_limits(*arguments):
        return compute_limits(*arguments)._replace(memory_bytes=VALUES.nbytes // 2)

    with (
        patch.object(machine, "compute_limits", compute_small_limits),
        connect_to_empty_cluster(shared_cluster, min_block_elements=1, max_block_elements=512) as client,
    ):
        yield client


@pytest.fixture
def series(client):
    return ro.asarray(VALUES, chunks=SERIES_CHUNKS)


def add_step(tile, step):
    if step < 0:
        raise KeyError(step)
    return tile + step


def test_only_the_last_result_is_stored(client, series):
    for step in range(3):
        series = series.map_blocks(add_step, step=step, dtype=float)
    np.testing.assert_array_equal(series, VALUES + 0 + 1 + 2)
    assert client.get_stats()["launches_forwarded"] == 2
    assert count_recomputed_tiles(client) == 0


@pytest.mark.parametrize("keep", [lambda array: array, lambda array: array.copy(), lambda array: array[::2]])
def test_result_that_the_program_keeps_is_stored(client, series, keep):
    for step in range(3):
        previous = keep(series)
        series = series.map_blocks(add_step, step=step, dtype=float)
    np.testing.assert_array_equal(previous, keep(VALUES + 0 + 1))
    np.testing.assert_array_equal(series, VALUES + 0 + 1 + 2)
    assert count_recomputed_tiles(client) == 0


def test_error_leaves_the_stored_result_of_the_previous_step(client, series):
    with pytest.raises(KeyError):
        for step in (1, 2, -1, 3):
            series = series.map_blocks(add_step, step=step, dtype=float)
    np.testing.assert_array_equal(series, VALUES + 1 + 2)
    assert count_recomputed_tiles(client) == 0


def test_random_result_is_stored_although_its_drop_is_predicted(client, series):
    def add_noise_to_one_tile(tile, block_id):
        return tile + np.random.default_rng().random() * (block_id == (0, 2, 3))

    series = series.map_blocks(add_noise_to_one_tile, dtype=float)
    if client.session.is_predicting:
        series = series.map_blocks(np.negative, dtype=float)
    assert np.count_nonzero(np.asarray(series) - VALUES) == 24 * 4 * 5
    assert client.get_stats()["launches_forwarded"] == 0
