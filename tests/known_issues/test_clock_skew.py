"""A node cannot tell whether its own clock is behind, or the client's is ahead."""

import time
from pathlib import Path
from unittest.mock import Mock

import pytest

import reorder as ro
from tests.integration.test_function_files import read_deferred

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=ro.SourceChangedError, reason="a computed path has no signature")
def test_an_unchanged_computed_path_is_accepted_although_the_clock_of_a_node_is_behind(tmp_path, monkeypatch):
    def read_scale(index=0):
        return int(Path(f"scale_{index}").read_text())

    monkeypatch.chdir(tmp_path)
    Path("scale_0").write_text("1")
    monkeypatch.setattr("reorder.driver.core.dispatch.time", Mock(time=lambda: time.time() + 600))
    with ro.LocalCluster(1, "128MiB", executors_per_node=1) as cluster, ro.connect(cluster) as client:
        assert read_deferred(client, read_scale, lambda: None) == 1
