"""Life cycle of LocalCluster: nothing outlives it, and nothing else ends it."""

import json
import os
import resource
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
from pathlib import Path

import numpy as np
import psutil
import pytest

import reorder as ro
from reorder.deploy.launcher import Launcher
from reorder.deploy.temporary import create_temporary_directory
from tests.integration.processes import get_live_processes, get_process_tree
from tests.support import wait_until

SMALL = {"executors_per_node": 1, "memory_limit": "128MiB"}
VALUES = np.arange(4096.0).reshape(64, 64)

OWNER_SCRIPT = """
import json, os, signal, sys, time
import reorder as ro

cluster = ro.LocalCluster(2, executors_per_node=1, memory_limit="128MiB")
if os.fork() == 0:  # Holds every descriptor of the owner, and outlives it.
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    cluster.close()
    os.read(int(sys.argv[1]), 1)
    os._exit(0)
try:
    print(json.dumps([cluster.launcher.pid, str(cluster.data_directory)]), flush=True)
    time.sleep(60)
except KeyboardInterrupt:
    time.sleep(0.5)
    cluster.pause_node(0)
    print(json.dumps(cluster.launcher.get_exit_codes()), flush=True)
    time.sleep(60)
"""


def get_member_ids(cluster):
    return {entry.member.node_id for entry in cluster.get_status().members}


def publish_values(cluster):
    with ro.connect(cluster.address, min_block_elements=1) as client:
        client.publish("values", ro.asarray(VALUES, chunks=16))
        client.sync(durable=True)


def check_published_values(cluster):
    with ro.connect(cluster.address) as client:
        np.testing.assert_array_equal(np.asarray(client.get_published("values")), VALUES)


def test_interrupt_spares_the_cluster_and_sigkill_of_its_owner_removes_it():
    read_descriptor, write_descriptor = os.pipe()
    with subprocess.Popen(
        [sys.executable, "-", str(read_descriptor)],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        pass_fds=[read_descriptor],
        start_new_session=True,
    ) as owner:
        try:
            owner.stdin.write(OWNER_SCRIPT.encode())
            owner.stdin.close()
            launcher_pid, data_directory = json.loads(owner.stdout.readline())
            processes = get_process_tree(launcher_pid)
            assert len(processes) == 1 + 3 + 2 * 2
            os.killpg(owner.pid, signal.SIGINT)
            assert json.loads(owner.stdout.readline()) == {}
            assert get_live_processes(processes) == processes
            owner.kill()
            wait_until(lambda: not get_live_processes(processes))
            assert not Path(data_directory).exists()
        finally:
            owner.kill()
            os.close(read_descriptor)
            os.close(write_descriptor)


def test_cluster_outlives_its_thread_and_close_removes_everything():
    clusters = []
    thread = threading.Thread(target=lambda: clusters.append(ro.LocalCluster(2, **SMALL)))
    thread.start()
    thread.join()
    with clusters[0] as cluster:
        publish_values(cluster)
        check_published_values(cluster)
        processes = get_process_tree(cluster.launcher.pid)
        assert processes[0].num_threads() == 1
        assert cluster.data_directory.stat().st_mode & 0o777 == 0o700
        cluster.pause_node(1)
        node_tree = get_process_tree(cluster.node_pids[1])
        wait_until(lambda: [process.status() for process in node_tree] == [psutil.STATUS_STOPPED] * 2)
    assert get_live_processes(processes) == []
    assert not cluster.data_directory.exists()
    cluster.close()
    with pytest.raises(ro.ClusterError, match="closed"):
        cluster.kill_node(0)


def test_servers_die_with_the_launcher():
    with ro.LocalCluster(1, **SMALL) as cluster:
        processes = get_process_tree(cluster.launcher.pid)
        cluster.pause_node(0)
        processes[0].kill()
        wait_until(lambda: not get_live_processes(processes))
        with pytest.raises(ro.ClusterError, match="launcher process exited with code -9"):
            cluster.kill_node(0)
    assert not cluster.data_directory.exists()


