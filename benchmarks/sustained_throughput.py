"""T5: committed tasks/s over 60 s, launch latency, and the CPU use of the leader and the driver.

epoch_changes counts evictions, so `--nodes 600 --duration 600` is also the false-eviction test of T8.
"""

from pathlib import Path

import click

from benchmarks.harness import cluster
from benchmarks.harness.report import output_option, print_line, write_report
from benchmarks.harness.sustained_load import format_sustained_load, measure_sustained_load
from reorder.driver.core import fusion_policy

REQUIRED_TASKS_PER_SECOND = 40_000


@click.command(help=__doc__)
@cluster.make_node_counts_option("50")
@click.option("--tiles", "tile_count", type=click.IntRange(min=1), default=4800, show_default=True)
@click.option("--duration", type=click.FloatRange(min=0.1), default=60, show_default=True, help="Seconds.")
@click.option("--mode", type=click.Choice(["precise", "deferred"]), default="precise", show_default=True)
@click.option("--fusion/--no-fusion", "has_fusion", default=True, help="Whether consecutive launches fuse.")
@click.option("--read-interval", type=click.IntRange(min=0), default=0, help="Launches between two reads.")
@cluster.cores_option
@cluster.address_option
@output_option
def main(
    node_counts: list[int],
    tile_count: int,
    duration: float,
    mode: str,
    has_fusion: bool,
    read_interval: int,
    core_count: int,
    address: str | None,
    output: Path | None,
) -> None:
    if not has_fusion:
        fusion_policy.MAX_CHAIN_LAUNCHES = 1
    runs = []
    for node_count in node_counts[:1] if address else node_counts:
        with cluster.open_cluster(address, node_count) as (connection_file, _):
            runs.append(
                measure_sustained_load(connection_file, tile_count, duration, read_interval, mode=mode)
            )
        ratio = runs[-1]["tasks_per_second"] / REQUIRED_TASKS_PER_SECOND
        print_line(
            f"{format_sustained_load(runs[-1])}; {ratio:.1f}x the required {REQUIRED_TASKS_PER_SECOND:,}"
        )
    write_report("sustained_throughput T5", {"runs": runs}, output)


if __name__ == "__main__":
    main()
