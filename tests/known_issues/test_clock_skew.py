"""The client learns that the clock of a node is behind only from its report of a launch."""

import pytest

import reorder as ro
from tests.integration.test_late_node_clock import cluster as cluster
from tests.integration.test_late_node_clock import read_scale, set_clock_lead

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=ro.SourceChangedError, reason="a computed path has no signature")
def test_the_first_launch_accepts_a_computed_path_although_the_clock_of_a_node_is_behind(
    cluster, monkeypatch
):
    set_clock_lead(monkeypatch, 600)
    with ro.connect(cluster), ro.deferred():
        assert ro.zeros(1).map_blocks(lambda tile: tile + read_scale(), dtype=float).item() == 1
