"""Which arrays a write reaches, also after an error."""

from contextlib import suppress

import numpy as np
import pytest
import xarray as xr
from numpy.testing import assert_array_equal

import reorder as ro
from reorder.xarray.compat import datasets
from tests.support import mark_long_seeds

VALUES = np.arange(24.0).reshape(6, 4)
DERIVATIONS = [
    lambda data: data.rename("derived"),
    lambda data: data.copy(deep=False),
    lambda data: data.copy(),
    lambda data: data[::-1],
    lambda data: data.T,
    lambda data: data.chunk(),
]


@pytest.fixture
def open_dataset(client, tmp_path):
    xr.Dataset(dict.fromkeys("tu", (("time", "x"), VALUES))).to_netcdf(tmp_path / "data.nc")
    return lambda: xr.open_dataset(tmp_path / "data.nc", chunks={"time": 2})


def fail_in_write(data):
    with pytest.raises(IndexError):
        data.data[ro.asarray([0, 99])] = -1


def discard_write(data):
    with pytest.raises(ZeroDivisionError), ro.deferred():
        ro.zeros(4).map_blocks(lambda tile: 1 // 0, dtype=float)
        data[0] = -1


@pytest.mark.parametrize("seed", mark_long_seeds(range(12), 2))
def test_program_with_failed_writes_equals_the_program_without_them(open_dataset, seed):
    def run_program(failing_functions):
        generator, variables = np.random.default_rng(seed), [open_dataset()["t"]] * 4
        for step in range(24):
            source, target, action = generator.integers([4, 4, len(DERIVATIONS) + 3])
            if action < 2:
                failing_functions[action](variables[source])
            elif action == 2:
                variables[source][target] = 100 + step
            else:
                variables[target] = DERIVATIONS[action - 3](variables[source])
        for index, variable in enumerate(variables):
            variable[index, index] = 200 + index
        return [variable.values.tolist() for variable in variables]

    assert run_program([fail_in_write, discard_write]) == run_program([id, id])


def test_copy_stays_independent_after_a_discarded_write(open_dataset):
    dataset = open_dataset()
    discard_write(copy := dataset["t"].copy(deep=False))
    copy = copy.data.reshape(-1)
    dataset["t"][...] = 0
    assert_array_equal(copy.compute(), VALUES.ravel())


@pytest.mark.parametrize("convert_dataset", [xr.Dataset.copy, xr.DataTree])
def test_write_reaches_the_dataset_after_another_variable_is_assigned(open_dataset, convert_dataset):
    data = convert_dataset(open_dataset())
    variable = data["t"]
    data["weights"] = data["u"] * 2
    variable[0] = -1
    assert data["t"].values[0, 0] == -1


def test_selection_of_a_deep_copy_is_an_alias(open_dataset):
    opened = open_dataset()["t"]
    copy = opened.copy()
    copy.isel(time=0)[:] = -1
    assert (opened.values[0, 0], copy.values[0, 0]) == (0, -1)


@pytest.mark.parametrize("file_count", [1, 2])
def test_selection_of_combined_files_is_a_copy(open_dataset, tmp_path, file_count):
    opened = xr.open_mfdataset([tmp_path / "data.nc"] * file_count, combine="nested", concat_dim="time")["t"]
    opened.isel(time=0)[:] = -1
    assert opened.values[0, 0] == 0


def test_vindex_writes_an_opened_variable(open_dataset):
    opened = open_dataset()["t"]
    opened.data.vindex[[0], [0]] = -1
    assert opened.values[0, 0] == -1


def test_distributed_scalar_index_gives_a_view(client):
    array = ro.asarray(VALUES, chunks=2)
    array[array[:, 0].argmax()][1] = -1
    assert array.compute()[-1, 1] == -1


@pytest.mark.parametrize(("name", "value"), [("shape", (4, 6)), ("dtype", np.dtype(int))])
def test_metadata_is_read_only(client, name, value):
    with pytest.raises(AttributeError, match=name):
        setattr(ro.asarray(VALUES), name, value)


@pytest.mark.long
def test_assignment_to_a_dataset_needs_room_for_one_variable(tmp_path):
    source = xr.Dataset({name: (("time", "x"), np.ones((250, 1000))) for name in "abcdefghij"})
    options = {"executors_per_node": 1, "memory_limit": "64MiB", "disk_limit": "16MiB"}
    with ro.LocalCluster(nodes=2, **options) as cluster, ro.connect(cluster.address):
        dataset = source.chunk(time=50).persist()
        dataset[{"x": 0}] = np.nan
        assert dataset["j"].count() == 250 * 999
        source.to_netcdf(tmp_path / "data.nc")
        dataset = xr.open_dataset(tmp_path / "data.nc", chunks={"time": 50})
        key = {"time": slice(240)}
        dataset[key] = source[key] * 2
        with pytest.raises(ro.ClusterMemoryError, match="one variable at a time"):
            dataset[key] = source[key] * 3
        assert [item[0, 0].item() for item in dataset.values()] == [2] * 10
        for name in dataset:
            dataset[name][key] = source[name][key] * 3
        assert dataset["j"][0, 0] == 3


@pytest.mark.parametrize("has_capacity", [True, pytest.param(False, marks=pytest.mark.long)])
def test_failed_assignment_to_a_dataset_changes_no_variable(
    any_mode_client, tmp_path, monkeypatch, has_capacity
):
    if not has_capacity:
        monkeypatch.setattr("reorder.xarray.compat.datasets._can_store_copies", lambda arrays: False)
    source = xr.Dataset({name: ("x", np.ones(4)) for name in "tu"})
    source.to_zarr(tmp_path / "source", consolidated=False)
    (tmp_path / "source/u/c/0").write_bytes(b"damaged")
    target = xr.Dataset({name: ("x", ro.asarray(np.zeros(8), chunks=2)) for name in "tu"})
    with suppress(ro.CorruptSourceError, RuntimeError):
        target[{"x": slice(4)}] = xr.open_zarr(tmp_path / "source", consolidated=False)
        any_mode_client.sync()
    assert not target.to_dataarray().values.any()


def test_late_error_of_an_assignment_without_capacity_changes_no_variable(client, tmp_path, monkeypatch):
    def assign_and_damage_source(variable, key, value):
        assign_variable(variable, key, value)
        (tmp_path / "source/u/c/0").write_bytes(b"damaged")

    source = xr.Dataset({name: ("x", np.ones(4)) for name in "tu"})
    source.to_zarr(tmp_path / "source", consolidated=False)
    target = xr.Dataset({name: ("x", ro.asarray(np.zeros(8), chunks=2)) for name in "tu"})
    opened, assign_variable = xr.open_zarr(tmp_path / "source", consolidated=False), xr.Variable.__setitem__
    monkeypatch.setattr(datasets, "_can_store_copies", lambda arrays: False)
    monkeypatch.setattr(xr.Variable, "__setitem__", assign_and_damage_source)
    with pytest.raises(ro.SourceChangedError):
        target[{"x": slice(4)}] = opened
    assert not target.to_dataarray().values.any()


@pytest.mark.parametrize(
    "key",
    [
        {"x": 0},
        {"x": slice(None)},
        {"time": slice(5, 0, -2), "x": slice(1, 3)},
        {"time": [4, 0, 3]},
        {"time": np.arange(6) % 2 == 0, "x": [0, 3]},
        {"time": xr.DataArray([1, 5], dims="point"), "x": xr.DataArray([3, 0], dims="point")},
    ],
)
def test_assignment_to_a_dataset_by_patches_matches_xarray(client, monkeypatch, key):
    monkeypatch.setattr(datasets, "_can_store_copies", lambda arrays: False)
    expected = xr.Dataset({"t": (("time", "x"), VALUES.copy()), "u": (("x", "time"), VALUES.T + 100)})
    actual = expected.chunk(2).persist()
    for dataset in (actual, expected):
        for _ in range(2):
            dataset[key] = -2 * dataset[key]
    xr.testing.assert_identical(actual.compute(), expected)


def test_isel_of_two_distributed_scalars_gives_a_view(client):
    data = xr.DataArray(ro.zeros((2, 2, 2)), dims=("time", "y", "x"))
    data.isel(y=ro.asarray(1), x=ro.asarray(0))[:] = 1
    assert data.values[:, 1, 0].all()


def test_numpy_stack_of_opened_variables_is_an_ordinary_array(open_dataset):
    stacked = np.stack([item.data for item in open_dataset().values()])
    stacked[0][:] = -1
    assert stacked.min() == -1


def test_rolled_variable_is_an_ordinary_array(open_dataset):
    rolled = open_dataset()["t"].roll(x=1)
    rolled.isel(time=0)[:] = -1
    assert rolled.min() == -1


def test_reshaped_array_is_a_view_of_its_opened_variable(open_dataset):
    opened = open_dataset()["t"]
    copy, flat = opened.copy(deep=False), opened.data.reshape(-1)
    flat[0] = -1
    opened[0, 1] = -2
    assert opened.values[0, :2].tolist() == flat[:2].tolist() == [-1, -2]
    assert_array_equal(copy.values, VALUES)


@pytest.mark.long
def test_discarded_addition_to_a_dataset_keeps_its_values(client):
    dataset = xr.Dataset({"t": ("x", ro.zeros(4))})
    with pytest.raises(ZeroDivisionError), ro.deferred():
        ro.zeros(4).map_blocks(lambda tile: 1 // 0, dtype=float)
        dataset += 1
    assert not dataset["t"].values.any()


def test_write_reaches_the_dataset_after_its_variable_is_assigned_to_itself(open_dataset):
    dataset = open_dataset()
    dataset["t"] = variable = dataset["t"]
    variable[0] = -1
    assert dataset["t"].values[0, 0] == -1


@pytest.mark.long
@pytest.mark.parametrize(
    "derive_variable",
    [
        lambda data: data.stack(cell=[...]).unstack(),
        lambda data: data.conj(),
        lambda data: data.stack(cell=["x"]),
    ],
    ids=["unstack", "conj", "stack"],
)
def test_selection_of_a_rearranged_opened_variable_is_an_alias(open_dataset, derive_variable):
    derived = derive_variable(opened := open_dataset()["t"])
    derived[0][:] = -1
    assert derived.min() == -1
    assert_array_equal(opened.values, VALUES)


def test_rows_of_an_opened_array_are_aliases(open_dataset):
    dataset = open_dataset()
    copy = dataset.copy()
    for row in dataset["t"].data:
        row += 1
    assert_array_equal(dataset["t"].values, VALUES + 1)
    assert_array_equal(copy["t"].values, VALUES)
