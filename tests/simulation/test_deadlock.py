"""A driver with work and no open command raises, and one that waits for a task does not."""

from unittest.mock import patch

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core import deadlock
from reorder.driver.core.cached_versions import CachedVersions
from tests.simulation.test_stale_effects import TILE_COUNT, EffectRun, launch_tiles

DEADLOCK_SECONDS = 5.0


@pytest.fixture
def session(monkeypatch):
    monkeypatch.setattr(deadlock, "DEADLOCK_SECONDS", DEADLOCK_SECONDS)
    with EffectRun(0).connect() as session:
        yield session


def test_launch_that_nothing_will_dispatch_raises_with_the_state(session):
    array = ro.arange(4).persist()
    session.sync()
    with (
        patch.object(CachedVersions, "prepare_dispatch", return_value=False),
        pytest.raises(ro.ClusterError, match=r"no open command .* running=0, queued=1"),
    ):
        array += 1
        session.sync()
    np.testing.assert_array_equal(array + 2, np.arange(2, 6))


@pytest.mark.parametrize("side_effects", [False, True])
def test_long_task_is_no_deadlock(session, side_effects):
    array = launch_tiles(side_effects, seconds=2 * DEADLOCK_SECONDS)
    session.backend.sleep(2 * DEADLOCK_SECONDS)
    np.testing.assert_array_equal(array, np.zeros(TILE_COUNT))
