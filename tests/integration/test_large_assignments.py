"""Assignments whose changed blocks do not fit beside the old ones."""

import shutil

import numpy as np
import pytest
from scipy import special

import reorder as ro
from tests.capacity_support import VALUES, connect_with_capacity, count_recomputed_tiles, open_archive

MONTHS = np.arange(24) % 4
ROWS, COLUMNS = np.random.default_rng(0).integers(0, 20, (2, 1100))


def assign_series(array, convert):
    array[:, 5, 7] = 0


def assign_view_in_place(array, convert):
    array[:, 2:].T[::2] += 2


def assign_shifted_values(array, convert):
    array[1:] = array[:-1]


def assign_few_points(array, convert):
    array[:, [1, 5], [2, 7]] = [3, 4]


def assign_many_points(array, convert):
    array[ROWS, ROWS[::-1], COLUMNS] = np.arange(ROWS.size)


def assign_distributed_points(array, convert):
    array[:, convert(ROWS[:9]), convert(COLUMNS[:9])] = 5


def assign_months(array, convert):
    for month in range(4):
        array[month == MONTHS] = array[month == MONTHS] + month


def assign_masked_values(array, convert):
    array[np.quantile(VALUES, 0.99) < VALUES] = np.arange((np.quantile(VALUES, 0.99) < VALUES).sum())


def assign_unstored_value(array, convert):
    array[:] = array + 1


def add_unstored_value(array, convert):
    array += array % 3


def assign_with_fallible_cast(array, convert):
    with np.errstate(all="raise"):
        array[1:] = array[1:] * 2
        array[...] = array / 4


def assign_series_in_loop(array, convert):
    for index in range(300):
        array[:, index % 20, index // 20] = index


def apply_other_ufuncs(array, convert):
    special.expit(array, out=array)
    array[...] = np.divmod(array, 0.25)[1]


@pytest.mark.parametrize("has_scratch", [False, True])
@pytest.mark.parametrize("base", ["stored", "constant"])
@pytest.mark.parametrize(
    "assign",
    [
        assign_series,
        assign_view_in_place,
        assign_shifted_values,
        assign_few_points,
        assign_many_points,
        assign_distributed_points,
        assign_months,
        assign_masked_values,
        assign_unstored_value,
        add_unstored_value,
        assign_with_fallible_cast,
        assign_series_in_loop,
        apply_other_ufuncs,
    ],
)
def test_assignment_that_does_not_fit_matches_numpy(shared_cluster, tmp_path, assign, base, has_scratch):
    scratch = has_scratch and tmp_path / "scratch"
    with connect_with_capacity(shared_cluster, 1.4 if base == "stored" else 0.6, scratch=scratch):
        if base == "stored":
            array, expected = ro.asarray(VALUES, chunks=(1, 20, 24)).persist(), VALUES.copy()
        else:
            array, expected = ro.full(VALUES.shape, 2.0, chunks=(1, 20, 24)), np.full(VALUES.shape, 2.0)
        assign(array, ro.asarray)
        assign(expected, np.asarray)
        np.testing.assert_array_equal(array, expected)
        np.testing.assert_array_equal((array + 1).max(axis=0), expected.max(axis=0) + 1)


@pytest.mark.parametrize("has_scratch", [False, True])
@pytest.mark.parametrize(
    "make_key", [lambda month: slice(month, None, 4), MONTHS.__eq__], ids=["slice", "mask"]
)
def test_large_array_of_zeros_is_filled_from_a_file(shared_cluster, tmp_path, make_key, has_scratch):
    with connect_with_capacity(shared_cluster, 0.5, scratch=has_scratch and tmp_path / "scratch"):
        result = np.zeros_like(archive := open_archive(tmp_path))
        for month in range(4):
            result[make_key(month)] = archive[make_key(month)] + month
        np.testing.assert_array_equal(result, VALUES + MONTHS[:, None, None])


@pytest.mark.parametrize("key", [np.s_[:, 5], np.s_[...]], ids=["patch", "scratch"])
def test_stored_array_does_not_depend_on_an_assigned_file(shared_cluster, tmp_path, key):
    with connect_with_capacity(shared_cluster, 1.4, scratch=tmp_path / "scratch"):
        array, expected = ro.asarray(-VALUES, chunks=(1, 20, 24)).persist(), -VALUES
        array[key], expected[key] = open_archive(tmp_path)[key], VALUES[key]
        shutil.rmtree(tmp_path / "archive")
        np.testing.assert_array_equal(array, expected)


@pytest.mark.parametrize("key", [np.s_[1:], np.s_[...]], ids=["part", "whole"])
def test_failed_assignment_that_does_not_fit_changes_nothing(shared_cluster, key):
    with connect_with_capacity(shared_cluster, 1.4):
        array = ro.asarray(VALUES, chunks=(1, 20, 24)).persist()
        view, divisors = array[key], np.arange(23, -1, -1.0)[key][:, None, None]
        with np.errstate(all="raise"), pytest.raises(FloatingPointError):
            view /= divisors
        np.testing.assert_array_equal(array, VALUES)


@pytest.mark.parametrize(
    "update",
    [lambda x: special.expit(x, out=x), lambda x: special.xlog1py(x, x)],
    ids=["out", "two_operands"],
)
def test_loop_of_scipy_ufuncs_takes_at_most_quadratic_work(shared_cluster, update):
    # Each line stores its kernel, which takes kilobytes, depending on the state of this process.
    line_count, expected = 14, np.tile(np.abs(VALUES) % 1, (1, 4, 4))
    with connect_with_capacity(shared_cluster, 1.4 * 16, runahead=False) as client:
        array = ro.asarray(expected, chunks=(1, -1, -1)).persist()
        for _ in range(line_count):
            array, expected = update(array), update(expected)
        np.testing.assert_array_equal(array, expected)
        assert 0 < count_recomputed_tiles(client) <= len(VALUES) * line_count**2
