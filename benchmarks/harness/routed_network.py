"""A cluster whose nodes each have a network namespace, so that any link between two processes can be broken.

The calling process enters a private namespace, which routes between the others and has the coordinators and
the driver. Requires root.
"""

import re
import socket
import subprocess
import sys
from collections.abc import Iterable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import psutil

import reorder as ro
from benchmarks.harness import faults

DRIVER, COORDINATORS = "driver", "coordinators"
DRIVER_HOST = "10.203.0.2"
LARGE_PACKET_BYTES = 1000
DIRECTIONS = ("in", "out")

Peer = int | str
"""The index of a node, DRIVER or COORDINATORS."""


def get_host(peer: Peer) -> str:
    if isinstance(peer, int):
        return f"10.204.{peer // 250}.{peer % 250 + 1}"
    return {DRIVER: DRIVER_HOST, COORDINATORS: faults.PRIVATE_HOST}[peer]


def _get_link_end(index: int, direction: str) -> tuple[int | None, str]:
    """Return the namespace and the device that send in direction."""
    return (None, f"node{index}") if direction == "in" else (index, "uplink")


class RoutedCluster:
    def __init__(self, cluster: ro.LocalCluster, stack: ExitStack) -> None:
        self.cluster = cluster
        self.node_processes: list[subprocess.Popen[bytes]] = []
        self._stack = stack

    def get_node_directory(self, index: int) -> Path:
        return Path(self.cluster.data_directory) / f"routed-{index}"

    def start_node(self, memory_limit: str) -> None:
        index = len(self.node_processes)
        command = [
            *(Path(sys.executable).with_name("reorder"), "node", "--connection-file", self.cluster.address),
            *("--host-label", f"host-{index}", "--executors-per-node", "1", "--memory-limit", memory_limit),
            *("--data-directory", self.get_node_directory(index)),
        ]
        process = subprocess.Popen(
            [
                "unshare",
                "--net",
                "sh",
                "-c",
                'echo; read line; exec "$@" >/dev/null',
                "sh",
                *map(str, command),
            ],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        )
        self._stack.enter_context(process)
        self._stack.callback(process.kill)
        self.node_processes.append(process)
        assert process.stdin is not None and process.stdout is not None
        process.stdout.readline()
        for namespace, arguments in (
            (None, f"ip link add node{index} type veth peer name uplink netns {process.pid}"),
            (None, f"ip address add {DRIVER_HOST} peer {get_host(index)} dev node{index}"),
            (None, f"ip link set node{index} up"),
            (None, f"tc qdisc add dev node{index} clsact"),
            (index, f"ip address add {get_host(index)} peer {DRIVER_HOST} dev uplink"),
            (index, "ip link set uplink up"),
            (index, "ip link set lo up"),
            (index, f"ip route add default via {DRIVER_HOST}"),
            (index, "tc qdisc add dev uplink clsact"),
        ):
            self._run_command(namespace, arguments.split())
        process.stdin.close()

    def drop_packets(self, source: Peer, destination: Peer, min_bytes: int = 0) -> None:
        """Drop the packets from source to destination that are longer than min_bytes."""
        namespace, device = (
            (destination, "uplink") if isinstance(destination, int) else (None, f"node{source}")
        )
        source_word, destination_word = (
            int.from_bytes(socket.inet_aton(get_host(peer))) for peer in (source, destination)
        )
        # Classic BPF: compare the two IP addresses and the length, and return TC_ACT_SHOT or TC_ACT_UNSPEC.
        program = (
            f"8,32 0 0 26,21 0 5 {source_word},32 0 0 30,21 0 3 {destination_word},"
            f"128 0 0 0,37 0 1 {min_bytes},6 0 0 2,6 0 0 {2**32 - 1}"
        )
        self._run_command(
            namespace, [*f"tc filter add dev {device} ingress protocol ip bpf da bytecode".split(), program]
        )

    def restore_links(self) -> None:
        """Undo every drop_packets."""
        for index in range(len(self.node_processes)):
            for namespace, device in ((None, f"node{index}"), (index, "uplink")):
                self._run_command(namespace, f"tc filter del dev {device} ingress".split())

    def limit_rate(self, rate: str, node_count: int | None = None) -> None:
        """Limit what the first node_count nodes, or all, each receive."""
        for index in range(node_count or len(self.node_processes)):
            self.set_link_rate(index, rate, ["in"])

    def set_link_rate(
        self, index: int, rate: str, directions: Iterable[str] = DIRECTIONS, queue_seconds: float = 0.2
    ) -> None:
        """Limit one node's link, or change its limit. A full queue drops the excess."""
        for direction in directions:
            namespace, device = _get_link_end(index, direction)
            command = (
                f"tc qdisc replace dev {device} root tbf rate {rate} burst 128k latency {queue_seconds}s"
            )
            self._run_command(namespace, command.split())

    def set_mtu(self, index: int, mtu: int) -> None:
        for direction in DIRECTIONS:
            namespace, device = _get_link_end(index, direction)
            self._run_command(namespace, f"ip link set {device} mtu {mtu}".split())

    def signal_node(self, index: int, signal_number: int) -> None:
        root = psutil.Process(self.node_processes[index].pid)
        for process in (root, *root.children(recursive=True)):
            process.send_signal(signal_number)

    def read_leader_log(self) -> list[str]:
        """Return the coordinators' lines about epochs and unhealthy hosts, in the order of their times."""
        paths = Path(self.cluster.data_directory).rglob("process.log")
        lines = (line for path in paths for line in path.read_text().splitlines())
        return sorted(line for line in lines if "reorder.coordinator." in line)

    def count_relayed_directions(self) -> int:
        """Return the number of (server, peer) pairs that have ever needed a relay. A broken link has two."""
        paths = Path(self.cluster.data_directory).rglob("process.log")
        return sum(len(set(re.findall(r"The link to (\S+) is broken", path.read_text()))) for path in paths)

    def _run_command(self, namespace: int | None, arguments: list[str]) -> None:
        prefix = (
            []
            if namespace is None
            else ["nsenter", f"--net=/proc/{self.node_processes[namespace].pid}/ns/net"]
        )
        subprocess.run([*prefix, *arguments], check=True)


@contextmanager
def open_routed_cluster(node_count: int, memory_limit: str = "256MiB") -> Iterator[RoutedCluster]:
    faults.enter_private_network()
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    with ExitStack() as stack:
        cluster = stack.enter_context(
            ro.LocalCluster(
                nodes=2, executors_per_node=1, memory_limit="128MiB", advertised_host=faults.PRIVATE_HOST
            )
        )
        for index in range(2):  # They share the driver's namespace. The routed nodes take over their shards.
            cluster.kill_node(index)
        faults.wait_until(cluster, lambda status: not status.members, "the eviction of the local nodes")
        routed = RoutedCluster(cluster, stack)
        for _ in range(node_count):
            routed.start_node(memory_limit)
        faults.wait_until(cluster, lambda status: len(status.members) == node_count, "the join of the nodes")
        yield routed
