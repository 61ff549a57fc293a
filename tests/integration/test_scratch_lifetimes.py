"""An array in scratch is kept while anything needs it, and no longer."""

import gc
import shutil
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.cli.restore import restore_backup
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.scratch_support import collect_scratch, connect_with_scratch, list_scratch_arrays


@pytest.fixture(params=["precise", "deferred"])
def client(request, shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, mode=request.param) as client:
        yield client
    assert list_scratch_arrays(tmp_path) == []


@contextmanager
def reconnect(cluster, directory):
    """Unlike connect_with_scratch, keep the arrays of earlier clients."""
    with (
        patch(
            "tests.capacity_support.connect_to_empty_cluster",
            lambda item, **settings: ro.connect(item.address, **settings),
        ),
        connect_with_scratch(cluster, directory) as client,
    ):
        yield client


def assign_row(array):
    array = array.copy()
    array[3] = 7
    return array


def negate_blocks(array):
    return array.map_blocks(np.negative, dtype=float) if isinstance(array, ro.Array) else -array


HOLDERS = {
    "view": lambda x: x[::2].T,
    "expression": lambda x: np.concatenate([x, 2 * x]),
    "assignment": assign_row,
    "cached": lambda x: negate_blocks(x[:, :4]),
    "xarray": lambda x: xr.DataArray(x).shift(dim_0=1).data,
    "chain": lambda x: negate_blocks(negate_blocks(negate_blocks(x))),
}


@pytest.mark.parametrize("holder", HOLDERS)
def test_derived_array_keeps_its_input(client, tmp_path, holder):
    result = HOLDERS[holder](open_archive(tmp_path).rechunk(SERIES_CHUNKS))
    collect_scratch(client)
    np.testing.assert_array_equal(result, HOLDERS[holder](VALUES))
    client.sync()
    collect_scratch(client)
    np.testing.assert_array_equal(result, HOLDERS[holder](VALUES))


def fail_in_last_block(tile, block_id):
    if block_id == (0, 4, 4):
        raise KeyError("last block")
    return tile


def create_fault(array):
    try:
        array.map_blocks(fail_in_last_block, dtype=float)
    except KeyError as error:
        return ro.get_fault(error)


