"""A shard without validators that is rewritten between the requests for its index and for its chunks."""

import numpy as np
import pytest
import zarr

import reorder as ro
from reorder.errors import CorruptSourceError
from tests.integration.test_http_versions import SERVER_PROGRAM, start_server
from tests.unit.storage_harness import corrupt_file

pytestmark = [pytest.mark.long, pytest.mark.usefixtures("client")]

REPLACING_SERVER_PROGRAM = SERVER_PROGRAM.replace(
    "    response = send_file(",
    """    if request.range and request.range.ranges[0][0] >= 0 and Path("new/c", path.name).exists():
        Path("new/c/0").rename(path)
    response = send_file(""",
).replace('path.stem == "unversioned"', "True")


@pytest.mark.parametrize("compressors", [None, "auto"])
def test_index_of_a_shard_is_not_applied_to_its_next_version(tmp_path, compressors):
    """Only the first chunk differs. The old shard omits it, so every other chunk moves."""
    values = np.arange(16.0).repeat(4)
    for name, first_value in (("old", 0), ("new", 0.123456789)):
        values[:4] = first_value
        zarr.create_array(tmp_path / name, data=values, chunks=(4,), shards=(64,), compressors=compressors)
    with start_server(REPLACING_SERVER_PROGRAM, tmp_path) as url:
        np.testing.assert_array_equal(ro.from_zarr(f"{url}/old")[8:12], values[8:12])
    assert not (tmp_path / "new/c/0").exists()


@pytest.mark.parametrize("key", [slice(0, 4), slice(None)])
def test_corrupt_chunk_of_an_unchanged_shard_is_reported(tmp_path, key):
    zarr.create_array(tmp_path / "a", data=np.arange(64.0), chunks=(4,), shards=(64,))
    corrupt_file(tmp_path / "a/c/0", 0)
    with start_server(SERVER_PROGRAM, tmp_path) as url, pytest.raises(CorruptSourceError, match="a/c/0"):
        ro.from_zarr(f"{url}/a")[key].compute()


def test_shard_with_validators_that_is_rewritten_between_requests_raises(tmp_path):
    values = np.arange(16.0).repeat(4)
    for name, first_value in (("old", 0), ("later", 0.123456789)):
        values[:4] = first_value
        zarr.create_array(tmp_path / name, data=values, chunks=(4,), shards=(64,), compressors=None)
    with start_server(REPLACING_SERVER_PROGRAM.replace("if True:", "if False:"), tmp_path) as url:
        array = ro.from_zarr(f"{url}/old")
        (tmp_path / "later").rename(tmp_path / "new")
        with pytest.raises(ro.SourceChangedError, match="c/0 was modified"):
            array[8:12].compute()
