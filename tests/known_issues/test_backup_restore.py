"""Open bugs of restores. The README's known issues describe them."""

import shutil
from contextlib import suppress

import pytest

import reorder as ro
from reorder.coordinator.record import Record
from reorder.node.history_files import has_diverged_histories, record_token
from reorder.protocol.cluster import HistoryPosition
from tests.integration.test_restarts import (
    check_range,
    restore_without_history_files,
    start_cluster,
)

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a segment does not name its history")
def test_incomplete_backup_of_an_earlier_release_is_restored_over_another_history(tmp_path):
    """The nodes were killed before they had written the array, so it is lost."""
    restore_without_history_files(tmp_path)
    for path in tmp_path.glob("backup-10/*/blocks/*.segment"):
        (tmp_path / "data" / path.relative_to(tmp_path / "backup-10")).unlink()
    with suppress(ro.ClusterError), start_cluster(tmp_path / "data") as cluster:
        check_range(cluster, 10)


@pytest.mark.parametrize(
    "election_count",
    [
        64,
        pytest.param(
            65, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a view has 64 tokens")
        ),
    ],
)
def test_history_of_a_replaced_disk_continues_that_of_an_old_backup(tmp_path, election_count):
    for name, token in (("backup", 1), ("blocks", 1 + election_count)):
        positions = {item: HistoryPosition(item, item, 0) for item in range(1, token)}
        view = Record(history_token=token, final_positions=positions).make_view(False)
        (tmp_path / name).mkdir()
        record_token(tmp_path / name, None, token, view.earlier_history_tokens)
    shutil.copytree(tmp_path / "backup", tmp_path / "blocks", dirs_exist_ok=True)
    assert not has_diverged_histories(tmp_path / "blocks")
