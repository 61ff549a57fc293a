"""A client attaches only to a cluster that has nodes."""

import pytest

import reorder as ro
from tests.batch_support import StubScheduler


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=ro.ClusterError, reason="the dashboard needs an attached client")
def test_dashboard_link_is_available_before_scale(tmp_path, monkeypatch):
    StubScheduler(tmp_path / "scheduler").install_commands(monkeypatch)
    options = {"cores": 1, "memory": "512MiB", "interface": "lo", "shared_temp_directory": tmp_path}
    with ro.SlurmCluster(**options) as cluster, ro.connect(cluster) as client:
        assert client.dashboard_link.startswith("http://")
