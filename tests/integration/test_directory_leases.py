"""A cluster that has lost its data directory to another host changes nothing in it."""

import errno
import os
import shutil
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pytest

import reorder as ro
from reorder.deploy import fencing, launcher_process, leases
from reorder.deploy.launcher import Launcher
from reorder.files.posix import fingerprints
from tests.integration.test_hpc_storage import SMALL, disable_locks
from tests.support import wait_until

pytestmark = pytest.mark.long


def read_files(directory):
    paths = (path for path in directory.rglob("*") if path.is_file() and path.suffix != ".lease")
    return {path: path.read_bytes() for path in paths if path.suffix != ".log" or path.name == "record.log"}


def use_host_local_locks(monkeypatch, directory):
    """The interpreters that this process starts get every lock, as on another host with localflock."""
    directory.mkdir()
    (directory / "sitecustomize.py").write_text("import fcntl\nfcntl.flock = fcntl.lockf = lambda *_: None\n")
    monkeypatch.syspath_prepend(directory)


def make_lease_remote(directory):
    (path,) = directory.glob(leases.LEASE_PATTERN)
    path.write_text("process 7 on other\nother-boot 7 100\n")
    os.utime(path, (1, 1))


@pytest.mark.parametrize("has_locks", [False, True])
def test_servers_do_not_write_after_the_loss_of_the_lease(tmp_path, monkeypatch, has_locks):
    if not has_locks:
        disable_locks(monkeypatch, tmp_path / "site", 524)
    directory = tmp_path / "data"
    with suppress(ro.ClusterError), ro.LocalCluster(data_directory=directory, **SMALL) as cluster:
        client = ro.connect(cluster, recovery_timeout=2)
        client.sync(durable=True)
        (path,) = directory.glob(leases.LEASE_PATTERN)
        os.kill(cluster.launcher.pid, signal.SIGSTOP)  # The servers resume before the launcher does.
        try:
            path.rename(path.with_name("process-1.lease"))
            time.sleep(0.5)  # A write that has passed its check is the subject of the next test.
            initial_files = read_files(directory)
            with pytest.raises(ro.ClusterError):
                client.publish("x", ro.arange(1 << 18) * 2)
                client.sync(durable=True)
        finally:
            os.kill(cluster.launcher.pid, signal.SIGCONT)
        client.close()
    assert read_files(directory) == initial_files


def test_takeover_voids_the_descriptors_and_the_names_of_the_previous_owner(tmp_path):
    with ro.LocalCluster(data_directory=tmp_path, **SMALL) as cluster, ro.connect(cluster) as client:
        client.publish("x", ro.arange(1 << 18, chunks=1 << 16) * 2)
    (tmp_path / "process-locked-1.lease").touch()
    make_lease_remote(tmp_path)
    segment_paths = list(tmp_path.glob("*/blocks/*.segment"))
    paths = [*tmp_path.glob("*/record.log"), *tmp_path.glob("*/blocks/identity*")]
    (new_log_path := tmp_path / "coordinator-0/record.1.new").touch()
    assert segment_paths and len(paths) == 7
    descriptors = [os.open(path, os.O_WRONLY) for path in paths]
    Launcher(tmp_path).close()
    for descriptor in descriptors:
        os.write(descriptor, bytes(512))
        os.close(descriptor)
    assert not any(path.exists() for path in (new_log_path, *segment_paths, *tmp_path.glob("takeover-*")))
    with ro.LocalCluster(data_directory=tmp_path, **SMALL) as cluster, ro.connect(cluster) as client:
        np.testing.assert_array_equal(client.get_published("x"), np.arange(1 << 18) * 2)


def test_holder_of_a_local_lock_notices_a_takeover_by_another_host(tmp_path):
    lease = leases.DirectoryLease()
    lease.acquire(tmp_path, has_lock=True)
    with Launcher(tmp_path):  # This process has no lock, so the launcher gets it, as on another host.
        assert not lease.renew()


def test_paused_cluster_resumes_after_another_host_has_run_in_its_directory(tmp_path, monkeypatch):
    use_host_local_locks(monkeypatch, tmp_path / "site")
    directory = tmp_path / "data"
    launcher = Launcher(directory)
    os.kill(launcher.pid, signal.SIGSTOP)
    try:
        make_lease_remote(directory)
        Launcher(directory).close()
    finally:
        os.kill(launcher.pid, signal.SIGCONT)
    with launcher, pytest.raises(ro.ClusterError, match="another cluster has taken over"):
        launcher.check_lease()


