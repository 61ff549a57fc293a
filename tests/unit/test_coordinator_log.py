import asyncio
import errno
import os
import shutil
import threading
from contextlib import closing
from random import Random
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from reorder.consensus import disk as disk_module
from reorder.consensus.disk import FileDisk
from reorder.consensus.log import Log, LogEntry, LogSnapshot
from reorder.consensus.messages import AppendRequest
from reorder.consensus.replica import Replica
from tests.support import wait_until


class MemoryDisk:
    def __init__(self, content=b""):
        self.content = content
        self.callbacks = []

    def read(self):
        return self.content, True

    def write(self, data, replace, is_voting, on_durable):
        self.content = data if replace else self.content + data
        self.callbacks.append(on_durable)


def open_log(disk):
    return Log(disk, lambda: None)


def write_sample_log():
    """Return the content, and the file size after each entry."""
    disk = MemoryDisk()
    log = open_log(disk)
    log.install_snapshot(LogSnapshot(1, 0, (("a:1",),), b"state"))
    log.set_vote(3, 7)
    sizes = []
    for index in range(2, 6):
        log.write_entries(index, [LogEntry(3, bytes([index]))])
        sizes.append(len(disk.content))
    return disk.content, sizes


@pytest.mark.parametrize(
    ("previous_term", "previous_author", "history_id", "expected_last_index"),
    [(5, 7, "a", 11), (4, 7, "a", 10), (6, 7, "a", 10), (5, 8, "a", 10), (5, 7, "b", 10)],
)
def test_follower_refuses_another_history(previous_term, previous_author, history_id, expected_last_index):
    disk = MemoryDisk()
    disk.error = None
    open_log(disk).install_snapshot(LogSnapshot(10, 5, (("a:1", "b:1", "c:1"),), b"state", 7, "a"))
    replica = Replica("a:1", Mock(), Mock(), disk, Random(0))
    request = AppendRequest(9, 0, 10, previous_term, [LogEntry(9)], None, 11, 0, previous_author, history_id)
    replica.handle_message("b:1", request, 0.0)
    assert replica.log.last_index == expected_last_index
    assert (replica.mismatch is None) == (expected_last_index == 11)


def test_log_survives_a_restart():
    log = open_log(MemoryDisk(write_sample_log()[0]))
    assert (log.term, log.voted_for, log.snapshot.state, log.is_current) == (3, 7, b"state", True)
    assert [entry.command for entry in log.get_entries(2)] == [b"\2", b"\3", b"\4", b"\5"]


def test_torn_tail_is_removed():
    content, sizes = write_sample_log()
    for size in range(sizes[0], len(content)):
        disk = MemoryDisk(content[:size])
        log = open_log(disk)
        assert log.last_index == 1 + sum(end <= size for end in sizes)
        assert log.is_current == (size in sizes)
        log.write_entries(log.last_index + 1, [LogEntry(4, b"next")])
        assert open_log(MemoryDisk(disk.content)).get_entries(2) == log.get_entries(2)


def test_any_corrupt_byte_makes_the_log_an_untrusted_prefix():
    content, _ = write_sample_log()
    entries = open_log(MemoryDisk(content)).get_entries(2)
    for offset in [*range(8), *range(12, len(content))]:
        damaged = bytearray(content)
        damaged[offset] ^= 0x10
        log = open_log(MemoryDisk(bytes(damaged)))
        assert not log.is_current
        assert log.get_entries(log.snapshot.index + 1) == entries[: max(0, log.last_index - 1)]


def test_unknown_format_version_is_refused():
    with pytest.raises(ValueError, match="format version 9, expected 1, 2, 4 or 5"):
        open_log(MemoryDisk(b"REORDLOG\x09\0\0\0"))


def test_sync_of_overwritten_entries_does_not_count():
    disk = MemoryDisk(write_sample_log()[0])
    log = open_log(disk)
    log.write_entries(4, [LogEntry(4), LogEntry(4)])
    durable_indices = []
    for callback in disk.callbacks:
        callback()
        durable_indices.append(log.durable_index)
    assert durable_indices == [3, 5]


async def read_and_write(directory, is_voting=True):
    with closing(FileDisk(directory)) as disk:
        result = disk.read()
        disk.write(b"a", True, is_voting, lambda: None)
        disk.write(b"b", False, is_voting, lambda: None)
    return result


def test_stamp_is_valid_only_for_the_files_of_a_voting_replica(tmp_path):
    directory = tmp_path / "replica"
    assert asyncio.run(read_and_write(directory)) == (b"", False)
    assert asyncio.run(read_and_write(directory, is_voting=False)) == (b"ab", True)
    assert asyncio.run(read_and_write(directory)) == (b"ab", False)
    shutil.copytree(directory, tmp_path / "copy")
    assert asyncio.run(read_and_write(tmp_path / "copy")) == (b"ab", False)


def test_directory_is_locked(tmp_path):
    async def open_twice():
        with closing(FileDisk(tmp_path)), pytest.raises(RuntimeError, match="in use by another coordinator"):
            FileDisk(tmp_path)

    asyncio.run(open_twice())


@pytest.mark.parametrize("function_name", ["write", "fdatasync"])
def test_failed_write_is_acknowledged_only_after_a_retry(tmp_path, monkeypatch, function_name):
    monkeypatch.setattr(disk_module, "RETRY_INTERVAL", 0.01)
    write, failures = os.write, []

    def raise_no_space(descriptor, data=b"??"):
        write(descriptor, data[:1])
        failures.append(descriptor)
        raise OSError(errno.ENOSPC, "No space left on device")

    async def write_during_failure():
        acknowledgements = asyncio.Queue()
        with closing(FileDisk(tmp_path)) as disk:
            disk.write(b"first", True, True, lambda: acknowledgements.put_nowait(1))
            await acknowledgements.get()
            with monkeypatch.context() as patch:
                patch.setattr(
                    disk_module, "os", SimpleNamespace(**vars(os) | {function_name: raise_no_space})
                )
                disk.write(b" second", False, True, lambda: acknowledgements.put_nowait(2))
                while len(failures) < 3:
                    await asyncio.sleep(0.001)
                disk.write(b" third", False, True, lambda: acknowledgements.put_nowait(3))
                assert "No space left" in disk.error
                assert acknowledgements.empty()
            assert [await acknowledgements.get() for _ in range(2)] == [2, 3]
            assert (disk.error, disk.read()) == (None, (b"first second third", True))

    asyncio.run(write_during_failure())


def test_stalled_write_is_an_error_until_it_finishes(tmp_path, monkeypatch):
    can_finish = threading.Event()
    monkeypatch.setattr(disk_module, "WRITE_TIMEOUT", 0.01)
    monkeypatch.setattr(os, "fdatasync", lambda _: can_finish.wait())

    async def write_during_stall():
        is_durable = asyncio.Event()
        with closing(FileDisk(tmp_path)) as disk:
            disk.write(b"first", True, True, is_durable.set)
            try:
                assert "has not finished" in wait_until(lambda: disk.error)
            finally:
                can_finish.set()
            await is_durable.wait()
            assert disk.error is None

    asyncio.run(write_during_stall())
