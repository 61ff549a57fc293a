"""Operations on a stored array that takes most of a real cluster's capacity."""

import numpy as np
import pytest

import reorder as ro
from reorder.primitives.expressions import Stored

pytestmark = pytest.mark.long


def add_in_place(values):
    values = values.copy()
    values += 1
    return values


OPERATIONS = {
    "arithmetic": lambda values: np.sqrt(values) * 2,
    "cast": lambda values: values.astype("f8"),
    "in_place": add_in_place,
    "take": lambda values: values[np.arange(len(values))[::-1]],
    "concatenate": lambda values: np.concatenate([values, values[:5]]),
    "rechunk": lambda values: ro.asarray(values, chunks=(-1, 100)) if type(values) is ro.Array else values,
    "cumsum": lambda values: values.cumsum(0),
    "sort": lambda values: np.sort(values, 1),
}


@pytest.fixture(scope="module")
def arrays():
    with (
        ro.LocalCluster(nodes=2, executors_per_node=1, memory_limit="256MiB", disk_limit="8MiB") as cluster,
        ro.connect(cluster.address),
    ):
        row_count = int(0.7 * ro.zeros(1).session.get_free_bytes()) // 40_000
        values = np.random.default_rng(0).random((row_count, 10_000), "f4")
        yield values, ro.asarray(values, chunks=(50, -1)).persist()


@pytest.mark.parametrize("name", OPERATIONS)
def test_result_that_does_not_fit_can_be_reduced(arrays, name):
    expected, actual = map(OPERATIONS[name], arrays)
    np.testing.assert_array_equal(actual.max(0).compute(), expected.max(0))
    np.testing.assert_array_equal(actual[-3].compute(), expected[-3])


def test_persist_is_refused_and_a_smaller_result_is_stored(arrays):
    with pytest.raises(ro.ClusterMemoryError):
        (arrays[1] + 1).persist()
    assert type((arrays[1][:500] + 1).get_expression()) is Stored


@pytest.mark.usefixtures("arrays")
def test_random_array_has_the_tiles_of_a_stored_one():
    def draw_rows(row_count):
        return ro.random.default_rng(3).normal(size=(row_count, 1000), chunks=(300, 400))

    large, small = draw_rows(60_000), draw_rows(900)
    assert type(small.get_expression()) is Stored
    np.testing.assert_array_equal(large[250:700, 390:].compute(), small[250:700, 390:].compute())
    assert abs(large.std().item() - 1) < 1e-3
