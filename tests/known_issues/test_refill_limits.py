"""A refill is one launch for all lost blocks, in an epoch of its own."""

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.node.scheduling import scheduler
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_importable
from reorder.protocol.version import encode_dtype
from tests.faults.test_refill import kill_holders
from tests.simulation import kernels
from tests.simulation.test_durable_updates import DurableRun
from tests.simulation.test_refill import VALUES, HungStore, write_checkpoint
from tests.support import parametrize_trigger, wait_until


class DamagedStore:
    def __getitem__(self, slices):
        if slices[0].start == 0:
            raise ro.CorruptSourceError("the object of the first rows is missing")
        return VALUES[slices]


def add_refill_source(session, array, store):
    source = Source(VALUES.shape, encode_dtype(VALUES.dtype), pack_importable(store), is_verified=True)
    session.channel.add_refill_sources("store", [(array.get_expression(), source)])


@parametrize_trigger("the first fault discards the source for all blocks", ro.DataLostError)
def test_intact_objects_are_refilled_beside_a_damaged_one(has_trigger):
    run = DurableRun(0)
    with run.connect() as session:
        array = ro.asarray(VALUES, chunks=2).persist()
        add_refill_source(session, array, DamagedStore() if has_trigger else VALUES)
        run.restart_nodes(keeps_disks=False)
        np.testing.assert_array_equal(array[6:].compute(), VALUES[6:])


@parametrize_trigger("no launch is dispatched during a refill")
def test_hung_refill_does_not_delay_an_unrelated_launch(monkeypatch, has_trigger):
    """The times are those of the simulator."""
    monkeypatch.setattr(scheduler, "REFILL_TIMEOUT", timeout := 20.0)
    run = DurableRun(0, node_count=4)
    with run.connect() as session:
        unused = ro.asarray(VALUES, chunks=2).persist()
        add_refill_source(session, unused, HungStore() if has_trigger else VALUES)
        view = session.channel.view
        for index in view.shards[0].holders:
            run.cluster.nodes.pop(view.members[index].node_id).process.kill()
        session.backend.sleep(6)
        start_time = session.backend.get_time()
        ro.asarray(VALUES, chunks=2).map_blocks(kernels.transform_tile, step=1, dtype=np.int64).compute()
        assert session.backend.get_time() - start_time < timeout / 4


@parametrize_trigger("the epoch of each futile refill counts as a failure", ro.NodeLostError)
def test_repeated_reads_of_a_lost_block_raise_no_other_error(has_trigger):
    run = DurableRun(0)
    with run.connect() as session:
        array = ro.asarray(VALUES, chunks=2).persist()
        if has_trigger:
            write_checkpoint(session, array, VALUES)
        array[:2] = -1
        session.commit()
        run.restart_nodes(keeps_disks=False)
        deadline = session.backend.get_time() + 1.5 * session.settings.recovery_timeout
        while session.backend.get_time() < deadline:
            with pytest.raises(ro.DataLostError):
                array[0].compute()


@pytest.mark.long
@parametrize_trigger("a refill does not evict the cache", ro.DataLostError)
def test_refill_evicts_a_cached_rechunk(tmp_path, has_trigger):
    with (
        ro.LocalCluster(4, "128MiB", disk_limit="1MiB", executors_per_node=1, hosts=4) as cluster,
        ro.connect(cluster, data_loss_timeout=0.5) as client,
    ):
        state = ro.random.default_rng(0).random(5_500_000, chunks=50_000).persist()
        expected = float(state.max())
        client.checkpoint(tmp_path / "checkpoints", {"state": state})
        if has_trigger:
            zarr.create_array(tmp_path / "maps", shape=(58, 480, 480), chunks=(1, 480, 480), dtype=float)
            series = ro.from_zarr(tmp_path / "maps").rechunk((-1, 40, 40))
            series.max().compute()
        client.sync()
        kill_holders(cluster, client)
        wait_until(lambda: client.get_stats()["refills"])
        assert float(state.max()) == expected
