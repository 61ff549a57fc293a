"""Exceptions keep their type, state and traceback between an executor and the driver."""

import dataclasses
import json
import subprocess
import sys
import threading
import traceback

import numpy as np
import pytest

from reorder.errors import RemoteTaskError
from reorder.primitives.exceptions import (
    MAX_ENCODED_BYTES,
    decode_exception,
    encode_exception,
    has_omitted_values,
)
from reorder.primitives.kernel_results import DtypeMismatchError
from reorder.primitives.payload import pack_object
from reorder.protocol.messages import FaultKind, TaskFault
from reorder.protocol.tree import Watermark

REMOTE_PROGRAM = """
import pickle, sys
from reorder.primitives.exceptions import encode_exception
try:
    pickle.loads(sys.stdin.buffer.read())()
except BaseException as error:
    sys.stdout.buffer.write(encode_exception(error))
"""


def raise_remotely(function):
    command = [sys.executable, "-c", REMOTE_PROGRAM]
    result = subprocess.run(command, input=pack_object(function).data, capture_output=True, check=True)
    return decode_exception(result.stdout)


def round_trip(error):
    try:
        raise error
    except BaseException as caught:
        data = encode_exception(caught)
    assert len(data) <= MAX_ENCODED_BYTES
    return decode_exception(data)[0]


def catch_error(function):
    with pytest.raises(Exception) as caught:
        function()
    return caught.value


@pytest.mark.parametrize(
    "error",
    [
        ValueError("message", 3),
        KeyError("key"),
        SystemExit(3),
        KeyboardInterrupt(),
        StopIteration(5),
        MemoryError(),
        FileNotFoundError(2, "No such file", "input.nc"),
        np.linalg.LinAlgError("Singular matrix"),
        np.exceptions.AxisError(3, 2),
        DtypeMismatchError("message", (np.dtype("f4"),)),
        subprocess.CalledProcessError(1, ["command"]),
        catch_error(lambda: b"\xff".decode()),
        catch_error(lambda: json.loads("{")),
        catch_error(lambda: compile("1 +", "cell", "exec")),
        catch_error(lambda: np.add(np.array(["a"]), 1.0)),
        catch_error(lambda: np.empty(1 << 58)),
        ValueError("surrogate \udc80"),
    ],
    ids=lambda error: type(error).__name__,
)
def test_type_args_and_message_survive(error):
    decoded = round_trip(error)
    assert (type(decoded), decoded.args, str(decoded)) == (type(error), error.args, str(error))


def test_builtin_fields_survive():
    assert round_trip(SystemExit(3)).code == 3
    assert round_trip(FileNotFoundError(2, "No such file", "input.nc")).filename == "input.nc"


def test_local_class_with_two_arguments_and_a_lock_is_caught_by_its_name():
    class StationError(Exception):
        def __init__(self, station, reason):
            super().__init__(f"station {station}: {reason}")
            self.station, self.lock = station, threading.Lock()

    def fail_task():
        raise StationError(7, "no data")

    constructor = StationError.__init__
    error, text = raise_remotely(fail_task)
    assert type(error) is StationError
    assert (str(error), error.station) == ("station 7: no data", 7)
    assert "lock" in error.lock
    assert StationError.__init__ is constructor
    assert 'raise StationError(7, "no data")' in text
    assert "^" not in text
    assert traceback.extract_tb(error.__traceback__)[-1].name == "fail_task"


def test_type_that_the_driver_cannot_import_is_substituted(tmp_path):
    (tmp_path / "remote_only.py").write_text("class PrivateError(Exception): pass")

    def fail_task():
        sys.path.append(str(tmp_path))
        raise __import__("remote_only").PrivateError("details")

    error, text = raise_remotely(fail_task)
    assert type(error) is RemoteTaskError
    assert str(error) == "remote_only.PrivateError: details"
    assert "fail_task" in text


def test_chain_notes_and_groups_survive():
    error = ExceptionGroup("group", [ValueError(1), KeyError(2)])
    error.__cause__ = OSError("cause")
    error.__cause__.__context__ = error
    error.add_note("note")
    decoded = round_trip(error)
    assert [repr(member) for member in decoded.exceptions] == ["ValueError(1)", "KeyError(2)"]
    assert str(decoded.__cause__) == "cause"
    assert decoded.__cause__.__context__ is decoded
    assert decoded.__notes__ == ["note"]


def test_oversized_values_and_long_chains_are_bounded():
    error = None
    for _ in range(100):
        cause, error = error, ValueError("x" * 1_000_000, np.zeros(100_000))
        error.__cause__ = cause
    decoded = round_trip(error)
    assert type(decoded) is ValueError
    assert "truncated from 1000000 characters" in str(decoded.args[0])


@pytest.mark.parametrize("use", [len, np.asarray, lambda value: value == 0, lambda value: value.sum()])
def test_value_above_the_limit_raises_when_it_is_used(use):
    decoded = round_trip(ValueError(np.ones(100_000)))
    assert str(decoded).startswith("array([1., ")
    with pytest.raises((TypeError, AttributeError), match="too large to send"):
        use(decoded.args[0])


def test_misspelled_attribute_of_a_tile_needs_no_second_transfer():
    assert not has_omitted_values(encode_exception(catch_error(lambda: np.ones(100_000).maen)))


def test_node_sends_large_values_only_for_the_fault_that_a_squash_names():
    node, parent = Watermark(), Watermark()
    for watermark in (node, parent):
        watermark.open_command(1, [])
    for tile in (5, 3):
        node.record_fault(TaskFault((1, 0, tile), FaultKind.EXCEPTION, b"short", b"full %d" % tile))
        parent.record_fault(node.fault)
    node.finish_command(1)
    parent.finish_command(1)
    for tile, expected in [(5, (b"short", b"", True)), (3, (b"full 3", b"", False))]:
        parent.squash_commands((1, 0, tile))
        node.squash_commands((1, 0, tile))
        parent.record_fault(node.fault)
        assert parent.fault == TaskFault((1, 0, 3), FaultKind.EXCEPTION, *expected)


def test_recursion_error_keeps_the_outermost_and_innermost_frames():
    def recurse():
        recurse()

    names = [frame.name for frame in traceback.extract_tb(round_trip(catch_error(recurse)).__traceback__)]
    assert (names[0], names[-1]) == ("round_trip", "recurse")
    assert len(names) < 100


def test_unprintable_and_frozen_exceptions_survive():
    class UnprintableError(Exception):
        def __str__(self):
            raise SystemExit

        def __reduce__(self):
            raise SystemExit

    @dataclasses.dataclass(frozen=True)
    class FrozenError(Exception):
        code: int

    assert type(round_trip(UnprintableError())) is UnprintableError
    assert round_trip(FrozenError(4)).code == 4


def test_runtime_frames_are_trimmed():
    def fail_task():
        decode_exception(b"")

    _, text = decode_exception(encode_exception(catch_error(fail_task)))
    assert "fail_task" in text
    assert "primitives" not in text
