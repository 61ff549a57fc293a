"""A node that pauses after each admission, as with slow planning, keeps every promise."""

from collections import Counter

from tests.simulation.processes import SimulatedNode
from tests.simulation.system import run_seed


def test_random_programs_with_a_pause_after_each_admission(monkeypatch):
    pauses = Counter()
    monkeypatch.setattr(SimulatedNode, "should_pause_admission", lambda node: not pauses.update([node]))
    totals = sum(map(run_seed, range(30)), Counter())
    assert totals["recoveries"] and pauses.total() >= totals["launches_committed"] > 0
