"""Selections and change detection of a Zarr source, without a cluster."""

import errno
import os
import shutil
import time

import numpy as np
import pytest
import zarr

from reorder.errors import SourceChangedError
from reorder.files.posix import fingerprints, snapshots
from reorder.files.zarr_opening import make_source
from reorder.primitives.source_io import read_counter

VALUES = np.arange(1.0, 121).reshape(12, 10)
EVERYTHING = (slice(None), slice(None))


@pytest.fixture
def stored(tmp_path):
    return zarr.create_array(tmp_path / "a", data=VALUES, chunks=(2, 5), compressors=None)


def test_strided_selection_reads_only_its_chunks(stored):
    source = make_source(stored)
    read_counter.take_bytes()
    np.testing.assert_array_equal(source[1:12:5, 6:9:2], VALUES[1:12:5, 6:9:2])
    assert read_counter.take_bytes() == 3 * 2 * 5 * 8


@pytest.mark.parametrize("length", [100, 20000])
def test_zstandard_frame_of_another_length_is_corrupt(tmp_path, length):
    stored = zarr.create_array(tmp_path / "a", data=np.arange(1.0 * length), chunks=(length,))
    np.testing.assert_array_equal(make_source(stored)[(slice(None),)], stored[...])
    zarr.create_array(tmp_path / "b", data=np.arange(length - 1.0), chunks=(length - 1,))
    shutil.copy(tmp_path / "b/c/0", tmp_path / "a/c/0")
    with pytest.raises(OSError, match=r"cannot decode .*a/c/0"):
        make_source(stored)[(slice(None),)]


@pytest.mark.parametrize("change", ["retarget_link", "remove_link_target", "move_directory"])
def test_older_file_in_place_of_a_chunk_is_detected(tmp_path, stored, change):
    chunk_path = tmp_path / "a/c/0/0"
    chunk_path.rename(tmp_path / "object")
    chunk_path.symlink_to(tmp_path / "object")
    source = make_source(stored)
    np.testing.assert_array_equal(source[EVERYTHING], VALUES)
    if change == "retarget_link":
        chunk_path.unlink()
        chunk_path.symlink_to("1")
    elif change == "remove_link_target":
        (tmp_path / "object").unlink()
    else:
        shutil.rmtree(tmp_path / "a/c/0")
        os.rename(tmp_path / "a/c/1", tmp_path / "a/c/0")
    with pytest.raises(SourceChangedError, match="a/c/0"):
        source[0:2, 0:5]


def test_cached_failed_lookup_is_not_taken_for_an_absent_chunk(stored, monkeypatch):
    source, open_file = make_source(stored), os.open

    def open_with_stale_cache(path, *args):
        if path.endswith("c/1/1"):
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
        return open_file(path, *args)

    monkeypatch.setattr(snapshots.os, "open", open_with_stale_cache)
    with pytest.raises(SourceChangedError, match=r"c/1/1"):
        source[EVERYTHING]


def test_copy_that_was_in_place_at_opening_is_accepted(stored):
    source = make_source(stored)
    fingerprint = source.snapshot.fingerprint
    fingerprint = fingerprint._replace(state=(0, *fingerprint.state[1:]), host_id=0)
    other_host = snapshots.DirectorySnapshot(source.path, 0, fingerprint, source.snapshot.change_threshold)
    np.testing.assert_array_equal(type(source)(other_host, source.layout)[EVERYTHING], VALUES)
    os.rename(source.path, source.path + ".moved")
    os.rename(source.path + ".moved", source.path)
    with pytest.raises(SourceChangedError):
        type(source)(other_host, source.layout)[EVERYTHING]


def test_opening_outlasts_the_second_on_a_file_system_without_fractions():
    with fingerprints.combine_clock_waits():
        fingerprints._wait_for_later_time(start_time := time.time_ns(), sample_file_time=10**9)
    assert time.time_ns() // 10**9 > start_time // 10**9


def test_absent_chunk_has_the_fill_value_of_zarr_python(tmp_path):
    stored = zarr.create_array(
        tmp_path, shape=(4,), chunks=(2,), dtype="M8[D]", fill_value=None, zarr_format=2
    )
    np.testing.assert_array_equal(make_source(stored)[(slice(None),)], stored[...])


@pytest.mark.skipif("read_missing_chunks" not in zarr.config.get("array"), reason="needs a later zarr-python")
def test_absent_chunk_raises_if_zarr_python_is_configured_so(tmp_path):
    with zarr.config.set({"array.read_missing_chunks": False}):
        source = make_source(zarr.create_array(tmp_path, shape=(4,), chunks=(2,), dtype="f8"))
    with pytest.raises(FileNotFoundError, match="c/0"):
        source[(slice(None),)]


@pytest.mark.skipif("rectilinear_chunks" not in zarr.config.get("array"), reason="needs a later zarr-python")
@pytest.mark.parametrize(
    "options",
    [
        {"chunks": [[2, 2, 3, 5], [4, 6]]},
        {"chunks": [[2, 2, 3, 5], [4, 6]], "filters": [zarr.codecs.TransposeCodec(order=(1, 0))]},
        {"chunks": (2, 5), "shards": [[4, 8], [5, 5]]},
    ],
)
def test_rectilinear_grid_is_read(tmp_path, options):
    with zarr.config.set({"array.rectilinear_chunks": True}):
        stored = zarr.create_array(tmp_path, shape=VALUES.shape, dtype="f8", **options)
        stored[...] = VALUES
        source = make_source(stored)
    np.testing.assert_array_equal(source[1:12:2, 3:], VALUES[1::2, 3:])


@pytest.mark.parametrize("is_stale_handle", [False, True])
def test_removal_during_a_read_is_a_change(tmp_path, is_stale_handle):
    snapshot = make_source(zarr.create_array(tmp_path, data=np.ones((2, 2)), chunks=(1, 2))).snapshot

    def remove_after_reading():
        yield "c/0/0", lambda file: file.read_all()
        if is_stale_handle:
            raise OSError(errno.ESTALE, "Stale file handle")
        shutil.rmtree(tmp_path / "c/0")

    with pytest.raises(SourceChangedError, match="was removed"):
        snapshot.read_files(remove_after_reading())
