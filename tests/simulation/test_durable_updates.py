"""Each commit advances the durable snapshot to all live arrays, or leaves it whole and reports that."""

import gc
from contextlib import contextmanager, nullcontext, suppress

import numpy as np
import pytest

import reorder as ro
from reorder.driver.core.durability import Snapshot
from reorder.driver.frontend import publication
from reorder.driver.settings import Settings
from reorder.protocol.cluster import Binding, Catalog, CatalogFullError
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

    def free_disks(self):
        for node in self.cluster.nodes.values():
            del node.store.persist

    def refuse_commits(self, array):
        """Fail each commit that writes or drops array, which rolls back."""
        link, key = self.session.backend.core.link, array.register.key

        def request_commit(epoch, cut, original=link.request_commit):
            if key in cut.bindings:
                raise CatalogFullError("the catalog is full")
            original(epoch, cut)

        link.request_commit = request_commit

    def exit_interpreter(self, idle_seconds=0):
        self.session.backend.sleep(idle_seconds)
        self.session.postpone_drops()
        self.session.close()

    def recover_values(self):
        """Return the values that a new client can read after a power cut."""
        with self.connect() as session:
            self.restart_nodes()
            return read_available_values(session.recover_arrays().values())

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
REPLACEMENTS = {
    "ufunc": lambda module, array: array + 1,
    "other shape": lambda module, array: array[1:] + 1,
    "upload": lambda module, array: module.asarray(np.asarray(array)[1:]),
    "unrelated upload": lambda module, array: module.asarray(np.arange(7)),
    "constant": lambda module, array: module.zeros_like(array),
    "scalar in the client": lambda module, array: module.linspace(0, array.max().item(), 5),
    "histogram": lambda module, array: np.histogram(array, 10)[1],
    "objects": lambda module, array: array[:2].astype(object),
}
parametrize_replacements = pytest.mark.parametrize("replace", REPLACEMENTS.values(), ids=REPLACEMENTS)


@pytest.mark.parametrize("seed", mark_long_seeds(range(40), 5))
def test_old_or_new_value_survives_a_restart(seed):
    run = DurableRun(seed)
    with run.connect(run.random.choice([0, 0.003, 0.5, 1000])) as session:
        array = run.save_array()
        _other = run.random.choice([lambda: None, lambda: array + 1, lambda: ro.asarray(VALUES + 1)])()
        session.sync()
        if run.random.random() < 0.5:
            run.restart_nodes()
        if run.random.random() < 0.3:
            run.fill_disks()
        array = UPDATES[seed % len(UPDATES)](array)
        session.backend.sleep(run.random.choice([0, 0.06, 2]))
        is_confirmed = False
        if run.random.random() < 0.5:
            with suppress(ro.ClusterMemoryError):
                session.sync()
                is_confirmed = True
        run.restart_nodes()
        with suppress(ro.DataLostError):
            session.sync()
        candidates = [item for fault in session.faults for item in fault.arrays.values()]
        if is_confirmed:
            np.testing.assert_array_equal(array, VALUES * 3)
        results = read_available_values([array, *candidates, *session.recover_arrays().values()])
        assert VALUES.tolist() in results or (VALUES * 3).tolist() in results


@parametrize_replacements
@pytest.mark.parametrize("commit_interval", [0, 1000])
def test_close_keeps_exactly_the_live_arrays(replace, commit_interval):
    run = DurableRun(0)
    with run.connect(commit_interval) as session:
        array = run.save_array()
        array = replace(ro, array)
        _unrelated, _ = ro.arange(3) + 1, (ro.arange(5) + 1).persist().size
        gc.collect()
        session.close()
    assert run.recover_values() == [replace(np, VALUES).tolist(), [1, 2, 3]]


@parametrize_replacements
@pytest.mark.parametrize("idle_seconds", [0, 0.2, 2])
def test_exit_ignores_the_drops_after_the_last_call(replace, idle_seconds):
    run = DurableRun(0)
    with run.connect():
        array, dropped = run.save_array(), ro.arange(9).persist()
        del dropped
        array = replace(ro, array)
        del array  # As the return from main() does.
        run.exit_interpreter(idle_seconds)
    actual = run.recover_values()
    assert (actual[0], actual[-1]) == (VALUES.tolist(), replace(np, VALUES).tolist())
    assert list(range(9)) not in actual


@pytest.mark.parametrize("idle_seconds", [0, 2])
@pytest.mark.parametrize("is_collected_early", [False, True])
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
    assert (VALUES + 1).tolist() in run.recover_values()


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
    assert run.recover_values()


