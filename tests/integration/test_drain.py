"""Nodes that join or leave in an orderly way, and the commands that show it."""

import os
import signal
import subprocess
import sys
from datetime import UTC, datetime, timedelta
from unittest.mock import Mock

import numpy as np
import pytest
from click.testing import CliRunner

import reorder as ro
from reorder.cli import main
from reorder.cli.logs import merge_logs
from reorder.coordinator.admin import wait_for_members
from reorder.transport.process_log import MAX_LOG_BYTES, MAX_TAIL_BYTES
from tests.support import wait_until

SMALL = {"executors_per_node": 1, "memory_limit": "128MiB"}
VALUES = np.arange(4096.0).reshape(64, 64)


def invoke_command(cluster, *arguments, exit_code=0):
    result = CliRunner().invoke(main, [*arguments, "-c", cluster.address], catch_exceptions=False)
    assert result.exit_code == exit_code, result.output
    return result.output


def test_drained_nodes_take_no_data_with_them():
    # With one copy, any block that was not handed over is lost.
    with (
        ro.LocalCluster(6, replicas=1, hosts=6, **SMALL) as cluster,
        ro.connect(cluster, min_block_elements=1) as client,
    ):
        array = ro.map_blocks(np.negative, ro.asarray(VALUES, chunks=4), dtype=float)
        cluster.drain_node(0, 1, 2)
        for index in range(3):
            cluster.kill_node(index)
        np.testing.assert_array_equal(array.compute(), -VALUES)

        os.kill(cluster.node_pids[3], signal.SIGTERM)
        assert "Drained node-4" in invoke_command(cluster, "drain", "host-4")
        wait_until(lambda: [cluster.launcher.get_exit_codes().get(f"node-{i}") for i in (3, 4)] == [0, 0])
        np.testing.assert_array_equal(array.compute(), -VALUES)
        assert client.get_stats().get("tasks_recomputed", 0) == cluster.get_status().eviction_count == 0

        assert "would leave 0 node(s)" in invoke_command(cluster, "drain", "node-5", exit_code=1)
        with pytest.raises(ro.ClusterError, match="not members"):
            cluster.drain_node(0)
        status = invoke_command(cluster, "status")
        assert f"process {os.getpid()} on" in status
        assert "0 of 1 busy" in status
        logs = invoke_command(cluster, "logs")
        assert "drained node-" in logs
        assert logs.count("Starting node-0") == logs.count("Starting node-5") == 1


@pytest.mark.long
def test_node_command_drains_on_sigterm_and_serves_its_log():
    with ro.LocalCluster(1, **SMALL) as cluster:
        command = ["node", "-c", cluster.address, "--executors-per-node", "1", "--memory-limit", "128MiB"]
        with subprocess.Popen([sys.executable, "-m", "reorder", *command]) as process:
            try:
                node_id = wait_for_members(cluster.connection, 2).members[1].member.node_id
                assert "Starting node-0" in invoke_command(cluster, "logs", node_id)
                assert "neither members" in invoke_command(cluster, "logs", "absent", exit_code=2)
                with ro.connect(cluster, min_block_elements=1):
                    array = ro.asarray(VALUES, chunks=4) + 1
                    assert array.sum().item() == (VALUES + 1).sum()
                    process.terminate()
                    assert process.wait() == 0
                    assert cluster.get_status().epoch_reason == f"drained {node_id}"
                    np.testing.assert_array_equal(array.compute(), VALUES + 1)
            finally:
                process.kill()


