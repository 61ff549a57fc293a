"""Differences between a task and a sequential program that no check finds."""

import logging
import operator
import os
import pickle
import time
from contextlib import suppress

import numpy as np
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


@MARK_OPEN
def test_an_iterator_rewrites_a_file_whose_path_the_calls_compute(client, tmp_path):
    def write_namelists():
        for text in "12":
            (tmp_path / "input.nml").write_text(text)
            yield "input"

    with suppress(pickle.PicklingError):
        assert ro.map(lambda stem: (tmp_path / f"{stem}.nml").read_text(), write_namelists()) == ["1", "2"]


@MARK_OPEN
def test_a_record_of_a_logger_with_a_null_handler_reaches_the_client(client, caplog):
    def call_library(_):
        logging.getLogger("own_silent_library").addHandler(logging.NullHandler())
        logging.getLogger("own_silent_library").warning("no data")

    ro.map(call_library, [0])
    assert "no data" in caplog.text


@MARK_OPEN
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_an_infinite_power_with_a_masked_exponent_is_masked(client):
    bases, exponents = np.array([0.0, 2]), np.ma.asarray([-1.0, -1])
    assert (ro.asarray(bases) ** exponents).tolist() == (bases**exponents).tolist()


@pytest.mark.xfail(strict=True, raises=pickle.PicklingError, reason="see docs/known-issues.md")
def test_an_iterator_may_append_to_a_log_that_the_calls_only_write(client, tmp_path):
    def append_line(text):
        with path.open("a") as file:
            print(text, file=file)

    path = tmp_path / "progress.log"
    assert ro.map(append_line, (append_line("queued") for _ in range(2)), side_effects=True) == [None] * 2
