"""The block store on a disk that corrupts bytes, loses files, fails or stalls."""

import errno
import os
import random
import shutil
import tempfile
import threading
from functools import partial
from unittest.mock import Mock

import pytest

from reorder.node.machine import SHORTAGE_TIMEOUT, NodeMachine
from reorder.protocol.cluster import Catalog, Member, Shard, View
from reorder.protocol.messages import Replicate, Report
from reorder.storage import segment
from reorder.storage.interface import CorruptSegmentError, StorageFullError
from reorder.storage.mapper import LocationMapper
from reorder.storage.segment import write_segment
from reorder.storage.store import BlockStore
from tests.unit import storage_harness
from tests.unit.scripted_node import make_version
from tests.unit.storage_harness import KIB, MIB, StoreHarness, corrupt_file, make_bytes

KEY = (1, 0)
BLOCK_BYTES = 128 * KIB


def corrupt_location(location, offset=100):
    """A device changes no modification time."""
    status = os.stat(location.path)
    corrupt_file(location.path, location.offset + offset)
    os.utime(location.path, ns=(status.st_atime_ns, status.st_mtime_ns))


def put_overflow_block(harness, key):
    harness.put(key, BLOCK_BYTES)
    harness.wait_until(lambda: harness.get_location(key).overflow_checksum is not None)
    return harness.get_location(key)


def test_segment_is_verified_at_each_use(tmp_path):
    with StoreHarness(tmp_path) as harness:
        harness.put(KEY, BLOCK_BYTES)
        harness.persist([KEY])
        harness.restart()
        location = harness.store.acquire(KEY).location
        mapper = LocationMapper(harness.store.get_arena_descriptors())
        assert mapper.map_input(location) == harness.read(KEY) == make_bytes(KEY, BLOCK_BYTES)
        mapper.finish_task()
        corrupt_location(location)
        assert harness.read(KEY) is None
        with pytest.raises(CorruptSegmentError):
            mapper.map_input(location)


@pytest.mark.parametrize("seed", range(4))
def test_corrupt_overflow_blocks_reach_no_reader(tmp_path, seed):
    generator, keys = random.Random(seed), [(1, index) for index in range(8)]
    with StoreHarness(tmp_path / "owner", 0) as owner, StoreHarness(tmp_path / "peer") as peer:
        locations = {key: put_overflow_block(owner, key) for key in keys}
        saved_key, *corrupt_keys = generator.sample(keys, 4)
        for key in (saved_key, *corrupt_keys):
            corrupt_location(locations[key], generator.randrange(BLOCK_BYTES))
            assert owner.read(key) is None
            assert not peer.call(peer.store.copy_from, locations[key], 0, peer.store.allocate(BLOCK_BYTES))
            for harness in (owner, peer):
                with pytest.raises(CorruptSegmentError):
                    LocationMapper(harness.store.get_arena_descriptors()).map_input(locations[key])
        assert "corrupt" in owner.persist([saved_key])
        owner.store.discard_segment(locations[saved_key].path)
        owner.wait_until(lambda: len(owner.store.get_keys()) == 4)
        for key in set(keys) - {saved_key, *corrupt_keys}:
            assert owner.read(key) == make_bytes(key, BLOCK_BYTES)
            assert peer.call(peer.store.copy_from, locations[key], 0, peer.store.allocate(BLOCK_BYTES))


@pytest.mark.parametrize("damage_file", [os.unlink, lambda path: corrupt_file(path, 100)])
def test_damaged_segment_is_written_again_before_it_counts_as_durable(tmp_path, damage_file):
    with StoreHarness(tmp_path) as harness:
        harness.put(KEY, BLOCK_BYTES)
        harness.advance_time(6)
        harness.wait_for_writes()
        damage_file(*harness.list_files())
        assert harness.persist([KEY]) is None
        harness.restart()
        assert harness.read(KEY) == make_bytes(KEY, BLOCK_BYTES)


