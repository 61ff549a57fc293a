"""The encryption of a coordinator's log."""

import pytest

from reorder.consensus.encrypted_disk import EncryptedDisk
from reorder.consensus.log import Log, LogEntry, LogSnapshot

SECRET = bytes(range(32))
ENTRIES = [LogEntry(1, b"password of a custom reader"), LogEntry(1, b"second")]


class MemoryDisk:
    error = None

    def __init__(self, data=b""):
        self.data = data

    def read(self):
        return self.data, True

    def write(self, data, replace, is_voting, on_durable):
        self.data = data if replace else self.data + data


def open_log(disk, secret=SECRET):
    return Log(EncryptedDisk(disk, secret), lambda: None)


def write_entries(log):
    log.install_snapshot(LogSnapshot(1, 0, (("a",),), b"password in the state"))
    for index, entry in enumerate(ENTRIES, 2):
        log.write_entries(index, [entry])
    log.mark_current()


def test_opening_a_released_log_encrypts_it_and_keeps_its_entries():
    write_entries(Log(disk := MemoryDisk(), lambda: None))
    assert disk.data.count(b"password") == 2
    for _ in range(2):
        log = open_log(disk)
        assert b"password" not in disk.data
        assert (log.is_current, log.snapshot.state) == (True, b"password in the state")
        assert log.get_entries(2) == ENTRIES


def test_damaged_log_keeps_a_prefix_and_is_not_current():
    write_entries(open_log(disk := MemoryDisk()))
    # A damaged version number is refused, as in any version.
    for offset in [*range(8), *range(12, len(disk.data))]:
        (damaged := bytearray(disk.data))[offset] ^= 1
        log = open_log(MemoryDisk(bytes(damaged)))
        assert not log.is_current
        assert log.get_entries(log.snapshot.index + 1) in ([], ENTRIES[:1], ENTRIES)
    log = open_log(MemoryDisk(disk.data[:-1]))
    assert (log.is_current, log.get_entries(2)) == (False, ENTRIES[:1])


def test_log_is_refused_and_kept_without_its_key():
    write_entries(open_log(disk := MemoryDisk()))
    data = disk.data
    with pytest.raises(ValueError, match="another connection file"):
        open_log(disk, bytes(32))
    with pytest.raises(ValueError, match="format version 3"):
        Log(disk, lambda: None)
    assert disk.data == data
