"""Open bugs of durability, effects and capacity. The README's known issues describe each."""

import shutil

import numpy as np
import pytest

import reorder as ro
from reorder.primitives.public_pickles import MISSING_SOURCE_PICKLE
from reorder.primitives.remote import PrivatePayload
from reorder.protocol.dispatch_level import DispatchLevel
from tests.capacity_support import VALUES, connect_with_capacity, open_archive
from tests.simulation import kernels
from tests.simulation.link_clients import LinkCluster
from tests.simulation.test_durable_updates import DurableRun
from tests.simulation.test_stale_effects import EffectRun

pytestmark = pytest.mark.long


@pytest.fixture
def cluster():
    with ro.LocalCluster(nodes=1, executors_per_node=1, memory_limit="256MiB") as cluster:
        yield cluster


@pytest.mark.xfail(strict=True, raises=ro.SourceChangedError, reason="it stays a reference")
def test_saved_variable_that_does_not_fit_outlasts_its_file(cluster, tmp_path):
    with connect_with_capacity(cluster, 2) as client:
        values = open_archive(tmp_path)
        client.sync(durable=True)
        shutil.rmtree(tmp_path / "archive")
        np.testing.assert_array_equal(values.compute(), VALUES)


@pytest.mark.xfail(strict=True, raises=PermissionError, reason="neither the source nor the values are stored")
def test_assignment_to_a_large_array_of_an_unlisted_store_outlasts_its_client(cluster, tmp_path):
    with connect_with_capacity(cluster, 2) as client:
        values = open_archive(tmp_path)
        source = values.get_expression()
        source.source = PrivatePayload(source.source.data, MISSING_SOURCE_PICKLE)
        values[0] = 0
        client.session.close(keep_arrays=True)
    with ro.connect(cluster.address) as client:
        (values,) = client.recover_arrays().values()
        np.testing.assert_array_equal(values[1:].compute(), VALUES[1:])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the catalog does not record shared blocks")
def test_later_client_counts_shared_blocks_once():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        _snapshot = array.copy()
        array[0, 0] = -1
        session.sync(durable=True)
        expected = session.get_statistics()["bytes_stored"]
        session.close()
    with run.connect() as session:
        assert session.get_statistics()["bytes_stored"] == expected


def solve_tile(tile, path, block_id=None):
    if block_id == (0, 1):
        raise ValueError("singular tile")
    if block_id > (0, 1):
        path.touch()  # A tile that never ends would hide the error here.
    return tile


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a block with effects is not preempted")
def test_one_core_runs_tiles_with_effects_in_order(cluster, tmp_path):
    with ro.connect(cluster.address, min_block_elements=1, max_block_elements=3):
        values = ro.asarray(np.zeros((3, 2)), chunks=1)
        with pytest.raises(ValueError, match="singular"):
            values.map_blocks(solve_tile, tmp_path / "late", dtype=float, side_effects=True)
    assert not (tmp_path / "late").exists()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="text is shown before its launch commits")
def test_rolled_back_launch_prints_nothing(capsys):
    run = EffectRun(0)
    with run.connect(commit_interval=1000, recovery_timeout=3) as session:
        _result = ro.zeros(2, dtype=np.int64).map_blocks(
            kernels.transform_tile, step=0, prints=True, dtype=np.int64
        )
        for node_id in ("node-1", "node-2"):
            run.cluster.nodes[node_id].process.kill()
        with pytest.raises(ro.NodeLostError):
            session.sync()
    assert not capsys.readouterr().out


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a cluster without members takes any node")
def test_restart_on_an_older_processor_keeps_a_pinned_level():
    low, high = DispatchLevel("x86_64", ("A",), ""), DispatchLevel("x86_64", ("A", "B"), "")
    cluster = LinkCluster(node_count=0, expected_node_count=1)
    node, driver = cluster.start_node(0, dispatch_level=high), cluster.start_driver()
    driver.link.pins_level = True
    cluster.scheduler.run_until(lambda: driver.view)
    node.process.kill()
    cluster.start_node(0, dispatch_level=low)
    cluster.scheduler.run_for(10)
    assert driver.view.dispatch_level == high
