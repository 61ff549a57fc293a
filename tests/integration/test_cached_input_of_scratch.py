"""A function whose result goes to scratch reads its input from the cache. NumPy is the oracle."""

import numpy as np
import pytest

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, VALUES, open_archive
from tests.scratch_support import assert_single_decoding, connect_with_scratch, list_scratch_arrays
from tests.support import wait_until


@pytest.fixture(params=["precise", "deferred"])
def client(request, shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, 0.9, mode=request.param, runahead=False) as client:
        yield client


@pytest.fixture
def series(client, tmp_path):
    series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
    client.sync()
    return series


def test_function_into_scratch_reads_its_cached_rechunk(client, series, tmp_path):
    (series.map_blocks(np.negative, dtype=float) * 2).max().compute()
    assert_single_decoding(client, tmp_path)


def test_stencil_and_two_results_read_the_cache(client, series, tmp_path):
    shifted = ro.map_overlap(
        lambda tile: np.roll(tile, 1, 2), series + 1, depth=(0, 1, 1), boundary="periodic"
    )
    low, high = ro.apply_gufunc(
        lambda x: (x - 1, x + 1), "(t)->(t),(t)", series.transpose(1, 2, 0), output_dtypes=(float, float)
    )
    np.testing.assert_array_equal(shifted, np.roll(VALUES + 1, 1, 2))
    np.testing.assert_array_equal(low, (VALUES - 1).transpose(1, 2, 0))
    np.testing.assert_array_equal(high, (VALUES + 1).transpose(1, 2, 0))
    assert len(list_scratch_arrays(tmp_path)) == 3
    assert_single_decoding(client, tmp_path)


def test_function_reads_the_file_after_an_eviction(series):
    assert ro.ones(int(0.8 * VALUES.size)).persist().sum() > 0
    np.testing.assert_array_equal(series.map_blocks(np.negative, dtype=float), -VALUES)


def test_error_is_diagnosed_and_leaves_no_object(client, series, tmp_path):
    def fail_in_two_tiles(tile, block_id):
        if block_id in ((0, 1, 3), (0, 4, 0)):
            raise KeyError(tile[0, 0, 0])
        return tile

    with pytest.raises(KeyError) as raised:
        series.map_blocks(fail_in_two_tiles, dtype=float)
    fault = ro.get_fault(raised.value)
    assert (fault.tile_index, raised.value.args) == ((0, 1, 3), (VALUES[0, 4, 15],))
    assert client.get_stats()["cache_hits"] == 1
    assert [item.tile_index for item in fault.find_failures()] == [(0, 1, 3), (0, 4, 0)]
    with pytest.raises(KeyError) as repeated:
        fault.rerun_task()
    assert repeated.value.args == raised.value.args
    wait_until(lambda: not list_scratch_arrays(tmp_path))
