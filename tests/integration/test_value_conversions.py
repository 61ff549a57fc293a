"""Results depend on values, and not on their representation or on the route by which they arrive."""

import operator

import netCDF4
import numpy as np
import pandas as pd
import pytest
import scipy.special
import xarray as xr
from numpy.testing import assert_allclose, assert_array_equal

import reorder as ro
from reorder.primitives.payload import pack_importable
from reorder.xarray import blocks

VALUES = np.array([[280.0, 281.0, 282.0], [282.0, -999.0, 284.0]])


def mask_values(values):
    return np.ma.masked_where(~(values > 0), values)


MASK_ROUTES = {
    "list": lambda values: ro.asarray([mask_values(row) for row in values]),
    "nested_list": lambda values: ro.asarray([(mask_values(values),)])[0, 0],
    "result": lambda values: ro.map_blocks(mask_values, ro.asarray(values)),
    "result_list": lambda values: ro.map_blocks(lambda tile: [*map(mask_values, tile)], ro.asarray(values)),
    "lanes": lambda values: np.apply_along_axis(mask_values, 1, ro.asarray(values)),
    "vectorized": lambda values: ro.apply_gufunc(mask_values, "(t)->(t)", ro.asarray(values), vectorize=True),
}


@pytest.mark.parametrize("route", MASK_ROUTES)
def test_mask_may_cover_only_nan(client, route):
    with pytest.raises(TypeError, match="masked elements"):
        MASK_ROUTES[route](VALUES)
    filled = mask_values(VALUES).filled(np.nan)
    assert_array_equal(MASK_ROUTES[route](filled).compute(), filled)


def test_mask_of_a_netcdf_variable_is_not_dropped(client, tmp_path):
    with netCDF4.Dataset(tmp_path / "data.nc", "w") as file:
        file.createDimension("x", 3)
        variable = file.createVariable("t", "f8", ("x",), fill_value=-999.0)
        variable[:2] = 280
        with pytest.raises(TypeError, match="masked elements"):
            ro.asarray(variable)
        variable[2] = 280
        assert ro.asarray(variable).tolist() == [280] * 3


def apply_vectorized(function, array, dtype):
    return ro.apply_gufunc(function, "(t)->()", array, output_dtypes=dtype, vectorize=True)


def apply_to_lanes(function, array, dtype):
    return ro.apply_along_axis(function, 1, array, dtype=dtype, shape=())


@pytest.mark.parametrize("apply_function", [apply_vectorized, apply_to_lanes])
def test_result_of_each_lane_is_cast_with_checks(client, apply_function):
    array = ro.full((4, 400), 100, chunks=(2, -1))
    with pytest.raises(OverflowError):
        apply_function(np.sum, array, np.int16)
    with pytest.raises(TypeError):
        apply_function(lambda lane: np.nan, array, np.int16)
    assert apply_function(np.mean, array, np.int16).tolist() == [100] * 4
    assert np.isnan(apply_function(lambda lane: None, array, float)).all()


@pytest.mark.parametrize("vectorize", [False, True])
@pytest.mark.parametrize("operands", [(np.float32(1e20), 1e20), (np.True_, True), (np.uint8(20), np.int8(1))])
def test_apply_ufunc_passes_the_scalar_types_of_unchunked_xarray(client, operands, vectorize):
    data = xr.DataArray(np.full(4, operands[0]), dims="x")
    options = {"dask": "parallelized", "vectorize": vectorize, "output_dtypes": [float]}
    expected, actual = (
        xr.apply_ufunc(lambda a, b: (a == b) + 2.0 * (a + a == 2), item, operands[1], **options)
        for item in (data, data.chunk(2))
    )
    assert_array_equal(actual.values, expected.values)


