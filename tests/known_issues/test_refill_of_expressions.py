"""A refill restores stored versions, and a checkpoint of an expression has the values of none."""

import numpy as np
import pytest

import reorder as ro
from tests.faults.test_refill import VALUES, connect_client, kill_holders, start_cluster, upload_values
from tests.support import parametrize_trigger


@pytest.mark.long
@parametrize_trigger("an array that is larger than its stored operands stays bound to them", ro.DataLostError)
def test_checkpointed_expression_survives_the_loss_of_its_stored_operand(tmp_path, has_trigger):
    with start_cluster() as cluster, connect_client(cluster) as client:
        client.checkpoint(tmp_path, {"state": upload_values(VALUES)})
        state = ro.restore(tmp_path)["state"]
        state += upload_values((addend := 2 * VALUES).astype("f4" if has_trigger else "f8"))
        client.checkpoint(tmp_path, {"state": state})
        kill_holders(cluster, client)
        np.testing.assert_array_equal(state.compute(), VALUES + addend)
