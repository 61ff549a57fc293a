"""Zarr pickles the codecs of a shard by their registered names."""

import numpy as np
import pytest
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


@pytest.mark.long
@pytest.mark.xfail(
    strict=True, raises=(KeyError, ValueError), reason="only the client has registered the codec"
)
def test_shard_may_have_a_codec_that_the_program_registers(tmp_path):
    with ro.LocalCluster(1, executors_per_node=1) as cluster, ro.connect(cluster):
        register_codec("test_renamed", RenamedCodec)
        zarr.create_array(tmp_path, data=np.ones(4), chunks=(2,), shards=(4,), compressors=RenamedCodec())
        assert ro.from_zarr(tmp_path).sum().item() == 4
