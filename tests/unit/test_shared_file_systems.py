"""The block store and the publication of files, under the documented behavior of NFS and Lustre."""

import builtins
import errno
import fcntl
import io
import os
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from reorder.files.owners import LOCK_IDLE_TIMEOUT
from reorder.files.posix import publication, renames, staging
from reorder.files.posix.filesystem import copy_permissions
from reorder.files.posix.staging import StagedFileWriter, begin_attempt, wait_for_publications
from reorder.primitives.block_store import DirectoryBlockStore
from tests.unit.test_staging import (
    OLD_FILES,
    UPDATED_FILES,
    publish_files,
    publish_until_crash,
    read_files,
    run_in_fork,
    write_files,
)

OTHER_HOST_OWNER = f"{'0' * 16}-1-1-{'0' * 12}"


@pytest.fixture
def absent_paths(monkeypatch):
    """A lookup of a path in the returned set, or below it, fails until its directory is opened."""
    paths = set()

    def patch_function(module, name, is_opening):
        function = getattr(module, name)

        def call_through_cache(path=".", *args, **options):
            if isinstance(path, str | Path):
                if any(Path(path).is_relative_to(item) for item in paths):
                    raise FileNotFoundError(errno.ENOENT, "negative dentry", os.fspath(path))
                if is_opening:
                    paths.difference_update([item for item in paths if item.parent == Path(path)])
            return function(path, *args, **options)

        monkeypatch.setattr(module, name, call_through_cache)

    for name in ("stat", "lstat", "open", "listdir", "scandir"):
        patch_function(os, name, is_opening="stat" not in name)
    for module in (builtins, io):
        patch_function(module, "open", is_opening=True)
    return paths


@pytest.fixture
def store(tmp_path):
    return DirectoryBlockStore(str(tmp_path))


@pytest.fixture
def target(tmp_path):
    write_files(tmp_path / "store", OLD_FILES)
    return tmp_path / "store"


def retransmit_calls(monkeypatch, name):
    """Perform each call twice, as a server does that has lost its cache of replies."""
    function = getattr(os, name)
    monkeypatch.setattr(os, name, lambda *args: (function(*args), function(*args)))


def raise_stale_handle(*args):
    raise OSError(errno.ESTALE, os.strerror(errno.ESTALE))


@pytest.mark.parametrize("absent_key", ["a", "a/b"])
def test_object_is_found_despite_a_cached_failure(store, absent_paths, tmp_path, absent_key):
    store.put_object("a/b", [b"12"])
    absent_paths.add(tmp_path / absent_key)
    assert store.read_object("a/b") == b"12"
    absent_paths.add(tmp_path / absent_key)
    store.read_ranges([("a/b", 1, memoryview(buffer := bytearray(1)))])
    assert buffer == b"2"
    absent_paths.add(tmp_path / absent_key)
    assert store.list_objects("a") == {"b": 2}


def test_object_that_another_host_removes_during_a_read_is_absent(store, monkeypatch):
    store.put_object("a", [b"12"])
    monkeypatch.setattr(os, "preadv", lambda *_: raise_stale_handle(store.delete_objects(["a"])))
    with pytest.raises(FileNotFoundError, match=store.get_url("a")):
        store.read_ranges([("a", 0, memoryview(bytearray(1)))])
    monkeypatch.setattr(os, "scandir", raise_stale_handle)
    assert store.list_names("b") == []


def test_retransmitted_link_and_rename_of_an_object_succeed(store, monkeypatch):
    retransmit_calls(monkeypatch, "link")
    retransmit_calls(monkeypatch, "rename")
    stat = os.stat

    def stat_with_cached_link_count(*args, **options):
        status = stat(*args, **options)
        return os.stat_result((*status[:3], 1, *status[4:]))

    monkeypatch.setattr(os, "stat", stat_with_cached_link_count)
    assert store.create_object("a", [b"1"])
    assert not store.create_object("a", [b"2"])
    store.put_object("b", [b"3"])
    assert store.read_objects(["a", "b"]) == [b"1", b"3"]


def test_deletion_skips_the_silly_rename_of_an_open_file(store, tmp_path, monkeypatch):
    write_files(tmp_path, {"a/1": "", "a/.nfs000000000001": ""})
    unlink = os.unlink

    def unlink_unless_open(path, **options):
        if ".nfs" in os.fspath(path):
            raise OSError(errno.EBUSY, os.strerror(errno.EBUSY))
        unlink(path, **options)

    monkeypatch.setattr(os, "unlink", unlink_unless_open)
    store.delete_prefix("a")
    assert store.list_objects() == {}


