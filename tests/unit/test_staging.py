"""Publication, recovery and the fencing of late tasks, without a cluster."""

import errno
import multiprocessing
import os
import shutil
import signal
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from reorder.files import owners
from reorder.files.locations import resolve_path
from reorder.files.posix import publication, renames
from reorder.files.posix.filesystem import remove_tree
from reorder.files.posix.staging import StagedFileWriter, begin_attempt, wait_for_publications
from tests.support import wait_until

OLD_FILES = {"zarr.json": "old", "t/c/0": "old", "t/c/1": "old", "u/c/0": "old"}
STAGED_FILES = {"zarr.json": "new", "t/c/0": "new", "t/c/1": "", "u/c/5": "new", "v/c/0": "new", "v/c/1": ""}
UPDATED_FILES = {"zarr.json": "new", "t/c/0": "new", "u/c/5": "new", "v/c/0": "new"}


def write_files(directory, files):
    for name, text in files.items():
        Path(directory, name).parent.mkdir(parents=True, exist_ok=True)
        Path(directory, name).write_text(text)


def read_files(directory):
    paths = (path for path in Path(directory).rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_text() for path in paths}


def test_interrupted_removal_closes_each_descriptor_once(tmp_path, monkeypatch):
    write_files(tmp_path / "tree", OLD_FILES)
    close, descriptors = os.close, []

    def close_and_interrupt(descriptor):
        close(descriptor)
        descriptors.append(descriptor)
        if len(descriptors) == 1:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)

    monkeypatch.setattr(os, "close", close_and_interrupt)
    with pytest.raises(KeyboardInterrupt):
        remove_tree(str(tmp_path / "tree"))
        wait_until(lambda: False)
    wait_until(lambda: not (tmp_path / "tree").exists())


def reject_exchange(first, second):
    raise OSError(errno.EINVAL, "unsupported")


def publish_files(target, is_update):
    with begin_attempt(target) as attempt:
        write_files(attempt.staged_path, STAGED_FILES if is_update else UPDATED_FILES)
        attempt.publish(["u"] if is_update else [""])


def publish_until_crash(target, is_update, rename_limit, has_exchange):
    """Terminate the process before rename number rename_limit, as a failure of the host would."""
    if not has_exchange:
        renames.exchange_paths = reject_exchange
    publication._apply_in_subprocess = renames.apply_renames
    rename, sources = os.rename, []

    def rename_or_exit(source, destination):
        if len(sources) == rename_limit:
            os._exit(1)
        sources.append(source)
        rename(source, destination)

    os.rename = rename_or_exit
    publish_files(target, is_update)


def run_in_fork(function, *args):
    process = multiprocessing.get_context("fork").Process(target=function, args=args)
    process.start()
    process.join(30)
    return process.exitcode


@pytest.fixture
def target(tmp_path):
    write_files(tmp_path / "store[1]", OLD_FILES)
    return str(tmp_path / "store[1]")


@pytest.mark.long_except("True-True", "False-False")
@pytest.mark.parametrize("has_exchange", [True, False])
@pytest.mark.parametrize("is_update", [True, False])
def test_crash_before_any_rename_leaves_one_whole_version(tmp_path, is_update, has_exchange):
    results = []
    for rename_limit in range(20):
        target = str(tmp_path / str(rename_limit) / "store")
        write_files(target, OLD_FILES)
        if run_in_fork(publish_until_crash, target, is_update, rename_limit, has_exchange) == 0:
            break
        wait_for_publications(f"{target}/t")
        results.append([OLD_FILES, UPDATED_FILES].index(read_files(target)))
        with begin_attempt(target):
            pass
        assert os.listdir(os.path.dirname(target)) == ["store"]
    assert results == sorted(results)
    assert set(results) == {0, 1}


def publish_and_kill_client(target):
    class KillingProcess(publication.subprocess.Popen):
        def communicate(self, input=None, timeout=None):
            self.stdin.write(input)
            self.stdin.close()
            os.kill(os.getpid(), signal.SIGKILL)

    publication.subprocess.Popen = KillingProcess
    publish_files(target, is_update=True)


def test_update_completes_without_recovery_if_the_client_is_killed(target):
    assert run_in_fork(publish_and_kill_client, target) == -signal.SIGKILL
    wait_until(lambda: Path(target, "zarr.json").read_text() == "new")
    assert read_files(target) == UPDATED_FILES


