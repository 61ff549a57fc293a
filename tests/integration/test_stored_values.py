"""What a write stores decodes to what it was given, and the values that it keeps keep their labels."""

from contextlib import nullcontext
from types import SimpleNamespace

import dask.array
import netCDF4
import numcodecs
import numpy as np
import pytest
import xarray as xr
import zarr

import reorder as ro
from reorder.files.value_checks import check_round_trip
from reorder.files.zarr_filters import find_codec_tolerance
from tests.integration.test_file_updates import PACKING, pytestmark, read_files  # noqa: F401


def make_vector(values, **attributes):
    return xr.Dataset({"v": ("x", np.asarray(values), attributes)})


def write_file(data, path, **options):
    return (data.to_zarr if path.suffix == ".zarr" else data.to_netcdf)(path, **options)


def assert_refused(data, path, message, **options):
    old_files = read_files(path.parent)
    for item in (data, data.chunk()):
        with pytest.raises(ValueError, match=message):
            write_file(item, path, **options)
    assert read_files(path.parent) == old_files


def test_netcdf_update_matches_dimensions_by_name(tmp_path):
    original = xr.Dataset({"t": (("y", "x"), np.arange(9.0).reshape(3, 3))})
    original.to_netcdf(path := tmp_path / "a.nc")
    assert_refused(original.isel(y=0), path, "has the dimensions", mode="a")
    (original + 1).transpose().chunk().to_netcdf(path, mode="a")
    xr.testing.assert_equal(xr.load_dataset(path), original + 1)


@pytest.mark.parametrize("file_format", ["NETCDF4", "NETCDF3_64BIT"])
@pytest.mark.parametrize("kind", "SU")
def test_netcdf_update_keeps_the_width_of_a_character_array(tmp_path, file_format, kind):
    path, options = tmp_path / "a.nc", {"mode": "a", "format": file_format}
    make_vector(np.array(["wxy", "stu"], kind)).to_netcdf(path, encoding={"v": {"dtype": "S1"}}, **options)
    assert_refused(make_vector(np.array(["a", "abcd"], kind)), path, "abcd", **options)
    (expected := make_vector(np.array(["a", "b"], kind))).chunk().to_netcdf(path, **options)
    xr.testing.assert_equal(xr.load_dataset(path), expected)


def test_netcdf_update_accepts_a_scalar_character(tmp_path):
    make_vector([1.0, 2.0]).to_netcdf(path := tmp_path / "a.nc")
    with netCDF4.Dataset(path, "a") as file:
        file.createVariable("rotated_pole", "S1")
    (expected := xr.load_dataset(path)).to_netcdf(path, mode="a")
    xr.testing.assert_identical(xr.load_dataset(path), expected)


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
@pytest.mark.parametrize(
    ("old_values", "encoding", "update"),
    [
        ([True, False], {}, make_vector([7, 3])),
        ([0, 0], {}, make_vector([0.3, 0.4])),
        ([0, 0], {}, make_vector([1, -999], _FillValue=-999)),
        ([1.5, 2.5], {"dtype": "uint16", "scale_factor": 0.1, "_FillValue": 0}, make_vector([0.0, 1.0])),
        (
            np.array(["2000-01-05"] * 2, "M8[ns]"),
            {"dtype": "int32", "units": "days since 2000-01-01", "_FillValue": -1},
            make_vector(np.array(["1999-12-31"] * 2, "M8[ns]")),
        ),
    ],
)
def test_update_that_would_decode_differently_is_refused(tmp_path, name, old_values, encoding, update):
    write_file(make_vector(old_values), tmp_path / name, encoding={"v": encoding})
    assert_refused(update, tmp_path / name, "cannot be stored", mode="a")


def test_zarr_append_cannot_add_a_missing_value(tmp_path):
    make_vector([0, 0]).to_zarr(path := tmp_path / "a.zarr")
    assert_refused(make_vector([1, -999], missing_value=-999), path, "cannot be stored", append_dim="x")
    make_vector([1, 2], missing_value=-999).to_zarr(path, append_dim="x")


def test_scipy_writes_a_chunked_scalar_and_mixed_python_numbers(tmp_path):
    dataset = make_vector(np.array([1, 2.5], object)).assign(total=((), ro.ones(3).sum()))
    dataset.to_netcdf(tmp_path / "a.nc", engine="scipy", encoding={"v": {"dtype": "float64"}})
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "a.nc"), dataset.compute())


