"""Histories with rollbacks, cuts in progress and exits, in which release 0.4 kept an update durable."""

import numpy as np
import pytest

import reorder as ro
from tests.simulation.test_durable_updates import VALUES, DurableRun, read_available_values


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


def limit_disks(run, is_full):
    """is_full takes a node and the keys to persist."""
    for node in run.cluster.nodes.values():

        def persist(keys, callback, node=node, persist=node.store.persist):
            if is_full(node, keys):
                node._post_callback(callback, "the disk is full")
            else:
                persist(keys, callback)

        node.store.persist = persist


@pytest.mark.parametrize("is_space_needed", [False, True])
def test_last_write_is_freed_if_the_drop_commits(is_space_needed):
    run = DurableRun(0)
    with run.connect(commit_interval=1000) as session:
        array = run.save_array()
        array += 1
        array.compute()
        version_id = array.get_expression().version.id

        def has_last_write(node, _keys=()):
            return any(key[0] == version_id for key in node.store.get_keys())

        if is_space_needed:
            limit_disks(run, has_last_write)
        array = array * 2
        session.sync()
        session.backend.sleep(1)
        assert session.channel.stored_bytes == VALUES.nbytes
        assert not any(map(has_last_write, run.cluster.nodes.values()))
        run.restart_nodes()
        assert np.array_equal(array.compute(), (VALUES + 1) * 2)


@pytest.mark.parametrize("is_synced", [False, True])
def test_restart_keeps_both_an_update_and_the_value_that_a_fault_retains(is_synced):
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        with pytest.raises(IndexError), ro.deferred():
            _discarded = ro.asarray(VALUES)[ro.asarray([99])]
        array = array + 1
        session.sync() if is_synced else session.backend.sleep(2)
        run.restart_nodes()
        assert read_available_values([array]) == [(VALUES + 1).tolist()]
        assert VALUES.tolist() in read_available_values(session.faults[-1].arrays.values())
