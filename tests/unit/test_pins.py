"""Any two selections of a pinned source compare the elements that they share."""

import pickle

import numpy as np
import pytest
import zarr

from reorder.errors import SourceChangedError
from reorder.files import pinned_source
from reorder.files.object_store.snapshots import ObjectSnapshot
from reorder.files.object_store.store_client import StoreClient
from reorder.files.pinned_source import CellLimits, PinnedSource, choose_cells
from reorder.files.zarr_metadata import get_layout
from reorder.files.zarr_source import ZarrSource
from reorder.primitives import pins
from reorder.primitives.pins import PinRegistry, Pins, pin_registry
from reorder.protocol.grid import make_regular_chunks
from reorder.protocol.messages import TaskOutput


def draw_slices(generator, shape, index):
    """Return slices that select the element at index."""
    slices = []
    for length, position in zip(shape, index, strict=True):
        step = int(generator.integers(1, 5))
        start = position - step * int(generator.integers(position // step + 1))
        slices.append(slice(start, int(generator.integers(position, length)) + 1, step))
    return tuple(slices)


@pytest.mark.parametrize("shape", [(), (23,), (9, 11), (5, 7, 6)])
def test_changed_element_is_detected_by_any_selection(shape, monkeypatch):
    monkeypatch.setattr(pinned_source, "MAX_PIECE_ELEMENTS", 10)
    generator = np.random.default_rng(0)
    for _ in range(100):
        values = np.array(generator.random(shape))
        tiles = tuple(make_regular_chunks(length, int(generator.integers(1, length + 1))) for length in shape)
        source = PinnedSource(
            values, Pins("t"), choose_cells(tiles, CellLimits(int(generator.integers(1, 30))))
        )
        index = tuple(int(generator.integers(length)) for length in shape)
        for _ in range(2):
            slices = draw_slices(generator, shape, index)
            np.testing.assert_array_equal(source[slices], values[slices], strict=True)
        values[index] += 1
        with pytest.raises(SourceChangedError, match=r"t\[.*\] was modified"):
            source[draw_slices(generator, shape, index)]


def test_cells_lie_within_tiles_and_within_one_step_of_the_leading_axis():
    assert choose_cells((((10, 1),), ((100, 2),), ((64, 1),)), CellLimits(4096)) == (
        ((1, 10),),
        ((64, 1), (36, 1), (64, 1), (36, 1)),
        ((64, 1),),
    )


def report_digests(key, source_pins, digests):
    pin_registry.begin_task({})
    source_pins.check_digests(digests)
    return TaskOutput(key, *pin_registry.finish_task()[0])


def test_least_task_that_differs_fails_and_its_launch_pins_nothing():
    first, second = Pins("first/"), Pins("second/")
    outputs = [
        report_digests((1, 0, 7), first, {"a": 2}),
        report_digests((1, 0, 5), second, {"b": 1, "a": 2}),
        report_digests((1, 0, 0), second, {"a": 1}),
        report_digests((1, 0, 2), first, {"a": 1}),
    ]
    fault = pin_registry.compare_outputs(outputs, keeps_digests=True)
    assert fault.key == (1, 0, 5)
    assert b"second/a was modified" in fault.detail
    assert pin_registry.compare_outputs(outputs[:2], keeps_digests=True) is None
    with pytest.raises(SourceChangedError):
        first.check_digests({"a": 1})


def test_embedded_table_reaches_another_process(monkeypatch):
    (source_pins := Pins("t/")).check_digests({"a": 1})
    data = pickle.dumps(source_pins.embed_table())
    monkeypatch.setattr(pins, "pin_registry", PinRegistry())
    with pytest.raises(SourceChangedError, match="t/a was modified"):
        pickle.loads(data).check_digests({"b": 5, "a": 2})
    pickle.loads(data).check_digests({"b": 6, "a": 1})


def test_snapshot_of_release_0_4_without_versions_is_pinned(tmp_path):
    def load_source():
        snapshot = object.__new__(ObjectSnapshot)
        snapshot.__setstate__(state)
        return ZarrSource(snapshot, get_layout(stored))

    stored = zarr.create_array(tmp_path, data=np.ones(4), chunks=(2,))
    state = {"client": StoreClient(stored.store), "prefix": "", "path": str(tmp_path), "versions": None}
    state |= {"concurrency": 2, "metadata_name": "zarr.json", "opening_time": 1e9, "is_verified": False}
    assert load_source()[(slice(0, 4),)].sum() == 4
    stored[3] = 2
    with pytest.raises(SourceChangedError, match="c/1 was modified"):
        load_source()[(slice(2, 3),)]
