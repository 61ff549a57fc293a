"""Open bugs of restores. The README's known issues describe them."""

from contextlib import suppress

import pytest

import reorder as ro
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
