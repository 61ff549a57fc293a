"""from_zarr and to_zarr against zarr-python."""

import os
import shutil

import numcodecs
import numpy as np
import pytest
import zarr
from zarr.codecs import BloscCodec, BytesCodec, GzipCodec, TransposeCodec

import reorder as ro
from reorder.errors import CorruptSourceError, SourceChangedError
from reorder.files.sessions import WriteBarrier
from reorder.files.zarr_sink import STRIP_LENGTH
from reorder.files.zarr_transaction import begin_transaction

pytestmark = pytest.mark.usefixtures("client")

VALUES = np.random.default_rng(0).normal(size=(13, 10, 7)).astype(np.float32)

STORAGE_OPTIONS = {
    "v3-zstd": {},
    "v3-raw": {"compressors": None},
    "v3-blosc": {"compressors": BloscCodec()},
    "v3-gzip-big-endian": {"compressors": GzipCodec(), "serializer": BytesCodec(endian="big")},
    "v3-transposed": {"filters": [TransposeCodec(order=(2, 0, 1))]},
    "v3-sharded": {"shards": (8, 6, 7)},
    "v3-sharded-index-first": {"shards": {"shape": (8, 6, 7), "index_location": "start"}},
    "v3-flat-keys": {"chunk_key_encoding": {"name": "v2", "separator": "."}},
    "v2": {"zarr_format": 2},
    "v2-fortran": {"zarr_format": 2, "order": "F"},
    "v2-filtered": {"zarr_format": 2, "filters": [numcodecs.Shuffle(4)], "compressors": numcodecs.Zlib()},
}


def create_store(path, values=VALUES, **options):
    return zarr.create_array(path, data=values, chunks=(4, 3, 7), fill_value=-1, **options)


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.mark.long_except("v2", "v2-fortran", "v3-blosc", "v3-sharded", "v3-transposed", "v3-zstd")
@pytest.mark.parametrize("name", STORAGE_OPTIONS)
def test_reads_and_region_writes_match_zarr_python(tmp_path, name):
    expected = VALUES.copy()
    expected[4:8] = expected[8:, :6] = -1
    stored = create_store(tmp_path / "a", expected, **STORAGE_OPTIONS[name])
    array = ro.from_zarr(tmp_path / "a")
    assert array.chunks == ((4, 4, 4, 1), (3, 3, 3, 1), (7,))
    np.testing.assert_array_equal(array.persist().compute(), expected)
    np.testing.assert_array_equal(array[11:2:-3, 4, 2:].compute(), expected[11:2:-3, 4, 2:])
    expected[3:10, 2:9, 1:] = 7
    with begin_transaction(str(tmp_path / "a"), WriteBarrier()) as transaction:
        patch = ro.full((7, 7, 6), np.float32(7), chunks=2)
        transaction.add_write(patch, zarr.open_array(transaction.store, mode="r+"), (3, 2, 1))
        transaction.commit()
    np.testing.assert_array_equal(stored[...], expected)


@pytest.mark.parametrize(
    ("values", "chunks"),
    [
        (VALUES, ((1, 7, 5), (3, 1, 6), 7)),
        (np.arange(4100).reshape(100, 41), (3, 4)),
        (VALUES > 0, 5),
        (VALUES * 1j, 5),
        (np.arange(9).astype("M8[s]"), 4),
        (np.array(2.5), ()),
        (np.empty((0, 3)), 2),
    ],
)
def test_round_trip(tmp_path, values, chunks):
    ro.to_zarr(ro.asarray(values, chunks=chunks), tmp_path / "new" / "a")
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "new" / "a")[...], values, strict=True)
    np.testing.assert_array_equal(ro.from_zarr(tmp_path / "new" / "a").compute(), values, strict=True)
    assert os.listdir(tmp_path / "new") == ["a"]


def test_relative_path_and_component(tmp_path, monkeypatch):
    zarr.open_group(tmp_path / "group").create_array("t", data=VALUES, chunks=(4, 3, 7))
    monkeypatch.chdir(tmp_path)
    array = ro.from_zarr("group", "t", chunks={0: 8})
    with pytest.raises(ValueError, match=r"pass one of \['t'\] as component"):
        ro.from_zarr("group")
    monkeypatch.chdir("/")
    assert array.chunksize == (8, 3, 7)
    np.testing.assert_array_equal(array.compute(), VALUES)


def test_missing_store_and_corrupt_metadata_are_named(tmp_path):
    with pytest.raises(FileNotFoundError, match="absent"):
        ro.from_zarr(tmp_path / "absent")
    create_store(tmp_path / "damaged")
    (tmp_path / "damaged" / "zarr.json").write_text("{")
    with pytest.raises(CorruptSourceError, match="damaged"):
        ro.from_zarr(tmp_path / "damaged")


