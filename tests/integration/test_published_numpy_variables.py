"""The large NumPy variables of a published object are stored on the nodes, and not in the catalog."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.protocol import link
from tests.faults.test_refill import kill_holders
from tests.integration.test_automatic_checkpoints import connect_to_new_cluster, start_cluster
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


def test_large_variable_keeps_the_metadata_of_its_dtype(writer):  # noqa: F811
    dtype = np.dtype("u1", metadata={"enum": {"land": 0, "sea": 1}})
    writer.publish("surface", xr.DataArray(np.ones(400_000, dtype)))
    assert writer.get_published("surface").dtype.metadata == dtype.metadata


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="resuming uploads NumPy variables")
def test_cluster_with_less_capacity_than_the_variables_resumes_them(tmp_path):
    options = {"executors_per_node": 1, "disk_limit": "1MiB", "checkpoint": tmp_path}
    result = xr.DataArray(np.ones((8, 1000, 1000)))
    with ro.LocalCluster(2, "512MiB", **options) as cluster, ro.connect(cluster) as client:
        client.publish("result", result)
        client.publish("state", ro.arange(5))
    with ro.LocalCluster(2, "128MiB", **options) as cluster, ro.connect(cluster) as client:
        np.testing.assert_array_equal(client.get_published("state"), np.arange(5))
        xr.testing.assert_identical(client.get_published("result"), result)