@pytest.mark.long
def test_fault_injection():
    with ro.LocalCluster(3, hosts=3, failure_timeout=2, **SMALL) as cluster:
        publish_values(cluster)
        with pytest.raises(IndexError, match="node index=3"):
            cluster.kill_node(3)

        host_processes = [
            *get_process_tree(cluster.node_pids[1]),
            psutil.Process(cluster.coordinator_pids[1]),
        ]
        cluster.kill_host("host-1")
        assert get_live_processes(host_processes) == []
        wait_until(lambda: get_member_ids(cluster) == {"node-0", "node-2"})
        cluster.restart_coordinator(1, wipe=True)
        cluster.restart_node(1, wipe=True)
        assert cluster.add_node() == 3
        assert len(get_member_ids(cluster)) == 4

        leader_index = cluster.get_leader_index()
        cluster.pause_coordinator(leader_index)
        assert cluster.get_leader_index() != leader_index
        cluster.resume_coordinator(leader_index)

        cluster.pause_node(0)
        wait_until(lambda: "node-0" not in get_member_ids(cluster))
        cluster.resume_node(0)
        wait_until(lambda: "node-0" in get_member_ids(cluster))
        check_published_values(cluster)

        old_pids = cluster.node_pids + cluster.coordinator_pids
        cluster.restart()
        assert set(old_pids).isdisjoint(cluster.node_pids + cluster.coordinator_pids)
        check_published_values(cluster)


@pytest.mark.long
def test_data_directory_is_exclusive_and_resumes_the_cluster(tmp_path):
    with ro.LocalCluster(2, data_directory=tmp_path, **SMALL) as cluster:
        publish_values(cluster)
        with pytest.raises(ro.ClusterError, match=f"in use by process {cluster.launcher.pid}"):
            ro.LocalCluster(2, data_directory=tmp_path, **SMALL)
    assert "Stopped node-0" in (tmp_path / "node-0" / "process.log").read_text()
    with pytest.raises(ValueError, match="has the data of 2 nodes"):
        ro.LocalCluster(1, data_directory=tmp_path, **SMALL)
    with ro.LocalCluster(2, data_directory=tmp_path, **SMALL) as cluster:
        check_published_values(cluster)

    shutil.copytree(tmp_path / "node-0", tmp_path / "other" / "node-0")
    with pytest.raises(ro.ClusterError, match="holds the data of a different cluster"):
        ro.LocalCluster(1, data_directory=tmp_path / "other", **SMALL)


@pytest.mark.long
def test_executors_have_the_callers_path_and_one_blas_thread(tmp_path, monkeypatch):
    (tmp_path / "site_module.py").write_text("VALUE = 7.0\n")
    monkeypatch.syspath_prepend(tmp_path)

    def describe_executor(tile):
        return np.array([sys.modules["site_module"].VALUE, float(os.environ["OPENBLAS_NUM_THREADS"])])

    with ro.LocalCluster(1, preload=["site_module"], **SMALL) as cluster, ro.connect(cluster.address):
        result = ro.map_blocks(describe_executor, ro.zeros(2, chunks=2), dtype=float)
        assert np.asarray(result).tolist() == [7.0, 1.0]


def test_abandoned_temporary_directory_is_removed_by_the_next_launcher(tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    with Launcher(None) as running, Launcher(None) as killed:
        resumed_directory = shutil.copytree(killed.data_directory, tmp_path / "reorder-resumed")
        Launcher(resumed_directory).close()
        process = psutil.Process(killed.pid)
        process.kill()
        wait_until(lambda: not get_live_processes([process]))
        new_directory = create_temporary_directory()
        assert set(tmp_path.iterdir()) == {running.data_directory, resumed_directory, new_directory}


def test_tasks_run_in_the_working_directory_of_their_launch(client, tmp_path, monkeypatch):
    def read_value(tile):
        value = float(Path("value.txt").read_text())
        os.chdir("/")
        return tile + value

    for value in range(2):
        directory = tmp_path / str(value)
        directory.mkdir()
        (directory / "value.txt").write_text(str(value))
        monkeypatch.chdir(directory)
        for _ in range(2):
            result = ro.map_blocks(read_value, ro.zeros(1, chunks=1), dtype=float)
            assert np.asarray(result).tolist() == [value]
    shutil.rmtree(directory)
    with pytest.raises(FileNotFoundError, match=r"value\.txt"):
        ro.map_blocks(read_value, ro.zeros(1, chunks=1), dtype=float)


def test_client_of_a_small_cluster_keeps_the_descriptor_limit(shared_cluster):
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, limits[1]))
    try:
        with ro.connect(shared_cluster.address):
            assert int(ro.arange(10).sum()) == 45
        assert resource.getrlimit(resource.RLIMIT_NOFILE) == (1024, limits[1])
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)
