"""Plans of shuffles whose first level stays in the memory of the nodes."""

import numpy as np

from reorder.primitives import shuffle_levels
from reorder.primitives.expressions import Source
from reorder.primitives.payload import Payload
from reorder.primitives.planning import ClusterShape, get_output_blocks
from reorder.primitives.shuffle_levels import EXCHANGE_FRACTION, count_fan_out, plan_shuffle
from reorder.primitives.stage import make_identity_axes
from reorder.primitives.tiling import count_tiles, get_tile_elements
from reorder.protocol.grid import get_bounds, make_regular_chunks
from reorder.protocol.version import encode_dtype

ARCHIVE_SHAPE = (12_000, 721, 1440)


def make_grid(shape, lengths):
    return tuple(map(make_regular_chunks, shape, lengths))


def make_source(shape, lengths):
    return Source(shape, encode_dtype(np.dtype("f4")), Payload(b""), make_grid(shape, lengths))


def plan_archive_shuffle(tile_side, executor_bytes):
    cluster = ClusterShape(64, 1 << 23, executor_bytes=executor_bytes, node_count=16)
    ranges = make_grid(ARCHIVE_SHAPE, (12_000, tile_side, tile_side))
    return plan_shuffle(cluster, make_source(ARCHIVE_SHAPE, (1, 721, 1440)), ranges, 1 << 20, 4 << 30)


def count_last_fragments(plan):
    objects, ranges = plan.levels[-2:]
    return count_tiles(objects) * count_fan_out(objects, ranges)


def test_exchange_saves_a_level_and_requests_of_later_readers(monkeypatch):
    plan = plan_archive_shuffle(24, 118 << 20)
    monkeypatch.setattr(shuffle_levels, "MAX_EXCHANGE_FAN_IN", 1)
    plain_plan = plan_archive_shuffle(24, 118 << 20)
    assert [len(item.levels) for item in (plan, plain_plan)] == [2, 3]
    assert count_last_fragments(plan) < 0.7 * count_last_fragments(plain_plan)


def test_shuffle_of_one_level_has_no_exchange():
    plan = plan_archive_shuffle(256, 4 << 30)
    assert (len(plan.levels), plan.exchange) == (1, None)


def test_cells_fit_in_a_slab_and_consist_of_whole_blocks_and_objects():
    generator, exchange_count = np.random.default_rng(0), 0
    for _ in range(1500):
        shape = tuple(generator.integers(1, 200, generator.integers(1, 5)).tolist())
        old, new = ([int(length ** generator.random() ** 2) for length in shape] for _ in range(2))
        new = [length if generator.random() < 0.4 else size for length, size in zip(shape, new, strict=True)]
        old = [length if size < 3 else chunk for length, chunk, size in zip(shape, old, new, strict=True)]
        budget = int(4 * np.prod(shape) * generator.random())
        cluster = ClusterShape(12, int(generator.integers(1, 4096)), min_block_elements=1)
        loop, _, exchange = plan_shuffle(
            cluster, make_source(shape, old), make_grid(shape, new), 4096, budget
        )
        if exchange:
            exchange_count += 1
            blocks = get_output_blocks(loop, make_identity_axes(len(shape)), shape)
            assert 4 * get_tile_elements(exchange.cells) <= EXCHANGE_FRACTION * budget
            assert get_tile_elements(exchange.objects) <= get_tile_elements(blocks)
            for grid in (blocks, exchange.objects):
                for cell_chunks, chunks in zip(exchange.cells, grid, strict=True):
                    assert set(get_bounds(cell_chunks)) <= set(get_bounds(chunks))
    assert exchange_count >= 50
