"""Runs random programs on a rechunked file beside NumPy, with little capacity and optional faults.

Usage: python -m tests.random_rechunk_programs FIRST_SEED SEED_COUNT [--faults]
At the least capacity, a ClusterMemoryError for a buffer of one slab is no bug.
"""

import argparse
import faulthandler
import random
import tempfile
import threading
import time
import traceback
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil
import xarray as xr
import zarr

import reorder as ro
from tests.capacity_support import VALUES, connect_with_capacity, open_archive

CAPACITIES = (0.34, 0.55, 0.68, 0.85, 1, 1.25, 1.7, 2.7)
"""As multiples of the archive. The memory limits would be from 1 to 8 times the archive."""
TILE_SHAPES = ((-1, 4, 5), (-1, 2, 3), (-1, 20, 2), (-1, 1, 24), (12, 3, 7), (-1, 7, 7))
MAX_LIVE_ARRAYS = 3
STACK_DUMP_SECONDS = 150


def scale_tile(tile):
    return tile * 0.5 + 1


def check_tile(tile):
    if np.isnan(tile).any():
        raise KeyError("missing value")
    return tile - 1


def smooth_tile(tile):
    return (tile + np.roll(tile, 1, 1) + np.roll(tile, -1, 2)) / 3


def split_lanes(lanes):
    return lanes - 1, lanes.mean(axis=-1)


def assert_close(actual, expected):
    np.testing.assert_allclose(np.asarray(actual), expected, 1e-8, 1e-8)


def subtract_group_means(values):
    groups = xr.DataArray(values, dims=("t", "y", "x"), coords={"g": ("t", np.arange(24) % 3)}).groupby("g")
    return (groups - groups.mean()).data


EXPRESSIONS = (
    lambda x: x * 2 - 1,
    lambda x: x - x.mean(axis=0),
    lambda x: x[:, ::-1],
    lambda x: x[::-1, :, ::-1],
    lambda x: x - np.roll(x, 3, 2),
    lambda x: x.cumsum(axis=0) / 9,
    lambda x: x.copy(),
    lambda x: x,
    lambda x: np.where(x > x[:1], x, 0.5),
    subtract_group_means,
)
READS = (
    lambda x: x,
    lambda x: x.max(axis=0),
    lambda x: x.sum(axis=(1, 2)),
    lambda x: np.median(x, axis=0),
    lambda x: x[:, [3, 19, 0], [0, 7, 23]],
    lambda x: x[3:9, 5:, 2],
    lambda x: x[np.arange(24) % 5 == 1].mean(axis=0),
    lambda x: x[7],
)


class RandomProgram:
    """Each statement runs on a pair of an Array and its expected values."""

    def __init__(self, client, directory, generator):
        self.client, self.directory, self.generator = client, directory, generator
        archive = open_archive(directory, (generator.choice((1, 2)), 20, 24))
        self.pairs = [(archive.rechunk(generator.choice(TILE_SHAPES)), VALUES.copy())]
        self.log = []

    def run_statement(self):
        statement = self.generator.choice(
            [self.map_tiles] * 4
            + [self.overlap_tiles, self.apply_expression, self.read_values, self.fail_and_retry] * 2
            + [self.map_two_arrays, self.apply_gufunc, self.update_in_place, self.write_store]
            + [self.evict_cache, self.publish_array, self.rechunk_array]
        )
        index = self.generator.choice([len(self.pairs) - 1, self.generator.randrange(len(self.pairs))])
        keeps_input = self.generator.random() < 0.35
        self.log.append(f"{statement.__name__}({index}, {keeps_input=})")
        if (result := statement(*self.pairs[index])) is not None:
            if not keeps_input:
                del self.pairs[index]
            self.pairs = [*self.pairs, result][-MAX_LIVE_ARRAYS:]

    def choose_function(self, functions):
        self.log.append(index := self.generator.randrange(len(functions)))
        return functions[index]

    def map_tiles(self, array, expected):
        return array.map_blocks(scale_tile, dtype=float), scale_tile(expected)

    def map_two_arrays(self, array, expected):
        other, other_expected = self.generator.choice(self.pairs)
        if other.chunks != array.chunks:
            return None
        return ro.map_blocks(lambda a, b: a - b / 2, array, other, dtype=float), expected - other_expected / 2

    def overlap_tiles(self, array, expected):
        boundary, mode = self.choose_function([("nearest", "edge"), ("periodic", "wrap")])
        result = ro.map_overlap(smooth_tile, array, depth=(0, 1, 1), boundary=boundary, dtype=float)
        return result, smooth_tile(np.pad(expected, ((0, 0), (1, 1), (1, 1)), mode))[:, 1:-1, 1:-1]

    def apply_gufunc(self, array, expected):
        result, means = ro.apply_gufunc(
            split_lanes, "(t)->(t),()", array, axis=0, output_dtypes=[float, float], allow_rechunk=True
        )
        assert_close(means, expected.mean(axis=0))
        return result, expected - 1

    def apply_expression(self, array, expected):
        function = self.choose_function(EXPRESSIONS)
        return function(array), function(expected)

    def rechunk_array(self, array, expected):
        return array.rechunk(self.choose_function(TILE_SHAPES)), expected.copy()

    def read_values(self, array, expected):
        function = self.choose_function(READS)
        assert_close(function(array), function(expected))

    def update_in_place(self, array, expected):
        key = self.choose_function([np.s_[...], np.s_[3], np.s_[:, 2:9, 5], np.s_[:, 4:]])
        array[key] += 1
        expected[key] += 1

    def fail_and_retry(self, array, expected):
        point = tuple(map(self.generator.randrange, expected.shape))
        array[point] = np.nan
        try:
            result = array.map_blocks(check_tile, dtype=float)
            if self.client.mode == "deferred":
                self.client.sync()
        except KeyError as error:
            slices = ro.get_fault(error).tile_slices
        else:
            raise AssertionError(f"no error for {point=}")
        assert all(item.start <= index < item.stop for item, index in zip(slices, point, strict=True))
        array[point] = expected[point]
        result = array.map_blocks(check_tile, dtype=float)
        return result, expected - 1

    def write_store(self, array, expected):
        ro.to_zarr(array, path := self.directory / f"output{len(self.log)}")
        self.client.sync()
        assert_close(zarr.open_array(path)[...], expected)

    def evict_cache(self, array, expected):
        size = int(0.7 * self.client.session.get_free_bytes()) // 8
        assert ro.ones(size).persist().sum() == size

    def publish_array(self, array, expected):
        try:
            self.client.publish("values", array, allow_references=True)
        except ro.ClusterMemoryError:  # The result of a function is published only as stored values.
            return
        try:
            assert_close(self.client.get_published("values")[3, 2:5], expected[3, 2:5])
        finally:
            self.client.unpublish("values")


