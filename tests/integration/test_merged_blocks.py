"""Cheap launches on small arrays run as one block, which changes no value and no error."""

import tracemalloc

import numpy as np
import pytest

import reorder as ro
from reorder.driver.frontend import aligned, block_policy
from reorder.protocol.messages import LaunchSummary

VALUES = np.random.default_rng(0).random((16, 50), np.float32)


@pytest.fixture(params=["precise", "deferred"])
def merging_client(shared_cluster, monkeypatch, request):
    """Every function counts as cheap."""
    for name in ("MAX_MEAN_BLOCK_SECONDS", "MERGED_SECONDS", "SLOW_SECONDS"):
        monkeypatch.setattr(block_policy, name, 1000)
    with ro.connect(shared_cluster.address, mode=request.param) as client:
        yield client


def count_blocks(array):
    return array.get_expression().version.placement.block_count


def check_tile(tile):
    if (tile < 0).any():
        raise ValueError("negative input")
    return tile * 3


def test_merging_changes_no_value_and_no_error(merging_client):
    array, block_counts, results = ro.asarray(VALUES, chunks=(2, 50)), [], set()
    for _ in range(block_policy.SAMPLE_COUNT + 1):
        result = ro.map_blocks(check_tile, array, dtype=np.float32)
        block_counts.append(count_blocks(result))
        large = np.broadcast_to(result[..., None], (16, 50, 200)) + 1
        derived = (result, (result + 1).sum(axis=0), result.cumsum(axis=0), large.sum(axis=0))
        results.add(tuple(item.compute().tobytes() for item in derived))
    assert min(block_counts[:-1]) > block_counts[-1] == 1
    assert len(results) == 1

    array[[5, 12]] = -1
    with pytest.raises(ValueError, match="negative input") as caught, ro.deferred():
        ro.map_blocks(check_tile, array, dtype=np.float32)
    assert [fault.tile_index for fault in ro.get_fault(caught.value).find_failures()] == [(2, 0), (6, 0)]


def test_a_large_input_or_an_effect_is_never_merged(merging_client):
    large, small = ro.ones((16, 1 << 14), chunks=(2, -1)) + 1, ro.asarray(VALUES, chunks=(2, 50))
    for _ in range(block_policy.SAMPLE_COUNT + 1):
        assert count_blocks(ro.map_blocks(check_tile, large[:, :3], dtype=float)) > 1
        assert count_blocks(ro.map_blocks(check_tile, small, dtype=float, side_effects=True)) > 1
        merging_client.sync()


def test_large_functions_are_not_kept_for_their_samples(merging_client):
    array = ro.asarray(VALUES, chunks=(2, 50))
    tracemalloc.start()
    try:
        for index in range(20):
            table = np.full(1 << 17, index)
            ro.map_blocks(lambda tile, table=table: tile + table[0], array, dtype=float)
            merging_client.sync()  # Admission keeps the functions of one window, up to its own bound.
        assert tracemalloc.get_traced_memory()[0] < 10 * table.nbytes
    finally:
        tracemalloc.stop()


def test_a_long_chain_of_safe_launches_moves_into_one_block(merging_client):
    array = ro.map_blocks(check_tile, ro.asarray(VALUES, chunks=(2, 50)), dtype=np.float32)
    expected, block_counts = VALUES * 3, []
    for _ in range(aligned.MIN_MERGED_CHAIN + 1):
        array += 1
        expected += 1
        block_counts.append(count_blocks(array))
    assert min(block_counts[:-1]) > block_counts[-1] == 1
    np.testing.assert_array_equal(array.compute(), expected)


def record_samples(cost, block_count, milliseconds):
    """Return the choice after each sample."""
    choices = []
    for duration in milliseconds:
        cost.record_summary(LaunchSummary(block_count=block_count, total_seconds=duration / 1000))
        choices.append(cost.is_merged)
    return choices


def test_choice_follows_consecutive_samples_and_backs_off():
    cost = block_policy.FunctionCost()
    assert record_samples(cost, 16, [8, 8, 64, 8, 8, 8]) == [False] * 5 + [True]
    assert record_samples(cost, 1, [5, 5, 0.5, 5, 5, 5]) == [True] * 5 + [False]
    assert record_samples(cost, 16, [8] * 24) == [False] * 23 + [True]
    assert record_samples(cost, 1, [50]) == [False]
