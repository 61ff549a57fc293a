"""The mechanisms through which libraries written for Dask run on the cluster, and a few libraries."""

import pickle
from types import SimpleNamespace

import numpy as np
import pytest
import xarray as xr

import reorder as ro
from reorder.primitives.payload import pack_object
from tests.array_support import assert_same, make_pair, make_values
from tests.xarray_support import disable_flox  # noqa: F401

dask, da = pytest.importorskip("dask"), pytest.importorskip("dask.array")
from dask.array.linalg import cholesky  # noqa: E402 (as a library would, before the client connects)

pytestmark = pytest.mark.usefixtures("client")


def test_array_is_a_dask_array_only_to_modules_that_use_dask(client):
    array = ro.ones(3)
    assert isinstance(array, da.Array)
    assert not eval("isinstance(array, classes[0])", {"array": array, "classes": [da.Array]})
    client.close()
    assert not isinstance(array, da.Array)
    assert cholesky.__globals__["__name__"] == "dask.array.linalg"


DASK_CALLS = {
    "default_axis": lambda x: da.take(x, [1, 0]),
    "positional_only": lambda x: da.where(x > 0, x, 1.0),
    "positional_keepdims": lambda x: da.max(x, 0, True),
    "graph_options": lambda x: da.cumsum(da.sum(x, axis=0, split_every=2), 0, method="blelloch"),
    "upper_factor": lambda x: cholesky(x @ x.T + np.eye(4)),
    "signs_of_svd": lambda x: da.linalg.svd(x)[2],
    "fft": lambda x: da.fft.fftshift(da.fft.rfft(x.rechunk({1: -1}))),
    "overlap": lambda x: da.map_overlap(lambda tile: np.roll(tile, 1, 0), x, depth=1, boundary="periodic"),
    "blockwise": lambda x: da.blockwise(
        lambda tile: tile.sum(0)[None, :, None],
        "ijk",
        x,
        "ij",
        new_axes={"k": 1},
        adjust_chunks={"i": 1},
        dtype=float,
    ),
    "missing_values": lambda x: da.isnull(da.where(x > 0, x, np.nan)) ^ da.notnull(x.astype(int)),
    "broadcast": lambda x: da.broadcast_to(x, (2, 4, 4), chunks=(1, 2, 2)),
    "solve": lambda x: da.linalg.solve(x @ x.T + np.eye(4), x, assume_a="pos"),
    "windows": lambda x: da.lib.stride_tricks.sliding_window_view(x, 2, axis=0),
    "gufunc_object": lambda x: da.gufunc(np.sort, signature="(i)->(i)", output_dtypes=float)(
        x.rechunk({1: -1})
    ),
    "dask_operands": lambda x: np.where(da.arange(4, chunks=2) > 1, da.ones(4, chunks=2) + x, x),
}


@pytest.mark.parametrize("name", DASK_CALLS)
def test_dask_function_gives_the_result_of_dask(name):
    values, array = make_pair((4, 4), (2, 4) if name == "signs_of_svd" else 2)
    assert_same(
        DASK_CALLS[name](array), DASK_CALLS[name](da.from_array(values, array.chunks)).compute(), 1e-9, 1e-9
    )


def test_dask_compute_and_persist_evaluate_arrays_beside_dask_objects():
    values, array = make_pair((4,), 2)
    first, nested = dask.compute(xr.DataArray(array), {"arrays": [array + 1, da.ones(2)]})
    for actual, expected in zip([first.data, *nested["arrays"]], [values, values + 1, [1, 1]], strict=True):
        assert type(actual) is np.ndarray and (actual == expected).all()
    assert_same(dask.persist(array + 1)[0], values + 1)


def test_unsupported_calls_are_refused(client):
    with pytest.raises(NotImplementedError, match="sfqr has no equivalent"):
        da.linalg.sfqr(ro.ones((2, 2)))
    client.max_gather_bytes = 100
    with pytest.raises(TypeError, match="exceeds max_gather_bytes=100"):
        xr.DataArray(ro.ones(50)).where(xr.DataArray(da.ones(50, dtype=bool)), xr.DataArray(da.ones(50)))


def test_a_template_with_a_dtype_that_cannot_hold_the_result_is_promoted():
    mask = xr.DataArray(ro.arange(6, chunks=2) > 2)
    assert_same(mask.map_blocks(lambda tile: tile * 0.5, template=mask).data, (np.arange(6) > 2) * 0.5)


def test_interpolation_at_the_known_coordinates_is_exact():
    local = xr.DataArray(make_values((50, 4)) ** 5, {"x": np.arange(50), "y": np.arange(4)})
    xr.testing.assert_identical(local.chunk(x=20).interp(x=local.x.values).compute(), local)


@pytest.mark.parametrize("chunk_size", [20, -1])
def test_interpolation_between_equal_values_is_exact(chunk_size):
    """xclim counts the values above a percentile that it interpolates from 365 to 366 days."""
    local = xr.DataArray(
        np.tile(make_values((4,)), (50, 1)), {"x": np.linspace(1, 51, 50), "y": np.arange(4)}
    )
    targets = np.arange(53)
    actual = local.chunk(x=chunk_size).interp(x=targets).compute()
    expected = local.interp(x=targets)
    expected[1:-1] = local.values[0]  # SciPy 1.18 rounds the two weighted terms.
    xr.testing.assert_identical(actual, expected)