@pytest.mark.parametrize("is_update", [True, False])
def test_publication_survives_retransmitted_renames(target, monkeypatch, is_update):
    def reject_exchange(first, second):
        raise OSError(errno.EINVAL, "unsupported")

    monkeypatch.setattr(renames, "exchange_paths", reject_exchange)
    monkeypatch.setattr(publication, "_apply_in_subprocess", renames.apply_renames)
    retransmit_calls(monkeypatch, "rename")
    publish_files(str(target), is_update)
    assert read_files(target) == UPDATED_FILES
    assert os.listdir(target.parent) == ["store"]


def test_rename_of_a_removed_file_fails(target, monkeypatch):
    rename = os.rename
    monkeypatch.setattr(os, "rename", lambda *paths: (os.unlink(paths[0]), rename(*paths)))
    with pytest.raises(FileNotFoundError):
        renames.rename_path(f"{target}/t/c/0", f"{target}/t/c/1")


@pytest.mark.parametrize("absent_name", ["t/c/1", "t/c"])
def test_update_sees_the_chunks_that_another_host_has_added(target, absent_paths, absent_name):
    with begin_attempt(str(target)) as attempt:
        write_files(attempt.staged_path, {"t/c/1": ""})
        absent_paths.add(target / absent_name)
        attempt.publish([])
    absent_paths.clear()
    assert read_files(target / "t") == {"c/0": "old"}


@pytest.mark.parametrize("is_writer", [True, False])
def test_lock_of_another_host_is_seen(target, absent_paths, monkeypatch, is_writer):
    lock_path = target.with_name(".store.reorder-publishing")

    def report_lock(path, *args):
        if os.path.isdir(path) and Path(path) == lock_path:
            raise TimeoutError

    with begin_attempt(str(target / "t")) as attempt:
        write_files(attempt.staged_path, {"c/0": "new"})
        (lock_path / "owner").mkdir(parents=True)
        absent_paths.add(lock_path)
        monkeypatch.setattr(staging, "wait_for_lock", report_lock)
        with pytest.raises(TimeoutError):
            attempt.publish([]) if is_writer else wait_for_publications(str(target / "t"))


def test_wait_ends_if_the_lock_is_removed_during_its_listing(target, monkeypatch):
    (lock_path := target.with_name(".store.reorder-publishing")).mkdir()
    monkeypatch.setattr(os, "listdir", lambda _: raise_stale_handle(lock_path.rmdir()))
    wait_for_publications(str(target))
    assert not lock_path.exists()


class SimulatedClock:
    """Advances only in sleep, which calls handle_sleep. The time of day is that of a host that is ahead."""

    def __init__(self, handle_sleep=lambda: None):
        self.seconds, self._handle_sleep = 0.0, handle_sleep

    def time(self):
        return time.time() + 10**6

    def monotonic(self):
        return self.seconds

    def sleep(self, seconds):
        self.seconds += 10
        self._handle_sleep()


def test_lock_is_taken_over_only_after_its_renewals_stop(target, monkeypatch):
    def renew_lock():
        if clock.seconds <= 1000:
            os.utime(directory, (0, clock.seconds))

    (directory := target.with_name(".store.reorder-publishing") / OTHER_HOST_OWNER).mkdir(parents=True)
    monkeypatch.setattr(publication, "time", clock := SimulatedClock(renew_lock))
    wait_for_publications(str(target))
    assert clock.seconds == 1000 + LOCK_IDLE_TIMEOUT and not directory.exists()


def test_staging_directory_of_another_host_survives_a_clock_that_is_ahead(target, monkeypatch):
    (directory := target.with_name(f".store.reorder-{OTHER_HOST_OWNER}")).mkdir()
    monkeypatch.setattr(time, "time", lambda: time.time_ns() / 1e9 + 10**6)
    publish_files(str(target), is_update=True)
    assert directory.exists()


def replace_files_until_crash(paths):
    publication._apply_in_subprocess = lambda directory, steps: (os.rename(*steps[0]), os._exit(1))
    with ExitStack() as stack:
        attempts = [stack.enter_context(begin_attempt(path)) for path in paths]
        for attempt in attempts:
            Path(attempt.staged_path).write_text("new")
        staging.publish_files(attempts)


