"""A durable version is removed only once its live successors are on disk, in any form of update."""

import gc
from contextlib import contextmanager, nullcontext, suppress

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core.durability import DurabilityTable
from reorder.driver.core.lineage import Lineage
from reorder.driver.frontend import publication
from reorder.driver.settings import Settings
from reorder.protocol.cluster import Binding, Catalog
from tests.simulation import front_end_adapter, kernels, membership_adapter
from tests.simulation.block_stores import NodeDisk
from tests.simulation.cluster import SimulatedCluster
from tests.support import mark_long_seeds

VALUES = np.arange(24).reshape(6, 4)


class DurableRun:
    def __init__(self, seed, node_count=3):
        self.cluster = SimulatedCluster(seed, node_count=node_count, memory_bytes=1 << 20)
        self.cluster.on_task = lambda state: None
        self.random = self.cluster.scheduler.random

    @contextmanager
    def connect(self, commit_interval=0.5):
        settings = Settings(
            runahead=False, min_block_elements=1, commit_interval=commit_interval, data_loss_timeout=0.5
        )
        self.session = front_end_adapter.open_session(self.cluster.start_driver(settings))
        try:
            yield self.session
        finally:
            if not self.session.is_closed:
                front_end_adapter.abandon_session(self.session)

    def restart_nodes(self, node_ids=None, keeps_disks=True):
        """Only the blocks that a durable commit has synced survive."""
        for node_id in node_ids or list(self.cluster.nodes):
            node = self.cluster.nodes[node_id]
            node.process.kill()
            disk = NodeDisk((key, node.disk.links[key]) for key in node.disk.synced_keys if keeps_disks)
            self.cluster.start_node(node_id, None, node.member.host, node.member.executor_count, disk)
        while not self.cluster.is_stable():
            self.session.backend.sleep(0.001)

    def fill_disks(self):
        for node in self.cluster.nodes.values():
            synced_keys = node.disk.synced_keys

            def persist(keys, callback, node=node, synced_keys=synced_keys):
                node._post_callback(callback, None if synced_keys.issuperset(keys) else "the disk is full")

            node.store.persist = persist

    def save_array(self):
        array = ro.asarray(VALUES, chunks=(1, 4))
        self.session.sync(durable=True)
        return array

    def count_bindings(self):
        return len(membership_adapter.get_catalog(self.cluster.coordinators).bindings)


def read_available_values(arrays):
    results = []
    for array in arrays:
        try:
            results.append(array.compute().tolist())
        except (ro.DataLostError, ro.DiscardedArrayError):
            continue
    return results


def update_in_place(array):
    array *= 3
    return array


UPDATES = [
    update_in_place,
    lambda array: array * 3,
    lambda array: (array * 3).persist(),
    lambda array: (array + array).persist() + array,
    lambda array: ro.map_blocks(kernels.transform_tile, array, step=0, dtype=np.int64),
]


@pytest.mark.parametrize("seed", mark_long_seeds(range(40), 5))
def test_old_or_new_value_survives_a_restart(seed):
    run = DurableRun(seed)
    with run.connect(run.random.choice([0, 0.003, 0.5, 1000])) as session:
        array, candidates = run.save_array(), []
        unsaved = run.random.choice([lambda: None, lambda: array + 1, lambda: ro.asarray(VALUES + 1)])()
        session.sync()
        if run.random.random() < 0.5:
            run.restart_nodes()
        if run.random.random() < 0.3:
            run.fill_disks()
        is_confirmed = False
        try:
            array = UPDATES[seed % len(UPDATES)](array)
            session.backend.sleep(run.random.choice([0, 0.06, 2]))
            if run.random.random() < 0.5:
                session.sync()
                is_confirmed = True
        except ro.ClusterMemoryError as error:
            candidates += ro.get_fault(error).arrays.values()
        run.restart_nodes()
        try:
            session.sync()
        except (ro.DataLostError, ro.ClusterMemoryError) as error:
            candidates += ro.get_fault(error).arrays.values()
        if is_confirmed:
            np.testing.assert_array_equal(array, VALUES * 3)
        results = read_available_values([array, *candidates, *session.recover_arrays().values()])
        assert VALUES.tolist() in results or (VALUES * 3).tolist() in results
        del unsaved


