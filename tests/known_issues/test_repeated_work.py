"""Reads, calls and pickles in excess of what their results need."""

import cProfile
import importlib
import sys
from contextlib import suppress
from functools import partial
from unittest.mock import patch

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.array.core import point_reads
from reorder.driver.frontend.scratch_space import ScratchSpace
from reorder.driver.settings import Settings
from reorder.files.captured_reader import pickle_definitions
from tests.capacity_support import (
    SERIES_CHUNKS,
    VALUES,
    connect_with_capacity,
    count_recomputed_tiles,
    open_archive,
)
from tests.integration.test_object_graph import define_program as define_program
from tests.integration.test_user_engines import ENGINE_SOURCE
from tests.integration.test_user_modules import write_module as write_module
from tests.scratch_support import connect_with_scratch
from tests.simulation import test_durable_updates
from tests.simulation.test_durable_updates import DurableRun
from tests.support import wait_until


def mark_open(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def count_calls(function):
    with cProfile.Profile() as profile:
        function()
    return sum(entry.callcount for entry in profile.getstats())


@mark_open("no result can replace its cached input")
def test_functions_of_a_rechunk_that_takes_most_of_the_cache_run_once(shared_cluster, tmp_path):
    with connect_with_capacity(shared_cluster, 0.58, runahead=False) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        for _ in range(2):
            series = series.map_blocks(np.negative, dtype=float)
        series.sum().compute()
        assert count_recomputed_tiles(client) == 0


@mark_open("a node handles each pair of a source and a target block by itself")
def test_rechunk_takes_few_calls_per_pair_of_blocks(monkeypatch):
    """The simulator runs the nodes in this thread. Each tile is a block."""

    def count_rechunk_calls(chunks):
        with DurableRun(0).connect(commit_interval=1000) as session:
            values = ro.asarray(np.ones((16, 16)), chunks=chunks).persist()
            session.commit()
            return count_calls(lambda: values.rechunk((16, 1)).max().item())

    monkeypatch.setattr(test_durable_updates, "Settings", partial(Settings, max_block_elements=16))
    count_rechunk_calls((8, 2))  # The first run imports modules.
    added_pair_count = 16 * (16 - 2)
    assert count_rechunk_calls((1, 16)) - count_rechunk_calls((8, 2)) <= 20 * added_pair_count


@mark_open("only a read of the whole selection sorts its points")
def test_reduction_of_unsorted_points_decodes_each_chunk_once(client, tmp_path, monkeypatch):
    monkeypatch.setattr(point_reads, "MIN_DECODED_ELEMENTS", 0)
    rows, columns = np.random.default_rng(0).integers((20, 24), size=(60, 2)).T
    open_archive(tmp_path, (24, 4, 5))[:, rows, columns].sum(axis=0).compute()
    max_bytes = sum(path.stat().st_size for path in tmp_path.glob("archive/c/*/*/*"))
    client.sync()
    with suppress(TimeoutError):  # A node reports its reads shortly after their task.
        wait_until(lambda: client.get_stats()["bytes_read"] > max_bytes)
    assert client.get_stats()["bytes_read"] <= max_bytes


@mark_open("each bucket of a sort reads the whole operand, and the number of buckets grows with its size")
def test_reads_of_unique_are_proportional_to_the_size(shared_cluster, tmp_path):
    def count_read_bytes(step_count):
        values = np.random.default_rng(0).normal(size=(step_count, *VALUES.shape[1:]))
        zarr.create_array(path := tmp_path / str(step_count), data=values, chunks=(2, *values.shape[1:]))
        with connect_with_capacity(shared_cluster, 0.25) as client:
            np.unique(ro.from_zarr(path))
            client.sync()
            return client.get_stats()["bytes_read"]

    assert count_read_bytes(48) <= 2 * 4 * count_read_bytes(12)


@mark_open("a function of a file is not forwarded to its consumer")
def test_result_with_one_consumer_is_not_written_to_scratch(shared_cluster, tmp_path):
    with (
        connect_with_scratch(shared_cluster, tmp_path),
        patch.object(
            ScratchSpace, "create_array", autospec=True, side_effect=ScratchSpace.create_array
        ) as spy,
    ):
        open_archive(tmp_path).map_blocks(np.negative, dtype=float).mean().compute()
    assert spy.call_count == 0


@mark_open("the pickler examines each instance in Python")
def test_copy_of_an_object_array_takes_few_calls_per_instance(client, define_program):
    script = define_program("class Station:\n    def __init__(self): self.height = 1", "script")
    stations = ro.asarray(np.array([script.Station() for _ in range(2000)]))
    assert count_calls(stations.compute) <= 10 * stations.size


@mark_open("each variable has its own pickle of the engine's globals")
def test_variable_does_not_carry_a_large_global_of_its_engine(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    source = ENGINE_SOURCE.replace("float(SCALE)", "TABLE[0]") + "TABLE = np.arange(1 << 19)\n"
    (tmp_path / "table_engine.py").write_text(source)
    module = importlib.import_module("table_engine")
    first, second = (pickle_definitions([module.StationArray], []).data for _ in range(2))
    del sys.modules["table_engine"]
    assert first is second or len(second) < module.TABLE.nbytes


@mark_open("each launch pickles every entry")
def test_launch_does_not_visit_the_entries_of_an_unchanged_cache(client, define_program):
    source = """
        import functools
        @functools.cache
        def get_weight(index): return index + 0.5
        def scale_tile(tile): return tile * get_weight(1)
    """
    script, ones = define_program(source, "script"), ro.ones(2)
    entry_count = len([script.get_weight(index) for index in range(20_000)])
    ones.map_blocks(script.scale_tile, dtype=float).compute()
    assert count_calls(lambda: ones.map_blocks(script.scale_tile, dtype=float).compute()) < entry_count