def test_locks_of_one_update_share_a_timeout(tmp_path, monkeypatch):
    write_files(tmp_path, dict.fromkeys("abcd", "old"))
    paths = [str(tmp_path / name) for name in "abcd"]
    assert run_in_fork(replace_files_until_crash, paths) == 1
    monkeypatch.setattr(publication, "has_owner_ended", lambda name: False)
    monkeypatch.setattr(publication, "time", clock := SimulatedClock())
    wait_for_publications(*paths[::-1])
    assert clock.seconds // LOCK_IDLE_TIMEOUT == 2  # For the first lock that is found, and for the leader.
    assert read_files(tmp_path) == dict.fromkeys("abcd", "new")


def test_writer_returns_if_a_reader_has_completed_its_plan(target, monkeypatch):
    def apply_after_takeover(directory, steps):
        with ThreadPoolExecutor(1) as pool:
            pool.submit(wait_for_publications, str(target)).result()
        renames.apply_renames(directory, steps)

    monkeypatch.setattr(publication, "LOCK_IDLE_TIMEOUT", 0)
    monkeypatch.setattr(publication, "_apply_in_subprocess", apply_after_takeover)
    publish_files(str(target), is_update=True)
    assert read_files(target) == UPDATED_FILES


def crash_with_cached_attributes(target):
    lstat = os.lstat

    def read_cached_status(path, **options):
        return os.stat_result(lstat(path, **options), {"st_mtime_ns": 1})

    os.lstat = read_cached_status
    publish_until_crash(target, True, 3, True)


def test_plan_of_a_host_with_cached_attributes_is_completed(target):
    assert run_in_fork(crash_with_cached_attributes, str(target)) == 1
    assert read_files(target) not in (OLD_FILES, UPDATED_FILES)
    wait_for_publications(str(target))
    assert read_files(target) == UPDATED_FILES


def test_late_task_with_cached_directory_handles_cannot_reach_the_target(tmp_path):
    with begin_attempt(str(tmp_path / "store")) as attempt:
        write_files(attempt.staged_path, {"0": "new"})
        handles = [os.open(path, os.O_PATH) for path in (attempt.staged_path, attempt.temporary_directory)]
        writer = StagedFileWriter(*(f"/proc/self/fd/{handle}" for handle in handles))
        attempt.publish()
        try:
            with pytest.raises(FileNotFoundError):
                writer.write_files([("0", [b"late"])])
        finally:
            list(map(os.close, handles))
    assert read_files(tmp_path / "store") == {"0": "new"}


def test_access_control_list_survives_a_chmod_that_rewrites_it(target, monkeypatch):
    source, destination = str(target / "t/c/0"), str(target / "t/c/1")
    lists = {source: b"entries"}
    monkeypatch.setattr(os, "getxattr", lambda path, name: lists[path])
    monkeypatch.setattr(os, "setxattr", lambda path, name, value: lists.update({path: value}))
    monkeypatch.setattr(os, "chmod", lambda path, mode: lists.update({path: b"from the mode"}))
    copy_permissions(source, destination)
    assert lists[destination] == b"entries"


def set_quota_project(monkeypatch, root):
    """Make root the top of a project, whose boundary no rename can cross."""
    rename, exchange_paths = os.rename, renames.exchange_paths

    def read_attributes(descriptor, request, data):
        is_inside = Path(f"/proc/self/fd/{descriptor}").readlink().is_relative_to(root)
        return struct.pack("I8xI12x", 0x200 * is_inside, 7 * is_inside)

    def check_boundary(source, destination):
        if Path(source).is_relative_to(root) != Path(destination).is_relative_to(root):
            raise OSError(errno.EXDEV, os.strerror(errno.EXDEV))
        return source, destination

    monkeypatch.setattr(fcntl, "ioctl", read_attributes)
    monkeypatch.setattr(os, "rename", lambda *paths: rename(*check_boundary(*paths)))
    monkeypatch.setattr(renames, "exchange_paths", lambda *paths: exchange_paths(*check_boundary(*paths)))
    monkeypatch.setattr(publication, "_apply_in_subprocess", renames.apply_renames)


@pytest.mark.parametrize("is_update", [True, False])
def test_store_with_its_own_project_quota_is_written(target, monkeypatch, is_update):
    set_quota_project(monkeypatch, target)
    publish_files(str(target), is_update)
    assert read_files(target) == UPDATED_FILES


def test_project_quota_inside_a_store_is_refused_before_any_rename(target, monkeypatch):
    set_quota_project(monkeypatch, target / "u")
    with pytest.raises(OSError, match="another quota project"), begin_attempt(str(target)) as attempt:
        write_files(attempt.staged_path, {"t/c/0": "new", "u/c/0": "new"})
        attempt.publish([])
    assert read_files(target) == OLD_FILES