def test_final_save_exceeds_the_disk_limit_and_continues_after_an_error(tmp_path):
    keys = [(2, index) for index in range(300)]
    with StoreHarness(tmp_path, disk_bytes=256 * KIB) as harness:
        harness.put(KEY, BLOCK_BYTES)
        harness.persist([KEY])
        harness.restart()
        for key in keys:
            harness.put(key, KIB)
        harness.persist(keys[:1])
        for path in harness.list_files():
            path.unlink()
        assert "missing" in harness.call(harness.store.persist_before_exit, [*keys, KEY])
        harness.restart()
        assert [harness.read(key) for key in keys] == [make_bytes(key, KIB) for key in keys]
        harness.put(KEY, KIB)
        assert harness.persist([KEY]) is None


def test_write_that_an_allocation_cancels_is_not_restarted(tmp_path):
    with StoreHarness(tmp_path, MIB, 400 * KIB) as harness:
        for index in range(4):
            harness.put((1, index), 256 * KIB)
        for is_wait_expected in (True, False):
            output = harness.store.allocate(256 * KIB)
            harness.store.release_memory(256 * KIB)
            assert harness.store.is_releasing_memory() == is_wait_expected
            harness.store.release(output)
            harness.wait_until(lambda: not harness.store.is_releasing_memory())


def test_stalled_write_marks_the_disk_and_then_fails(tmp_path, monkeypatch):
    has_started, can_finish, results = threading.Event(), threading.Event(), []
    monkeypatch.setattr(os, "fsync", lambda _: has_started.set() or can_finish.wait())
    with StoreHarness(tmp_path) as harness:
        try:
            harness.put(KEY, BLOCK_BYTES)
            harness.store.persist([KEY], results.append)
            has_started.wait()
            harness.advance_time(1000)
            assert harness.store.get_disk_error() is None
            for result_count in (0, 1):
                for _ in range(30):
                    harness.advance_time(1)
                harness.run_callbacks()
                assert "no progress" in harness.store.get_disk_error()
                assert len(results) == result_count
            assert "no progress" in results[0]
        finally:
            can_finish.set()
        assert harness.persist([KEY]) is None
        harness.advance_time(1)
        assert harness.store.get_disk_error() is None


def test_failed_file_system_is_reported_and_memory_stays_usable(tmp_path, monkeypatch):
    def raise_io_error(*arguments, **options):
        raise OSError(errno.EIO, "Input/output error")

    with StoreHarness(tmp_path) as harness:
        harness.put(KEY, BLOCK_BYTES)
        descriptors, pread = harness.store.get_arena_descriptors(), os.pread
        monkeypatch.setattr(os, "fsync", raise_io_error)
        monkeypatch.setattr(tempfile, "TemporaryFile", raise_io_error)
        monkeypatch.setattr(
            os, "pread", lambda fd, *rest: (raise_io_error if fd == descriptors[1] else pread)(fd, *rest)
        )
        assert LocationMapper(descriptors).map_input(harness.get_location(KEY)) == make_bytes(
            KEY, BLOCK_BYTES
        )
        assert harness.persist([KEY]) is not None
        harness.wait_until(harness.store.get_disk_error)
        monkeypatch.undo()
        harness.advance_time(6)
        harness.wait_until(lambda: harness.store.get_disk_error() is None)


