"""reorder.map beside Dask's Client.map and gather: from a list in the client to the list of results."""

import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import click
import numpy as np

import reorder as ro
from benchmarks.harness import cluster, comparison
from benchmarks.harness.comparison import Run
from benchmarks.harness.report import check_equal, print_line, write_report
from benchmarks.peers import start_peer

CASES = {
    "16 items": (16, 0.0, 1),
    "10,000 items": (10_000, 0.0, 1),
    "256 uneven items": (256, 0.05, 1),
    "64 results of 4 MB": (64, 0.0, 500_000),
}
"""(item count, median seconds per item, float64 elements per result)."""


def make_runner(map_items: Callable[[Any, list[Any]], list[Any]]) -> Callable[[str], Run]:
    random = np.random.default_rng(0)

    def process_item(item: tuple[float, float, int]) -> Any:
        value, seconds, length = item
        if seconds:
            time.sleep(seconds)
        return value + 1 if length == 1 else np.full(length, value + 1)

    def run_variant(variant: str) -> Run:
        item_count, median_seconds, length = CASES[variant]
        values = random.random(item_count)
        durations = median_seconds * random.lognormal(size=item_count)
        items = list(zip(values.tolist(), durations.tolist(), [length] * item_count, strict=True))
        start = time.perf_counter()
        results = map_items(process_item, items)
        seconds = time.perf_counter() - start
        expected = np.broadcast_to(values[:, None] + 1, (item_count, length))
        check_equal(np.reshape(results, expected.shape), expected, variant)
        return {"seconds": seconds}

    return run_variant


@contextmanager
def serve_reorder(address: str | None, node_count: int, **_: Any) -> Iterator[Callable[[str], Run]]:
    with cluster.open_client(address, node_count, progress_bar=False):
        yield make_runner(ro.map)


@contextmanager
def serve_peer(system: str, core_count: int, **_: Any) -> Iterator[Callable[[str], Run]]:
    with start_peer(system, core_count) as peer:
        yield make_runner(lambda function, items: peer.gather(peer.map(function, items)))


@click.command(help=__doc__)
@comparison.add_comparison_options(["reorder", "dask"], default="reorder,dask")
def main(output: Path | None, **parameters: Any) -> None:
    runs = comparison.compare_systems("item_map", {"reorder": list(CASES), "peer": list(CASES)}, parameters)
    summaries = comparison.summarize_runs(runs)
    for name, summary in summaries.items():
        print_line(f"{name:<30}{summary['p50']:9.4f} s ({summary['min']:.4f} to {summary['max']:.4f})")
    speedups = {
        case: comparison.compute_speedups(summaries, f"reorder {case}", {"Dask": case}) for case in CASES
    }
    write_report("item_map", {"seconds": summaries, "speedups": speedups}, output)


if __name__ == "__main__":
    main()
