"""reorder.map."""

import os
import sys
import traceback
from dataclasses import dataclass
from pathlib import Path

import numpy as np
import pytest

import reorder as ro


def test_results_are_in_order_and_come_from_the_nodes(any_mode_client, capsys):
    @dataclass
    class Member:
        name: str

    def describe_member(member):
        print(member.name)
        return member, os.getpid()

    members = [Member("x" * (index % 7) + str(index)) for index in range(200)]
    results, pids = zip(*ro.map(describe_member, iter(members)), strict=True)
    assert list(results) == members
    assert len(set(pids) - {os.getpid()}) > 1
    assert capsys.readouterr().out.split() == [member.name for member in members]
    assert any_mode_client.session.launch_count == 1
    assert ro.map(abs, []) == []


@pytest.mark.parametrize("length", [3, 100_003])
def test_arrays_in_results_keep_their_values_order_and_flags(client, length):
    def make_arrays(seed):
        values = np.random.default_rng(seed).random((length, 2))
        read_only = np.frombuffer(values.tobytes()[:-1], np.uint8)
        return [read_only, values, np.asfortranarray(values), values[::2]]

    for seed, arrays in enumerate(ro.map(make_arrays, range(3))):
        for array, expected in zip(arrays, make_arrays(seed), strict=True):
            np.testing.assert_array_equal(array, expected, strict=True)
            assert (array.flags.aligned, array.flags.writeable) == (True, expected.flags.writeable)
        assert arrays[2].flags.f_contiguous


def test_large_and_repeated_results(client):
    results = ro.map(np.arange, [300_000, 0, 300_000])
    assert [values.sum() for values in results] == [44_999_850_000, 0, 44_999_850_000]


def test_first_failing_item_is_raised(any_mode_client, capsys):
    def check_item(item):
        print("checked")
        if item.sum() % 10 == 7:
            raise KeyError(int(item.sum()))

    items = [np.array([index]) for index in range(40)]
    with pytest.raises(KeyError) as caught:
        ro.map(check_item, items)
    fault = ro.get_fault(caught.value)
    assert (caught.value.args, fault.tile_index, fault.tile_slices) == ((7,), (7,), (slice(7, 8),))
    assert fault.inputs[0][0] == 7
    assert repr(fault).startswith(f"<Fault KeyError('7') in item 7 of launch 1 (reorder.map) at {__file__}:")
    assert [item.tile_index[0] for item in fault.find_failures()] == [7, 17, 27, 37]
    assert capsys.readouterr().out == ""
    with pytest.raises(KeyError, match="7"):
        fault.rerun_task()
    assert ro.map(check_item, items[:2]) == [None, None]


def test_items_can_write_and_read_files(client, tmp_path):
    paths = [tmp_path / f"{index}.txt" for index in range(4)]
    assert ro.map(lambda path: path.write_text(path.stem), paths) == [1] * 4
    assert ro.map(lambda path: path.read_text(), paths) == list("0123")


def test_invalid_input_leaves_the_client_usable(client):
    with pytest.raises(TypeError, match="must be callable"):
        ro.map([1], abs)
    with pytest.raises(TypeError, match="cannot be pickled"):
        ro.map(abs, [ro.ones(1)])
    with pytest.raises(TypeError, match="cannot pickle 'generator'"):
        ro.map(lambda item: (value for value in item), [[1]])
    with pytest.raises(ValueError, match="result of item 0 takes"):
        ro.map(bytes, [65 << 20])
    assert ro.map(abs, [-1]) == [1]


def test_return_exceptions_runs_every_item(any_mode_client, capsys):
    class StationError(Exception):
        def __init__(self, name, code):
            super().__init__(f"{name} has code {code}")
            self.code = code

    def parse_station(text):
        print(text)
        try:
            return int(text)
        except ValueError as error:
            raise StationError(text, 7) from error

    texts = ["1", "x", "3", "y"] * 10
    results = ro.map(parse_station, texts, return_exceptions=True)
    assert results[::2] == [1, 3] * 10
    assert [(type(error), str(error), error.code) for error in results[1::2]] == [
        (StationError, f"{text} has code 7", 7) for text in texts[1::2]
    ]
    assert type(results[1].__cause__) is ValueError
    assert traceback.extract_tb(results[1].__traceback__)[-1].name == "parse_station"
    assert capsys.readouterr().out.split() == texts
    assert any_mode_client.get_faults() == []


def test_return_exceptions_reads_a_file_that_has_appeared(client, tmp_path):
    paths = [tmp_path / "a", tmp_path / "b"]
    paths[0].write_text("a")
    first, second = ro.map(Path.read_text, paths, return_exceptions=True)
    assert (first, type(second), second.filename) == ("a", FileNotFoundError, str(paths[1]))
    paths[1].write_text("b")
    assert ro.map(Path.read_text, paths, return_exceptions=True) == ["a", "b"]


def test_return_exceptions_does_not_catch_a_detected_effect(client, tmp_path):
    paths = [tmp_path / "a", tmp_path / "missing" / "b"]
    results = ro.map(lambda path: path.write_text("text"), paths, return_exceptions=True)
    assert (results[0], type(results[1]), paths[0].read_text()) == (4, FileNotFoundError, "text")


def test_return_exceptions_raises_what_is_not_an_error_of_the_function(client):
    with pytest.raises(SystemExit):
        ro.map(sys.exit, [1], return_exceptions=True)
    with pytest.raises(TypeError, match="pickle") as caught:
        ro.map(lambda count: (index for index in range(count)), [1, 2], return_exceptions=True)
    assert ro.get_fault(caught.value).inputs[0][0] == 1
