"""Calls that work on NumPy-backed or Dask-backed objects, and arguments that must not be ignored."""

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from tests.array_support import assert_same, make_values
from tests.xarray_support import disable_flox  # noqa: F401

pytestmark = pytest.mark.usefixtures("client")


def make_field(calendar="standard"):
    time = xr.date_range("2000-12-25", periods=10, calendar=calendar)
    return xr.DataArray(make_values((10, 2, 3)), {"time": time, "x": [4, 5, 6]}, ("time", "y", "x"), "t")


CALLS = {
    "idxmax": lambda t: t.idxmax("time"),
    "isel_argmax": lambda t: t.isel(time=t.argmax("time")),
    "isocalendar": lambda t: t.idxmin("time").dt.isocalendar().week,
    "rolling_count_of_booleans": lambda t: (t > 0).rolling(time=3, min_periods=2).sum(),
    "rolling_mean_of_integers": lambda t: t.astype("int16").rolling(time=3).mean(),
    "index_from_argument": lambda t: xr.map_blocks(
        lambda left, right: left * right, t.isel(x=0, drop=True), [t.isel(time=0, drop=True)]
    ),
}


@pytest.mark.long
@pytest.mark.parametrize("name", CALLS)
def test_call_equals_numpy(name):
    local = make_field()
    actual, expected = CALLS[name](local.chunk(time=4, x=2)), CALLS[name](local)
    assert isinstance(actual.data, ro.Array)
    assert actual.dtype == expected.dtype
    xr.testing.assert_allclose(actual.compute(), expected)


def test_idxmax_of_cftime_dates():
    local = make_field("noleap")
    actual, expected = local.chunk(time=4).idxmax("time"), local.idxmax("time")
    xr.testing.assert_identical(actual, expected)
    xr.testing.assert_identical(actual.dt.dayofyear, expected.dt.dayofyear)
    xr.testing.assert_identical(actual.dt.floor("D"), expected.dt.floor("D"))
    xr.testing.assert_identical(actual.dt.strftime("%Y-%j"), expected.dt.strftime("%Y-%j"))


@pytest.mark.parametrize("name", ["std", "var", "median"])
def test_rolling_statistics_of_booleans(name):
    is_positive = make_field() > 0
    actual = getattr(is_positive.chunk(time=4).rolling(time=3), name)()
    xr.testing.assert_allclose(actual, getattr(is_positive.astype(float).rolling(time=3), name)())


@pytest.mark.parametrize(
    ("function", "message"),
    [
        (lambda tile: tile.assign(doubled=2 * tile.t), "template lacks.*doubled"),
        (lambda tile: tile.assign_coords(height=3), "'height' that differs"),
        (lambda tile: tile.drop_vars("x"), "no index 'x'"),
    ],
)
def test_map_blocks_rejects_a_result_that_differs_from_the_template(function, message):
    dataset = make_field().assign_coords(height=2).to_dataset().chunk(time=4)
    with pytest.raises(ValueError, match=message):
        dataset.map_blocks(function, template=dataset)


def test_map_blocks_rejects_a_new_coordinate_that_varies_between_tiles():
    with pytest.raises(ValueError, match="'peak' that differs"):
        make_field().chunk(time=4).map_blocks(lambda tile: tile.assign_coords(peak=tile.max().item()))


def test_map_blocks_drops_a_split_dimension_only_if_all_tiles_agree():
    local = make_field()
    t = local.chunk(time=4, x=2)
    xr.testing.assert_identical(t.map_blocks(lambda tile: tile.x * 2).compute(), local.x * 2)
    with pytest.raises(ValueError, match=r"lacks the split dimensions \['time'\]"):
        t.map_blocks(lambda tile: tile.mean("time"))


def test_dask_objects_keep_their_manager():
    dask_array = pytest.importorskip("dask.array")
    local = make_field()
    lazy = local.chunk(time=4, chunked_array_type="dask")
    for call in (
        lambda t: t.interp(x=[4.5]),
        lambda t: t.map_blocks(lambda tile: tile + 1),
        lambda t: t.groupby("time.month") - local.groupby("time.month").mean(),
    ):
        assert isinstance(call(lazy).data, dask_array.Array)
        xr.testing.assert_allclose(call(lazy).compute(), call(local))
    assert lazy.chunk(x=1).data.chunks == ((4, 4, 2), (2,), (1, 1, 1))


@pytest.mark.parametrize("axis", [None, 0, (2, 0)])
def test_weighted_quantile(axis):
    values = make_values((6, 4, 5))
    weights = np.abs(
        make_values(values.shape if axis is None else np.take(values.shape, np.ravel(axis)), seed=1)
    )
    options = {"axis": axis, "weights": weights, "method": "inverted_cdf", "keepdims": True}
    if axis == (2, 0):  # Not every supported NumPy accepts weights for several axes.
        expected = np.quantile(
            values.transpose(2, 0, 1).reshape(30, 4),
            [0.2, 0.7],
            **{**options, "axis": 0, "weights": weights.ravel()},
        )[..., None]
    else:
        expected = np.quantile(values, [0.2, 0.7], **options)
    assert_same(np.quantile(ro.asarray(values, chunks=2), [0.2, 0.7], **options), expected)


def test_std_with_an_integer_dtype():
    assert_same(
        np.std(ro.asarray([1, 2, 3, 7], chunks=2), dtype="int64"), np.std([1, 2, 3, 7], dtype="int64")
    )


@pytest.mark.skipif(np.lib.NumpyVersion(np.__version__) < "2.5.0", reason="descending= needs NumPy 2.5")
@pytest.mark.parametrize("dtype", ["bool", "int8", "float32", "M8[s]"])
def test_descending_sort_of_a_long_axis(client, shared_cluster, dtype):
    values = make_values(300, "int8").astype(dtype)
    if values.dtype.kind in "fM":
        values[[3, 200]] = None
    client.close()
    with ro.connect(shared_cluster.address, max_block_elements=100):
        for sort in (np.sort, np.argsort):
            options = {"descending": True, "stable": True}
            assert_same(sort(ro.asarray(values, chunks=50), **options), sort(values, **options))


@pytest.mark.parametrize("key_count", [20, 400])
def test_isin_never_holds_a_long_table_in_one_task(client, shared_cluster, key_count):
    table, keys = make_values((20, 30)).round(1), make_values(key_count, seed=1).round(1).reshape(2, -1)
    table[0, 0] = keys[0, 0] = np.nan
    client.close()
    with ro.connect(shared_cluster.address, max_block_elements=100, max_gather_bytes=table.nbytes - 1):
        actual = np.isin(ro.asarray(keys, chunks=50), ro.asarray(table, chunks=10), invert=True)
        assert_same(actual, np.isin(keys, table, invert=True))