def test_rerun_keeps_the_input_of_a_fault(client, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    fault = create_fault(series)
    with pytest.raises(KeyError):
        fault.rerun_task()
    del series
    gc.collect()
    client.sync()
    collect_scratch(client)
    np.testing.assert_array_equal(fault.inputs[0], VALUES[fault.tile_slices])
    assert [item.error_type for item in fault.find_failures()] == ["KeyError"]


def test_dropped_input_of_a_fault_is_reported_as_discarded(client, tmp_path):
    fault = create_fault(open_archive(tmp_path).rechunk(SERIES_CHUNKS))
    gc.collect()
    client.sync()
    collect_scratch(client)
    for query in (fault.find_failures, fault.rerun_task, lambda: fault.inputs):
        with pytest.raises(ro.DiscardedArrayError, match="dropped"):
            query()


def test_rollback_restores_an_overwritten_array(shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, mode="deferred") as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        with pytest.raises(ZeroDivisionError):
            ro.ones(4).map_blocks(lambda tile: 1 // 0, dtype=float)
            series[...] = 0
            collect_scratch(client)
            client.sync()
        collect_scratch(client)
        np.testing.assert_array_equal(series, VALUES)


def test_client_with_another_scratch_keeps_published_arrays_and_user_files(shared_cluster, tmp_path):
    paths = [tmp_path / "scratch" / name / "notes" for name in ("1-a", "reorder-1", "reorder-run-2020-1")]
    for path in paths:
        path.parent.mkdir(parents=True)
        path.touch()
    with connect_with_scratch(shared_cluster, tmp_path) as client:
        client.publish("series", open_archive(tmp_path).rechunk(SERIES_CHUNKS))
    with reconnect(shared_cluster, tmp_path / "other") as client:
        result = negate_blocks(client.get_published("series"))
        view = client.get_published("series")[1:]
        client.unpublish("series")
        collect_scratch(client)
        np.testing.assert_array_equal(result, -VALUES)
        np.testing.assert_array_equal(view, VALUES[1:])
    assert list_scratch_arrays(tmp_path) == sorted(paths)
    assert list_scratch_arrays(tmp_path / "other") == []


def test_checkpoint_outlives_scratch(client, tmp_path):
    client.checkpoint(tmp_path / "checkpoint", {"x": open_archive(tmp_path).rechunk(SERIES_CHUNKS)})
    client.sync()
    collect_scratch(client)
    assert list_scratch_arrays(tmp_path) == []
    np.testing.assert_array_equal(ro.restore(tmp_path / "checkpoint")["x"], VALUES)


@pytest.mark.long
def test_commits_after_a_durable_sync_survive_a_restart(tmp_path, monkeypatch):
    def start_cluster():
        return ro.LocalCluster(
            2, "256MiB", executors_per_node=1, data_directory=tmp_path / "data", scratch="scratch"
        )

    monkeypatch.chdir(tmp_path)
    with start_cluster() as cluster, connect_with_capacity(cluster, 0.25) as client:
        monkeypatch.chdir("/")
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        client.sync(durable=True, allow_references=True)
        series = negate_blocks(series)
        client.publish("series", series)
        collect_scratch(client)
    monkeypatch.chdir(tmp_path)
    with start_cluster() as cluster, ro.connect(cluster.address) as client:
        collect_scratch(client)
        np.testing.assert_array_equal(client.get_published("series"), -VALUES)
        for array in client.recover_arrays().values():
            np.testing.assert_array_equal(abs(array), abs(VALUES))


@pytest.mark.long
def test_restored_copy_and_its_original_keep_each_others_arrays(tmp_path):
    def start_cluster(name):
        return ro.LocalCluster(2, "256MiB", executors_per_node=1, data_directory=tmp_path / name)

    with start_cluster("original") as cluster, reconnect(cluster, tmp_path) as client:
        client.publish("before", open_archive(tmp_path).rechunk(SERIES_CHUNKS))
    restore_backup(tmp_path / "original", tmp_path / "copy", "copy")
    with start_cluster("original") as cluster, reconnect(cluster, tmp_path) as client:
        client.publish("after", negate_blocks(client.get_published("before")))
    with start_cluster("copy") as cluster, reconnect(cluster, tmp_path) as client:
        client.publish("copied", negate_blocks(client.get_published("before")))
        client.unpublish("before")
    with start_cluster("original") as cluster, reconnect(cluster, tmp_path) as client:
        collect_scratch(client)
        np.testing.assert_array_equal(client.get_published("after"), -VALUES)
        np.testing.assert_array_equal(client.get_published("before"), VALUES)
    assert len(list_scratch_arrays(tmp_path)) == 3


@pytest.mark.long
def test_copied_data_directory_keeps_the_arrays_of_its_original(tmp_path):
    def start_cluster(name):
        return ro.LocalCluster(2, "256MiB", executors_per_node=1, data_directory=tmp_path / name)

    start_cluster("original").close()
    shutil.copytree(tmp_path / "original", tmp_path / "copy")
    with start_cluster("original") as cluster, reconnect(cluster, tmp_path) as client:
        client.publish("series", open_archive(tmp_path).rechunk(SERIES_CHUNKS))
    with start_cluster("copy") as cluster, reconnect(cluster, tmp_path) as client:
        collect_scratch(client)
    with start_cluster("original") as cluster, reconnect(cluster, tmp_path) as client:
        np.testing.assert_array_equal(client.get_published("series").compute(), VALUES)
    (tmp_path / "original").rename(tmp_path / "renamed")
    with start_cluster("renamed") as cluster, reconnect(cluster, tmp_path) as client:
        client.unpublish("series")
    assert not list_scratch_arrays(tmp_path)
