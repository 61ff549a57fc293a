"""Built-in operations give the same values whether their results are stored or stay expressions."""

import warnings

import numpy as np
import pandas as pd
import pytest
import xarray as xr

import reorder as ro
from reorder.array.reductions import scans
from reorder.driver.frontend.session import Session
from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import (
    Expression,
    evaluate_region,
    file_reads,
    get_read_grid,
    get_versions,
    has_source,
    kernel_calls,
    measure_expression,
)
from reorder.primitives.stage import encode_inline, make_decoder
from tests.support import get_next_lineno
from tests.xarray_support import disable_flox  # noqa: F401

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")

SHAPE = (240, 8, 10)
ARCHIVE_BYTES = 4 * np.prod(SHAPE).item()
CAPACITIES = (1 << 40, ARCHIVE_BYTES, ARCHIVE_BYTES // 4)
LAYOUTS = {"steps": (1, 8, 10), "boxes": (25, 3, 4), "series": (240, 2, 3)}


def make_field():
    rng = np.random.default_rng(5)
    values = rng.normal(2, 3, SHAPE).astype(np.float32)
    values[rng.random(SHAPE) < 0.1] = values[:, 1, 2] = values[30:120, 4, 4] = values[:50, 0, 0] = np.nan
    coordinates = {"time": pd.date_range("2001-01-01", periods=SHAPE[0], freq="12h"), "y": np.arange(8.0)}
    return xr.DataArray(values, coordinates, ("time", "y", "x"), name="t")


@pytest.fixture(scope="module")
def archives(tmp_path_factory):
    directory = tmp_path_factory.mktemp("archives")
    for layout, chunks in LAYOUTS.items():
        make_field().to_zarr(directory / layout, encoding={"t": {"chunks": chunks}}, consolidated=False)
    return directory


@pytest.fixture
def open_field(shared_cluster, archives, monkeypatch):
    """A task holds a quarter of the archive, and the policy sees capacity_bytes of free storage."""

    def open_field(layout, capacity_bytes=CAPACITIES[-1]):
        monkeypatch.setattr(Session, "get_free_bytes", lambda _: capacity_bytes)
        return xr.open_zarr(archives / layout, consolidated=False).t

    with ro.connect(shared_cluster.address, min_block_elements=1, max_block_elements=ARCHIVE_BYTES // 256):
        yield open_field


def mark_long(cases):
    return [pytest.param(case, marks=pytest.mark.long) for case in cases]


def apply_to_data(function):
    return lambda field: field.copy(data=function(field.data))


def fill_forward(field, dimension, limit=None):
    if field.chunks:
        return field.ffill(dimension, limit)
    rows = np.moveaxis(field.values, axis := field.get_axis_num(dimension), 0)
    filled = pd.DataFrame(rows.reshape(len(rows), -1)).ffill(limit=limit).to_numpy()
    return field.copy(data=np.moveaxis(filled.reshape(rows.shape), 0, axis))


def reverse_time(field):
    return field.isel(time=slice(None, None, -1))


def count_run_lengths(field):
    totals = (field < 2).cumsum("time")
    return totals - fill_forward(totals.where(field >= 2), "time").fillna(0)


def assign_rows(field):
    field = field.copy()
    for index in (3, 4, 3, 100):
        field[index] += field[index + 1]
    return field


STEPS = {
    "rolling_sum": lambda field: field.rolling(time=5, min_periods=2).sum(),
    "rolling_max": lambda field: field.rolling(time=12, center=True, min_periods=1).max(),
    "rolling_area": lambda field: field.rolling(y=3, x=4, center=True, min_periods=1).mean(),
    "rolling_median": lambda field: field.rolling(time=3, min_periods=1).median(),
    "cumsum": lambda field: field.cumsum("time"),
    "cumsum_short": lambda field: field.cumsum("x"),
    "running_max": apply_to_data(lambda values: np.fmax.accumulate(values, 0)),
    "ffill": lambda field: fill_forward(field, "time"),
    "ffill_limit": lambda field: fill_forward(field, "time", 40),
    "bfill": lambda field: reverse_time(fill_forward(reverse_time(field), "time", 2)),
    "run_lengths": count_run_lengths,
    "sort": apply_to_data(lambda values: np.sort(values, 0)),
    "digitize": apply_to_data(lambda values: np.digitize(values, [0, 1, 4]).astype(float)),
    "stencil": lambda field: field.shift(time=1) + field + field.roll(x=2),
    "patches": assign_rows,
    "gradient": apply_to_data(lambda values: np.gradient(values, axis=0, edge_order=2)),
}
"""Each keeps the shape, and its arithmetic has one order."""

ENDINGS = {
    "spectrum": lambda field: xr.DataArray(abs(np.fft.rfft(field.fillna(0).data, axis=0))),
    "daily_mean": lambda field: field.resample(time="D").mean(),
    "daily_median": lambda field: field.resample(time="36h").median(),
    "group_std": lambda field: field.groupby(field.time.copy(data=np.arange(240) % 100).rename("n")).std(),
    "group_quantile": lambda field: field.groupby("time.day").quantile(0.8),
    "region_mean": lambda field: field.groupby(
        xr.DataArray(np.arange(80).reshape(8, 10) // 2, dims=("y", "x"), name="r")
    ).mean(),
    "anomaly": lambda field: field.groupby("time.month") - field.groupby("time.month").max(),
    "coarsen": lambda field: field.coarsen(y=2).mean(),
    "rolling_std": lambda field: field.rolling(time=9, min_periods=3).std(),
    "interp": lambda field: field.interp(y=np.arange(0.25, 7, 0.5)),
    "cubic": lambda field: field.fillna(0).interp(
        time=field.time[:-1] + np.timedelta64(5, "h"), method="cubic"
    ),
    "nearest": lambda field: field.interp(y=np.arange(-1, 9, 0.25), method="nearest"),
    "gaps": lambda field: field.interpolate_na("time"),
    "reindex": lambda field: field.reindex(y=np.arange(-1.0, 12)),
}


def assert_near(actual, expected, context=""):
    assert (actual.dims, actual.dtype) == (expected.dims, expected.dtype), context
    scale = np.abs(np.nan_to_num(expected.values)).max()
    np.testing.assert_allclose(actual.values, expected.values, 0, 2e-5 * scale, err_msg=str(context))


def count_pinned_bytes(field):
    return sum(version.nbytes for version in set(get_versions(field.data.get_expression())))


@pytest.mark.long
@pytest.mark.parametrize("layout", ["steps", *mark_long(["boxes", "series"])])
@pytest.mark.parametrize("name", [*STEPS, *ENDINGS])
def test_result_that_does_not_fit_is_not_stored(open_field, name, layout):
    function = {**STEPS, **ENDINGS}[name]
    result = function(open_field(layout))
    assert count_pinned_bytes(result) <= ARCHIVE_BYTES // 8
    assert_near(result, function(make_field()))
    values, rng = result.values, np.random.default_rng(0)
    points = tuple(rng.integers(length) for length in values.shape)
    for key in (points, (slice(7, None, 3), points[1]), (..., slice(-1, None))):
        np.testing.assert_array_equal(result.data[key].compute(), values[key], strict=True)


@pytest.mark.parametrize("seed", [1, *mark_long(range(2, 40))])
def test_random_program_at_each_capacity(open_field, seed):
    rng = np.random.default_rng(seed)
    names, layout = rng.choice(list(STEPS), 3).tolist(), rng.choice(list(LAYOUTS))
    ending = rng.choice(list(ENDINGS))

    def run_program(field):
        for name in names:
            field = STEPS[name](field)
        return field

    stored = run_program(open_field(layout, CAPACITIES[0])).compute()
    # A threshold after a sum would magnify the difference from NumPy's rounding.
    if not {"digitize", "run_lengths"} & set(names[1:]):
        assert_near(stored, run_program(make_field()), names)
    for capacity_bytes in CAPACITIES[1:]:
        field = run_program(open_field(layout, capacity_bytes))
        np.testing.assert_array_equal(field.values, stored.values, str(names), strict=True)
    assert_near(ENDINGS[ending](field).max(axis=0), ENDINGS[ending](stored).max(axis=0), (names, ending))


@pytest.mark.parametrize("layout", ["steps", "series"])
@pytest.mark.parametrize("capacity_bytes", [CAPACITIES[0], CAPACITIES[-1]])
def test_warning_names_the_line_of_the_operation(open_field, layout, capacity_bytes):
    values = open_field(layout, capacity_bytes).fillna(1).data * 0 + np.float32(1e37)
    with warnings.catch_warnings(record=True, action="always") as caught:
        lineno = get_next_lineno()
        totals = values.cumsum(0)
        with np.errstate(all="raise"):
            assert np.isinf(totals.max().compute())
    assert {(item.filename, item.lineno) for item in caught} == {(__file__, lineno)}
    with np.errstate(over="ignore"):
        totals = values.cumsum(0)
    with warnings.catch_warnings(action="error"):
        assert np.isinf(totals.max().compute())
    with np.errstate(over="raise"), pytest.raises(FloatingPointError):
        values.cumsum(0)


def smooth_by_slices(values):
    return (values[:-2] + values[1:-1] + values[2:]) / 3


def smooth_in_place(values):
    values[:, 1:-1] = (values[:, :-2] + values[:, 2:]) / 2
    return values


def smooth_periodically(values):
    return (np.roll(values, 1, 0) + np.roll(values, -1, 2)) / 2


@pytest.mark.long_except("negative", "smooth_in_place")
@pytest.mark.parametrize("advance", [smooth_by_slices, smooth_in_place, smooth_periodically, np.negative])
def test_description_grows_linearly_with_the_lines(open_field, advance):
    actual, expected, sizes = open_field("boxes").fillna(1).data, make_field().fillna(1).values, []
    for _ in range(3):
        for _ in range(25):
            actual, expected = advance(actual), advance(expected)
        size = measure_expression(actual.get_expression())
        sizes.append(size.term_count + size.step_term_count)
    assert has_source(actual.get_expression())
    assert sizes[2] < 4 * sizes[0] < 6000
    np.testing.assert_array_equal(actual[:30].compute(), expected[:30])


def test_coupled_arrays_share_their_steps(open_field):
    def run_program(height):
        speed = height * 0.5
        for _ in range(40):
            speed = speed + 0.1 * (np.roll(height, 1, 2) - height)
            height, previous = height + 0.1 * speed, height
        return height - previous * speed

    actual = run_program(open_field("series").data)
    assert measure_expression(actual.get_expression()).step_term_count < 4000
    np.testing.assert_array_equal(actual.compute(), run_program(make_field().values))


@pytest.mark.parametrize(
    "reduce",
    [
        lambda field: field.groupby("time.month").mean(),
        lambda field: field.groupby("time.hour").max(),
        lambda field: field.resample(time="2MS").std(),
        lambda field: field.resample(time="20D").median(),
        lambda field: field.groupby_bins("time", field.time.values[[45, 150, 239]]).sum(),
    ],
)
@pytest.mark.usefixtures("client")
def test_grouped_reduction_names_each_corrupt_chunk(tmp_path, reduce):
    make_field().to_zarr(tmp_path / "store", encoding={"t": {"chunks": (10, 8, 10)}}, consolidated=False)
    for index in (5, 6, 7):
        (tmp_path / f"store/t/c/{index}/0/0").write_bytes(b"corrupt")
    field = xr.open_zarr(tmp_path / "store", consolidated=False).t
    with pytest.raises(Exception, match=r"(?i)zstd|decod|decompress") as caught:
        reduce(field).compute()
    fault = ro.get_fault(caught.value)
    spans = [item.indexers["time"] for item in (fault, *fault.find_failures())]
    chunks = [(span.start // 10, (span.stop - 1) // 10) for span in spans]
    assert chunks[0] == (5, 5)
    assert set(chunks) == {(5, 5), (6, 6), (7, 7)}


def test_join_with_stored_rows_is_read_in_long_pieces(open_field):
    field = open_field("boxes", CAPACITIES[0])
    joined = np.concatenate([field.data, ro.asarray(make_field().values)])
    assert min(length for length, _ in get_read_grid(joined.get_expression())[0]) == SHAPE[0] % 25


def test_repeated_rows_of_a_stored_array_are_not_stored(open_field):
    rows = open_field("boxes")[:12].persist()
    indices = np.arange(100_000) % 12
    repeated = rows.drop_vars("time").isel(time=indices)
    assert count_pinned_bytes(repeated) == rows.nbytes
    np.testing.assert_array_equal(repeated[-20:].values, rows.values[indices[-20:]])


@pytest.mark.usefixtures("client")
def test_reduction_of_whole_lanes_names_the_corrupt_chunk(tmp_path):
    make_field().to_zarr(tmp_path / "store", encoding={"t": {"chunks": (80, 1, 2)}}, consolidated=False)
    (tmp_path / "store/t/c/1/3/0").write_bytes(b"corrupt")
    with pytest.raises(Exception, match=r"(?i)zstd|decod|decompress") as caught:
        xr.open_zarr(tmp_path / "store", consolidated=False).t.mean("time").compute()
    assert ro.get_fault(caught.value).tile_slices == (slice(80, 160), slice(3, 4), slice(0, 2))


def test_equal_kernels_run_once_for_a_piece(open_field, monkeypatch):
    totals = open_field("series").data.cumsum(0)
    expression = make_decoder(Expression)(encode_inline((totals - np.sort(totals, 0)).get_expression()))
    calls, call_kernel = [], kernel_calls._call_kernel
    monkeypatch.setattr(kernel_calls, "_call_kernel", lambda *args: calls.append(1) or call_kernel(*args))
    actual = evaluate_region(expression, ((0, 240), (0, 2), (3, 6)), PartReader({}))
    expected = make_field().values[:, :2, 3:6].cumsum(0)
    np.testing.assert_array_equal(actual, expected - np.sort(expected, 0))
    assert len(calls) == 2


@pytest.mark.parametrize("limit", [None, 2])
@pytest.mark.parametrize("dtype", ["f2", "f4", "f8"])
def test_fill_of_wide_rows(shared_cluster, dtype, limit):
    field = xr.DataArray(make_field().values.reshape(12, 1600).astype(dtype), dims=("time", "x"))
    with ro.connect(shared_cluster.address):
        actual = field.chunk(time=5).ffill("time", limit).values
    np.testing.assert_array_equal(actual, fill_forward(field.astype(float), "time", limit).values)


@pytest.mark.parametrize(("is_mixed", "max_sweep_count"), [(False, 1), (True, 8)])
def test_reversed_scan_does_not_restart_for_each_piece(open_field, monkeypatch, is_mixed, max_sweep_count):
    """Against its direction, a scan takes about log2(120) sweeps for 120 pieces. Restarts would take 60."""
    values = open_field("steps", 8 * 4 * 80).data  # There is no room for a stored carry.
    result = values[::-1].cumsum(0)[::-1] + (values.cumsum(0) if is_mixed else 0)
    expression, lengths, accumulate = result.get_expression(), [], scans.accumulate_values
    monkeypatch.setattr(
        scans, "accumulate_values", lambda *args: (lengths.append(len(args[2]) - 1), accumulate(*args))
    )
    monkeypatch.setattr(file_reads, "MAX_PIECE_ELEMENTS", 4 * 80)
    actual = evaluate_region(expression, ((0, 240), (0, 8), (0, 10)), PartReader({}))
    expected = make_field().values
    np.testing.assert_array_equal(
        actual, expected[::-1].cumsum(0)[::-1] + (expected.cumsum(0) if is_mixed else 0)
    )
    assert 200 < sum(lengths) <= 240 * (max_sweep_count + is_mixed)


@pytest.mark.parametrize(("length", "axis", "dtype"), [(4, 0, "f8"), (5, 2, "f4"), (700, 1, "f8")])
@pytest.mark.usefixtures("client")
def test_cubic_interpolation_equals_scipy(length, axis, dtype):
    rng = np.random.default_rng(length)
    known, values = rng.uniform(0.01, 3, length).cumsum(), rng.normal(size=(length, 9, 10)).astype(dtype)
    values[2, 1, 1] = np.nan
    field = xr.DataArray(values, {"t": known}, ("t", "y", "x")).transpose(*np.roll(["t", "y", "x"], axis))
    targets = [*rng.uniform(-1, known[-1] + 1, 50), known[0], known[1], known[-1], np.nan]
    # For one NaN, SciPy makes every series of its call NaN.
    actual, expected = (
        item.interp(t=targets, method="cubic") for item in (field.chunk(t=3), field.fillna(0))
    )
    expected[{"y": 1, "x": 1}] = np.nan
    assert (actual.dims, actual.dtype) == (expected.dims, expected.dtype)
    np.testing.assert_allclose(actual.values, expected.values, *[1e4 * np.finfo(dtype).eps] * 2)


def test_function_of_windows_and_lanes_is_read_in_lanes(open_field):
    field = open_field("steps")
    result = field.rolling(time=2).sum().data + np.sort(field.data, 0)[::-1]
    assert get_read_grid(result.get_expression())[0] == ((SHAPE[0], 1),)


@pytest.mark.parametrize("options", [{}, {"use_coordinate": False}, {"fill_value": 7.0}])
@pytest.mark.parametrize(("dimension", "dtype"), [("time", "f4"), ("x", "f8")])
@pytest.mark.usefixtures("client")
def test_interpolated_gaps_equal_xarray(dimension, dtype, options):
    rng = np.random.default_rng(1)
    choices = [np.nan, np.nan, np.nan, np.inf, -np.inf, 0.3, 1, 7]
    field = make_field().copy(data=rng.choice(choices, SHAPE).astype(dtype)).assign_attrs(units="K")
    field = field.assign_coords(x=rng.uniform(0.1, 1, SHAPE[2]).cumsum())
    field[:, 0], field[5, 0, 3] = np.nan, 1
    actual, expected = (item.interpolate_na(dimension, **options) for item in (field.chunk(time=50), field))
    xr.testing.assert_allclose(actual.compute(), expected, rtol=1e-14 if dtype == "f8" else 2e-7, atol=1e-14)
    assert (actual.name, actual.attrs, actual.dtype) == (expected.name, expected.attrs, expected.dtype)
