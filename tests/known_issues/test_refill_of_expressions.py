"""A refill restores stored versions, and a checkpoint of an expression has the values of none."""

import numpy as np
import pytest

import reorder as ro
from tests.faults.test_refill import VALUES, connect_client, kill_holders, start_cluster, upload_values


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=ro.DataLostError, reason="the array stays bound to its operands")
def test_checkpointed_expression_survives_the_loss_of_its_stored_operand(tmp_path):
    with start_cluster() as cluster, connect_client(cluster) as client:
        client.checkpoint(tmp_path, {"state": upload_values(VALUES)})
        state = ro.restore(tmp_path)["state"]
        state += upload_values(2 * VALUES)
        client.checkpoint(tmp_path, {"state": state})
        kill_holders(cluster, client)
        np.testing.assert_array_equal(state.compute(), VALUES + 2 * VALUES)
