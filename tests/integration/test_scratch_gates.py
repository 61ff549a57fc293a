"""Every stage that reads a temporary array in scratch waits for the writers of that array."""

import numpy as np
import pytest

import reorder as ro
from reorder.driver.frontend.scratch_passes import ScratchPlanner
from reorder.primitives.expressions import Source, Stored, iterate_nodes
from tests.capacity_support import SERIES_CHUNKS, VALUES, open_archive
from tests.scratch_support import connect_with_scratch


def list_early_reads(stages):
    """Return the indices of the stages that read an array of the launch, and do not follow its writers."""
    writer_indices, ancestors, early_indices = {}, {}, []
    for index, stage in enumerate(stages):
        nodes = [node for item in stage.operands for node in iterate_nodes(item.expression)]
        inputs = [ancestors.get(node.version, ()) for node in nodes if type(node) is Stored]
        predecessors = {index}.union(*inputs)
        ancestors.update({output.version: predecessors for output in stage.outputs})
        for node in nodes:
            if type(node) is Source and not writer_indices.get(node.scratch_name, set()) <= predecessors:
                early_indices.append(index)
        if stage.writes_scratch:
            writer_indices.setdefault(stage.kernel.load().func.__self__.prefix.rpartition("/")[2], set()).add(
                index
            )
    return early_indices


@pytest.fixture
def plans(monkeypatch):
    recorded, rewrite_launch = [], ScratchPlanner.rewrite_launch

    def record_plan(self):
        rewrite_launch(self)
        recorded.append(list(self._launch.stages))

    monkeypatch.setattr(ScratchPlanner, "rewrite_launch", record_plan)
    return recorded


@pytest.mark.parametrize("archive_multiple", [0.6, 0.9])
def test_buffer_of_a_temporary_array_waits_for_its_writers(shared_cluster, tmp_path, plans, archive_multiple):
    with connect_with_scratch(shared_cluster, tmp_path, archive_multiple, max_block_elements=128):
        series = open_archive(tmp_path, (1, 20, 24)).rechunk(SERIES_CHUNKS)
        series = ro.map_overlap(
            lambda tile: tile + 1, series, depth=(0, 1, 1), boundary="nearest", dtype="f8"
        )
        first, second = ro.apply_gufunc(
            lambda tile: (tile, tile + 1), "(t)->(t),(t)", series, axis=0, output_dtypes=["f8", "f8"]
        )
        assert plans
        assert not any(map(list_early_reads, plans))
        np.testing.assert_array_equal(first, VALUES + 1)
        np.testing.assert_array_equal(second, VALUES + 1 + 1)
