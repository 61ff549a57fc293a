"""Properties of reductions, windows, series, dates, indexing and user functions."""

import numpy as np
import xarray as xr
from xarray.core.duck_array_ops import datetime_to_numeric

import reorder as ro
from tests.xarray_properties.drawing import NUMERIC_DTYPES, register_property
from tests.xarray_properties.grouping import draw_dimensions, draw_reduction

FLOAT_DTYPES = ["f8", "f4"]


@register_property("Dataset.reduce")
def reduce_dataset(draw):
    dataset = draw.distribute(draw.draw_dataset(has_other_types=True), reads_file=draw.flip_coin(0.7))
    name, options = draw_reduction(draw)
    return getattr(dataset, name)(draw_dimensions(draw), **options)


COMPARISON_NAMES = ("equals", "identical", "broadcast_equals")


@register_property(
    *[f"{owner}.{name}" for owner in ("Variable", "DataArray", "Dataset") for name in COMPARISON_NAMES]
)
def compare_objects(draw):
    first = draw.draw_dataset([*NUMERIC_DTYPES, "U", draw.draw_time_dtype()])
    second = draw.choose(first, first.roll(time=1), first.assign(t=first.t.assign_attrs(comment="changed")))
    pair = draw.distribute(first), draw.choose(second, draw.distribute(second))
    pairs = [pair, [item.t for item in pair], [item.t.variable for item in pair]]
    return [bool(getattr(left, name)(right)) for left, right in pairs for name in COMPARISON_NAMES]


@register_property("DataArrayRolling._array_reduce", "DataArrayRolling.reduce", seed_count=30)
def reduce_windows(draw):
    # xarray pads booleans with NaN as Python objects, where the cluster returns float64.
    data = draw.draw_object(["f8", "f4", "i8", "u1"])
    if isinstance(data, xr.DataArray) and data.dtype.kind == "f":
        data = data.copy(data=draw.draw_values(data.shape, data.dtype, has_infinity=True))
    windows = {name: draw.draw_integer(1, data.sizes[name] + 1) for name in draw.draw_subset(["time", "y"])}
    options = draw.draw_options(center=[True], min_periods=[1, 2])
    rolling = draw.distribute(data).rolling(windows, **options)
    name = draw.choose("sum", "mean", "min", "max", "std", "median", "count", "prod", "reduce")
    arguments = [np.nansum] if name == "reduce" else []
    return getattr(rolling, name)(*arguments, **draw.draw_options(keep_attrs=[True, False]))


@register_property("Variable._shift_one_dim", "Variable.pad", "Variable.rolling_window")
def extend_mask(draw):
    mask = draw.distribute(draw.draw_dataset()).t > 0
    options = draw.draw_options(fill_value=[True, False])
    return [
        mask.shift(time=draw.draw_integer(-2, 3), **options),
        mask.pad(y=1, constant_values=options.get("fill_value")),
        mask.rolling(time=2).construct("window", **options),
    ]


@register_property("merge.unique_variable")
def merge_periods(draw):
    dataset = draw.draw_dataset()
    periods = dataset.isel(time=slice(draw.draw_integer(1, 4), None)), dataset.isel(time=slice(4))
    return xr.merge(list(map(draw.distribute, periods)), compat="no_conflicts", join="outer")


@register_property("missing.interp", seed_count=20)
def interpolate(draw):
    data = draw.draw_object(["f8", "f4", "i4"]).assign_coords(y=lambda item: np.arange(item.sizes["y"]) / 2)
    data = data.isel(y=slice(None, None, draw.choose(1, -1)))
    offsets = draw.rng.integers(-5 * 86400, 200 * 86400, 4).astype("m8[s]").astype(draw.draw_time_dtype("m"))
    targets = {
        "y": draw.choose(0.25, [1.0, 0.0, 0.3], draw.rng.uniform(-0.5, 2, 5), np.array([0.5, np.nan])),
        "time": draw.choose(data.time.values[0] + offsets, data.time.values[::2]),
    }
    targets = {name: targets[name] for name in draw.draw_subset(targets)}
    options = draw.draw_options(method=["linear", "nearest"], kwargs=[{}, {"fill_value": 0}])
    return draw.distribute(data).interp(targets, **options)


