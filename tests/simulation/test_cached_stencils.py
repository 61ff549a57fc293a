"""Stencils that replace a cached rechunk, while nodes fail."""

from functools import partial
from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from tests.random_stencil_programs import add_neighbors, assert_close
from tests.simulation import driver_adapter, files_adapter
from tests.simulation.cached_stencils import RandomSource, open_cluster, run_seed
from tests.support import mark_long_seeds


@pytest.mark.parametrize("seed", mark_long_seeds(range(6), 2))
def test_replayed_stencil_leaves_its_input_to_the_replayed_rechunk(seed):
    source, depths = RandomSource(seed, (6, 131, 154)), {1: (2, 2), 2: (1, 1)}
    function = partial(add_neighbors, depths=depths)
    with (
        patch.object(*driver_adapter.get_replay_constants("full")[0]),
        open_cluster(seed, source[...].nbytes, mode="deferred", commit_interval=1000) as (cluster, session),
    ):

        def kill_node_during_stencil(state):
            node = cluster.nodes["node-1"]
            if node.process.is_alive and driver_adapter.is_consuming_cache(session.backend.core):
                cluster.scheduler.call_later(0, node.process.kill)

        cluster.on_task = kill_node_during_stencil
        array = files_adapter.open_maps(source).rechunk((-1, 16, 48))
        array = ro.map_overlap(function, array, depth={1: 2, 2: 1}, boundary="reflect", dtype=float)
        padded = np.pad(source[...], [(0, 0), *depths.values()], "symmetric")
        key = np.s_[:, [3, 19, -1], [0, 31, 32]]
        assert_close(array[key], function(padded)[:, 2:-2, 1:-1][key])
        assert session.get_statistics()["replays_full"]


@pytest.mark.long
@pytest.mark.parametrize("seed", range(4))
def test_random_program_matches_numpy(seed):
    run_seed(seed)
