"""A task that hangs on one host is repeated on another, with the same values, errors and output."""

import os
import threading
import time

import numpy as np
import pytest

import reorder as ro
from tests import capacity_support
from tests.scratch_support import connect_with_scratch, list_scratch_arrays

VALUES = np.arange(3 * 65536.0).reshape(3, -1)


@pytest.fixture
def cluster():
    with ro.LocalCluster(nodes=3, hosts=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.fixture
def client(cluster):
    with ro.connect(cluster.address, min_block_elements=1) as client:
        yield client


def hang_on(node_pids):
    if os.getppid() in node_pids:
        threading.Event().wait()


def test_hung_tile_runs_on_another_host_and_prints_once(cluster, client, capsys):
    node_pids = cluster.node_pids[:1]

    def double_tile(tile, block_id=None):
        print(f"tile {block_id[0]}")
        hang_on(node_pids)
        return tile * 2

    result = ro.map_blocks(double_tile, ro.asarray(VALUES, chunks=(1, -1)), dtype=float)
    np.testing.assert_array_equal(result, VALUES * 2)
    assert capsys.readouterr().out == "tile 0\ntile 1\ntile 2\n"
    assert client.get_stats()["backups_won"] >= 1  # A starved tile gets a backup too.


@pytest.mark.long
def test_hung_tile_raises_its_error_before_those_of_later_tiles(cluster, client):
    node_pids = cluster.node_pids[:1]
    array = ro.asarray(VALUES, chunks=(1, -1))
    view, version = client.session.channel.view, array.get_expression().version
    hung_index = [view.get_block_primary(version, block).node_id for block in range(3)].index("node-0")

    def check_tile(tile, block_id=None):
        hang_on(node_pids)
        if block_id[0] >= hung_index:
            raise KeyError(block_id[0])
        return tile

    with pytest.raises(KeyError) as caught:
        ro.map_blocks(check_tile, array, dtype=float)
    assert ro.get_fault(caught.value).tile_index == (hung_index, 0)
    assert client.get_stats()["backups_started"]


@pytest.mark.long
def test_blocked_task_with_side_effects_runs_once(cluster, client, tmp_path):
    node_pids = cluster.node_pids[:1]

    def append_text(index):
        with (tmp_path / str(index)).open("a") as file:
            file.write("text")
        time.sleep(3 * (os.getppid() in node_pids))

    ro.map(append_text, range(3), side_effects=True)
    assert [path.read_text() for path in tmp_path.iterdir()] == ["text"] * 3
    assert client.get_stats()["backups_started"] == 0


@pytest.mark.long
@pytest.mark.parametrize("uses_scratch", [False, True])
def test_read_that_hangs_on_one_host_is_repeated_on_another(tmp_path, uses_scratch):
    options = {"hosts": 3, "executors_per_node": 1, "preload": ["tests.faults.hanging_reads"]}
    with (
        ro.LocalCluster(3, "256MiB", **options) as cluster,
        connect_with_scratch(cluster, tmp_path, 0.25 if uses_scratch else 10) as client,
    ):
        archive = capacity_support.open_archive(tmp_path / f"hang-{cluster.node_pids[0]}")
        result = archive.rechunk(capacity_support.SERIES_CHUNKS).map_blocks(np.negative, dtype=float)
        np.testing.assert_array_equal(result, -capacity_support.VALUES)
        assert client.get_stats()["backups_won"]
        assert bool(list_scratch_arrays(tmp_path)) == uses_scratch