@pytest.mark.parametrize("is_durable", [False, True])
def test_rebinding_that_does_not_fit_on_disk_is_rolled_back(is_durable):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        run.fill_disks()
        array = array + 1
        with pytest.raises(ro.ClusterMemoryError) as caught:
            session.sync(durable=is_durable)
        run.restart_nodes()
        assert read_available_values(ro.get_fault(caught.value).arrays.values()) == [VALUES.tolist()]


def test_full_disk_refuses_a_drop_only_for_a_successor_and_only_once():
    run = DurableRun(0)
    with run.connect() as session:
        source, unrelated = run.save_array(), run.save_array()
        run.fill_disks()
        successor = source + 1
        del unrelated
        session.sync()
        del source
        with pytest.raises(ro.ClusterMemoryError):
            session.sync()
        session.faults[-1].release()
        session.sync()
        assert run.count_bindings() == 2
        del successor
        session.sync()
        assert run.count_bindings() == 0


@pytest.mark.parametrize("is_constant", [False, True])
def test_close_keeps_only_the_successors_of_dropped_saved_arrays(is_constant):
    run = DurableRun(0)
    with run.connect() as session:
        rebound = ro.zeros(3, dtype=int) if is_constant else ro.asarray(np.arange(3)) * 0
        unchanged = run.save_array()
        derived = unchanged + 1
        for _ in range(2):
            rebound = rebound + ro.asarray(np.arange(3))
        session.close()
        del derived
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [VALUES.tolist(), [0, 2, 4]]


@pytest.mark.parametrize("case", ["write before", "write after", "empty accumulator"])
def test_close_keeps_the_successor_of_any_value_of_a_saved_array(case):
    run = DurableRun(0)
    with run.connect(commit_interval=1000) as session:
        array = ro.zeros((0, 4), dtype=int) if case == "empty accumulator" else ro.asarray(VALUES)
        session.sync(durable=True)
        if case == "write before":
            array[:] = ro.asarray(VALUES)
        result = np.concatenate([array, ro.asarray(VALUES * 2)]) if case == "empty accumulator" else array * 2
        if case == "write after":
            array[0] = 0
            session.sync()
        array = result
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [(VALUES * 2).tolist()]


def test_old_value_survives_the_loss_of_an_update_through_the_client():
    run = DurableRun(0)
    with run.connect(commit_interval=1000) as session:
        array = run.save_array()
        array = ro.asarray(array.compute() + 1).persist()
        run.restart_nodes()
        session.sync()
        assert read_available_values([array, *session.recover_arrays().values()]) == [VALUES.tolist()]


@pytest.mark.parametrize("is_lost", [False, True])
def test_unpublish_removes_the_name_and_keeps_no_derived_array(is_lost):
    run = DurableRun(0)
    with run.connect() as session:
        front_end_adapter.publish_array(session, "batch", ro.asarray(VALUES))
        session.sync(durable=True)
        _derived = (front_end_adapter.get_published_array(session, "batch") * 2).persist()
        if is_lost:
            run.restart_nodes()
        session.unpublish("batch")
        session.close()
    assert run.count_bindings() == 0


def test_durable_binding_without_data_is_ignored():
    catalog = Catalog(bindings={"array/1": Binding("job.py:1", b"", is_durable=True)})
    assert not DurabilityTable(catalog, {}).keys


@pytest.mark.parametrize("case", ["overwritten", "constant", "through the client"])
def test_close_keeps_a_successor_whose_value_has_no_ancestor(case):
    run = DurableRun(0)
    with run.connect(commit_interval=1000) as session:
        array = run.save_array()
        if case == "through the client":
            array = ro.asarray(0 * array.compute())
        else:
            array = array + 1
            array[:] = 0 if case == "constant" else ro.asarray(0 * VALUES)
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [(0 * VALUES).tolist()]


