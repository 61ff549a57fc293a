"""Half of the hosts die after a checkpoint, and the arrays that the program holds still read correctly."""

import os
import re
import shutil
import signal
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, open_archive
from tests.capacity_support import VALUES as ARCHIVE_VALUES
from tests.scratch_support import connect_with_scratch, list_scratch_arrays
from tests.support import wait_until

pytestmark = pytest.mark.long

VALUES = np.random.default_rng(0).random((96, 64, 48))


def start_cluster():
    return ro.LocalCluster(4, "256MiB", executors_per_node=1, hosts=4)


def connect_client(cluster, **options):
    return ro.connect(
        cluster, min_block_elements=1, max_block_elements=1 << 13, data_loss_timeout=0.5, **options
    )


def upload_values(values):
    return ro.asarray(values, chunks=(8, 16, -1)).persist()


def kill_holders(cluster, client):
    view = client.session.channel.view
    cluster.launcher.kill_servers([view.members[index].node_id for index in view.shards[0].holders])


@pytest.mark.parametrize("mode", ["precise", "deferred"])
def test_held_arrays_survive_the_loss_of_half_of_the_hosts_during_launches(tmp_path, mode):
    with start_cluster() as cluster, connect_client(cluster, mode=mode, commit_interval=1000) as client:
        array, base = upload_values(VALUES), upload_values(-VALUES)
        dataset = xr.Dataset({"tas": (("time", "y", "x"), upload_values(2 * VALUES))})
        ro.to_zarr(upload_values(3 * VALUES), tmp_path / "archive")
        opened = ro.from_zarr(tmp_path / "archive").persist()
        view = array[::-3, 5].T
        client.checkpoint(tmp_path / "store", {"array": array, "flipped": base.T[::-1], "dataset": dataset})
        result = array
        for step in range(10):
            result = ro.map_blocks(lambda tile: tile + 1, result, dtype=result.dtype)
            if step == 5:
                kill_holders(cluster, client)
        np.testing.assert_allclose(result.compute(), VALUES + 10)
        np.testing.assert_array_equal(view.compute(), VALUES[::-3, 5].T)
        np.testing.assert_array_equal((base + opened).compute(), -VALUES + 3 * VALUES)
        np.testing.assert_allclose(dataset.mean("time").tas, 2 * VALUES.mean(axis=0))
        client.sync()
        assert client.get_stats()["refills"] and not client.get_faults()
        wait_until(lambda: not cluster.get_status().repairing_shard_count)
        (tmp_path / "store").rename(tmp_path / "moved")
        cluster.launcher.kill_servers([client.session.channel.view.members[0].node_id])
        np.testing.assert_array_equal(array.compute(), VALUES)  # The refilled blocks have a second copy.


def test_error_names_the_slices_that_the_checkpoint_lacks(tmp_path, caplog):
    with start_cluster() as cluster, connect_client(cluster) as client:
        intact, unreadable = upload_values(VALUES), upload_values(-VALUES)
        changed, lineno = ro.asarray(VALUES, chunks=8).persist(), sys._getframe().f_lineno
        client.checkpoint(tmp_path / "first", {"unreadable": unreadable})
        client.checkpoint(tmp_path / "second", {"intact": intact, "changed": changed})
        changed += 1
        client.sync()
        (tmp_path / "first").rename(tmp_path / "moved")
        kill_holders(cluster, client)
        with pytest.raises(ro.DataLostError, match=rf"{Path(__file__).name}:{lineno} has lost \[") as caught:
            changed.compute()
        assert re.search(r"nodes of host-\d, host-\d", str(caught.value))
        assert re.search(f"number 1 of .* at {tmp_path}/second", str(caught.value.__notes__))
        with pytest.raises(ro.DataLostError):
            unreadable.compute()
        assert f"could not be read from the checkpoint at {tmp_path}/first" in caplog.text
        np.testing.assert_array_equal(intact.compute(), VALUES)
        (tmp_path / "moved").rename(tmp_path / "first")
        np.testing.assert_array_equal(unreadable.compute(), -VALUES)


def test_stored_selection_of_an_array_in_scratch_is_refilled(tmp_path):
    with start_cluster() as cluster, connect_with_scratch(cluster, tmp_path) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        assert list_scratch_arrays(tmp_path)
        selection = series[-3:].persist()
        client.sync()
        version, view = selection.get_expression().version, client.session.channel.view
        shutil.rmtree(tmp_path / "archive")
        cluster.launcher.kill_servers(
            [view.members[index].node_id for index in view.get_block_shard(version, 0).holders]
        )
        np.testing.assert_array_equal(selection.compute(), ARCHIVE_VALUES[-3:])
        assert client.get_stats()["refills"]


def test_copies_with_other_chunks_than_their_source_are_refilled(tmp_path):
    with start_cluster() as cluster, connect_client(cluster) as client:
        original, changed = upload_values(VALUES), upload_values(VALUES)
        client.checkpoint(tmp_path, {"original": original, "changed": changed})
        restored = ro.restore(tmp_path)["original"].persist()
        changed += 1
        rechunked, changed = [item.rechunk((-1, 2, -1)).persist() for item in (original, changed)]
        client.sync()
        kill_holders(cluster, client)
        np.testing.assert_array_equal(restored.compute(), VALUES)
        np.testing.assert_array_equal(rechunked.compute(), VALUES)
        with pytest.raises(ro.DataLostError):
            changed.compute()


@pytest.mark.parametrize("action", ["interrupt_read", "interrupt_launch", "cancel"])
def test_hung_refill_can_be_ended_and_runs_again_at_the_next_use(tmp_path, action):
    with start_cluster() as cluster, connect_client(cluster) as client:
        client.checkpoint(tmp_path, {"array": (array := upload_values(VALUES))})
        path = max(tmp_path.glob("objects/*/*"), key=os.path.getsize)
        path.rename(tmp_path / "object")
        os.mkfifo(path)  # Opening it blocks.
        kill_holders(cluster, client)
        wait_until(lambda: client.session.inspect_core(lambda core: bool(core.refiller._pending)))
        if action == "cancel":
            client.cancel()
        else:
            with pytest.raises(KeyboardInterrupt):
                threading.Timer(1, signal.pthread_kill, [threading.get_ident(), signal.SIGINT]).start()
                array.compute() if action == "interrupt_read" else array.map_blocks(abs, dtype=float)
        assert float(ro.asarray(np.arange(1000)).map_blocks(abs, dtype=int).sum()) == 499_500
        client.sync()
        (tmp_path / "object").replace(path)
        np.testing.assert_array_equal(array.compute(), VALUES)
