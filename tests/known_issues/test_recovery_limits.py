"""Open bugs of durability, effects and capacity. The README's known issues describe each."""

import gc
import warnings

import pytest

import reorder as ro
from reorder.protocol.dispatch_level import DispatchLevel
from tests.simulation.link_clients import LinkCluster
from tests.simulation.test_durable_updates import DurableRun, read_available_values
from tests.simulation.test_node_loss_errors import launch_printing_tiles
from tests.simulation.test_stale_effects import EffectRun

pytestmark = pytest.mark.long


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


def test_background_commit_saves_the_successor_of_an_array_in_a_reference_cycle():
    run = DurableRun(0)
    with run.connect() as session:
        cycle = [run.save_array()]
        cycle.append(cycle)
        successor = cycle[0] + 1
        gc.disable()
        try:
            del cycle
            successor.compute()
            session.backend.sleep(2)
            run.restart_nodes()
            successor.compute()
        finally:
            gc.enable()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a warning is shown before its launch commits")
def test_rolled_back_launch_shows_no_warning():
    run = EffectRun(0)
    with run.connect(commit_interval=1000, recovery_timeout=3) as session:
        for node_id in ("node-1", "node-2"):
            run.cluster.nodes[node_id].process.kill()
        with warnings.catch_warnings(record=True) as shown, pytest.raises(ro.NodeLostError):
            warnings.simplefilter("always")
            _result = ro.arange(2.0) / 0
            session.wait_until_observable()
            session.sync()
    assert not shown


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="with too few nodes, text is shown uncommitted")
def test_rolled_back_launch_prints_nothing(capsys):
    run = EffectRun(0)
    with run.connect(commit_interval=1000, recovery_timeout=3) as session:
        for node_id in ("node-1", "node-2"):
            run.cluster.nodes[node_id].process.kill()
        with pytest.raises(ro.NodeLostError):
            _result = launch_printing_tiles()
            session.sync()
    assert not capsys.readouterr().out


@pytest.mark.parametrize("is_from_scalar", [False, True])
def test_exit_saves_a_last_update_or_raises_if_the_disks_are_full(is_from_scalar):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        run.fill_disks()
        array = ro.linspace(0, array.max().item()) if is_from_scalar else array[..., None] * [1, 2, 3]
        del array
        session.postpone_drops()
        try:
            session.close()
        except ro.ClusterMemoryError:
            return
    with run.connect() as session:
        run.restart_nodes()
        assert len(read_available_values(session.recover_arrays().values())) == 2
