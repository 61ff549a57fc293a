"""Loops of small operations whose cost or description follows the size of their array."""

from functools import partial

import numpy as np
import zarr

import reorder as ro
from reorder.driver.settings import Settings
from tests.capacity_support import connect_with_capacity
from tests.known_issues.test_repeated_work import count_calls, mark_open
from tests.simulation import test_durable_updates
from tests.support import parametrize_trigger


@mark_open("each block that an assignment does not touch gets a second name, in a task of its own")
def test_assignment_to_a_stored_array_does_not_visit_its_other_blocks(monkeypatch):
    """The simulator runs the nodes in this thread. Each tile is a block."""

    def count_assignment_calls(block_count):
        with test_durable_updates.DurableRun(0).connect(commit_interval=1000) as session:
            values = ro.asarray(np.ones((block_count, 4)), chunks=(1, 4)).persist()
            session.commit()
            return count_calls(lambda: (values.__setitem__(0, 2), values[0, 0].item()))

    monkeypatch.setattr(test_durable_updates, "Settings", partial(Settings, max_block_elements=4))
    count_assignment_calls(40)  # The first run imports modules.
    assert count_assignment_calls(2000) <= 3 * count_assignment_calls(40)


@parametrize_trigger("the pieces exceed HARD_TERM_LIMIT, so they are stored", ro.ClusterMemoryError)
def test_many_functions_of_an_archive_can_be_concatenated(shared_cluster, tmp_path, has_trigger):
    zarr.create_array(tmp_path, shape=(4000, 16, 16), chunks=(1, 16, 16), dtype=float, fill_value=1)
    with connect_with_capacity(shared_cluster, 4, runahead=False):
        archive = ro.from_zarr(tmp_path)
        count = 1500 if has_trigger else 500
        joined = np.concatenate([archive[2 * index : 2 * index + 2] * index for index in range(count)])
        assert joined[-1, 0, 0].compute() == count - 1
