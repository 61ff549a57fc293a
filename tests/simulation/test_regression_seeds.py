"""Seeds of the whole-system simulation that once failed. A change of the simulator can alter their runs."""

from math import inf

import pytest

from reorder.coordinator.effect_pause import EffectPause
from reorder.driver.core import cut_policy
from tests.simulation.system import run_seed


@pytest.mark.parametrize(
    ("seed", "scenario_name", "counter_name"),
    [
        pytest.param(1208, "lasting_partition", "recoveries", id="broken-link"),
        pytest.param(1267, "resumed_launches", "launches_fused", id="two-nonces-in-one-chain"),
        pytest.param(519, "lost_blocks", "recoveries", id="shutdown-of-an-earlier-incarnation"),
        pytest.param(1152, "returning_nodes", "DataLostError", id="loss-after-a-reported-stale-snapshot"),
        pytest.param(1516, "returning_nodes", "recoveries", id="returning-nodes-with-durable-syncs"),
        pytest.param(52, "changing_sources", "KeyboardInterrupt", id="interrupt-after-a-handled-fault"),
        pytest.param(931, "stale_snapshots", "DataLostError", id="second-recovery-of-one-snapshot"),
        pytest.param(501070, None, "ValueError", id="region-of-a-mirrored-formula"),
        pytest.param(176, None, "TileError", id="upload-of-a-discarded-entry"),
        pytest.param(424, "durable_updates", "DataLostError", id="upload-after-a-fault-on-its-node"),
    ],
)
def test_seed_agrees_with_the_model(monkeypatch, seed, scenario_name, counter_name):
    run_seed(seed, scenario_name)
    # The seeds failed with timed cuts that depended on the wall time alone, which this value restores.
    monkeypatch.setattr(cut_policy, "REPLAY_STEP_SECONDS", inf)
    # They also failed without the messages of an effect pause, whose delays draw from the same generator.
    monkeypatch.setattr(EffectPause, "admit_epoch", lambda self, now, timeout=inf: True)
    assert run_seed(seed, scenario_name)[counter_name] > 0


def test_recovered_arrays_of_a_withheld_drop_are_freed():
    with pytest.warns(RuntimeWarning, match="recover_arrays"):
        run_seed(12862, None)


def test_idle_time_between_evictions_does_not_count_toward_recovery_timeout():
    assert run_seed(951, "unhealthy_hosts")["recoveries"] > 8
