"""A launch keeps no block across a change of the processor level, which changes the bits of its inputs."""

import pytest
from msgspec.structs import replace

from reorder.protocol.dispatch_level import DispatchLevel
from tests.simulation import membership_adapter
from tests.simulation.test_stale_effects import TILE_COUNT, EffectRun, launch_tiles


@pytest.mark.parametrize(("features", "run_count"), [(("A", "B"), 1), (("A",), 2)])
def test_finished_fast_tile_runs_again_only_at_another_level(monkeypatch, features, run_count):
    level, make_member = DispatchLevel("x86_64", ("A", "B"), ""), membership_adapter.make_member
    monkeypatch.setattr(
        membership_adapter, "make_member", lambda *items: replace(make_member(*items), dispatch_level=level)
    )
    run = EffectRun(0, mean_task_time=0.0001)
    with run.connect(mode="deferred") as session:
        _result = launch_tiles(side_effects=False, seconds=0.005, slow=[(TILE_COUNT - 1,)])
        run.backend.sleep(1)
        level = DispatchLevel("x86_64", features, "")
        run.cluster.add_node()
        session.sync()
    assert run.run_counts[0, (0,)] == run_count