@register_property("missing.apply_ufunc", seed_count=20)
def interpolate_gaps(draw):
    data = draw.draw_object(["f8", "f4", "i4"])
    options = draw.draw_options(use_coordinate=[False], keep_attrs=[False], fill_value=[0.0])
    return draw.distribute(data).interpolate_na("time", **options)


@register_property("missing.push")
def fill_gaps(draw):
    """xarray needs bottleneck or numbagg to fill NumPy data, so the reference is pandas."""
    array, dimension = draw.draw_array(FLOAT_DTYPES), draw.choose("time", "y")
    name, limit = draw.choose("ffill", "bfill"), draw.choose(None, 1, 2)
    if not draw.is_reference:
        return getattr(draw.distribute(array), name)(dimension, limit)

    def fill_series(values):
        return getattr(xr.DataArray(values).to_pandas(), name)(limit=limit).to_numpy()

    filled = np.apply_along_axis(fill_series, array.get_axis_num(dimension), array.values)
    return array.copy(data=filled).transpose(*array.dims)


@register_property("fit.polyfit", "fit.least_squares", seed_count=20)
def fit_polynomials(draw):
    data = draw.draw_object(["f8", "i4"]).assign_coords(
        time=lambda item: np.arange(item.sizes["time"]) ** 1.2
    )
    options = draw.draw_options(skipna=[True], full=[True], cov=[True, "unscaled"])
    options |= draw.draw_options(w=[draw.rng.uniform(1, 2, data.sizes["time"])])
    return draw.distribute(data).polyfit("time", draw.draw_integer(0, 2), **options)


@register_property("Variable._binary_op", seed_count=6)
def subtract_masked_array(draw):
    data = draw.draw_array(["f8", "f4", "i2"])
    return draw.distribute(data) - np.ma.masked_equal(np.arange(data.shape[-1], dtype="i2") % 2, 0)


@register_property("variable.module_available")
def estimate_quantiles(draw):
    options = draw.draw_options(skipna=[True, False], keep_attrs=[True, False], method=["lower", "nearest"])
    data = draw.distribute(draw.draw_object(["f8", "f4", "i2"]))
    return data.quantile(draw.choose(0.3, [1, 0.5]), draw_dimensions(draw), **options)


@register_property("Weighted._weighted_mean", seed_count=20)
def average_with_weights(draw):
    data = draw.draw_array([*FLOAT_DTYPES, "i4"], has_infinity=True)
    weights = abs(draw.draw_like(data, draw.draw_subset(data.dims), ["f8", "f4", "?"])).fillna(0)
    weights = weights.isel(time=slice(draw.choose(0, 1), None), missing_dims="ignore")
    data = draw.choose(data, data.to_dataset(name="t"))
    weighted = draw.distribute(data, reads_file=draw.flip_coin(0.7)).weighted(weights)
    options = draw.draw_options(skipna=[True, False], keep_attrs=[True, False])
    return getattr(weighted, draw.choose("mean", "mean", "std"))(draw_dimensions(draw), **options)


@register_property("computation._cov_corr", seed_count=30)
def correlate(draw):
    first = draw.draw_array([*FLOAT_DTYPES, "i4"], has_infinity=True)
    second = draw.draw_like(first, ["time", *draw.draw_subset(["x", "y"])[1:]], FLOAT_DTYPES, True)
    second = draw.choose(first, second, second.isel(time=slice(1, None)), second.expand_dims(member=2))
    operands = [draw.distribute(first), draw.choose(draw.distribute(second), second)][:: draw.choose(1, -1)]
    dim = draw.choose("time", None, ["time", "y"])
    if draw.flip_coin():
        return xr.corr(*operands, dim)
    return xr.cov(*operands, dim, **draw.draw_options(ddof=[0, 2]))


