"""Consecutive reductions of one array in scratch read it once, and behave as if each had run by itself."""

import inspect
import warnings

import numpy as np
import pytest

import reorder as ro
from reorder.driver.runahead import controller, predictor
from tests.capacity_support import SERIES_CHUNKS, VALUES, open_archive
from tests.scratch_support import assert_single_decoding, connect_with_scratch, list_scratch_arrays


@pytest.fixture
def client(shared_cluster, tmp_path, monkeypatch):
    """No time limit ends the search for siblings on a loaded host."""
    for module in (controller, predictor):
        monkeypatch.setattr(module, "LOOKAHEAD_SECONDS", 60.0)
    with connect_with_scratch(shared_cluster, tmp_path, 0.4) as client:
        yield client


@pytest.fixture
def series(client, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    assert len(list_scratch_arrays(tmp_path)) == 1
    return series


def count_saved_passes(client):
    return client.get_stats()["launches_forwarded"]


WEIGHTS = np.linspace(0.1, 1, len(VALUES))
REDUCTIONS = (
    lambda x: x.mean(0),
    lambda x: np.tensordot(np.where(x > 0.5, x, 0), WEIGHTS, axes=(0, 0)),
    lambda x: x[np.arange(len(x)) % 3 == 1].max(0),
    lambda x: (x * x).sum(),
    lambda x: x.argmin(0),
)


def test_siblings_have_the_bits_of_separate_passes(client, series):
    separate = [np.asarray(reduce(series)) for reduce in REDUCTIONS]
    assert count_saved_passes(client) == 0
    shared = [reduce(series) for reduce in REDUCTIONS]
    assert count_saved_passes(client) == len(REDUCTIONS) - 1
    for reduce, actual, expected in zip(REDUCTIONS, shared, separate, strict=True):
        np.testing.assert_array_equal(actual, expected)
        np.testing.assert_allclose(expected, reduce(VALUES))


def test_reduction_that_needs_an_earlier_result_starts_the_next_pass(client, series):
    mean, peak = series.mean(0), series.max(0)
    low, high = (series - mean).min(0), (series - peak).sum(0)
    assert count_saved_passes(client) == 2
    np.testing.assert_allclose(low, (VALUES - VALUES.mean(0)).min(0))
    np.testing.assert_allclose(high, (VALUES - VALUES.max(0)).sum(0))


def test_warning_belongs_to_the_line_and_the_filters_of_its_sibling(client, series):
    missing = np.where(series > -np.inf, np.nan, series)
    with warnings.catch_warnings(record=True) as records:
        warnings.simplefilter("always")
        series.mean(0)
        with warnings.catch_warnings():
            warnings.simplefilter("ignore")
            np.nanmax(missing, axis=0)
        np.nanmean(missing, axis=0)
        line = inspect.currentframe().f_lineno - 1
        series.min(0)
        client.sync()
    assert count_saved_passes(client) == 3
    assert [(str(item.message), item.lineno) for item in records] == [("Mean of empty slice", line)]


def test_error_of_a_later_sibling_is_raised_at_its_line(client, series):
    huge, results = np.where(series > -np.inf, 1e308, series), []
    with pytest.raises(FloatingPointError), np.errstate(over="raise"):
        results.append(series.mean(0))
        results.append(huge.sum(0))
        results.append(series.max(0))
    assert len(results) == 1 and count_saved_passes(client) == 0
    np.testing.assert_allclose(results[0], VALUES.mean(0))


def test_mispredicted_sibling_runs_by_itself(client, series):
    mean = series.mean(0)
    scale = 2.0 if client.session.is_predicting else 3.0
    np.testing.assert_allclose((scale * series).sum(0), 3 * VALUES.sum(0))
    np.testing.assert_allclose(mean, VALUES.mean(0))


def test_missing_object_is_raised_by_the_first_sibling_that_reads_it(client, series, tmp_path):
    paths = sorted(list_scratch_arrays(tmp_path)[0].iterdir(), key=lambda path: int(path.name))
    paths[-1].unlink()
    results = []
    with pytest.raises(ro.ScratchError):
        results.append(series[:1].sum(0))
        results.append(series.sum(0))
    assert len(results) == 1
    np.testing.assert_allclose(results[0], VALUES[0])


def test_loop_at_the_end_of_a_cell_writes_only_its_last_result(client, series, tmp_path):
    for _ in range(3):
        series = series.map_blocks(np.negative, dtype=float)
    client.sync()
    assert count_saved_passes(client) == 2
    np.testing.assert_array_equal(series, -VALUES)


def test_result_that_one_reduction_uses_is_not_written(client, series, tmp_path):
    object_paths = set(tmp_path.glob("scratch/*/*/*"))
    mean = series.map_blocks(np.negative, dtype=float).mean()
    np.testing.assert_allclose(mean, -VALUES.mean())
    assert count_saved_passes(client) == 1 and set(tmp_path.glob("scratch/*/*/*")) == object_paths
    assert_single_decoding(client, tmp_path)


def test_result_that_the_program_keeps_is_written(client, series, tmp_path):
    negated = series.map_blocks(np.negative, dtype=float)
    mean = negated.mean()
    np.testing.assert_allclose(mean, -VALUES.mean())
    np.testing.assert_array_equal(negated, -VALUES)
    assert len(list_scratch_arrays(tmp_path)) == 2
    assert_single_decoding(client, tmp_path)


def test_error_in_a_result_that_one_reduction_uses_is_raised_by_its_function(client, series):
    def reject_last_row(tile, block_id):
        return tile / {0: 1}[block_id[1] // 3]

    with pytest.raises(KeyError) as raised:
        series.map_blocks(reject_last_row, dtype=float).mean()
    assert ro.get_fault(raised.value).operation == "map_blocks"


def test_random_result_is_written_although_its_drop_is_predicted(client, series):
    def add_noise_to_one_tile(tile, block_id):
        return tile + np.random.default_rng().random() * (block_id == (0, 3, 2))

    series = series.map_blocks(add_noise_to_one_tile, dtype=float)
    if client.session.is_predicting:
        series = series.map_blocks(np.negative, dtype=float)
    assert np.count_nonzero(np.asarray(series) - VALUES) == 24 * 4 * 5


def test_result_that_depends_on_a_file_is_written_although_its_drop_is_predicted(client, series, tmp_path):
    np.save(path := str(tmp_path / "offset.npy"), 1)
    series = series.map_blocks(lambda tile: tile + np.load(path), dtype=float)
    if client.session.is_predicting:
        series = series.map_blocks(np.negative, dtype=float)
    np.save(path, 2)
    np.testing.assert_array_equal(series, VALUES + 1)
