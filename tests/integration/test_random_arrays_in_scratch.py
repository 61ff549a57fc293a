"""A draw with array parameters can fail, so it cannot stay an expression."""

import numpy as np

import reorder as ro
from tests.capacity_support import open_archive
from tests.scratch_support import connect_with_scratch, list_scratch_arrays


def test_draw_with_an_array_parameter_goes_to_scratch(shared_cluster, tmp_path):
    results = []
    for archive_multiple in (20, 0.25):
        directory = tmp_path / str(archive_multiple)
        with connect_with_scratch(shared_cluster, directory, archive_multiple):
            result = ro.random.default_rng(0).normal(open_archive(directory))
            assert bool(list_scratch_arrays(directory)) == (archive_multiple < 1)
            results.append(result.compute())
    np.testing.assert_array_equal(*results)