def compare_random_program(cluster, directory, seed, statement_count=8):
    generator = random.Random(seed)
    capacity, mode = generator.choice(CAPACITIES), generator.choice(("precise", "deferred"))
    runahead = generator.random() < 0.5
    with connect_with_capacity(cluster, capacity, mode=mode, runahead=runahead) as client:
        program = RandomProgram(client, directory, generator)
        try:
            for _ in range(statement_count):
                program.run_statement()
            while program.pairs:
                assert_close(*program.pairs.pop())
        except Exception as error:
            error.add_note(f"{seed=} {capacity=} {mode=} {runahead=} statements={program.log}")
            raise
        return client.get_stats()


def inject_faults(cluster, generator, is_finished):
    indices = list(range(cluster.node_count))
    while not is_finished.wait(generator.uniform(0.5, 2)):
        index, fault = generator.choice(indices), generator.choice(("node", "executor", "executor", "drain"))
        print(f"fault: {fault} {index}", flush=True)
        if fault == "node":
            cluster.kill_node(index)
            time.sleep(generator.uniform(0, 2))
            cluster.restart_node(index, wipe=True)
        elif fault == "executor":
            with suppress(psutil.NoSuchProcess):
                processes = psutil.Process(cluster.node_pids[index]).children(recursive=True)
                for process in [item for item in processes if not item.children()][-1:]:
                    process.kill()
        else:
            indices.append(cluster.add_node())
            cluster.drain_node(index)
            indices.remove(index)


def main():
    parser = argparse.ArgumentParser()
    parser.add_argument("first_seed", type=int)
    parser.add_argument("seed_count", type=int)
    parser.add_argument("--faults", action="store_true")
    arguments, is_finished = parser.parse_args(), threading.Event()
    with ro.LocalCluster(nodes=3, executors_per_node=1, memory_limit="256MiB") as cluster:
        injector = threading.Thread(target=inject_faults, args=(cluster, random.Random(0), is_finished))
        if arguments.faults:
            injector.start()
        for seed in range(arguments.first_seed, arguments.first_seed + arguments.seed_count):
            faulthandler.dump_traceback_later(STACK_DUMP_SECONDS)
            with tempfile.TemporaryDirectory() as directory:
                try:
                    statistics = compare_random_program(cluster, Path(directory), seed)
                    print(f"{seed=} passed: {statistics['cache_hits']} cache hits", flush=True)
                except Exception:
                    print(f"{seed=} FAILED\n{traceback.format_exc(-2)}", flush=True)
        is_finished.set()
        if arguments.faults:
            injector.join()


if __name__ == "__main__":
    main()
