"""Compares an Overlay with NumPy, and its reads with the chunks that have an unassigned element."""

from collections import Counter

import numpy as np
import pytest

from reorder.errors import CorruptSourceError
from reorder.primitives import coverage
from reorder.primitives.expressions import (
    Concatenate,
    Literal,
    Overlay,
    Reshape,
    Source,
    Strided,
    Take,
    evaluate_regions,
)
from reorder.primitives.payload import IndexPayload, Payload, pack_object
from reorder.protocol.grid import get_region_slices, make_regular_chunks

SHAPE = (12, 6, 4)


def make_base(rng, files, has_equal_chunks):
    """Return an expression, its values, and the index of the chunk of each element."""
    sources, chunk_indices = [], []
    for index in range(2):
        files[name := bytes([index])] = rng.random(SHAPE)
        if not (index and has_equal_chunks):
            lengths = [int(rng.integers(1, length + 1)) for length in SHAPE]
        sources.append(Source(SHAPE, "<f8", Payload(name), tuple(map(make_regular_chunks, SHAPE, lengths))))
        cells = [row // length for row, length in zip(np.indices(SHAPE), lengths, strict=True)]
        chunk_indices.append(np.ravel_multi_index(cells, SHAPE) + 1000 * index)
        files[name] = np.stack([files[name], chunk_indices[-1]])
    base = Concatenate((24, 6, 4), "<f8", tuple(sources), 0, ((12, 2),))
    arrays = np.concatenate(list(files.values()), axis=1)
    indices = np.sort(rng.choice(24, 10, replace=False))
    return [
        (base, *arrays),
        (
            Strided(base, (6, 21, 4), (22, 0, 0), ((0, 1, 0), (-1, 0, 0), (0, 0, 1))),
            *arrays[:, 22:1:-1].swapaxes(1, 2),
        ),
        (Reshape(base, (24, 1, 6, 4)), *arrays[:, :, None]),
        (
            Take(
                base,
                (10, 6, 4),
                0,
                IndexPayload(indices.tobytes()),
                sources[0].chunks[0] + sources[1].chunks[0],
            ),
            *arrays[:, indices],
        ),
    ][rng.integers(4)]


def choose_region(rng, shape):
    return tuple(
        (0, length)
        if rng.random() < 0.5
        else tuple(sorted(rng.choice(length + 1, 2, replace=False).tolist()))
        for length in shape
    )


@pytest.mark.parametrize("has_equal_chunks", [False, True])
@pytest.mark.parametrize("seed", range(2))
def test_overlay_reads_exactly_the_needed_chunks(seed, has_equal_chunks, monkeypatch):
    rng, files, read_counts = np.random.default_rng(seed), {}, Counter()

    def read_region(source, region):
        values, chunk_indices = files[source.source.data][:, *get_region_slices(region)]
        read_counts.update(set(chunk_indices.flat))
        return values

    monkeypatch.setattr(Source, "_find_cached_values", read_region)
    for _ in range(150):
        base, expected, chunk_indices = make_base(rng, files, has_equal_chunks)
        patches, starts, steps = [], (), ()
        for _ in range(rng.integers(1, 9)):
            key = tuple(
                slice(*span, int(rng.choice([1, 1, 1, 2, 5]))) for span in choose_region(rng, base.shape)
            )
            expected[key] = values = rng.random(expected[key].shape)
            chunk_indices[key] = -1
            patches.append(Literal(values.shape, "<f8", pack_object(values)))
            starts += tuple(item.start for item in key)
            steps += tuple(item.step for item in key)
        overlay = Overlay(base.shape, "<f8", (base, *patches), starts, steps)
        for _ in range(3):
            key = get_region_slices(region := choose_region(rng, base.shape))
            read_counts.clear()
            np.testing.assert_array_equal(overlay.evaluate(region, None), expected[key])
            assert set(read_counts) == set(chunk_indices[key].flat) - {-1}
            assert not has_equal_chunks or set(read_counts.values()) <= {1}


def test_coverage_of_large_region_does_not_test_each_cell(monkeypatch):
    monkeypatch.setattr(coverage, "_is_cell_covered", lambda *_: pytest.fail("a cell was tested separately"))
    cuts = [(0, index) for index in range(10, 10_000, 10)]
    patches = [[range(0, 10_000, 2)], [range(0, 10_000, 2)], [range(20)]]
    assert coverage.find_uncovered_regions(((0, 10_000),), cuts, patches) == [((20, 10_000),)]


def test_merged_read_does_not_fail_on_unneeded_chunk(monkeypatch):
    values = np.arange(9.0).reshape(3, 3)

    def read_region(_, region):
        if 8 in (selection := values[get_region_slices(region)]):
            raise CorruptSourceError("chunk (2, 2) is corrupt")
        return selection

    monkeypatch.setattr(Source, "read_region", read_region)
    source = Source((3, 3), "<f8", Payload(b""), (((1, 3),),) * 2)
    rows, columns = evaluate_regions([(source, ((0, 2), (0, 3))), (source, ((0, 3), (0, 2)))], None)
    np.testing.assert_array_equal(rows, values[:2])
    np.testing.assert_array_equal(columns, values[:, :2])
