"""R6: the stalls of a shuffle loop while links between live processes are broken. Needs root.

--links names the links, as in 0-1,2-driver,3-coordinators. A number instead breaks that many random links
among the nodes. "chain" leaves only the links between neighbors, and that of the driver to node 0. A one-way
kind drops the packets from the first end to the second.
"""

import itertools
import random
import signal
import time
from pathlib import Path

import click
import numpy as np

import reorder as ro
from benchmarks.harness.report import check_equal, output_option, print_line, write_report
from benchmarks.harness.routed_network import (
    DRIVER,
    LARGE_PACKET_BYTES,
    Peer,
    RoutedCluster,
    open_routed_cluster,
)

KINDS = ("down", "one-way", "large", "large-one-way")


def parse_links(text: str, node_count: int, seed: int) -> list[tuple[Peer, ...]]:
    pairs = list(itertools.combinations(range(node_count), 2))
    if text == "chain":
        return [
            *(pair for pair in pairs if pair[1] > pair[0] + 1),
            *((DRIVER, i) for i in range(1, node_count)),
        ]
    if text.isdecimal():
        return list(random.Random(seed).sample(pairs, int(text)))
    return [
        tuple(int(end) if end.isdecimal() else end for end in item.split("-")) for item in text.split(",")
    ]


def break_links(routed: RoutedCluster, links: list[tuple[Peer, ...]], kind: str) -> None:
    min_bytes = LARGE_PACKET_BYTES if kind.startswith("large") else 0
    for first, second in links:
        routed.drop_packets(first, second, min_bytes)
        if not kind.endswith("one-way"):
            routed.drop_packets(second, first, min_bytes)


class ShuffleLoop:
    """Each step sends a part between every two nodes, reads from every node, and commits."""

    def __init__(self, client: ro.Client, node_count: int, tile_length: int, uploads: bool) -> None:
        self._uploads = uploads
        self._client = client
        self._tile_length = tile_length
        self._expected = np.random.default_rng(0).integers(0, 2**50, (node_count * tile_length,) * 2)
        self._values = ro.asarray(self._expected, chunks=(tile_length, -1))
        self._step_count = 0
        client.sync()

    def run_step(self) -> float:
        """Return its duration."""
        start = time.perf_counter()
        self._step_count += 1
        if self._uploads:
            self._values = ro.asarray(self._expected, chunks=(self._tile_length, -1))
        result = (self._values + self._step_count).rechunk((-1, self._tile_length))
        self._client.sync()
        check_equal(result[::4], self._expected[::4] + self._step_count, "the shuffled array")
        return time.perf_counter() - start

    def run_steps(self, seconds: float) -> list[float]:
        """Run for seconds, and for at least two steps."""
        deadline, durations = time.perf_counter() + seconds, []
        while len(durations) < 2 or time.perf_counter() < deadline:
            durations.append(self.run_step())
            time.sleep(0.1)
        return durations


@click.command(help=__doc__)
@click.option("--nodes", "node_count", type=click.IntRange(min=3), default=4, show_default=True)
@click.option("--links", "link_text", default="1", show_default=True)
@click.option("--kind", type=click.Choice(KINDS), default="down", show_default=True)
@click.option("--seconds", type=click.FloatRange(min=0), default=30, show_default=True)
@click.option("--tile-length", type=click.IntRange(min=1), default=128, show_default=True)
@click.option("--cold", "is_cold", is_flag=True, help="Break the links before their first use.")
@click.option("--upload", "uploads", is_flag=True, help="Upload the array again in each step.")
@click.option("--pause-node", "paused_index", type=int, help="Pause this node, perhaps a relay, afterwards.")
@click.option("--rate", help="Of each node, such as 16mbit. With --links 0, this counts false reroutes.")
@click.option("--seed", type=int, default=0, show_default=True)
@output_option
def main(
    node_count: int,
    link_text: str,
    kind: str,
    seconds: float,
    tile_length: int,
    is_cold: bool,
    uploads: bool,
    paused_index: int | None,
    rate: str | None,
    seed: int,
    output: Path | None,
) -> None:
    links = parse_links(link_text, node_count, seed)
    options = {"min_block_elements": 1, "max_block_elements": node_count * tile_length**2}
    with open_routed_cluster(node_count) as routed, ro.connect(routed.cluster.address, **options) as client:
        loop = ShuffleLoop(client, node_count, tile_length, uploads)
        durations = {} if is_cold else {"healthy": loop.run_steps(0)}
        before = routed.cluster.get_status()
        if rate is not None:
            routed.limit_rate(rate)
        break_links(routed, links, kind)
        durations["broken"] = loop.run_steps(seconds)
        if paused_index is not None:
            routed.signal_node(paused_index, signal.SIGSTOP)
            durations["paused"] = loop.run_steps(0)
            routed.signal_node(paused_index, signal.SIGCONT)
        after = routed.cluster.get_status()
        counts = {
            "epoch_count": after.epoch - before.epoch,
            "eviction_count": after.eviction_count - before.eviction_count,
            "retried_transfer_count": client.get_stats().get("transfers_retried", 0),
            "relayed_direction_count": routed.count_relayed_directions(),
        }
    for name, values in durations.items():
        longest = ", ".join(f"{value:.2f}" for value in sorted(values, reverse=True)[:3])
        print_line(f"{name:<8}{len(values):4} steps, median {np.median(values):.2f} s, longest {longest} s")
    print_line(", ".join(f"{name}={count}" for name, count in counts.items()))
    write_report("broken_links R6", {"links": links, "step_seconds": durations, **counts}, output)


if __name__ == "__main__":
    main()
