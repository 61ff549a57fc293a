"""F3: one host's link is slow, while the main job repeats on an archive that was generated in the cluster.

Each node has a network namespace and a link of --rate. After --healthy-jobs, the links of --slow-hosts get
--slow-rate. It prints each job's time and epochs, and verifies the first job after the fault and the last.
With --slow-hosts 0, or as many as --hosts, it shows whether a host loses its shards needlessly. A long queue
and a large --mtu delay the heartbeats of the slow host, so that it is evicted. It requires root.
"""

import time
from statistics import median

import click

import reorder as ro
from benchmarks.harness.cluster_archive import generate_archive, verify_in_cluster
from benchmarks.harness.report import print_line
from benchmarks.harness.routed_network import DIRECTIONS, RoutedCluster, open_routed_cluster
from reorder.demo.generator import GeneratedArchive
from reorder.demo.runner import time_job

STEP_COUNT = 480
TILE_SHAPE = (84, 84)


class RepeatedJob:
    def __init__(self, routed: RoutedCluster, client: ro.Client, byte_count: float) -> None:
        self._cluster, self._client = routed.cluster, client
        self._eviction_count = self._cluster.get_status().eviction_count
        row_count = int((byte_count / (8 * STEP_COUNT)) ** 0.5)
        self._archive = GeneratedArchive((STEP_COUNT, row_count, 2 * row_count), 0)
        self._inputs = self._archive.make_inputs(TILE_SHAPE)
        self._array = generate_archive(self._archive)
        client.sync()

    def run_job(self, label: str, is_verified: bool = False) -> float:
        epoch = self._cluster.get_status().epoch
        run = time_job(self._client, lambda: self._array, self._inputs, None)
        status = self._cluster.get_status()
        demoted_hosts = [entry.member.host for entry in status.members if entry.is_draining]
        steps = " ".join(f"{name}={seconds:.1f}" for name, seconds in run.step_seconds.items())
        print_line(
            f"{label}: {run.wall_seconds:.1f} s, epochs={status.epoch - epoch} members={len(status.members)} "
            f"evictions={status.eviction_count - self._eviction_count} demoted={demoted_hosts} {steps}"
        )
        if is_verified:
            verify_in_cluster(run.result, self._archive, self._inputs)
        return run.wall_seconds


@click.command(help=__doc__)
@click.option("--hosts", "host_count", type=click.IntRange(min=3), default=10, show_default=True)
@click.option("--megabytes-per-host", type=click.FloatRange(min=10), default=60, show_default=True)
@click.option("--rate", default="1gbit", show_default=True)
@click.option("--slow-rate", default="20mbit", show_default=True)
@click.option("--slow-hosts", "slow_count", type=click.IntRange(min=0), default=1, show_default=True)
@click.option("--direction", "directions", type=click.Choice(DIRECTIONS), multiple=True, default=DIRECTIONS)
@click.option("--queue-seconds", type=click.FloatRange(min=0.01), default=0.2, show_default=True)
@click.option("--mtu", type=click.IntRange(576, 65000), default=1500, show_default=True)
@click.option("--healthy-jobs", "healthy_count", type=click.IntRange(min=1), default=3, show_default=True)
@click.option("--slow-seconds", type=click.FloatRange(min=0), default=90, show_default=True)
def main(
    host_count: int,
    megabytes_per_host: float,
    rate: str,
    slow_rate: str,
    slow_count: int,
    directions: tuple[str, ...],
    queue_seconds: float,
    mtu: int,
    healthy_count: int,
    slow_seconds: float,
) -> None:
    with (
        open_routed_cluster(host_count, f"{int(512 + 10 * megabytes_per_host)}MiB") as routed,
        ro.connect(routed.cluster, progress_bar=False) as client,
    ):
        for index in range(host_count):
            routed.set_link_rate(index, rate)
            routed.set_mtu(index, mtu)
        job = RepeatedJob(routed, client, 1e6 * megabytes_per_host * host_count)
        job.run_job("first")
        healthy_seconds = median(job.run_job("healthy") for _ in range(healthy_count))
        for index in range(slow_count):
            routed.set_link_rate((index + 1) % host_count, slow_rate, directions, queue_seconds)
        epoch, deadline = routed.cluster.get_status().epoch, time.monotonic() + slow_seconds
        log_start = len(routed.read_leader_log())
        first_seconds, later_seconds = job.run_job("slow", is_verified=True), []
        while time.monotonic() < deadline:
            later_seconds.append(job.run_job("slow"))
        later_seconds.append(job.run_job("slow", is_verified=True))
        print_line("\n".join(routed.read_leader_log()[log_start:]))
        print_line(
            f"epochs={routed.cluster.get_status().epoch - epoch} "
            f"first_ratio={first_seconds / healthy_seconds:.2f} "
            f"worst_later_ratio={max(later_seconds) / healthy_seconds:.2f} "
            f"median_later_ratio={median(later_seconds) / healthy_seconds:.2f}"
        )


if __name__ == "__main__":
    main()
