"""P5 and P9 on real processes, while a function takes over the storage of a cached rechunk."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import reorder as ro
from tests.array_support import assert_same
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.support import wait_until

pytestmark = pytest.mark.long


@pytest.fixture(scope="module")
def cluster():
    with ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


def wait_for_gate(tile, block_id, gate):
    """Most tiles finish, and their inputs are freed, while the last one waits."""
    while block_id == (0, 4, 4) and not gate.exists():
        time.sleep(0.01)
    return tile + 1


def is_input_partly_freed(core):
    return any(
        entry.cache_plan and entry.cache_plan.consumed and entry.summary.call_count >= 12
        for entry in core.window.running
    )


@pytest.mark.parametrize("fault", ["node", "cancellation"])
def test_input_that_was_partly_freed_is_read_again(cluster, request, tmp_path, fault):
    def inject_fault():
        try:
            wait_until(lambda: client.session.inspect_core(is_input_partly_freed))
            client.cancel() if fault == "cancellation" else cluster.kill_node(0)
        finally:
            gate.touch()

    if fault == "node":
        request.addfinalizer(lambda: cluster.restart_node(0, wipe=True))
    with connect_with_capacity(cluster, 0.9, runahead=False) as client, ThreadPoolExecutor() as pool:
        series, gate = open_archive(tmp_path).rechunk(SERIES_CHUNKS), tmp_path / "gate"
        injection = pool.submit(inject_fault)
        if fault == "cancellation":
            with pytest.raises(ro.LaunchCancelledError):
                series.map_blocks(wait_for_gate, gate=gate, dtype=float)
        else:
            assert_same(series.map_blocks(wait_for_gate, gate=gate, dtype=float), VALUES + 1)
        injection.result()
        assert_same(series.max(axis=0), VALUES.max(axis=0))
        assert_same(series, VALUES)


CLIENT_PROGRAM = """
import os, signal, sys, threading, types
from pathlib import Path
from tests.capacity_support import SERIES_CHUNKS, connect_with_capacity, open_archive
from tests.faults.test_cached_rechunk_faults import is_input_partly_freed, wait_for_gate
from tests.support import wait_until

def kill_client():
    wait_until(lambda: client.session.inspect_core(is_input_partly_freed))
    os.kill(os.getpid(), signal.SIGKILL)

with connect_with_capacity(types.SimpleNamespace(address=sys.argv[1]), 0.9, runahead=False) as client:
    series = open_archive(directory := Path(sys.argv[2])).rechunk(SERIES_CHUNKS)
    client.sync()
    threading.Thread(target=kill_client, daemon=True).start()
    series.map_blocks(wait_for_gate, gate=directory / "gate", dtype=float)
"""


def test_next_client_recovers_a_rechunk_that_was_partly_freed(cluster, tmp_path):
    command = [sys.executable, "-c", CLIENT_PROGRAM, os.fspath(cluster.address), tmp_path]
    assert subprocess.run(command, timeout=120, check=False).returncode == -signal.SIGKILL
    (tmp_path / "gate").touch()
    with ro.connect(cluster.address) as client:
        (series,) = client.recover_arrays().values()
        assert_same(series.max(axis=0), VALUES.max(axis=0))
        assert_same(series, VALUES)
