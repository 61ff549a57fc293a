"""An automatic checkpoint is a launch, so it waits for the program's."""

import time

import pytest

import reorder as ro


@pytest.mark.long
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the running launch holds the session's lock")
def test_periodic_checkpoint_is_written_during_a_launch(tmp_path):
    def wait_for_checkpoint(tile):
        deadline = time.monotonic() + 2
        (tmp_path / "started").touch()
        while not (tmp_path / "manifest-2").exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        return tile + (tmp_path / "manifest-2").exists()

    with (
        ro.LocalCluster(2, "256MiB", executors_per_node=1, checkpoint=tmp_path) as cluster,
        ro.connect(cluster) as client,
    ):
        client.publish("first", x := ro.zeros(1))
        client.publish("second", x)
        client._checkpointer._is_due = (tmp_path / "started").exists  # The interval ends in the launch.
        assert float(ro.map_blocks(wait_for_checkpoint, x, dtype=x.dtype)[0]) == 1
