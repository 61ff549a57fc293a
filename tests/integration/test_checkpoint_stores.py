"""Automatic checkpoints with unequal clocks, and with stores that differ between hosts or fail in part."""

import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from types import SimpleNamespace

import psutil
import pytest
from click.testing import CliRunner

import reorder as ro
from reorder.cli.admin import stop_cluster
from reorder.files.checkpoints.threads import StoreProbe
from reorder.primitives.block_store import BlockStore, DirectoryBlockStore
from reorder.xarray import automatic_checkpoints
from tests.checkpoint_support import read_saved_arrays
from tests.faults.checkpoint_histories import runner
from tests.integration.test_automatic_checkpoints import (
    connect_to_new_cluster,
    list_latest_names,
    start_cluster,
)
from tests.integration.test_final_checkpoints import CLIENT_PROGRAM, PUBLICATIONS, suspend_standby
from tests.support import wait_until

pytestmark = pytest.mark.long


def test_cluster_whose_clock_is_ahead_does_not_supersede_its_successor(tmp_path, monkeypatch):
    clock = SimpleNamespace(time=lambda: time.time() + 3600, monotonic=time.monotonic, sleep=time.sleep)
    with suppress(ro.ClusterError), connect_to_new_cluster(tmp_path, nodes=1) as client:
        with monkeypatch.context() as patch:
            patch.setattr(automatic_checkpoints, "time", clock)
            client.publish("x", ro.full(3, 1))
            client.publish("x", ro.full(3, 2))
        with connect_to_new_cluster(tmp_path, nodes=1) as successor:
            successor.publish("x", ro.full(3, 3))
    assert read_saved_arrays(tmp_path)["x"][0] == 3


def test_down_fails_if_its_host_reaches_another_object_store(tmp_path, monkeypatch):
    url, local_url = tmp_path / "store", tmp_path / "local"
    with start_cluster(url, nodes=1) as cluster, suspend_standby(cluster):
        subprocess.run([sys.executable, "-c", CLIENT_PROGRAM + "os._exit(0)", cluster.address], check=True)
        with monkeypatch.context() as patch:
            patch.setattr(DirectoryBlockStore, "is_remote", True)
            patch.setattr(BlockStore, "get_url", lambda store, key: f"{local_url}/{key}")
            result = CliRunner().invoke(stop_cluster, ["-c", cluster.address])
        assert "the cluster was not stopped" in str(result.exception)
    assert list_latest_names(url) == ["first", "second"]


def test_failed_final_checkpoint_of_a_killed_owner_is_reported(tmp_path, caplog):
    program = f"""
import os, sys, reorder as ro
cluster = ro.LocalCluster(1, "256MiB", executors_per_node=1, checkpoint=sys.argv[1])
client = ro.connect(cluster){PUBLICATIONS}
with open(sys.argv[1] + ".fault", "w") as file:
    file.write("failing")
print(cluster.launcher.pid, flush=True)
os._exit(0)
"""
    command, environment = (
        [sys.executable, "-c", program, tmp_path / "store"],
        runner.make_faulty_environment(),
    )
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=True)
    with suppress(psutil.NoSuchProcess):
        launcher = psutil.Process(int(result.stdout))
        wait_until(lambda: runner.has_exited(launcher), 180)
    (tmp_path / "store.fault").unlink()
    with connect_to_new_cluster(tmp_path / "store", nodes=1) as client:
        assert client.get_published_names() == ["first"]
        assert "has not written its final checkpoint" in caplog.text


@pytest.mark.parametrize("last_step", ["client.close()", "os._exit(0)", ""])
def test_successful_final_checkpoint_is_not_reported(tmp_path, caplog, last_step):
    with start_cluster(tmp_path, nodes=1) as cluster:
        subprocess.run([sys.executable, "-c", CLIENT_PROGRAM + last_step, cluster.address], check=True)
    with connect_to_new_cluster(tmp_path, nodes=1) as client:
        assert client.get_published_names() == ["first", "second"]
    assert "final checkpoint" not in caplog.text


@contextmanager
def block_node_writes(url, monkeypatch):
    """Yield a client with an unsaved name, whose nodes wait in each write of an object."""
    monkeypatch.syspath_prepend(runner.DIRECTORY / "site")
    with connect_to_new_cluster(url, nodes=1) as client:
        client.publish("first", x := ro.arange(4).persist())
        client.publish("second", x + 1)
        (fault_path := url.with_suffix(".fault")).write_text("blocked")
        try:
            with monkeypatch.context() as patch:
                patch.setattr(automatic_checkpoints, "FINAL_STORE_TIMEOUT", 0.5)
                yield client
        finally:
            fault_path.unlink()


def test_close_gives_up_on_a_store_that_answers_only_reads(tmp_path, monkeypatch):
    def write_late(*arguments):
        assert is_answering.wait(180)
        return write_file(*arguments)

    is_answering, write_file = threading.Event(), DirectoryBlockStore._write_temporary_file
    with ThreadPoolExecutor() as pool, block_node_writes(tmp_path / "store", monkeypatch) as client:
        monkeypatch.setattr(DirectoryBlockStore, "_write_temporary_file", write_late)
        try:
            with pytest.raises(ro.ClusterError, match="has not answered"):
                pool.submit(client._checkpointer.close).result(120)
        finally:
            is_answering.set()
    assert list_latest_names(tmp_path / "store") == ["first", "second"]


def test_client_writes_the_last_checkpoint_if_the_store_blocks_the_nodes(tmp_path, monkeypatch):
    monkeypatch.setattr(StoreProbe, "check_store", lambda probe: None)  # Load could delay a probe by 0.5 s.
    with ThreadPoolExecutor() as pool, block_node_writes(tmp_path / "store", monkeypatch) as client:
        pool.submit(client._checkpointer.close).result(120)
        assert list_latest_names(tmp_path / "store") == ["first", "second"]