def test_long_log_keeps_its_last_lines_and_its_writer(shared_cluster):
    path = shared_cluster.coordinator_directories[0] / "process.log"
    with path.open("ab", buffering=0) as writer:
        writer.write(b"".join(b"%099d\n" % number for number in range(MAX_LOG_BYTES // 99)))
        wait_until(lambda: MAX_TAIL_BYTES // 2 < path.stat().st_size < MAX_LOG_BYTES)
        writer.write(b"after the trim\n")
    first, second, *lines = path.read_text().splitlines()
    assert (first, len(second)) == ("[older lines were removed]", 99)
    assert {f"{MAX_LOG_BYTES // 99 - 1:099}", "after the trim"} <= set(lines)


def test_logs_are_merged_by_time_with_tracebacks_intact():
    early, middle, late = (f"2026-01-01 00:00:0{second},000" for second in range(3))
    lines = merge_logs({"a": [early, "Traceback", "  File", late], "bb": [middle]})
    assert lines == [f"a  | {early}", "a  | Traceback", "a  |   File", f"bb | {middle}", f"a  | {late}"]


def test_joined_nodes_take_a_share_of_an_existing_array():
    values = np.arange(2.0**21).reshape(256, -1)
    with (
        ro.LocalCluster(2, hosts=2, **SMALL) as cluster,
        ro.connect(cluster, max_block_elements=2**15) as client,
    ):
        array = ro.asarray(values, chunks=(4, -1)) + 1
        client.sync()
        for index in (2, 3):
            cluster.add_node(f"host-{index}")

        def is_spread():
            status = cluster.get_status()
            shares = [entry.metrics.get("memory_used_bytes", 0) / values.nbytes for entry in status.members]
            return status.epoch_reason.startswith("moved") and all(0.25 < share < 0.75 for share in shares)

        wait_until(is_spread)
        cluster.kill_node(0)
        np.testing.assert_array_equal(array.compute(), values + 1)


@pytest.mark.long
def test_interrupt_cancels_a_drain(monkeypatch):
    def interrupt_wait(*arguments):
        wait_until(lambda: cluster.get_status().epoch_reason == "draining node-0")
        raise KeyboardInterrupt

    monkeypatch.setattr("reorder.coordinator.admin._wait_for_drain", interrupt_wait)
    with ro.LocalCluster(3, failure_timeout=120, **SMALL) as cluster:
        cluster.pause_node(1)
        invoke_command(cluster, "drain", "node-0", exit_code=1)
        wait_until(lambda: not any(entry.is_draining for entry in cluster.get_status().members))


@pytest.mark.long
def test_log_times_do_not_depend_on_the_time_zone(monkeypatch):
    monkeypatch.setenv("TZ", "TEST-9")
    with ro.LocalCluster(1, **SMALL) as cluster:
        text = (cluster.node_directories[0] / "process.log").read_text()
    line = next(line for line in text.splitlines() if "Starting node-0" in line)
    assert abs(datetime.now(UTC) - datetime.fromisoformat(line[:23] + "Z")) < timedelta(hours=1)


def test_watch_follows_replaced_coordinators(shared_cluster, monkeypatch):
    def get_status(connection, timeout):
        if connection.coordinators == ["127.0.0.1:1"]:
            raise KeyboardInterrupt
        return statuses.pop()

    statuses = [shared_cluster.get_status()]
    statuses[0].replicas = [Mock(address="127.0.0.1:1")]
    monkeypatch.setattr("reorder.cli.admin.get_status", get_status)
    monkeypatch.setattr("reorder.cli.admin.WATCH_INTERVAL_SECONDS", 0)
    monkeypatch.setattr("reorder.cli.foreground.signal", Mock())
    invoke_command(shared_cluster, "status", "--watch")


@pytest.mark.long
@pytest.mark.parametrize("host_count", [1, 2])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_commits_and_repairs_store_the_shared_blocks_of_snapshots_once(host_count, is_wiped):
    """A node that restarts with its disk has the blocks of the first snapshot, and lacks the other names."""

    def get_block_bytes():
        """For a moment after the last copy, this includes the buffers of cancelled transfers."""
        metrics = [entry.metrics for entry in cluster.get_status().members]
        counts = {item.get("block_count") for item in metrics}
        return counts == {16 * 9} and [item["memory_used_bytes"] + item["spilled_bytes"] for item in metrics]

    values, snapshots = np.arange(2.0**20).reshape(16, -1), []
    expected_bytes = (16 + 8) * values[0].nbytes
    with (
        ro.LocalCluster(2, hosts=host_count, **SMALL) as cluster,
        ro.connect(
            cluster, commit_interval=3600, min_block_elements=1, max_block_elements=values[0].size
        ) as client,
    ):
        array = ro.asarray(values, chunks=(1, -1))
        client.sync(durable=True)
        for index in range(8):
            snapshots.append((array.copy(), values.copy()))
            array[index] = values[index] = -index
        client.sync()
        wait_until(lambda: max(get_block_bytes() or [0]) == expected_bytes)
        cluster.restart_node(0, wipe=is_wiped)
        wait_until(lambda: not cluster.get_status().repairing_shard_count)
        wait_until(lambda: max(get_block_bytes() or [0]) == expected_bytes)
        cluster.kill_node(1)
        for snapshot, expected in [*snapshots, (array, values)]:
            assert np.array_equal(snapshot.compute(), expected)
