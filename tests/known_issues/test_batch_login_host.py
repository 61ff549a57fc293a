"""The host of a BatchCluster has all of its coordinators."""

import os
import signal

import pytest

import reorder as ro
from tests.batch_support import install_stub_scheduler


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=ro.ClusterError, reason="no coordinator runs in a job")
def test_committed_arrays_survive_the_servers_of_the_login_host(tmp_path, monkeypatch):
    with (
        install_stub_scheduler(tmp_path, monkeypatch),
        ro.SlurmCluster(3, cores=1, memory="512MiB", interface="lo") as cluster,
        ro.connect(cluster) as client,
    ):
        client.publish("x", ro.arange(1000, chunks=100).persist())
        for pid in cluster._launcher.get_launcher_pids():
            os.kill(pid, signal.SIGKILL)
            os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)
        client.publish("y", client.get_published("x") + 1)
        assert int(client.get_published("y").sum()) == 500500
