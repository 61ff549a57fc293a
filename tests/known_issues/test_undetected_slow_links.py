"""A slow link that the leader does not find, or forgets."""

import pytest

from tests.simulation.network import SlowLink
from tests.simulation.test_slow_links import count_epochs, limit_link, report_transfers, start_cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the probe passes from 25 MB/s on")
def test_link_of_one_gigabit_among_faster_ones_loses_its_shards():
    cluster = start_cluster()
    cluster.network.slow_links[cluster.nodes[1].name] = SlowLink(125e6)
    report_transfers(cluster, 1)
    assert count_epochs(cluster, 30) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the cause of a demotion is not in the record")
def test_new_leader_leaves_a_slow_link_without_shards():
    cluster = start_cluster()
    limit_link(cluster, 1)
    report_transfers(cluster, 1)
    cluster.scheduler.run_until(lambda: cluster.get_record().draining_ids)
    for node in cluster.nodes.values():
        node.link.set_metrics({})
    cluster.coordinators.kill_replica(cluster.coordinators.get_leader().replica.address)
    cluster.scheduler.run_for(30)
    assert cluster.get_record().draining_ids == ["node-1"]
