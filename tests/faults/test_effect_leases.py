"""What tasks with effects, and calls that time out, may still do after a node or the quorum is lost."""

import os
import signal
import subprocess
import time
from contextlib import contextmanager, suppress

import numpy as np
import psutil
import pytest

import reorder as ro
from reorder.user_code import deferral
from tests.support import wait_until


@pytest.fixture
def cluster():
    with ro.LocalCluster(nodes=3, hosts=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@contextmanager
def pause_coordinators(cluster):
    for index in range(3):
        cluster.pause_coordinator(index)
    try:
        yield
    finally:
        for index in range(3):
            cluster.resume_coordinator(index)


def wait_for_commit(client):
    for _ in range(10):
        try:
            return client.sync()
        except ro.ClusterError as error:
            if "no coordinator majority" not in str(error):
                raise
    raise TimeoutError("the coordinators did not regain their quorum")


def write_when_released(tile, directory):
    """The first attempt waits for the file 'release'."""
    is_first_attempt = False
    with suppress(FileExistsError), open(directory / "started", "x"):  # A read would make the launch wait.
        is_first_attempt = True
    (directory / "temporary").write_text(str(os.getppid()))
    (directory / "temporary").rename(directory / "node_pid")
    while is_first_attempt and not (directory / "release").exists():
        time.sleep(0.01)
    (directory / "result").write_text("first attempt" if is_first_attempt else "second attempt")
    return tile


def start_writer(directory):
    """Return the launch's array, and the process id of the node that runs its one task."""
    result = ro.map_blocks(write_when_released, ro.zeros(1), directory, dtype=float, side_effects=True)
    wait_until((directory / "node_pid").exists)
    return result, int((directory / "node_pid").read_text())


@pytest.mark.long
@pytest.mark.parametrize("pauses_executors", [True, False])
def test_task_of_an_evicted_node_has_no_further_effect(cluster, tmp_path, pauses_executors):
    with ro.connect(cluster.address, mode="deferred") as client:
        _result, node_pid = start_writer(tmp_path)
        index = cluster.node_pids.index(node_pid)
        if pauses_executors:
            cluster.pause_node(index)
        else:
            os.kill(node_pid, signal.SIGSTOP)
        client.sync()
        (tmp_path / "release").touch()
        time.sleep(0.2)
        cluster.resume_node(index)
        wait_until(lambda: len(cluster.get_status().members) == 3)
        assert (tmp_path / "result").read_text() == "second attempt"


def start_child_process(tile, directory, command):
    """The first attempt waits for a shell that has started a further process."""
    with suppress(FileExistsError), open(directory / "started", "x"):
        subprocess.run(
            f"{command} & echo {os.getppid()} $PPID $! >new; mv new pids; wait", shell=True, cwd=directory
        )
    return tile


def has_exited(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE
    except psutil.NoSuchProcess:
        return True


FAULTS = {
    "paused node": lambda client, node_pid, executor_pid: os.kill(node_pid, signal.SIGSTOP),
    "killed node": lambda client, node_pid, executor_pid: os.kill(node_pid, signal.SIGKILL),
    "killed executor": lambda client, node_pid, executor_pid: os.kill(executor_pid, signal.SIGKILL),
    "cancelled launch": lambda client, node_pid, executor_pid: client.cancel(),
}


@pytest.mark.long
@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("command", ["sleep 60", "setsid env -i sleep 60"])
def test_processes_that_a_task_has_started_end_with_it(cluster, tmp_path, monkeypatch, fault, command):
    monkeypatch.setattr(deferral, "DEFERRED_PACKAGES", deferral.DEFERRED_PACKAGES | {"subprocess"})
    with ro.connect(cluster.address, mode="deferred") as client:
        _result = ro.map_blocks(
            start_child_process, ro.zeros(1), tmp_path, command, dtype=float, side_effects=True
        )
        wait_until((tmp_path / "pids").exists)
        node_pid, executor_pid, descendant_pid = map(int, (tmp_path / "pids").read_text().split())
        descendant = psutil.Process(descendant_pid)
        FAULTS[fault](client, node_pid, executor_pid)
        client.sync()
        wait_until(lambda: has_exited(descendant), timeout=2)


@pytest.mark.long
def test_task_with_effects_runs_again_once_the_quorum_is_back(cluster, tmp_path):
    with ro.connect(cluster.address, mode="deferred") as client:
        _result, _ = start_writer(tmp_path)
        with pause_coordinators(cluster):
            time.sleep(5)
            assert not (tmp_path / "result").exists()
        client.sync()
        assert (tmp_path / "result").read_text() == "second attempt"


def test_calls_without_a_quorum_report_their_true_outcome(cluster):
    with ro.connect(cluster.address, recovery_timeout=2, mode="deferred") as client:
        values = ro.ones(4)
        client.sync()
        with pause_coordinators(cluster):
            with pytest.raises(ro.ClusterError, match="can still commit"):
                client.publish("total", values + 10)
            noise = ro.map_blocks(lambda tile: np.random.default_rng().random(4), values, dtype=float)
            wait_until(lambda: client.get_stats()["launches_retired"] == client.session.launch_count)
            # An error cannot be reported before the irreproducible launch has committed.
            doubled = ro.map_blocks(lambda tile: tile * 2, values, dtype=float, side_effects=True)
            with pytest.raises(ro.ClusterError, match="has cancelled no launch"):
                client.cancel()
        wait_for_commit(client)
        assert client.get_published("total").max().item() == 11
        assert (noise.max().item() < 1, doubled.sum().item()) == (True, 8)