def test_true_counts_once_whatever_its_byte(client):
    mask = np.array([[0, 255, 2], [1, 0, 128]], np.uint8).view(bool)
    array = ro.asarray(mask, chunks=(1, 3))
    assert array.sum(axis=1).tolist() == [2, 2]
    assert np.count_nonzero(array) == 4
    assert ro.asarray(VALUES).mean(where=array) == VALUES.mean(where=mask)


@pytest.mark.parametrize("scalar", [pd.Timestamp("1970-01-02"), pd.Timedelta("1D"), pd.NaT])
def test_pandas_scalar_is_a_time(client, scalar):
    values = np.arange(4).astype(f"{scalar.to_numpy().dtype.kind}8[D]")
    values = values.astype(f"{values.dtype.kind}8[ns]")
    for function in (
        lambda x: x == scalar,
        lambda x: scalar != x,
        lambda x: x > scalar,
    ):
        assert_array_equal(function(ro.asarray(values, chunks=2)).compute(), function(values))


@pytest.mark.parametrize("dtype", ["M8[D]", "m8[D]"])
def test_variable_accepts_days(client, dtype):
    values = np.arange(4).astype(dtype)
    assert_array_equal(xr.Variable("x", ro.asarray(values)).values, values)
    assert_array_equal(xr.Dataset({"date": ("x", ro.asarray(values))})["date"].values, values)


@pytest.mark.long
@pytest.mark.parametrize("chunks", [60_001, -1])
def test_float16_with_nan_is_sorted(client, chunks):
    for generator in map(np.random.default_rng, range(6)):
        values = generator.integers(-5, 5, 240_004).astype(np.float16)
        values[generator.random(values.size) < 0.3] = np.nan
        array, expected = ro.asarray(values, chunks=chunks), np.sort(values, kind="stable")
        assert_array_equal(np.sort(array).compute(), expected)
        assert_array_equal(np.unique(array).compute(), np.unique(values.astype(float)))
        assert np.nanmedian(array) == np.nanmedian(values.astype(float))


@pytest.mark.parametrize(("condition", "factors"), [("invalid", (np.inf, 0.0)), ("under", (1e-200, 1e-200))])
def test_small_matrix_product_reports_its_condition(client, condition, factors):
    left, right = (ro.asarray(np.full((4, 4), factor)) for factor in factors)
    with np.errstate(**{condition: "raise"}), pytest.raises(FloatingPointError):
        left @ right


@pytest.mark.parametrize("where", [True, np.ones(4, bool)])
def test_scipy_ufunc_follows_its_error_state(client, where):
    array = ro.arange(4.0, chunks=2)
    with scipy.special.errstate(singular="raise"), pytest.raises(scipy.special.SpecialFunctionError):
        scipy.special.gammaln(array, out=array, where=where)
    assert array.tolist() == [0, 1, 2, 3]
    assert scipy.special.gammaln(array, out=array, where=where)[0] == np.inf


def test_rolling_mean_accepts_big_endian_values(client):
    data = xr.DataArray(VALUES.astype(">f4"), dims=("x", "t"))
    assert_allclose(data.chunk(t=2).rolling(t=2).mean().values[:, 1:], (VALUES[:, 1:] + VALUES[:, :-1]) / 2)


def test_empty_interpolation_table_raises_at_the_call(client):
    with pytest.raises(ValueError, match="empty"):
        np.interp(ro.arange(4.0), [], [])


@pytest.mark.parametrize("method", ["nearest", "zero", "slinear", "quadratic", "pchip"])
def test_interpolation_of_float32_has_the_dtype_of_unchunked_xarray(client, method):
    data = xr.DataArray(np.sqrt(np.arange(12, dtype="f4")).reshape(2, 6), {"x": np.arange(6.0)}, ("y", "x"))
    actual, expected = (item.interp(x=[0.5, 2.25], method=method).values for item in (data.chunk(2), data))
    assert_allclose(actual, expected, rtol=1e-12, strict=True)


