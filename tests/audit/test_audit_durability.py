"""An array that sync(durable=True) saved must survive a restart, however it was updated since."""

import operator
import shutil
import subprocess
import sys
from contextlib import nullcontext

import numpy as np
import pytest
import zarr

import reorder as ro
from tests.support import wait_until


def upload_ones():
    return ro.asarray(np.ones(1_000_000), chunks=100_000)


@pytest.fixture
def cluster():
    with ro.LocalCluster(
        nodes=2, executors_per_node=1, memory_limit="256MiB", disk_limit="256MiB"
    ) as cluster:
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
    with ro.connect(cluster.address) as client:
        client.publish("durable", upload_ones())
        client.sync(durable=True)
    with ro.connect(cluster.address) as client:
        client.publish("volatile", upload_ones() + 3)
    cluster.restart()
    with ro.connect(cluster.address, data_loss_timeout=1) as client:
        client.publish("durable", client.get_published("durable") + 1)
        cluster.restart()
        assert np.all(np.asarray(client.get_published("durable")) == 2)


@pytest.mark.long
@pytest.mark.parametrize("is_in_place", [False, True])
def test_durable_sum_outlasts_a_file_that_was_added_to_it(cluster, tmp_path, is_in_place):
    with ro.connect(cluster.address) as client:
        total = upload_ones()
        client.sync(durable=True)
        ro.to_zarr(total, tmp_path / "day")
        total = (operator.iadd if is_in_place else operator.add)(total, ro.from_zarr(tmp_path / "day"))
        client.sync()
        shutil.rmtree(tmp_path / "day")
        cluster.restart()
        assert np.all(np.asarray(total) == 2)


@pytest.mark.long
def test_durable_series_outlasts_a_file_that_was_appended_to_it(cluster, tmp_path):
    with ro.connect(cluster.address) as client:
        series = upload_ones()
        client.sync(durable=True)
        ro.to_zarr(series, tmp_path / "day")
        series = np.concatenate([series, ro.from_zarr(tmp_path / "day")])
        client.sync()
        shutil.rmtree(tmp_path / "day")
        cluster.restart()
        assert np.all(np.asarray(series) == 1)


@pytest.fixture
def small_client():
    with (
        ro.LocalCluster(2, "64MiB", executors_per_node=1, disk_limit="64MiB") as cluster,
        ro.connect(cluster) as client,
    ):
        yield client


def create_array_of_capacity(client, fraction):
    row_count = int(fraction * client.session.get_free_bytes()) // (8 << 10)
    return ro.asarray(np.ones((row_count, 1 << 10)), chunks=(64, 1 << 10))


@pytest.mark.long
@pytest.mark.parametrize("operation", ["add", "append", "add a row"])
def test_large_durable_array_outlasts_the_file_of_its_update(small_client, tmp_path, operation):
    """Both values fit, but not with the capacity that an ordinary result must leave."""
    state = create_array_of_capacity(small_client, 0.3)
    small_client.sync(durable=True)
    ro.to_zarr(state if operation == "add" else state[:1], tmp_path / "day")
    opened = ro.from_zarr(tmp_path / "day")
    state = np.concatenate([state, opened]) if operation == "append" else state + opened
    small_client.sync()
    shutil.rmtree(tmp_path / "day")
    assert state.min().item() == (1 if operation == "append" else 2)


@pytest.mark.long
@pytest.mark.parametrize("update", ["broadcast", "zeros", "zeros in place", "earlier sync", "close"])
def test_durable_array_is_not_replaced_by_an_expression_over_a_file(cluster, tmp_path, update):
    with ro.connect(cluster) as client:
        ro.to_zarr(ro.ones((2, 1000)), tmp_path / "day")
        state = ro.zeros((2, 1000)) if "zeros" in update else ro.asarray(np.zeros(1000))
        client.sync(durable=True)
        add = operator.iadd if update == "zeros in place" else operator.add
        updated = add(state, ro.from_zarr(tmp_path / "day"))
        if update == "earlier sync":
            client.sync()
        del state
        if update != "close":
            client.sync()
            shutil.rmtree(tmp_path / "day")
    shutil.rmtree(tmp_path / "day", ignore_errors=True)
    with ro.connect(cluster) as client:
        (updated,) = client.recover_arrays().values()
        np.testing.assert_array_equal(updated, np.ones((2, 1000)))


EXITING_PROGRAM = """
import sys
import numpy as np
import reorder as ro

def main():
    client = ro.connect(sys.argv[1])
    state = ro.asarray(np.ones(1000))
    client.sync(durable=True)
    state = state + ro.from_zarr(sys.argv[2])
    state[:1].compute()

main()
"""


