"""Open bugs of durability, effects and capacity. The README's known issues describe each."""

import pytest

from reorder.protocol.dispatch_level import DispatchLevel
from tests.simulation.link_clients import LinkCluster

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
