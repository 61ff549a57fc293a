"""Prunes beside other commands, and the metadata that a checkpoint has to restore."""

import errno

import dateutil.tz
import numpy as np
import pandas as pd
import pytest
import xarray as xr
from click.testing import CliRunner

import reorder as ro
from reorder.cli import checkpoint as checkpoint_commands
from reorder.files.checkpoints import catalog
from reorder.files.checkpoints.maintenance import prune_checkpoints
from reorder.files.object_store.block_store import open_block_store
from reorder.primitives.block_store import DirectoryBlockStore
from reorder.xarray import checkpoint_values


def test_verify_does_not_report_a_checkpoint_that_was_pruned_meanwhile(client, tmp_path, monkeypatch):
    def prune_and_verify(store, *arguments):
        prune_checkpoints(store, 1)
        return verify_checkpoint(store, *arguments)

    for step in range(2):
        client.checkpoint(tmp_path, {"x": ro.full(3, step)})
    verify_checkpoint = checkpoint_commands.verify_checkpoint
    monkeypatch.setattr(checkpoint_commands, "verify_checkpoint", prune_and_verify)
    result = CliRunner().invoke(checkpoint_commands.verify_checkpoints, [str(tmp_path)])
    assert (result.exit_code, result.output) == (0, "Checkpoint 1: pruned meanwhile\nCheckpoint 2: intact\n")


def test_prune_keeps_a_checkpoint_that_its_suspended_listing_has_missed(client, tmp_path, monkeypatch):
    for step in range(3):
        client.checkpoint(tmp_path, {"step": step})
    list_numbers, listings = catalog.list_manifest_numbers, [[1, 3]]
    monkeypatch.setattr(
        catalog, "list_manifest_numbers", lambda store: listings.pop() if listings else list_numbers(store)
    )
    (tmp_path / "reserve").touch()
    assert prune_checkpoints(open_block_store(tmp_path), 2).kept_numbers == [2, 3]


def test_hold_is_created_once_a_full_store_has_space(client, tmp_path, monkeypatch):
    def raise_no_space(*arguments):
        raise OSError(errno.ENOSPC, "no space")

    client.checkpoint(tmp_path, {"x": ro.arange(4)})
    with monkeypatch.context() as patch, pytest.warns(RuntimeWarning, match="is full"):
        patch.setattr(DirectoryBlockStore, "put_object", raise_no_space)
        restored = ro.restore(tmp_path)["x"]
    client.checkpoint(tmp_path, {"x": ro.ones(4)})
    assert prune_checkpoints(open_block_store(tmp_path), 1).held_numbers == [1]
    np.testing.assert_array_equal(restored, np.arange(4))


@pytest.mark.parametrize(
    "options",
    [
        {"tz": dateutil.tz.tzutc()},
        {"tz": dateutil.tz.tzoffset(None, -3600)},
        {"tz": dateutil.tz.gettz("Europe/Paris")},
        {"tz": "Europe/Paris"},
        {"freq": pd.offsets.Week()},
        {"freq": pd.offsets.BusinessHour(start="07:00")},
    ],
    ids=repr,
)
def test_time_index_is_restored(client, tmp_path, options):
    index = pd.date_range("2020-03-25", periods=12, **options)
    client.checkpoint(tmp_path, {"x": xr.DataArray(ro.arange(12), {"time": index}, "time")})
    restored = ro.restore(tmp_path)["x"].indexes["time"]
    assert [item.isoformat() for item in restored] == [item.isoformat() for item in index]
    assert restored.freq in (None, index.freq)


def test_value_that_could_not_be_restored_is_refused_before_the_write(client, tmp_path, monkeypatch):
    monkeypatch.setitem(checkpoint_values._CONSTRUCTORS, "range", int)
    with pytest.raises(TypeError, match="'x' holds a value that could not be restored"):
        client.checkpoint(tmp_path, {"x": range(3)})
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("zone", "expected_hour"),
    [("tzutc()", 0), ("tzoffset(None, 7200)", 2), ("tzfile('/usr/share/zoneinfo/Europe/Paris')", 1)],
)
def test_stored_repr_of_a_dateutil_zone_is_decoded(zone, expected_hour):
    dtype = checkpoint_values.decode_value(None, ["ExtensionDtype", f"datetime64[us, {zone}]"], None)
    assert pd.Timestamp(0, tz=dtype.tz).hour == expected_hour
