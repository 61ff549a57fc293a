"""The overrides of xarray's functions, the chunk manager's methods, aliasing and exceptions."""

import numpy as np
import pandas as pd
import pytest
import xarray as xr
from xarray.core import duck_array_ops
from xarray.groupers import SeasonGrouper, UniqueGrouper

import reorder as ro
from reorder.xarray import configure_xarray
from tests.xarray_support import disable_flox  # noqa: F401

pytestmark = [pytest.mark.usefixtures("client"), pytest.mark.filterwarnings("ignore::RuntimeWarning")]


def make_dataset():
    rng = np.random.default_rng(1)
    time = pd.date_range("2001-01-01", periods=460, freq="D").delete(slice(100, 160))
    values = rng.normal(10, 3, size=(400, 5, 6))
    values[:, 1, 2] = values[rng.integers(400, size=90), 3, 3] = values[:40, 0, 0] = np.nan
    return xr.Dataset(
        {
            "t": (("time", "y", "x"), values, {"units": "K"}),
            "count": (("y", "time"), rng.integers(100, size=(5, 400), dtype=np.int16)),
            "area": (("y", "x"), rng.random((5, 6))),
        },
        {
            "time": time,
            "y": np.arange(5.0),
            "height": 2.0,
            "phase": ("time", rng.choice([0.0, 1.0, 2.0, np.nan], 400)),
            "basin": (("y", "x"), rng.integers(3, size=(5, 6))),
        },
        {"title": "test"},
    )


def distribute(data, **chunks):
    """Chunk the data variables, and keep the coordinates in NumPy."""
    return data.chunk(chunks or {"time": 37, "y": 3}).assign_coords(data.coords)


def assert_same(actual, expected):
    for name, variable in (actual.data_vars if isinstance(actual, xr.Dataset) else {None: actual}).items():
        reference = expected if name is None else expected[name]
        assert isinstance(variable.data, ro.Array)
        assert (variable.dims, variable.dtype) == (reference.dims, reference.dtype)
        assert (variable.name, variable.attrs) == (reference.name, reference.attrs)
    assert actual.attrs == expected.attrs
    xr.testing.assert_allclose(actual.compute(), expected, rtol=1e-9, atol=1e-9)


GROUPINGS = {
    "month": lambda data: data.groupby("time.month"),
    "season": lambda data: data.groupby("time.season"),
    "overlapping": lambda data: data.groupby(time=SeasonGrouper(["DJFM", "MAMJ", "JJAS"])),
    "day": lambda data: data.groupby("time.dayofyear"),
    "nan_labels": lambda data: data.groupby("phase"),
    "bins": lambda data: data.groupby_bins("y", [0.5, 2, 2.5, 3]),
    "two_dimensional": lambda data: data.groupby("basin"),
    "two_groupers": lambda data: data.groupby(phase=UniqueGrouper(), y=UniqueGrouper()),
    "empty_bins": lambda data: data.resample(time="10D"),
    "years": lambda data: data.resample(time="YS"),
}
REDUCTIONS = [
    ("mean", {}),
    ("mean", {"skipna": False, "keep_attrs": False}),
    ("sum", {"min_count": 5}),
    ("sum", {}),
    ("std", {"ddof": 1}),
    ("var", {"skipna": False}),
    ("min", {}),
    ("max", {"skipna": False}),
    ("count", {}),
    ("any", {}),
    ("median", {}),
    ("first", {}),
]


@pytest.mark.long
@pytest.mark.parametrize("grouping", GROUPINGS)
@pytest.mark.parametrize("chunks", [{"time": 37}, {"time": -1, "y": 2}])
def test_grouped_mean(grouping, chunks):
    local, group = make_dataset(), GROUPINGS[grouping]
    assert_same(group(distribute(local, **chunks)).mean(), group(local).mean())
    assert_same(group(distribute(local.t, **chunks)).mean(), group(local.t).mean())


@pytest.mark.long
@pytest.mark.parametrize(("name", "options"), REDUCTIONS)
@pytest.mark.parametrize("grouping", ["nan_labels", "empty_bins"])
def test_grouped_reduction(grouping, name, options):
    local, group = make_dataset(), GROUPINGS[grouping]
    # xarray itself rejects first() on a variable that lacks the grouped dimension.
    local = local.drop_vars("area") if name == "first" else local
    expected = getattr(group(local), name)(**options)
    assert_same(getattr(group(distribute(local, time=37)), name)(**options), expected)


@pytest.mark.long_except("mean")
@pytest.mark.parametrize("name", ["mean", "std", "max"])
def test_grouped_reduction_streams_a_file(shared_cluster, client, tmp_path, name):
    local = make_dataset().t
    local.to_zarr(tmp_path / "store", encoding={"t": {"chunks": (2, 5, 6)}}, consolidated=False)
    client.close()
    with ro.connect(shared_cluster.address, max_block_elements=60):
        grouped = (
            xr.open_zarr(tmp_path / "store", consolidated=False)
            .t.assign_coords(local.coords)
            .groupby("phase")
        )
        assert_same(getattr(grouped, name)(), getattr(local.groupby("phase"), name)())