@register_property(
    "duck_array_ops.pandas_isnull",
    "accessor_dt._index_or_data",
    "accessor_dt._strftime",
    "accessor_dt.is_duck_dask_array",
    "accessor_dt._get_date_field",
    seed_count=40,
)
def access_dates(draw):
    dates = draw.distribute(draw.draw_array([draw.draw_time_dtype("M")]))
    durations = draw.distribute(draw.draw_array([draw.draw_time_dtype("m")]))
    return draw.choose(
        lambda: getattr(dates.dt, draw.choose("year", "dayofyear", "hour", "microsecond", "is_leap_year")),
        lambda: getattr(dates.dt, draw.choose("season", "days_in_month", "decimal_year", "date")),
        lambda: getattr(dates.dt, draw.choose("floor", "ceil", "round"))(draw.choose("h", "D", "ms")),
        lambda: getattr(durations.dt, draw.choose("days", "seconds", "microseconds")),
        lambda: (durations.dt.total_seconds(), durations.dt.floor("s")),
        lambda: dates.dt.isocalendar(),
        lambda: dates.dt.strftime("%Y-%j"),
        lambda: (dates.isnull(), durations.count("time"), dates.max("x"), durations.mean("y")),
    )()


@register_property("duck_array_ops.py_timedelta_to_float", seed_count=3)
def convert_cftime_to_numbers(draw):
    times = xr.date_range("2000", periods=5, freq="7D", calendar=draw.choose("noleap", "360_day")).values
    return datetime_to_numeric(times if draw.is_reference else ro.asarray(times), datetime_unit="h")


@register_property()
def decode_times(draw):
    """A value may need a finer unit than the decoder declares."""
    numbers = draw.draw_array(["i4"]).drop_vars("time") / draw.choose(1, 4)
    units = draw.choose("seconds", "milliseconds", "days") + draw.choose("", " since 2000-01-01")
    dataset = draw.distribute(numbers.assign_attrs(units=units).to_dataset(name="t"))
    time_unit = draw.choose("s", "ms", "ns")
    return xr.decode_cf(
        dataset,
        decode_times=xr.coders.CFDatetimeCoder(time_unit=time_unit),
        decode_timedelta=xr.coders.CFTimedeltaCoder(time_unit=time_unit),
    )


@register_property(
    "NumpyIndexingAdapter._vindex_get",
    "PandasIndexingAdapter._vindex_get",
    "Variable._broadcast_indexes_outer",
    "computation._calc_idxminmax",
    seed_count=20,
)
def index_by_extremes(draw):
    data = draw.draw_array(["f8", "i4"])
    names = np.array(["a", "bb", "ccc", "dddd"][: data.sizes["y"]], draw.choose(str, object))
    data = draw.distribute(data.assign_coords(y=draw.choose(names, np.arange(len(names)))))
    dimension = draw.choose("time", "y")
    series = data.isel({name: 0 for name in data.dims if name != dimension})
    return draw.choose(
        lambda: getattr(draw.choose(data, series), draw.choose("idxmax", "idxmin"))(dimension),
        lambda: data.isel({dimension: draw.choose(data, series).fillna(0).argmax(dimension)}),
        lambda: data[dimension].isel({dimension: data.fillna(0).argmin(dimension)}),
    )()


@register_property("apply_ufunc.apply_variable_ufunc", seed_count=20)
def transform_strings(draw):
    names = draw.distribute(draw.draw_array([draw.choose("U", "S")])).str
    return draw.choose(
        names.upper,
        names.len,
        lambda: names.zfill(draw.draw_integer(0, 15)),
        lambda: names.replace("o", "ooo"),
        lambda: names[draw.draw_integer(0, 5)],
        lambda: names.slice(1, 5),
        lambda: names.join("y", "-"),
        lambda: names.contains("o"),
    )()


@register_property("StringAccessor._partitioner", seed_count=6)
def partition_strings(draw):
    names = draw.distribute(draw.draw_array([draw.choose("U", "S")])).str
    return getattr(names, draw.choose("partition", "rpartition"))("part", draw.choose(" ", "o", "kj"))


