"""The error after a node loss names that loss, and the text that it has made obsolete."""

import numpy as np
import pytest

import reorder as ro
from tests.simulation import kernels
from tests.simulation.test_stale_effects import EffectRun, launch_tiles


def test_launch_that_no_longer_fits_raises_node_lost_error():
    run = EffectRun(0)
    with run.connect(mode="deferred") as session:
        _result = launch_tiles(side_effects=False, seconds=2)
        run.backend.sleep(1)
        run.cluster.nodes.pop("node-1").process.kill()
        for node in run.cluster.nodes.values():
            node.store.full_probability = 1
        with pytest.raises(ro.NodeLostError, match="Repeat the line"):
            session.sync()
        _result = launch_tiles(side_effects=False, seconds=2)
        with pytest.raises(ro.ClusterMemoryError):
            session.sync()


@pytest.mark.parametrize("mode", ["precise", "deferred"])
def test_launch_prints_while_too_few_nodes_remain_for_a_commit(mode, capsys):
    run = EffectRun(0)
    with run.connect(mode=mode, commit_interval=1000, recovery_timeout=3) as session:
        for node_id in ("node-1", "node-2"):
            run.cluster.nodes[node_id].process.kill()
        result = launch_printing_tiles()
        result.compute()
        assert capsys.readouterr().out
        with pytest.raises(ro.NodeLostError) as caught:
            session.sync()
        assert "have printed" in str(caught.value.__notes__)


@pytest.mark.parametrize("mode", ["precise", "deferred"])
def test_launch_that_has_printed_is_not_rolled_back(mode, capsys):
    run = EffectRun(0)
    with run.connect(mode=mode, commit_interval=1000, recovery_timeout=3) as session:
        _result = launch_printing_tiles()
        run.backend.sleep(1)
        _later_result = ro.asarray(np.arange(100))
        assert capsys.readouterr().out
        for node_id in ("node-1", "node-2"):
            run.cluster.nodes[node_id].process.kill()
        with pytest.raises(ro.NodeLostError) as caught:
            session.sync()
        assert ro.get_fault(caught.value).operation == "asarray"
        assert "have printed" not in str(caught.value.__notes__)


@pytest.mark.parametrize("prints", [False, True])
def test_rollback_says_whether_it_has_undone_printed_work(prints, capsys):
    run = EffectRun(0)
    with run.connect(commit_interval=1000, recovery_timeout=3) as session:
        for node_id in ("node-1", "node-2"):
            run.cluster.nodes[node_id].process.kill()
        _result = ro.zeros(2, dtype=np.int64).map_blocks(
            kernels.transform_tile, step=0, prints=prints, dtype=np.int64
        )
        with pytest.raises(ro.NodeLostError) as caught:
            session.sync()
        assert bool(capsys.readouterr().out) == ("printed" in str(caught.value.__notes__)) == prints


def launch_printing_tiles():
    return ro.zeros(2, dtype=np.int64).map_blocks(kernels.transform_tile, step=0, prints=True, dtype=np.int64)
