"""Properties of opening, writing and aliasing."""

import numpy as np
import xarray as xr

from tests.xarray_properties.drawing import register_property

FILE_DTYPES = ["f8", "f4", "i4", "?", "M8[s]", "M8[ns]", "m8[ms]", "U"]


def open_file(draw, path, open_function=xr.open_dataset, **options):
    return open_function(path, chunks=None if draw.is_reference else {}, **options)


def open_drawn_dataset(draw):
    dataset, path = draw.draw_dataset(["f8", "f4"]), draw.make_path()
    dataset.to_netcdf(path)
    return open_file(draw, path)


DERIVATIONS = [
    lambda data: data.copy(),
    lambda data: data.copy(deep=True),
    lambda data: data.rename(time="step"),
    lambda data: data.assign_coords(level=1),
    lambda data: data.assign_attrs(title="derived"),
    lambda data: xr.merge([data]),
    lambda data: xr.Dataset({"t": data.t}),
    lambda data: data.isel(time=slice(1, None)),
    lambda data: data.transpose("y", ...),
    lambda data: data.drop_encoding(),
    lambda data: xr.align(data, data.copy(), copy=False)[0].copy(),
]


def subtract_in_place(data):
    data["t"] -= 273


def assign_element(data):
    data.t[0, 0] = 5


def assign_to_array(data):
    data.t.data[...] = 5


@register_property(
    "variable.as_compatible_data",
    "duck_array_ops.lazy_array_equiv",
    "concat.lazy_array_equiv",
    "merge.lazy_array_equiv",
    seed_count=20,
)
def write_derived_variable(draw):
    """The reference writes to a deep copy: the opened and the derived dataset are independent."""
    opened = open_drawn_dataset(draw)
    derived = draw.choose(*DERIVATIONS)(opened)
    joined = xr.concat([opened, opened.copy()], "member", "different", compat="equals")
    merged = xr.merge([opened, opened.copy()], compat="equals", join="exact")
    is_equal = opened.equals(merged) and "member" not in joined.t.dims
    if draw.flip_coin(0.3) and not draw.is_reference:
        derived = derived.chunk()
    if draw.is_reference:
        opened, derived = opened.compute().copy(deep=True), derived.compute().copy(deep=True)
    for target in draw.draw_subset([opened, derived]):
        draw.choose(subtract_in_place, assign_element, assign_to_array)(target)
    return opened, derived, is_equal


@register_property("Coordinates.update", "Dataset.update", "DataTree.update", "Dataset.__setitem__")
def write_after_update(draw):
    dataset = open_drawn_dataset(draw)
    dataset = dataset.load() if draw.is_reference else dataset
    tree = xr.DataTree(dataset.copy(deep=draw.is_reference))
    for data in (dataset, tree):
        variable = data["t"]
        data["doubled"] = variable * 2
        data.coords["level"] = 1
        variable[0] = 5
    dataset = dataset[["t", "doubled"]]
    dataset[{"y": draw.choose(0, slice(1), [0])}] = 7
    return dataset, tree.to_dataset()


@register_property("concat.concat_vars")
def join_opened_variables(draw):
    variable = open_drawn_dataset(draw).t
    return tuple(xr.concat([variable] * 2, name) for name in ("y", "member"))


@register_property()
def write_result_of_chunk(draw):
    data = draw.distribute(draw.draw_dataset(["f8"]))
    chunks = draw.choose({}, -1, {"time": -1}, {"y": 1})
    chunked = data.copy(deep=True) if draw.is_reference else data.chunk(chunks)
    draw.choose(subtract_in_place, assign_element, assign_to_array)(draw.choose(data, chunked))
    return data, chunked


@register_property(
    "writers.to_zarr",
    "AbstractWritableDataStore.encode",
    "ArrayWriter.add",
    "ArrayWriter.sync",
    "conventions.encode_cf_variable",
    "zarr._get_open_params",
    "ZarrArrayWrapper.__getitem__",
    "plugins.get_backend",
    "api._dataset_from_backend_dataset",
    "api._chunk_ds",
    "api._protect_dataset_variables_inplace",
    seed_count=6,
)
def round_trip_zarr(draw):
    local, path = draw.draw_dataset(FILE_DTYPES), draw.make_path()
    options = {"consolidated": False, "zarr_format": draw.choose(2, 3)}
    encoding = {"time": {"chunks": (draw.draw_integer(1, 20),)}}
    if local.t.dtype.kind == "f" and draw.flip_coin():
        encoding["t"] = {"dtype": "i2", "scale_factor": 0.25, "_FillValue": -999}
    draw.distribute(local).to_zarr(path, encoding=encoding, **options)
    key = draw.choose(slice(None), slice(None, None, -2), 2, [3, 0, 0])
    return open_file(draw, path, engine="zarr", consolidated=False).isel(time=key)


