"""Data directories in RAM, and on file systems without locks."""

import errno
import os
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest

import reorder as ro
from reorder.deploy import leases
from reorder.deploy.resources import divide_resources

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
        assert (directory / leases.LEASE_FILE_NAME).exists()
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
    path = tmp_path / leases.LEASE_FILE_NAME
    path.write_text("process 7 on other\nother-boot 7 100\n")
    threading.Timer(0.1, os.utime, [path, (1, 1)]).start()
    with pytest.raises(ro.ClusterError, match="in use by process 7 on other"):
        leases.DirectoryLease().acquire(tmp_path)
    leases.DirectoryLease().acquire(tmp_path)
    assert path.read_text() == leases.make_owner_record()


def test_directory_in_ram_counts_as_memory():
    assert divide_resources(1, "/dev/shm/missing/data", 1, "64MiB", None).disk_limit == 32 << 20
