"""A lease does not fence the servers of an owner that has failed to renew it in time."""

import os
import signal

import pytest

import reorder as ro
from reorder.deploy import leases
from reorder.deploy.launcher import Launcher
from tests.integration.test_hpc_storage import SMALL, disable_locks

pytestmark = [
    pytest.mark.long,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the launcher checks the lease"),
]


def test_servers_do_not_write_after_the_loss_of_the_lease(tmp_path, monkeypatch):
    disable_locks(monkeypatch, tmp_path / "site", 524)
    directory = tmp_path / "data"
    with ro.LocalCluster(data_directory=directory, **SMALL) as cluster, ro.connect(cluster) as client:
        (path,) = directory.glob(leases.LEASE_PATTERN)
        os.kill(cluster.launcher.pid, signal.SIGSTOP)  # The servers resume before the launcher does.
        path.rename(new_path := path.with_name("process-1.lease"))
        try:
            initial_paths = set(directory.rglob("*"))
            client.publish("x", ro.arange(1 << 18) * 2)
            client.sync(durable=True)
            final_paths = set(directory.rglob("*"))
        finally:
            new_path.rename(path)
            os.kill(cluster.launcher.pid, signal.SIGCONT)
    assert final_paths == initial_paths


def test_holder_of_a_local_lock_notices_a_takeover_by_another_host(tmp_path):
    lease = leases.DirectoryLease()
    lease.acquire(tmp_path, has_lock=True)
    with Launcher(tmp_path):  # This process has no lock, so the launcher gets it, as on another host.
        assert not lease.renew()
