"""A read-only client during failures of nodes, of coordinators and of its own links."""

import os
import shutil
import signal
import subprocess
import sys
import threading

import numpy as np
import pytest

import reorder as ro
from reorder.bulk.client import BulkClient
from reorder.protocol.coordination import Pong
from reorder.read_only import downloads
from tests.integration.test_backups import invoke_restore
from tests.integration.test_restarts import start_cluster
from tests.support import wait_until

VALUES = np.random.default_rng(0).random((12, 1 << 17))


@pytest.fixture
def cluster(tmp_path):
    with ro.LocalCluster(nodes=3, executors_per_node=1, data_directory=tmp_path / "cluster") as cluster:
        yield cluster


def run_before_first_read(monkeypatch, function):
    """Call function on the reader's I/O thread, once it has a lease and before it has read a byte of it."""
    start_read, calls = BulkClient.start_read, []

    def start_delayed_read(self, read):
        if not calls:
            calls.append(read)
            function(self, read)
        start_read(self, read)

    monkeypatch.setattr(BulkClient, "start_read", start_delayed_read)
    return calls


def publish_values(cluster, durable=False):
    with ro.connect(cluster) as writer:
        writer.publish("x", ro.asarray(VALUES, chunks=(1, -1)))
        writer.sync(durable=durable)
    return ro.connect(cluster, read_only=True).get_published("x")


@pytest.mark.parametrize("failure", ["kill_node", pytest.param("pause_node", marks=pytest.mark.long)])
def test_download_survives_the_loss_of_a_node_and_of_the_leader(cluster, monkeypatch, failure):
    x = publish_values(cluster)
    leader_index = cluster.get_leader_index()

    def inject_failures(bulk, read):
        getattr(cluster, failure)(0)
        cluster.kill_coordinator(leader_index)

    calls = run_before_first_read(monkeypatch, inject_failures)
    np.testing.assert_array_equal(x, VALUES)
    assert calls
    cluster.restart_coordinator(leader_index)
    cluster.restart_node(0)


def test_array_on_disk_is_read_after_a_restart_without_a_writer(cluster):
    x = publish_values(cluster, durable=True)
    cluster.restart()
    np.testing.assert_array_equal(x[::5, 7], VALUES[::5, 7])
    np.testing.assert_array_equal(x, VALUES)
    cluster.close()
    with pytest.raises(ro.ClusterError):
        ro.connect(cluster, read_only=True, recovery_timeout=0.5)


def test_lost_blocks_raise(cluster):
    publish_values(cluster)
    cluster.restart()
    x = ro.connect(cluster, read_only=True, data_loss_timeout=0.5).get_published("x")
    with pytest.raises(ro.DataLostError, match="no member holds block"):
        x.compute()


def test_earlier_failures_do_not_count_against_data_loss_timeout(cluster, monkeypatch):
    """The holders were unreachable for longer than that timeout, and are then missing for one attempt."""
    x = publish_values(cluster)
    failures = [ro.DataLostError("no member holds block 0"), ro.ClusterError("the node is unreachable")]
    wait_for_attempt = downloads.Downloader._wait_for_attempt

    async def fail_attempt(self, attempt, *args):
        if not failures:
            return await wait_for_attempt(self, attempt, *args)
        attempt.progress_time -= self.settings.data_loss_timeout + 1
        return failures.pop()

    monkeypatch.setattr(downloads.Downloader, "_wait_for_attempt", fail_attempt)
    np.testing.assert_array_equal(x, VALUES)
    assert not failures


def test_bytes_are_discarded_unless_the_node_confirms_the_lease(cluster, monkeypatch):
    """The first attempt reads reused memory, and learns of its link's end only in place of the Pong."""
    x = publish_values(cluster)
    handle_message, attempts = downloads._Attempt._handle_message, []

    def fail_first_attempt(self, peer, message):
        attempts.append(self)
        if self is attempts[0] and isinstance(message, Pong):
            self._handle_failure(peer)
        else:
            handle_message(self, peer, message)

    def overwrite_target(bulk, read):
        def finish_read(error, on_end=read.on_end):
            read.target[:8] = bytes(8)
            on_end(error)

        read.on_end = finish_read

    monkeypatch.setattr(downloads._Attempt, "_handle_message", fail_first_attempt)
    run_before_first_read(monkeypatch, overwrite_target)
    np.testing.assert_array_equal(x, VALUES)


