"""Data directories in RAM, and on file systems without locks."""

import errno
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import numpy as np
import pytest

import reorder as ro
from reorder.deploy import leases
from reorder.deploy.launcher import Launcher
from reorder.deploy.resources import divide_resources
from tests.support import wait_until

SMALL = {"nodes": 2, "executors_per_node": 1, "memory_limit": "128MiB"}
SITE_CUSTOMIZATION = """
import fcntl, os

def refuse_lock(*arguments):
    raise OSError({error_number}, os.strerror({error_number}))

fcntl.flock = fcntl.lockf = os.lockf = refuse_lock
"""


def disable_locks(monkeypatch, directory, error_number):
    """Affects the interpreters that this process starts."""
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(SITE_CUSTOMIZATION.format(error_number=error_number))
    monkeypatch.syspath_prepend(directory)
    monkeypatch.setenv("PYTHONPATH", str(directory))


@pytest.mark.parametrize(
    "error_number",
    [524, *(pytest.param(number, marks=pytest.mark.long) for number in (errno.ENOLCK, errno.ENOSYS))],
)
def test_data_directory_without_locks_is_exclusive_and_resumes(tmp_path, monkeypatch, error_number):
    disable_locks(monkeypatch, tmp_path / "site", error_number)
    directory = tmp_path / "data"
    with ro.LocalCluster(data_directory=directory, **SMALL) as cluster, ro.connect(cluster) as client:
        assert len(list(directory.glob(leases.LEASE_PATTERN))) == 1
        client.publish("x", ro.arange(1000, chunks=100) * 2)
        with pytest.raises(ro.ClusterError, match=f"in use by process {cluster.launcher.pid}"):
            ro.LocalCluster(data_directory=directory, **SMALL)
    with ro.LocalCluster(data_directory=directory, **SMALL) as cluster, ro.connect(cluster) as client:
        np.testing.assert_array_equal(client.get_published("x"), np.arange(1000) * 2)


def test_temporary_directory_without_locks_is_removed_only_when_abandoned(tmp_path, monkeypatch):
    disable_locks(monkeypatch, tmp_path / "site", 524)
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    create = "from reorder.deploy import directories as d, temporary as t; p = t.create_temporary_directory()"
    hold = f"{create}; d.lock_directory(p); t.set_temporary_marker(p, True); print(p, flush=True); input()"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([sys.executable, "-c", hold], **pipes) as owner:
        directory = Path(owner.stdout.readline().strip())
        subprocess.run([sys.executable, "-c", create], check=True)
        assert directory.exists()
        owner.kill()
    subprocess.run([sys.executable, "-c", create], check=True)
    assert not directory.exists()


def test_lease_of_another_host_is_taken_only_after_it_expires(tmp_path, monkeypatch):
    monkeypatch.setattr(leases, "LEASE_SECONDS", 1.0)
    path = tmp_path / "process-1.lease"
    path.write_text("process 7 on other\nother-boot 7 100\n")
    threading.Timer(0.1, os.utime, [path, (1, 1)]).start()
    with pytest.raises(ro.ClusterError, match="in use by process 7 on other"):
        leases.DirectoryLease().acquire(tmp_path)
    leases.DirectoryLease().acquire(tmp_path)
    assert [item.read_text() for item in tmp_path.iterdir()] == [leases.make_owner_record()]


def test_lock_that_is_local_to_each_host_does_not_share_a_directory(tmp_path):
    path = tmp_path / "process-locked-1.lease"
    path.write_text("process 7 on other\nother-boot 7 100\n")
    stop_event = threading.Event()

    def renew_lease():
        while not stop_event.wait(0.1):
            os.utime(path)

    (thread := threading.Thread(target=renew_lease)).start()
    try:
        with pytest.raises(ro.ClusterError, match="in use by process 7 on other"):
            Launcher(tmp_path).close()
    finally:
        stop_event.set()
        thread.join()


