"""A retry reuses finished tiles only while a sample of them still gives the same values."""

import ctypes
import time

import numpy as np
import pytest

import reorder as ro


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with ro.connect(cluster.address) as client:
        yield client


def make_function(path):
    """Return a function whose result depends on the mode bits of path, which no input key covers."""
    encoded_path = bytes(path)

    def add_mode(tile):
        time.sleep(0.12)
        if np.any(tile < 0):
            raise ValueError("negative input")
        return tile + (100 if ctypes.CDLL(None).access(encoded_path, 1) == 0 else 0)

    return add_mode


def map_tiles(function, values):
    return ro.map_blocks(function, ro.asarray(np.array(values), chunks=1), dtype=int).compute().tolist()


@pytest.mark.parametrize("apply", [map_tiles, ro.map])
@pytest.mark.parametrize("tile_count", [3, 12])
def test_retry_runs_in_full_if_a_kept_tile_is_stale(client, tmp_path, apply, tile_count):
    path = tmp_path / "switch"
    path.touch(0o600)
    function, values = make_function(path), list(range(tile_count))
    with pytest.raises(ValueError, match="negative"):
        apply(function, [*values[:-1], -1])
    path.chmod(0o700)
    assert apply(function, values) == [value + 100 for value in values]
    assert client.get_stats()["stale_reissues"] == 1


def repeat_slowly(item):
    time.sleep(0.12)
    if item is None:
        raise ValueError("missing item")
    return item * 2


def test_retry_of_map_reuses_the_items_around_a_repaired_one_of_another_length(client):
    items = [str(index) for index in range(24)]
    with pytest.raises(ValueError, match="missing"):
        ro.map(repeat_slowly, [*items[:-1], None])
    items[0] = "a longer item"
    assert ro.map(repeat_slowly, items) == [item * 2 for item in items]
    statistics = client.get_stats()
    assert statistics["tasks_reused"] >= 12 and statistics["stale_reissues"] == 0
