"""The layout of scratch on an object store: large pages, Zstandard, and faces that are stored once."""

import base64
import pickle
import zlib
from pathlib import Path
from unittest.mock import patch

import numpy as np
import pytest

from reorder.files.object_store.range_groups import group_ranges
from reorder.primitives import scratch_arrays, scratch_pages
from reorder.primitives.block_store import DirectoryBlockStore
from reorder.primitives.scratch_arrays import ScratchArray
from reorder.primitives.scratch_layout import ScratchLayout
from reorder.protocol.grid import get_region_slices
from reorder.protocol.version import encode_dtype
from tests.unit.test_scratch_layout import make_grid, write_values

RELEASED_LAYOUT = bytes.fromhex(
    "80059573000000000000008c2172656f726465722e7072696d6974697665732e736372617463685f6c61796f7574948c0d53"
    "6372617463684c61796f7574949394284b024b01869485944b204b01869485944b104b018694859487944b024b0186948594"
    "4b104b02869485944b104b018694859487944b0188749481942e"
)
RELEASED_OBJECT = (
    "c-lL_00Hh$nh8p~h^_Yvywd!coe{hIp}S70&aUg4{Gjp*45(mo!1B^l6aVSv;gCPLKGn}(HR4tu4*8;*_A5(8*c;a2(m!3_IWahPE)"
    "%07BiK<)5I2edu|5$0=Vf4IVrF4w!%E38T;zYuaDo2@BWnOy2)8k~i~v!{#(;&;m7wcDHwE2LbPLd}MRx<beE?}2D5("
)


def create_array(directory, values, object_shape, range_shape, is_remote=True):
    layout = ScratchLayout(
        make_grid(values.shape, object_shape), make_grid(values.shape, range_shape), values.itemsize, True
    )
    layout = layout.adapt_to_object_store() if is_remote else layout
    directory.mkdir(exist_ok=True)
    array = ScratchArray(DirectoryBlockStore(str(directory)), "a", layout, encode_dtype(values.dtype))
    write_values(array, values)
    return array


def count_stored_bytes(array):
    return sum(array.store.list_objects().values())


def list_requests(array, slices):
    array[slices]  # This caches the tables.
    with patch.object(
        DirectoryBlockStore, "read_ranges", autospec=True, side_effect=DirectoryBlockStore.read_ranges
    ) as read:
        array[slices]
    return group_ranges([item for call in read.call_args_list for item in call.args[1]])


def test_object_of_the_last_release_is_read(tmp_path):
    (tmp_path / "a").mkdir()
    Path(tmp_path, "a", "0").write_bytes(zlib.decompress(base64.b85decode(RELEASED_OBJECT)))
    values = (np.arange(1024) % 7).astype("u1").reshape(2, 32, 16)
    store = DirectoryBlockStore(str(tmp_path))
    array = ScratchArray(store, "a", pickle.loads(RELEASED_LAYOUT), encode_dtype(values.dtype))
    for rows in (slice(0, 32), slice(15, 17)):
        np.testing.assert_array_equal(array[0:2, rows, 0:16], values[:, rows])


@pytest.mark.parametrize("seed", range(16))
def test_any_region_and_rows_are_read(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(scratch_pages, "ZSTD_BLOCK_BYTES", 1 << (7 + seed % 5))
    monkeypatch.setattr(scratch_pages, "_load_encoder", scratch_pages._load_encoder.__wrapped__)
    monkeypatch.setattr(scratch_arrays, "choose_codec", lambda _: scratch_pages.SHUFFLED_ZSTD)
    generator = np.random.default_rng(seed)
    shape = [(9000,), (300, 150), (30, 140, 35), (3, 40, 33, 50)][seed % 4]
    values = generator.integers(1 << 9, size=shape).astype(["i2", "c16", "M8[s]", "U5", "f4"][seed % 5])
    object_shape = generator.integers(np.add(shape, 2) // 3, np.add(shape, 1)).tolist()
    range_shape = object_shape if seed % 3 else [(length + 1) // 2 for length in shape]
    array = create_array(tmp_path, values, object_shape, range_shape)
    np.testing.assert_array_equal(array[tuple(slice(0, length) for length in shape)], values)
    for _ in range(30):
        starts = generator.integers(shape)
        stops = np.where(
            generator.random(len(shape)) < 0.3, starts + 1, generator.integers(starts, shape) + 1
        )
        region = tuple(zip(starts.tolist(), stops.tolist(), strict=True))
        slices, rows = get_region_slices(region), np.unique(generator.integers(shape[0], size=9))
        np.testing.assert_array_equal(array[slices], values[slices])
        np.testing.assert_array_equal(array.take_rows(region, rows), values[(rows, *slices[1:])])


def test_faces_are_stored_once_and_each_tile_or_face_is_one_request(tmp_path):
    values = np.random.default_rng(0).integers(1 << 32, size=(600, 72, 72), dtype="u4")
    array = create_array(tmp_path, values, (600, 24, 24), (600, 24, 24))
    assert count_stored_bytes(array) < 1.01 * values.nbytes
    assert len(list_requests(array, np.s_[0:600, 24:48, 24:48])) == 1
    requests = list_requests(array, np.s_[0:600, 23:49, 23:49])
    assert len(requests) == 9
    assert sum(len(buffer) for group in requests for *_, buffer in group) < 1.4 * values.nbytes / 9


def test_large_pages_of_noise_are_smaller_on_a_slow_link(tmp_path, monkeypatch):
    values = np.random.default_rng(0).normal(size=(454, 24, 24)).astype("f4")
    monkeypatch.setattr(scratch_arrays, "choose_codec", lambda _: scratch_pages.SHUFFLED_ZSTD)
    small, large = (
        create_array(tmp_path / str(is_remote), values, values.shape, values.shape, is_remote)
        for is_remote in (False, True)
    )
    assert count_stored_bytes(large) < 0.92 * count_stored_bytes(small)


def test_small_read_is_split_into_concurrent_requests():
    def count_requests(nbytes):
        return len(group_ranges([("a", 0, memoryview(bytearray(nbytes)))]))

    assert [count_requests(size << 20) for size in (1, 3, 13, 48)] == [1, 2, 4, 6]