@pytest.mark.parametrize(
    ("record", "age"),
    [
        ("", 0),
        (leases.make_owner_record().rstrip() + "0\n", 0),
        (f"process 7 on {socket.gethostname()}\nearlier-boot 7 100\n", -1000),
    ],
    ids=["power cut", "reused pid", "reboot and clock step"],
)
def test_holder_of_the_lock_does_not_wait_for_a_stale_lease(tmp_path, monkeypatch, record, age):
    (path := tmp_path / "process-locked-1.lease").write_text(record)
    os.utime(path, (time.time() - age,) * 2)
    monkeypatch.setattr(leases, "_wait_for_expiry", lambda *arguments: pytest.fail("waited"))
    leases.DirectoryLease().acquire(tmp_path, has_lock=True)
    assert [item.read_text() for item in tmp_path.iterdir()] == [leases.make_owner_record()]


def test_holder_of_the_lock_takes_the_copy_of_the_lease_of_a_running_process(tmp_path, monkeypatch):
    (tmp_path / "process-locked-1.lease").write_text(leases.make_owner_record())
    monkeypatch.setattr(leases, "LOCK_HOLDER_LEASE_SECONDS", 0.5)
    leases.DirectoryLease().acquire(tmp_path, has_lock=True)
    assert [item.read_text() for item in tmp_path.iterdir()] == [leases.make_owner_record()]


def test_holder_of_the_lock_watches_a_stale_lease_of_another_host_for_five_seconds(tmp_path, monkeypatch):
    (path := tmp_path / "process-locked-1.lease").write_text("process 7 on other\nother-boot 7 100\n")
    os.utime(path, (time.time() - 1000,) * 2)
    timeouts = []
    monkeypatch.setattr(leases, "_wait_for_expiry", lambda _, timeout: timeouts.append(timeout))
    leases.DirectoryLease().acquire(tmp_path, has_lock=True)
    assert timeouts == [5]
    assert [item.read_text() for item in tmp_path.iterdir()] == [leases.make_owner_record()]


def test_expired_lease_goes_to_one_of_two_processes(tmp_path, monkeypatch):
    (tmp_path / "process-1.lease").write_text("process 7 on other\nother-boot 7 100\n")
    wait_for_expiry = leases._wait_for_expiry

    def let_another_process_acquire(path, timeout):
        monkeypatch.setattr(leases, "_wait_for_expiry", wait_for_expiry)
        leases.DirectoryLease().acquire(tmp_path)

    monkeypatch.setattr(leases, "LEASE_SECONDS", 0.0)
    monkeypatch.setattr(leases, "_wait_for_expiry", let_another_process_acquire)
    with pytest.raises(ro.ClusterError, match="in use by"):
        leases.DirectoryLease().acquire(tmp_path)


def test_owner_that_has_lost_its_lease_kills_its_servers(tmp_path, monkeypatch):
    disable_locks(monkeypatch, tmp_path / "site", 524)
    with ro.LocalCluster(data_directory=tmp_path / "data", **SMALL) as cluster:
        (path,) = (tmp_path / "data").glob(leases.LEASE_PATTERN)
        path.rename(new_path := path.with_name("process-1.lease"))
        wait_until(lambda: cluster.launcher.get_exit_codes().keys() == cluster.launcher.get_server_names())
        assert set(cluster.launcher.get_exit_codes().values()) == {-signal.SIGKILL}
    assert new_path.exists()


@pytest.mark.parametrize("owner_has_locks", [True, False])
def test_directory_is_exclusive_if_only_one_host_has_locks(tmp_path, monkeypatch, owner_has_locks):
    with ExitStack() as stack, monkeypatch.context() as patch:
        if not owner_has_locks:
            disable_locks(patch, tmp_path / "site", 524)
        stack.enter_context(Launcher(tmp_path / "data"))
        patch.undo()
        if owner_has_locks:
            disable_locks(patch, tmp_path / "site", 524)
        with pytest.raises(ro.ClusterError, match="in use by"):
            stack.enter_context(Launcher(tmp_path / "data"))


@pytest.mark.parametrize(("is_batch_job", "expected_limit"), [(True, 1 << 20), (False, 40 << 20)])
def test_directory_in_ram_counts_as_memory_of_a_batch_job(is_batch_job, expected_limit):
    resources = divide_resources(1, "/dev/shm/missing/data", 1, "2MiB", None, is_batch_job)
    assert resources.disk_limit == expected_limit
