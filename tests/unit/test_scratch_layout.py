"""The objects of an array in scratch, without a cluster."""

import errno
from types import SimpleNamespace
from unittest.mock import patch

import numpy as np
import pytest

from reorder.errors import ScratchConflictError, ScratchError
from reorder.files.object_store.range_groups import group_ranges
from reorder.primitives import scratch_arrays, scratch_pages, shuffle_levels
from reorder.primitives.block_store import DirectoryBlockStore
from reorder.primitives.expressions import Source
from reorder.primitives.payload import Payload
from reorder.primitives.planning import ClusterShape, get_output_blocks
from reorder.primitives.scratch_arrays import ScratchArray
from reorder.primitives.scratch_layout import ScratchLayout
from reorder.primitives.shuffle_levels import count_fan_out, plan_shuffle
from reorder.primitives.stage import make_identity_axes
from reorder.primitives.tiling import count_tiles, get_tile_elements
from reorder.protocol.grid import (
    get_cell_region,
    get_chunk_counts,
    get_region_slices,
    make_regular_chunks,
    unravel_index,
)
from reorder.protocol.version import encode_dtype


def make_grid(shape, lengths):
    return tuple(map(make_regular_chunks, shape, lengths))


def write_values(array, values):
    for index in range(count_tiles(objects := array.layout.objects)):
        context = SimpleNamespace(
            tile_index=unravel_index(index, get_chunk_counts(objects)),
            outputs=[np.empty(1)],
            stage=SimpleNamespace(keeps_object=False),
        )
        array.write_block(
            (0,) * values.ndim, context, values[get_region_slices(get_cell_region(objects, index))]
        )


def create_array(directory, values, object_shape, range_shape):
    grids = make_grid(values.shape, object_shape), make_grid(values.shape, range_shape)
    layout = ScratchLayout(*grids, values.itemsize, has_faces=True)
    write_values(
        array := ScratchArray(DirectoryBlockStore(str(directory)), "a", layout, encode_dtype(values.dtype)),
        values,
    )
    return array