@pytest.mark.parametrize("commit_interval", [0, 1000])
@pytest.mark.parametrize("is_read_before_sync", [False, True])
def test_close_keeps_an_update_through_the_client_that_changes_the_shape(
    commit_interval, is_read_before_sync
):
    run = DurableRun(0)
    with run.connect(commit_interval) as session:
        array = ro.asarray(VALUES)
        values = array.compute() if is_read_before_sync else None
        session.sync(durable=True)
        _older = None if is_read_before_sync else ro.arange(7).persist()
        for _ in range(3):
            result = ro.asarray(((array + 0).compute() if values is None else values)[1:]) * 2
            _unrelated, values = ro.arange(5).persist(), None
            array = result
        session.close()
    with run.connect() as session:
        actual = read_available_values(session.recover_arrays().values())
        # The length of _unrelated could have come from the read.
        assert actual == [(8 * VALUES[3:]).tolist(), [0, 1, 2, 3, 4]]


@pytest.mark.parametrize(
    "update",
    [
        lambda module, array: np.histogram(array, 10)[1],
        lambda module, array: module.linspace(0, array.max().item(), 5),
        lambda module, array: module.asarray(np.asarray(array)[0]),
    ],
)
def test_close_keeps_a_successor_that_is_created_from_values_in_the_client(update):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array = update(ro, array)
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [update(np, VALUES).tolist()]


@pytest.mark.parametrize("case", ["on the nodes", "read after sync", "read before sync"])
def test_close_keeps_a_successor_of_a_constant_that_has_another_shape(case):
    run = DurableRun(0)
    with run.connect() as session:
        array = ro.zeros((1, 4), dtype=int)
        values = array.compute() if case == "read before sync" else None
        session.sync(durable=True)
        values = array.compute() if case == "read after sync" else values
        result = ro.asarray(np.concatenate([array if values is None else values, VALUES]))
        if case != "read before sync":
            ro.arange(5).persist()  # The last write before the drop is unrelated.
        array = result
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [[[0] * 4, *VALUES.tolist()]]


@pytest.mark.parametrize("is_in_cycle", [False, True])
def test_close_that_raises_the_error_of_a_task_keeps_the_successor(is_in_cycle):
    run = DurableRun(0)
    with run.connect(commit_interval=1000) as session:
        holder = [run.save_array()]
        if is_in_cycle:
            holder.append(holder)
            gc.collect()  # Only a full collection frees holder from now on.
        holder = [holder[0] + 1]
        session.default_mode = "deferred"
        _discarded = ro.asarray(VALUES)[ro.asarray([99])]
        with pytest.raises(IndexError):
            session.close()
    retained = [VALUES.tolist()] if is_in_cycle else []  # It was alive when the fault arose.
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [*retained, (VALUES + 1).tolist()]


@pytest.mark.parametrize("idle_seconds", [0, 0.2, 2])
@pytest.mark.parametrize("commit_interval", [0.5, 1000])
def test_exit_keeps_the_last_successor_of_an_uncommitted_drop(commit_interval, idle_seconds):
    run = DurableRun(0)
    with run.connect(commit_interval) as session:
        array = run.save_array()
        for _ in range(3):
            array = array + 1
            array.sum().item()
        del array  # As the return from main() does.
        session.backend.sleep(idle_seconds)
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [(VALUES + 3).tolist()]


def test_exit_keeps_a_saved_array_and_a_successor_that_may_be_unrelated():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array = ro.asarray(array.compute()[1:])
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        actual = read_available_values(session.recover_arrays().values())
        assert actual == [VALUES.tolist(), VALUES[1:].tolist()]


@pytest.mark.parametrize("case", ["saved", "saved and computed from it", "saved and uploaded", "new"])
def test_exit_keeps_a_saved_array_beside_another_of_its_shape(case):
    run = DurableRun(0)
    with run.connect() as session:
        other = ro.asarray(-VALUES)
        array = run.save_array()
        array.sum().item()
        if case == "new":
            other = other + 1
        else:
            other += {"saved": 1, "saved and uploaded": VALUES}.get(case, array)
        expected = [VALUES.tolist(), other.compute().tolist()]
        del array
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        assert sorted(read_available_values(session.recover_arrays().values())) == sorted(expected)


