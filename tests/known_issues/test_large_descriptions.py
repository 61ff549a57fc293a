"""Costs of a launch that grow with its archive, or that a node underestimates. The sizes are small."""

import numpy as np
import pytest
import xarray as xr
import zarr
from msgspec import msgpack

import reorder as ro
from reorder.driver.core.dispatch import Dispatcher
from reorder.primitives.payload import Payload
from tests.scratch_support import connect_with_scratch
from tests.support import parametrize_trigger


@pytest.fixture
def stages(monkeypatch):
    """Those that the driver has dispatched."""
    recorded, dispatch_entry = [], Dispatcher.dispatch_entry

    def record_stages(self, entry, *args, **options):
        recorded.extend(record.stage for record in entry.records)
        return dispatch_entry(self, entry, *args, **options)

    monkeypatch.setattr(Dispatcher, "dispatch_entry", record_stages)
    return recorded


def count_encoded_bytes(value):
    return len(msgpack.encode(value, enc_hook=Payload.get_digest))


def open_maps(path, shape):
    zarr.create_array(path, shape=shape, chunks=(1, *shape[1:]), dtype=float, fill_value=1)
    coordinates = {"time": xr.date_range("2000", periods=shape[0])}
    return xr.DataArray(ro.from_zarr(path), coordinates, ("time", "y", "x"))


@parametrize_trigger("the stage of each slab has its own copy of the indices")
def test_launch_in_slabs_has_the_indices_of_its_selection_once(shared_cluster, tmp_path, stages, has_trigger):
    with connect_with_scratch(shared_cluster, tmp_path, 8, runahead=False, max_block_elements=1 << 14):
        maps = open_maps(tmp_path / "maps", (730, 16, 32))
        selection = maps.sel(time=maps.time.dt.month != 6) if has_trigger else maps[60:]
        selection.data.map_blocks(np.negative, dtype=float)
    nbytes = sum(count_encoded_bytes(item.operands) for item in stages)
    assert nbytes <= 2 * np.arange(len(maps)).nbytes + 300 * len(stages)
