"""Fails one node of a local cluster, and brings it back."""

import ctypes
import subprocess
import time
from collections.abc import Callable
from typing import Any

import reorder as ro
from reorder.protocol.coordination import ClusterStatus
from reorder.transport.address import parse_address

TIMEOUT_SECONDS = 120
PRIVATE_HOST = "10.203.0.1"
_CLONE_NEWNET = 0x40000000


def enter_private_network() -> None:
    """Move this thread to a network namespace in which PRIVATE_HOST is local and packets can be dropped."""
    if ctypes.CDLL(None).unshare(_CLONE_NEWNET):
        raise PermissionError("creating a network namespace requires root")
    for command in (
        "ip link set lo up",
        f"ip address add {PRIVATE_HOST} dev lo",
        "tc qdisc add dev lo clsact",
    ):
        subprocess.run(command.split(), check=True)


def prepare_separate_hosts(host_count: int) -> dict[str, Any]:
    """Enter a private network, and return the options of a LocalCluster whose control links use TLS too."""
    enter_private_network()
    return {"hosts": host_count, "advertised_host": PRIVATE_HOST}


def block_inbound_packets(cluster: ro.LocalCluster, index: int) -> None:
    """Drop every packet for the listening port of a node. Requires enter_private_network."""
    node_id = cluster.node_directories[index].name
    (address,) = [
        item.member.address for item in cluster.get_status().members if item.member.node_id == node_id
    ]
    # Classic BPF: load the TCP destination port, and return TC_ACT_SHOT if it matches, or else TC_ACT_OK.
    program = f"4,40 0 0 36,21 0 1 {parse_address(address)[1]},6 0 0 2,6 0 0 0"
    subprocess.run(
        ["tc", "filter", "add", "dev", "lo", "ingress", "bpf", "da", "bytecode", program], check=True
    )


def wait_until(cluster: ro.LocalCluster, predicate: Callable[[ClusterStatus], bool], condition: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not predicate(cluster.get_status()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{condition} did not happen within {TIMEOUT_SECONDS} s")
        time.sleep(0.05)


def fail_node(cluster: ro.LocalCluster, index: int, kind: str) -> None:
    """Kill, pause or partition a node. Return once the others have repaired its shards and committed."""
    if kind == "partition":
        block_inbound_packets(cluster, index)
    else:
        (cluster.pause_node if kind == "pause" else cluster.kill_node)(index)
    _wait_for_repair(cluster, cluster.node_count - 1)
    cut_number = cluster.get_status().cut_number
    wait_until(cluster, lambda status: status.cut_number > cut_number + 1, "a commit")


def restore_node(cluster: ro.LocalCluster, index: int, kind: str) -> None:
    if kind == "pause":
        cluster.resume_node(index)
    elif kind == "partition":
        subprocess.run(["tc", "filter", "delete", "dev", "lo", "ingress"], check=True)
    else:
        cluster.restart_node(index, wipe=kind == "wipe")
    _wait_for_repair(cluster, cluster.node_count)


def _wait_for_repair(cluster: ro.LocalCluster, member_count: int) -> None:
    wait_until(
        cluster,
        lambda status: len(status.members) == member_count and not status.repairing_shard_count,
        f"repair with member_count={member_count}",
    )
