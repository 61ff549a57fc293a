"""What a discarded task has changed in an installed library reaches no later launch."""

import mimetypes

import pytest

import reorder as ro


def test_a_failed_launch_leaves_no_change_in_an_installed_library(client):
    def has_suffix(tile, block_id, is_failing):
        if is_failing:
            mimetypes.suffix_map[".own"] = ".tar"
            assert block_id != (11,)
        return tile + (".own" in mimetypes.suffix_map)

    zeros = ro.zeros(12, chunks=1)
    with pytest.raises(AssertionError):
        ro.map_blocks(has_suffix, zeros, is_failing=True, dtype=float)
    assert not ro.map_blocks(has_suffix, zeros, is_failing=False, dtype=float).any()
