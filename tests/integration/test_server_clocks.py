"""A changed source is detected whatever the difference between a server's clock and the client's."""

import os
import tempfile
import time
import types
from pathlib import Path

import pytest

from reorder.errors import SourceChangedError
from reorder.files import backend_source
from reorder.files.posix import fingerprints
from reorder.files.posix.snapshots import take_directory_snapshot

OFFSET_SECONDS = 7200


@pytest.fixture
def server_directory(monkeypatch):
    """Return a directory on a device that counts as a file server, whose clock is two hours late."""
    offset, device = OFFSET_SECONDS * 10**9, os.stat("/dev/shm").st_dev
    clock = types.SimpleNamespace(
        time_ns=lambda: time.time_ns() + offset,
        clock_gettime_ns=lambda clock_id: time.clock_gettime_ns(clock_id) + offset,
        monotonic_ns=time.monotonic_ns,
        sleep=time.sleep,
    )
    mounts = [
        item._replace(type_name="nfs") if item.device == device else item
        for item in fingerprints._list_mounts()
    ]
    monkeypatch.setattr(fingerprints, "time", clock)
    monkeypatch.setattr(fingerprints, "_list_mounts", lambda: mounts)
    monkeypatch.setattr(fingerprints, "_is_network_mount", device.__eq__)
    monkeypatch.setattr(fingerprints, "_server_clock_offsets", {})
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


def write_equally_dated_files(directory):
    for name in ("old", "new"):
        (directory / name).mkdir()
        (directory / name / "a.nc").write_text(name)
        os.utime(directory / name / "a.nc", (10**9, 10**9))
        # This returns once the file clock has advanced, so the ctimes differ.
        fingerprints.take_fingerprint(str(directory / name / "a.nc"))


def assert_replacement_raises(directory, renamed_path):
    fingerprint = fingerprints.take_fingerprint(str(directory / "old/a.nc"))
    fingerprint.check()
    (directory / "old" / renamed_path).rename(directory / "replaced")
    (directory / "new" / renamed_path).rename(directory / "old" / renamed_path)
    with pytest.raises(SourceChangedError, match="was modified"):
        fingerprint.check()


@pytest.mark.parametrize("renamed_path", ["a.nc", "."])
def test_renaming_in_the_clock_tick_of_the_opening_raises(tmp_path, monkeypatch, renamed_path):
    write_equally_dated_files(tmp_path)
    # The precise clock leads the file clock, here by more than the test takes.
    clock = types.SimpleNamespace(**vars(time) | {"time_ns": lambda: time.time_ns() + OFFSET_SECONDS * 10**9})
    monkeypatch.setattr(fingerprints, "time", clock)
    assert_replacement_raises(tmp_path, renamed_path)


def test_renaming_in_the_second_of_the_opening_raises_with_truncated_times(tmp_path, monkeypatch):
    def read_truncated_status(path):
        status = os.lstat(path)
        times = {name: getattr(status, name) // 10**9 * 10**9 for name in ("st_ctime_ns", "st_mtime_ns")}
        return types.SimpleNamespace(st_mode=status.st_mode, **times)

    write_equally_dated_files(tmp_path)
    system = types.SimpleNamespace(**vars(os) | {"lstat": read_truncated_status})
    monkeypatch.setattr(fingerprints, "os", system)
    assert_replacement_raises(tmp_path, "a.nc")


@pytest.mark.parametrize("renamed_path", ["a.nc", "."])
def test_renaming_on_a_late_server_raises(server_directory, renamed_path):
    write_equally_dated_files(server_directory)
    assert_replacement_raises(server_directory, renamed_path)


def test_copy_that_precedes_the_opening_is_accepted(tmp_path):
    write_equally_dated_files(tmp_path)
    fingerprint = fingerprints.take_fingerprint(str(tmp_path / "old/a.nc"))
    copy_fingerprint = fingerprint._replace(path=str(tmp_path / "new/a.nc"), host_id=0)
    copy_fingerprint.check()
    os.utime(tmp_path / "new/a.nc", (10**9, 10**9))
    with pytest.raises(SourceChangedError, match="was modified"):
        copy_fingerprint.check()


@pytest.mark.parametrize("link_name", ["c", "c/0"])
def test_change_behind_a_link_from_a_local_directory_raises(tmp_path, server_directory, link_name):
    (server_directory / "c").mkdir()
    (server_directory / "c/0").write_text("old")
    (tmp_path / link_name).parent.mkdir(exist_ok=True)
    (tmp_path / link_name).symlink_to(server_directory / link_name)
    time.sleep(0.02)
    (tmp_path / "zarr.json").write_text("younger than any file of the server")
    snapshot, results = take_directory_snapshot(str(tmp_path), "zarr.json"), []
    snapshot.read_files([(name, results.append) for name in ("zarr.json", "c/0", "c/1")])
    assert [file is None for file in results] == [False, False, True]
    (server_directory / "c/0").write_text("new")
    with pytest.raises(SourceChangedError, match="c/0"):
        snapshot.read_files([("c/0", results.append)])


@pytest.mark.parametrize("is_working_directory", [False, True])
def test_change_in_a_large_directory_of_a_reader_raises(server_directory, monkeypatch, is_working_directory):
    monkeypatch.setattr(backend_source, "_MAX_SCANNED_ENTRIES", 2)
    monkeypatch.chdir(server_directory if is_working_directory else "/")
    for name in "abcd":
        (server_directory / name).write_text("old")
    identity = backend_source.identify_reader([str(server_directory)])
    with identity.check_read():
        assert (server_directory / "a").read_text() == "old"
    (server_directory / "a").write_text("new")
    with pytest.raises(SourceChangedError), identity.check_read():
        (server_directory / "a").read_text()


@pytest.mark.parametrize(("age_seconds", "should_wait"), [(0, True), (60, False)])
def test_opening_waits_unless_the_servers_clock_has_passed_the_file(
    server_directory, age_seconds, should_wait
):
    (path := server_directory / "a.nc").touch()
    os.utime(path, (time.time() - age_seconds,) * 2)
    opening_time = fingerprints.time.time_ns()
    with fingerprints.combine_clock_waits() as deadlines:
        fingerprints.take_fingerprint(str(path))
    assert (max(deadlines) > opening_time) == should_wait
