"""Scratch on an object store."""

import pickle
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import pytest
import s3fs

import reorder as ro
from benchmarks.harness.processes import MemorySampler
from reorder.driver.frontend import scratch_collector
from reorder.driver.frontend.passes import PassPlanner
from reorder.executor import relay_server
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.integration.stores.s3_requests import SECRET
from tests.support import wait_until

MARK_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


@pytest.fixture
def client():
    """Replaces the client of the package: each test connects with its own settings."""


def test_later_client_reads_a_published_result_with_its_own_credentials(cluster, options, url, tmp_path):
    def list_objects():
        return s3fs.S3FileSystem(**options, skip_instance_cache=True).find(url)

    with connect_with_capacity(cluster, 0.25, scratch=url, scratch_options=options) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        client.publish("sums", series.map_blocks(lambda tile: tile.cumsum(axis=0), dtype=float))
        descriptions = client.session.inspect_core(lambda core: dict(core.tables.committed))
        assert all(
            SECRET.encode() not in item.expression.source.public_payload.data
            for item in descriptions.values()
        )
    assert len({key.rpartition("/")[0] for key in list_objects()}) == 1
    with ro.connect(cluster.address, scratch=url, scratch_options=options) as client:
        np.testing.assert_array_equal(client.get_published("sums")[::3], VALUES.cumsum(axis=0)[::3])
        reader = ro.connect(cluster.address, read_only=True, scratch=url, scratch_options=options)
        np.testing.assert_array_equal(reader.get_published("sums")[5], VALUES.cumsum(axis=0)[5])
        client.unpublish("sums")
    assert list_objects() == []


def test_missing_bucket_is_refused_at_connect(cluster, options):
    with pytest.raises(ro.ScratchError, match="s3://missing/scratch") as raised:
        ro.connect(cluster.address, scratch="s3://missing/scratch", scratch_options=options)
    assert SECRET not in str(raised.value)


@pytest.fixture
def series(cluster, options, url, tmp_path):
    with connect_with_capacity(cluster, 0.25, scratch=url, scratch_options=options):
        yield open_archive(tmp_path).rechunk(SERIES_CHUNKS)


def list_scratch_readers(cluster):
    readers = []
    for child in (item for pid in cluster.node_pids for item in psutil.Process(pid).children(recursive=True)):
        with suppress(psutil.NoSuchProcess):  # An executor of the previous client may be exiting.
            readers += [child] * (child.name() == relay_server.PROCESS_NAME)
    return readers


def test_function_reads_scratch_in_its_own_confined_task(series, cluster, monkeypatch):
    def double_if_confined(tile):
        with open("/proc/self/status") as file:
            return tile * 2 * ("Seccomp:\t2" in file.read())

    monkeypatch.setattr(PassPlanner, "_add_buffers", None)
    np.testing.assert_array_equal(series.map_blocks(double_if_confined, dtype=float), 2 * VALUES)
    assert list_scratch_readers(cluster)


def test_scratch_reader_loads_no_pickle_of_a_task(series, tmp_path):
    class MarkerCreation:
        def __reduce__(self):
            return Path.touch, (tmp_path / "ScratchArray",)

    def open_source(tile, data):
        from reorder.primitives.network_access import network_access

        return tile * (network_access.open_relayed_source(data) is None)

    result = series.map_blocks(open_source, data=pickle.dumps(MarkerCreation()), dtype=float)
    np.testing.assert_array_equal(result, VALUES)
    assert not (tmp_path / "ScratchArray").exists()


def test_function_with_an_effect_reads_scratch(series, tmp_path):
    def save_tile(tile):
        np.save(tmp_path / f"tile-{tile.sum()}.npy", tile)
        return tile[:1]

    np.testing.assert_array_equal(
        series.map_blocks(save_tile, dtype=float, chunks=(1, *series.chunks[1:])), VALUES[:1]
    )
    assert sum(np.load(path).size for path in tmp_path.glob("tile-*")) == VALUES.size


def test_death_of_a_scratch_reader_is_no_error(series, cluster):
    np.testing.assert_allclose(series.sum(axis=0), VALUES.sum(axis=0))
    readers = list_scratch_readers(cluster)
    assert readers
    for reader in readers:
        reader.kill()
    # An executor notices at its next read, and the unconfined ones may have readers too.
    for has_effects in (False, True):
        result = series.map_blocks(np.negative, dtype=float, side_effects=has_effects)
        np.testing.assert_array_equal(result, -VALUES)
    wait_until(lambda: not any(reader.is_running() for reader in readers))


def test_launch_does_not_wait_for_a_slow_deletion(series, monkeypatch):
    monkeypatch.setattr(scratch_collector, "COLLECTION_TIMEOUT", 3600)
    with series.session.scratch.pause_deletion():
        np.testing.assert_array_equal(series.map_blocks(np.negative, dtype=float), -VALUES)


def test_missing_object_is_raised_at_the_line_of_a_function(series, options, url):
    file_system = s3fs.S3FileSystem(**options, skip_instance_cache=True)
    file_system.rm(file_system.find(url))
    with pytest.raises(ro.ScratchError, match=r"cannot be read .*FileNotFoundError"):
        series.map_blocks(lambda tile: tile + 1, dtype=float)


@pytest.mark.long
@pytest.mark.parametrize(
    ("is_remote", "memory_limit"),
    [(False, 256 << 20), (True, 256 << 20), pytest.param(True, 96 << 20, marks=MARK_OPEN)],
)
def test_node_with_scratch_stays_within_memory_limit(options, url, tmp_path, is_remote, memory_limit):
    settings = (
        {"scratch": url, "scratch_options": options} if is_remote else {"scratch": tmp_path / "scratch"}
    )
    with (
        ro.LocalCluster(1, executors_per_node=2, memory_limit=memory_limit) as cluster,
        connect_with_capacity(cluster, 0.25, **settings),
        MemorySampler(list(cluster.node_pids)) as sampler,
    ):
        # A function of this module would import s3fs in each executor, whatever scratch is.
        open_archive(tmp_path).rechunk(SERIES_CHUNKS).map_blocks(np.negative, dtype=float).sum().compute()
    assert sampler.peak_bytes <= memory_limit
