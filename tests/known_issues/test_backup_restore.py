"""Open bugs of stops and restores. The README's known issues describe them."""

import os
import shutil
import signal

import pytest

import reorder as ro
from tests.integration.test_restarts import check_range, publish_range, start_cluster
from tests.support import wait_until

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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a leader knows of missing copies")
def test_close_without_a_leader_raises_if_the_only_copy_is_not_saved(tmp_path):
    with start_cluster(tmp_path) as cluster:
        publish_range(cluster, 0)
        os.kill(cluster.node_pids[1], signal.SIGTERM)
        assert wait_until(cluster.launcher.get_exit_codes) == {"node-1": 0}
        shutil.rmtree(tmp_path / "node-1")
        cluster.kill_coordinator(0)
        cluster.kill_coordinator(1)
        (tmp_path / "node-0/blocks").rename(tmp_path / "unavailable")
        with pytest.raises(ro.ClusterError, match="did not save"):
            cluster.close()
