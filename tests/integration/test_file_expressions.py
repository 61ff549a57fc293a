"""Selections and arithmetic on a file stay expressions, and their consumers read only what they need."""

import inspect
import warnings

import numpy as np
import pytest
import zarr
from numpy.lib.stride_tricks import sliding_window_view

import reorder as ro
from reorder.array.core import materialization
from reorder.driver.frontend.session import Session
from reorder.errors import CorruptSourceError
from reorder.primitives.expressions import (
    Source,
    file_reads,
    get_read_grid,
    has_source,
    iterate_nodes,
    measure_expression,
)
from tests.array_support import assert_same, get_stored_bytes, make_values

VALUES = make_values((24, 10, 12))


@pytest.fixture
def archive(client, tmp_path):
    zarr.create_array(tmp_path / "a", data=VALUES, chunks=(4, 10, 12))
    return ro.from_zarr(tmp_path / "a")


@pytest.fixture
def small_cluster(monkeypatch):
    """The cluster appears to have room for a quarter of the archive."""
    monkeypatch.setattr(Session, "get_free_bytes", lambda _: VALUES.nbytes // 4)


@pytest.fixture
def small_blocks(monkeypatch, client):
    """A block is a small part of the capacity, as on a real cluster."""
    shape = client.session.cluster_shape._replace(max_block_elements=VALUES.size // 20)
    monkeypatch.setattr(Session, "cluster_shape", shape)


def corrupt_chunks(tmp_path, *indices):
    for index in indices:
        (tmp_path / f"a/c/{index}/0/0").write_bytes(b"corrupt")


def assert_buffers_are_slabs(client):
    """Without buffers, the window would hold only the small results."""
    assert VALUES.nbytes // 8 < client.get_stats()["window_peak_bytes"] < VALUES.nbytes // 2


def derive_fields(values):
    anomaly = values - values[0]
    anomaly *= 2
    anomaly[3, 4, 5] = 0
    anomaly[anomaly < -30] = np.nan
    anomaly[:, [1, 7], [2, 3]] = [5, 6]
    joined = np.concatenate([np.hypot(anomaly, values), values.astype("f4")[::-2]])
    return joined[[0, 30, 3, 3]].T


def test_derived_arrays_run_no_task(client, archive):
    result = derive_fields(archive)
    assert get_stored_bytes(client) == client.get_stats()["tasks_committed"] == 0
    assert_same(result, derive_fields(VALUES))
    assert get_stored_bytes(client) == 0


def test_consumers_skip_the_chunks_that_are_not_selected(client, tmp_path):
    zarr.create_array(tmp_path / "a", data=VALUES, chunks=(4, 10, 12))
    corrupt_chunks(tmp_path, 1, 2, 4)
    derived = np.sqrt(abs(ro.from_zarr(tmp_path / "a")) + 1)
    for key in (0, np.s_[::12], np.s_[[23, 1, 13]], np.s_[[0, 22], [1, 2], [3, 4]], np.s_[20:, ::-1]):
        assert_same(derived[key], np.sqrt(abs(VALUES) + 1)[key])
    with pytest.raises(CorruptSourceError, match="a/c/1/0/0") as caught:
        derived.sum()
    assert ro.get_fault(caught.value).operation == "sum"


def test_assignment_stores_only_the_patch(client, archive):
    expected = VALUES.copy()
    for array in (archive, expected):
        for _ in range(40):
            array[5, 2:4] += 1
    assert get_stored_bytes(client) == expected[5, 2:4].nbytes
    assert_same(archive, expected)


def test_stored_operand_is_held_by_version(archive):
    climatology = archive.mean(axis=0)
    expected = VALUES - climatology.compute()
    anomaly = archive - climatology
    climatology += 1
    archive[...] = 0
    assert_same(anomaly, expected)


def test_repeated_subexpressions_grow_linearly(archive):
    root, expected = abs(archive) + 1, abs(VALUES) + 1
    for _ in range(30):
        root, expected = (root + 9 / root) / 2, (expected + 9 / expected) / 2
    assert measure_expression(root.get_expression()).term_count < 110
    assert_same(root, expected)


def test_oversized_expression_is_stored(archive):
    for _ in range(materialization.SOFT_TERM_LIMIT + 50):
        archive = archive + 1
    assert not has_source(archive.get_expression())
    assert_same(archive, VALUES + materialization.SOFT_TERM_LIMIT + 50, atol=1e-9)


def test_warning_appears_at_the_read_and_names_the_line_of_the_operation(archive):
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        logarithm, lineno = np.log(archive), inspect.currentframe().f_lineno
        with np.errstate(invalid="ignore"):
            result = logarithm + np.sqrt(archive)
        with warnings.catch_warnings():
            warnings.filterwarnings("ignore", "divide by zero")
            result += 1 / (archive - archive)
        assert not caught
        with np.errstate(all="raise"):
            result.compute()
    assert [(str(item.message), item.filename, item.lineno) for item in caught] == [
        ("invalid value encountered in log", __file__, lineno)
    ]


def test_sliding_windows_report_floating_point_conditions(client):
    windows = np.lib.stride_tricks.sliding_window_view(ro.arange(10_000.0, chunks=1000), 10)
    with pytest.warns(RuntimeWarning, match="divide by zero"):
        assert np.log(windows).min().item() == -np.inf


def test_operation_that_is_set_to_raise_runs_at_its_line(archive):
    with np.errstate(invalid="raise"):
        with pytest.raises(FloatingPointError):
            np.log(archive)
        with pytest.raises(FloatingPointError):
            np.log(archive[2], out=archive[2])
    assert_same(archive, VALUES)


@pytest.mark.parametrize(
    "function", [np.exp, np.tan, np.cbrt, lambda values: abs(values) ** (values > 0) / 2]
)
def test_every_evaluation_gives_the_same_bits(archive, function):
    derived = function(archive.astype("f4") / 7)
    whole = derived.compute()
    for key in (np.s_[::-1, :, ::-3], np.s_[:, 3, 5], np.s_[7, 1, 2:3], np.s_[7, 1, 2], np.s_[[9, 2], 4]):
        assert_same(derived[key], whole[key])
    assert (derived == derived.max()).any()


def test_persist_detaches_a_derived_array_from_its_file(archive, tmp_path):
    stored = (archive + 1).persist()
    corrupt_chunks(tmp_path, 0)
    assert_same(stored, VALUES + 1)


def test_rechunk_is_stored_if_it_fits(client, archive):
    series = archive.rechunk((-1, 2, 3))
    assert get_stored_bytes(client) == VALUES.nbytes
    assert_same(series, VALUES)


@pytest.mark.parametrize("tile_shape", [(2, 3), (5, 2)])
def test_consumer_of_a_large_rechunk_runs_in_passes(client, archive, small_cluster, small_blocks, tile_shape):
    def summarize_tile(tile, weights, block_info):
        if np.isnan(tile).any():
            raise KeyError("missing value")
        return (tile * weights).sum(axis=0) + block_info[None]["array-location"][1][0]

    def summarize(array):
        return ro.map_blocks(summarize_tile, array, 2, drop_axis=0, dtype=float)

    series = archive.rechunk((-1, *tile_shape))
    series[5, 9, 1] = series[5, 6, 11] = np.nan
    assert get_stored_bytes(client) == 0
    with pytest.raises(KeyError) as caught:
        summarize(series)
    fault = ro.get_fault(caught.value)
    first = (6, 11) if tile_shape[0] == 2 else (9, 1)
    assert fault.tile_index == (0, first[0] // tile_shape[0], first[1] // tile_shape[1])
    np.testing.assert_array_equal(fault.inputs[0], series[fault.tile_slices].compute())
    assert get_stored_bytes(client) == 0
    series[5] = VALUES[5]
    launch_count = client.get_stats()["launches_dispatched"]
    result = summarize(series)
    assert client.get_stats()["launches_dispatched"] - launch_count == 1
    assert_buffers_are_slabs(client)
    assert_same(result, (VALUES * 2).sum(axis=0) + np.arange(12) // tile_shape[1] * tile_shape[1], 1e-12)


def test_gather_of_more_than_fits_is_read_in_slabs(archive, small_cluster):
    assert_same(archive.rechunk((-1, 2, 3)) * 2, VALUES * 2)


def test_large_rechunk_is_written_in_passes(client, archive, small_cluster, small_blocks, tmp_path):
    ro.to_zarr(archive.rechunk((-1, 2, 3)) - 1, tmp_path / "series")
    assert client.get_stats()["launches_dispatched"] == 1
    assert_buffers_are_slabs(client)
    stored = zarr.open_array(tmp_path / "series")
    assert stored.chunks == (24, 2, 3)
    np.testing.assert_array_equal(stored[...], VALUES - 1)


def test_selection_of_an_opened_variable_is_a_copy_until_the_variable_is_written(client, archive):
    archive.is_opened_variable = True
    selection, transposed = archive[:2][1], archive.T
    selection += 1
    archive[0] = 5
    assert_same(archive[1], VALUES[1])
    assert_same(transposed, VALUES.T)
    view = archive[2]
    view[...] = 7
    assert_same(archive[2], np.full(VALUES.shape[1:], 7.0))


@pytest.mark.parametrize(
    "key",
    [
        np.s_[np.arange(23, 0, -1) % 20],
        np.ix_(range(24), [7, 1, 7], [11, 0]),
        np.s_[np.arange(20)[:, None], 2:5, [[3, 1]]],
    ],
)
@pytest.mark.parametrize("is_scalar", [False, True])
def test_assignment_through_outer_indices_stores_nothing(client, archive, key, is_scalar):
    expected = VALUES.copy()
    archive[key] = expected[key] = 7 if is_scalar else make_values(expected[key].shape, seed=1)
    assert get_stored_bytes(client) == 0
    assert_same(archive, expected)


def test_assignment_to_many_points_stores_their_bounding_box(client, archive):
    key = tuple(np.random.default_rng(0).integers(2, 6, (3, 1500)))
    expected = VALUES.copy()
    archive[key] = expected[key] = np.arange(1500)
    assert get_stored_bytes(client) == 4**3 * 8
    assert_same(archive, expected)


@pytest.mark.parametrize("spacing", [0.3, np.float64(0.3), np.arange(10) ** 2, np.arange(10.0)])
def test_gradient_stays_an_expression(client, archive, spacing):
    result = np.gradient(archive.astype("f4"), spacing, axis=1)
    assert get_stored_bytes(client) == 0
    assert result.chunks == archive.chunks
    assert_same(result, np.gradient(VALUES.astype("f4"), spacing, axis=1))


@pytest.mark.parametrize(
    ("select", "is_merged"),
    [
        (lambda x, index: x[:, 3, index], True),
        (lambda x, index: x[::-2, 9 - index, index].T, True),
        (lambda x, index: x[index].T, True),
        (lambda x, index: (x * x[0] + np.arange(12))[2:, index, index], True),
        (lambda x, index: x[:, index] - 2.5, True),
        (lambda x, index: x[:, index] - index, False),
        (lambda x, index: x[index : index + 5, 1], False),
    ],
)
def test_selections_of_one_file_are_joined_as_one_read(archive, select, is_merged):
    def join_selections(values):
        return np.stack([select(values, index) for index in (7, 0, 3, 3, 9, 1)], axis=-1)

    joined = join_selections(archive)
    assert_same(joined, join_selections(VALUES))
    source_count = sum(type(node) is Source for node in iterate_nodes(joined.get_expression()))
    assert (source_count < 6) == is_merged


def test_join_that_no_launch_can_carry_is_refused(archive, monkeypatch):
    monkeypatch.setattr(materialization, "MAX_LAUNCH_TERMS", 10)
    with pytest.raises(ValueError, match="term_count="):
        np.stack([archive[:, 1, index % 8 : index % 8 + 4] for index in range(50)])
    assert_same(archive[0], VALUES[0])


def test_polynomial_of_stored_coefficients_stays_an_expression(client, archive, monkeypatch):
    monkeypatch.setattr(materialization, "MIN_EXPANDED_ELEMENTS", 1)
    monkeypatch.setattr(materialization, "MIN_OUTER_PRODUCT_ELEMENTS", 1)

    def subtract_polynomial(values, coefficients):
        times = np.arange(24.0)[:, None, None]
        polynomial = np.zeros_like(times) + coefficients[0]
        polynomial *= times
        polynomial += coefficients[1]
        return polynomial, values - polynomial

    coefficients = ro.asarray(VALUES[:2], chunks=5)
    stored_bytes = get_stored_bytes(client)
    results = subtract_polynomial(archive, coefficients)
    coefficients[...] = 0
    assert get_stored_bytes(client) < stored_bytes + VALUES.nbytes
    for actual, expected in zip(results, subtract_polynomial(VALUES, VALUES[:2]), strict=True):
        assert_same(actual, expected)


def test_window_that_is_too_large_for_a_task_is_read_chunk_by_chunk(archive, monkeypatch):
    monkeypatch.setattr(file_reads, "MAX_WINDOW_ELEMENTS", 1)
    windows = sliding_window_view(archive, 9, axis=0)
    assert get_read_grid(windows.get_expression())[-1] == ((4, 2), (1, 1))
    assert_same(windows.mean(axis=-1), sliding_window_view(VALUES, 9, axis=0).mean(axis=-1), 1e-12)
