"""Scratch on an object store."""

import numpy as np
import pytest
import s3fs

import reorder as ro
from tests.capacity_support import SERIES_CHUNKS, VALUES, connect_with_capacity, open_archive
from tests.integration.stores.s3_requests import SECRET


@pytest.fixture
def client():
    """Replaces the client of the package: each test connects with its own settings."""


def test_later_client_reads_a_published_result_with_its_own_credentials(cluster, options, url, tmp_path):
    def list_objects():
        return s3fs.S3FileSystem(**options, skip_instance_cache=True).find(url)

    with connect_with_capacity(cluster, 0.25, scratch=url, scratch_options=options) as client:
        series = open_archive(tmp_path).rechunk(SERIES_CHUNKS)
        client.publish("sums", series.map_blocks(lambda tile: tile.cumsum(axis=0), dtype=float))
        descriptions = client.session.inspect_core(lambda core: dict(core.tables.committed))
        assert all(
            SECRET.encode() not in item.expression.source.public_payload.data
            for item in descriptions.values()
        )
    assert len({key.rpartition("/")[0] for key in list_objects()}) == 1
    with ro.connect(cluster.address, scratch=url, scratch_options=options) as client:
        np.testing.assert_array_equal(client.get_published("sums")[::3], VALUES.cumsum(axis=0)[::3])
        client.unpublish("sums")
    assert list_objects() == []


def test_missing_bucket_is_refused_at_connect(cluster, options):
    with pytest.raises(ro.ScratchError, match="s3://missing/scratch") as raised:
        ro.connect(cluster.address, scratch="s3://missing/scratch", scratch_options=options)
    assert SECRET not in str(raised.value)
