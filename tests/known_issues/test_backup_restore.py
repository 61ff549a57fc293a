"""Open bugs of restores. The README's known issues describe them."""

import shutil
from contextlib import suppress

import pytest

import reorder as ro
from tests.integration.test_restarts import (
    check_range,
    publish_range,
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


@pytest.mark.xfail(strict=True, raises=ro.ClusterError, reason="a new disk starts a new history file")
def test_backup_of_killed_nodes_is_restored_over_a_replaced_disk(tmp_path):
    with start_cluster(tmp_path / "data") as cluster:
        publish_range(cluster, 0)
    shutil.copytree(tmp_path / "data", tmp_path / "backup", ignore=shutil.ignore_patterns("manifest"))
    with start_cluster(tmp_path / "data") as cluster:
        cluster.restart_node(0, wipe=True)
        publish_range(cluster, 10)
    shutil.copytree(tmp_path / "backup", tmp_path / "data", dirs_exist_ok=True)
    with start_cluster(tmp_path / "data") as cluster:
        check_range(cluster, 0)
