"""Runs random stencils on a cached rechunk beside NumPy, with faults that are tied to its statements.

Usage: python -m tests.random_stencil_programs FIRST_SEED SEED_COUNT [--faults] [--real-memory]
With --real-memory the arenas are as small as the capacity, so nodes fill up and compact them.
"""

import argparse
import faulthandler
import random
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from functools import partial
from pathlib import Path

import numpy as np
import xarray as xr
import zarr

import reorder as ro
from tests.capacity_support import VALUES, connect_with_capacity
from tests.support import connect_to_empty_cluster

PAD_MODES = {"nearest": "edge", "periodic": "wrap", "reflect": "symmetric", "none": "constant", 7: "constant"}
FAULTS = ("kill", "kill", "kill_two", "restart", "pause", "replace", "coordinator")
STACK_DUMP_SECONDS = 100


def shift_values(values, shift, axis):
    """Like np.roll, but with zeros instead of the values from the other end."""
    widths = [(max(shift, 0), max(-shift, 0)) if index == axis else (0, 0) for index in range(3)]
    return np.pad(values, widths).take(np.arange(values.shape[axis]) + max(-shift, 0), axis)


def add_neighbors(tile, depths, checks_values=False):
    if checks_values and np.isnan(tile).any():
        raise KeyError("missing value")
    before = shift_values(shift_values(tile, depths[1][0], 1), -depths[2][1], 2)
    after = shift_values(shift_values(tile, -depths[1][1], 1), depths[2][0], 2)
    return tile / 2 + before / 4 + after / 8


def scale_tile(tile):
    return tile / 2 + 1


def roll_mean(values, **window):
    return xr.DataArray(values, dims=("t", "y", "x")).rolling(window, center=True, min_periods=1).mean().data


EXPRESSIONS = (
    lambda x: x - x.mean(axis=0),
    lambda x: x[:, ::-1],
    lambda x: x[::-1, ::-1, ::-1],
    lambda x: x[:, 1:, :-2],
    lambda x: x[:, 1:] - x[:, :-1],
    lambda x: x - np.roll(x, 1, 2),
    lambda x: x + x[:, ::-1],
    lambda x: x.transpose(0, 2, 1),
    lambda x: x.cumsum(axis=0) / 9,
    partial(roll_mean, y=3),
    partial(roll_mean, y=2, x=3),
)
READS = (
    lambda x: x.max(axis=0),
    lambda x: x.sum(axis=2),
    lambda x: x.sum(axis=(1, 2)),
    lambda x: x[:, [3, 19, -1], [0, 31, 32]],
    lambda x: x[1],
)


def assert_close(actual, expected):
    assert np.allclose(np.asarray(actual), expected, 1e-8, 1e-8), "wrong values"


class StencilProgram:
    def __init__(self, client, directory, generator, shape, tile_lengths):
        self.client, self.generator, self.log = client, generator, []
        archive, values = self.open_archive(directory, generator.getrandbits(32), shape)
        self.log.append(chunks := (-1, *(self.choose_chunks(size, tile_lengths) for size in shape[1:])))
        self.pairs = [(archive.rechunk(chunks), values)]

    def open_archive(self, directory, seed, shape):
        values = np.random.default_rng(seed).random(shape)
        zarr.create_array(directory / "archive", data=values, chunks=(1, *shape[1:]), compressors=None)
        return ro.from_zarr(directory / "archive"), values

    def choose_chunks(self, length, tile_lengths):
        if self.generator.random() < 0.6:
            return self.generator.choice(tile_lengths)
        sizes = []
        while sum(sizes) < length:
            sizes.append(min(length - sum(sizes), self.generator.choice((*tile_lengths, 1, 3))))
        return tuple(sizes)

    def choose_item(self, items):
        self.log.append(index := self.generator.randrange(len(items)))
        return items[index]

    def run_statement(self):
        statement = self.generator.choice(
            [self.apply_stencil] * 4
            + [self.map_tiles, self.apply_expression, self.read_values] * 2
            + [self.retry_stencil, self.update_in_place]
        )
        index = 0 if self.generator.random() < 0.15 else -1
        keeps_input = self.generator.random() < 0.25
        self.log.append(f"{statement.__name__}({index}, {keeps_input=})")
        if (result := statement(*self.pairs[index])) is not None:
            if not keeps_input:
                del self.pairs[index]
            self.pairs = [*self.pairs, result][-2:]

    def choose_stencil(self, expected, **arguments):
        boundary = self.generator.choice(list(PAD_MODES))
        sizes = (0, 1, 1, 1, 2, 2, 3, 40)
        depths = {axis: tuple(self.generator.choices(sizes, k=2)) for axis in (1, 2)}
        if boundary != "none":
            depths = {axis: (depth, depth) for axis, (depth, _) in depths.items()}
        self.log.append((boundary, depths))
        options = {"constant_values": 7} if boundary == 7 else {}
        padded = np.pad(expected, [(0, 0), *depths.values()], PAD_MODES[boundary], **options)
        key = [slice(depths[axis][0], depths[axis][0] + expected.shape[axis]) for axis in (1, 2)]
        depth = depths if boundary == "none" else {axis: pair[0] for axis, pair in depths.items()}
        function = partial(add_neighbors, depths=depths, **arguments)
        launch = partial(ro.map_overlap, function, depth=depth, boundary=boundary, dtype=float)
        return launch, add_neighbors(padded, depths)[:, key[0], key[1]]

    def apply_stencil(self, array, expected):
        launch, result = self.choose_stencil(expected)
        return launch(array), result

    def retry_stencil(self, array, expected):
        launch, result = self.choose_stencil(expected, checks_values=True)
        point = tuple(map(self.generator.randrange, expected.shape))
        array[point] = np.nan
        try:
            failed = launch(array)
            self.client.sync()
        except KeyError:
            array[point] = expected[point]
            return launch(array), result
        raise AssertionError(f"no error for {point=}: {failed}")

    def map_tiles(self, array, expected):
        return array.map_blocks(scale_tile, dtype=float), scale_tile(expected)

    def apply_expression(self, array, expected):
        function = self.choose_item(EXPRESSIONS)
        return function(array), function(expected)

    def read_values(self, array, expected):
        function = self.choose_item(READS)
        assert_close(function(array), function(expected))

    def update_in_place(self, array, expected):
        key = self.choose_item([np.s_[...], np.s_[3], np.s_[:, 30:34, 5]])
        array[key] += 1
        expected[key] += 1


