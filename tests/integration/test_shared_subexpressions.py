"""A program that uses each result several times has a linear description, and runs each kernel once."""

import numpy as np
import pytest

import reorder as ro
from reorder.primitives.execution import PartReader
from reorder.primitives.expressions import (
    Expression,
    evaluate_region,
    get_read_grid,
    kernel_calls,
    measure_expression,
)
from reorder.primitives.stage import encode_inline, make_decoder
from tests.capacity_support import VALUES, connect_with_capacity, count_recomputed_tiles, open_archive
from tests.integration.test_lazy_results import (  # noqa: F401
    CAPACITIES,
    LAYOUTS,
    STEPS,
    apply_to_data,
    archives,
    count_pinned_bytes,
    fill_forward,
    make_field,
    mark_long,
    open_field,
)


def smooth_rows(field):
    field = field.copy()
    field[5:200] = field.rolling(time=3, min_periods=1).mean()[5:200]
    return field


LOOP_BODIES = {
    "high_pass": lambda field: field - field.rolling(time=3, center=True, min_periods=1).mean() / 2,
    "area": lambda field: (field + field.rolling(y=3, x=2, min_periods=1).max()) / 2,
    "chain": lambda field: field.rolling(time=2, min_periods=1).mean(),
    "cumsum": lambda field: field - field.cumsum("time") / 500,
    "fill": lambda field: (field + fill_forward(field.where(field > 1), "time").fillna(0)) / 2,
    "sort": apply_to_data(lambda values: (values + np.sort(values, 0)) / 2),
    "transposed": apply_to_data(lambda values: (values + np.sort(values.T, 2).T) / 2),
    "patch": smooth_rows,
}


def count_terms(array):
    size = measure_expression(array.get_expression())
    return size.term_count + size.step_term_count


@pytest.mark.parametrize("layout", ["steps", *mark_long(["boxes", "series"])])
@pytest.mark.parametrize("name", ["high_pass", *mark_long(sorted(set(LOOP_BODIES) - {"high_pass"}))])
def test_loop_equals_its_stored_result(open_field, name, layout):  # noqa: F811
    expected = open_field(layout, CAPACITIES[0]).fillna(1)
    for _ in range(45):
        expected = LOOP_BODIES[name](expected)
    expected = expected.values
    field, sizes = open_field(layout).fillna(1), []
    for _ in range(3):
        for _ in range(15):
            field = LOOP_BODIES[name](field)
        sizes.append(count_terms(field.data))
    assert count_pinned_bytes(field) < field.nbytes // 8
    assert sizes[2] < 4 * sizes[0] < 2000
    np.testing.assert_array_equal(field.values, expected, strict=True)
    np.testing.assert_array_equal(field.max("time").values, expected.max(0))
    np.testing.assert_array_equal(field[100].values, expected[100])


@pytest.mark.parametrize("seed", mark_long(range(24)))
def test_random_reuse_of_results_at_each_capacity(open_field, seed):  # noqa: F811
    """Each line combines an operation on the latest result with a random earlier result."""
    spatial_names = {
        "rolling_area",
        "cumsum_short",
        "stencil",
        "area",
    }  # The grid is as small as their reach.
    functions = [function for name, function in (STEPS | LOOP_BODIES).items() if name not in spatial_names]
    check_random_reuse(open_field, seed, functions)


@pytest.mark.long
@pytest.mark.parametrize("seed", [0, 1, 2, *range(4, 11), *range(12, 20), 22])
def test_random_reuse_with_spatial_operations(open_field, seed):  # noqa: F811
    check_random_reuse(open_field, seed, list((STEPS | LOOP_BODIES).values()))


@pytest.mark.long
def test_repeated_work_in_tiny_regions_is_refused(open_field):  # noqa: F811
    """The read of this program evaluates 80 million terms, each for a dozen elements."""
    with pytest.raises(ro.ClusterMemoryError, match="above the limit of 1,000"):
        check_random_reuse(open_field, 3, list((STEPS | LOOP_BODIES).values()))


def check_random_reuse(open_field, seed, functions):  # noqa: F811
    def run_program(capacity_bytes):
        rng = np.random.default_rng(seed)
        fields = [open_field(rng.choice(list(LAYOUTS)), capacity_bytes)]
        for function in rng.choice(functions, 16):
            earlier = fields[-rng.integers(1, min(3, len(fields)) + 1)]
            fields.append((function(fields[-1]).fillna(0).clip(-9, 9) + earlier).astype("f4") / 2)
        return fields[-1].values

    expected = run_program(CAPACITIES[0])
    for capacity_bytes in CAPACITIES[1:]:
        np.testing.assert_array_equal(run_program(capacity_bytes), expected, strict=True)


@pytest.mark.long
@pytest.mark.parametrize("first_count", [1, 15])
@pytest.mark.parametrize("layout", LAYOUTS)
def test_loops_along_different_axes_are_separated_by_a_pass(open_field, layout, first_count):  # noqa: F811
    def run_program(field):
        values = field.fillna(1).data
        for _ in range(first_count):
            values = (values + np.sort(values.reshape(240, -1), 1).reshape(values.shape)) / 2
        for _ in range(25):
            values = (values + np.sort(values, 0)) / 2
        return values

    actual = run_program(open_field(layout))
    assert count_terms(actual) < 1000
    np.testing.assert_array_equal(actual.compute(), run_program(make_field()))


def test_each_kernel_runs_once_for_a_cell(open_field, monkeypatch):  # noqa: F811
    field = open_field("series").fillna(1)
    for _ in range(20):
        field = LOOP_BODIES["high_pass"](field)
    expression = make_decoder(Expression)(encode_inline(field.data.get_expression()))
    calls, call_kernel = [], kernel_calls._call_kernel
    monkeypatch.setattr(kernel_calls, "_call_kernel", lambda *args: calls.append(1) or call_kernel(*args))
    cell = tuple((0, chunks[0][0]) for chunks in get_read_grid(expression))
    actual = evaluate_region(expression, cell, PartReader({}))
    assert len(calls) == 20
    np.testing.assert_array_equal(actual, field.data[tuple(slice(*span) for span in cell)].compute())


def halve_values(values):
    return values / 2


@pytest.mark.long
def test_loop_of_a_user_function_runs_it_once_for_each_line(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 0.9) as client:
        actual, expected = open_archive(tmp_path), VALUES
        for _ in range(18):
            actual, expected = actual - actual.map_blocks(halve_values), expected - halve_values(expected)
        before = count_recomputed_tiles(client)
        np.testing.assert_array_equal(actual.compute(), expected)
        assert 0 < count_recomputed_tiles(client) - before <= 18 * actual.numblocks[0]
        assert count_terms(actual) < 400
