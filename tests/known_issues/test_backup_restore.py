"""Restores that can mix two histories, or were once refused without reason."""

import shutil
from contextlib import suppress

import pytest

import reorder as ro
from reorder.coordinator.record import Record
from reorder.node.disk_identity import DiskIdentity
from reorder.protocol.cluster import HistoryPosition
from tests.integration.test_backups import copy_directory, create_diverged_backups, invoke_restore
from tests.integration.test_restarts import check_range, start_cluster
from tests.unit.storage_harness import StoreHarness
from tests.unit.test_disk_identity import write_segments

pytestmark = pytest.mark.long


def test_incomplete_backup_of_an_earlier_release_is_restored_over_another_history(tmp_path):
    """The nodes were killed before they had written the array, so it is lost."""
    create_diverged_backups(tmp_path, has_token_files=False)
    for path in list(tmp_path.glob("backup-10/*/blocks/*.segment")):
        path.unlink()
    result = invoke_restore(tmp_path / "backup-10", tmp_path / "data")
    assert (result.exit_code, "must be empty" in result.output) == (1, True)
    assert invoke_restore(tmp_path / "backup-10", tmp_path / "restored").exit_code == 0
    with start_cluster(tmp_path / "restored") as cluster, pytest.raises(ro.DataLostError):
        check_range(cluster, 10)

    # The blocks of the other history have the keys that the backup lacks.
    shutil.rmtree(tmp_path / "restored/node-0")
    shutil.copytree(tmp_path / "data/node-0", tmp_path / "restored/node-0")
    with pytest.raises(ro.ClusterError, match="history_id=original"):
        start_cluster(tmp_path / "restored").close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a segment does not name its history")
def test_manual_copy_of_an_incomplete_backup_over_release_0_3_is_refused(tmp_path):
    create_diverged_backups(tmp_path, has_token_files=False)
    for path in list(tmp_path.glob("backup-10/*/blocks/*.segment")):
        path.unlink()
    copy_directory(tmp_path / "backup-10", tmp_path / "data")
    with suppress(ro.ClusterError), start_cluster(tmp_path / "data") as cluster:
        check_range(cluster, 10)


@pytest.mark.parametrize("election_count", [64, 65])
def test_history_of_a_replaced_disk_continues_that_of_an_old_backup(tmp_path, election_count):
    for name, token in (("backup", 1), ("blocks", 1 + election_count)):
        with StoreHarness(tmp_path / name) as harness:
            position = HistoryPosition(token, 5 + token, 0)
            DiskIdentity(tmp_path / name, "node-0").record_position(position, "original", harness.store)
            write_segments(harness)
    shutil.copytree(tmp_path / "backup", tmp_path / "blocks", dirs_exist_ok=True)
    positions = {item: HistoryPosition(item, 5 + item, 0) for item in range(1, token)}
    record = Record(history_token=token, final_positions=positions)
    identity = DiskIdentity(tmp_path / "blocks", "node-0")
    assert record.contains_position(identity.load_position())
    assert sorted(identity.tokens) == [1, token]
    assert all(record.contains_position(HistoryPosition(item, 0, 0)) for item in identity.tokens)
