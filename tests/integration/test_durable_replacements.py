"""A value of a file replaces a durable array only once a sync has read it."""

import shutil

import numpy as np
import pytest
import zarr

import reorder as ro

ELEMENT_COUNT = 250_000
VALUES = np.arange(1000.0)


@pytest.fixture
def cluster(tmp_path):
    options = {"executors_per_node": 1, "disk_limit": "24MiB", "data_directory": tmp_path / "data"}
    with ro.LocalCluster(2, "256MiB", **options) as cluster:
        yield cluster


def load_after_another_launch(path):
    result = ro.from_zarr(path) * 2
    assert result.max().item() == 2
    return result


@pytest.mark.long
@pytest.mark.parametrize(
    "load_array",
    [
        lambda path: ro.from_zarr(path) * 2,
        lambda path: ro.from_zarr(path)[::2] * 2,
        ro.from_zarr,
        load_after_another_launch,
    ],
)
def test_durable_array_outlasts_a_replacement_whose_file_is_removed_before_the_sync(
    cluster, tmp_path, load_array
):
    zarr.create_array(tmp_path / "day", data=np.ones(VALUES.shape))
    with ro.connect(cluster) as client:
        state = ro.asarray(VALUES)
        client.sync(durable=True)
        state = (state + 1).persist()
        state = load_array(tmp_path / "day")
        _counter = ro.asarray(np.arange(3)).persist()  # Its commit advances the snapshot.
        shutil.rmtree(tmp_path / "day")
        with pytest.warns(RuntimeWarning, match="recover_arrays.*SourceChangedError"):
            client.sync()
        del state, _counter
        client.sync()
    cluster.restart()
    with ro.connect(cluster) as client:
        (old_state,) = client.recover_arrays().values()
        np.testing.assert_array_equal(old_state, VALUES + 1)


@pytest.mark.long
@pytest.mark.parametrize(
    "statement",
    [
        "x, y = ro.from_zarr(path) * 2, y + 1",
        "loaded = ro.from_zarr(path) * 2; mask = y > 3; x = loaded; del loaded",
        "x, y = x + 0, y + 0; x = ro.from_zarr(path) * 2",
        "x = x + 0; x, y = ro.from_zarr(path) * 2, y + 1",
    ],
)
def test_other_arrays_of_its_shape_do_not_free_the_replaced_array(cluster, tmp_path, statement):
    zarr.create_array(path := tmp_path / "day", data=np.ones(VALUES.shape))
    with ro.connect(cluster) as client:
        variables = {"ro": ro, "path": path, "x": ro.asarray(VALUES), "y": ro.asarray(-VALUES)}
        client.sync(durable=True)
        exec(statement, variables)
        _counter = ro.asarray(np.arange(3)).persist()
        shutil.rmtree(path)
        with pytest.warns(RuntimeWarning, match="recover_arrays"):
            client.sync()
        assert any(np.array_equal(array.compute(), VALUES) for array in client.recover_arrays().values())


def test_recover_arrays_returns_the_replaced_array_without_a_sync(cluster, tmp_path):
    zarr.create_array(tmp_path / "day", data=np.ones(VALUES.shape))
    with ro.connect(cluster) as client:
        state = ro.asarray(VALUES)[::-1]
        client.sync(durable=True)
        state = ro.from_zarr(tmp_path / "day") * 2
        shutil.rmtree(tmp_path / "day")
        with pytest.raises(ro.SourceChangedError):
            state.compute()
        with pytest.warns(RuntimeWarning, match="recover_arrays"):
            (old_state,) = client.recover_arrays().values()
        np.testing.assert_array_equal(old_state, VALUES[::-1])


def test_sync_frees_the_replaced_array_once_it_has_stored_the_new_one(cluster, tmp_path):
    zarr.create_array(tmp_path / "day", data=np.ones(ELEMENT_COUNT))
    with ro.connect(cluster) as client:
        state = ro.asarray(np.arange(ELEMENT_COUNT))
        client.sync(durable=True)
        state = ro.from_zarr(tmp_path / "day") * 2
        client.sync()
        assert client.get_stats()["bytes_stored"] == state.nbytes
        assert not client.recover_arrays()


def test_dropped_durable_array_makes_space_beside_an_opened_variable(tmp_path):
    zarr.create_array(tmp_path / "day", data=np.ones(3))
    options = {"executors_per_node": 1, "disk_limit": "128MiB"}
    with ro.LocalCluster(1, "64MiB", **options) as cluster, ro.connect(cluster) as client:
        element_count = int(0.6 * client.session.get_free_bytes()) // 8
        state = ro.asarray(np.ones(element_count), chunks=1 << 16)
        client.sync(durable=True)
        _opened = ro.from_zarr(tmp_path / "day")
        del state
        assert ro.asarray(np.ones(element_count), chunks=1 << 16).sum().item() == element_count


@pytest.mark.parametrize("days_per_sync", [12, 1])
def test_opened_variables_leave_disk_space_for_a_later_array(cluster, tmp_path, days_per_sync):
    generator, paths = np.random.default_rng(0), [tmp_path / f"day{index}" for index in range(12)]
    for path in paths:
        zarr.create_array(path, data=generator.random(ELEMENT_COUNT))
    with ro.connect(cluster) as client:
        state, days = ro.asarray(generator.random(ELEMENT_COUNT)), []
        client.sync(durable=True)
        while len(days) < len(paths):
            days += [ro.from_zarr(path) for path in paths[len(days) :][:days_per_sync]]
            state = state + 1
            client.sync()
        _weights = ro.asarray(generator.random(4 * ELEMENT_COUNT))
        client.sync()
        state = days[0] + 0  # The budget of the opened variables is exhausted.
        client.sync()
        expected = zarr.open_array(paths[0])[:]
        shutil.rmtree(paths[0])
        np.testing.assert_array_equal(state, expected)