@pytest.mark.parametrize("values", [[2**60 + 1, None], [np.int64(-(2**53) - 1), np.nan]])
def test_object_integers_are_not_rounded_to_float64(tmp_path, values):
    path, encoding = tmp_path / "a.nc", {"v": {"dtype": "int64", "_FillValue": -1}}
    make_vector([2**60, None]).to_netcdf(path, encoding=encoding)
    with pytest.raises(ValueError, match="cannot be stored exactly"):
        make_vector(np.array(values, object)).to_netcdf(path, encoding=encoding)
    assert xr.load_dataset(path, mask_and_scale=False).v.values.tolist() == [2**60, -1]


@pytest.mark.parametrize("is_computed", [True, False])
def test_scipy_scalar_does_not_overwrite_a_record(tmp_path, is_computed):
    expected, path = make_vector([1.0, 2.0, 3.0]).assign(height=7.5), tmp_path / "a.nc"
    pending = expected.chunk().to_netcdf(path, engine="scipy", unlimited_dims=["x"], compute=is_computed)
    if not is_computed:
        pending.compute()
    xr.testing.assert_identical(xr.load_dataset(path, engine="scipy"), expected)
    xr.Dataset(attrs={"title": "updated"}).to_netcdf(path, engine="scipy", mode="a")
    xr.testing.assert_equal(xr.load_dataset(path, engine="netcdf4"), expected)


def test_mask_does_not_inherit_netcdf_packing(tmp_path):
    make_vector([101.0, 102.0]).to_netcdf(tmp_path / "a.nc", encoding={"v": PACKING})
    assert_refused(make_vector([True, False]), tmp_path / "a.nc", "cannot be stored", mode="a")


def test_fractions_are_rounded_only_to_a_requested_integer_dtype(tmp_path):
    make_vector([1.2, 2.7]).to_netcdf(tmp_path / "a.nc", encoding={"v": {"dtype": "i2", "_FillValue": -1}})
    opened = xr.load_dataset(tmp_path / "a.nc")
    assert opened.v.values.tolist() == [1, 3]
    opened.v[0] = 0.4
    assert_refused(opened, tmp_path / "b.nc", "cannot be stored")
    opened.v.encoding["dtype"] = "int32"
    opened.to_netcdf(tmp_path / "b.nc")


def test_strings_are_not_truncated_to_a_stored_or_inherited_width(tmp_path):
    encoding = {"v": {"dtype": "S1"}}
    make_vector(["Oslo"]).to_zarr(path := tmp_path / "a.zarr", zarr_format=2, encoding=encoding)
    assert_refused(make_vector(["Trondheim"]), path, "Trondheim", append_dim="x")
    (renamed := make_vector(["Trondheim"])).v.encoding["dtype"] = np.dtype("U4")
    renamed.to_netcdf(tmp_path / "b.nc")
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "b.nc"), renamed)


@pytest.mark.parametrize("calendar", ["gregorian", "360_day"])
def test_netcdf_update_keeps_the_units_that_bounds_inherit(tmp_path, calendar):
    attributes = {"units": "Hours since 1970-1-1 00:00:00", "calendar": calendar, "bounds": "bounds"}
    original = make_vector([1.0]).assign(x=("x", [0.0], attributes), bounds=(("x", "side"), [[0.0, 1.0]]))
    original.to_netcdf(path := tmp_path / "a.nc")
    expected = xr.load_dataset(path).assign(u=("x", [2.0]))
    expected[["u"]].to_netcdf(path, mode="a")
    assert_refused(
        expected[["u"]], path, "time units", mode="a", encoding={"x": {"units": "days since 1960-01-01"}}
    )
    xr.testing.assert_equal(xr.load_dataset(path), expected)


@pytest.mark.parametrize("zarr_format", [2, 3])
def test_transposed_strings_of_variable_length_keep_their_positions(tmp_path, zarr_format):
    values = np.array([["a", "b"], ["c", "d"]], np.dtypes.StringDType())
    xr.Dataset({"v": (("x", "y"), values.T)}).to_zarr(tmp_path, zarr_format=zarr_format)
    assert zarr.open_array(tmp_path / "v")[:].tolist() == values.T.tolist()


