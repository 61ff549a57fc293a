"""A host that kills its transfer processes makes all of its links fail, which is no fault of its peers."""

import re

import numpy as np
import pytest

import reorder as ro
from tests.simulation import node_adapter
from tests.simulation.test_stale_effects import EffectRun
from tests.support import mark_long_seeds


@pytest.mark.parametrize("seed", mark_long_seeds(range(60), 4))
def test_healthy_end_of_a_failing_link_is_not_evicted(seed, monkeypatch, caplog):
    for constant in node_adapter.BULK_READ_CONSTANTS:
        monkeypatch.setattr(*constant)
    run = EffectRun(seed, domain_count=3, node_count=6)
    with run.connect() as session:
        array = ro.asarray(expected := np.arange(144).reshape(12, 12), chunks=(2, -1)).persist()
        session.commit()
        run.cluster.transfer_killers.add(run.cluster.nodes["node-1"].process)
        for _ in range(3):
            array, expected = (array.T + 1).rechunk((2, -1)).persist(), expected.T + 1
            session.commit()
        np.testing.assert_array_equal(array, expected)
    assert set(re.findall(r"(node-\d+) \(its links fail\)", caplog.text)) <= {"node-1"}
