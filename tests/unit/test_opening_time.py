"""A change just after the opening of a remote array has a later modification time than the opening."""

from unittest.mock import AsyncMock, Mock

from reorder.files import opened_arrays
from reorder.files.object_store import snapshots


def test_opening_outlasts_its_second_on_a_coarse_file_clock(monkeypatch):
    opening_time, clock_lag, delays = 1000, 0.01, []
    client = Mock(read_server_time=AsyncMock(return_value=opening_time))
    monkeypatch.setattr(opened_arrays, "make_client", lambda store: client)
    monkeypatch.setattr(snapshots, "time", Mock(sleep=delays.append))
    monkeypatch.setattr(opened_arrays, "_opening_times", {})
    opened_arrays._record_opening_times([Mock()])
    assert int(opening_time + sum(delays) - clock_lag) > opening_time
