"""The shorter path for safe functions of whole stored arrays gives what the general path gives."""

import numpy as np
import pytest

import reorder as ro


def run_program(library):
    first, second = (library.asarray(np.arange(12.0).reshape(4, 3) + offset) for offset in (0, 1))
    if library is ro:
        first, second = first.rechunk((2, 3)) + 0, second.rechunk((2, 3)) + 0
    alias, copy, counts = first[1:], first.copy(), first.astype(np.int8)
    for step in range(70):
        first += second
        first *= 0.5
        second = second - first / 64
        counts += step
    np.greater(second, 0, out=second)
    return first, second, alias, copy, counts, np.copysign(copy, -0.0), np.copysign(copy, 0.0), counts * 0.5


def test_results_equal_those_of_numpy(client):
    for actual, expected in zip(run_program(ro), run_program(np), strict=True):
        np.testing.assert_array_equal(actual.compute(), expected, strict=True)


def test_error_state_and_discarded_operands_are_respected(client):
    values = ro.zeros(4, chunks=2) + 1
    with np.errstate(divide="raise"), pytest.raises(FloatingPointError):
        values /= 0.0
    with pytest.raises(ZeroDivisionError), ro.deferred():
        discarded = ro.map_blocks(lambda tile: 1 // 0, values, dtype=float)
    with pytest.raises(ro.DiscardedArrayError):
        discarded += 1.0
    assert values.tolist() == [1] * 4


@pytest.mark.long
def test_small_result_that_does_not_fit_stays_an_expression():
    with (
        ro.LocalCluster(2, "16MiB", executors_per_node=1, disk_limit="1MiB") as cluster,
        ro.connect(cluster) as client,
    ):
        values = ro.asarray(np.arange(1 << 20, dtype=np.float32), chunks=1 << 15)
        client.sync()
        assert values.session.get_free_bytes() < values.size
        assert (values > 9).sum().item() == values.size - 10