@pytest.mark.parametrize("seed", range(12))
def test_any_region_and_rows_are_read(tmp_path, seed):
    generator = np.random.default_rng(seed)
    shape = [(9000,), (300, 150), (40, 70, 35)][seed % 3]
    values = generator.integers(1 << 15, size=shape).astype(["i2", "c16", "M8[s]", "U5"][seed % 4])
    array = create_array(
        tmp_path,
        values,
        *[generator.integers(np.add(shape, 4) // 5, np.add(shape, 1)).tolist() for _ in range(2)],
    )
    for _ in range(30):
        starts = generator.integers(shape)
        stops = np.where(
            generator.random(len(shape)) < 0.3, starts + 1, generator.integers(starts, shape) + 1
        )
        region = tuple(zip(starts.tolist(), stops.tolist(), strict=True))
        slices, rows = get_region_slices(region), np.unique(generator.integers(shape[0], size=9))
        np.testing.assert_array_equal(array[slices], values[slices])
        np.testing.assert_array_equal(array.take_rows(region, rows), values[(rows, *slices[1:])])


def test_halos_and_sparse_rows_read_little_more_than_they_select(tmp_path):
    values = np.random.default_rng(0).integers(1 << 32, size=(48, 192, 192), dtype="u4")
    array = create_array(tmp_path, values, (12, 192, 192), (48, 64, 64))
    with patch.object(
        DirectoryBlockStore, "read_ranges", autospec=True, side_effect=DirectoryBlockStore.read_ranges
    ) as read:
        nbytes = array[0:48, 63:129, 63:129].nbytes
        nbytes += array.take_rows(((0, 48), (0, 192), (0, 192)), np.arange(0, 48, 12)).nbytes
    assert sum(len(buffer) for call in read.call_args_list for _, _, buffer in call.args[1]) < 1.15 * nbytes


def test_repeated_write_never_changes_an_object(tmp_path):
    array = create_array(tmp_path, values := np.arange(100), (30,), (50,))
    write_values(array, values)
    with pytest.raises(ScratchConflictError):
        write_values(array, values + 1)
    np.testing.assert_array_equal(array[0:100,], values)


def test_full_file_system_is_named_and_keeps_no_part_of_an_object(tmp_path):
    with (
        patch("os.fsync", side_effect=OSError(errno.ENOSPC, "No space left")),
        pytest.raises(ScratchError, match="is full"),
    ):
        create_array(tmp_path, np.arange(100), (30,), (50,))
    assert not [path for path in tmp_path.rglob("*") if path.is_file()]


@pytest.mark.parametrize(("max_fan_in", "level_count"), [(1, 3), (shuffle_levels.MAX_EXCHANGE_FAN_IN, 2)])
def test_levels_of_30_terabytes_have_large_ranges_and_short_descriptions(
    monkeypatch, max_fan_in, level_count
):
    monkeypatch.setattr(shuffle_levels, "MAX_EXCHANGE_FAN_IN", max_fan_in)
    shape = (7_200_000, 721, 1440)
    source = Source(shape, encode_dtype(np.dtype("f4")), Payload(b""), make_grid(shape, (1, 721, 1440)))
    cluster = ClusterShape(4096, 1 << 23, executor_bytes=2 << 30, node_count=32)
    ranges = make_grid(shape, (shape[0], 1, 2))
    loop, levels, exchange = plan_shuffle(cluster, source, ranges, 1 << 20, budget=4 << 40)
    objects = exchange.objects if exchange else get_output_blocks(loop, make_identity_axes(3), shape)
    assert len(levels) == level_count and levels[-1] == ranges
    for level in levels:
        object_bytes = 4 * get_tile_elements(objects)
        assert object_bytes <= 512 << 20
        assert object_bytes // count_fan_out(objects, level) >= 1 << 19
        assert sum(map(len, level)) <= 8
        objects = level


def test_object_store_receives_one_request_per_object(tmp_path):
    values = np.random.default_rng(0).random((48, 128, 64))
    array = create_array(tmp_path, values, (12, 128, 64), (48, 64, 64))
    read_ranges, rows = DirectoryBlockStore.read_ranges, np.arange(0, 48, 5)
    array[0:48, 0:1, 0:1]  # This process now has the tables.
    with (
        patch.object(DirectoryBlockStore, "is_remote", True),
        patch.object(DirectoryBlockStore, "read_ranges", autospec=True, side_effect=read_ranges) as read,
    ):
        np.testing.assert_array_equal(array.take_rows(((0, 48), (0, 65), (0, 64)), rows), values[rows, :65])
    assert sum(len(group_ranges(call.args[1])) for call in read.call_args_list) == 4


def make_masked_values():
    values = np.random.default_rng(0).random((16, 64, 128), "f4")
    values[:, :, 32:96] = np.nan
    return values


@pytest.mark.parametrize("codec", [scratch_pages.LZ4, scratch_pages.SHUFFLED_LZ4])
def test_masked_values_are_compressed(tmp_path, monkeypatch, codec):
    monkeypatch.setattr(scratch_arrays, "choose_codec", lambda _: codec)
    array = create_array(tmp_path, values := make_masked_values(), (8, 64, 128), (16, 64, 128))
    assert sum(array.store.list_objects().values()) < 0.6 * values.nbytes
    np.testing.assert_array_equal(array[0:16, 0:64, 0:128], values)


def test_writers_of_one_object_may_choose_different_codecs(tmp_path, monkeypatch):
    monkeypatch.setattr(scratch_arrays, "choose_codec", lambda _: scratch_pages.LZ4)
    array = create_array(tmp_path, values := make_masked_values(), (8, 64, 128), (16, 32, 128))
    monkeypatch.setattr(scratch_arrays, "choose_codec", lambda _: scratch_pages.SHUFFLED_LZ4)
    write_values(array, values)  # The comparison leaves the first tables in this process.
    array.store.delete_prefix("a")
    write_values(array, values)
    np.testing.assert_array_equal(array[0:16, 0:64, 0:128], values)


def test_only_a_fast_store_gets_unshuffled_pages():
    scratch_pages.record_write("fast", 64 << 20, 0.05)
    scratch_pages.record_write("fast", 64 << 20, 1.0)
    scratch_pages.record_write("slow", 64 << 20, 0.3)
    scratch_pages.record_write("link", 64 << 20, 1.0)
    assert scratch_pages.choose_codec("fast") == scratch_pages.LZ4
    assert scratch_pages.choose_codec("slow") == scratch_pages.SHUFFLED_LZ4
    assert scratch_pages.choose_codec("link") == scratch_pages.SHUFFLED_ZSTD


def test_any_damaged_byte_of_a_table_or_page_is_reported(tmp_path):
    array = create_array(tmp_path, make_masked_values()[:2], (2, 64, 128), (2, 64, 128))
    original = (path := tmp_path / "a" / "0").read_bytes()
    for position in (*range(2 * scratch_pages.TABLE_ENTRY.size + 20), len(original) - 1):
        for mask in (0x01, 0x80):
            path.write_bytes(
                original[:position] + bytes([original[position] ^ mask]) + original[position + 1 :]
            )
            scratch_arrays._table_windows.clear()
            with pytest.raises(ScratchError, match="a/0"):
                array[0:2, 0:64, 0:128]


def test_tiles_above_half_of_an_executor_still_get_a_merge_level(monkeypatch):
    monkeypatch.setattr(shuffle_levels, "MAX_EXCHANGE_FAN_IN", 1)
    shape = (12_000, 721, 1440)
    source = Source(shape, encode_dtype(np.dtype("f4")), Payload(b""), make_grid(shape, (1, 721, 1440)))
    cluster, ranges = ClusterShape(128, 1 << 17, executor_bytes=75 << 20), make_grid(shape, (12_000, 36, 36))
    merged, last = plan_shuffle(cluster, source, ranges, 1 << 20, budget=4 << 30).levels
    assert last == ranges and 4 * get_tile_elements(merged) <= cluster.executor_bytes // 2


def test_halo_of_a_fragment_has_one_run_of_pages_per_side(tmp_path):
    values = np.random.default_rng(0).random((8, 64, 160))
    array = create_array(tmp_path, values, (8, 32, 160), (8, 32, 32))
    ((*_, reads),) = array.layout.plan_reads(((0, 8), (31, 32), (31, 65)), None)
    pages = [page for read in reads for page in read.pages]
    assert len(reads) == 3 and pages == list(range(pages[0], pages[-1] + 1))