def make_temperature(calendar="standard"):
    times = xr.date_range("2001", periods=730, calendar=calendar, use_cftime=calendar != "standard")
    coordinates = {"time": times, "lat": np.arange(4.0), "lon": np.arange(6.0)}
    attributes = {"units": "K", "standard_name": "air_temperature", "cell_methods": "time: mean"}
    return xr.DataArray(280 + make_values((730, 4, 6)), coordinates, name="tas", attrs=attributes)


def adjust_with_xsdba(xsdba, t):
    reference = t.chunk(time=-1) if t.chunks else t
    model = (reference * 1.01).assign_attrs(t.attrs)
    return xsdba.QuantileDeltaMapping.train(reference, model, nquantiles=5).adjust(model)


def decompose_with_xeofs(xeofs, t):
    signal = t * 1e-6 + np.sin(xr.DataArray(np.arange(730.0), dims="time")) * (t.lat + t.lon)
    model = xeofs.single.EOF(n_modes=1, random_state=0, compute=False, check_nans=False)
    return abs(model.fit(signal, "time").components())


def add_units(t):
    """xclim replaces pint's default registry with one that pint_xarray rejects."""
    return t.pint.quantify(unit_registry=pytest.importorskip("pint").UnitRegistry(force_ndarray_like=True))


def run_indicator(name, **options):
    return lambda xclim, t: getattr(xclim.atmos, name)(t, **options).to_dataarray()


def interpolate_with_xgcm(xgcm, t):
    dataset = xr.Dataset(coords={"lon": t.lon, "lon_left": t.lon.values - 0.5})
    grid = xgcm.Grid(dataset, {"X": {"center": "lon", "left": "lon_left"}}, autoparse_metadata=False)
    return grid.interp(t, "X", padding="periodic")


LIBRARY_CALLS = [
    ("flox.xarray", lambda flox, t: flox.xarray_reduce(t, t.time.dt.month, func="nanstd")),
    (
        "flox.xarray",
        lambda flox, t: flox.xarray_reduce(
            t, (t > 285).rename("hot"), func="count", dim="time", expected_groups=[False, True], fill_value=0
        ),
    ),
    (
        "flox",
        lambda flox, t: t.T.copy(data=flox.groupby_scan(t.T.data, t.time.dt.month.data, func="nancumsum")),
    ),
    ("pint_xarray", lambda _, t: add_units(t).pint.to("degC").chunk(lat=2).max("lon").pint.dequantify()),
    ("xclim", run_indicator("growing_degree_days", freq="MS")),
    ("xclim", run_indicator("growing_season_length", thresh="280 K", window=3)),
    ("xclim", run_indicator("heat_wave_index", thresh="280 K", window=2)),
    ("xsdba", adjust_with_xsdba),
    ("xeofs", decompose_with_xeofs),
    ("xgcm", interpolate_with_xgcm),
    ("xrft", lambda xrft, t: xrft.power_spectrum(t.chunk(lon=-1), dim="lon", window="hann")),
    ("xskillscore", lambda xs, t: xs.pearson_r(t, t.roll(lon=1), "time")),
]


@pytest.mark.parametrize(("module_name", "call"), LIBRARY_CALLS)
@pytest.mark.parametrize(("calendar", "chunks"), [("standard", {"time": 200}), ("noleap", {"lon": 3})])
def test_library_call_stays_on_the_cluster(client, module_name, call, calendar, chunks):
    module, local = pytest.importorskip(module_name), make_temperature(calendar)
    actual = call(module, local.chunk(chunks))
    assert type(actual.data) is ro.Array
    assert client.get_stats()["bytes_gathered"] < 0.05 * local.nbytes
    xr.testing.assert_allclose(actual.compute(), call(module, local).compute())


def test_chunking_keeps_the_units_of_a_quantity():
    pytest.importorskip("pint_xarray")
    quantity = add_units(make_temperature()).chunk(time=200).data
    assert quantity.is_compatible_with("degC") and type(quantity.magnitude) is ro.Array


def test_a_compiled_function_of_an_installed_library_travels_by_name():
    function = pytest.importorskip("xclim.compute.fire._ffdi")._keetch_byram_drought_index
    assert pickle.loads(pack_object(lambda: function).data)() is function


@pytest.mark.parametrize(
    "body",
    [
        "import dask.array as da; return isinstance(array, da.Array)",
        "import dask.array as da; return all(isinstance(item, da.Array) for item in [array])",
        "from dask.array import Array as Lazy; return isinstance(array, Lazy)",
        "return isinstance(array, compat.dask_array_type)",
    ],
)
def test_array_passes_for_a_dask_array_wherever_a_library_imports_dask(body):
    namespace = {"__name__": "library", "compat": SimpleNamespace(dask_array_type=(da.Array,))}
    exec(f"def is_lazy(array): {body}", namespace)
    assert namespace["is_lazy"](ro.ones(2))