def test_starting_cluster_renews_its_lease(tmp_path, monkeypatch):
    directory = tmp_path / "data"
    (tmp_path / "slow_module.py").write_text(
        f"import os, time\nopen({str(tmp_path / 'started')!r}, 'w').close()\n"
        f"while not os.path.exists({str(tmp_path / 'finished')!r}):\n    time.sleep(0.05)\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setattr(socket, "gethostname", lambda: "other")
    monkeypatch.setattr(leases, "_get_pid_scope", lambda: "other-boot")
    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(Launcher, directory, ["slow_module"])
        try:
            wait_until((tmp_path / "started").exists)
            with pytest.raises(ro.ClusterError, match="in use by"):
                leases.DirectoryLease().acquire(directory, has_lock=True)
        finally:
            (tmp_path / "finished").touch()
            future.result().close()


def test_holder_of_a_lock_outlives_the_deletion_of_its_files(tmp_path):
    with Launcher(tmp_path) as launcher:
        for path in tmp_path.iterdir():
            path.unlink()
        launcher.check_lease()


def test_lease_without_a_lock_outlasts_the_absence_of_its_directory(tmp_path):
    (directory := tmp_path / "data").mkdir()
    (lease := leases.DirectoryLease()).acquire(directory)
    directory.rename(tmp_path / "absent")
    assert lease.is_held() and lease.renew()
    (tmp_path / "absent").rename(directory)
    assert lease.is_held()
    next(directory.glob(leases.LEASE_PATTERN)).unlink()
    assert not lease.is_held()


def test_start_after_the_deletion_of_the_lock_file_leaves_the_owner_running(tmp_path):
    with Launcher(tmp_path) as launcher:
        (tmp_path / "process.lock").unlink()
        with pytest.raises(ro.ClusterError, match="is in use"):
            Launcher(tmp_path)
        launcher.check_lease()


def raise_quota_error(*arguments, **options):
    raise OSError(errno.EDQUOT, os.strerror(errno.EDQUOT))


def make_abandoned_directory(directory):
    """Return the path of its identity file."""
    (path := directory / "node-0/blocks/identity").parent.mkdir(parents=True)
    path.write_text("initial")
    (directory / "process-locked-1.lease").touch()
    make_lease_remote(directory)
    return path


@pytest.mark.parametrize(("owner", "name"), [(Path, "touch"), (shutil, "copy")], ids=["inodes", "blocks"])
def test_takeover_on_a_full_disk_is_refused_and_completed_later(tmp_path, monkeypatch, owner, name):
    monkeypatch.setattr(leases, "LOCK_HOLDER_LEASE_SECONDS", 0)
    with (path := make_abandoned_directory(tmp_path)).open("r+") as old_file:
        with monkeypatch.context() as patch, pytest.raises(ro.ClusterError, match="free some space"):
            patch.setattr(owner, name, raise_quota_error)
            leases.DirectoryLease().acquire(tmp_path, has_lock=True)
        leases.DirectoryLease().acquire(tmp_path, has_lock=True)
        old_file.write("late")
    assert path.read_text() == "initial"


def test_takeover_voids_the_copy_of_an_interrupted_takeover(tmp_path, monkeypatch):
    monkeypatch.setattr(leases, "LOCK_HOLDER_LEASE_SECONDS", 0)
    path = make_abandoned_directory(tmp_path)
    path.with_name("record.1.new").touch()
    fencing.request_fencing(tmp_path)
    leases.DirectoryLease().acquire(tmp_path, has_lock=True)
    assert list(path.parent.iterdir()) == [path]


def test_lease_on_a_full_disk_is_held_and_gets_its_record_later(tmp_path, monkeypatch):
    lease = leases.DirectoryLease()
    with monkeypatch.context() as patch:
        patch.setattr(leases, "make_owner_record", raise_quota_error)
        patch.setattr(leases, "RENEWAL_SECONDS", 0.01)
        lease.acquire(tmp_path, has_lock=True)
    (path,) = tmp_path.iterdir()
    wait_until(lambda: lease.renew() and path.read_text() == leases.make_owner_record())
    path.rename(path.with_name("process-1.lease"))
    assert not lease.is_held()


def test_start_on_a_file_server_requires_a_lease(tmp_path, monkeypatch):
    monkeypatch.setattr(Path, "touch", raise_quota_error)
    with socket.socket() as control:
        launcher_process.LauncherService(control).lock_directory(tmp_path)
        monkeypatch.setattr(fingerprints, "is_network_path", lambda path: True)
        with pytest.raises(ro.ClusterError, match="cannot create a lease"):
            launcher_process.LauncherService(control).lock_directory(tmp_path)


@pytest.mark.parametrize("skew_seconds", [-86400, 240])
def test_lease_of_a_host_with_another_clock_is_not_taken(tmp_path, skew_seconds):
    make_abandoned_directory(tmp_path)
    path, is_finished = tmp_path / "process-locked-1.lease", threading.Event()

    def renew_lease():
        os.utime(path, (time.time() + skew_seconds,) * 2)

    def renew_until_finished():
        while not is_finished.wait(0.1):
            renew_lease()

    renew_lease()
    with ThreadPoolExecutor(1) as pool:
        pool.submit(renew_until_finished)
        try:
            (tmp_path / "process.lock").write_text("process 7 on other\n")
            assert leases.has_running_owner(tmp_path)
            with pytest.raises(ro.ClusterError, match="in use by process 7"):
                leases.DirectoryLease().acquire(tmp_path, has_lock=True)
        finally:
            is_finished.set()


def test_lease_that_is_removed_while_it_is_read_has_no_owner(tmp_path, monkeypatch):
    def remove_lease(path):
        path.unlink()
        raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))

    monkeypatch.setattr(leases, "_read_lease", remove_lease)
    (tmp_path / "process.lock").write_text("process 7 on other\n")
    (tmp_path / "process-1.lease").touch()
    assert not leases.has_running_owner(tmp_path)
    (tmp_path / "process-1.lease").touch()
    leases.DirectoryLease().acquire(tmp_path)