@pytest.mark.parametrize("dimensions", ["x", "xy", "pp"])
def test_interpolation_along_float32_coordinates_has_the_dtype_of_unchunked_xarray(client, dimensions):
    values = np.sqrt(np.arange(36, dtype="f4")).reshape(6, 6)
    data = xr.DataArray(values, dict.fromkeys("yx", np.arange(6, dtype="f4")))
    targets = {
        name: xr.Variable(item, np.float32([0.3, 2.7])) for name, item in zip("xy", dimensions, strict=False)
    }
    assert_allclose(data.chunk(2).interp(targets).values, data.interp(targets).values, rtol=1e-6, strict=True)


@pytest.mark.parametrize("has_empty_series", [False, True])
def test_idxmax_has_the_labels_of_unchunked_xarray(client, has_empty_series):
    values = np.where([[has_empty_series], [False]], np.nan, VALUES)
    data = xr.DataArray(values, {"cell": 2**60 + np.arange(3)}, ("time", "cell"))
    assert_array_equal(data.chunk(cell=2).idxmax("cell").values, data.idxmax("cell").values, strict=True)


def test_chunk_copies_python_objects(client):
    data = xr.DataArray(np.array(["a", None]), dims="x")
    data.chunk(1)[0] = "b"
    assert data.values[0] == "a"


def test_broadcast_that_does_not_fit_is_uploaded_once(client):
    array = ro.asarray(np.broadcast_to(VALUES, (10**11, 2, 3)), chunks=(10**6, 2, 3))
    assert_array_equal(array[-1].compute(), VALUES)


@pytest.mark.parametrize("convert_dates", [pd.Index, pd.Series, pd.array])
def test_dates_equal_their_pandas_container(client, convert_dates):
    dates = np.arange(4).astype("M8[ns]")
    array, other = ro.asarray(dates, chunks=2), convert_dates(dates)
    assert (array == other).all()
    assert not (other != array).any()


def test_comparison_cannot_drop_a_mask_over_nan(client):
    assert np.greater(ro.ones(2), np.ma.masked_invalid([0, np.nan])).tolist() == [True, None]


@pytest.mark.parametrize("function", [lambda values, items: np.polyval(items, values), np.add])
def test_apply_ufunc_does_not_split_a_tuple(client, function):
    data = xr.DataArray(VALUES, dims=("x", "member")).chunk(1)
    actual = xr.apply_ufunc(function, data, (1.0, 2.0, 3.0), dask="parallelized")
    assert_array_equal(actual.values, function(VALUES, (1.0, 2.0, 3.0)))


def test_mean_skips_the_masked_nan_of_an_operand(client):
    assert np.subtract(ro.ones(2), np.ma.masked_invalid([0, np.nan])).mean() == 1


@pytest.mark.parametrize(
    "function",
    [
        operator.sub,
        operator.lt,
        lambda values, masked: masked / values,
        lambda values, masked: values.clip(masked, 281),
        lambda values, masked: np.average(values, axis=0, weights=masked),
        np.add.outer,
        np.isclose,
    ],
)
def test_masked_netcdf_operand_gives_the_result_of_numpy(client, tmp_path, function):
    with netCDF4.Dataset(tmp_path / "data.nc", "w") as file:
        file.createDimension("y", 2)
        file.createDimension("x", 3)
        file.createVariable("t", "f8", ("y", "x"), fill_value=-999.0)[:] = VALUES
        masked = file["t"][:]
    actual, expected = function(ro.asarray(VALUES + 1, chunks=2), masked), function(VALUES + 1, masked)
    assert type(actual) is type(expected)
    assert actual.tolist() == expected.tolist()


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("function", [np.divide, np.floor_divide, np.mod, operator.truediv, np.divide.outer])
def test_division_by_zero_with_an_unmasked_masked_array_is_masked(client, function):
    values, divisors = np.array([1.0, 2, 4]), np.array([1.0, 0, 2])
    expected = function(values, np.ma.asarray(divisors))
    assert function(ro.asarray(values), np.ma.asarray(divisors)).tolist() == expected.tolist()
    assert function(np.ma.asarray(values), ro.asarray(divisors)).tolist() == expected.tolist()
    assert type(function(ro.asarray(divisors), np.ma.asarray(values))) is ro.Array