def test_close_keeps_a_successor_that_has_python_objects():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array = ro.map_blocks(lambda tile: tile.astype(object), array[:2], dtype=object)
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [VALUES[:2].tolist()]


@pytest.mark.parametrize("is_uploaded", [False, True])
def test_update_needs_disk_for_a_later_array_only_if_it_was_uploaded(is_uploaded):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        values = array.compute()
        _later = ro.asarray(values[1:]) * 2 if is_uploaded else (ro.arange(100) * 3).persist()
        session.sync()
        run.fill_disks()
        array = array[::-1].copy()  # It shares the blocks that are on disk.
        with pytest.raises(ro.ClusterMemoryError) if is_uploaded else nullcontext():
            session.sync()


def test_exit_searches_the_live_arrays_once_for_all_saved_arrays(monkeypatch):
    run, find_successors, visit_counts = DurableRun(0), Lineage.find_successors, []

    def count_visits(self, keys, live, **options):
        visit_counts.append(len(live))
        return find_successors(self, keys, live, **options)

    with run.connect() as session:
        arrays = [ro.asarray(np.arange(4) + index) for index in range(100)]
        session.sync(durable=True)
        arrays = [array + 1 for array in arrays]
        monkeypatch.setattr(Lineage, "find_successors", count_visits)
        session.postpone_drops()
        session.close()
    assert 0 < len(visit_counts) < len(arrays)


def test_update_through_the_client_that_does_not_fit_on_disk_is_rolled_back():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        run.fill_disks()
        array = ro.asarray(array.compute()[1:])
        with pytest.raises(ro.ClusterMemoryError) as caught:
            session.sync()
        run.restart_nodes()
        assert read_available_values(ro.get_fault(caught.value).arrays.values()) == [VALUES.tolist()]


def test_close_keeps_a_successor_that_an_earlier_client_has_committed():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array = array + 1
        session.backend.sleep(2)
        session.backend.close()
    with run.connect() as session:
        array = list(session.recover_arrays().values())[-1]
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [(VALUES + 1).tolist()]


@pytest.mark.parametrize("restarts", [False, True])
def test_successor_of_an_array_in_a_reference_cycle_is_kept(restarts):
    run = DurableRun(0)
    with run.connect() as session:
        cycle = [run.save_array()]
        cycle.append(cycle)
        successor = cycle[0] + 1
        gc.collect()  # Only a full collection frees cycle from now on.
        del cycle
        if restarts:
            session.sync()
            run.restart_nodes()
            successor.compute()
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [(VALUES + 1).tolist()]


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("ending", ["close", "exit", "sync and restart", "background commit and restart"])
def test_successor_of_an_array_that_a_fault_retains_is_kept(ending, is_restored):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        with pytest.raises(IndexError), ro.deferred():
            _discarded = ro.asarray(VALUES)[ro.asarray([99])]
            array = None if is_restored else array
        array = next(iter(session.faults[-1].arrays.values())) if is_restored else array
        array = array + 1
        if ending == "exit":
            session.postpone_drops()
        elif ending == "sync and restart":
            session.sync()
        elif ending == "background commit and restart":
            array.compute()
            session.backend.sleep(2)
        if ending.endswith("restart"):
            run.restart_nodes()
            assert read_available_values([array]) == [(VALUES + 1).tolist()]
            assert VALUES.tolist() in read_available_values(session.faults[-1].arrays.values())
        session.close()
    with run.connect() as session:
        actual = read_available_values(session.recover_arrays().values())
        assert actual == [VALUES.tolist(), (VALUES + 1).tolist()]


def test_successor_of_a_saved_array_whose_drop_is_rolled_back_is_kept():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        successor = array + 1
        with pytest.raises(IndexError), ro.deferred():
            _discarded = ro.asarray(VALUES)[ro.asarray([99])]
            array = successor
        session.close()
    with run.connect() as session:
        assert (VALUES + 1).tolist() in read_available_values(session.recover_arrays().values())


