"""A launch that retries after its own refusal does not catch that of an earlier, deferred launch."""

import numpy as np
import pytest

import reorder as ro
from tests.capacity_support import VALUES, connect_with_capacity, open_archive
from tests.support import get_next_lineno


@pytest.mark.parametrize("reads_result", [False, True])
def test_refusal_of_an_earlier_launch_is_raised(shared_cluster, tmp_path, reads_result):
    """The second result just fits, so its launch begins with digests, and stores it after a refusal."""

    def write_log(tile):
        (tmp_path / "log").touch()
        return tile.astype(complex)

    with connect_with_capacity(shared_cluster, 1.05, mode="deferred") as client:
        archive, counter = open_archive(tmp_path), ro.zeros(1).persist()
        with pytest.raises(ro.ClusterMemoryError, match="has external effects") as caught:
            lineno = get_next_lineno()
            large = archive.map_blocks(write_log, dtype=complex)
            counter += 1
            _result = (large if reads_result else archive).map_blocks(np.abs, dtype=float)
            client.sync()
        assert ro.get_fault(caught.value).lineno == lineno
        assert counter[0] == 0
        np.testing.assert_array_equal(archive.map_blocks(np.abs, dtype=float), np.abs(VALUES))
