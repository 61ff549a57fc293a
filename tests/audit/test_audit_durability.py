"""An array that sync(durable=True) saved must survive a restart, however it was updated since."""

import numpy as np
import pytest

import reorder as ro


def upload_ones():
    return ro.asarray(np.ones(1_000_000), chunks=100_000)


@pytest.fixture
def cluster():
    with ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.mark.long
def test_updated_array_survives_although_a_snapshot_shares_its_old_value(cluster):
    with ro.connect(cluster.address) as client:
        array = upload_ones()
        client.publish("snapshot", array)
        client.sync(durable=True)
        array += 1
        client.sync()
        cluster.restart()
        assert np.all(np.asarray(array) == 2)


def test_republished_name_survives(cluster):
    with ro.connect(cluster.address) as client:
        array = upload_ones()
        client.publish("result", array)
        client.sync(durable=True)
        client.publish("result", array + 1)
        cluster.restart()
        assert np.all(np.asarray(client.get_published("result")) == 2)


@pytest.mark.long
def test_accumulator_that_was_saved_as_zeros_survives(cluster):
    with ro.connect(cluster.address) as client:
        total = ro.zeros(1_000_000, chunks=100_000)
        client.sync(durable=True)
        total += upload_ones()
        client.sync()
        cluster.restart()
        assert np.all(np.asarray(total) == 1)


@pytest.mark.long
def test_lost_array_does_not_block_updates_of_a_durable_one(cluster):
    with ro.connect(cluster.address, data_loss_timeout=1) as client:
        durable_array = upload_ones()
        client.sync(durable=True)
        volatile_array = upload_ones() + 3
        client.sync()
        cluster.restart()
        durable_array += 1
        assert np.all(np.asarray(durable_array) == 2)
        del volatile_array


@pytest.mark.long
def test_durable_array_stays_while_its_successor_depends_on_a_file(cluster, tmp_path):
    with ro.connect(cluster.address) as client:
        total = upload_ones()
        client.sync(durable=True)
        ro.to_zarr(total, tmp_path / "day")
        total = total + ro.from_zarr(tmp_path / "day")
        client.sync()
        assert [array.max().item() for array in client.recover_arrays().values()] == [1]


@pytest.mark.long
def test_withheld_array_has_the_write_that_preceded_its_drop(cluster, tmp_path):
    with ro.connect(cluster.address, commit_interval=600) as client:
        total = upload_ones()
        client.sync(durable=True)
        ro.to_zarr(total, tmp_path / "day")
        opened = ro.from_zarr(tmp_path / "day")
        total += 1
        total = total + opened
        client.sync()
        assert [array.max().item() for array in client.recover_arrays().values()] == [2]
