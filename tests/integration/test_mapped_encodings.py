"""The result of xr.map_blocks has the links of its template, or the encoding that the function sets."""

import numpy as np
import pytest
import xarray as xr

PACKING = {"dtype": "int16", "scale_factor": 0.01, "_FillValue": -999}
LINK = {"grid_mapping": "crs"}

pytestmark = pytest.mark.usefixtures("client")


def make_dataset(value_dtype=float, **encoding):
    dataset = xr.Dataset({"t": (("y", "x"), np.ones((4, 4), value_dtype))}, {"crs": 0}).chunk(y=2)
    dataset.t.encoding.update(encoding)
    return dataset


@pytest.mark.parametrize("factor", [1 / 86400, 1e6])
def test_saved_result_has_the_links_of_the_template_but_not_its_packing(tmp_path, factor):
    dataset = make_dataset(**PACKING, **LINK)
    assert dataset.t.map_blocks(lambda tile: tile * factor, template=dataset.t).encoding == LINK
    dataset.map_blocks(lambda tile: tile * factor, template=dataset).to_netcdf(tmp_path / "a.nc")
    stored = xr.load_dataset(tmp_path / "a.nc", decode_cf=False).t
    assert (stored.dtype, stored.attrs["grid_mapping"]) == (np.float64, "crs")
    assert (stored.values == factor).all()
    assert dataset.t.encoding == PACKING | LINK


def test_widened_result_does_not_get_the_dtype_of_the_template():
    dataset = make_dataset(int, dtype="int16", **LINK)
    assert dataset.map_blocks(lambda tile: tile / 2, template=dataset).t.encoding == LINK


@pytest.mark.parametrize("input_encoding", [{}, PACKING | {"scale_factor": 0.5}])
def test_inferred_result_has_the_encoding_that_the_function_sets(input_encoding):
    def set_encoding(tile):
        result = tile + 1
        result.encoding = PACKING | LINK
        return result

    assert make_dataset(**input_encoding).t.map_blocks(set_encoding).encoding == PACKING | LINK


def test_inferred_result_does_not_inherit_the_packing_of_the_input():
    result = make_dataset(**PACKING, **LINK).t.map_blocks(lambda tile: tile.copy(data=tile.data * 1e6))
    assert result.encoding == LINK


@pytest.mark.parametrize(
    ("input_encoding", "assigned", "expected"),
    [
        ({"least_significant_digit": 2}, {}, {}),
        ({"zlib": True}, {"zlib": True, "complevel": 9}, {"zlib": True, "complevel": 9}),
        ({"least_significant_digit": 2}, {"dtype": "float32"}, {"dtype": "float32"}),
        (PACKING | {"add_offset": 300.0}, {"dtype": "float32", "zlib": True}, {"zlib": True}),
        (PACKING | {"add_offset": 300.0}, {"scale_factor": 1e-9}, {}),
        (PACKING, PACKING | {"dtype": "int32"}, {}),
        ({"dtype": "int16"}, {"_FillValue": -1}, {"_FillValue": -1}),
        ({"_FillValue": -1}, {"dtype": "int16"}, {"dtype": "int16", "_FillValue": -1}),
    ],
)
def test_assigned_key_does_not_pass_on_the_precision_of_the_input(input_encoding, assigned, expected):
    def convert_to_flux(tile):
        result = tile.copy(data=tile.data / 86400)
        result.encoding.update(assigned)
        return result

    assert make_dataset(**input_encoding, **LINK).t.map_blocks(convert_to_flux).encoding == expected | LINK


@pytest.mark.parametrize("has_template", [False, True])
def test_time_bounds_at_fractions_of_their_units_are_saved(tmp_path, has_template):
    edges = xr.date_range("2000", periods=5, freq="3h").values
    dataset = xr.Dataset(
        {"time_bnds": (("time", "side"), np.stack([edges[:-1], edges[1:]], axis=1))},
        {"time": ("time", edges[:-1], {"bounds": "time_bnds"})},
    )
    dataset.time.encoding.update(units="days since 1850-01-01", dtype="float64")
    dataset.to_netcdf(tmp_path / "a.nc")
    with xr.open_dataset(tmp_path / "a.nc", chunks={"time": 2}) as opened:
        opened.map_blocks(lambda tile: tile, template=opened if has_template else None).to_netcdf(
            tmp_path / "b.nc"
        )
    xr.testing.assert_equal(xr.load_dataset(tmp_path / "b.nc"), dataset)
