"""A loop of x = f(x) after a commit, in a cluster that can store two versions of x and not three."""

from contextlib import contextmanager, nullcontext
from random import Random
from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core import cut_policy, replacement
from reorder.driver.core.tables import RenameTables
from tests.simulation import kernels
from tests.simulation.cached_stencils import FAULT_NAMES, open_cluster
from tests.simulation.cluster_faults import FaultInjector, Profile
from tests.support import mark_long_seeds

VALUES = np.arange(1 << 12)
STEP_COUNT = 6


@contextmanager
def open_loop(seed, capacity_ratio=2.2, commit_interval=1000, **settings):
    """Yield the cluster and its session. Fail if a cut begins in a state whose copies would not fit."""
    capacity_bytes, begin_cut = int(capacity_ratio * VALUES.nbytes), RenameTables.begin_cut

    def begin_checked_cut(tables):
        assert tables.stored_bytes + session.backend.core.window.dispatched_bytes <= 1.05 * capacity_bytes
        return begin_cut(tables)

    with (
        patch.object(cut_policy, "MIN_LARGE_CUT_BYTES", VALUES.nbytes // 2),
        patch.object(RenameTables, "begin_cut", begin_checked_cut),
        open_cluster(seed, capacity_bytes, commit_interval=commit_interval, **settings) as (cluster, session),
    ):
        yield cluster, session


def create_committed_values():
    return ro.asarray(VALUES, chunks=VALUES.size // 16).persist()


def transform_array(array, step, failing=()):
    return ro.map_blocks(kernels.transform_tile, array, step, failing=failing, dtype=np.int64)


def compute_expected(step_count):
    values = VALUES
    for step in range(step_count):
        values = 3 * values + step
    return values


def count_copies(session):
    session.sync()
    session.backend.sleep(1)  # The statistics follow with the nodes' next reports.
    return session.get_statistics()["bytes_replicated"] / VALUES.nbytes


@pytest.mark.parametrize("mode", ["precise", "deferred"])
@pytest.mark.parametrize("capacity_ratio", [2.05, 2.9])
def test_loop_copies_only_its_first_and_last_values(mode, capacity_ratio):
    with open_loop(0, capacity_ratio, mode=mode) as (_, session):
        array = create_committed_values()
        for step in range(STEP_COUNT):
            array = transform_array(array, step)
        assert count_copies(session) == 2
        np.testing.assert_array_equal(array, compute_expected(STEP_COUNT))


@pytest.mark.parametrize("continuation", ["read", "sync", "launch", "idle"])
def test_launch_whose_input_stays_alive_runs_again_after_a_cut(continuation):
    with open_loop(0) as (_, session):
        array = create_committed_values()
        for step in range(3):
            array = transform_array(array, step)
        result = transform_array(array, 3)
        cut_count = session.get_statistics()["cuts_committed"]
        if continuation == "idle":
            session.backend.sleep(3 * replacement.DROP_TIMEOUT_SECONDS)
            assert session.get_statistics()["cuts_committed"] > cut_count
        elif continuation == "launch":
            assert int((result[:3] + 1).sum()) == (compute_expected(4)[:3] + 1).sum()
        elif continuation == "sync":
            session.sync()
        np.testing.assert_array_equal(result, compute_expected(4))
        np.testing.assert_array_equal(array, compute_expected(3))
        assert count_copies(session) == pytest.approx(3, abs=0.01)


def test_full_log_begins_no_cut_between_a_launch_and_the_drop_of_its_input():
    for entry_count in range(2, 7):
        with patch.object(cut_policy, "MAX_UNCOMMITTED_ENTRIES", entry_count), open_loop(0):
            array = create_committed_values()
            for step in range(STEP_COUNT):
                array = transform_array(array, step)
            np.testing.assert_array_equal(array, compute_expected(STEP_COUNT))


@pytest.mark.parametrize("seed", mark_long_seeds(range(30), 5))
def test_loop_has_precise_errors_while_a_node_fails(seed):
    run_seed(seed)


def run_seed(seed):
    random = Random(seed)
    failing_step, kept_step = random.randrange(2, 2 * STEP_COUNT), random.randrange(2 * STEP_COUNT)
    interval = random.choice([0.003, 0.5, 1000, 1000])
    with open_loop(seed, commit_interval=interval) as (cluster, session):
        injector = FaultInjector(cluster, Profile.SINGLE, FAULT_NAMES, lambda *_: None)
        array = create_committed_values()
        fault_step = random.randrange(STEP_COUNT)
        with pytest.raises(kernels.TileError) if failing_step < STEP_COUNT else nullcontext():
            for step in range(STEP_COUNT):
                if step == fault_step:
                    cluster.scheduler.call_later(random.uniform(0, 0.05), injector.schedule_fault)
                previous = array if step == kept_step else None
                array = transform_array(array, step, [(7,)] * (step == failing_step))
                if previous is not None:
                    np.testing.assert_array_equal(previous, compute_expected(step))
                    previous = None
        np.testing.assert_array_equal(array, compute_expected(min(STEP_COUNT, failing_step)))
        session.sync()
