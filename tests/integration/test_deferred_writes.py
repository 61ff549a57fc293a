"""compute=False, and writes of Dask data, keep the guarantees of a plain write."""

import pickle
from pathlib import Path

import dask
import dask.array
import netCDF4
import numpy as np
import pytest
import xarray as xr

from reorder.errors import SourceChangedError
from reorder.xarray import dask_writes
from reorder.xarray.storing import PendingWrite
from tests.integration.test_file_updates import PACKING, make_dataset, pytestmark, read_files  # noqa: F401
from tests.integration.test_stored_values import make_vector, write_file


def test_second_update_writes_only_the_chunked_variables(tmp_path):
    dataset = make_dataset().chunk().assign(step=("y", np.zeros(3)))
    pending = dataset.to_netcdf(path := tmp_path / "a.nc", compute=False)
    dataset["step"] += 1
    with netCDF4.Dataset(path, "a") as file:
        file["t"].units = "degC"
    pending.compute()
    stored = xr.load_dataset(path)
    xr.testing.assert_equal(stored.t, make_dataset().t)
    assert (stored.t.units, stored.step.values.tolist()) == ("degC", [0, 0, 0])


@pytest.mark.parametrize(
    "options",
    [
        {"encoding": {"t": {"missing_value": 1e20}}},
        {"unlimited_dims": ["time"]},
        {"unlimited_dims": ["time"], "engine": "scipy"},
        {"mode": "a"},
    ],
)
def test_second_update_accepts_the_file_of_the_first(tmp_path, options):
    make_dataset().rename(t="u").to_netcdf(path := tmp_path / "a.nc")
    dataset = make_dataset().drop_vars("time").assign_coords(depth=("y", [5.0, 6.0, 7.0]))
    dataset.chunk(time=2).to_netcdf(path, compute=False, **options).compute()
    xr.testing.assert_equal(xr.load_dataset(path, drop_variables="time").t, dataset.t)


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_second_update_refuses_a_variable_with_another_fill_value(tmp_path, name):
    dataset, path = make_vector([1, np.nan, -2]).chunk(), tmp_path / name
    pending = write_file(dataset, path, compute=False, encoding={"v": {"dtype": "int16", "_FillValue": -1}})
    write_file(xr.zeros_like(dataset), path, mode="w", encoding={"v": {"dtype": "int16", "_FillValue": -2}})
    with pytest.raises(SourceChangedError, match="compute=False"):
        pending.compute()


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_dask_data_survives_the_replacement_of_its_source(tmp_path, name):
    write_file(make_dataset(), path := tmp_path / name)
    with xr.open_dataset(path, chunks={}, chunked_array_type="dask") as opened:
        pending = write_file(opened + 1, path, mode="w", compute=False)
    pending.compute()
    xr.testing.assert_equal(xr.load_dataset(path), make_dataset() + 1)


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_second_update_refuses_other_labels(tmp_path, name):
    pending = write_file(make_dataset().chunk(), tmp_path / name, compute=False)
    write_file(make_dataset().isel(y=[2, 1, 0]).chunk(), tmp_path / name, mode="w")
    with pytest.raises(SourceChangedError, match="compute=False"):
        pending.compute()


def test_deferred_appends_and_groups_do_not_invalidate_each_other(tmp_path):
    make_dataset(0, 2).to_zarr(store := tmp_path / "a.zarr")
    parts = [make_dataset(start, start + 3).chunk() for start in (2, 5)]
    writes = [part.to_zarr(store, append_dim="time", compute=False) for part in parts]
    for name, part in zip("ab", parts, strict=True):
        writes.append(part.to_netcdf(tmp_path / "a.nc", mode="a", group=name, compute=False))
    dask.compute(*writes)
    xr.testing.assert_equal(xr.load_dataset(store), make_dataset(0, 8))
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "a.nc", group="a"), make_dataset(2, 5))


def test_deferred_write_to_a_file_object_is_checked(tmp_path):
    with (tmp_path / "a.nc").open("wb") as file, pytest.raises(ValueError, match="cannot be stored"):
        make_vector([1e6]).chunk().to_netcdf(
            file, engine="scipy", encoding={"v": PACKING}, compute=False
        ).compute()


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_dask_data_survives_the_update_of_its_source_variable(tmp_path, name):
    write_file(make_dataset(), path := tmp_path / name)
    with xr.open_dataset(path, chunks={}, chunked_array_type="dask") as opened:
        pending = write_file((make_dataset() + 1).assign(previous=opened.t), path, mode="a", compute=False)
    pending.compute()
    np.testing.assert_array_equal(xr.load_dataset(path).previous, make_dataset().t)


