"""A client with a scratch directory, and too little capacity for its arrays."""

from contextlib import contextmanager
from math import inf
from pathlib import Path
from unittest.mock import patch

import numpy as np
import zarr

import reorder as ro
from reorder.driver.frontend import failed_exports
from reorder.driver.frontend.scratch_passes import ScratchPlanner
from reorder.primitives import shuffle_levels
from tests.capacity_support import connect_with_capacity
from tests.support import wait_until

MAP_VALUES = np.random.default_rng(0).random((61, 21, 23))
"""They exceed the cache of connect_with_exchange."""


def open_maps(directory, chunks=(1, 21, 23)):
    zarr.create_array(directory / "archive", data=MAP_VALUES, chunks=chunks)
    return ro.from_zarr(directory / "archive")


def list_scratch_arrays(directory):
    return sorted(directory.glob("scratch/*/*"))


def assert_single_decoding(client, directory):
    """A node reports its reads shortly after their task."""
    paths = filter(Path.is_file, (directory / "archive" / "c").rglob("*"))
    archive_bytes = sum(path.stat().st_size for path in paths)
    client.sync()
    wait_until(lambda: client.get_stats()["bytes_read"] >= archive_bytes)
    assert client.get_stats()["bytes_read"] == archive_bytes


@contextmanager
def connect_with_scratch(cluster, directory, archive_multiple=0.25, keeps_failures=False, **settings):
    """keeps_failures replaces the running time that decides whether a failed launch keeps its objects."""
    with (
        patch.object(failed_exports, "MIN_KEPT_SECONDS", 0 if keeps_failures else inf),
        connect_with_capacity(cluster, archive_multiple, scratch=directory / "scratch", **settings) as client,
    ):
        yield client


@contextmanager
def connect_with_exchange(cluster, directory, **settings):
    """Yield a client whose small shuffles need several levels, and a list of its exchanges."""
    exchanges, export_exchange = [], ScratchPlanner._export_exchange

    def record_exchange(planner, stage, exchange, *arguments):
        exchanges.append(exchange)
        return export_exchange(planner, stage, exchange, *arguments)

    with (
        patch.multiple(shuffle_levels, MIN_FAN_OUT=4, EXCHANGE_FRACTION=1 / 3),
        patch.object(ScratchPlanner, "_export_exchange", record_exchange),
        connect_with_scratch(cluster, directory, 1, **settings) as client,
    ):
        yield client, exchanges


def collect_scratch(client):
    """Run a collection now, instead of at the next poll."""
    client.session.scratch._collector.wait_for_collection()