@pytest.mark.parametrize("manager", [None, "reorder", "dask"])
@pytest.mark.parametrize(
    ("codec", "valid", "invalid"),
    [
        (numcodecs.FixedScaleOffset(0, 100, "f8", "i2"), 310.004, 400.0),
        (numcodecs.FixedScaleOffset(0, 100, "f8", "i2"), 310.0, np.nan),
        (numcodecs.AsType("f4", "f8"), 0.1, 1e300),
        (numcodecs.Delta("i8", "i1"), 100, 1000),
    ],
)
def test_values_must_survive_the_zarr_filters(tmp_path, manager, codec, valid, invalid):
    def append_value(value):
        update = make_vector([valid, value])
        (update.chunk(chunked_array_type=manager) if manager else update).to_zarr(tmp_path, append_dim="x")

    make_vector([valid] * 2).to_zarr(tmp_path, zarr_format=2, encoding={"v": {"filters": [codec]}})
    with pytest.raises(ValueError, match="Zarr filters"):
        append_value(invalid)
    append_value(valid)
    np.testing.assert_allclose(zarr.open_array(tmp_path / "v")[:], [valid] * 4, atol=0.005)


@pytest.mark.skipif(not hasattr(zarr.codecs, "ScaleOffset"), reason="needs zarr-python 3.2")
@pytest.mark.parametrize("manager", [None, "reorder", "dask"])
@pytest.mark.parametrize(("is_cast", "invalid"), [(False, 1e38), (True, -3266.8)])
def test_values_must_survive_the_packing_codecs_of_zarr_3(tmp_path, manager, is_cast, invalid):
    def write_value(value):
        dataset = make_vector(np.array([np.nan, value], "f4"))
        dataset = dataset.chunk(chunked_array_type=manager) if manager else dataset
        dataset.to_zarr(tmp_path, mode="w", encoding={"v": {"filters": filters}})

    filters = [zarr.codecs.ScaleOffset(offset=10, scale=10)]
    if is_cast:
        pytest.importorskip("cast_value_rs")
        scalar_map = {"encode": [("NaN", -32768)], "decode": [(-32768, "NaN")]}
        filters.append(zarr.codecs.CastValue(data_type="int16", scalar_map=scalar_map))
    write_value(0.03)
    with pytest.raises(ValueError, match="Zarr filters"):
        write_value(invalid)
    np.testing.assert_allclose(zarr.open_array(tmp_path / "v")[:], [np.nan, 0.03], atol=0.05)


@pytest.mark.parametrize(("value", "is_accepted"), [(0.1, True), (0.2, False), (np.inf, False)])
def test_tolerance_of_the_packing_codecs_of_zarr_3_is_one_step(value, is_accepted):
    """Unlike the last test, this one runs with every release of zarr-python."""
    codecs = [
        {"name": "scale_offset", "configuration": {"offset": 10, "scale": "0x41200000"}},
        {"name": "cast_value", "configuration": {"data_type": "int16"}},
    ]
    array = SimpleNamespace(
        dtype=np.dtype("f4"), metadata=SimpleNamespace(to_dict=lambda: {"codecs": codecs})
    )
    with nullcontext() if is_accepted else pytest.raises(ValueError, match="cannot be stored"):
        check_round_trip("v", np.float32([0.03]), np.float32([value]), "", find_codec_tolerance(array))


@pytest.mark.parametrize("value", [40_000, np.nan, 0.5])
def test_dask_to_zarr_checks_the_cast_to_an_existing_array(tmp_path, value):
    target = zarr.create_array(tmp_path, shape=(4,), chunks=(2,), dtype="int16")
    dask.array.to_zarr(ro.full(4, 5.0, chunks=2), target)
    with pytest.raises(ValueError, match="cannot be stored"):
        dask.array.to_zarr(ro.full(4, value, chunks=2), target)
    assert target[:].tolist() == [5] * 4


def test_to_icechunk_is_a_checked_transaction_for_numpy_and_dask_data(tmp_path):
    icechunk = pytest.importorskip("icechunk")
    pytest.importorskip("icechunk.xarray")
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path)))
    session = repository.writable_session("main")
    icechunk.xarray.to_icechunk(make_vector([1.0]), session, encoding={"v": PACKING})
    session.commit("Create the array")
    session = repository.writable_session("main")
    for update in (make_vector([1e6]), make_vector([1e6]).chunk(chunked_array_type="dask")):
        with pytest.raises(ValueError, match="cannot be stored"):
            icechunk.xarray.to_icechunk(update, session, append_dim="x")
    assert not session.has_uncommitted_changes


