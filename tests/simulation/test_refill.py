"""A block that has lost all copies gets the values of its own version from a checkpoint, or raises."""

import gc
from contextlib import suppress
from math import inf
from random import Random

import numpy as np
import pytest

import reorder as ro
from reorder.node.scheduling import scheduler
from reorder.primitives.expressions import Source
from reorder.primitives.payload import pack_importable
from reorder.protocol.version import encode_dtype
from tests.simulation import kernels
from tests.simulation.block_stores import NodeDisk
from tests.simulation.test_durable_updates import DurableRun
from tests.support import mark_long_seeds

VALUES = np.arange(96).reshape(12, 8)
VIEWS = [lambda x: x, lambda x: x.T, lambda x: x[::-1, None].T, lambda x: x.reshape(4, 3, 8)[..., ::-1]]


def write_checkpoint(session, array, expected):
    """Do what a checkpoint does after its manifest exists. The payload stands for the store."""
    session.commit()
    source = Source(
        array.shape, encode_dtype(array.dtype), pack_importable(expected.copy()), is_verified=True
    )
    session.channel.add_refill_sources("store", [(array.get_expression(), source)])


def lose_nodes(run):
    """Half of the nodes, or all of them, return with empty disks. The others may die during the refill."""
    cluster, random = run.cluster, run.random
    for node_id in random.sample(sorted(cluster.nodes), random.choice([3, 3, 6])):
        node = cluster.nodes[node_id]
        node.process.kill()
        run.session.backend.sleep(random.choice([0, 0, 0.002, 0.05, 1]))
        cluster.start_node(node_id, None, node.member.host, node.member.executor_count, NodeDisk())


@pytest.mark.parametrize("seed", mark_long_seeds(range(30), 4))
def test_checkpointed_arrays_survive_repeated_losses(seed):
    run = DurableRun(seed, node_count=6)
    with run.connect(commit_interval=1000) as session:
        array, expected = ro.asarray(VALUES, chunks=2).persist(), VALUES.copy()
        for step in range(3):
            view = run.random.choice(VIEWS)
            write_checkpoint(session, view(array), view(expected))
            session.default_mode = run.random.choice(["precise", "deferred"])
            if run.random.random() < 0.5:
                lose_nodes(run)
                session.publish("copy", [(array.get_expression(), array.tiles)])
                session.unpublish("copy")
            result = array.map_blocks(kernels.transform_tile, step=step, dtype=np.int64)
            lose_nodes(run)
            np.testing.assert_array_equal(array[1::2].compute(), expected[1::2])
            expected = 3 * expected + step
            np.testing.assert_array_equal(result.compute(), expected)
            array = result
            run.cluster.record_progress()
        session.commit()
        assert session.get_statistics()["refills"]
        while not (run.cluster.is_stable() and run.cluster.is_repaired()):
            session.backend.sleep(0.01)
        assert run.cluster.has_every_block()
        del array, result
        gc.collect()
        session.commit()
        session.backend.sleep(1)
        assert not run.cluster.find_leaks()


@pytest.mark.parametrize("seed", mark_long_seeds(range(6), 2))
def test_partial_write_keeps_only_the_other_blocks_refillable(seed):
    run = DurableRun(seed, node_count=6)
    with run.connect() as session:
        array, expected = ro.asarray(VALUES, chunks=2).persist(), VALUES.copy()
        write_checkpoint(session, array, expected)
        for step in range(run.random.choice([1, 20])):
            for target in (array, expected):
                target[step % 2, :2] = -step - 1
            session.commit()
        run.restart_nodes(keeps_disks=False)
        np.testing.assert_array_equal(array[-2:].compute(), expected[-2:])
        with pytest.raises(ro.DataLostError):
            array[0].compute()


@pytest.mark.parametrize("key", [np.s_[:6], np.s_[::2], np.s_[[0] * 12], np.s_[None, 0]])
def test_checkpoint_of_a_selection_refills_no_other_elements(key):
    run = DurableRun(0)
    with run.connect() as session:
        array = ro.asarray(VALUES, chunks=2).persist()
        write_checkpoint(
            session, np.broadcast_to(array[0], VALUES.shape), np.broadcast_to(VALUES[0], VALUES.shape)
        )
        write_checkpoint(session, array[key], VALUES[key])
        run.restart_nodes(keeps_disks=False)
        with pytest.raises(ro.DataLostError):
            array.compute()


@pytest.mark.parametrize("seed", mark_long_seeds(range(30), 3))
def test_cancelled_refill_loses_nothing(seed):
    run = DurableRun(seed, node_count=6)
    with run.connect() as session:
        array = ro.asarray(VALUES, chunks=2).persist()
        write_checkpoint(session, array, VALUES)
        array = array.rechunk((12, 1)).persist()
        session.commit()
        lose_nodes(run)
        session.default_mode = "deferred"
        result = array.map_blocks(kernels.transform_tile, step=1, dtype=np.int64)
        for _ in range(3):
            deadline = session.backend.get_time() + 10
            while not session.channel._core.refiller._pending and session.backend.get_time() < deadline:
                session.backend.sleep(0.001)
            session.backend.sleep(run.random.choice([0, 0.001, 0.005]))
            session.channel.cancel_refill()
            session.backend.sleep(0.001)
        np.testing.assert_array_equal(result.compute(), 3 * VALUES + 1)
        np.testing.assert_array_equal(array.compute(), VALUES)
        del array, result
        gc.collect()
        session.commit()
        session.backend.sleep(1)
        assert not run.cluster.find_leaks()


