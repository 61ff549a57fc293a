"""Refills beside damaged objects, hung stores, changed blocks and the cache."""

from contextlib import nullcontext

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.node.scheduling import scheduler
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_importable
from reorder.protocol.grid import get_chunk_counts
from reorder.protocol.version import encode_dtype
from tests.faults.test_refill import kill_holders
from tests.simulation import kernels
from tests.simulation.test_durable_updates import DurableRun
from tests.simulation.test_refill import VALUES, HungStore
from tests.support import mark_long_seeds, wait_until


class DamagedStore:
    def __init__(self, rows):
        self.rows = set(rows)

    def __getitem__(self, slices):
        if self.rows.intersection(range(len(VALUES))[slices[0]]):
            raise ro.CorruptSourceError("the object of these rows is missing")
        return VALUES[slices]


def add_refill_source(session, array, store, url="store"):
    source = Source(VALUES.shape, encode_dtype(VALUES.dtype), pack_importable(store), is_verified=True)
    session.channel.add_refill_sources(url, [(array.get_expression(), source)])


def upload_row_blocks():
    """The cluster must have a node for each row."""
    array = ro.asarray(VALUES, chunks=(1, -1)).persist()
    assert get_chunk_counts(array.get_expression().version.blocks)[0] == len(VALUES)
    return array


@pytest.mark.parametrize("seed", mark_long_seeds(range(12), 3))
def test_intact_objects_are_refilled_beside_damaged_ones(seed):
    run = DurableRun(seed, node_count=len(VALUES))
    with run.connect() as session:
        array = upload_row_blocks()
        damaged_rows = run.random.sample(range(len(VALUES)), run.random.choice([1, 3, 8]))
        add_refill_source(session, array, DamagedStore(damaged_rows))
        run.restart_nodes(keeps_disks=False)
        for row in run.random.sample(range(len(VALUES)), len(VALUES)):
            with pytest.raises(ro.DataLostError) if row in damaged_rows else nullcontext():
                result = array[row] + 0 if seed % 2 else array[row]
                np.testing.assert_array_equal(result.compute(), VALUES[row])
            run.cluster.record_progress()


def test_earlier_checkpoint_supplies_the_damaged_blocks_of_a_later_one():
    run = DurableRun(0, node_count=len(VALUES))
    with run.connect() as session:
        array = upload_row_blocks()
        add_refill_source(session, array, DamagedStore([9]), "earlier")
        add_refill_source(session, array, DamagedStore([0, 1, 2]), "later")
        run.restart_nodes(keeps_disks=False)
        np.testing.assert_array_equal(array.compute(), VALUES)


def test_hung_refill_does_not_delay_an_unrelated_launch(monkeypatch):
    """The times are those of the simulator."""
    monkeypatch.setattr(scheduler, "REFILL_TIMEOUT", timeout := 20.0)
    run = DurableRun(0, node_count=4)
    with run.connect() as session:
        unused = ro.asarray(VALUES, chunks=2).persist()
        add_refill_source(session, unused, HungStore())
        view = session.channel.view
        for index in view.shards[0].holders:
            run.cluster.nodes.pop(view.members[index].node_id).process.kill()
        session.backend.sleep(6)
        start_time = session.backend.get_time()
        ro.asarray(VALUES, chunks=2).map_blocks(kernels.transform_tile, step=1, dtype=np.int64).compute()
        assert session.backend.get_time() - start_time < timeout / 4


def test_cancellation_ends_a_refill_whose_epoch_has_not_begun():
    run = DurableRun(0)
    with run.connect() as session:
        array = ro.asarray(VALUES, chunks=2).persist()
        add_refill_source(session, array, HungStore())
        run.restart_nodes(keeps_disks=False)
        session.default_mode = "deferred"
        array.map_blocks(kernels.transform_tile, step=1, dtype=np.int64)
        while not session.channel._core.refiller.needs_epoch:
            session.backend.sleep(1e-5)
        start_time = session.backend.get_time()
        session.cancel()
        np.testing.assert_array_equal(ro.asarray(VALUES).persist().compute(), VALUES)
        assert session.backend.get_time() - start_time < scheduler.REFILL_TIMEOUT / 4


@pytest.mark.parametrize("is_damaged", [False, True])
def test_repeated_reads_of_a_lost_block_raise_no_other_error(is_damaged):
    run = DurableRun(0)
    with run.connect() as session:
        array = ro.asarray(VALUES, chunks=2).persist()
        add_refill_source(session, array, DamagedStore([0] if is_damaged else []))
        if not is_damaged:
            array[:2] = -1
        session.commit()
        run.restart_nodes(keeps_disks=False)
        deadline = session.backend.get_time() + 1.5 * session.settings.recovery_timeout
        while session.backend.get_time() < deadline:
            with pytest.raises(ro.DataLostError):
                array[0].compute()


@pytest.mark.long
def test_refill_evicts_a_cached_rechunk(tmp_path):
    with (
        ro.LocalCluster(4, "128MiB", disk_limit="1MiB", executors_per_node=1, hosts=4) as cluster,
        ro.connect(cluster, data_loss_timeout=0.5) as client,
    ):
        state = ro.random.default_rng(0).random(5_500_000, chunks=50_000).persist()
        expected = float(state.max())
        client.checkpoint(tmp_path / "checkpoints", {"state": state})
        zarr.create_array(tmp_path / "maps", shape=(58, 480, 480), chunks=(1, 480, 480), dtype=float)
        series = ro.from_zarr(tmp_path / "maps").rechunk((-1, 40, 40))
        series.max().compute()
        client.sync()
        kill_holders(cluster, client)
        wait_until(lambda: client.get_stats()["refills"])
        assert float(state.max()) == expected
