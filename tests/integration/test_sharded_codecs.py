"""The codecs of a shard reach the tasks, although Zarr pickles them by their registered names."""

import pytest
import xarray as xr
import zarr
from zarr.codecs import GzipCodec
from zarr.registry import register_codec

import reorder as ro


class RenamedCodec(GzipCodec):
    def to_dict(self):
        return {"name": "test_renamed"}

    @classmethod
    def from_dict(cls, data):
        return cls()


@pytest.mark.usefixtures("client")
@pytest.mark.filterwarnings("ignore::zarr.errors.ZarrUserWarning")
def test_shard_may_have_a_codec_that_the_program_registers(tmp_path):
    register_codec("test_renamed", RenamedCodec)
    encoding = {"v": {"chunks": (2,), "shards": (4,), "compressors": [RenamedCodec()]}}
    xr.Dataset({"v": ("x", ro.arange(8.0))}).to_zarr(tmp_path, encoding=encoding)
    xr.Dataset({"v": ("x", ro.zeros(2))}).to_zarr(tmp_path, region={"x": slice(3, 5)})
    expected = [0, 1, 2, 0, 0, 5, 6, 7]
    assert zarr.open_array(tmp_path / "v")[:].tolist() == expected
    assert (ro.from_zarr(tmp_path / "v") + 0).compute().tolist() == expected
