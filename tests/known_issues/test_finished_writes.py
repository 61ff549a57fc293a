"""A task that has written to scratch is not kept for a retry."""

import time

import numpy as np
import pytest

import reorder as ro
from reorder.array.core import file_stages
from tests.capacity_support import (
    SERIES_TILE_COUNT,
    connect_with_capacity,
    open_archive,
    retry_slow_increment,
)
from tests.scratch_support import connect_with_scratch
from tests.support import parametrize_trigger

pytestmark = pytest.mark.long
SLOW_TASK_SECONDS = 0.15
"""Nodes keep the results of slow tasks only."""


@parametrize_trigger("the objects of the failed launch are deleted, and their blocks have been released")
def test_retry_into_scratch_adopts_the_finished_tiles(shared_cluster, tmp_path, has_trigger):
    with connect_with_capacity(shared_cluster, 0.25, scratch=has_trigger and tmp_path / "scratch") as client:
        retry_slow_increment(client, open_archive(tmp_path, (24, 4, 5)))
        assert client.get_stats()["tasks_reused"] >= SERIES_TILE_COUNT // 2


@parametrize_trigger("a reissue keeps the name of its array in scratch", ro.ScratchError)
def test_retry_of_a_varying_function_is_no_conflict(shared_cluster, tmp_path, monkeypatch, has_trigger):
    """The retry adopts tiles and writes them, before its sample shows that the function varies."""

    def add_offset(tile):
        if np.isnan(tile).any():
            raise KeyError("missing value")
        time.sleep(2 * SLOW_TASK_SECONDS)
        return tile + id(tile) + id(object())

    monkeypatch.setattr(file_stages, "MAX_SCRATCH_CONFLICTS", 0)
    with connect_with_scratch(shared_cluster, tmp_path, 0.8):
        archive = open_archive(tmp_path, (1, 20, 24))
        for step in range(5, 23 if has_trigger else 6):  # It is a race, which most steps lose.
            if has_trigger:
                archive[step, 0, 0] = np.nan
                with pytest.raises(KeyError):
                    archive.map_blocks(add_offset, dtype=float)
                archive[step, 0, 0] = 0
            archive.map_blocks(add_offset, dtype=float)
