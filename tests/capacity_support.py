"""Gives a client less capacity than its cluster has, so that small arrays do not fit."""

import time
from contextlib import contextmanager
from unittest.mock import patch

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.driver.core import machine
from tests.array_support import make_values
from tests.support import connect_to_empty_cluster

VALUES = make_values((24, 20, 24))
SERIES_CHUNKS = (-1, 4, 5)
SERIES_TILE_COUNT = 25


def limit_capacity(capacity_bytes):
    """Within the returned context, the driver plans and admits launches as if one copy had capacity_bytes."""
    compute_limits = machine.compute_limits

    def compute_small_limits(*arguments):
        return compute_limits(*arguments)._replace(capacity_bytes=capacity_bytes)

    return patch.object(machine, "compute_limits", compute_small_limits)


@contextmanager
def connect_with_capacity(cluster, archive_multiple, **settings):
    settings = {"min_block_elements": 1, "max_block_elements": 512, **settings}
    with (
        limit_capacity(int(archive_multiple * VALUES.nbytes)),
        connect_to_empty_cluster(cluster, **settings) as client,
    ):
        yield client


def open_archive(directory, chunks=(2, 20, 24)):
    zarr.create_array(directory / "archive", data=VALUES, chunks=chunks)
    return ro.from_zarr(directory / "archive")


def count_recomputed_tiles(client):
    client.sync()
    return sum(client.get_stats()["tiles_recomputed"].values())


def retry_slow_increment(client, series):
    """Return series + 1, from the retry of a launch whose last tile has failed."""

    def check_slowly(tile):
        time.sleep(0.15)
        if np.isnan(tile).any():
            raise KeyError("missing value")
        return tile + 1

    series[0, -1, -1] = np.nan
    with pytest.raises(KeyError):
        series.map_blocks(check_slowly, dtype=float)
    series[0, -1, -1] = VALUES[0, -1, -1]
    result = series.map_blocks(check_slowly, dtype=float)
    client.sync()
    return result
