"""The driver cannot tell `x = y` from `del x`, so after a durable sync close() keeps every live array."""

import numpy as np
import pytest

import reorder as ro
from tests.simulation.test_durable_updates import VALUES, DurableRun, read_available_values


def test_close_keeps_a_replacement_from_an_earlier_line():
    run = DurableRun(0)
    with run.connect() as session:
        _array = run.save_array()
        replacement = ro.asarray(VALUES + 1)
        _unrelated = ro.asarray(np.arange(3))
        _array = replacement
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [(VALUES + 1).tolist(), [0, 1, 2]]


def upload_values():
    return ro.asarray(VALUES)


def test_close_keeps_two_replacements_from_a_line_that_calls_a_function():
    run = DurableRun(0)
    with run.connect() as session:
        _first, _second = run.save_array(), run.save_array()
        _first, _second = upload_values() * 3, upload_values() * 4
        session.close()
    with run.connect() as session:
        assert (VALUES * 3).tolist() in read_available_values(session.recover_arrays().values())


def test_close_keeps_a_larger_replacement_that_does_not_fit_on_disk():
    run = DurableRun(0)
    with run.connect() as session:
        _array, other = ro.asarray(VALUES.astype(np.int8)), run.save_array()
        run.fill_disks()
        _array = other * 2
        with pytest.raises(ro.ClusterMemoryError, match="nothing was rolled back"):
            session.close()
    with run.connect() as session:
        assert (VALUES * 2).tolist() in read_available_values(session.recover_arrays().values())
