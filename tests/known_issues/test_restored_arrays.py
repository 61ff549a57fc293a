"""The client tracks neither the lifetime of a restored array nor the contents of its objects."""

import gc

import numpy as np
import pytest

import reorder as ro
from reorder.files.checkpoints.maintenance import prune_checkpoints, verify_checkpoint
from reorder.files.object_store.block_store import open_block_store


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a hold lasts until the client closes")
def test_prune_deletes_a_checkpoint_whose_restored_arrays_were_dropped(client, tmp_path):
    client.checkpoint(tmp_path, {"x": ro.zeros(10)})
    client.checkpoint(tmp_path, {"x": ro.restore(tmp_path)["x"] + 1})
    gc.collect()
    client.sync()
    assert prune_checkpoints(open_block_store(tmp_path), 1).dropped_numbers == [1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an unchanged restored array is not read")
def test_checkpoint_of_a_damaged_restored_array_raises_or_is_intact(client, tmp_path):
    client.checkpoint(tmp_path, {"x": ro.asarray(np.random.default_rng(0).random(1000))})
    path = max(tmp_path.glob("objects/*/*"), key=lambda path: path.stat().st_size)
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)
    try:
        number = client.checkpoint(tmp_path, ro.restore(tmp_path)).number
    except ro.CorruptSourceError:
        return
    assert list(verify_checkpoint(open_block_store(tmp_path), number, set())) == []
