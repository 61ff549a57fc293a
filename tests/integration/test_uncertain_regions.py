"""The region of a fault contains the failing element, or is None."""

import numpy as np
import pytest
import xarray as xr
import zarr
from xarray.computation.rolling_exp import RollingExp

import reorder as ro
from reorder.driver.frontend.arguments import list_passed_arrays


def check_tile(tile, *others):
    if (tile < 0).any():
        raise ValueError("negative element")
    return tile


def open_values(path, values, chunks):
    zarr.create_array(path, data=values, chunks=chunks)
    return ro.from_zarr(path)


@pytest.mark.parametrize(("join", "key"), [("outer", slice(None, None, -1)), ("inner", slice(4, None))])
def test_aligned_copy_has_no_wrong_indexers(client, join, key):
    values = np.ones((8, 4))
    values[6, 1] = -1
    model = xr.DataArray(values, {"lat": -np.arange(8)}, ("lat", "lon"))
    observed = xr.ones_like(model)[key].chunk(2)
    with pytest.raises(ValueError, match="negative") as caught:
        xr.apply_ufunc(check_tile, model.chunk(2), observed, join=join, dask="parallelized")
    assert model.isel(ro.get_fault(caught.value).indexers or {}).min() == -1


@pytest.mark.parametrize("step", [1, -1])
@pytest.mark.parametrize("join", [np.concatenate, np.stack])
def test_write_through_reversed_join_has_no_mirrored_region(client, tmp_path, join, step):
    source = open_values(tmp_path / "source", np.arange(1, 9), (2,))
    view = join([source, source[::step]])[::-1]
    exponents = np.ones(view.shape, int)
    exponents.flat[5] = -1
    with pytest.raises(ValueError, match="negative") as caught:
        view **= ro.asarray(exponents, chunks=view.chunks)
    assert exponents[ro.get_fault(caught.value).tile_slices].min() == -1


def test_error_that_needs_two_tiles_names_both(shared_cluster, tmp_path):
    values = np.ones((120, 12, 12))
    values[[78, 90], 9, 9] = np.inf, -np.inf
    with ro.connect(shared_cluster.address):
        source = open_values(tmp_path / "source", values, (12, 4, 4))
        with np.errstate(invalid="raise"), pytest.raises(FloatingPointError) as caught:
            source.mean(axis=0)
        fault = ro.get_fault(caught.value)
        for item in (fault, *fault.find_failures()):
            assert np.isinf(values[item.tile_slices]).sum() == np.isinf(item.inputs[0]).sum() == 2


def test_find_failures_raises_after_its_source_is_overwritten(client, tmp_path):
    source = open_values(tmp_path / "source", np.arange(-1, 7), (2,))
    with pytest.raises(ValueError, match="negative") as caught:
        source.map_blocks(check_tile)
    ro.to_zarr(source + 0, tmp_path / "source", overwrite=True)
    with pytest.raises(ro.SourceChangedError):
        ro.get_fault(caught.value).find_failures()


def test_function_with_object_results_fails_as_a_launch(client, capsys):
    def format_tile(tile, block_info=None):
        print(block_info[None]["dtype"])
        return check_tile(tile).astype(str).astype(object)

    array = ro.asarray([1, 2, -3], chunks=1)
    with pytest.raises(ValueError, match="negative") as caught:
        array.map_blocks(format_tile, dtype=object)
    assert (ro.get_fault(caught.value).tile_index, capsys.readouterr().out) == ((2,), "")
    array[2] = 3
    assert array.map_blocks(format_tile, dtype=object).tolist() == ["1", "2", "3"]
    assert capsys.readouterr().out == "object\n" * 3


def test_periodic_overlap_names_its_tile(client, tmp_path):
    source = open_values(tmp_path / "source", np.arange(-1, 11), (4,))
    with pytest.raises(ValueError, match="negative") as caught:
        source.rechunk(4).map_overlap(check_tile, depth=1, boundary="periodic")
    assert ro.get_fault(caught.value).tile_slices == (slice(0, 4),)


def test_list_operand_keeps_the_indexers(client):
    data = xr.DataArray([[1, 1], [1, -1]], dims=("time", "level")).chunk(1)
    with pytest.raises(ValueError, match="negative") as caught:
        xr.apply_ufunc(check_tile, data, [0, 0], dask="parallelized")
    assert ro.get_fault(caught.value).indexers == {"time": slice(1, 2), "level": slice(0, 2)}


@pytest.mark.long
def test_first_input_of_an_overlap_on_a_file_is_its_tile(client, tmp_path):
    source = open_values(tmp_path / "source", np.arange(-1, 11), (4,))
    with pytest.raises(ValueError, match="negative") as caught:
        source.rechunk(4).map_overlap(check_tile, depth=1, boundary="periodic")
    assert ro.get_fault(caught.value).inputs[0].min() == -1


def test_fault_in_a_source_string_has_its_line_and_region_after_a_groupby(client, tmp_path):
    """The __init__ of a dataclass of xarray has the filename of the program of python -c."""
    source = open_values(tmp_path / "source", np.ones((12, 8)), (4, 4))
    months = open_values(tmp_path / "months", np.arange(12) % 3, (4,))
    data = xr.DataArray(source, {"month": ("time", months)}, ("time", "cell"))
    data.groupby("month")
    data = data * xr.DataArray(np.where(np.arange(12) == 9, -1, 1), dims="time")
    program = "\nxr.apply_ufunc(check_tile, data, input_core_dims=[['cell']], output_core_dims=[['cell']], "
    with pytest.raises(ValueError, match="negative") as caught:
        exec(f"{program}dask='parallelized')", globals(), {"data": data.chunk(cell=-1).T})
    fault = ro.get_fault(caught.value)
    assert (fault.tile_slices, fault.filename, fault.lineno) == ((slice(0, 8), slice(8, 12)), "<string>", 2)


def test_array_of_an_exponential_window_is_an_argument(client):
    window = object.__new__(RollingExp)  # Its constructor requires numbagg.
    window.obj = xr.DataArray(np.ones((4, 2)), dims=("time", "cell")).chunk(2)
    assert [array.dimensions for array in list_passed_arrays(window)] == [("time", "cell")]


def test_formula_with_its_own_transpose_has_no_transposed_region(client, tmp_path):
    values = np.ones((8, 8))
    values[1, 6] = 9
    source = open_values(tmp_path / "source", values, (4, 4))
    data, expected = (xr.DataArray(2 * item - item.T, dims=("y", "x")) for item in (source, values))
    with pytest.raises(ValueError, match="negative") as caught:
        xr.apply_ufunc(check_tile, data, input_core_dims=["y"], output_core_dims=["y"], dask="parallelized")
    assert expected.isel(ro.get_fault(caught.value).indexers or {}).min() < 0