@pytest.mark.parametrize("is_rebound", [False, True])
def test_close_that_raises_the_error_of_a_task_keeps_the_update(is_rebound):
    run = DurableRun(0)
    with run.connect(commit_interval=1000) as session:
        array = run.save_array()
        array = array + 1
        session.default_mode = "deferred"
        discarded = array[ro.asarray([99])]
        array = discarded if is_rebound else array
        with pytest.raises(IndexError):
            session.close()
    assert (VALUES + 1).tolist() in run.recover_values()


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("ending", ["close", "exit", "sync", "background commit"])
def test_update_of_an_array_that_a_fault_retains_is_durable(ending, is_restored):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        with pytest.raises(IndexError), ro.deferred():
            _discarded = ro.asarray(VALUES)[ro.asarray([99])]
            array = None if is_restored else array
        array = next(iter(session.faults[-1].arrays.values())) if is_restored else array
        array = array + 1
        {"close": session.close, "exit": run.exit_interpreter, "sync": session.sync}.get(
            ending, lambda: session.backend.sleep(2)
        )()
        session.backend.close()
    assert run.recover_values()[-1] == (VALUES + 1).tolist()


@pytest.mark.parametrize("is_durable", [False, True])
@pytest.mark.parametrize("update", UPDATES[:4])
def test_update_that_does_not_fit_commits_in_memory_and_raises(update, is_durable):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        run.fill_disks()
        array = update(array)
        for _ in range(2):
            with pytest.raises(ro.ClusterMemoryError, match=r"(?s)nothing was rolled back.*192 bytes from"):
                session.sync(durable=is_durable)
        assert not session.faults and not session.recover_arrays()
        np.testing.assert_array_equal(array, VALUES * 3)
        run.free_disks()
        session.sync()
        assert (run.count_bindings(), session.channel.stored_bytes) == (1, VALUES.nbytes)
        run.restart_nodes()
        np.testing.assert_array_equal(array, VALUES * 3)


@pytest.mark.parametrize("ending", ["close", "exit", "close after a reported sync"])
def test_snapshot_that_cannot_advance_stays_whole(ending):
    run = DurableRun(0)
    with run.connect() as session:
        updated, dropped, _unchanged = ro.asarray([1]), ro.asarray([2]), run.save_array()
        run.fill_disks()
        updated += 10
        del dropped
        _new = ro.asarray([3])
        with pytest.raises(ro.ClusterMemoryError):
            {"close": session.close, "exit": run.exit_interpreter}.get(ending, session.sync)()
        session.close()
    with run.connect() as session:
        arrays = session.recover_arrays()
        assert read_available_values(arrays.values()) == [[11], VALUES.tolist(), [3]]
        session.close()
    with run.connect() as session:
        run.restart_nodes()
        arrays = session.recover_arrays()
        restored = [array for label, array in arrays.items() if label.endswith(" (snapshot)")]
        assert read_available_values(restored) == [[1], [2]]
        assert read_available_values(arrays.values()) == [VALUES.tolist(), [1], [2]]
        del arrays
        session.close()
    assert run.recover_values() == [[1], [2]]


def test_close_raises_again_for_a_later_update():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        run.fill_disks()
        for operation in (session.sync, session.close):
            array += 1
            with pytest.raises(ro.ClusterMemoryError):
                operation()


def test_temporary_that_does_not_fit_delays_the_snapshot_only_while_it_lives():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        run.fill_disks()
        temporary = ro.arange(500).persist()
        array += temporary.min() + 1
        np.testing.assert_array_equal(array, VALUES + 1)
        session.backend.sleep(2)
        run.free_disks()
        del temporary
        session.close()
    assert run.recover_values() == [(VALUES + 1).tolist()]


def test_drop_needs_no_disk_space():
    run = DurableRun(0)
    with run.connect() as session:
        _kept, dropped = run.save_array(), run.save_array()
        run.fill_disks()
        del dropped
        session.sync()
        assert run.count_bindings() == 1


def test_first_durable_sync_that_fails_changes_no_lifetime():
    run = DurableRun(0)
    with run.connect() as session:
        _array = ro.asarray(VALUES)
        run.fill_disks()
        with pytest.raises(ro.ClusterMemoryError):
            session.sync(durable=True)
        session.sync()
        session.close()
    assert run.count_bindings() == 0


@pytest.mark.parametrize("is_client_replaced", [False, True])
@pytest.mark.parametrize("find_loss", [lambda array: array.compute(), lambda array: array.sum().item()])
def test_snapshot_outlasts_the_drop_of_a_lost_array(find_loss, is_client_replaced):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        run.fill_disks()
        array = (array + 1).persist()
        run.restart_nodes()
        with pytest.raises(ro.DataLostError):
            find_loss(array)
        for fault in session.faults:
            fault.release()
        del array
        gc.collect()
        with pytest.raises(ro.DataLostError, match="recover_arrays"):
            session.sync()
        if not is_client_replaced:
            (_restored,) = session.recover_arrays().values()
            session.sync()
        session.close()
    assert run.recover_values() == [VALUES.tolist()]