@pytest.mark.parametrize("moment", ["read", "start", "durable write", "unmount"])
def test_segment_outlasts_read_errors_and_returns(tmp_path, monkeypatch, moment):
    def check_directory():
        directory.stat()

    directory, io_error = tmp_path / "blocks", Mock(side_effect=OSError(errno.EIO, "Input/output error"))
    monkeypatch.setattr(storage_harness, "BlockStore", partial(BlockStore, check_directory=check_directory))
    with StoreHarness(directory) as harness:
        harness.put(KEY, BLOCK_BYTES)
        assert harness.persist([KEY]) is None
        harness.restart()
        path = harness.get_location(KEY).path
        with monkeypatch.context() as outage:
            if moment == "unmount":
                directory.rename(tmp_path / "absent")
            else:
                outage.setattr(segment, "open", io_error, raising=False)
            if moment == "start":
                harness.restart()
            elif moment == "durable write":
                assert harness.persist([KEY]) is not None
            else:
                assert harness.read(KEY) is None
                harness.store.discard_segment(path)
            for _ in range(3):
                harness.advance_time(60)
                harness.call(harness.store._cleaner.submit, lambda: None)
            assert KEY not in harness.store
        if moment == "unmount":
            (tmp_path / "absent").rename(directory)
        harness.store.set_loss_handler(handler := Mock())
        harness.wait_until(lambda: harness.advance_time(1) or KEY in harness.store)
        assert harness.read(KEY) == make_bytes(KEY, BLOCK_BYTES) and handler.called


def test_unreadable_segment_is_deleted_with_its_version(tmp_path, monkeypatch):
    with StoreHarness(tmp_path) as harness:
        harness.put(KEY, BLOCK_BYTES)
        assert harness.persist([KEY]) is None
        monkeypatch.setattr(segment, "open", Mock(side_effect=OSError(errno.EIO, "")), raising=False)
        harness.restart()
        assert harness.list_files()
        harness.store.discard_version(KEY[0])
        harness.wait_until(lambda: not harness.list_files())


def test_missing_directory_is_a_failed_disk(tmp_path):
    with StoreHarness(tmp_path / "blocks") as harness:
        harness.put(KEY, BLOCK_BYTES)
        harness.directory.rmdir()
        assert harness.persist([KEY]) is not None
        harness.wait_until(harness.store.get_disk_error)
        assert "No such file" in harness.store.get_disk_error()