def test_interrupt_ends_a_download(cluster, monkeypatch):
    x = publish_values(cluster)
    thread_names = {thread.name for thread in threading.enumerate()}

    def interrupt_program(bulk, read):
        read.on_end = lambda error: None  # The download never finishes.
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    run_before_first_read(monkeypatch, interrupt_program)
    with pytest.raises(KeyboardInterrupt):
        x.compute()
    wait_until(lambda: {thread.name for thread in threading.enumerate()} <= thread_names, timeout=10)
    np.testing.assert_array_equal(x, VALUES)


@pytest.mark.long
def test_version_id_of_an_abandoned_history_is_refused(tmp_path):
    def publish_step(cluster, step):
        with ro.connect(cluster) as writer:
            writer.publish("x", ro.arange(100) + step)
            writer.sync(durable=True)
        return ro.connect(cluster, read_only=True, recovery_timeout=2).get_published("x")

    with start_cluster(directory := tmp_path / "data") as cluster:
        publish_step(cluster, 0)
    shutil.copytree(directory, tmp_path / "backup")
    with start_cluster(directory) as cluster:
        abandoned = publish_step(cluster, 1)
    shutil.rmtree(directory)
    assert invoke_restore(tmp_path / "backup", directory).exit_code == 0
    with start_cluster(directory) as cluster:
        np.testing.assert_array_equal(publish_step(cluster, 2), np.arange(100) + 2)
        with pytest.raises(ro.ClusterError, match="restored to an earlier state"):
            abandoned.compute()


def get_used_bytes(cluster):
    return sum(entry.metrics["memory_used_bytes"] for entry in cluster.get_status().members)


READER_SOURCE = """
import os, signal, sys, reorder as ro
from reorder.bulk.client import BulkClient

start_read = BulkClient.start_read

def stop_before_read(self, read):
    BulkClient.start_read = start_read
    os.kill(os.getpid(), signal.SIGSTOP)
    start_read(self, read)

BulkClient.start_read = stop_before_read
try:
    print(set(ro.connect(sys.argv[1], read_only=True).get_published("x").compute().ravel()))
except ro.DiscardedArrayError:
    print("discarded")
"""


@pytest.mark.parametrize("is_killed", [True, pytest.param(False, marks=pytest.mark.long)])
def test_leases_of_a_killed_or_suspended_reader_end(cluster, is_killed):
    with ro.connect(cluster) as writer:
        writer.publish("x", ro.full(VALUES.shape, 1.0, chunks=(1, -1)) + ro.arange(12)[:, None] * 0)
        epoch = cluster.get_status().epoch
        wait_until(lambda: get_used_bytes(cluster) >= 2 * VALUES.nbytes)
        command = [sys.executable, "-c", READER_SOURCE, cluster.address]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as reader:
            try:
                assert os.WIFSTOPPED(os.waitpid(reader.pid, os.WUNTRACED)[1])
                writer.unpublish("x")
                wait_until(lambda: get_used_bytes(cluster) < 1.5 * VALUES.nbytes)
                assert get_used_bytes(cluster) >= VALUES[0].nbytes
                if is_killed:
                    reader.kill()
                wait_until(lambda: get_used_bytes(cluster) < VALUES[0].nbytes)
                writer.publish("other", ro.asarray(VALUES, chunks=(1, -1)))  # It reuses the memory.
                if not is_killed:
                    reader.send_signal(signal.SIGCONT)
                    assert reader.communicate(timeout=60)[0] == "discarded\n"
            finally:
                reader.kill()
        assert cluster.get_status().epoch == epoch
