"""A value of a file is stored when it is saved, even if it takes most of the cluster."""

import shutil

import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.primitives.public_pickles import MISSING_SOURCE_PICKLE
from reorder.primitives.remote import PrivatePayload
from tests.capacity_support import VALUES, connect_with_capacity, open_archive

pytestmark = pytest.mark.long

DTYPES = ["f8", "M8[s]", "S8", [("a", "i4"), ("b", "i4")]]


@pytest.fixture
def cluster():
    with ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


def save_array(client, values, operation, **options):
    if operation == "sync":
        client.sync(durable=True, **options)
        return values
    client.publish("values", values, **options)
    return client.get_published("values")


@pytest.mark.parametrize("operation", ["sync", "publish"])
@pytest.mark.parametrize("capacity", [1.2, 0.9])
def test_large_saved_variable_outlasts_its_file(cluster, tmp_path, operation, capacity):
    with connect_with_capacity(cluster, capacity) as client:
        values = open_archive(tmp_path)
        if capacity < 1:
            with pytest.raises(ro.ClusterMemoryError, match="allow_references=True"):
                save_array(client, values, operation)
            assert not client.get_published_names()
        else:
            values = save_array(client, values, operation)
            shutil.rmtree(tmp_path / "archive")
            np.testing.assert_array_equal(values + 1, VALUES + 1)
        np.testing.assert_array_equal(values.compute(), VALUES)


@pytest.mark.parametrize("operation", ["sync", "publish"])
def test_variable_that_does_not_fit_can_stay_a_reference(cluster, tmp_path, operation):
    with connect_with_capacity(cluster, 0.9) as client:
        values = save_array(client, open_archive(tmp_path), operation, allow_references=True)
        np.testing.assert_array_equal(values, VALUES)


@pytest.mark.parametrize("operation", ["sync", "publish"])
def test_variable_of_strings_outlasts_its_file(cluster, tmp_path, operation):
    names = np.array(["a", "bb", "ccc"], object)
    xr.Dataset({"name": ("x", names)}).to_zarr(tmp_path / "names", zarr_format=2)
    with ro.connect(cluster.address) as client:
        dataset = save_array(client, xr.open_zarr(tmp_path / "names"), operation)
        shutil.rmtree(tmp_path / "names")
        assert dataset.name.values.tolist() == names.tolist()


