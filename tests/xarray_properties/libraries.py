"""Properties of the patches for Dask, flox and Icechunk."""

import numpy as np
import xarray as xr
import zarr

from tests.xarray_properties.drawing import register_property


@register_property(
    "Dataset.chunk",
    "Dataset.interp",
    "Variable.chunk",
    "xarray.map_blocks",
    "Dataset.map_blocks",
    "DataArray.map_blocks",
    "GroupBy._binary_op",
    seed_count=20,
    required_module="dask.array",
)
def compute_with_dask(draw):
    """Objects of Dask stay with Dask."""
    data = draw.draw_dataset(["f8"]).chunk({"time": 3}, chunked_array_type="dask")
    result = draw.choose(
        lambda: data.chunk(time=-1).interp(time=data.time.values[1:3]).t,
        lambda: data.t.variable.chunk({"y": 1}),
        lambda: (data.groupby("time.month") - data.compute().groupby("time.month").mean()).t,
        lambda: xr.map_blocks(abs, data.map_blocks(abs).t.map_blocks(abs)),
    )()
    return type(result.data).__module__, xr.DataArray(result)


@register_property(
    "duck_array_ops.as_shared_dtype", "call_ufunc", "call_numpy_function", required_module="dask.array"
)
def combine_with_dask(draw):
    local = draw.draw_array(["f8", "i2"])
    other = draw.draw_like(local, local.dims, ["f4", "i8"])
    if not draw.is_reference:
        other = other.chunk({"time": 2}, chunked_array_type="dask")
    data = draw.distribute(local)
    return draw.choose(
        lambda: data + other,
        lambda: data.where(data > 0, other),
        lambda: xr.concat([data.reset_coords(drop=True), other], "member"),
        lambda: np.stack([data.data, other.data]),
        lambda: xr.apply_ufunc(np.hypot, data, other, dask="parallelized"),
    )()


@register_property(
    "call_equivalent",
    "evaluate_collections",
    "get_apparent_class",
    seed_count=30,
    required_module="dask.array",
)
def call_dask_functions(draw):
    """The reference is Dask itself, whose defaults differ from NumPy's."""
    import dask
    import dask.array

    array = draw_chunked_array(draw)
    axis = draw.draw_integer(-3, 2)
    result = draw.choose(
        lambda: getattr(dask.array, draw.choose("nansum", "max", "nanmean", "cumsum", "flip"))(array, axis),
        lambda: getattr(dask.array, draw.choose("stack", "concatenate"))([array, array * 2], axis),
        lambda: dask.array.where(dask.array.isnan(array), 0, array),
        lambda: dask.array.roll(array, 2, axis),
        lambda: dask.array.diff(array, axis=axis),
        lambda: dask.array.map_blocks(np.negative, array),
        lambda: dask.array.fft.fft(array.rechunk(-1), axis=axis),
    )()
    is_dask_array = eval("isinstance(array, dask.array.Array)", {"dask": dask, "array": array})
    return is_dask_array, dask.compute(dask.persist(result)[0])[0]


@register_property("write_to_session", seed_count=4, required_module="icechunk.xarray")
def write_to_icechunk(draw):
    import icechunk.xarray

    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(draw.make_path())))
    session, data = repository.writable_session("main"), draw.distribute(draw.draw_object(["f8", "i4"]))
    options = draw.draw_options(group=["a/b"])
    icechunk.xarray.to_icechunk(data, session, **options)
    if isinstance(data, xr.DataArray):
        icechunk.xarray.to_icechunk(data, session, append_dim="time", **options)
    session.commit("Write the data")
    return xr.open_zarr(repository.readonly_session("main").store, chunks=None, consolidated=False, **options)


@register_property("store_in_session", seed_count=4, required_module="icechunk.dask")
def store_in_icechunk(draw):
    import icechunk.dask

    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(draw.make_path())))
    session, array = repository.writable_session("main"), draw_chunked_array(draw)
    shape = tuple(length + 2 for length in array.shape)
    zarr.create_array(session.store, name="a", shape=shape, chunks=(2, 2, 2), dtype=array.dtype)
    session.commit("Create the array")
    session = repository.writable_session("main")
    target = zarr.open_array(session.fork().store, path="a")
    session.merge(
        icechunk.dask.store_dask(sources=[array], targets=[target], regions=[(slice(2, None),) * 3])
    )
    session.commit("Write the data")
    return zarr.open_array(repository.readonly_session("main").store, path="a", mode="r")[...]


@register_property(seed_count=8, required_module="dask.array")
def write_with_dask_to_zarr(draw):
    import dask.array

    array, path = draw_chunked_array(draw), str(draw.make_path())
    dask.array.to_zarr(array, path, component="group/a")
    target = zarr.open_array(path, path="group/a", mode="r+")
    region = draw.choose(None, (slice(1, None),), (slice(None), slice(1)))
    dask.array.to_zarr((array * 2)[region or ...], target, region=region)
    return target[...]


def draw_chunked_array(draw):
    import dask.array

    local = draw.draw_array(["f8", "i4"])
    return dask.array.from_array(local.values, 2) if draw.is_reference else draw.distribute(local).data


@register_property(seed_count=6, required_module="sparse")
def contract_with_sparse_weights(draw):
    import dask.array
    import sparse

    local = draw.draw_array(["i4", "f8"]).fillna(0)
    axes = draw.draw_subset(range(3))
    weights = draw.draw_values((3, *[local.shape[axis] for axis in axes], 2), "?") * 0.5
    if not draw.is_reference:
        weights = dask.array.from_array(sparse.COO(weights), chunks=-1)
    return np.tensordot(draw.distribute(local).data, weights, (axes, list(range(1, len(axes) + 1))))


@register_property("reduce_with_flox", "scan_with_flox", seed_count=30, required_module="flox.xarray")
def call_flox(draw):
    import flox.xarray

    local = draw.draw_array(["f8", "f4", "i4"])
    data = draw.distribute(local)
    if draw.flip_coin(0.4):
        labels = draw.rng.integers(3, size=local.shape[-1])
        # A flox.xarray that was imported under an earlier client calls that client's patch, not this one.
        if draw.flip_coin():
            return flox.core.groupby_reduce(data.data, labels, func="nanmax")[0]
        return flox.groupby_scan(data.data, labels, func=draw.choose("nancumsum", "ffill"))
    labels = draw.draw_like(local, draw.draw_subset(local.dims), ["u1"]).rename("label")
    options = {"func": draw.choose("sum", "nanmax", "nanmean", "count"), "fill_value": draw.choose(0, 7)}
    options |= draw.draw_options(expected_groups=[np.arange(12), np.array([5, 1])])
    if "expected_groups" in options and draw.flip_coin():
        labels = draw.distribute(labels)
    return flox.xarray.xarray_reduce(data, labels, **options)
