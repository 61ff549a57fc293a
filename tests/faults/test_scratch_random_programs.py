"""Random programs whose arrays are in scratch, with task errors and killed nodes. NumPy is the oracle."""

import os
import random
import threading

import numpy as np
import pytest

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, VALUES, open_archive
from tests.scratch_support import collect_scratch, connect_with_scratch, list_scratch_arrays
from tests.support import wait_until

SEEDS = range(*map(int, os.environ.get("REORDER_SCRATCH_SEEDS", "0:2").split(":")))
STEP_COUNT = 14


def add_noise(tile):
    return tile + np.random.default_rng().random(tile.shape)


def fail_in_second_row(tile, block_id):
    if block_id[1] == 1:
        raise KeyError("second row")
    return tile


def run_step(generator, client, array, expected):
    """Return a new array and its expected values."""
    match generator.randrange(8):
        case 0:
            return array.rechunk(generator.choice([SERIES_CHUNKS, (2, -1, -1), (5, 7, 9)])), expected
        case 1:
            for _ in range(count := generator.randint(1, 3)):
                array = array.map_blocks(np.negative, dtype=float)
            return array, expected * (-1) ** count
        case 2:
            observed = np.asarray(result := array.map_blocks(add_noise, dtype=float))
            assert (abs(observed - expected - 0.5) < 0.501).all()
            return result, observed
        case 3:
            return array[::-1, :, ::-1] + 1, expected[::-1, :, ::-1] + 1
        case 4:
            return array.cumsum(axis=0).persist() / 8, expected.cumsum(axis=0) / 8
        case 5:
            return array - np.median(array, axis=0), expected - np.median(expected, axis=0)
        case 6:
            client.publish("array", array)
            result = client.get_published("array")
            client.unpublish("array")
            return result, expected
        case _:
            with pytest.raises(KeyError, match="second row"):
                array.rechunk(SERIES_CHUNKS).map_blocks(fail_in_second_row, dtype=float)
                client.sync()
            return array, expected


@pytest.mark.long
@pytest.mark.parametrize("seed", SEEDS)
def test_random_program_matches_numpy(tmp_path, seed):
    generator = random.Random(seed)
    with ro.LocalCluster(3, "256MiB", executors_per_node=1) as cluster:
        with connect_with_scratch(cluster, tmp_path, mode=("precise", "deferred")[seed % 2]) as client:
            pairs = [(open_archive(tmp_path).rechunk(SERIES_CHUNKS), VALUES)]
            killer = threading.Timer(generator.random() / 4, cluster.kill_node, [generator.randrange(3)])
            fault_index = generator.randrange(STEP_COUNT)
            for index in range(STEP_COUNT):
                if index == fault_index:
                    killer.start()
                pairs.append(run_step(generator, client, *generator.choice(pairs)))
                if len(pairs) > 2:
                    del pairs[generator.randrange(2)]
                collect_scratch(client)
                np.testing.assert_allclose(*generator.choice(pairs), atol=1e-9)
            killer.join()
        with connect_with_scratch(cluster, tmp_path):
            wait_until(lambda: not list_scratch_arrays(tmp_path))
