"""An array whose drop is withheld has its last write, even if only a repeated cut withholds it."""

import numpy as np
import pytest

import reorder as ro
from tests.simulation.test_durable_updates import VALUES, DurableRun, read_available_values


def limit_disks(run, is_full):
    """is_full takes a node and the keys to persist."""
    for node in run.cluster.nodes.values():

        def persist(keys, callback, node=node, persist=node.store.persist):
            if is_full(node, keys):
                node._post_callback(callback, "the disk is full")
            else:
                persist(keys, callback)

        node.store.persist = persist


@pytest.mark.parametrize("index", [slice(None), 0])
@pytest.mark.parametrize("is_successor_lost", [False, True])
def test_repeated_cut_withholds_the_last_write(is_successor_lost, index):
    def has_successor_blocks(node, keys):
        return any(key[0] == successor.get_expression().version.id for key in keys)

    run, expected = DurableRun(0), VALUES.copy()
    expected[index] += 1
    with run.connect(commit_interval=1000) as session:
        array = run.save_array()
        if is_successor_lost:
            successor = array * 2
            session.sync()
            run.restart_nodes()
        array[index] += 1
        if not is_successor_lost:
            successor = array[..., None] * ro.asarray(np.arange(24 * 20).reshape(6, 4, 20))
            limit_disks(run, has_successor_blocks)
        del array
        session.sync()
        run.restart_nodes()
        assert read_available_values(session.recover_arrays().values()) == [expected.tolist()]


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


def test_failed_background_commit_keeps_the_last_write():
    run = DurableRun(0)
    with run.connect() as session:
        array = run.save_array()
        array += 1
        array.compute()
        version_id = array.get_expression().version.id
        limit_disks(run, lambda node, keys: any(key[0] > version_id for key in keys))
        array = array[..., None] * np.arange(12)
        array += 1
        array.compute()
        session.backend.sleep(3)
        assert session.get_statistics()["cuts_abandoned"]
        array = array[..., None] * np.arange(3)
        session.sync()
        assert read_available_values(session.recover_arrays().values()) == [(VALUES + 1).tolist()]
