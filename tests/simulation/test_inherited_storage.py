"""A later client counts the blocks that inherited arrays share once."""

import pytest

from tests.simulation.test_durable_updates import DurableRun


@pytest.mark.parametrize("seed", range(6))
def test_later_client_counts_shared_blocks_once(seed):
    run = DurableRun(seed)
    with run.connect() as session:
        array, snapshots = run.save_array(), []
        for row in range(4):
            snapshots.append(array.copy())
            array[row, 0] = -1
            if run.random.random() < 0.5:
                session.sync()
        del snapshots[seed % 4]
        session.sync(durable=True)
        expected = session.get_statistics()["bytes_stored"]
        assert expected < (len(snapshots) + 1) * array.nbytes
        session.close()
    with run.connect() as session:
        assert session.get_statistics()["bytes_stored"] == expected
        array = session.recover_arrays().popitem()[1]
        session.sync()
        assert session.get_statistics()["bytes_stored"] == array.nbytes
        assert run.count_bindings() == 1
