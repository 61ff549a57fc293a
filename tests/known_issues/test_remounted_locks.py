"""`reorder down` must not depend on the locks of the servers, which a new FUSE mount does not show."""

from contextlib import suppress

import pytest
from click.testing import CliRunner

import reorder as ro
from reorder.cli import main
from tests.integration.test_restarts import publish_range, start_cluster

pytestmark = pytest.mark.long


def test_down_reports_a_failed_save_after_a_remount(tmp_path):
    with start_cluster(tmp_path) as cluster:
        for directory in cluster.node_directories:
            (directory / "blocks").rename(directory / "unavailable")
        for path in list(tmp_path.glob("*/process.lock")):  # As after a remount, the path has no lock.
            path.unlink()
            path.touch()
        publish_range(cluster, 0)
        result = CliRunner().invoke(main, ["down", "-c", cluster.address])
        with suppress(ro.ClusterError):
            cluster.close()
    assert (result.exit_code, "did not save" in result.output) == (1, True)