@pytest.mark.long
@pytest.mark.parametrize("is_committed", [False, True])
@pytest.mark.parametrize("manager", [None, "reorder", "dask"])
def test_icechunk_repository_takes_new_groups_and_variables(tmp_path, is_committed, manager):
    icechunk = pytest.importorskip("icechunk")
    pytest.importorskip("icechunk.xarray")
    repository = icechunk.Repository.create(icechunk.local_filesystem_storage(str(tmp_path / "repository")))
    session = repository.writable_session("main")
    dataset = make_vector([1.0, 2.0]).assign(c=3, gaps=("x", [np.nan] * 2), name=("x", ["a", "b"]))
    for data, options in [
        (dataset, {"group": "a"}),
        (dataset, {"group": "b/c"}),
        (dataset, {"group": "ab", "mode": "w"}),
        (dataset, {"group": "d", "mode": "a"}),
        (dataset.rename(v="u"), {"group": "a", "mode": "a"}),
        (dataset, {"group": "b/c", "append_dim": "x"}),
        (dataset[["v"]] * np.nan, {"group": "b/c", "region": {"x": slice(2, 4)}}),
        (dataset[["v"]].isel(x=[1]), {"group": "a", "mode": "w"}),
        (dataset[["v"]] + 1, {"group": "ab", "mode": "r+"}),
        (dataset, {"mode": "a"}),
        (dataset[["v"]], {"mode": "w"}),
    ]:
        data.to_zarr(tmp_path / "expected", consolidated=False, **options)
        icechunk.xarray.to_icechunk(
            data.chunk(chunked_array_type=manager) if manager else data, session, **options
        )
        if is_committed:
            session.commit("Update the repository")
            session = repository.writable_session("main")
        stores, group = (session.store, tmp_path / "expected"), options.get("group")
        xr.testing.assert_identical(
            *[xr.load_dataset(item, engine="zarr", group=group, consolidated=False) for item in stores]
        )


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_update_keeps_the_labels_that_a_group_inherits(tmp_path, name):
    def make_tree(group, dataset):
        return xr.DataTree.from_dict({"/": dataset.coords.to_dataset(), group: dataset})

    observed = make_vector([240.0, 300.0]).assign_coords(x=[-80, 80])
    reversed_field = observed.isel(x=[1, 0])
    write_file(make_tree("observed", observed), path := tmp_path / name)
    assert_refused(make_tree("modeled", reversed_field), path, "coordinate 'x'", mode="a")
    assert_refused(reversed_field.rename(v="u"), path, "coordinate 'x'", mode="a", group="observed")
    write_file(make_tree("modeled", observed), path, mode="a")


@pytest.mark.parametrize("is_automatic", [False, True])
def test_region_write_fills_a_coordinate_once(tmp_path, is_automatic):
    expected = xr.Dataset(
        {"u": ("x", [1.0, 2.0]), "v": ("x", [3.0, 4.0])}, {"x": [5, 6], "lat": ("x", [7, 8])}
    )
    expected.chunk(x=1).to_zarr(path := tmp_path / "a.zarr", compute=False)
    for index in range(2):
        region = "auto" if is_automatic else {"x": slice(index, index + 1)}
        for name in "uv":
            (part := expected[[name]].isel(x=[index])).to_zarr(path, region=region)
    assert_refused(part.assign_coords(lat=part.lat + 1), path, "coordinate 'lat'", region=region)
    xr.testing.assert_equal(xr.load_dataset(path), expected)


def make_bounded_dataset(units="days since 2000-01-01"):
    days = np.arange(4.0)
    time = ("time", days, {"units": units, "bounds": "bounds"})
    variables = {"v": ("time", days), "bounds": (("time", "side"), np.add.outer(days, [0, 1]))}
    return xr.Dataset(variables, {"time": time})


def test_netcdf_update_with_times_that_cannot_be_decoded(tmp_path):
    (dataset := make_bounded_dataset("months since 1960-01-01")).to_netcdf(path := tmp_path / "a.nc")
    dataset.rename(v="u").to_netcdf(path, mode="a")
    xr.testing.assert_identical(xr.load_dataset(path, decode_times=False), dataset.assign(u=dataset.v))
    shifted = dataset.rename(v="w").assign_coords(time=dataset.time.copy(data=[1.0, 2, 3, 4]))
    assert_refused(shifted, path, "has the label 1.0", mode="a")