def create_corrupt_array(directory, values):
    """Return the path of the truncated chunk and its original bytes."""
    zarr.create_array(directory, data=values, chunks=(len(values) // 16, *values.shape[1:]), zarr_format=2)
    (chunk_path := max(directory.glob("1*"))).write_bytes((chunk := chunk_path.read_bytes())[:9])
    return chunk_path, chunk


@pytest.mark.parametrize("dtype", DTYPES)
def test_unreadable_reference_does_not_replace_a_published_value(cluster, tmp_path, dtype):
    create_corrupt_array(tmp_path, VALUES.view(dtype))
    with connect_with_capacity(cluster, 1.5) as client:
        _other_array = ro.asarray(VALUES)  # The variable fits neither beside nor in place of the old value.
        client.publish("values", ro.asarray(VALUES[:1]))
        with pytest.raises(ro.CorruptSourceError):
            client.publish("values", ro.from_zarr(tmp_path), allow_references=True)
        np.testing.assert_array_equal(client.get_published("values").compute(), VALUES[:1])


@pytest.mark.parametrize("dtype", DTYPES)
@pytest.mark.parametrize("old_row_count", [0, 1, len(VALUES)])
def test_publish_that_cannot_read_a_large_variable_changes_nothing(cluster, tmp_path, old_row_count, dtype):
    values = VALUES.view(dtype)
    chunk_path, chunk = create_corrupt_array(tmp_path, values)
    with connect_with_capacity(cluster, 1.5) as client:
        if old_row_count:
            client.publish("values", ro.asarray(VALUES[:old_row_count]))
        is_refused = old_row_count == len(VALUES)
        with pytest.raises(ro.ClusterMemoryError if is_refused else ro.CorruptSourceError):
            client.publish("values", ro.from_zarr(tmp_path))
        if old_row_count:
            np.testing.assert_array_equal(client.get_published("values").compute(), VALUES[:old_row_count])
        else:
            assert not client.session.get_published_names()
        chunk_path.write_bytes(chunk)
        if is_refused:
            client.unpublish("values")
        client.publish("values", ro.from_zarr(tmp_path))
        chunk_path.unlink()
        assert client.get_published("values").compute().tobytes() == values.tobytes()


def test_earlier_value_outlasts_a_file_that_is_removed_during_publish(cluster, tmp_path, monkeypatch):
    with connect_with_capacity(cluster, 1.5) as client:
        client.publish("values", ro.asarray(VALUES))
        values, publish = open_archive(tmp_path), client.session.publish
        monkeypatch.setattr(
            client.session, "publish", lambda *args: (shutil.rmtree(tmp_path / "archive"), publish(*args))
        )
        with pytest.raises(ro.ClusterMemoryError, match="unpublish"):
            client.publish("values", values)
        np.testing.assert_array_equal(client.get_published("values").compute(), VALUES)


def test_large_variable_can_be_published_again_under_its_name(cluster, tmp_path):
    with connect_with_capacity(cluster, 1.5) as client:
        values = open_archive(tmp_path)
        for _ in range(3):
            client.publish("values", values)
        client.unpublish("values")
        client.publish("values", values)
        values[0] = -1
        with pytest.raises(ro.ClusterMemoryError):
            client.publish("values", values)
        shutil.rmtree(tmp_path / "archive")
        np.testing.assert_array_equal(client.get_published("values").compute(), VALUES)


def test_variable_whose_blocks_cannot_be_replicated_stays_a_reference(tmp_path):
    zarr.create_array(tmp_path, shape=(3, 7_000_000), chunks=(1, 7_000_000), dtype="f8")[:] = 1
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB", disk_limit="32MiB") as cluster,
        ro.connect(cluster.address, commit_interval=1000) as client,
    ):
        values, counter = ro.from_zarr(tmp_path), ro.asarray(np.zeros(100_000))
        client.sync()
        counter += 1
        with pytest.raises(ro.ClusterMemoryError, match="allow_references"):
            client.publish("values", values)
        values = save_array(client, values, "publish", allow_references=True)
        assert values[0, 0].item() == counter[0].item() == 1


def test_published_reference_does_not_take_the_storage_of_a_derived_variable(cluster, tmp_path):
    with connect_with_capacity(cluster, 1.5) as client:
        values = open_archive(tmp_path)
        dimensions = [f"axis_{axis}" for axis in range(values.ndim)]
        dataset = xr.Dataset({"a": (dimensions, values), "b": (dimensions, values + 1)})
        client.publish("values", dataset, allow_references=True)
        shutil.rmtree(tmp_path / "archive")
        np.testing.assert_array_equal(client.get_published("values").b, VALUES + 1)


def test_reference_does_not_take_the_storage_of_a_derived_array(cluster, tmp_path):
    with connect_with_capacity(cluster, 1.5) as client:
        values = open_archive(tmp_path)
        derived = values + 1
        client.sync(durable=True, allow_references=True)
        shutil.rmtree(tmp_path / "archive")
        np.testing.assert_array_equal(derived, VALUES + 1)


def test_variable_that_fits_only_in_memory_does_not_fail_a_durable_sync(tmp_path):
    with (
        ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="64MiB", disk_limit="32MiB") as cluster,
        ro.connect(cluster.address) as client,
    ):
        ro.to_zarr(ro.ones(5 << 20, chunks=1 << 17), tmp_path / "ones")
        values = ro.from_zarr(tmp_path / "ones")
        client.sync(durable=True, allow_references=True)
        assert values.sum().item() == 5 << 20
        assert not client.get_faults()


@pytest.mark.parametrize("capacity", [1.2, 0.9])
def test_assignment_to_a_large_array_of_an_unlisted_store_outlasts_its_client(cluster, tmp_path, capacity):
    with connect_with_capacity(cluster, capacity) as client:
        values = open_archive(tmp_path)
        source = values.get_expression()
        source.source = PrivatePayload(source.source.data, MISSING_SOURCE_PICKLE)
        if capacity < 1:
            with pytest.raises(ro.ClusterMemoryError, match="a later client could not open its source"):
                values[0] = 0
            np.testing.assert_array_equal(values.compute(), VALUES)
            return
        values[0] = 0
        client.session.close(keep_arrays=True)
    with ro.connect(cluster.address) as client:
        (values,) = client.recover_arrays().values()
        np.testing.assert_array_equal(values[1:].compute(), VALUES[1:])


@pytest.mark.parametrize("capacity", [1.2, 2.1])
def test_assigned_array_of_an_unlisted_store_can_be_updated(cluster, tmp_path, capacity):
    with connect_with_capacity(cluster, capacity):
        values = open_archive(tmp_path)
        source = values.get_expression()
        source.source = PrivatePayload(source.source.data, MISSING_SOURCE_PICKLE)
        values[0] = 0
        values += 1
        np.testing.assert_array_equal(values[1:].compute(), VALUES[1:] + 1)
