"""A recovery keeps no block that was derived from an unretired read of a source that may change unnoticed."""

import numpy as np
import pytest
import xarray as xr
from xarray.backends import BackendArray
from xarray.core import indexing

import reorder as ro
from reorder.driver.core.resumption import keep_finished_blocks
from reorder.driver.entry import Entry, Load, StageRecord
from reorder.driver.launch import Origin
from reorder.primitives.expressions import Source, Stored, get_versions
from reorder.primitives.payload import Payload
from reorder.primitives.stage import Environment, Loop, Operand, Output, Stage, make_identity_axes
from reorder.protocol.grid import make_regular_chunks
from reorder.protocol.version import Placement, Version

pytestmark = pytest.mark.usefixtures("client")


class ThirdPartyArray(BackendArray):
    shape, dtype = (4,), np.dtype(float)

    def __getitem__(self, key):
        return np.ones(4)[key.tuple]


def make_running_entry(serial, expression):
    axes, placement, tiles = make_identity_axes(1), Placement(1, 1, 0), (make_regular_chunks(4, 4),)
    loop = Loop(tiles, (make_regular_chunks(1, 1),), placement)
    stage = Stage(
        loop, (Operand(expression, axes),), (Output(Version(serial, "<f8", tiles, placement), axes),)
    )
    record = StageRecord(
        stage, Origin(serial, "test", "job.py", 1), Environment(), None, get_versions(expression)
    )
    return Entry([record], {}, Load(), sequence=serial)


def is_consumer_resumed(expression):
    """No task of the reader has reported its properties."""
    reader = make_running_entry(1, expression)
    consumer = make_running_entry(2, Stored(reader.get_output_versions()[0]))
    keep_finished_blocks([reader, consumer])
    assert reader.kept_outputs
    return bool(consumer.kept_outputs)


def test_consumer_of_a_third_party_backend_runs_again():
    lazy = xr.DataArray(indexing.LazilyIndexedArray(ThirdPartyArray()), dims="x")
    array = lazy.chunk(x=2, chunked_array_type="reorder").data
    assert not is_consumer_resumed(array[::-1].get_expression())


def test_consumer_of_an_unidentified_source_runs_again():
    assert not is_consumer_resumed(Source((4,), "<f8", Payload(b"")))


@pytest.mark.parametrize("engine", ["zarr", "netcdf4", "scipy"])
def test_consumer_of_a_fingerprinted_file_is_resumed(tmp_path, engine):
    dataset, path = xr.Dataset({"t": ("x", np.arange(4.0))}), tmp_path / "input"
    if engine == "zarr":
        dataset.to_zarr(path)
        assert is_consumer_resumed(ro.from_zarr(path / "t").get_expression())
    else:
        dataset.to_netcdf(path, engine=engine)
    with xr.open_dataset(path, engine=engine, chunks={}, chunked_array_type="reorder") as opened:
        assert is_consumer_resumed(opened.t.data.get_expression())
