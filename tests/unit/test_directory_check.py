"""A server accepts its own directory after a remount, and no other directory on the new device."""

import asyncio
import os
import shutil
from contextlib import closing, contextmanager
from unittest.mock import patch

import pytest

from reorder.consensus.disk import FileDisk
from reorder.deploy.directories import lock_directory
from reorder.durability import make_directory_check
from tests.support import wait_until


@contextmanager
def patch_device_number():
    """Make descriptors report another st_dev than their paths, as those of an earlier FUSE mount do."""
    original_fstat = os.fstat

    def stat_descriptor(descriptor):
        status = original_fstat(descriptor)
        return os.stat_result((*status[:2], status.st_dev + 1, *status[3:]))

    with patch.object(os, "fstat", stat_descriptor):
        yield


@pytest.fixture
def directory(tmp_path):
    def has_clock_advanced():
        (tmp_path / "clock").touch()
        return (tmp_path / "clock").stat().st_ctime_ns > (tmp_path / "data/process.lock").stat().st_ctime_ns

    os.close(lock_directory(tmp_path / "data"))
    wait_until(has_clock_advanced)
    return tmp_path / "data"


def test_remounted_directory_is_accepted(directory):
    with patch_device_number():
        check_directory = make_directory_check(directory)
        (directory / "blocks").mkdir()
        check_directory()


def test_log_is_compacted_after_a_remount(directory):
    async def compact_log():
        with patch_device_number(), closing(FileDisk(directory)) as disk:
            disk.write(b"snapshot", True, True, lambda: None)
        return disk.error

    assert asyncio.run(compact_log()) is None
    assert (directory / "record.log").read_bytes() == b"snapshot"


@pytest.mark.parametrize("replacement", ["missing", "empty", "copy", "locked_again"])
def test_other_directory_on_a_new_device_is_refused(directory, replacement):
    with patch_device_number():
        check_directory = make_directory_check(directory)
    original_directory = directory.rename(directory.with_name("original"))
    if replacement == "empty":
        directory.mkdir()
    elif replacement == "copy":
        shutil.copytree(original_directory, directory)
    elif replacement == "locked_again":
        os.close(lock_directory(original_directory.rename(directory)))
    with patch_device_number(), pytest.raises(OSError, match=r"was replaced|No such file"):
        check_directory()


def test_directory_without_a_lock_file_is_refused_on_a_new_device(tmp_path):
    with patch_device_number(), pytest.raises(OSError, match="was replaced"):
        make_directory_check(tmp_path)()
