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


@pytest.mark.parametrize("prints", [False, True])
def test_rollback_says_whether_it_has_undone_printed_work(prints, capsys):
    run = EffectRun(0)
    with run.connect(commit_interval=1000, recovery_timeout=3) as session:
        _result = ro.zeros(2, dtype=np.int64).map_blocks(
            kernels.transform_tile, step=0, prints=prints, dtype=np.int64
        )
        for node_id in ("node-1", "node-2"):
            run.cluster.nodes[node_id].process.kill()
        with pytest.raises(ro.NodeLostError) as caught:
            session.sync()
        assert bool(capsys.readouterr().out) == ("printed" in str(caught.value.__notes__)) == prints
