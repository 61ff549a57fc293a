"""Open bugs of reads from files. The README's known issues describe them."""

from contextlib import suppress

import numpy as np
import pytest
import zarr

import reorder as ro
from tests.integration.test_opened_versions import serve_directory

pytestmark = pytest.mark.long


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="fsspec does not validate a cached chunk")
@pytest.mark.filterwarnings("ignore::UserWarning")
@pytest.mark.parametrize("cache", ["simplecache", "filecache"])
def test_replaced_store_is_opened_again_through_a_cache(client, tmp_path, cache):
    stored = zarr.create_array(tmp_path / "store", data=np.ones(4), chunks=(2,))
    options = {cache: {"cache_storage": str(tmp_path / "cache")}}
    with serve_directory(tmp_path / "store") as url:
        ro.from_zarr(f"{cache}::{url}", storage_options=options)[:2].compute()
        stored[:] = 2
        with suppress(ro.SourceChangedError):
            assert ro.from_zarr(f"{cache}::{url}", storage_options=options).compute().tolist() == [2] * 4


_TOO_MANY_CELLS = pytest.mark.xfail(
    strict=True, raises=ro.CorruptSourceError, reason="above MAX_CANDIDATE_CELLS"
)


@pytest.mark.parametrize("chunk_count", [256, pytest.param(4000, marks=_TOO_MANY_CELLS)])
def test_many_chunks_that_two_assignments_cover_are_not_read(client, tmp_path, chunk_count):
    zarr.create_array(tmp_path, data=np.ones((2, chunk_count)), chunks=(2, 1))
    (tmp_path / "c/0/1").write_bytes(b"corrupt")
    array = ro.from_zarr(tmp_path, chunks=-1)
    array[0], array[1] = 2, 3
    assert np.median(array, 0).compute().tolist() == [2.5] * chunk_count
