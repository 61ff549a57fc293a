"""A broken link of which neither end can be evicted ends in NodeLostError after five epochs."""

import numpy as np
import pytest

import reorder as ro
from tests.simulation.test_stale_effects import EffectRun

MAX_SIMULATED_SECONDS = 60
"""Five epochs of 12 s. The limit for epochs that change the members takes nine."""


@pytest.mark.parametrize("seed", range(3))
def test_broken_link_to_the_last_node_raises_node_lost_error(seed):
    run = EffectRun(seed)
    cluster = run.cluster
    with run.connect(mode="deferred") as session:
        array = ro.asarray(np.arange(64), chunks=2)
        session.sync()
        for node_id in ("node-1", "node-2"):
            cluster.nodes[node_id].process.kill()
        run.backend.sleep(10)
        drivers = [name for name in cluster.network.processes if name.startswith("driver")]
        cluster.network.partition(drivers, [node.member.address for node in cluster.nodes.values()])
        start_time = cluster.scheduler.now
        with pytest.raises(ro.NodeLostError):
            array += 1
            session.sync()
        assert cluster.scheduler.now - start_time < MAX_SIMULATED_SECONDS