@pytest.mark.long
def test_exit_stores_the_replacement_of_a_durable_array(cluster, tmp_path):
    zarr.create_array(tmp_path / "day", data=np.ones(1000))
    subprocess.run([sys.executable, "-c", EXITING_PROGRAM, cluster.address, tmp_path / "day"], check=True)
    shutil.rmtree(tmp_path / "day")
    with ro.connect(cluster) as client:
        assert max(array.sum().item() for array in client.recover_arrays().values()) == 2000


def open_oversized_array(path):
    zarr.create_array(path, shape=(1000, 1 << 17), chunks=(1, 1 << 17), dtype=float, fill_value=1)
    return ro.from_zarr(path)


@pytest.mark.long
@pytest.mark.parametrize("is_later_client", [False, True])
def test_replacement_that_does_not_fit_keeps_the_old_value_durable(cluster, tmp_path, is_later_client):
    with ro.connect(cluster) as client:
        state = ro.asarray(np.arange(1 << 17))
        client.sync(durable=True)
        state = state + open_oversized_array(tmp_path / "day")
        client.sync()
        shutil.rmtree(tmp_path / "day")
        if is_later_client:
            client.close()
            cluster.restart()
        with ro.connect(cluster) if is_later_client else nullcontext(client) as reader:
            if is_later_client:
                (state,) = reader.recover_arrays().values()
            with pytest.raises(ro.SourceChangedError):
                state[0].compute()
            (old_state,) = reader.recover_operands(state)
            np.testing.assert_array_equal(old_state, np.arange(1 << 17), strict=True)


@pytest.mark.long
def test_recovered_operand_that_was_a_view_has_the_values_of_the_view(cluster, tmp_path):
    values = np.arange(2 << 17).reshape(2, -1)
    with ro.connect(cluster) as client:
        state = ro.asarray(values)[1, ::-1]
        client.sync(durable=True)
        state = state + open_oversized_array(tmp_path / "day")
        client.sync()
        shutil.rmtree(tmp_path / "day")
        cluster.restart()
        old_state, base = client.recover_operands(state)
        np.testing.assert_array_equal(old_state, values[1, ::-1], strict=True)
        np.testing.assert_array_equal(base, values, strict=True)
        with pytest.raises(TypeError, match="not ndarray"):
            client.recover_operands(values)


@pytest.mark.parametrize(
    "update", [lambda opened: opened * 2, lambda opened: 2 * opened[::2], lambda opened: opened]
)
def test_value_of_files_alone_that_replaces_a_durable_array_is_stored(cluster, tmp_path, update):
    with ro.connect(cluster) as client:
        state = ro.asarray(np.arange(1000.0))
        client.sync(durable=True)
        zarr.create_array(tmp_path / "day", data=np.full(state.shape, 5.0))
        state = update(ro.from_zarr(tmp_path / "day"))
        client.sync()
        shutil.rmtree(tmp_path / "day")
        cluster.restart()
        np.testing.assert_array_equal(state, update(np.full(1000, 5.0)))


def test_opened_replacement_is_stored_beside_a_new_array_of_its_shape(cluster, tmp_path):
    zarr.create_array(tmp_path / "day", data=np.ones(1000))
    with ro.connect(cluster) as client:
        state = ro.asarray(np.arange(1000.0))
        client.sync(durable=True)
        state = ro.from_zarr(tmp_path / "day")
        weights = ro.asarray(np.arange(1000.0))
        client.sync()
        shutil.rmtree(tmp_path / "day")
        assert (float(state.sum()), float(weights[1])) == (1000, 1)


def test_replacement_of_the_same_shape_that_does_not_fit_keeps_the_snapshot(tmp_path):
    options = {"executors_per_node": 1, "disk_limit": "12MiB", "data_directory": tmp_path / "data"}
    with ro.LocalCluster(2, "256MiB", **options) as cluster, ro.connect(cluster) as client:
        state = ro.asarray(np.arange(1 << 20))
        client.sync(durable=True)
        zarr.create_array(tmp_path / "day", shape=state.shape, dtype=complex)
        state = ro.from_zarr(tmp_path / "day") * 2
        with pytest.raises(ro.ClusterMemoryError, match="previous durable snapshot"):
            client.sync()
        superseded = client.session.inspect_core(lambda core: list(core.tables.snapshot.superseded.values()))
        dtypes = sorted((bool(value.versions), value.expression.dtype) for value in superseded)
        assert dtypes == [(False, np.dtype(complex)), (True, np.dtype(int))]


@pytest.mark.parametrize("is_other_dropped", [False, True])
def test_result_of_a_file_does_not_keep_a_commit_from_becoming_durable(cluster, tmp_path, is_other_dropped):
    with ro.connect(cluster) as client:
        state, other = ro.asarray(np.arange(1000.0)), [ro.asarray(np.arange(1000.0))]
        client.sync(durable=True)
        zarr.create_array(tmp_path / "day", data=np.ones(state.shape))
        celsius = ro.from_zarr(tmp_path / "day") - 273.15
        del other[:is_other_dropped]
        state = (state + 1).persist()
        durable_keys = client.session.inspect_core(lambda core: set(core.tables.snapshot.keys))
        assert state.register.key in durable_keys
        cluster.restart()
        np.testing.assert_array_equal([state, celsius], [np.arange(1000.0) + 1, np.ones(1000) - 273.15])


