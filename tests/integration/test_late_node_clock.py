"""A deferred launch waits until the clock of each node has passed the time of its call."""

import time
from pathlib import Path
from unittest.mock import Mock

import pytest

import reorder as ro
from tests.integration.test_function_files import read_deferred
from tests.integration.test_installed_packages import VALUES, connect_with_capacity

pytestmark = pytest.mark.long


@pytest.fixture
def cluster(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    Path("scale_0").write_text("1")
    with ro.LocalCluster(2, "256MiB", executors_per_node=1) as cluster:
        yield cluster


def set_clock_lead(monkeypatch, seconds):
    monkeypatch.setattr("reorder.driver.core.dispatch.time", Mock(time=lambda: time.time() + seconds))


def read_scale(index=0):
    return int(Path(f"scale_{index}").read_text())


def test_an_unchanged_computed_path_is_accepted_although_the_clock_of_a_node_is_behind(cluster, monkeypatch):
    set_clock_lead(monkeypatch, 600)
    with ro.connect(cluster) as client:
        assert read_deferred(client, read_scale, lambda: None) == 1


def test_an_unstored_result_reads_an_unchanged_computed_path(cluster, monkeypatch):
    set_clock_lead(monkeypatch, 600)
    with connect_with_capacity(cluster, 0.4):
        ro.map(abs, range(8))
        with ro.deferred():
            zeros = ro.zeros(VALUES.shape, chunks=(-1, 4, 5))
            maximum = zeros.map_blocks(lambda tile: tile + read_scale(), dtype=float).max()
        assert maximum == 1


def test_an_error_is_still_deferred(cluster, monkeypatch):
    set_clock_lead(monkeypatch, 600)
    with ro.connect(cluster) as client:
        ro.map(abs, range(8))
        with ro.deferred():
            _ = ro.zeros(2).map_blocks(lambda tile: tile + read_scale(1), dtype=float)
            with pytest.raises(FileNotFoundError):
                client.sync()


def test_the_wait_is_bounded_and_a_later_change_is_detected(cluster, monkeypatch):
    def read_after_signal(tile):
        while not Path("signal").exists():
            time.sleep(0.01)
        return tile + read_scale()

    set_clock_lead(monkeypatch, 1)
    with ro.connect(cluster) as client:
        ro.map(abs, range(8))
        with ro.deferred():
            _ = ro.zeros(2).map_blocks(read_after_signal, dtype=float)
            Path("scale_0").write_text("2")
            Path("signal").touch()
            with pytest.raises(ro.SourceChangedError, match="scale_0"):
                client.sync()
