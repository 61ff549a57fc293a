"""A launch that writes scratch does not read the cache."""

import numpy as np
import pytest

from tests.capacity_support import SERIES_CHUNKS, open_archive
from tests.scratch_support import assert_single_decoding, connect_with_scratch


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the function shuffles the file again")
def test_function_into_scratch_reads_its_cached_rechunk(shared_cluster, tmp_path):
    with connect_with_scratch(shared_cluster, tmp_path, 0.9, runahead=False) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        (series.map_blocks(np.negative, dtype=float) * 2).max().compute()
        assert_single_decoding(client, tmp_path)
