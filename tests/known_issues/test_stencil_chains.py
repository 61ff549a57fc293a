"""A read of chained stencils whose results do not fit buffers more than the nodes can store."""

import pytest

import reorder as ro
from tests.random_stencil_programs import compare_stencil_program


@pytest.mark.long
@pytest.mark.timeout(900)  # It takes 90 s on two idle cores.
@pytest.mark.xfail(strict=True, raises=ro.ClusterMemoryError, reason="no pass has space for its buffers")
def test_read_of_four_stencils_and_a_rolling_mean_fits(tmp_path):
    """With 256 MiB the planner accepts the read, and its buffers fill a node in about half of the runs."""
    with ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="208MiB", disk_limit="4MiB") as cluster:
        compare_stencil_program(cluster, tmp_path, 2006, has_real_memory=True)