def test_dask_template_from_another_group_is_not_computed(tmp_path):
    for group in "ab":
        make_dataset().to_zarr(tmp_path, group=group)
    template = xr.open_zarr(tmp_path, group="a", chunked_array_type="dask")
    template.t.data = template.t.data.map_blocks(lambda block: 1 / 0, meta=np.empty((0, 0)))
    pending = template.to_zarr(tmp_path, group="b", mode="w", compute=False)
    with pytest.raises(ZeroDivisionError):
        pending.compute()


def test_dask_compute_performs_the_writes_in_order_before_it_calls_the_scheduler():
    events = []

    def run_graph(*args, **options):
        events.append("scheduler")
        return dask.get(*args, **options)

    writes = [PendingWrite(lambda index=index: events.append(index)) for index in range(3)]
    assert dask.compute(writes, scheduler=run_graph) == ([None] * 3,)
    assert events == [0, 1, 2, "scheduler"]


def test_copy_in_another_process_refuses_to_write(tmp_path):
    pending = make_dataset().chunk(chunked_array_type="dask").to_netcdf(tmp_path / "a.nc", compute=False)
    with pytest.raises(RuntimeError, match="another process"):
        pickle.loads(pickle.dumps(pending)).compute()


@pytest.mark.long
def test_blocks_of_worker_processes_keep_the_rest_of_a_chunk(tmp_path):
    make_vector(np.ones(8)).chunk(x=4).to_zarr(url := f"memory://{tmp_path}")
    update = make_vector(np.arange(5.0)).chunk(x=(3, 2), chunked_array_type="dask")
    with dask.config.set(scheduler="processes", num_workers=1):
        update.to_zarr(url, mode="a", region={"x": slice(1, 6)})
    assert xr.open_zarr(url).v.values.tolist() == [1, 0, 1, 2, 3, 4, 1, 1]


@pytest.mark.long
def test_blocks_of_worker_processes_must_have_the_declared_shape(tmp_path):
    differences = dask.array.arange(6.0, chunks=3).map_blocks(np.diff, dtype=float)
    with dask.config.set(scheduler="processes", num_workers=1), pytest.raises(ValueError, match="for chunks"):
        xr.Dataset({"v": ("x", differences)}).to_netcdf(tmp_path / "a.nc")
    assert not (tmp_path / "a.nc").exists()


@pytest.mark.parametrize("engine", ["netcdf4", "scipy"])
def test_second_update_accepts_an_added_coordinate(tmp_path, engine):
    expected, path = make_vector([1.0, 2.0]).assign_coords(x=[10, 20]), tmp_path / "a.nc"
    pending = expected.drop_vars("x").chunk().to_netcdf(path, engine=engine, compute=False)
    expected[["x"]].to_netcdf(path, engine=engine, mode="a")
    pending.compute()
    xr.testing.assert_equal(xr.load_dataset(path), expected)


@pytest.mark.parametrize(("method", "engine"), [("to_zarr", "zarr"), ("to_netcdf", "netcdf4")])
def test_dask_task_reads_the_replaced_file_by_a_computed_path(tmp_path, method, engine):
    calls = []

    def read_values(directory):
        calls.append(None)
        return xr.load_dataset(f"{directory}/a", engine=engine).v.values

    getattr(xr.Dataset({"v": ("x", np.ones(3))}), method)(tmp_path / "a")
    values = dask.array.from_delayed(dask.delayed(read_values)(tmp_path), (3,), float).rechunk(2)
    dataset = xr.Dataset({"v": ("x", values + 1), "total": ((), values.sum())})
    getattr(dataset, method)(tmp_path / "a", mode="w", compute=False).compute()
    stored = xr.load_dataset(tmp_path / "a", engine=engine)
    assert (stored.v.values.tolist(), stored.total.item(), len(calls)) == ([2, 2, 2], 3, 1)


@pytest.mark.parametrize("form", ["function", "pathlib", "pattern", "group", "group of output"])
def test_library_reads_the_replaced_file_by_a_computed_path(tmp_path, monkeypatch, form):
    monkeypatch.chdir(tmp_path)
    load = dask.delayed(xr.load_dataset)
    opened = {
        "function": load(dask.delayed(lambda year: year + ".nc")("2020")),
        "pathlib": load(dask.delayed(Path()) / dask.delayed(str.lower)("2020.NC")),
        "pattern": dask.delayed(xr.open_mfdataset)(f"{tmp_path}/*.nc", chunked_array_type="dask"),
        "group": load("a.zarr", group="ocean"),
        "group of output": load("output", group="a.zarr", engine="zarr", consolidated=False),
    }[form]
    path, options = (Path("a.zarr"), {"group": "ocean"}) if form == "group" else (Path("2020.nc"), {})
    if form == "group of output":
        xr.Dataset().to_zarr("output", consolidated=False)
        path = Path("output/a.zarr")
    write_file(make_vector(np.ones(3)), path, **options)
    dataset = xr.Dataset({"v": ("x", dask.array.from_delayed(opened["v"].values, (3,), float) * 2)})
    write_file(dataset, path, mode="w", compute=False, **options).compute()
    assert xr.load_dataset(path, **options).v.values.tolist() == [2, 2, 2]


