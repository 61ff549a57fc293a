"""An object that a crashed node has not reported cannot be kept if its task has printed."""

import numpy as np

import reorder as ro
from reorder.array.core import file_stages
from reorder.protocol.tree import RetireTree
from tests.simulation import files_adapter, front_end_adapter
from tests.simulation.test_finished_writes import WriteRun, add_run_number
from tests.support import parametrize_trigger


@parametrize_trigger("the text of the run that wrote the object is lost", ro.ScratchError)
def test_crash_is_no_conflict_for_a_varying_function(tmp_path, monkeypatch, has_trigger):
    """With the default of MAX_SCRATCH_CONFLICTS, the error takes four crashes."""

    def crash_before_report(tree, key, *arguments):
        record_summary(tree, key, *arguments)
        if key[1] == 1 and len(run.cluster.nodes) == node_count:  # The first writer has finished.
            node_id = run.backend.core.view.members[tree._index].node_id
            run.cluster.nodes.pop(node_id).process.kill()

    run, record_summary = WriteRun(0), RetireTree.record_summary
    node_count, run.cluster.on_task = len(run.cluster.nodes), lambda state: None
    monkeypatch.setattr(file_stages, "MAX_SCRATCH_CONFLICTS", 0)
    monkeypatch.setattr(RetireTree, "record_summary", crash_before_report)
    try:
        with files_adapter.export_results(tmp_path):
            ro.map_blocks(add_run_number, run.open_columns(), prints=has_trigger, dtype=np.int64)
        assert len(run.cluster.nodes) < node_count
    finally:
        front_end_adapter.abandon_session(run.session)
