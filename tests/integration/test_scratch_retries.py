"""The retry of a slow function into scratch loads finished tiles from the objects of the failed launch."""

import time
from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from reorder.array.core import file_stages
from reorder.driver.frontend import failed_exports
from tests.capacity_support import VALUES, open_archive
from tests.scratch_support import collect_scratch, connect_with_scratch, list_scratch_arrays
from tests.support import wait_until

pytestmark = pytest.mark.long
SLOW_TASK_SECONDS = 0.3
"""Nodes keep the results of slow tasks only."""
TILE_COUNT = len(VALUES)


@pytest.fixture
def client(shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, keeps_failures=True) as client:
        yield client
    assert list_scratch_arrays(tmp_path) == []


@pytest.fixture
def archive(client, tmp_path):
    return open_archive(tmp_path, (1, 20, 24))


def increment_slowly(tile):
    if np.isnan(tile).any():
        raise KeyError("missing value")
    time.sleep(SLOW_TASK_SECONDS)
    return tile + 1


def launch_increment(archive):
    return archive.map_blocks(increment_slowly, dtype=float)


def fail_last_tile(archive, launch=launch_increment):
    archive[-1, 0, 0] = np.nan
    with pytest.raises(KeyError):
        launch(archive)
    archive[-1, 0, 0] = VALUES[-1, 0, 0]


def count_reused_tiles(client):
    client.sync()
    return client.get_stats()["tasks_reused"]


def test_retry_adopts_the_written_tiles_whose_inputs_are_unchanged(client, archive, tmp_path):
    fail_last_tile(archive)
    archive[2] = 0
    expected = VALUES + 1
    expected[2] = 1
    result = launch_increment(archive)
    assert count_reused_tiles(client) >= TILE_COUNT // 2
    wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)
    np.testing.assert_array_equal(result, expected)


def test_retry_adopts_each_output(client, archive):
    def launch_pair(array):
        def compute_pair(maps):
            return increment_slowly(maps), -maps

        return ro.apply_gufunc(compute_pair, "(y,x)->(y,x),(y,x)", array, output_dtypes=(float, float))

    fail_last_tile(archive, launch_pair)
    first, second = launch_pair(archive)
    assert count_reused_tiles(client) >= TILE_COUNT // 2
    np.testing.assert_array_equal(first, VALUES + 1)
    np.testing.assert_array_equal(second, -VALUES)


def test_retry_computes_the_tiles_whose_objects_are_lost(archive, tmp_path):
    fail_last_tile(archive)
    (path,) = list_scratch_arrays(tmp_path)
    (path / "0").write_bytes(bytes((path / "0").stat().st_size))
    (path / "1").unlink()
    np.testing.assert_array_equal(launch_increment(archive), VALUES + 1)


@pytest.mark.parametrize("event", ["other_launch", "expiry"])
def test_objects_of_a_failed_launch_are_deleted_without_a_retry(client, archive, tmp_path, event):
    with patch.object(failed_exports, "RETENTION_SECONDS", 0 if event == "expiry" else 3600):
        fail_last_tile(archive)
    collect_scratch(client)
    paths = list_scratch_arrays(tmp_path)
    if event == "other_launch":
        assert len(paths) == 1
        archive.map_blocks(np.negative, dtype=float)
    wait_until(lambda: not any(path.exists() for path in paths))


def test_retry_starts_again_if_the_objects_of_the_failed_launch_fill_scratch(client, archive, tmp_path):
    """A file in the place of the retry's array makes its writes fail, as a full disk does."""
    fail_last_tile(archive)
    (kept_path,), collector = list_scratch_arrays(tmp_path), client.session.scratch._collector
    create_name, blocked_paths = collector.create_name, []

    def create_blocked_name():
        name = create_name()
        if not blocked_paths:
            blocked_paths.append(kept_path.with_name(name))
            blocked_paths[-1].touch()
        return name

    def unblock_names():
        for path in blocked_paths:
            path.unlink(missing_ok=True)
        unpin_names()

    unpin_names = collector.unpin_names
    with patch.multiple(collector, create_name=create_blocked_name, unpin_names=unblock_names):
        np.testing.assert_array_equal(launch_increment(archive), VALUES + 1)
    assert blocked_paths
    wait_until(lambda: not kept_path.exists())


def test_retry_of_a_varying_function_starts_again_at_most_once(client, archive, monkeypatch):
    """The retry writes adopted tiles, before its sample shows that the function varies."""

    def add_offset(tile):
        return increment_slowly(tile) + time.monotonic_ns() % 1_000_003

    def launch_offset(array):
        return array.map_blocks(add_offset, dtype=float)

    monkeypatch.setattr(file_stages, "MAX_SCRATCH_CONFLICTS", 1)
    fail_last_tile(archive, launch_offset)
    offsets = np.asarray(launch_offset(archive)) - VALUES
    assert client.get_stats()["stale_reissues"] == 1
    assert np.ptp(offsets, axis=(1, 2)).max() < 1e-6
