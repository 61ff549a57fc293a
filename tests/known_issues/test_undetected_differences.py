"""Differences between a task and a sequential program that no check finds."""

import operator
import os
import pickle
import time
from contextlib import suppress

import pytest

import reorder as ro
from reorder.user_code import cached_files
from reorder.user_code.code_pickling import pickle_with_modules

MARK_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")


@pytest.mark.parametrize("clock_offset", [0, pytest.param(600, marks=MARK_OPEN)])
def test_a_second_change_within_one_timestamp_tick_is_found(tmp_path, monkeypatch, clock_offset):
    read_time = time.time() + clock_offset
    (path := tmp_path / "table.txt").write_text("1")
    status = os.stat(path)
    monkeypatch.setattr(cached_files, "_stat", lambda _: status)  # Both writes get one timestamp.
    files, signatures = cached_files.CachedFiles(), {str(path): cached_files.read_signature(str(path))}
    files.add_paths(signatures, pickle_with_modules(abs)[1], read_time)
    path.write_text("2")
    assert files.has_changed()


@MARK_OPEN
def test_a_library_finds_the_exact_type_of_a_large_set(client):
    values = set(map(str, range(500)))
    with suppress(pickle.PicklingError):
        assert ro.map(lambda _: operator.is_(type(values), set), [0]) == [True]