def test_large_graph_that_names_only_other_files_replaces_its_target(tmp_path, monkeypatch):
    monkeypatch.setattr(dask_writes, "_fits_in_memory", lambda byte_count: False)
    monkeypatch.chdir(tmp_path)
    for name in ("a.nc", "a.zarr", "b.nc"):
        write_file(make_vector(np.ones(3)), tmp_path / name)
    loaded = dask.array.from_delayed(dask.delayed(xr.load_dataset)("a.nc")["v"].values, (3,), float)
    first, second = (
        xr.open_dataset(name, chunks=2, chunked_array_type="dask") for name in ("a.nc", "a.zarr")
    )
    (first + second.rolling(x=1).mean() + loaded).to_netcdf("b.nc", compute=False).compute()
    assert xr.load_dataset("b.nc").v.values.tolist() == [3, 3, 3]


@pytest.mark.parametrize("directory", ["output", "data"])
def test_large_template_replaces_a_target_below_the_name_of_an_attribute(tmp_path, monkeypatch, directory):
    monkeypatch.setattr(dask_writes, "_fits_in_memory", lambda byte_count: False)
    monkeypatch.chdir(tmp_path)
    template = xr.Dataset({"v": ("x", dask.array.zeros(4, chunks=2) + 1)}, {"x": np.arange(4)})
    for _ in range(2):
        template.interp(x=[0.5]).to_zarr(f"{directory}/a.zarr", mode="w", compute=False, consolidated=False)


def make_opaque_dataset(read_values, *args):
    return xr.Dataset({"v": ("x", dask.array.from_delayed(dask.delayed(read_values)(*args), (3,), float))})


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
@pytest.mark.parametrize("is_large", [False, True])
def test_target_is_kept_if_a_possible_reader_cannot_be_loaded(tmp_path, monkeypatch, name, is_large):
    errors = [] if is_large else [TimeoutError("transient")]

    def read_values(directory):
        if errors:
            raise errors.pop()
        return xr.load_dataset(f"{directory}/{name}").v.values + 1

    monkeypatch.setattr(dask_writes, "_fits_in_memory", lambda byte_count: not is_large)
    write_file(make_vector(np.ones(3)), path := tmp_path / name)
    old_files, dataset = read_files(tmp_path), make_opaque_dataset(read_values, tmp_path)
    with pytest.raises(ValueError if is_large else TimeoutError, match=r"pass compute=True|transient"):
        write_file(dataset, path, mode="w", compute=False)
    assert read_files(tmp_path) == old_files
    write_file(dataset, path, mode="w")
    assert xr.load_dataset(path).v.values.tolist() == [2, 2, 2]


@pytest.mark.parametrize("options", [{"mode": "a"}, {"mode": "w", "group": "new"}])
def test_large_template_that_replaces_nothing_is_not_computed(tmp_path, monkeypatch, options):
    monkeypatch.setattr(dask_writes, "_fits_in_memory", lambda byte_count: False)
    xr.Dataset({"old": ("x", np.ones(3))}).to_zarr(tmp_path)
    template = make_opaque_dataset(pytest.fail, "the template was computed").assign(u=("x", np.ones(3)))
    template.to_zarr(tmp_path, compute=False, **options)
    assert xr.open_zarr(tmp_path, group=options.get("group")).v.shape == (3,)


def test_template_whose_tasks_raise_replaces_a_store(tmp_path):
    for length in (2, 3):
        values = dask.array.from_delayed(dask.delayed(lambda: 1 / 0)(), (length,), float)
        pending = xr.Dataset({"v": ("x", values)}).to_zarr(tmp_path, mode="w", compute=False)
    assert xr.open_zarr(tmp_path).sizes == {"x": 3}
    with pytest.raises(ZeroDivisionError):
        pending.compute()


def test_template_with_stateless_functions_is_not_computed(tmp_path):
    xr.Dataset({"v": ("x", np.ones(3))}).to_netcdf(tmp_path / "a.nc")
    template = xr.open_dataset(tmp_path / "a.nc", chunks=2, chunked_array_type="dask")
    template = xr.apply_ufunc(
        lambda values: values + 1, template - template.mean(), dask="parallelized", output_dtypes=[float]
    )
    with dask.config.set(scheduler=lambda *args, **options: pytest.fail("the template was computed")):
        for _ in range(2):
            template.to_zarr(tmp_path / "b", mode="w", compute=False)
