"""Automatic checkpoints with unequal clocks, and with stores that differ between hosts or fail in part."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from types import SimpleNamespace

import psutil
import pytest
from click.testing import CliRunner

import reorder as ro
from reorder.cli.admin import stop_cluster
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


def expect_failure(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


@expect_failure("the time of a publish is compared with that of another host's manifest")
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


@expect_failure("only a directory is compared with that of the nodes")
def test_down_fails_if_its_host_reaches_another_object_store(tmp_path, monkeypatch):
    url, local_url = tmp_path / "store", tmp_path / "local"
    with start_cluster(url, nodes=1) as cluster, suspend_standby(cluster):
        subprocess.run([sys.executable, "-c", CLIENT_PROGRAM + "os._exit(0)", cluster.address], check=True)
        with monkeypatch.context() as patch:
            patch.setattr(DirectoryBlockStore, "is_remote", True)
            patch.setattr(BlockStore, "get_url", lambda store, key: f"{local_url}/{key}")
            result = CliRunner().invoke(stop_cluster, ["-c", cluster.address])
    assert result.exit_code != 0 or list_latest_names(url) == ["first", "second"]


@expect_failure("the message can only be left in the store")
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
    with connect_to_new_cluster(tmp_path / "store", nodes=1) as client:
        assert "second" in client.get_published_names() or "final checkpoint" in caplog.text + result.stderr


@expect_failure("the probe of the store is a read")
def test_close_gives_up_on_a_store_that_answers_only_reads(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(runner.DIRECTORY / "site")
    monkeypatch.setattr(automatic_checkpoints, "FINAL_STORE_TIMEOUT", 0.5)
    with connect_to_new_cluster(tmp_path / "store", nodes=1) as client, ThreadPoolExecutor() as pool:
        client.publish("first", x := ro.arange(4).persist())
        client.publish("second", x + 1)
        (fault_path := tmp_path / "store.fault").write_text("blocked")
        try:
            result = pool.submit(client._checkpointer.close)
            wait_until((tmp_path / "store.blocked").exists)
            wait([result], 3)
            # A loaded machine can delay the probe itself, which is no timeout of the write.
            has_timed_out = result.done() and "has not answered" not in str(result.exception())
        finally:
            os.unlink(fault_path)
        result.exception()
    assert has_timed_out