@register_property("StringAccessor._splitter", seed_count=6)
def split_strings(draw):
    names = draw.distribute(draw.draw_array([draw.choose("U", "S")])).str
    return getattr(names, draw.choose("split", "rsplit"))("part", draw.choose(None, "o"), draw.choose(-1, 1))


@register_property("Variable.stack", "Variable.unstack", "Dataset._calculate_binary_op", seed_count=6)
def add_to_stacked_dataset(draw):
    dataset = draw.distribute(draw.draw_array(["f8"])).to_dataset(name="field").stack(cell=["y", "x"])
    dataset += 1
    return dataset.unstack()


@register_property("conventions.encode_cf_variable", seed_count=6)
def encode_times_with_fill_value(draw):
    days = draw.draw_array(["f8"]).variable.round() * np.timedelta64(86400, "s")
    is_date = draw.flip_coin()
    times = draw.distribute(xr.DataArray(days + np.datetime64("2000-01-01") if is_date else days)).variable
    dtype = np.dtype(draw.choose("i2", "i4"))
    units = "days since 2000-01-01" if is_date else "days"
    times.encoding = {"units": units, "dtype": dtype, "_FillValue": dtype.type(-99)}
    return xr.DataArray(xr.conventions.encode_cf_variable(times))


@register_property("apply_ufunc.apply_variable_ufunc", "objects.is_distributed_variable")
def apply_to_core_dimensions(draw):
    data = draw.distribute(draw.draw_object(["f8", "i2"]))
    options = {"dask": "parallelized", "on_missing_core_dim": "copy", **draw.draw_options(keep_attrs=[True])}
    if draw.flip_coin(0.3):
        # The first result of the array is a float, but that of a tile may be an integer.
        data = data.fillna(1).where(data.time != data.time[0], 1)
        return xr.apply_ufunc(lambda value: value / 2 if value > 0 else 0, data, vectorize=True, **options)
    core = [[draw.choose("time", "y")]]
    return xr.apply_ufunc(
        np.sort, data, input_core_dims=core, output_core_dims=core, vectorize=draw.flip_coin(), **options
    )


def shift_coordinate_in_place(tile):
    tile["offset"] += 1
    return tile + tile.offset


TILE_FUNCTIONS = [
    lambda tile: tile,
    shift_coordinate_in_place,
    lambda tile: (tile * 2).assign_attrs(units="2 K"),
    lambda tile: tile.assign_coords(time=tile.time.assign_attrs(axis="time", comment="changed")),
    lambda tile: tile.assign_coords(hour=tile.time.dt.hour, source="model"),
    lambda tile: tile.assign_coords(area=tile.area * 2),
    lambda tile: tile.assign_coords(area=tile.area.assign_attrs(units="m2")),
    lambda tile: tile.drop_vars("area").transpose("y", ...),
    lambda tile: tile.max("x").expand_dims(member=[1, 2]),
    lambda tile: tile.assign_coords(name=("time", [str(2 ** int(day)) for day in tile.time.dt.day])),
]


@register_property("parallel.map_blocks", "xarray.map_blocks", seed_count=30)
def map_tiles(draw):
    local = draw.draw_object(NUMERIC_DTYPES)
    local = local.assign_coords(area=(("x", "y"), draw.rng.random((local.sizes["x"], local.sizes["y"]))))
    local = local.assign_coords(offset=("x", np.zeros(local.sizes["x"])))
    function, has_template = draw.choose(*TILE_FUNCTIONS), draw.flip_coin(0.3)
    data, template = draw.distribute(local), None
    is_coordinate_chunked, is_method = draw.flip_coin(), draw.flip_coin()
    if not draw.is_reference:
        chunks = {**draw.draw_chunks(local.sizes), "x": -1}
        data = data.chunk(chunks).assign_coords(offset=local.offset.variable.copy())
        data = data if is_coordinate_chunked else data.assign_coords(area=local.area.variable)
        if has_template:
            template = function(local.copy(deep=True))
            template = template.chunk({name: chunks.get(name, -1) for name in template.dims})
    if is_method:
        return data.map_blocks(function, template=template)
    return xr.map_blocks(function, data, template=template)
