"""During a launch the client writes an automatic checkpoint itself, and it reads no file for that."""

import time

import numpy as np
import pytest

import reorder as ro
from tests.integration.test_automatic_checkpoints import start_cluster


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only tasks read the files of a reference")
def test_reference_to_a_file_is_written_during_a_launch(tmp_path):
    def wait_for_checkpoint(tile):
        deadline = time.monotonic() + 3
        (tmp_path / "started").touch()
        while not (tmp_path / "manifest-2").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        return tile + (tmp_path / "manifest-2").exists()

    with start_cluster(tmp_path) as cluster, ro.connect(cluster) as client:
        client.publish("first", x := ro.zeros(1))
        ro.to_zarr(ro.asarray(np.arange(4)), tmp_path / "archive")
        opened = ro.from_zarr(tmp_path / "archive")
        client.session.publish("second", [(opened.get_expression(), opened.tiles)])
        client._checkpointer._is_due = (tmp_path / "started").exists  # The interval ends in the launch.
        assert float(ro.map_blocks(wait_for_checkpoint, x, dtype=x.dtype)[0]) == 1