@pytest.mark.parametrize("idle_seconds", [0, 2])
def test_restored_array_that_the_program_takes_back_needs_no_successor_on_disk(idle_seconds):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        result = (array + 1).persist()
        run.fill_disks()
        with pytest.raises(IndexError) as caught, ro.deferred():
            array = array[ro.asarray([99])]
        session.backend.sleep(idle_seconds)
        array = next(iter(ro.get_fault(caught.value).arrays.values()))
        session.sync()
        assert read_available_values([array, result]) == [VALUES.tolist(), (VALUES + 1).tolist()]


def test_successor_of_a_retained_array_that_the_cut_in_progress_saves_is_kept():
    run = DurableRun(0)
    with run.connect(commit_interval=1000) as session:
        array = run.save_array()
        array = array + 1
        with pytest.raises(IndexError), ro.deferred():
            _discarded = ro.asarray(VALUES)[ro.asarray([99])]
        run.cluster.mean_disk_time = 2.0
        session.start_commit()
        session.backend.sleep(0.01)
        array = array + 1
        session.close()
    with run.connect() as session:
        assert (VALUES + 2).tolist() in read_available_values(session.recover_arrays().values())


def test_successor_of_a_retained_array_that_does_not_fit_on_disk_raises_once():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        with pytest.raises(IndexError), ro.deferred():
            _discarded = ro.asarray(VALUES)[ro.asarray([99])]
        run.fill_disks()
        successor = array + 1
        session.sync()
        array = successor
        with pytest.raises(ro.ClusterMemoryError):
            session.sync()
        session.sync()
        session.close()
    with run.connect() as session:
        assert VALUES.tolist() in read_available_values(session.recover_arrays().values())


def test_added_part_of_a_durable_name_must_fit_on_disk():
    def publish_arrays(*arrays):
        values = [(array.get_expression(), array.tiles) for array in arrays]
        publication.write_values(session, "state", values, is_object=True)

    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        publish_arrays(array)
        session.sync(durable=True)
        run.fill_disks()
        with pytest.raises(ro.ClusterMemoryError):
            publish_arrays(array, array + 1)
            session.sync()
        assert len(publication.copy_values(session, "state")[0]) == 1


def test_drop_of_a_scalar_is_withheld_if_a_large_successor_does_not_fit():
    run = DurableRun(0)
    with run.connect() as session:
        scalar = ro.asarray(VALUES).max()
        session.sync(durable=True)
        run.fill_disks()
        _anomaly = ro.asarray(VALUES) - scalar
        del scalar
        session.sync()
        assert read_available_values(session.recover_arrays().values()) == [VALUES.max()]


def test_failed_read_restores_a_durable_array_that_was_assigned_a_lost_value():
    run = DurableRun(0)
    with run.connect(commit_interval=1000):
        array = run.save_array()
        array[...] = (array + 1).persist()
        run.restart_nodes()
        assert VALUES.tolist() in read_available_values([array] * 3)


@pytest.mark.parametrize("has_other_update", [False, True])
@pytest.mark.parametrize("spare_node_count", [0, 2])
def test_outage_keeps_the_assignment_of_a_saved_value(has_other_update, spare_node_count):
    run = DurableRun(0, node_count=4)
    with run.connect(commit_interval=1000) as session:
        initial = run.save_array()
        array, other = initial + 1, initial + 2
        session.sync(durable=True)
        node_ids = list(run.cluster.nodes)[::3]
        for node_id in node_ids:
            run.cluster.nodes[node_id].process.kill()
        for _ in range(spare_node_count):
            session.backend.sleep(10)
            run.cluster.add_node()
            session.backend.sleep(10)
        if has_other_update:
            other[...] = ro.asarray(VALUES + 3)
        array[...] = initial
        with pytest.raises(ro.DataLostError):
            array.sum().item()
        run.restart_nodes(node_ids)
        assert array.sum().item() == VALUES.sum()


