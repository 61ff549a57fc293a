"""An open bug of restores. The README's known issues describe it."""

import shutil

import pytest

from tests.integration.test_restarts import check_range, publish_range, start_cluster

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a segment does not name its history")
def test_backup_of_an_earlier_release_is_restored_over_another_history(tmp_path):
    """Release 0.3 wrote neither manifests nor history files."""

    def copy_directory(source, target):
        ignore = shutil.ignore_patterns("manifest")
        shutil.copytree(tmp_path / source, tmp_path / target, ignore=ignore, dirs_exist_ok=True)

    for start in (0, 10, 20):
        with start_cluster(tmp_path / "data") as cluster:
            publish_range(cluster, start)
        copy_directory("data", f"backup-{start}")
        if start:
            copy_directory(f"backup-{start - 10}", "data")
    for path in [*tmp_path.glob("data/*/blocks/manifest"), *tmp_path.glob("data/*/blocks/history-*")]:
        path.unlink()
    with start_cluster(tmp_path / "data") as cluster:
        check_range(cluster, 10)
