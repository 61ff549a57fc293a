"""The measurement of phases in executors and nodes."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from reorder.node.transfer.resolver import BlockResolver, InputSet
from reorder.primitives import phase_timers
from reorder.protocol.messages import PhaseTimes, TaskSummary
from reorder.protocol.tree import MIN_REPORTED_SECONDS, RetireTree


def test_nested_phase_is_not_counted_twice(monkeypatch):
    monkeypatch.setattr(phase_timers, "_stack", phase_timers._PhaseStack())
    monkeypatch.setattr(phase_timers, "perf_counter", iter([0.0, 1.0, 11.0, 13.0]).__next__)
    phase_timers.enable_phase_timers()
    outer, inner = phase_timers.PhaseTimer(), phase_timers.PhaseTimer()
    with outer, inner:
        pass
    assert (outer.take_seconds(), inner.take_seconds(), outer.take_seconds()) == (3, 10, 0)


def test_idle_executors_count_only_while_an_input_arrives():
    inputs, fetcher = InputSet(), SimpleNamespace(input_reads={})
    resolver = BlockResolver(Mock(), Mock(), fetcher)
    resolver.measure_idle_time(4, now=0.0)
    fetcher.input_reads[Mock(consumers={inputs: None})] = None
    for idle_count, now in [(4, 10.0), (0, 11.0), (1, 20.0)]:
        resolver.measure_idle_time(idle_count, now)
    fetcher.input_reads.clear()
    for now in (22.0, 30.0):
        resolver.measure_idle_time(1, now)
    assert inputs.idle_seconds == 4 * 1 + 1 * 2


def test_short_tasks_are_added_to_a_later_one():
    tree, seconds = RetireTree(Mock(), 1, ["node"], 0), 0.4 * MIN_REPORTED_SECONDS
    for stage_index in range(4):
        tree.record_summary((1, stage_index, 0), TaskSummary(times=PhaseTimes(computing=seconds)), 1, seconds)
    totals = {index: times.total for index, times in tree.summaries[1].stage_times.items()}
    assert totals == {2: pytest.approx(3 * seconds)}