@pytest.mark.parametrize("block_count", [1, 32])
def test_durable_batch_waits_for_the_disk_in_bounded_steps(tmp_path, monkeypatch, block_count):
    step_sizes = [0]

    def record_range(descriptor, offset, nbytes, wait):
        step_sizes[-1] += nbytes
        step_sizes.extend([0] * wait)

    monkeypatch.setattr("reorder.storage.segment_writer.MAX_QUEUED_BYTES", 64 * KIB)
    monkeypatch.setattr("reorder.storage.segment_writer.start_writeback", record_range)
    with StoreHarness(tmp_path) as harness:
        for index in range(block_count):
            harness.put((1, index), MIB // block_count)
        assert harness.persist(harness.store.get_keys()) is None
    assert max(step_sizes) < 128 * KIB < MIB < sum(step_sizes)


def test_failed_overflow_file_is_a_failed_disk(tmp_path, monkeypatch):
    with StoreHarness(tmp_path, 0) as harness:
        monkeypatch.setattr(os, "posix_fallocate", Mock(side_effect=OSError(errno.EIO, "Input/output error")))
        with pytest.raises(StorageFullError):
            harness.put(KEY, BLOCK_BYTES)
        harness.wait_until(harness.store.get_disk_error)


def test_shortage_lasts_until_the_file_system_has_room_for_the_former_blocks(tmp_path, monkeypatch):
    def measure_space(free_bytes):
        monkeypatch.setattr("shutil.disk_usage", lambda _: Mock(free=free_bytes))
        harness.wait_until(
            lambda: harness.advance_time(1) or harness.get_metric("disk_free_bytes") == free_bytes
        )
        return harness.get_metric("disk_missing_bytes")

    with StoreHarness(tmp_path, 0) as harness:
        put_overflow_block(harness, KEY)
        monkeypatch.setattr(os, "posix_fallocate", Mock(side_effect=OSError(errno.ENOSPC, "No space")))
        with pytest.raises(StorageFullError):
            harness.store.allocate(BLOCK_BYTES)
        harness.store.discard(KEY)
        assert measure_space(2 * BLOCK_BYTES - 1) > 2 * BLOCK_BYTES
        assert measure_space(3 * BLOCK_BYTES) == 0
        assert measure_space(4 * BLOCK_BYTES) == 0  # The leader may be waiting for more.


def test_shortage_lasts_while_the_next_write_reserves_the_missing_space(tmp_path, monkeypatch):
    with StoreHarness(tmp_path) as harness:
        keys = [(1, 0), (1, 1)]
        for key in keys:
            harness.put(key, BLOCK_BYTES)
        error = OSError(errno.ENOSPC, "No space")
        monkeypatch.setattr("reorder.storage.segment_writer.write_segment", Mock(side_effect=error))
        assert harness.persist(keys[:1]) is not None
        harness.store.persist(keys, Mock())
        assert harness.get_metric("disk_missing_bytes")


def test_write_in_progress_does_not_count_as_room_on_a_full_file_system(tmp_path, monkeypatch):
    def fail_write(*arguments):
        is_write_allowed.wait()
        raise OSError(errno.ENOSPC, "No space")

    is_write_allowed = threading.Event()
    with StoreHarness(tmp_path) as harness:
        harness.put(KEY, BLOCK_BYTES)
        monkeypatch.setattr("reorder.storage.segment_writer.write_segment", fail_write)
        is_write_allowed.set()
        assert harness.persist([KEY]) is not None
        is_write_allowed.clear()
        try:
            harness.store.persist([KEY], Mock())
            monkeypatch.setattr("shutil.disk_usage", lambda _: Mock(free=BLOCK_BYTES // 2))
            harness.wait_until(
                lambda: harness.advance_time(1) or harness.get_metric("disk_free_bytes") == BLOCK_BYTES // 2
            )
            assert harness.get_metric("disk_missing_bytes") > BLOCK_BYTES
        finally:
            is_write_allowed.set()


def test_shortage_lasts_until_the_file_system_has_inodes_for_the_former_blocks(tmp_path, monkeypatch):
    def measure_space(free_inode_count):
        free_bytes = (1 << 40) + free_inode_count
        monkeypatch.setattr(os, "statvfs", lambda _: Mock(f_files=100, f_favail=free_inode_count))
        for measured_bytes in (free_bytes, 2 * free_bytes):  # The first measurement may have begun earlier.
            monkeypatch.setattr("shutil.disk_usage", Mock(return_value=Mock(free=measured_bytes)))
            harness.wait_until(
                lambda nbytes=measured_bytes: (
                    harness.advance_time(1) or harness.get_metric("disk_free_bytes") == nbytes
                )
            )
        return harness.get_metric("disk_missing_bytes")

    with StoreHarness(tmp_path) as harness:
        keys = [(1, index) for index in range(4)]
        for key in keys:
            harness.put(key, BLOCK_BYTES)
        assert harness.persist(keys[:3]) is None
        error = OSError(errno.ENOSPC, "No space")
        monkeypatch.setattr("reorder.storage.segment_writer.write_segment", Mock(side_effect=error))
        assert harness.persist(keys) is not None
        assert measure_space(0)
        harness.store.discard_version(1)
        assert measure_space(3)
        assert not measure_space(10)


def test_node_delays_the_fault_of_a_failed_disk_so_that_its_shards_can_move(tmp_path):
    def get_reports(now):
        machine.advance(now)
        return [call.args[1] for call in network.send.call_args_list if type(call.args[1]) is Report]

    member, network = Member("a", 0, "a", "a", "a", 1, MIB, MIB, ()), Mock()
    version = make_version(1, (1,), (1,))
    with StoreHarness(tmp_path / "blocks") as harness:
        machine = NodeMachine(member, ["coordinator"], network, Mock(), harness.store, Mock())
        machine._handle_notice(View(1, (member,), (Shard((0,)),), 1, "driver", Catalog()))
        harness.put((version.id, 0), version.nbytes)
        harness.directory.rmdir()
        machine.handle_message("driver", Replicate(1, None, 2, 1, [version], True), 0.0)
        harness.wait_until(lambda: get_reports(0.0) or harness.store.get_disk_error())
        harness.wait_until(lambda: machine._epoch.context.tree.replicas.fault)
        assert get_reports(1.0) == []
        assert "No such file" in repr(get_reports(1.0 + SHORTAGE_TIMEOUT))


def test_copy_without_hard_links_gets_them_back_if_it_exceeds_the_disk_limit(tmp_path):
    keys = [(version_id, index) for version_id in range(1, 9) for index in range(2)]
    with StoreHarness(tmp_path / "original") as harness:
        for key in keys:
            harness.put(key, BLOCK_BYTES) if key[0] == 1 else harness.store.alias(key, (1, key[1]))
        assert harness.persist(keys) is None
        expected_bytes = harness.get_metric("disk_used_bytes")
    directory = shutil.copytree(tmp_path / "original", tmp_path / "copy")
    corrupt_file(min(directory.glob("*.segment"), key=os.path.getmtime), 100)
    expected_contents = {path: path.read_bytes() for path in directory.glob("*.segment")}
    with StoreHarness(directory, 0, 4 * BLOCK_BYTES) as harness:
        assert sorted(harness.store.get_keys()) == keys
        assert harness.get_metric("disk_used_bytes") == 3 * expected_bytes // 2
    assert {path: path.read_bytes() for path in directory.glob("*.segment*")} == expected_contents
    assert len({path.stat().st_ino for path in expected_contents}) == 3


def test_equal_blocks_of_different_indices_are_not_linked(tmp_path):
    with StoreHarness(tmp_path / "original") as harness:
        harness.put(KEY, BLOCK_BYTES)
        for key in (keys := [(1, 0), (1, 1), (2, 0), (2, 1)]):
            harness.store.alias(key, KEY)
        assert harness.persist(keys) is None
    with StoreHarness(shutil.copytree(tmp_path / "original", tmp_path / "copy"), 0, BLOCK_BYTES) as harness:
        assert harness.store.get_aliases((2, 1), 16) == [(1, 1)]


@pytest.mark.parametrize(("method_name", "block_count"), [("persist_before_exit", 132), ("persist", 100)])
def test_save_of_overflow_blocks_needs_only_the_disk_limit_and_the_memory(
    tmp_path, monkeypatch, method_name, block_count
):
    def write_within_capacity(path, data, is_cancelled):
        used_bytes = sum(item.stat().st_size for item in tmp_path.glob("*.segment"))
        if used_bytes + harness.store._overflow.used_bytes + len(data) > sum(harness.limits):
            raise OSError(errno.ENOSPC, "No space")
        return write_segment(path, data, is_cancelled)

    monkeypatch.setattr("reorder.storage.segment_writer.FILE_SYSTEM_RESERVE_BYTES", 1 << 60)
    monkeypatch.setattr("reorder.storage.segment_writer.write_segment", write_within_capacity)
    with StoreHarness(tmp_path, MIB, 16 * MIB) as harness:
        for key in (keys := [(1, index) for index in range(block_count)]):
            harness.put(key, BLOCK_BYTES)
        assert harness.call(getattr(harness.store, method_name), keys[::-1]) is None
        harness.restart()
        assert sorted(harness.store.get_keys()) == keys


def test_segments_with_equal_inode_numbers_stay_separate_blocks(tmp_path, monkeypatch):
    with StoreHarness(tmp_path) as harness:
        for key in (keys := [(1, 0), (2, 0)]):
            harness.put(key, BLOCK_BYTES)
        assert harness.persist(keys) is None
        with monkeypatch.context() as patch:
            patch.setattr("pathlib.Path.stat", lambda *_, **options: os.stat(tmp_path))
            harness.restart()
        assert all(harness.read(key) == make_bytes(key, BLOCK_BYTES) for key in keys)
