"""KeyboardInterrupt in cancel(), while the ClusterError of a returned launch is pending."""

from itertools import count

import pytest

import reorder as ro
from tests.simulation.test_stale_effects import EffectRun, launch_tiles


def cancel_with_interrupt(monkeypatch, wait_index):
    """Interrupt the wait number wait_index of cancel(). Return False if cancel() has fewer waits."""
    run = EffectRun(0)
    with run.connect(mode="deferred") as session:
        for node in run.cluster.nodes.values():
            node.store.full_probability = 1
        _result = launch_tiles(side_effects=False, seconds=2)
        run.backend.sleep(10)
        wait_until, wait_indices = run.backend.wait_until, count()

        def wait_or_interrupt(*arguments):
            if next(wait_indices) == wait_index:
                raise KeyboardInterrupt
            return wait_until(*arguments)

        with monkeypatch.context() as patch:
            patch.setattr(run.backend, "wait_until", wait_or_interrupt)
            with pytest.raises((KeyboardInterrupt, ro.ClusterMemoryError)) as caught:
                session.cancel()
        if is_interrupted := caught.type is KeyboardInterrupt:
            is_rolled_back = bool(session.faults)
            with pytest.raises(ro.ClusterMemoryError) as pending:
                session.sync()
            assert caught.value.__cause__ is (pending.value if is_rolled_back else None)
        session.sync()
        assert len(session.faults) == 1
        return is_interrupted


def test_interrupt_after_a_rollback_in_cancel_has_the_error_as_its_cause(monkeypatch):
    wait_count = next(index for index in count() if not cancel_with_interrupt(monkeypatch, index))
    assert wait_count >= 2