def test_grouped_reduction_is_one_launch(client):
    grouped = distribute(make_dataset().t).groupby("time.dayofyear")
    launch_count = client.session.launch_count
    grouped.mean()
    assert client.session.launch_count == launch_count + 1


OPERATIONS = {
    "groupby_all_dimensions": lambda ds: ds.t.groupby("time.season").mean(...),
    "groupby_distributed_labels": lambda ds: ds.t.groupby_bins(ds.area, [0, 0.3, 1]).mean(),
    "groupby_quantile": lambda ds: ds.t.groupby("time.season").quantile(0.3),
    "groupby_map": lambda ds: ds.t.groupby("time.year").map(lambda part: part - part.mean("time")),
    "groupby_cumsum": lambda ds: ds.t.groupby("time.year").cumsum(),
    "groupby_local_operand": lambda ds: (
        ds.t.groupby("time.month") - make_dataset().t.groupby("time.month").max()
    ),
    "rolling_long": lambda ds: ds.t.rolling(time=300, min_periods=2).sum(),
    "rolling_even": lambda ds: ds.t.rolling(time=6, center=True, min_periods=3).max(),
    "rolling_beyond_length": lambda ds: ds.t.rolling(y=9, min_periods=1).min(),
    "rolling_stencil": lambda ds: ds.t.rolling(y=3, x=3, center=True, min_periods=1).mean(),
    "rolling_dataset": lambda ds: ds.rolling(time=4).mean(),
    "rolling_std": lambda ds: ds.t.rolling(time=5).std(),
    "polyfit": lambda ds: ds[["t"]].polyfit("y", 1, full=True)[
        ["t_polyfit_coefficients", "t_polyfit_residuals"]
    ],
    "polyfit_keeping_nan": lambda ds: ds.t.polyfit("time", 2, skipna=False).polyfit_coefficients,
    "interp_grid": lambda ds: ds.t.interp(y=[3.5, 0.0, 2.0, 4.0, 4.5, -1.0], x=[1, 5]),
    "interp_time": lambda ds: ds.t.interp(time=ds.time.values[::3] + np.timedelta64(7, "h")),
    "interp_points": lambda ds: ds.t.interp(y=("station", [0.5, 2.5]), x=("station", [1.5, 4.1])),
    "interp_nearest": lambda ds: ds.t.interp(y=[0.4, 2.7], method="nearest"),
    "coarsen": lambda ds: ds[["t", "count"]].coarsen(x=3, time=4).max(),
    "idxmax": lambda ds: ds.t.idxmax("y"),
    "day_of_maximum": lambda ds: ds.t.idxmax("time").dt.dayofyear,
    "date_fields": lambda ds: ds.t.fillna(0).idxmin("time").dt.floor("7D").dt.month,
    "strings": lambda ds: ds["count"][:, :9].astype("U3").str.zfill(3),
    "reindex": lambda ds: ds.t.reindex(y=[4.0, 9.0, 0.0]),
    "pad": lambda ds: ds.t.pad(x=2, mode="wrap"),
    "roll": lambda ds: ds.t.roll(x=2),
    "dot": lambda ds: xr.dot(ds.t.fillna(0), ds.area),
    "cumsum": lambda ds: ds.t.cumsum("time"),
    "argmax": lambda ds: ds.t.fillna(0).argmax("time"),
    "full_like": lambda ds: xr.full_like(ds.t, 3, dtype=np.int8),
    "where_drop": lambda ds: ds.t.where((ds.area > 0.8).compute(), drop=True),
    "dropna": lambda ds: ds.t.dropna("time", thresh=29),
    "clip_round_isin": lambda ds: ds.t.clip(8, 12).round().isin([9, 10]),
    "unstack": lambda ds: ds.t.stack(cell=["y", "x"]).unstack(),
    "expand_dims": lambda ds: ds.t.expand_dims(member=3).mean("member"),
    "convert_calendar": lambda ds: ds.t.convert_calendar("noleap"),
    "interpolate_na": lambda ds: ds.t.interpolate_na("x", use_coordinate=False),
    "shuffle": lambda ds: ds.t.groupby("time.month").shuffle_to_chunks(),
    "persist": lambda ds: ds.persist(),
    "unify_chunks": lambda ds: ds.assign(u=ds.t.roll(time=5)).unify_chunks(),
}


@pytest.mark.parametrize("name", OPERATIONS)
@pytest.mark.filterwarnings("ignore::numpy.exceptions.RankWarning")
def test_operation_equals_numpy(name):
    local = make_dataset()
    assert_same(OPERATIONS[name](distribute(local)), OPERATIONS[name](local))