def test_close_after_the_cluster_does_not_repeat_a_refused_sync(tmp_path):
    options = {"executors_per_node": 1, "disk_limit": "12MiB", "data_directory": tmp_path}
    with ro.LocalCluster(2, "256MiB", **options) as cluster:
        client = ro.connect(cluster)
        state = ro.asarray(np.arange(1 << 20))
        client.sync(durable=True)
        state = state + 1
        with pytest.raises(ro.ClusterMemoryError):
            client.sync()
    client.close()
    assert client.session.is_closed


def test_unreadable_result_does_not_fail_a_sync(cluster, tmp_path):
    with ro.connect(cluster) as client:
        state = upload_ones()
        client.sync(durable=True)
        zarr.create_array(tmp_path / "day", data=np.ones(state.shape))
        anomaly = ro.from_zarr(tmp_path / "day") - state
        shutil.rmtree(tmp_path / "day")
        state = state + 1
        client.sync()
        cluster.restart()
        assert np.all(np.asarray(state) == 2)
        with pytest.raises(ro.SourceChangedError):
            anomaly.compute()


@pytest.mark.long
def test_oversized_anomaly_does_not_keep_an_update_from_becoming_durable(cluster, tmp_path):
    with ro.connect(cluster) as client:
        climatology, state = ro.asarray(np.arange(1 << 17)), upload_ones()
        client.sync(durable=True)
        anomaly = open_oversized_array(tmp_path / "archive") - climatology
        del climatology
        state = state + 1
        client.sync()
        cluster.restart()
        assert np.all(np.asarray(state) == 2)
        assert anomaly[3, 5].item() == -4


@pytest.mark.long
def test_result_of_files_alone_is_not_stored_when_a_stored_array_is_dropped(cluster, tmp_path):
    with ro.connect(cluster) as client:
        state, temporary = ro.asarray(np.zeros(1 << 17)), upload_ones()
        client.publish("temporary", temporary)
        client.sync(durable=True)
        converted = open_oversized_array(tmp_path / "archive") * 2 - 1
        small = converted[:40]
        for index in range(2):
            state = state + converted[index]
            client.sync()
        client.unpublish("temporary")
        del temporary
        client.sync()
        assert client.session.channel.stored_bytes < small.nbytes
        shutil.rmtree(tmp_path / "archive")
        cluster.restart()
        assert np.all(np.asarray(state) == 2)


@pytest.mark.long
def test_oversized_arrays_over_files_do_not_block_other_updates(cluster, tmp_path):
    with ro.connect(cluster) as client:
        state = ro.asarray(np.zeros(1 << 17))
        client.sync(durable=True)
        opened = open_oversized_array(tmp_path / "archive")
        state = state + opened[0]
        client.sync()
        anomaly = opened - state / 2
        state += anomaly[0]
        client.sync()
        client.sync(allow_references=True)
        state = state + anomaly[1]
        client.sync()
        cluster.restart()
        assert np.all(np.asarray(state) == 2)


@pytest.mark.long
def test_stale_snapshot_does_not_keep_the_last_node_from_returning_its_arrays():
    with ro.LocalCluster(2, "256MiB", executors_per_node=1, disk_limit="12MiB") as cluster:
        with ro.connect(cluster) as client:
            state = ro.asarray(np.ones(1 << 20), chunks=1 << 16)
            client.sync(durable=True)
            state += 1
            with pytest.raises(ro.ClusterMemoryError):
                client.sync()
        cluster.kill_node(0)
        wait_until(lambda: len(cluster.get_status().members) == 1)
        with ro.connect(cluster, recovery_timeout=5) as client:
            (state,) = client.recover_arrays().values()
            assert np.all(np.asarray(state) == 2)


@pytest.mark.long
@pytest.mark.parametrize("is_enlarged_later", [False, True])
def test_unrelated_array_that_exceeds_the_disks_is_reported_and_loses_no_update(is_enlarged_later):
    with (
        ro.LocalCluster(2, "256MiB", executors_per_node=1, disk_limit="40MiB") as cluster,
        ro.connect(cluster, commit_interval=1000) as client,
    ):
        state = ro.asarray(np.arange(1 << 20), chunks=1 << 16)
        client.sync(durable=True)
        state += 1
        unrelated = ro.map_blocks(np.sin, ro.arange(8 << 20, dtype=float, chunks=1 << 18), dtype=float)
        with pytest.raises(ro.ClusterMemoryError, match="67,108,864 bytes from"):
            client.sync()
        if is_enlarged_later:
            state = np.concatenate([state, state]) + 0
        del unrelated
        client.sync()
        cluster.restart()
        assert state.min().item() == 1