@register_property(
    "writers.to_netcdf",
    "locks.get_dask_scheduler",
    "writers.get_dask_scheduler",
    "NetCDF4ArrayWrapper._getitem",
    "NetCDF4DataStore.__init__",
    "NetCDF4DataStore.prepare_variable",
    "CachingFileManager.__del__",
    "CachingFileManager.__init__",
    "CachingFileManager._optional_lock",
    "CombinedLock.__enter__",
    "CombinedLock.__exit__",
)
def round_trip_netcdf(draw):
    local, path = draw.draw_dataset(FILE_DTYPES), draw.make_path()
    encoding = {"t": draw.draw_options(zlib=[True])} if local.t.dtype.kind == "f" else {}
    is_computed = draw.flip_coin() or draw.is_reference
    write = draw.distribute(local).to_netcdf(path, encoding=encoding, compute=is_computed)
    if not is_computed:
        write.compute()
    return open_file(draw, path)


@register_property("ScipyDataStore.prepare_variable", "order_scalar_variables", seed_count=3)
def round_trip_classic_netcdf(draw):
    draw.distribute(draw.draw_dataset(["f8", "i4"])).to_netcdf(path := draw.make_path(), engine="scipy")
    return open_file(draw, path)


@register_property("h5netcdf_._open_remote_file", seed_count=1, required_module="h5netcdf")
def read_netcdf_through_a_cache(draw):
    draw.draw_dataset(["f8", "i4"]).to_netcdf(path := draw.make_path())
    options = {"simplecache": {"cache_storage": str(draw.make_path())}}
    return open_file(draw, f"simplecache::file://{path}", engine="h5netcdf", storage_options=options)


@register_property("submit_collections", seed_count=1, required_module="distributed")
def submit_deferred_write(draw):
    from distributed import Client

    data, path = draw.distribute(draw.draw_dataset(["f8", "i4"])), draw.make_path()
    with Client(n_workers=1, threads_per_worker=1, host="127.0.0.1", dashboard_address=None) as client:
        client.compute(data.to_zarr(path, consolidated=False, compute=False)).result()
    return open_file(draw, path, engine="zarr", consolidated=False)


@register_property(
    "open_raster",
    "create_raster_reader",
    "read_raster_window",
    "write_raster",
    "encode_window",
    seed_count=3,
    required_module="rioxarray",
)
def round_trip_raster(draw):
    values, path = np.full((4, 3), draw.draw_integer(1, 20), "f4"), f"{draw.make_path()}.tif"
    raster = xr.DataArray(values, {"y": np.arange(4.0), "x": np.arange(3.0)}, ("y", "x"))
    draw.distribute(raster).rio.to_raster(path)
    return xr.load_dataarray(path, engine="rasterio")


@register_property("writers.delayed_close_after_writes", seed_count=3)
def write_to_file_object(draw):
    data, path = draw.distribute(draw.draw_dataset(["f8", "i4"])), draw.make_path()
    with path.open("wb") as file:
        write = data.to_netcdf(file, engine="scipy", compute=draw.is_reference)
        if not draw.is_reference:
            write.compute()
    return xr.load_dataset(path)


@register_property(
    "api._datatree_from_backend_datatree",
    "writers._datatree_to_zarr",
    "writers._datatree_to_netcdf",
    seed_count=6,
)
def round_trip_tree(draw):
    groups = {name: draw.distribute(draw.draw_dataset(FILE_DTYPES)) for name in ("a", "b/c")}
    tree, path = xr.DataTree.from_dict(groups), draw.make_path()
    if draw.flip_coin():
        tree.to_netcdf(path)
        opened = open_file(draw, path, xr.open_datatree)
    else:
        tree.to_zarr(path, consolidated=False)
        opened = open_file(draw, path, xr.open_datatree, engine="zarr", consolidated=False)
    return [opened[name].to_dataset() for name in groups]


@register_property("xarray.save_mfdataset", "xarray.open_mfdataset", seed_count=6)
def round_trip_files(draw):
    data = draw.distribute(draw.draw_dataset(["f8", "i4", "M8[s]"]))
    parts = [data.isel(time=indices) for indices in np.array_split(np.arange(data.sizes["time"]), 3)]
    paths = [str(draw.make_path()) for _ in parts]
    xr.save_mfdataset(parts, paths)
    options = {"data_vars": draw.choose("all", "minimal"), "coords": "minimal", "compat": "override"}
    if draw.is_reference:
        return xr.combine_by_coords(list(map(xr.load_dataset, paths)), combine_attrs="override", **options)
    return xr.open_mfdataset(paths[::-1], parallel=draw.flip_coin(), **options)


@register_property("SerializableLock.__enter__", "SerializableLock.__exit__", seed_count=2)
def read_netcdf_with_one_lock(draw):
    draw.draw_dataset(["f8"]).to_netcdf(path := draw.make_path())
    return xr.load_dataset(path, engine="netcdf4", lock=xr.backends.locks.SerializableLock())
