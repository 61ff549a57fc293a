"""Publication, recovery and the fencing of late tasks, without a cluster."""

import errno
import multiprocessing
import os
from pathlib import Path
from types import SimpleNamespace

import numpy as np
import pytest
import zarr

from reorder.files.posix import staging
from reorder.files.posix.staging import begin_attempt, recover_target, resolve_path
from reorder.files.zarr_metadata import get_layout
from reorder.files.zarr_sink import ZarrSink


def write_directory(path, text):
    os.mkdir(path)
    Path(path, "file").write_text(text)


def reject_exchange(first, second):
    raise OSError(errno.EINVAL, "unsupported")


def publish_until_crash(target, rename_limit, has_exchange):
    """Terminate the process before rename number rename_limit, counted from the start of publish."""
    if not has_exchange:
        staging.exchange_paths = reject_exchange
    with begin_attempt(target) as attempt:
        write_directory(attempt.staged_path, "new")
        rename, renames = os.rename, []

        def rename_or_exit(source, destination):
            if len(renames) == rename_limit:
                os._exit(1)
            renames.append(source)
            rename(source, destination)

        os.rename = rename_or_exit
        attempt.publish()


@pytest.mark.parametrize(
    ("has_exchange", "rename_limit", "expected"),
    [(True, 0, "new"), (False, 0, "old"), (False, 1, "old"), (False, 2, "new")],
)
def test_crash_during_publication_leaves_one_whole_version(tmp_path, has_exchange, rename_limit, expected):
    target = str(tmp_path / "store")
    write_directory(target, "old")
    process = multiprocessing.get_context("fork").Process(
        target=publish_until_crash, args=(target, rename_limit, has_exchange)
    )
    process.start()
    process.join(30)
    assert process.exitcode == 1
    recover_target(target)
    assert Path(target, "file").read_text() == expected
    assert os.listdir(tmp_path) == ["store"]


def test_concurrent_attempt_survives_recovery_and_cannot_undo_a_newer_write(tmp_path):
    target = str(tmp_path / "store[1]")
    write_directory(target, "old")
    with begin_attempt(target) as first:
        write_directory(first.staged_path, "first")
        with begin_attempt(target) as second:
            write_directory(second.staged_path, "second")
            second.publish()
        assert Path(first.staged_path, "file").read_text() == "first"
        with pytest.raises(FileExistsError, match="another writer"):
            first.publish()
    assert Path(target, "file").read_text() == "second"
    assert os.listdir(tmp_path) == ["store[1]"]


def test_late_task_cannot_reach_the_store(tmp_path):
    directory = str(tmp_path / "store")
    stored = zarr.create_array(directory, shape=(4, 4), chunks=(2, 2), dtype="f8")
    context = SimpleNamespace(region=((0, 4), (0, 4)))
    with begin_attempt(directory) as attempt:
        sink = ZarrSink(directory, attempt.temporary_directory, get_layout(stored), (0, 0))
        sink(context, np.ones((4, 4)))
        sink(context, np.ones((4, 4)))
    with pytest.raises(FileNotFoundError):
        sink(context, np.zeros((4, 4)))
    np.testing.assert_array_equal(stored[...], np.ones((4, 4)))
    assert os.listdir(tmp_path) == ["store"]


@pytest.mark.parametrize(
    ("path", "error_type"), [("", ValueError), ("memory://a", ValueError), (3, TypeError)]
)
def test_invalid_path_is_rejected(path, error_type):
    with pytest.raises(error_type, match="path"):
        resolve_path(path)
