"""A selection from an uncompressed Zarr chunk reads little more than its rows."""

import numpy as np
import pytest
import zarr

import reorder as ro
from tests.array_support import assert_same, make_values

VALUES = make_values((5, 200, 300))


@pytest.fixture
def archive(client, tmp_path):
    zarr.create_array(tmp_path / "a", data=VALUES, chunks=(3, 200, 300), compressors=None)
    return ro.from_zarr(tmp_path / "a")


@pytest.mark.parametrize("key", [np.s_[:, 20:30], np.s_[1::2, 7:19:3, 5::7], np.s_[4, -1, -1, ...]])
def test_selection_reads_its_rows(client, archive, key):
    assert_same(archive[key], VALUES[key])
    assert 0 < client.get_stats()["bytes_read"] < VALUES.nbytes // 10


@pytest.mark.parametrize("change", [-8, 8])
def test_file_of_another_size_is_corrupt(client, archive, tmp_path, change):
    path = tmp_path / "a/c/0/0/0"
    path.write_bytes(bytes(path.stat().st_size + change))
    with pytest.raises(ro.CorruptSourceError):
        ro.from_zarr(tmp_path / "a")[0, :2].compute()
