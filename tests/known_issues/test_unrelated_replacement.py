"""The driver sees no variable names, so it cannot tell `x = y` from `del x`."""

import numpy as np
import pytest

import reorder as ro
from tests.simulation.test_durable_updates import VALUES, DurableRun, read_available_values


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the last line's arrays can replace one")
def test_close_keeps_a_replacement_from_an_earlier_line():
    run = DurableRun(0)
    with run.connect() as session:
        _array = run.save_array()
        replacement = ro.asarray(VALUES + 1)
        _unrelated = ro.asarray(np.arange(3))
        _array = replacement
        session.close()
    with run.connect() as session:
        assert read_available_values(session.recover_arrays().values()) == [(VALUES + 1).tolist()]