def test_masked_operand_of_a_large_array_is_refused(client, monkeypatch):
    monkeypatch.setattr(client, "max_gather_bytes", 100)
    array = ro.ones((100, 2, 3))
    with pytest.raises(MemoryError, match=r"masked elements.*filled\(np.nan\)"):
        array - mask_values(VALUES)
    assert type(array - mask_values(abs(VALUES))) is ro.Array


@pytest.mark.xfail(strict=True, raises=MemoryError, reason="a masked result is computed in the client")
def test_large_array_accepts_a_mask_over_nan(client, monkeypatch):
    monkeypatch.setattr(client, "max_gather_bytes", 100)
    assert np.nanmean(ro.ones((100, 2)) - np.ma.masked_invalid([0, np.nan])) == 1


@pytest.mark.filterwarnings("ignore:divide by zero")
@pytest.mark.parametrize(
    "function",
    [
        operator.sub,
        operator.lt,
        operator.truediv,
        np.subtract,
        np.greater,
        lambda data, masked: np.fmax(masked, data),
        lambda data, masked: data.clip(masked, 300),
        lambda data, masked: data.variable.clip(masked, 300),
        lambda data, masked: data / (masked - masked.max()),
        lambda data, masked: np.divide(data, masked - masked.max()),
    ],
)
@pytest.mark.parametrize("dtype", ["f4", "i2"])
def test_xarray_with_a_masked_operand_stays_distributed(client, function, dtype):
    data, masked = (
        xr.DataArray(np.arange(1, 13, dtype=dtype).reshape(2, 2, 3)),
        mask_values(VALUES.astype(dtype)),
    )
    actual, expected = function(data.chunk(1), masked), function(data, masked)
    assert type(actual.data) is ro.Array
    assert actual.dtype == expected.dtype
    assert xr.DataArray(actual).to_series().equals(xr.DataArray(expected).to_series())


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize(
    ("function", "is_reflected"),
    [
        *((function, False) for function in (operator.truediv, operator.floordiv, operator.mod, np.divide)),
        *((function, True) for function in (operator.mod, np.divide, np.fmod)),
    ],
)
@pytest.mark.parametrize(("dtype", "is_masked"), [("f4", False), ("f4", True), ("i2", True)])
def test_xarray_masks_a_division_by_zero(client, function, is_reflected, dtype, is_masked):
    """netCDF4 returns a masked array even if no element is masked."""
    data = xr.DataArray(np.array([[0, 1, -2], [4, 0, 5]], dtype))
    masked = np.ma.MaskedArray(np.array([0, 2, 3], dtype), [False, False, is_masked])
    order = slice(None, None, -1 if is_reflected else 1)
    actual, expected = (function(*(item, masked)[order]) for item in (data.chunk(1), data))
    assert type(actual.data) is ro.Array
    np.testing.assert_array_equal(actual.values, expected.values, strict=True)


@pytest.mark.parametrize("dtype", ["f4", "f8", "i2", "i8", "M8[s]", "m8[ns]", "U1"])
def test_vectorized_identity_keeps_the_dtype(client, dtype):
    values = np.arange(4).astype(dtype)
    actual = xr.apply_ufunc(lambda x: x, xr.DataArray(values).chunk(2), dask="parallelized", vectorize=True)
    assert_array_equal(actual.values, values, strict=True)


