"""Several hosts fail or get notice at once, on real processes and while launches run."""

import os
import re
import signal
import sys
from pathlib import Path

import numpy as np
import pytest

import reorder as ro
from reorder.cli.report import format_status
from tests.support import wait_until

pytestmark = pytest.mark.long

DOMAINS = {f"host-{index}": f"rack-{index // 2}" for index in range(6)}
VALUES = np.arange(96 << 10)


@pytest.fixture
def racks():
    with (
        ro.LocalCluster(6, "256MiB", executors_per_node=1, hosts=6, failure_domains=DOMAINS) as cluster,
        ro.connect(cluster, mode="deferred", min_block_elements=1, max_block_elements=1 << 10) as client,
    ):
        yield cluster, client


def run_launches_during_fault(cluster, client, inject_fault):
    committed = ro.asarray(VALUES, chunks=1 << 10).persist()
    client.sync()
    result = committed
    for step in range(10):
        result = ro.map_blocks(lambda tile: tile + 1, result, dtype=result.dtype)
        if step == 5:
            inject_fault()
    np.testing.assert_array_equal(result.compute(), VALUES + 10)
    wait_until(
        lambda: len((status := cluster.get_status()).members) == 4 and not status.repairing_shard_count
    )
    return committed


def test_committed_data_survives_the_loss_of_a_rack_and_its_coordinator(racks):
    cluster, client = racks
    assert "3 whose loss the copies survive" in format_status(cluster.get_status(), 0)
    committed = run_launches_during_fault(cluster, client, lambda: cluster.kill_host("host-0", "host-1"))
    assert sum(replica.is_reachable for replica in cluster.get_status().replicas) == 2
    cluster.launcher.kill_servers(["node-4", "node-5"])  # The repair has spanned the remaining racks.
    np.testing.assert_array_equal(committed.compute(), VALUES)


def test_hosts_that_have_both_copies_hand_them_over(racks):
    cluster, client = racks

    def send_notices():
        for index in (0, 2):
            os.kill(cluster.node_pids[index], signal.SIGTERM)

    np.testing.assert_array_equal(run_launches_during_fault(cluster, client, send_notices).compute(), VALUES)


@pytest.mark.parametrize("domains", [["rack-0"], {"alpha": "rack-0"}, {"host-0": 0}])
def test_invalid_failure_domains_are_refused(domains):
    with pytest.raises(ValueError, match=r"failure_domains=.* must map host labels"):
        ro.LocalCluster(2, hosts=2, failure_domains=domains)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_data_lost_error_names_the_line_the_slices_and_the_hosts(is_restarted):
    with (
        ro.LocalCluster(4, "256MiB", executors_per_node=1, hosts=4) as cluster,
        ro.connect(cluster, min_block_elements=1, max_block_elements=1, data_loss_timeout=0.5) as client,
    ):
        array, lineno = ro.asarray(np.arange(32), chunks=1).persist(), sys._getframe().f_lineno
        client.sync()
        view, version = array.session.channel.view, array.get_expression().version
        lost_blocks = [
            block for block in range(32) if {*view.get_block_shard(version, block).holders} == {0, 1}
        ]
        # The leader then sees both deaths together, and starts no repair between them.
        for index in range(3):
            cluster.pause_coordinator(index)
        cluster.launcher.kill_servers(["node-0", "node-1"])
        for index in range(3):
            cluster.resume_coordinator(index)
        for index in (0, 1) if is_restarted else ():
            cluster.restart_node(index, wipe=True)
        for use_array in (array.compute, lambda: array.sum().item()):
            with pytest.raises(
                ro.DataLostError, match=rf"array from \S*{Path(__file__).name}:{lineno} has lost"
            ) as info:
                use_array()
            slices = re.findall(r"\[(\d+):(\d+)\]", message := str(info.value))
            blocks = sorted(block for start, stop in slices for block in range(int(start), int(stop)))
            assert (blocks and set(blocks) <= set(lost_blocks)) if is_restarted else blocks == lost_blocks
            assert ("holders on host-0, host-1" if is_restarted else "nodes of host-0, host-1, or") in message
