"""An error that ends find_failures names that call, and rolls back no launch that has committed."""

import numpy as np
import pytest

import reorder as ro
from tests.simulation import kernels
from tests.simulation.test_stale_effects import EffectRun

TILE_COUNT = 4


def create_fault(session, values, seconds):
    with pytest.raises(kernels.TileError) as caught:
        _result = ro.map_blocks(kernels.stall_tile, values, dtype=np.int64, failing=((0,),), seconds=seconds)
        session.sync()
    return ro.get_fault(caught.value)


@pytest.mark.parametrize("mode", ["precise", "deferred"])
@pytest.mark.parametrize("error_type", [ro.NodeLostError, ro.LaunchCancelledError])
def test_aborted_search_keeps_later_launches(mode, error_type):
    run = EffectRun(0)
    with run.connect(mode=mode, recovery_timeout=3) as session:
        values = ro.asarray(np.arange(TILE_COUNT), chunks=1)
        fault = create_fault(session, values, seconds=2)
        result = values.map_blocks(kernels.transform_tile, step=1, dtype=np.int64)
        result += 1
        session.sync(durable=True)
        launch_count = session.launch_count
        assert launch_count > fault.launch_index

        def abort_search():
            if error_type is ro.NodeLostError:
                for node_id in run.cluster.nodes:
                    run.restart_node(node_id, downtime=20)
            else:
                session.channel.cancel_launches(None, range(launch_count + 2))

        run.cluster.scheduler.call_later(0.2, abort_search)
        with pytest.raises(error_type) as caught:
            fault.find_failures()

        assert session.launch_count == launch_count
        search_fault = ro.get_fault(caught.value)
        assert (search_fault.launch_index, search_fault.operation) == (launch_count + 1, "find_failures")
        assert f"Arrays are as they were before launch {launch_count + 1}." in caught.value.__notes__[0]
        run.backend.sleep(30)
        np.testing.assert_array_equal(result.compute(), 3 * np.arange(TILE_COUNT) + 2)


def test_error_of_a_task_in_a_search_names_the_original_launch_and_its_tile():
    run = EffectRun(0)
    with run.connect() as session:
        values = ro.asarray(np.arange(TILE_COUNT), chunks=1)
        fault = create_fault(session, values, seconds=0.1)
        _result = values.map_blocks(kernels.transform_tile, step=1, dtype=np.int64)
        session.sync()
        for node in run.cluster.nodes.values():
            node.store.full_probability = 1
        with pytest.raises(ro.ClusterMemoryError) as caught:
            fault.find_failures()
        assert caught.value.__notes__[0].startswith("Raised in tile")
        assert f"of launch {fault.launch_index} (map_blocks)" in caught.value.__notes__[0]
