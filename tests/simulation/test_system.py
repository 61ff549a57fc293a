"""Promises P1 to P9 on the simulated whole system. tests/simulation/system.py runs any number of seeds."""

import re
from collections import Counter

import pytest

from tests.simulation import planted_bugs
from tests.simulation.scenarios import SCENARIOS
from tests.simulation.system import run_seed
from tests.support import mark_long_seeds

SEEDS_PER_TEST = 75


@pytest.mark.parametrize("first_seed", mark_long_seeds(range(0, 6 * SEEDS_PER_TEST, SEEDS_PER_TEST), 1))
def test_random_programs_under_random_faults(first_seed):
    totals = sum(map(run_seed, range(first_seed, first_seed + SEEDS_PER_TEST)), Counter())
    covered = (
        "TileError",
        "KeyboardInterrupt",
        "drivers_killed",
        "effect_reissues",
        "recoveries",
        "runahead_hits",
        "predictions_squashed",
        "tasks_reused",
        "tasks_stolen",
    )
    # Only about one seed in twelve steals a task, so some ranges of seeds have none.
    for seed in range(first_seed + SEEDS_PER_TEST, first_seed + 2 * SEEDS_PER_TEST):
        if not totals["tasks_stolen"]:
            totals["tasks_stolen"] = run_seed(seed)["tasks_stolen"]
    assert [name for name in covered if not totals[name]] == []


@pytest.mark.long
@pytest.mark.parametrize("scenario_name", SCENARIOS)
def test_scenario(scenario_name):
    totals = sum((run_seed(seed, scenario_name) for seed in range(20)), Counter())
    starts_epochs = SCENARIOS[scenario_name].has_faults and scenario_name not in (
        "killed_executors",
        "stragglers",
    )
    assert totals["recoveries" if starts_epochs else "launches_committed"]
    assert scenario_name not in ("stolen_tasks", "killed_executors") or totals["tasks_stolen"] >= 20
    assert not scenario_name.startswith("stragglers") or totals["backups_won"] >= 20


@pytest.mark.long
def test_fused_loops_under_faults():
    totals = sum((run_seed(seed, "fused_loops") for seed in range(30)), Counter())
    assert min(totals[name] for name in ("launches_fused", "chains_undone", "recoveries", "TileError")) > 0


def test_seed_determines_the_run():
    def record_trace(seed):
        lines = []
        statistics = run_seed(seed, None, lambda *items: lines.append(re.sub("0x[0-9a-f]+", "", str(items))))
        return lines, statistics

    traces = [record_trace(seed) for seed in range(10)]
    assert [record_trace(seed) for seed in reversed(range(10))] == traces[::-1]


@pytest.mark.long
@pytest.mark.parametrize("plant_bug", planted_bugs.PLANTED_BUGS, ids=lambda function: function.__name__)
def test_planted_bug_is_detected(plant_bug):
    seed, error = next(planted_bugs.iterate_detections(plant_bug, range(1500)))
    assert f"--first {seed} " in error.__notes__[-1]
    run_seed(seed, planted_bugs.PLANTED_BUGS[plant_bug])  # The same seed passes without the bug.
