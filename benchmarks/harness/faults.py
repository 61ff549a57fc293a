"""Fails one node of a local cluster, and brings it back."""

import time
from collections.abc import Callable

import reorder as ro
from reorder.protocol.coordination import ClusterStatus

TIMEOUT_SECONDS = 120


def wait_until(cluster: ro.LocalCluster, predicate: Callable[[ClusterStatus], bool], condition: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate(cluster.get_status()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} did not happen within {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


def fail_node(cluster: ro.LocalCluster, index: int, kind: str) -> None:
    """Kill or pause a node. Return once the others have repaired its shards and committed again."""
    (cluster.pause_node if kind == "pause" else cluster.kill_node)(index)
    _wait_for_repair(cluster, cluster.node_count - 1)
    cut_number = cluster.get_status().cut_number
    wait_until(cluster, lambda status: status.cut_number > cut_number + 1, "a commit")


def restore_node(cluster: ro.LocalCluster, index: int, kind: str) -> None:
    if kind == "pause":
        cluster.resume_node(index)
    else:
        cluster.restart_node(index, wipe=kind == "wipe")
    _wait_for_repair(cluster, cluster.node_count)


def _wait_for_repair(cluster: ro.LocalCluster, member_count: int) -> None:
    wait_until(
        cluster,
        lambda status: len(status.members) == member_count and not status.repairing_shard_count,
        f"repair with member_count={member_count}",
    )
