"""A shuffle of two steps from a slow source, with and without waves, among nodes with slow links.

Requires root. The thresholds for two steps are lowered, so that few nodes plan as several hundred do.
"""

import time
from dataclasses import dataclass
from math import inf
from random import Random
from typing import Any
from unittest.mock import patch

import click
import numpy as np

import reorder as ro
from benchmarks.harness.report import print_line
from benchmarks.harness.routed_network import open_routed_cluster
from reorder.array.core import redistribution, shuffle_waves
from reorder.array.core.chunking import normalize_chunks
from reorder.array.core.lowering import create_array
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_object
from reorder.protocol.version import encode_dtype

TILE_SIDE = 36


@dataclass
class SlowMaps:
    """Incompressible maps. The time to read one is log-normal."""

    shape: tuple[int, int, int]
    median_seconds: float
    sigma: float
    dtype = np.dtype(np.float32)

    def generate_map(self, step: int) -> Any:
        return np.random.default_rng(step).random(self.shape[1:], self.dtype)

    def __getitem__(self, key: tuple[slice, ...]) -> Any:
        steps = range(self.shape[0])[key[0]]
        time.sleep(sum(self.median_seconds * Random(step).lognormvariate(0, self.sigma) for step in steps))
        return np.stack([self.generate_map(step)[key[1:]] for step in steps])


def open_maps(client: ro.Client, source: SlowMaps) -> ro.Array:
    tiles = normalize_chunks((1, -1, -1), source.shape, source.dtype)
    with client.session.begin_launch("open_maps") as launch:
        node = Source(source.shape, encode_dtype(source.dtype), pack_object(source), tiles, is_verified=True)
        return create_array(launch, node, tiles)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--nodes", "node_count", type=click.IntRange(min=9), default=48)
@click.option("--rate", default="4mbps", help="What each node receives, in the units of tc.")
@click.option("--read-seconds", type=float, multiple=True, default=[1.2], help="The median of one block.")
@click.option("--sigma", default=0.3, help="Of the logarithm of that time.")
@click.option("--rounds", "round_count", type=click.IntRange(min=1), default=3)
def main(node_count: int, rate: str, read_seconds: list[float], sigma: float, round_count: int) -> None:
    block_count = 13 * node_count // 2
    row_count = round((block_count / 2) ** 0.5)
    shape = (block_count, row_count * TILE_SIDE, block_count // row_count * TILE_SIDE)
    with (
        open_routed_cluster(node_count) as routed,
        patch.multiple(redistribution, MAX_PEER_COUNT=4, MAX_FAN_IN=4),
        ro.connect(routed.cluster.address, max_block_elements=shape[1] * shape[2]) as client,
    ):
        routed.limit_rate(rate)
        for seconds in read_seconds:
            source = SlowMaps(shape, seconds, sigma)
            expected = [source.generate_map(step)[::TILE_SIDE, ::TILE_SIDE] for step in range(block_count)]
            for has_waves in [False, True] * round_count:
                with patch.object(shuffle_waves, "MIN_WAVE_COUNT", 3 if has_waves else inf):
                    start = time.perf_counter()
                    series = open_maps(client, source).rechunk((-1, TILE_SIDE, TILE_SIDE))
                    print_line(f"read_seconds={seconds} {has_waves=}: {time.perf_counter() - start:.1f} s")
                np.testing.assert_array_equal(series[:, ::TILE_SIDE, ::TILE_SIDE], expected)
                del series
                client.sync()


if __name__ == "__main__":
    main()
