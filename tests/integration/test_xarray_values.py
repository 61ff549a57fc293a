"""Cases of xarray that the seeded properties do not draw: limits of dtypes, rollbacks and rejections."""

import pickle
import time

import numpy as np
import pytest
import xarray as xr

import reorder as ro


def write_times(path, numbers, units):
    xr.Dataset({"t": ("x", np.array(numbers, float), {"units": units})}).to_netcdf(path)


@pytest.mark.filterwarnings("ignore::xarray.SerializationWarning")
@pytest.mark.parametrize(
    ("numbers", "units", "time_unit"),
    [([0, 1e6, 2, 3], "days since 2000-01-01", "ns"), ([0, 1.5, 2, 3], "seconds since 2000-01-01", "s")],
)
def test_time_that_the_inferred_dtype_cannot_hold_raises(client, tmp_path, numbers, units, time_unit):
    write_times(tmp_path / "t.nc", numbers, units)
    coder = xr.coders.CFDatetimeCoder(time_unit=time_unit)
    opened = xr.open_dataset(tmp_path / "t.nc", chunks={"x": 2}, decode_times=coder).t
    with pytest.raises(OverflowError, match="cannot represent"):
        opened.compute()


@pytest.mark.parametrize("second_dimensions", [("time", "x"), ("time", "member")])
def test_correlation_of_large_single_precision_values(client, second_dimensions):
    series = 101325 + np.random.default_rng(0).choice([-1, 1], (1000, 1)).astype("f4")
    first = xr.DataArray(np.tile(series, 4), dims=("time", "x")).chunk()
    second = xr.DataArray(np.tile(series, 4), dims=second_dimensions).chunk()
    correlation = xr.corr(first, second, "time")
    assert correlation.dtype == np.float32
    np.testing.assert_allclose(correlation, 1, rtol=1e-5)


def test_date_that_the_promoted_unit_cannot_hold_raises(client):
    def make_dates(tile):
        return np.array(["3000-01-01"], "M8[s]") if tile[0] else np.array(["2000-01-01"], "M8[ns]")

    with pytest.raises(OverflowError):
        xr.apply_ufunc(make_dates, xr.DataArray([0, 1]).chunk(1), dask="parallelized")


def test_fit_of_a_series_with_infinity_is_nan(client):
    values = xr.DataArray([[0, 0], [np.inf, 2], [4, 4]], {"t": [0.0, 1, 2]}, ("t", "x")).chunk(t=2)
    coefficients = values.polyfit("t", 1).polyfit_coefficients
    np.testing.assert_allclose(coefficients, [[np.nan, 2], [np.nan, 0]], atol=1e-12)


def test_rolled_back_write_to_a_shallow_copy_leaves_both_datasets(shared_cluster, tmp_path):
    xr.Dataset({"t": ("x", np.full(4, 300.0))}).to_netcdf(tmp_path / "t.nc")

    def reject_tile(tile):
        time.sleep(0.5)
        raise ValueError("rejected")

    with ro.connect(shared_cluster.address, mode="deferred") as client:
        kelvin = xr.open_dataset(tmp_path / "t.nc", chunks={})
        celsius = kelvin.copy().t
        with pytest.raises(ValueError, match="rejected"):
            ro.ones(2).map_blocks(reject_tile, dtype=float)
            celsius -= 273
            client.sync()
        assert (float(kelvin.t.max()), float(celsius.max())) == (300, 300)
        celsius -= 273
        assert (float(kelvin.t.max()), float(celsius.max())) == (300, 27)


def test_shallow_copies_are_compared_without_reading(client, tmp_path):
    xr.Dataset({"t": ("x", np.ones(4))}).to_netcdf(tmp_path / "t.nc")
    opened = xr.open_dataset(tmp_path / "t.nc", chunks={})
    (tmp_path / "t.nc").unlink()
    assert list(xr.merge([opened, opened.copy()], compat="equals")) == ["t"]


@pytest.mark.parametrize(
    "compare",
    [
        lambda first, second: first.equals(second),
        lambda first, second: first.identical(second),
        lambda first, second: first.to_dataset().broadcast_equals(second.to_dataset()),
        lambda first, second: xr.merge([first, second], compat="equals"),
    ],
)
def test_comparison_raises_the_error_of_a_task(shared_cluster, compare):
    def reject_tile(tile):
        time.sleep(0.3)
        raise TypeError("rejected")

    with ro.connect(shared_cluster.address, mode="deferred"):
        first, second = (xr.DataArray(np.ones(4), name="t").chunk(2) for _ in range(2))
        with pytest.raises(TypeError, match="rejected"):
            ro.ones(2).map_blocks(reject_tile, dtype=float)
            compare(first, second)
        assert first.equals(second)


