"""Integer variables that xarray decodes as integers can be saved again."""

import numpy as np
import pytest
import xarray as xr

from tests.integration.test_file_updates import pytestmark  # noqa: F401
from tests.integration.test_stored_values import assert_refused, make_vector, write_file

STORED_VALUES = np.array([3, -999, 5], np.int16)


@pytest.mark.parametrize("name", ["copy.nc", "copy.zarr"])
@pytest.mark.parametrize("chunks", [None, 2])
@pytest.mark.parametrize(
    "attributes",
    [
        {"units": "days", "_FillValue": np.int16(-999)},
        {"units": "hours", "missing_value": np.int16(-999)},
        {"scale_factor": np.int16(10)},
    ],
)
def test_opened_integers_are_saved_unchanged(tmp_path, attributes, chunks, name):
    make_vector(STORED_VALUES, **attributes).to_netcdf(tmp_path / "a.nc")
    with xr.open_dataset(tmp_path / "a.nc", chunks=chunks) as dataset:
        for mode in "wa":
            write_file(dataset, tmp_path / name, mode=mode)
            stored = xr.load_dataset(tmp_path / name, decode_cf=False).v
            np.testing.assert_array_equal(stored.values, STORED_VALUES, strict=True)
            assert attributes.items() <= stored.attrs.items()


def test_update_accepts_a_coordinate_of_day_counts(tmp_path):
    stored = make_vector(STORED_VALUES, units="days", _FillValue=np.int16(-999))
    stored.assign(u=("x", np.ones(3))).set_coords("v").to_netcdf(path := tmp_path / "a.nc")
    dataset = xr.load_dataset(path)
    dataset.rename(u="w").to_netcdf(path, mode="a")
    xr.testing.assert_identical(xr.load_dataset(path), dataset.assign(w=dataset.u))


@pytest.mark.parametrize(
    ("value", "units", "encoding"),
    [
        (40_000, "days", {"_FillValue": -999}),
        (np.iinfo(np.int64).min, "m", {"_FillValue": 0}),
        (np.iinfo(np.int64).min, "days", {}),
        (400_000, "m", {"scale_factor": np.int16(10)}),
    ],
)
def test_overflow_of_integers_is_refused(tmp_path, value, units, encoding):
    dataset = make_vector([10, value], units=units)
    assert_refused(dataset, tmp_path / "a.nc", "cannot be", encoding={"v": {"dtype": "int16", **encoding}})


@pytest.mark.parametrize(
    ("value", "encoding"),
    [
        (20, {"scale_factor": 10, "_FillValue": -999}),
        (20, {"scale_factor": 10, "missing_value": -999}),
        (2**53 + 1, {"scale_factor": 1}),
        (40_000, {"scale_factor": np.int16(10)}),
    ],
)
def test_integer_packing_that_xarray_cannot_decode_is_refused(tmp_path, value, encoding):
    encoding = {"v": {"dtype": "int64", **encoding}}
    assert_refused(make_vector([10, value]), tmp_path / "a.nc", "integer scale_factor", encoding=encoding)


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
@pytest.mark.parametrize(
    ("value", "encoding"),
    [
        (20, {"dtype": "int16", "scale_factor": 10, "_FillValue": -999}),
        (20, {"dtype": "float32", "scale_factor": 1, "missing_value": -999}),
        (40_000, {"dtype": "int32", "scale_factor": np.int16(10), "_FillValue": None}),
        (19, {"dtype": "float32", "scale_factor": 10, "_FillValue": None}),
        (np.nan, {"dtype": "float32", "scale_factor": 10, "_FillValue": None}),
    ],
)
def test_floats_that_xarray_would_decode_as_integers_are_refused(tmp_path, value, encoding, name):
    assert_refused(
        make_vector([10.0, value]), tmp_path / name, "integer scale_factor", encoding={"v": encoding}
    )


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
@pytest.mark.parametrize(
    ("values", "encoding"),
    [
        ([10, 40_000], {"dtype": "int32", "scale_factor": np.int16(10), "add_offset": 0, "_FillValue": -999}),
        ([10, np.nan], {"dtype": "int16", "scale_factor": 10, "add_offset": 0, "_FillValue": -999}),
        ([15, np.nan], {"dtype": "float32", "scale_factor": 10}),
        ([15, 2.0**60], {"dtype": "float64", "scale_factor": 1}),
    ],
)
def test_integer_packing_that_xarray_decodes_as_floats_is_accepted(tmp_path, values, encoding, name):
    for dataset in (make_vector(values), make_vector(values).chunk()):
        write_file(dataset, tmp_path / name, mode="w", encoding={"v": encoding})
        np.testing.assert_array_equal(xr.load_dataset(tmp_path / name).v, values)


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
@pytest.mark.parametrize(
    ("values", "encoding", "invalid_value"),
    [
        (np.array([0, 200], "u1"), {"_FillValue": -1}, 255),
        (np.array([0, 255], "u2"), {}, 256),
        (np.array([np.nan, 100]), {"scale_factor": 0.5, "_FillValue": -1}, -3),
    ],
)
def test_unsigned_attribute_decides_the_range_of_bytes(tmp_path, name, values, encoding, invalid_value):
    dataset = make_vector(values, _Unsigned="true")
    dataset.v.encoding = {"dtype": "int8", **encoding}
    for item in (dataset, dataset.chunk()):
        write_file(item, tmp_path / name, mode="w")
        np.testing.assert_array_equal(xr.load_dataset(tmp_path / name).v, values)
    invalid = dataset.copy(data={"v": np.full_like(values, invalid_value)})
    assert_refused(invalid, tmp_path / name, "cannot be stored", mode="w")


@pytest.mark.parametrize("chunks", [None, 1])
def test_undecoded_unsigned_bytes_keep_their_sign(tmp_path, chunks):
    make_vector(np.array([1, -56], "i1"), _Unsigned="true", scale_factor=0.5).to_netcdf(tmp_path / "a.nc")
    with xr.open_dataset(tmp_path / "a.nc", mask_and_scale=False, chunks=chunks) as dataset:
        dataset.astype("i4").to_netcdf(tmp_path / "b.nc", encoding={"v": {"dtype": "int8"}})
    assert xr.load_dataset(tmp_path / "b.nc").v.values.tolist() == [0.5, 100]


@pytest.mark.parametrize("name", ["copy.nc", "copy.zarr"])
@pytest.mark.parametrize("chunks", [None, 1])
@pytest.mark.parametrize(("dtype", "unsigned"), [("i1", "true"), ("u1", "false")])
def test_unsigned_bytes_without_a_fill_value_are_saved(tmp_path, name, chunks, dtype, unsigned):
    make_vector(np.array([1, 200]).astype(dtype), _Unsigned=unsigned).to_netcdf(tmp_path / "a.nc")
    with xr.open_dataset(tmp_path / "a.nc", chunks=chunks) as dataset:
        for mode in "wa":
            write_file(dataset, tmp_path / name, mode=mode)
            xr.testing.assert_identical(xr.load_dataset(tmp_path / name), dataset.compute())


@pytest.mark.parametrize("name", ["a.nc", "a.zarr"])
def test_negative_update_of_unsigned_bytes_is_refused(tmp_path, name):
    write_file(make_vector(np.array([1, 2], "i1"), _Unsigned="true"), tmp_path / name)
    assert_refused(make_vector([1, -3]), tmp_path / name, "cannot be stored", mode="a")