@pytest.mark.parametrize(
    "syncs",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the absent member may return"
            ),
        ),
    ],
)
def test_smaller_cluster_restores_a_durable_array_that_was_assigned_a_lost_value(syncs):
    run = DurableRun(0, node_count=4)
    with run.connect(commit_interval=1000) as session:
        array = run.save_array()
        array[...] = (array + 1).persist()
        run.restart_nodes()
        next(iter(run.cluster.nodes.values())).process.kill()
        session.backend.sleep(10)
        if syncs:
            with pytest.raises(ro.DataLostError):
                session.sync()
        assert VALUES.tolist() in read_available_values([array] * 3)


def test_failed_task_restores_a_durable_array_that_was_assigned_a_lost_value():
    run = DurableRun(0)
    with run.connect(commit_interval=1000):
        array = run.save_array()
        array[...] = (array + 1).persist()
        run.restart_nodes()
        with pytest.raises(ro.DataLostError):
            array.sum().item()
        assert array.sum().item() == VALUES.sum()


@pytest.mark.parametrize("idle_seconds", [0, 0.2, 2])
def test_exit_keeps_a_change_of_shape_after_an_update(idle_seconds):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array = array + 1
        array = array[1:] + 1
        del array  # As the return from main() does.
        session.backend.sleep(idle_seconds)
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        run.restart_nodes()
        assert (VALUES[1:] + 2).tolist() in read_available_values(session.recover_arrays().values())


def test_durable_update_needs_no_disk_space_for_an_unrelated_array():
    run = DurableRun(0)
    with run.connect(commit_interval=1000) as session:
        array = run.save_array()
        unrelated = ro.asarray(np.arange(5))
        array += 1
        for node in run.cluster.nodes.values():

            def persist(keys, callback, node=node, persist_keys=node.store.persist):
                if any(key[0] == unrelated.get_expression().version.id for key in keys):
                    return node._post_callback(callback, "the disk is full")
                return persist_keys(keys, callback)

            node.store.persist = persist
        session.sync()
        run.restart_nodes()
        np.testing.assert_array_equal(array, VALUES + 1)


def test_durable_sync_waits_for_a_replaced_disk():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        run.cluster.mean_disk_time = 2.0
        run.restart_nodes(["node-1"], keeps_disks=False)
        assert not run.cluster.is_saved()
        session.sync(durable=True)
        assert run.cluster.is_saved()
        run.restart_nodes(keeps_disks=False)
        with pytest.raises(ro.DataLostError):
            session.sync(durable=True)
        del array


def test_copy_of_lost_array_does_not_block_commits():
    run = DurableRun(0)
    with run.connect() as session:
        lost = ro.asarray(VALUES, chunks=(1, 4)).persist()
        run.restart_nodes()
        copy, unrelated = lost.copy(), ro.asarray(VALUES) + 1
        session.sync()
        with pytest.raises(ro.DataLostError):
            front_end_adapter.publish_array(session, "copy", copy)
        np.testing.assert_array_equal(unrelated, VALUES + 1)


@pytest.mark.parametrize("seed", mark_long_seeds(range(30), 5))
def test_exit_after_an_interrupted_loop_keeps_a_value_of_a_saved_array(seed):
    run = DurableRun(seed)
    with run.connect(run.random.choice([0, 0.003, 0.02, 0.5])) as session:
        array = run.save_array()
        with suppress(KeyboardInterrupt):
            for _ in range(run.random.randrange(1, 20)):
                array = array + 1
                session.backend.sleep(run.random.choice([0, 0, 0.0005, 0.003, 0.06]))
                session.backend.is_interrupt_pending = run.random.random() < 0.1
                run.random.choice([lambda: None, lambda: None, session.sync, session.wait_until_observable])()
        session.backend.is_interrupt_pending = False
        if run.random.random() < 0.3:
            del array
        session.backend.sleep(run.random.choice([0, 0.001, 0.06]))
        session.postpone_drops()
        session.close(wait=False)
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values())


def test_exit_keeps_a_saved_accumulator_that_began_as_a_constant():
    run = DurableRun(0)
    with run.connect() as session:
        inputs, total = ro.asarray(VALUES), ro.zeros(VALUES.shape, dtype=int)
        session.sync(durable=True)
        total += inputs * 50
        session.sync(durable=True)
        _preview = inputs * 2
        del total
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        assert (VALUES * 50).tolist() in read_available_values(session.recover_arrays().values())