class HungStore:
    def __getitem__(self, slices):
        kernels.TaskCapture.state.stall_seconds = inf
        return VALUES[slices]


@pytest.mark.parametrize("seed", mark_long_seeds(range(10), 2))
def test_refill_from_a_hung_store_ends_after_one_timeout(seed, monkeypatch):
    monkeypatch.setattr(scheduler, "REFILL_TIMEOUT", timeout := 20.0)
    run = DurableRun(seed, node_count=3)
    with run.connect() as session:
        arrays = [ro.asarray(VALUES, chunks=2).persist() for _ in range(4)]
        write_checkpoint(session, arrays[0], VALUES)
        source = Source(
            VALUES.shape, encode_dtype(VALUES.dtype), pack_importable(HungStore()), is_verified=True
        )
        session.channel.add_refill_sources("hung", [(array.get_expression(), source) for array in arrays])
        run.restart_nodes(keeps_disks=False)
        start_time = session.backend.get_time()
        np.testing.assert_array_equal(arrays[0].compute(), VALUES)
        assert timeout < session.backend.get_time() - start_time < 2 * timeout
        for array in arrays[1:3]:
            with pytest.raises(ro.DataLostError):
                array.compute()
        result = ro.asarray(VALUES, chunks=2).map_blocks(kernels.transform_tile, step=1, dtype=np.int64)
        np.testing.assert_array_equal(result.compute(), 3 * VALUES + 1)


class SlowStore:
    read_seconds = 0.0

    def __getitem__(self, slices):
        kernels.TaskCapture.state.stall_seconds = self.read_seconds
        return VALUES[slices]


@pytest.mark.parametrize("seed", mark_long_seeds(range(10), 1))
@pytest.mark.parametrize("uses_launch", [False, True])
def test_next_use_repeats_a_refill_that_has_timed_out(uses_launch, seed, monkeypatch):
    monkeypatch.setattr(scheduler, "REFILL_TIMEOUT", 10.0)
    monkeypatch.setattr(SlowStore, "read_seconds", 11.0)
    run = DurableRun(seed, node_count=3)

    def check_values(array):
        if uses_launch:
            array = array.map_blocks(kernels.transform_tile, step=1, dtype=np.int64)
        np.testing.assert_array_equal(array.compute(), 3 * VALUES + 1 if uses_launch else VALUES)

    with run.connect() as session:
        arrays = [ro.asarray(VALUES, chunks=2).persist() for _ in range(2)]
        source = Source(
            VALUES.shape, encode_dtype(VALUES.dtype), pack_importable(SlowStore()), is_verified=True
        )
        session.channel.add_refill_sources("slow", [(array.get_expression(), source) for array in arrays])
        run.restart_nodes(keeps_disks=False)
        for _ in range(2):
            with pytest.raises(ro.DataLostError, match=r"REFILL_TIMEOUT=10.0 s.*ro\.restore\('slow'\)"):
                check_values(arrays[0])
            session.commit()
        SlowStore.read_seconds = 1.0
        for array in arrays:
            check_values(array)


def assign_slice(array, other, random):
    start = random.randrange(11)
    view = random.choice([lambda x: x, lambda x: x.T, lambda x: x[::-1]])
    view(array)[start : start + 2, 1:4] = other[:2, :3] + 1
    return array


OPERATIONS = [
    assign_slice,
    assign_slice,
    lambda array, other, random: array + 1,
    lambda array, other, random: array.T.copy(),
    lambda array, other, random: array[::-1].copy(),
    lambda array, other, random: other.copy(),
    lambda array, other, random: np.concatenate([array[:6], other[6:]]),
]


@pytest.mark.parametrize("seed", mark_long_seeds(range(30), 3))
def test_random_program_reads_its_own_values_or_raises(seed):
    run, values = DurableRun(seed, node_count=6), np.arange(144).reshape(12, 12)
    with run.connect(commit_interval=run.random.choice([0, 1000])) as session:
        random, expected = run.random, [values + 1000 * index for index in range(3)]
        arrays = [ro.asarray(item, chunks=2).persist() for item in expected]
        for array, item in zip(arrays, expected, strict=True):
            write_checkpoint(session, array, item)
        for _ in range(random.randrange(1, 8)):
            (index, other), operation = random.sample(range(3), 2), random.choice(OPERATIONS)
            state = random.getstate()
            for items in (expected, arrays):
                items[index] = operation(items[index], items[other], Random(str(state)))
            arrays[index] = arrays[index].rechunk(random.choice([2, 2, (12, 1), (3, 4)])).persist()
            if random.random() < 0.2:
                write_checkpoint(session, arrays[index].T, expected[index].T)
            if random.random() < 0.3:
                run.cluster.nodes[node_id := random.choice(sorted(run.cluster.nodes))].process.kill()
                member = run.cluster.nodes[node_id].member
                run.cluster.start_node(node_id, None, member.host, member.executor_count, NodeDisk())
                while not (run.cluster.is_stable() and run.cluster.is_repaired()):
                    session.backend.sleep(0.01)
        session.commit()
        run.restart_nodes(keeps_disks=False)
        for array, item in zip(arrays, expected, strict=True):
            for key in (np.s_[:2], np.s_[:, -1], np.s_[-2:]):
                with suppress(ro.DataLostError):
                    np.testing.assert_array_equal(array[key].compute(), item[key])
                run.cluster.record_progress()