@pytest.mark.parametrize("limit", [None, 1])
def test_fills_equal_pandas(limit):
    local = make_dataset().t
    frame = pd.DataFrame(local.values.reshape(400, -1))
    for name in ("ffill", "bfill"):
        actual = getattr(distribute(local), name)("time", limit)
        assert isinstance(actual.data, ro.Array)
        np.testing.assert_array_equal(actual.values.reshape(400, -1), getattr(frame, name)(limit=limit))


@pytest.mark.long
def test_map_blocks_sees_each_tile():
    local = make_dataset()

    def describe_tile(tile, offset, scale):
        result = tile.assign(size=tile.t * 0 + tile.sizes["time"], shifted=(tile.t + offset) * scale)
        return result.assign_coords(label=tile.y * 2).expand_dims(member=[7, 8])

    actual = xr.map_blocks(describe_tile, distribute(local), [local.area], {"scale": 2})
    expected = describe_tile(local, local.area, 2)
    expected["size"] = expected["size"] * 0 + xr.DataArray([37] * 370 + [30] * 30, dims="time")
    assert_same(actual, expected)


def test_map_blocks_with_template():
    local = make_dataset().t
    distributed = distribute(local)
    template = distributed.isel(time=slice(None, None, 37)).chunk(time=1)
    actual = distributed.reorder.map_blocks(lambda tile: tile.isel(time=[0]) + 1, template=template)
    assert_same(actual, local[::37] + 1)
    with pytest.raises(ValueError, match="pass template"):
        distributed.map_blocks(lambda tile: tile.mean("time"))
    with pytest.raises(ValueError, match="differs from the template"):
        distributed.map_blocks(lambda tile: tile.isel(time=[1]), template=template)


@pytest.mark.long
def test_map_blocks_error_names_the_line_and_tile():
    def reject_late_tiles(tile):
        if tile.time[0].dt.month > 2:
            raise KeyError("late")
        return tile

    with pytest.raises(KeyError, match="late") as caught:
        distribute(make_dataset().t).map_blocks(reject_late_tiles)
    fault = ro.get_fault(caught.value)
    assert (fault.filename, fault.tile_slices[0]) == (__file__, slice(74, 111))


def test_other_chunked_arrays_are_refused_above_the_gather_limit(client):
    class ForeignArray(np.ndarray):
        chunks = ((5,),)

        def compute(self):
            return np.asarray(self)

    local = make_dataset().area[:, 0]
    operands = [local.chunk().data, local.values.view(ForeignArray)]
    assert type(duck_array_ops.concatenate(operands)) is ro.Array
    client.max_gather_bytes = local.nbytes - 1
    with pytest.raises(TypeError, match="cannot be combined"):
        duck_array_ops.concatenate(operands)


def test_aliasing_follows_numpy():
    def mutate(dataset):
        t = dataset["t"]
        snapshot, listed, view = t.copy(), t.isel(y=[0, 1]), t.isel(time=slice(5, 50)).transpose()
        view += 1
        listed += 100
        t[{"y": [1, 2], "x": [3, 4]}] = -1
        t[3:9] += 2
        dataset[{"y": 4}] = 0
        return dataset.assign(snapshot=snapshot)

    assert_same(mutate(distribute(make_dataset())), mutate(make_dataset()))


def test_gathers_are_bounded_and_read_only(client):
    t = distribute(make_dataset().t)
    with pytest.raises(ValueError, match="read-only"):
        t.values[0] = 0
    client.max_gather_bytes = 1000
    for gather in (t.compute, t.to_dataframe, lambda: t.values):
        with pytest.raises(MemoryError, match="max_gather_bytes"):
            gather()


def raise_type_error(values):
    raise TypeError("from a task")


def test_pending_error_is_raised_by_equals_and_stays_on_record(client):
    t = distribute(make_dataset().t)
    other = t + 0
    with ro.deferred():
        xr.apply_ufunc(raise_type_error, t, dask="parallelized", output_dtypes=[float])
        with pytest.raises(TypeError, match="from a task"):
            t.equals(other)
    assert [fault.message for fault in client.get_faults()] == ["from a task"]
    assert t.equals(other)


def test_failed_assignment_keeps_its_error_and_the_values():
    local = make_dataset().t
    t = distribute(local)
    with pytest.raises(ValueError, match="could not convert"):
        t[0, 0] = xr.DataArray(ro.asarray(np.array(list("12345x")), chunks=2), dims="x")
    assert_same(t, local)


def test_configuration_outlasts_an_overlapping_undo(client):
    configure_xarray()()
    assert xr.get_options()["chunk_manager"] == "reorder"
    client.close()
    assert xr.get_options()["chunk_manager"] == "dask"
    assert not hasattr(xr.map_blocks, "__wrapped__")