@pytest.mark.parametrize("idle_seconds", [0, 0.2, 2])
@pytest.mark.parametrize("start", [0, 1])
def test_exit_keeps_the_last_update_of_a_saved_local(start, idle_seconds):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array = array[start:] + 1
        del array  # As the return from main() does.
        session.backend.sleep(idle_seconds)
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        run.restart_nodes()
        actual = read_available_values(session.recover_arrays().values())
        assert actual == [VALUES.tolist(), (VALUES[start:] + 1).tolist()]


@pytest.mark.parametrize("idle_seconds", [0, 0.2, 2])
@pytest.mark.parametrize("length", [5, len(VALUES)])
@pytest.mark.parametrize("is_constant", [False, True])
def test_exit_keeps_a_last_update_from_a_scalar_in_the_client(is_constant, length, idle_seconds):
    def create_array(module, value):
        return module.full(length, value) if is_constant else module.linspace(0, value, length)

    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array = create_array(ro, array.max().item())
        del array  # As the return from main() does.
        session.backend.sleep(idle_seconds)
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        run.restart_nodes()
        actual = read_available_values(session.recover_arrays().values())
        assert actual == [VALUES.tolist(), create_array(np, VALUES.max()).tolist()]


@pytest.mark.parametrize("idle_seconds", [0, 2])
def test_exit_needs_no_disk_for_a_local_that_was_only_created_after_a_read(idle_seconds):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array.compute()
        run.fill_disks()
        unrelated = ro.arange(50).persist()
        del array, unrelated
        session.backend.sleep(idle_seconds)
        session.postpone_drops()
        session.close()
    assert run.count_bindings() == 1
    with run.connect() as session:
        run.restart_nodes()
        assert read_available_values(session.recover_arrays().values()) == [VALUES.tolist()]


@pytest.mark.parametrize("idle_seconds", [0, 2])
@pytest.mark.parametrize("kind", ["created", "uploaded", "derived"])
@pytest.mark.parametrize("is_read", [False, True])
def test_exit_saves_an_update_although_a_later_local_does_not_fit_on_disk(kind, idle_seconds, is_read):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array.compute()
        if kind == "derived":
            large = (array[..., None] * np.arange(8)).persist()
        else:
            large = (ro.arange(200) if kind == "created" else ro.asarray(np.arange(200))).persist()
        version_ids = {version.id for version in large.register.get_value().versions}
        for node in run.cluster.nodes.values():

            def persist(keys, callback, node=node, original=node.store.persist):
                if any(key[0] in version_ids for key in keys):
                    node._post_callback(callback, "the disk is full")
                else:
                    original(keys, callback)

            node.store.persist = persist
        array = array + 1
        if is_read:
            array.compute()
        del array, large
        session.backend.sleep(idle_seconds)
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        run.restart_nodes()
        assert (VALUES + 1).tolist() in read_available_values(session.recover_arrays().values())


def test_exit_frees_a_result_that_was_released_before_the_saved_local():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        result = (array * 2).persist()
        del result, array
        session.postpone_drops()
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [VALUES.tolist()]


_UNKNOWN_ORDER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="a collection looks like a del")


@pytest.mark.parametrize("idle_seconds", [0, 2])
@pytest.mark.parametrize("is_collected_early", [False, pytest.param(True, marks=_UNKNOWN_ORDER)])
def test_exit_keeps_the_last_update_of_a_saved_array_in_a_cycle(idle_seconds, is_collected_early):
    run = DurableRun(0)
    with run.connect() as session:
        cycle = [run.save_array()]
        cycle.append(cycle)
        array = cycle[0] + 1
        del array  # As the return from main() does.
        session.backend.sleep(idle_seconds)
        if is_collected_early:
            cycle.clear()
        session.postpone_drops()
        del cycle
        session.close()
    with run.connect() as session:
        run.restart_nodes()
        assert (VALUES + 1).tolist() in read_available_values(session.recover_arrays().values())
