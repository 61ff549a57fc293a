"""A job on real processes, each in a network namespace, while links between them drop packets."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from tests.integration.network_namespaces import require_namespaces

LONG = pytest.mark.long


def run_scenario(arguments):
    """The benchmark compares every result with NumPy."""
    require_namespaces()
    command = [sys.executable, "-m", "benchmarks.broken_links", "--seconds", "0", *arguments.split()]
    return json.loads(subprocess.check_output(command, cwd=Path(__file__).parents[2], timeout=240))


@pytest.mark.long
@pytest.mark.parametrize(
    "arguments",
    [
        "--links 0-1,2-3,0-driver --kind down",
        "--links 0-1,1-2,3-driver --kind large-one-way",
        pytest.param("--links 3 --kind one-way", marks=LONG),
        pytest.param("--links 3 --kind large", marks=LONG),
        pytest.param("--links 3 --kind large --cold", marks=LONG),
        pytest.param("--links driver-0,1-0,2-0 --kind large-one-way --cold", marks=LONG),
        pytest.param("--links driver-0,1-2 --kind large-one-way --upload", marks=LONG),
        pytest.param("--links 0-driver,1-2 --upload", marks=LONG),
        pytest.param("--links chain --nodes 5", marks=LONG),
    ],
)
def test_broken_links_cost_no_epoch(arguments):
    report = run_scenario(arguments)
    assert report["relayed_direction_count"] > 0
    assert (report["epoch_count"], report["eviction_count"]) == (0, 0)


@LONG
def test_node_that_no_large_packet_reaches_is_evicted_after_one_timeout():
    report = run_scenario("--links 0-1,2-1,3-1,driver-1,coordinators-1 --kind large-one-way")
    assert (report["eviction_count"], report["retried_transfer_count"]) == (1, 0)


@LONG
def test_node_reaches_the_coordinators_through_another_node():
    report = run_scenario("--links 1-coordinators --seconds 8")
    assert report["relayed_direction_count"] > 0
    assert report["eviction_count"] == 0


@LONG
@pytest.mark.parametrize("paused_index", [2, 3])
def test_paused_relay_is_replaced(paused_index):
    report = run_scenario(f"--links 0-1,0-driver --pause-node {paused_index}")
    assert report["eviction_count"] == 1
