"""A stop reports every failed save, and a failed report stops nothing."""

import dataclasses
import signal
import subprocess
import sys
from unittest.mock import Mock

import psutil
import pytest

import reorder as ro
from reorder.cli.foreground import stop_on_signal, wait_for_servers
from reorder.coordinator.admin import request_shutdown
from tests.integration.test_restarts import publish_range, start_cluster
from tests.support import wait_until


@pytest.mark.long
@pytest.mark.parametrize("is_shutdown_requested", [False, True])
def test_close_reports_a_node_that_is_killed_during_its_save(tmp_path, monkeypatch, is_shutdown_requested):
    monkeypatch.setenv("KILL_POINT", "node-0:_sync_path:1")
    with start_cluster(tmp_path, 1, preload=["tests.integration.kill_points"]) as cluster:
        publish_range(cluster, 0)
        if is_shutdown_requested:
            request_shutdown(cluster.connection)
            wait_until(lambda: "node-0" in cluster.launcher.get_exit_codes())
        with pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()


@pytest.mark.long
def test_close_does_not_report_an_earlier_kill(tmp_path):
    with start_cluster(tmp_path, 1) as cluster:
        publish_range(cluster, 0)
        cluster.kill_node(0)


@pytest.mark.long
def test_close_reports_a_launcher_that_is_killed_during_the_stop(tmp_path):
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0)
        launcher = cluster.launcher
        launcher._control = Mock(
            wraps=launcher._control, shutdown=lambda _: psutil.Process(launcher.pid).kill()
        )
        with pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()


@pytest.mark.long
@pytest.mark.parametrize(("node_count", "exit_status"), [(1, 1), (2, 0)])
@pytest.mark.parametrize("options", [{}, {"advertised_host": "localhost"}])
def test_exit_without_close_reports_a_failed_save(tmp_path, node_count, exit_status, options):
    script = f"""if True:
        import os, reorder as ro
        cluster = ro.LocalCluster({node_count}, "128MiB", executors_per_node=1, data_directory=".",
                                  **{options})
        with ro.connect(cluster) as client:
            client.publish("result", ro.arange(1000).persist())
        os.rename("node-0/blocks", "unavailable")
    """
    result = subprocess.run([sys.executable, "-c", script], cwd=tmp_path, capture_output=True, text=True)
    assert (result.returncode, "did not save" in result.stderr) == (exit_status, True)


@pytest.mark.parametrize("is_shutdown_requested", [False, True])
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM])
def test_signal_does_not_interrupt_a_stop(signal_number, is_shutdown_requested):
    launcher = Mock(get_exit_codes=lambda: {"node-0": 0}, get_server_names=lambda: {"node-0"})
    with pytest.raises(ro.ClusterError), stop_on_signal():
        try:
            if is_shutdown_requested:
                wait_for_servers(launcher)
            else:
                signal.raise_signal(signal.SIGTERM)
        finally:
            signal.raise_signal(signal_number)
            raise ro.ClusterError("the save has failed")


def test_unwritable_stderr_does_not_end_the_wait_for_servers(monkeypatch):
    launcher = Mock(
        get_exit_codes=Mock(side_effect=[{"node-0": -9}, {"node-0": -9, "node-1": 0}]),
        get_server_names=lambda: {"node-0", "node-1"},
        describe_exit=lambda *_: "node-0 exited",
    )
    with open("/dev/full", "wb", buffering=0) as file, monkeypatch.context() as patch, stop_on_signal():
        for name in ("stderr", "__stderr__"):
            patch.setattr(sys, name, file)
        wait_for_servers(launcher)
    assert launcher.get_exit_codes.call_count == 2


@pytest.mark.long
def test_close_after_a_shutdown_request_raises_if_the_other_copy_is_incomplete(tmp_path):
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0, 1 << 23)
        cluster._servers._resources = dataclasses.replace(
            cluster.resources, memory_limit=32 << 20, disk_limit=0
        )
        cluster.restart_node(1, wipe=True)
        wait_until(lambda: any(item.metrics.get("blocks_to_repair") for item in cluster.get_status().members))
        cluster.pause_node(0)
        (tmp_path / "node-0/blocks").rename(tmp_path / "unavailable")
        request_shutdown(cluster.connection)
        cluster.resume_node(0)
        wait_until(lambda: len(cluster.launcher.get_exit_codes()) == 5)
        with pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()