def test_recovery_leaves_a_store_that_another_program_has_rewritten(target):
    assert run_in_fork(publish_until_crash, target, True, 3, True) == 1
    Path(target, "zarr.json").write_text("foreign")
    os.utime(Path(target, "zarr.json"), (1, 1))
    files = read_files(target)
    with pytest.raises(OSError, match=r"changed .*zarr\.json") as caught:
        wait_for_publications(target)
    assert read_files(target) == files
    shutil.rmtree(str(caught.value).rpartition("remove ")[2])
    wait_for_publications(target)
    assert read_files(target) == files


@pytest.mark.parametrize("new_files", [{}, {"zarr.json": "foreign"}])
def test_recovery_drops_the_plan_of_a_store_that_was_removed(target, new_files):
    assert run_in_fork(publish_until_crash, target, True, 3, True) == 1
    os.rename(target, f"{target}.old")
    write_files(target, new_files)
    wait_for_publications(target)
    assert read_files(target) == new_files


def test_recovery_applies_a_plan_whose_first_rename_may_be_in_flight(target):
    assert run_in_fork(publish_until_crash, target, True, 2, True) == 1
    assert read_files(target) == OLD_FILES
    wait_for_publications(target)
    assert read_files(target) == UPDATED_FILES


def test_concurrent_attempt_survives_cleanup_and_cannot_undo_a_newer_write(tmp_path, target):
    with begin_attempt(target) as attempt, ThreadPoolExecutor(1) as pool:
        write_files(attempt.staged_path, {"zarr.json": "first"})
        pool.submit(publish_files, target, is_update=False).result()
        assert read_files(attempt.staged_path) == {"zarr.json": "first"}
        with pytest.raises(FileExistsError, match="another writer"):
            attempt.publish()
    assert read_files(target) == UPDATED_FILES
    assert os.listdir(tmp_path) == ["store[1]"]


def test_concurrent_updates_of_different_files_all_apply(target):
    barrier = threading.Barrier(4)

    def add_file(index):
        with begin_attempt(target) as attempt:
            write_files(attempt.staged_path, {f"w/c/{index}": "new"})
            barrier.wait()
            attempt.publish(())

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(add_file, range(4)))
    assert read_files(target) == OLD_FILES | {f"w/c/{index}": "new" for index in range(4)}


def test_staging_directory_of_another_host_is_removed_only_after_the_timeout(tmp_path, target):
    directory = tmp_path / f".store[1].reorder-{'0' * 16}-1-1-{'0' * 12}"
    directory.mkdir()
    publish_files(target, is_update=True)
    assert directory.exists()
    os.utime(directory, (0, directory.stat().st_mtime - owners.STAGING_IDLE_TIMEOUT - 1))
    publish_files(target, is_update=True)
    assert not directory.exists()


def test_late_task_cannot_reach_the_store(tmp_path, target):
    with begin_attempt(target) as attempt:
        os.mkdir(attempt.staged_path)
        writer = StagedFileWriter(attempt.staged_path, attempt.temporary_directory)
        for _ in range(2):
            writer.write_files([("t/c/0", [b"n", b"ew"])])
        attempt.publish(())
    with pytest.raises(FileNotFoundError):
        writer.write_files([("t/c/0", [b"late"])])
    assert read_files(target) == OLD_FILES | {"t/c/0": "new"}
    assert os.listdir(tmp_path) == ["store[1]"]


@pytest.mark.parametrize("is_update", [True, False])
def test_directory_that_cannot_be_renamed_is_staged_inside(monkeypatch, tmp_path, target, is_update):
    monkeypatch.setattr("reorder.files.posix.staging._is_renamable", lambda path: path != target)
    inode = os.stat(target).st_ino
    publish_files(target, is_update)
    assert (read_files(target), os.stat(target).st_ino) == (UPDATED_FILES, inode)
    assert sorted(os.listdir(target)) == ["t", "u", "v", "zarr.json"]


def test_replaced_files_keep_their_mode(target):
    os.chmod(target, 0o750)
    os.chmod(f"{target}/t/c/0", 0o640)
    publish_files(target, is_update=True)
    assert os.stat(f"{target}/t/c/0").st_mode & 0o777 == 0o640
    publish_files(target, is_update=False)
    assert os.stat(target).st_mode & 0o777 == 0o750


@pytest.mark.parametrize(
    ("path", "error_type"), [("", ValueError), ("memory://a", ValueError), (3, TypeError)]
)
def test_invalid_path_is_rejected(path, error_type):
    with pytest.raises(error_type, match="path"):
        resolve_path(path)