def test_map_blocks_rejects_a_coordinate_that_it_would_lose(client):
    field = xr.DataArray(np.arange(4.0), {"lon": ("x", [0, 90, 180, 270])}, "x").chunk(2)
    with pytest.raises(ValueError, match=r"the template lacks.*is_valid"):
        xr.map_blocks(lambda tile: tile.assign_coords(is_valid=tile > 0), field, template=field)
    with pytest.raises(ValueError, match="coordinate 'lon' that differs"):
        xr.map_blocks(lambda tile: tile.assign_coords(lon=(tile.lon + 180) % 360 - 180), field)


def test_retry_of_map_blocks_adopts_finished_tiles(client):
    def double_tile(tile):
        time.sleep(0.15)
        if (tile < 0).any():
            raise ValueError("negative")
        return tile * 2

    values = xr.DataArray(np.ones((24, 2)), {"cell": np.arange(24)}, ("cell", "time")).chunk(cell=1)
    values[-1, 0] = -1
    with pytest.raises(ValueError, match="negative"):
        xr.map_blocks(double_tile, values, template=values)
    values[-1, 0] = 1
    assert (xr.map_blocks(double_tile, values, template=values) == 2).all()
    client.sync()
    assert client.get_stats()["tasks_reused"] > 0


class ChunkingBackend(xr.backends.BackendEntrypoint):
    """Like kerchunk's, it returns the chunked variables of open_zarr."""

    def open_dataset(self, filename_or_obj, *, drop_variables=None):
        return xr.open_zarr(filename_or_obj, consolidated=False)


def test_backend_that_returns_chunked_variables_gathers_nothing(shared_cluster, tmp_path):
    xr.Dataset({"t": (("x", "y"), np.ones((400, 400)))}).to_zarr(tmp_path, consolidated=False)
    with ro.connect(shared_cluster.address, max_gather_bytes=1 << 16):
        assert float(xr.open_dataset(tmp_path, engine=ChunkingBackend, chunks={"x": 100}).t.sum()) == 160_000


def test_pickle_of_a_dataset_holds_its_values(client):
    local = xr.Dataset({"t": ("x", np.arange(4.0), {"units": "K"})}, {"x": list("abcd")})
    restored = pickle.loads(pickle.dumps(local.chunk(x=3)))
    assert type(restored.t.data) is np.ndarray
    xr.testing.assert_identical(restored, local)
    client.max_gather_bytes = 8
    with pytest.raises(MemoryError, match="max_gather_bytes"):
        pickle.dumps(local.chunk())


def test_variable_that_map_blocks_makes_a_coordinate_raises(client):
    dataset = xr.Dataset({"t": ("x", np.arange(4.0)), "u": ("x", np.ones(4))}).chunk(x=2)
    with pytest.raises(ValueError, match=r"whether \{'u'\} are coordinates"):
        xr.map_blocks(lambda tile: tile.set_coords("u"), dataset, template=dataset)


def test_structured_dtype_with_field_metadata_is_chunked(client):
    dtype = np.dtype([("height", "f4"), ("name", np.dtype("S8", metadata={"h5py_encoding": "ascii"}))])
    sensors = xr.DataArray(np.array([(2, b"north"), (10, b"south")], dtype)).chunk(1)
    assert sensors.values.tolist() == [(2, b"north"), (10, b"south")]


def test_reader_without_array_protocol_is_read_by_indexing(client):
    class Reader:
        shape, dtype = (2, 3), np.dtype(int)

        def __getitem__(self, key):
            return np.arange(6).reshape(2, 3)[key]

    assert ro.asarray(Reader(), chunks=2).tolist() == [[0, 1, 2], [3, 4, 5]]


def test_sparse_tiles_are_stored_dense(client):
    sparse = pytest.importorskip("scipy.sparse")
    weights = ro.asarray(np.eye(4), chunks=2).map_blocks(sparse.coo_array)
    np.testing.assert_array_equal(weights.compute(), np.eye(4), strict=True)


def test_flags_can_be_indexed_by_name(client):
    flags = ro.ones(3)[1:].flags
    assert (flags["C_CONTIGUOUS"], flags["WRITEABLE"], flags["OWNDATA"]) == (True, True, False)