@pytest.mark.long
@pytest.mark.filterwarnings("ignore:you are shuffling")
@pytest.mark.parametrize("create_generator", [np.random.default_rng, np.random.RandomState])
def test_shuffle_keeps_all_rows(client, create_generator):
    array = ro.arange(16).reshape(8, 2)
    with pytest.raises(TypeError, match="permutation"):
        create_generator(0).shuffle(array)
    assert_array_equal(array.compute().ravel(), np.arange(16))
    create_generator(0).shuffle(vector := ro.arange(8))
    assert_array_equal(vector.compute(), create_generator(0).permutation(8))


def test_row_assignments_are_not_mistaken_for_a_shuffle(client):
    def assign_rows(array):
        array[0], array[1] = array[1], array[0]
        rows = [array[index] for index in (3, 2)]
        array[2] = rows[0]
        operator.setitem(array, 2, rows[0])
        list(map(array.__setitem__, [4, 5], map(array.__getitem__, [5, 6])))
        return np.asarray(array)

    values = np.arange(16).reshape(8, 2)
    assert_array_equal(assign_rows(ro.asarray(values)), assign_rows(values.copy()))


@pytest.mark.parametrize(("output_dtypes", "repeated"), [([float], []), (None, ["10.0"])])
def test_vectorized_function_runs_once_per_element_in_double_precision(
    client, capsys, output_dtypes, repeated
):
    """Without output_dtypes, np.vectorize also evaluates the first element again to find the dtype."""

    def apply_function(data):
        options = {"dask": "parallelized", "vectorize": True, "output_dtypes": output_dtypes}
        result = xr.apply_ufunc(lambda x: print(x) or x + 2**31 - 2**31, data, **options)
        return result.values.tolist(), sorted(capsys.readouterr().out.split())

    data = xr.DataArray(np.array([10, 30, 50], "f4"))
    expected = ([10, 30, 50], [*repeated, "10.0", "30.0", "50.0"])
    assert apply_function(data.chunk(1)) == apply_function(data) == expected


@pytest.mark.long
@pytest.mark.filterwarnings("ignore:Consolidated metadata")
@pytest.mark.parametrize(("method_name", "engine"), [("to_netcdf", "netcdf4"), ("to_zarr", "zarr")])
def test_map_blocks_passes_encodings(client, tmp_path, method_name, engine):
    def unpack_values(tile):
        return tile["t"] / tile["t"].encoding.get("scale_factor", 1) + len(tile.encoding)

    encoding = {"t": {"dtype": "i2", "scale_factor": 0.5, "_FillValue": -1}}
    getattr(xr.Dataset({"t": ("x", np.arange(4.0))}), method_name)(tmp_path / "data", encoding=encoding)
    data = xr.open_dataset(tmp_path / "data", engine=engine, chunks={"x": 2})
    assert_array_equal(data.map_blocks(unpack_values).values, unpack_values(data).values)


def test_map_blocks_argument_of_release_0_3_is_assembled():
    """Unpickling calls the class with the five fields that this release stored."""
    fields = xr.Dataset(), {"t": (("x",), {})}, ("t",), frozenset(), None
    packed = blocks._PackedObject(pack_importable(blocks.PartialObject(*fields)))
    assert packed.assemble_tile(iter([np.arange(2)]), {})["t"].values.tolist() == [0, 1]


@pytest.mark.filterwarnings("ignore:Casting complex")
@pytest.mark.parametrize(("result", "expected"), [(2.5, 2), (2 + 1j, 2.0), (np.ma.masked, np.nan)])
def test_vectorized_result_is_converted_as_declared(client, result, expected):
    assert_array_equal(apply_vectorized(lambda _: result, ro.ones(2), type(expected)).compute(), expected)


def test_periods_accept_distributed_offsets(client):
    days, offsets = pd.period_range("2000", periods=4, freq="D"), np.arange(4).astype("m8[D]")
    assert (days + ro.asarray(offsets)).equals(days + offsets)


@pytest.mark.long
def test_split_of_chunked_strings(client):
    assert xr.DataArray(["a b", "c d e"]).chunk(1).str.split("part").values[1, 2] == "e"
