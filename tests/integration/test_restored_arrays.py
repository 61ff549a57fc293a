"""The hold of a restored array ends with it, and no prune trusts objects that a checkpoint has not read."""

import gc

import numpy as np
import pytest

import reorder as ro
from reorder.files.checkpoints.maintenance import prune_checkpoints, verify_checkpoint
from reorder.files.checkpoints.writing import write_arrays
from reorder.files.object_store.block_store import open_block_store


def test_prune_deletes_a_checkpoint_whose_restored_arrays_were_dropped(client, tmp_path):
    client.checkpoint(tmp_path, {"x": ro.zeros(10)})
    client.checkpoint(tmp_path, {"x": ro.restore(tmp_path)["x"] + 1})
    gc.collect()
    client.sync()
    assert prune_checkpoints(open_block_store(tmp_path), 1).dropped_numbers == [1]


def test_expression_of_a_restored_array_keeps_its_hold(client, tmp_path):
    client.checkpoint(tmp_path, {"x": ro.arange(10).persist()})
    expression = ro.restore(tmp_path)["x"][::-1] + 1
    client.checkpoint(tmp_path, {"x": ro.zeros(10)})
    client.sync()
    assert prune_checkpoints(open_block_store(tmp_path), 1).held_numbers == [1]
    np.testing.assert_array_equal(expression, np.arange(10, 0, -1))


def write_damaged_checkpoint(client, directory):
    client.checkpoint(directory, {"x": ro.asarray(np.random.default_rng(0).random(1000))})
    path = max(directory.glob("objects/*/*"), key=lambda path: path.stat().st_size)
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)
    return path


@pytest.mark.parametrize("restored_check", ["record", "skip"])
def test_prune_refuses_an_automatic_checkpoint_that_shares_damage(client, tmp_path, restored_check):
    path, store = write_damaged_checkpoint(client, tmp_path), open_block_store(tmp_path)
    write_arrays(client.session, store, {}, ro.restore(tmp_path), True, restored_check)
    with pytest.raises(ro.CorruptSourceError, match=f"nothing was pruned.*{path} is damaged"):
        prune_checkpoints(store, 1)


def test_checkpoint_of_a_damaged_restored_array_raises_or_is_intact(client, tmp_path):
    write_damaged_checkpoint(client, tmp_path)
    try:
        number = client.checkpoint(tmp_path, ro.restore(tmp_path)).number
    except ro.CorruptSourceError:
        return
    assert list(verify_checkpoint(open_block_store(tmp_path), number, set())) == []