@pytest.mark.long_except("*True-precise", "*False-deferred")
@pytest.mark.parametrize("mode", ["precise", "deferred"])
@pytest.mark.parametrize("has_template", [False, True])
@pytest.mark.parametrize(("dtype", "offset"), [("f4", np.float64(1e9)), ("i4", np.int64(2**40)), ("i4", 0.5)])
def test_map_blocks_keeps_the_precision_of_every_tile(shared_cluster, mode, has_template, dtype, offset):
    def shift_later_tiles(tile):
        return tile + offset if tile.x[0] else tile

    with ro.connect(shared_cluster.address, mode=mode):
        values = xr.DataArray(np.arange(4, dtype=dtype), {"x": range(4)}).chunk(2)
        result = xr.map_blocks(shift_later_tiles, values, template=values if has_template else None)
        np.testing.assert_array_equal(result.values, np.array([0, 1, 2 + offset, 3 + offset]), strict=True)


def test_bins_beside_another_grouper_are_intervals_as_with_flox(client):
    pytest.importorskip("flox")
    local = xr.DataArray(np.arange(4.0), {"x": range(4), "kind": ("x", list("abab"))}, "x")
    groupers = {"x": xr.groupers.BinGrouper([-1, 1, 3]), "kind": xr.groupers.UniqueGrouper()}
    with xr.set_options(use_flox=True):
        actual, expected = (item.groupby(groupers).sum() for item in (local.chunk(2), local))
    xr.testing.assert_identical(actual.compute(), expected)
    assert actual.x_bins.dtype == expected.x_bins.dtype


def test_map_blocks_keeps_the_tiles_of_a_variable_that_lacks_a_split_dimension(client):
    dataset = xr.Dataset({"t": (("x", "y"), np.ones((10, 20))), "u": ("x", np.ones(10))}).chunk(x=4, y=5)
    assert xr.map_blocks(lambda tile: tile + 1, dataset).chunks == dataset.chunks


def test_masked_input_is_accepted_if_the_mask_covers_only_nan(client):
    values = np.array([[np.nan, 1.0], [np.nan, 2.0]])
    actual = xr.DataArray(ro.asarray(np.ma.masked_invalid(values), chunks=1))
    xr.testing.assert_identical(actual.compute(), xr.DataArray(np.ma.masked_invalid(values)))
    for masked in (np.ma.masked_equal(values, 2.0), np.ma.masked_equal([1, 2], 2)):
        with pytest.raises(TypeError, match="masked elements"):
            ro.asarray(masked)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_vectors_of_a_local_store_are_read_as_by_zarr(client, tmp_path, zarr_format):
    vectors = {name: ("x", np.arange(5.0)) for name in ("whole", "padded", "split")}
    dataset = xr.Dataset({**vectors, "absent": ("x", np.full(5, np.nan))}, {"x": np.arange(5, dtype="i2")})
    encoding = {"padded": {"chunks": (8,)}, "split": {"chunks": (2,)}}
    dataset.to_zarr(tmp_path / "store", encoding=encoding, zarr_format=zarr_format, consolidated=False)
    for key in (slice(None), slice(None, None, -2), 3, [4, 0, 0], xr.Variable(("a", "b"), [[1], [3]])):
        opened = xr.open_zarr(tmp_path / "store", chunks=None, consolidated=False)
        xr.testing.assert_identical(opened.isel(x=key).load(), dataset.isel(x=key))


def test_variables_of_a_dataset_are_gathered_by_one_launch(client, tmp_path):
    rng = np.random.default_rng(0)
    local = xr.Dataset({name: (("time", "x"), rng.random((6, 5))) for name in "uvw"})
    local.to_zarr(tmp_path / "store", encoding={"u": {"chunks": (2, 2)}}, consolidated=False)

    def derive_variables(dataset, stored):
        selected = dataset.isel(time=slice(1, 4))
        extra = {"sum": selected.u + stored, "point": dataset.v[0, 0], "empty": ("y", stored.data[:0])}
        return selected.assign(first=stored, second=stored.copy(), **extra)

    stored = xr.DataArray(np.arange(5.0), dims="x")
    dataset = derive_variables(xr.open_zarr(tmp_path / "store", consolidated=False), stored.chunk())
    client.sync()
    launch_count = client.get_stats()["launches_dispatched"]
    actual = dataset.compute()
    assert client.get_stats()["launches_dispatched"] == launch_count + 1
    xr.testing.assert_identical(actual, derive_variables(local, stored))
    assert not np.shares_memory(actual["first"].data, actual["second"].data)
    (tmp_path / "store/w/c/0/0").write_bytes(b"changed")
    with pytest.raises(ro.SourceChangedError):
        dataset.compute()
