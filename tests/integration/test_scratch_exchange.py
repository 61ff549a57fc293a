"""Shuffles into scratch whose first level stays in the memory of the nodes. NumPy is the oracle."""

import numpy as np
import pytest

import reorder as ro
from tests.scratch_support import (
    MAP_VALUES,
    assert_single_decoding,
    connect_with_exchange,
    list_scratch_arrays,
    open_maps,
)
from tests.support import wait_until


@pytest.mark.parametrize(
    ("chunks", "tiles"),
    [((1, 21, 23), (-1, 1, 2)), ((61, 2, 2), (1, 5, -1)), ((1, 7, 23), (-1, 2, 2))],
)
def test_rechunk_decodes_once_and_keeps_only_its_result(shared_cluster, tmp_path, chunks, tiles):
    with connect_with_exchange(shared_cluster, tmp_path) as (client, exchanges):
        result = open_maps(tmp_path, chunks).rechunk(tiles)
        assert len(exchanges) == 1
        np.testing.assert_array_equal(result, MAP_VALUES)
        assert_single_decoding(client, tmp_path)
        wait_until(lambda: len(list_scratch_arrays(tmp_path)) == 1)


def test_damaged_chunk_is_raised_at_the_rechunk_and_leaves_no_object(shared_cluster, tmp_path):
    with connect_with_exchange(shared_cluster, tmp_path) as (_, exchanges):
        open_maps(tmp_path)
        for step in (40, 55):
            (tmp_path / f"archive/c/{step}/0/0").write_bytes(b"damaged")
        maps = ro.from_zarr(tmp_path / "archive")
        with pytest.raises(Exception, match="c/40/0/0") as raised:
            maps.rechunk((-1, 1, 2))
        assert exchanges and ro.get_fault(raised.value).tile_slices[0] == slice(40, 41)
        wait_until(lambda: not list_scratch_arrays(tmp_path))


def test_error_of_a_function_after_an_implicit_exchange_is_diagnosed(shared_cluster, tmp_path):
    def fail_in_corner(lanes):
        if MAP_VALUES[0, -1, -1] in lanes[..., 0]:
            raise KeyError("corner")
        return lanes

    with connect_with_exchange(shared_cluster, tmp_path) as (_, exchanges):
        with pytest.raises(KeyError) as raised:
            ro.apply_gufunc(
                fail_in_corner,
                "(t)->(t)",
                open_maps(tmp_path),
                axis=0,
                output_dtypes=float,
                allow_rechunk=True,
            )
        fault = ro.get_fault(raised.value)
        assert exchanges and [item.error_type for item in fault.find_failures()] == ["KeyError"]
        with pytest.raises(KeyError):
            fault.rerun_task()