@pytest.mark.parametrize("syncs", [True, False])
def test_smaller_cluster_restores_a_durable_array_that_was_assigned_a_lost_value(syncs):
    for is_disk_full in (False, True):
        run = DurableRun(0, node_count=4)
        with run.connect(commit_interval=1000) as session:
            array = run.save_array()
            if is_disk_full:
                run.fill_disks()
            array[...] = (array + 1).persist()
            run.restart_nodes()
            next(iter(run.cluster.nodes.values())).process.kill()
            session.backend.sleep(10)
            if syncs:
                with pytest.raises(ro.DataLostError) if is_disk_full else nullcontext():
                    session.sync()
            actual = read_available_values([array]) + read_available_values(session.recover_arrays().values())
            assert actual == [(VALUES if is_disk_full else VALUES + 1).tolist()]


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


def publish_arrays(session, *arrays):
    session.publish("state", [(array.get_expression(), array.tiles) for array in arrays], is_object=True)


def read_published(session, name):
    return read_available_values(map(ro.Array.from_register, publication.copy_values(session, name)[0]))


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_later_client_keeps_a_published_name_durable_and_frees_its_own_arrays(is_disk_full):
    run = DurableRun(0)
    with run.connect() as session:
        publish_arrays(session, ro.asarray([1]))
        session.sync(durable=True)
        session.close()
    with run.connect() as session:
        _own = ro.asarray(VALUES).persist()
        if is_disk_full:
            run.fill_disks()
        with pytest.raises(ro.ClusterMemoryError) if is_disk_full else nullcontext():
            publish_arrays(session, ro.asarray([2]), ro.asarray([3]))
        session.close()
    with run.connect() as session:
        run.restart_nodes()
        assert not session.recover_arrays()
        assert read_published(session, "state") == ([] if is_disk_full else [[2], [3]])
        assert not is_disk_full or read_published(session, "state (snapshot)") == [[1]]
        for name in session.get_published_names():
            session.unpublish(name)
        session.close()
    assert run.count_bindings() == 0


@pytest.mark.parametrize("use", ["ignores", "holds", "updates", "drops"])
def test_later_client_continues_the_snapshot_if_it_works_with_a_recovered_array(use):
    run = DurableRun(0)
    with run.connect() as session:
        _array = run.save_array()
        session.close()
    with run.connect() as session:
        arrays = [] if use == "ignores" else list(session.recover_arrays().values())
        arrays = [] if use == "drops" else [array + 1 for array in arrays] if use == "updates" else arrays
        _own = None if use == "holds" else ro.asarray([7])
        session.close()
    expected = {"updates": [(VALUES + 1).tolist(), [7]], "drops": []}.get(use, [VALUES.tolist()])
    assert run.recover_values() == expected


def test_later_client_continues_the_snapshot_if_it_reads_a_recovered_array():
    run = DurableRun(0)
    with run.connect() as session:
        _array = run.save_array()
        session.close()
    with run.connect() as session:
        (state,) = session.recover_arrays().values()
        state = state.compute()
        session.sync()
        state = ro.asarray(state + 1)
        session.close()
    assert run.recover_values() == [(VALUES + 1).tolist()]


@pytest.mark.parametrize("steps", ["publish other, unpublish", "unpublish, publish state", "unpublish"])
def test_later_client_makes_its_arrays_durable_when_it_changes_a_durable_name(steps):
    run = DurableRun(0)
    with run.connect() as session:
        publish_arrays(session, ro.asarray([1]))
        session.sync(durable=True)
        session.close()
    with run.connect() as session:
        array = ro.Array.from_register(publication.copy_values(session, "state")[0][0]) + 1
        for step in steps.split(", "):
            if step == "unpublish":
                session.unpublish("state")
            else:
                session.publish(step.split()[1], [((array + 1).get_expression(), array.tiles)])
        session.close(keep_arrays=True)
    with run.connect() as session:
        run.restart_nodes()
        assert read_available_values(session.recover_arrays().values()) == [[2]]
        names = session.get_published_names()
        assert [read_published(session, name) for name in names] == ([] if steps == "unpublish" else [[[3]]])


def test_snapshot_advances_after_the_drop_of_a_recovered_array_that_is_lost():
    run = DurableRun(0)
    with run.connect() as session:
        state = run.save_array()
        run.fill_disks()
        _volatile = ro.asarray([7]).persist()
        with pytest.raises(ro.ClusterMemoryError):
            session.close()
    with run.connect() as session:
        run.restart_nodes()
        state, lost = sorted(session.recover_arrays().values(), key=lambda array: -array.size)
        state += 1
        with pytest.raises(ro.DataLostError):
            session.sync()
        del lost
        session.sync()
        session.close()
    assert run.recover_values() == [(VALUES + 1).tolist()]


def test_durable_binding_without_data_is_ignored():
    catalog = Catalog(bindings={"array/1": Binding("job.py:1", b"", is_durable=True)})
    assert not Snapshot(catalog, {}).keys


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
