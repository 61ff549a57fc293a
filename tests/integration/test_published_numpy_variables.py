"""The large NumPy variables of a published object are stored on the nodes, and not in the catalog."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.files.object_store.block_store import open_block_store
from reorder.primitives.expressions import Source
from reorder.protocol import link
from reorder.xarray.checkpoint_resumption import list_published_names
from reorder.xarray.checkpoints import publish_checkpoint
from tests.faults.test_refill import kill_holders
from tests.integration.test_automatic_checkpoints import (
    connect_to_new_cluster,
    list_latest_names,
    start_cluster,
)
from tests.integration.test_read_only_client import pulls, reader, writer  # noqa: F401

VALUES = np.random.default_rng(0).random((4, 200, 300))


def make_dataset():
    variables = {
        "tas": (("season", "y", "x"), VALUES.copy(), {"units": "K"}),
        "swapped": (("y", "x"), np.asfortranarray(VALUES[0]).astype(">f8")),
        "day": (("y", "x"), (VALUES[1] * 1e18).astype("M8[ns]")),
        "label": (("y", "x"), VALUES[2].astype("U4")),
    }
    return xr.Dataset(variables, {"lat": (("y", "x"), VALUES[3]), "station": np.arange(40_000)})


def assert_numpy_variables(actual, expected):
    xr.testing.assert_identical(actual, expected)
    for name, variable in expected.variables.items():
        assert (type(actual[name].data), actual[name].dtype) == (np.ndarray, variable.dtype)


@pytest.fixture
def small_catalog(monkeypatch):
    monkeypatch.setattr(link, "MAX_BINDING_BYTES", VALUES.nbytes // 2)


@pytest.mark.usefixtures("small_catalog")
def test_variables_above_the_size_of_the_catalog_return_as_numpy_arrays(writer):  # noqa: F811
    dataset = make_dataset()
    writer.publish("dataset", dataset)
    writer.publish("array", dataset.tas)
    writer.publish("tree", tree := xr.DataTree.from_dict({"run": dataset}))
    assert_numpy_variables(dataset, make_dataset())
    assert type(tree["run/tas"].data) is np.ndarray
    dataset.tas[...] = writer.get_published("dataset").tas[...] = 0
    assert_numpy_variables(writer.get_published("dataset"), make_dataset())
    assert_numpy_variables(writer.get_published("tree")["run"].to_dataset(), make_dataset())
    assert_numpy_variables(writer.get_published("array").to_dataset(), make_dataset().tas.to_dataset())


def test_reader_downloads_a_variable_when_it_is_used(writer, reader, pulls):  # noqa: F811
    writer.publish("dataset", make_dataset())
    dataset = reader.get_published("dataset")
    assert not pulls
    assert dataset.tas[1, 2, 3] == VALUES[1, 2, 3]
    assert len(pulls) == 1
    xr.testing.assert_identical(dataset.load(), make_dataset())


@pytest.mark.usefixtures("small_catalog")
def test_refused_header_rolls_back_no_earlier_launch(writer):  # noqa: F811
    counter = ro.zeros(1000).persist()
    counter += 1
    with pytest.raises(ro.ClusterMemoryError, match="MAX_BINDING_BYTES") as caught:
        writer.publish("dataset", xr.Dataset(attrs={"values": VALUES}))
    assert ro.get_fault(caught.value).operation == "publish_object"
    assert counter[0] == 1


@pytest.mark.long
def test_automatic_checkpoint_keeps_the_variables_as_numpy_arrays(tmp_path):
    with connect_to_new_cluster(tmp_path) as client:
        client.publish("dataset", make_dataset().assign(chunked=("step", ro.arange(6, chunks=2))))
        client.publish("array", make_dataset().tas)
    with connect_to_new_cluster(tmp_path) as client:
        for dataset in (client.get_published("dataset"), ro.restore(tmp_path)["dataset"]):
            assert isinstance(dataset.chunked.data, ro.Array)
            assert_numpy_variables(dataset.drop_vars("chunked"), make_dataset())
        assert_numpy_variables(client.get_published("array").to_dataset(), make_dataset().tas.to_dataset())


@pytest.mark.long
def test_lost_variables_are_refilled_from_the_automatic_checkpoint(tmp_path):
    with (
        start_cluster(tmp_path, nodes=4, hosts=4) as cluster,
        ro.connect(cluster, data_loss_timeout=0.5) as client,
    ):
        client.publish("dataset", make_dataset())
        kill_holders(cluster, client)
        assert_numpy_variables(client.get_published("dataset"), make_dataset())


@pytest.mark.long
def test_automatic_checkpoint_has_a_data_array_with_a_distributed_coordinate(tmp_path):
    with connect_to_new_cluster(tmp_path) as client:
        client.publish("tas", xr.DataArray(ro.ones(6, chunks=2), {"lat": ("x", ro.arange(6, chunks=2))}, "x"))
    with connect_to_new_cluster(tmp_path) as client:
        np.testing.assert_array_equal(client.get_published("tas").lat, np.arange(6))


def describe_metadata(dtype):
    fields = {name: describe_metadata(dtype[name].base) for name in dtype.names or ()}
    return dtype, dtype.metadata, fields


def make_annotated_dataset(length):
    enum = np.dtype("u1", metadata={"enum": {"land": 0, "sea": 1}})
    record = np.dtype(
        [("kind", enum), ("pair", enum, 2), ("nested", [("kind", enum)]), ("depth", "f8")], True
    )
    dtypes = {"enum": enum, "record": record, "both": np.dtype(record, metadata={"version": 2})}
    generator = np.random.default_rng(0)
    variables = {
        name: ("x", generator.integers(0, 64, length * dtype.itemsize, "u1").view(dtype))
        for name, dtype in dtypes.items()
    }
    labels = np.array(["a", "b"], np.dtype(object, metadata={"element_type": str}))
    return xr.Dataset(variables | {"labels": ("y", labels)})


def assert_equal_metadata(actual, expected):
    for name, variable in expected.variables.items():
        assert describe_metadata(actual[name].dtype) == describe_metadata(variable.dtype)
        assert describe_metadata(actual[name].values.dtype) == describe_metadata(variable.dtype)
        np.testing.assert_array_equal(actual[name].values, variable.values)


@pytest.mark.usefixtures("small_catalog")
def test_large_variable_keeps_the_metadata_of_its_dtype(writer, reader):  # noqa: F811
    writer.publish("surface", expected := make_annotated_dataset(2_000_000))
    assert_equal_metadata(writer.get_published("surface"), expected)
    assert_equal_metadata(reader.get_published("surface")[["enum"]], expected[["enum"]])
    assert_equal_metadata(reader.get_published("surface").isel(x=slice(5)), expected.isel(x=slice(5)))


@pytest.mark.long
def test_resumed_variables_keep_the_metadata_of_their_dtypes(tmp_path):
    datasets = {f"surface{length}": make_annotated_dataset(length) for length in (4, 5000, 300_000)}
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        for name, dataset in datasets.items():
            client.publish(name, dataset)
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        client.publish("step", ro.arange(3))  # The next checkpoint shares the resumed variables.
        assert list_latest_names(tmp_path) == sorted([*datasets, "step"])
        for name, dataset in datasets.items():
            assert_equal_metadata(client.get_published(name), dataset)
            assert_equal_metadata(ro.restore(tmp_path)[name], dataset)


def test_each_large_variable_of_a_tree_is_published_as_a_reference(writer, tmp_path):  # noqa: F811
    dataset = make_dataset().assign_attrs(weights=VALUES[0].copy())
    values = {"tree": xr.DataTree.from_dict({"run": dataset}), "array": dataset.tas}
    writer.checkpoint(tmp_path, values)
    publish_checkpoint(writer.session, open_block_store(tmp_path), "cluster")
    names = list_published_names(writer.session)
    for name, variable_count in {"tree": 5, "array": 2}.items():
        expression_types = [type(value.expression) for value in names.list_values([name])]
        assert expression_types[1:] == [Source] * variable_count
    assert_numpy_variables(writer.get_published("tree")["run"].to_dataset(), dataset)
    assert_numpy_variables(writer.get_published("array").to_dataset(), dataset.tas.to_dataset())


@pytest.mark.long
def test_cluster_with_less_capacity_than_the_variables_resumes_them(tmp_path):
    options = {"executors_per_node": 1, "disk_limit": "1MiB", "checkpoint": tmp_path}
    result = xr.DataArray(np.ones((8, 1000, 1000)))
    with ro.LocalCluster(2, "512MiB", **options) as cluster, ro.connect(cluster) as client:
        client.publish("result", result)
        client.publish("state", ro.arange(5))
    with ro.LocalCluster(2, "128MiB", **options) as cluster, ro.connect(cluster) as client:
        np.testing.assert_array_equal(client.get_published("state"), np.arange(5))
        xr.testing.assert_identical(client.get_published("result"), result)


@pytest.mark.long
def test_reader_takes_the_variables_that_a_restart_has_lost_from_the_checkpoint(tmp_path):
    options = {"nodes": 1, "data_directory": tmp_path / "data"}
    with start_cluster(tmp_path / "store", **options) as cluster, ro.connect(cluster) as client:
        client.publish("dataset", make_dataset().assign(chunked=("step", ro.asarray(VALUES.ravel())[::-1])))
        client.publish("changed", ro.asarray(VALUES))
        client._checkpointer.write_changes()
        client.publish("changed", ro.asarray(VALUES + 1))
        cluster.restart()
        with ro.connect(cluster, read_only=True, data_loss_timeout=0.1) as reading_client:
            dataset = reading_client.get_published("dataset")
            np.testing.assert_array_equal(dataset.chunked[5:], VALUES.ravel()[::-1][5:])
            xr.testing.assert_identical(dataset.drop_vars("chunked").load(), make_dataset())
            with pytest.raises(ro.DataLostError):
                reading_client.get_published("changed").compute()
        client.unpublish("changed")