@pytest.mark.parametrize("name", ["v3-zstd", "v3-raw", "v3-blosc", "v3-transposed", "v3-sharded"])
def test_truncated_chunk_is_named_by_the_launch_that_reads_it(tmp_path, name):
    create_store(tmp_path / "a", **STORAGE_OPTIONS[name])
    chunk_path = tmp_path / "a/c/1/1/0"
    chunk_path.write_bytes(chunk_path.read_bytes()[:-9])
    array = ro.from_zarr(tmp_path / "a")
    np.testing.assert_array_equal((array[:4] + 1).compute(), VALUES[:4] + 1)
    with pytest.raises(CorruptSourceError, match="a/c/1/1/0"):
        (array + 1).sum()


@pytest.mark.parametrize(("dtype", "fill_value"), [("f4", np.nan), ("i2", 0), ("c16", 0)])
def test_only_a_chunk_without_any_other_value_than_the_fill_value_is_omitted(tmp_path, dtype, fill_value):
    values = np.full((3, 2 * STRIP_LENGTH), fill_value, dtype)
    values[-1, -1] = 1
    ro.to_zarr(ro.asarray(values, chunks=(3, STRIP_LENGTH)), path := tmp_path / "store.zarr")
    assert os.listdir(path / "c/0") == ["1"]
    np.testing.assert_array_equal(zarr.open_array(path)[...], values)


def test_checksum_detects_a_flipped_bit(tmp_path):
    ro.to_zarr(VALUES, tmp_path / "a")
    data = bytearray((tmp_path / "a/c/0/0/0").read_bytes())
    data[100] ^= 1
    (tmp_path / "a/c/0/0/0").write_bytes(data)
    with pytest.raises(CorruptSourceError, match="a/c/0/0/0"):
        ro.from_zarr(tmp_path / "a").compute()


@pytest.mark.parametrize("change", ["write", "remove_chunk", "remove_store", "replace_store"])
def test_changed_source_raises(tmp_path, change):
    stored = create_store(tmp_path / "a")
    create_store(tmp_path / "b", VALUES + 1)
    array = ro.from_zarr(tmp_path / "a")
    if change == "write":
        stored[5, 5, 5] = 0
    elif change == "remove_chunk":
        os.remove(tmp_path / "a/c/1/1/0")
    else:
        shutil.rmtree(tmp_path / "a")
    if change == "replace_store":
        os.rename(tmp_path / "b", tmp_path / "a")
    with pytest.raises(SourceChangedError, match="after it was opened"):
        (array + 1).sum()
    ro.to_zarr(VALUES, tmp_path / "a", overwrite=True)


def test_overwrite_keeps_the_values_of_arrays_that_read_the_target(tmp_path):
    create_store(tmp_path / "a")
    array = ro.from_zarr(tmp_path / "a")
    view, copy = array[::2], array.copy()
    ro.to_zarr(array[::-1], tmp_path / "a", overwrite=True)
    np.testing.assert_array_equal(zarr.open_array(tmp_path / "a")[...], VALUES[::-1])
    np.testing.assert_array_equal(view.compute(), VALUES[::2])
    np.testing.assert_array_equal(copy.compute(), VALUES)


def test_existing_paths_are_protected(tmp_path):
    create_store(tmp_path / "a")
    (tmp_path / "notes").mkdir()
    (tmp_path / "notes" / "paper.tex").write_text("text")
    before = read_files(tmp_path)
    with pytest.raises(FileExistsError, match="overwrite=True"):
        ro.to_zarr(VALUES, tmp_path / "a")
    for path in (tmp_path / "notes", tmp_path / "notes" / "paper.tex"):
        with pytest.raises(FileExistsError, match="not a Zarr store"):
            ro.to_zarr(VALUES, path, overwrite=True)
    assert read_files(tmp_path) == before


def test_failed_tile_leaves_the_old_store(tmp_path):
    create_store(tmp_path / "source")
    create_store(tmp_path / "target", VALUES + 1)
    (tmp_path / "source/c/2/1/0").write_bytes(b"garbage")
    before = read_files(tmp_path)
    with pytest.raises(CorruptSourceError, match="source/c/2/1/0"):
        ro.to_zarr(ro.from_zarr(tmp_path / "source"), tmp_path / "target", overwrite=True)
    assert read_files(tmp_path) == before
    assert sorted(os.listdir(tmp_path)) == ["source", "target"]
