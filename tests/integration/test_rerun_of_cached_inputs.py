"""rerun_task() reads the inputs of a task, and not the cached blocks that its failed launch has freed."""

import numpy as np
import pytest

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive


@pytest.mark.parametrize("depth", [0, 1])
@pytest.mark.parametrize("archive_multiple", [0.8, 1.2, 4])
def test_task_of_a_cached_rechunk_is_rerun(shared_cluster, tmp_path, archive_multiple, depth):
    marker = VALUES[0, 1, 1]

    def check_series(tile):
        if (tile == marker).any():
            raise KeyError(float(np.sum(tile)))
        return tile + 1

    with connect_with_capacity(shared_cluster, archive_multiple, runahead=False):
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        with pytest.raises(KeyError) as caught:
            series.map_overlap(check_series, depth=(0, depth, depth), boundary="nearest", dtype=float)
        with pytest.raises(KeyError) as repeated:
            ro.get_fault(caught.value).rerun_task()
        assert repeated.value.args[0] == pytest.approx(caught.value.args[0])
