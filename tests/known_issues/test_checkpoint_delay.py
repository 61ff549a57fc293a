"""During a launch, only the client writes an automatic checkpoint."""

import pytest

import reorder as ro
from reorder.files.checkpoints.client_writing import ClientWrite
from tests.integration.test_automatic_checkpoints import connect_to_new_cluster
from tests.integration.test_checkpoint_delay import is_written_during_a_launch

pytestmark = [
    pytest.mark.long,
    pytest.mark.xfail(strict=True, raises=AssertionError, reason="nodes admit tasks in program order"),
]


def test_nodes_write_a_value_that_is_too_large_for_the_client(tmp_path, monkeypatch):
    read_region = ClientWrite._read_region

    def read_slowly(write, *arguments):
        write._is_cancelled.wait()
        return read_region(write, *arguments)

    monkeypatch.setattr(ClientWrite, "_read_region", read_slowly)
    with connect_to_new_cluster(tmp_path) as client:
        client.publish("first", ro.zeros(1))
        client.publish("second", ro.arange(1 << 20).persist())
        assert is_written_during_a_launch(client, tmp_path, timeout=3)
