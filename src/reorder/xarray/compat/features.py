"""The features that patch xarray while a client is connected. This module imports none of them."""

from reorder.xarray.compat.patching import Feature

_PACKAGE = "reorder.xarray.compat"

FEATURES = (
    Feature(
        "reorder.xarray.interop.dask_arrays", "libraries that call dask.array", patched_module="dask.array"
    ),
    Feature("reorder.xarray.interop.dask_evaluation", "dask.compute", patched_module="dask"),
    Feature("reorder.xarray.interop.dask_delayed", 'scheduler="reorder"', patched_module="dask"),
    Feature("reorder.xarray.interop.distributed_clients", "deferred writes", patched_module="distributed"),
    Feature("reorder.xarray.interop.flox_reductions", "flox's own functions", patched_module="flox"),
    Feature(f"{_PACKAGE}.writing.rasters", "overwriting opened raster files", patched_module="rasterio"),
    Feature(f"{_PACKAGE}.writing.raster_staging", "atomic rio.to_raster", patched_module="rioxarray"),
    Feature(f"{_PACKAGE}.raster_opening", "versions of remote rasters", patched_module="rioxarray"),
    Feature(f"{_PACKAGE}.writing.scipy_scalars", "scalars in NetCDF 3 files", patched_module="scipy.io"),
    Feature("reorder.xarray.interop.icechunk_writes", "to_icechunk", patched_module="icechunk.xarray"),
    Feature("reorder.xarray.interop.icechunk_arrays", "store_dask", patched_module="icechunk.dask"),
    Feature(f"{_PACKAGE}.apply_ufunc", "apply_ufunc with split core dimensions"),
    Feature(f"{_PACKAGE}.arguments", "fault.indexers of groupby, rolling, coarsen and weighted"),
    Feature(f"{_PACKAGE}.comparisons", "errors of tasks in equals, identical and merge"),
    Feature(f"{_PACKAGE}.masked_operands", "arithmetic with masked arrays"),
    Feature(f"{_PACKAGE}.coordinates", "reading coordinates"),
    Feature(f"{_PACKAGE}.datasets", "reductions of datasets"),
    Feature(f"{_PACKAGE}.datetimes", "dates and the dt accessor"),
    Feature(f"{_PACKAGE}.groupby", "groupby and resample"),
    Feature(f"{_PACKAGE}.indexing", "idxmax and idxmin"),
    Feature(f"{_PACKAGE}.locks", "releasing file locks after Ctrl-C"),
    Feature(f"{_PACKAGE}.merging", "merge"),
    Feature(f"{_PACKAGE}.padding", "shift and pad of Booleans"),
    Feature(f"{_PACKAGE}.other_managers", "combining with Dask arrays"),
    Feature(f"{_PACKAGE}.published_arrays", "selections in a read-only client"),
    Feature(f"{_PACKAGE}.rolling", "rolling"),
    Feature(f"{_PACKAGE}.series", "interp, ffill, bfill, polyfit and quantile"),
    Feature(f"{_PACKAGE}.strings", "str.partition and str.split"),
    Feature(f"{_PACKAGE}.statistics", "weighted means, cov and corr", ("xarray:corr",)),
    Feature(
        f"{_PACKAGE}.aliasing",
        "copying opened variables",
        [f"xarray:Variable.{name}" for name in ("__setitem__", "_inplace_binary_op")],
    ),
    Feature(
        f"{_PACKAGE}.mapping",
        "calling a function on each tile",
        ("xarray:map_blocks", "xarray:Dataset.map_blocks", "xarray:DataArray.map_blocks"),
    ),
    Feature(
        f"{_PACKAGE}.readers",
        "detecting changes of opened files",
        ("reorder.xarray.chunked_arrays:is_file_reader",),
        is_unsafe_for_all_data=True,
    ),
    Feature(f"{_PACKAGE}.opening", "opening files", ("xarray:open_mfdataset",), is_unsafe_for_all_data=True),
    Feature(
        f"{_PACKAGE}.writing",
        "writing files safely",
        (
            "xarray:save_mfdataset",
            *[
                f"xarray:{class_name}.{method_name}"
                for class_name in ("Dataset", "DataArray", "DataTree")
                for method_name in ("to_zarr", "to_netcdf")
            ],
        ),
        is_unsafe_for_all_data=True,
    ),
)