@pytest.mark.parametrize("attributes", [{"units": "days since 2001-01-01"}, {"calendar": "360_day"}])
def test_netcdf_update_refuses_equal_numbers_for_other_dates(tmp_path, attributes):
    (dataset := make_bounded_dataset()).to_netcdf(path := tmp_path / "a.nc")
    dataset.time.attrs.update(attributes)
    assert_refused(dataset.rename(v="u"), path, "coordinate 'time' has the time units", mode="a")


@pytest.mark.parametrize("decode_coords", [True, "all"])
def test_zarr_append_with_undecoded_time_bounds(tmp_path, decode_coords):
    dataset = xr.decode_cf(make_bounded_dataset(), decode_times=False, decode_coords=decode_coords)
    dataset.isel(time=slice(2)).to_zarr(path := tmp_path / "a.zarr")
    assert_refused(make_bounded_dataset("days since 2001-01-01"), path, "units=", append_dim="time")
    dataset.isel(time=slice(2, 4)).to_zarr(path, append_dim="time")
    np.testing.assert_array_equal(zarr.open_array(path / "bounds")[:], dataset.bounds)


@pytest.mark.parametrize("decode_times", [True, False])
def test_netcdf_update_keeps_the_references_between_variables(tmp_path, decode_times):
    dataset = make_bounded_dataset().assign(crs=0)
    dataset.v.attrs["grid_mapping"] = "crs"
    dataset.to_netcdf(path := tmp_path / "a.nc")
    expected = xr.load_dataset(path)
    xr.load_dataset(path, decode_coords="all", decode_times=decode_times).to_netcdf(path, mode="a")
    xr.testing.assert_identical(xr.load_dataset(path), expected)


@pytest.mark.xfail(strict=True, raises=ValueError, reason="a numpy.dtype counts as inherited from the file")
def test_values_are_rounded_to_an_assigned_dtype_object(tmp_path):
    make_vector([1.25]).to_netcdf(tmp_path / "a.nc")
    dataset = xr.load_dataset(tmp_path / "a.nc")
    dataset.v.encoding.update(dtype=np.dtype("int16"), _FillValue=-1)
    dataset.to_netcdf(tmp_path / "b.nc")
    assert xr.load_dataset(tmp_path / "b.nc").v.item() == 1


@pytest.mark.parametrize("kind", "Mm")
def test_append_to_native_times_names_the_cause(tmp_path, kind):
    times = np.array([1], f"{kind}8[s]")
    zarr.open_group(path := tmp_path / "a.zarr").create_array("v", data=times, dimension_names=["x"])
    assert_refused(make_vector(times), path, "numbers with units", append_dim="x", consolidated=False)


def test_netcdf_update_accepts_a_missing_value_beside_another_fill_value(tmp_path):
    dataset = make_vector([1.0, 2.0]).assign_coords(height=("x", [3.0, 4.0])).assign(other=("x", [5, 6]))
    encoding = {name: {"missing_value": -999.0, "dtype": "float32"} for name in ("v", "height")}
    dataset.to_netcdf(path := tmp_path / "a.nc", encoding=encoding)
    for update in (dataset[["v"]].where(dataset.v < 2), dataset[["v"]].where(dataset.v > 1).chunk()):
        update.to_netcdf(path, mode="a")
        xr.testing.assert_identical(stored := xr.load_dataset(path).v, update.v.compute())
        assert stored.encoding["missing_value"] == -999


def test_netcdf_update_refuses_a_value_that_becomes_the_second_fill_value(tmp_path):
    attributes = {"_FillValue": np.int16(-1), "missing_value": np.int16(-2), "scale_factor": 0.5}
    make_vector(np.array([1, 2], "int16"), **attributes).to_netcdf(path := tmp_path / "a.nc")
    assert_refused(make_vector([-1.0, 1.0]), path, "cannot be stored", mode="a")


def test_underflow_in_a_zarr_filter_is_rounding(tmp_path):
    encoding = {"v": {"filters": [numcodecs.AsType("f4", "f8")]}}
    for dataset in (make_vector([0.5, 1e-50]), make_vector([0.5, 1e-50]).chunk()):
        dataset.to_zarr(path := tmp_path / "a.zarr", mode="w", zarr_format=2, encoding=encoding)
        assert xr.load_dataset(path).v.values.tolist() == [0.5, 0]