class FaultInjector:
    def __init__(self, cluster, generator):
        self.cluster, self.generator = cluster, generator
        self.indices, self.killed_indices = list(range(cluster.node_count)), []

    def inject_fault(self, log):
        cluster, generator = self.cluster, self.generator
        fault, delay = generator.choice(FAULTS), generator.choice((0, 0.02, 0.05, 0.1, 0.3))
        time.sleep(delay)
        if self.killed_indices:
            log.append("FAULT rejoin")
            self.restart_killed_nodes()
            return
        index, other_index = generator.sample(self.indices, 2)
        log.append(f"FAULT {fault} {index} {delay=}")
        if fault in ("kill", "kill_two"):
            cluster.kill_node(index)
            self.killed_indices.append(index)
            if fault == "kill_two":
                time.sleep(generator.uniform(0.5, 1.5))
                cluster.restart_node(other_index)
        elif fault == "restart":
            cluster.restart_node(index, wipe=generator.random() < 0.5)
        elif fault == "pause":
            cluster.pause_node(index)
            time.sleep(generator.uniform(0.5, 3))
            cluster.resume_node(index)
        elif fault == "replace":
            self.indices.append(cluster.add_node())
            cluster.drain_node(index)
            self.indices.remove(index)
        else:
            cluster.kill_coordinator(index := cluster.get_leader_index())
            cluster.restart_coordinator(index)

    def restart_killed_nodes(self):
        while self.killed_indices:
            self.cluster.restart_node(self.killed_indices.pop(), wipe=self.generator.random() < 0.5)


@contextmanager
def open_program(cluster, directory, generator, has_real_memory):
    settings = {"mode": generator.choice(("precise", "deferred")), "runahead": generator.random() < 0.5}
    capacity = generator.choice((0.7, 0.8, 0.9, 0.9, 1, 1.2, 1.5))
    if has_real_memory:
        with connect_to_empty_cluster(cluster, **settings) as client:
            row_count = int(client.session.channel.limits.capacity_bytes / capacity / (8 * 24 * 1001))
            yield StencilProgram(client, directory, generator, (24, row_count, 1001), (64, 100, 128))
        return
    shape = (6, generator.randrange(100, 170), generator.randrange(100, 170))
    multiple = capacity * np.prod(shape) / VALUES.size
    with connect_with_capacity(cluster, multiple, max_block_elements=1 << 13, **settings) as client:
        program = StencilProgram(client, directory, generator, shape, (16, 20, 32, 48))
        program.log.append((capacity, settings, shape))
        yield program


def compare_stencil_program(cluster, directory, seed, injector=None, has_real_memory=False):
    generator = random.Random(seed)
    with (
        open_program(cluster, directory, generator, has_real_memory) as program,
        ThreadPoolExecutor(1) as pool,
    ):
        try:
            for _ in range(5):
                has_fault, waits_for_fault = generator.random() < 0.35, generator.random() < 0.5
                if injection := injector and has_fault and pool.submit(injector.inject_fault, program.log):
                    injection.result() if waits_for_fault else None
                program.run_statement()
                injection.result() if injection else None
            while program.pairs:
                assert_close(*program.pairs.pop())
        except Exception as error:
            error.add_note(f"{seed=} statements={program.log}")
            raise
        names = ("cache_hits", "cache_blocks_repaired", "recoveries")
        return program.client.session.inspect_core(lambda core: {key: core.statistics[key] for key in names})


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument("--faults", action="store_true")
    parser.add_argument("--real-memory", action="store_true")
    arguments = parser.parse_args()
    settings = {"nodes": 4, "executors_per_node": 1, "memory_limit": "256MiB", "failure_timeout": 1.5}
    if arguments.real_memory:
        settings |= {"nodes": 3, "executors_per_node": 2, "disk_limit": "4MiB"}
    with ro.LocalCluster(**settings) as cluster:
        injector = FaultInjector(cluster, random.Random(arguments.first_seed)) if arguments.faults else None
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
            faulthandler.dump_traceback_later(STACK_DUMP_SECONDS)
            start = time.perf_counter()
            with tempfile.TemporaryDirectory() as directory:
                try:
                    counts = compare_stencil_program(
                        cluster, Path(directory), seed, injector, arguments.real_memory
                    )
                    print(f"{seed=} passed in {time.perf_counter() - start:.0f} s: {counts}", flush=True)
                except Exception:
                    print(f"{seed=} FAILED\n{traceback.format_exc(-3)}", flush=True)
            if injector:
                injector.restart_killed_nodes()


if __name__ == "__main__":
    main()
