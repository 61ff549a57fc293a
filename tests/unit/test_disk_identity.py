"""The position that a node derives from its directory."""

import os
import shutil
from contextlib import closing, nullcontext
from pathlib import Path

import pytest

from reorder.errors import ClusterError
from reorder.node.disk_identity import DiskIdentity, assign_history_id
from reorder.protocol.cluster import HistoryPosition
from reorder.protocol.identifiers import ID_BITS_PER_EPOCH
from reorder.storage.interface import CACHE_VERSION_ID
from reorder.storage.segment import create_segment_path, write_segment
from reorder.storage.store import BlockStore
from tests.unit.storage_harness import StoreHarness

KEYS = [(epoch << ID_BITS_PER_EPOCH, 0) for epoch in (3, 5)]


def write_segments(harness):
    for key in KEYS:
        harness.put(key, 100)
    harness.persist(KEYS)


def test_directory_of_an_earlier_release_opens_at_each_step_of_its_migration(tmp_path):
    with StoreHarness(tmp_path) as harness:
        write_segments(harness)
        identity = DiskIdentity(tmp_path, "node-0")
        assert identity.load_position() == HistoryPosition(0, 5, 0)
        (tmp_path / "identity").touch()
        assert identity.load_position() is None
        identity.record_position(HistoryPosition(7, 6, 2), "a", harness.store)
        harness.restart()
        assert identity.load_position() == HistoryPosition(7, 6, 2)
        assert len(list(tmp_path.glob("*.segment"))) == 2


def test_segments_that_are_newer_than_the_identity_are_kept_but_not_used(tmp_path):
    with StoreHarness(tmp_path) as harness:
        identity = DiskIdentity(tmp_path, "node-0")
        identity.record_position(HistoryPosition(7, 3, 2), "a", harness.store)
        write_segments(harness)
        assert identity.load_position() == HistoryPosition(7, 3, 2)
        with closing(BlockStore(tmp_path, 0, 0, lambda _: None, identity.orphan_paths)) as store:
            assert (store.get_keys(), list(tmp_path.glob("*.orphan"))) == (KEYS[:1], [])
            identity.record_position(HistoryPosition(8, 9, 2), "a", store)
        harness.restart()
        assert (harness.store.get_keys(), len(list(tmp_path.glob("*.orphan")))) == (KEYS[:1], 1)


@pytest.mark.parametrize("damage_file", [Path.unlink, lambda path: path.write_bytes(bytes(512))])
def test_position_survives_the_loss_of_the_identity_file(tmp_path, damage_file):
    with StoreHarness(tmp_path) as harness:
        DiskIdentity(tmp_path, "node-0").record_position(HistoryPosition(7, 6, 2), "a", harness.store)
        write_segments(harness)
    damage_file(tmp_path / "identity")
    assert DiskIdentity(tmp_path, "node-0").load_position() == HistoryPosition(7, 6, 2)
    (tmp_path / "identity").write_text("\n")
    assert DiskIdentity(tmp_path, "node-0").load_position() is None


def test_copy_over_a_directory_adds_its_token(tmp_path):
    def run_node(token):
        with StoreHarness(directory) as harness:
            DiskIdentity(directory, "node-0").record_position(
                HistoryPosition(token, 6, 0), "a", harness.store
            )
            write_segments(harness)

    def load_tokens():
        (identity := DiskIdentity(directory, "node-0")).load_position()
        return sorted(identity.tokens)

    (directory := tmp_path / "blocks").mkdir()
    run_node(1)
    shutil.copytree(directory, tmp_path / "backup")
    run_node(2)
    assert load_tokens() == [2]
    shutil.copytree(tmp_path / "backup", directory, dirs_exist_ok=True)
    assert load_tokens() == [1, 2]
    run_node(3)
    assert load_tokens() == [3]


@pytest.mark.parametrize(
    ("content", "expected_position"),
    [(None, HistoryPosition(0, 5, 0)), ('{"node_id":"node-0","position":[7,6,2]}', HistoryPosition(7, 6, 2))],
)
def test_directory_of_an_earlier_release_has_the_original_history_until_a_restore(
    tmp_path, content, expected_position
):
    with StoreHarness(tmp_path) as harness:
        write_segments(harness)
    if content is not None:
        (tmp_path / "identity").write_text(content)
    identity = DiskIdentity(tmp_path, "node-0")
    assert (identity.load_position(), identity.history_id) == (expected_position, "original")
    assign_history_id(tmp_path, "restored")
    assert (identity.load_position(), identity.history_id) == (expected_position, "restored")


@pytest.mark.parametrize(
    ("key", "contents", "is_refused"),
    [(KEYS[0], b"aa", False), (KEYS[0], b"ab", True), ((CACHE_VERSION_ID, 0), b"ab", False)],
)
def test_segments_of_one_block_must_have_equal_contents(tmp_path, key, contents, is_refused):
    for segment_key, data in ((KEYS[1], b"c"), (key, contents[:1]), (key, contents[1:])):
        write_segment(create_segment_path(tmp_path, segment_key), memoryview(data), lambda: False)
    Path(create_segment_path(tmp_path, key)).touch()  # A torn file has no checksum.
    with pytest.raises(ClusterError, match="different contents") if is_refused else nullcontext():
        assert DiskIdentity(tmp_path, "node-0").load_position() == HistoryPosition(0, 5, 0)


def test_backup_by_hard_links_keeps_its_position(tmp_path):
    with StoreHarness(tmp_path / "original") as harness:
        write_segments(harness)
        identity = DiskIdentity(harness.directory, "node-0")
        identity.record_position(HistoryPosition(7, 5, 1), "original", harness.store)
        harness.call(harness.store._writer.submit, lambda: None)
        shutil.copytree(harness.directory, tmp_path / "backup", copy_function=os.link)
        identity.record_position(HistoryPosition(8, 6, 2), "original", harness.store)
    assert DiskIdentity(tmp_path / "backup", "node-0").load_position() == HistoryPosition(7, 5, 1)
    assert DiskIdentity(tmp_path / "original", "node-0").load_position() == HistoryPosition(8, 6, 2)
