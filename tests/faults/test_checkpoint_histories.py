"""Random histories under checkpoint=url. Set CHECKPOINT_HISTORY_SEEDS, as in 100:120, to run further ones."""

import os
import random

import pytest

from tests.faults.checkpoint_histories.checker import Generation, find_violation
from tests.faults.checkpoint_histories.runner import ENDINGS, FAULTS, HistoryRunner

HISTORIES = {
    0: [("kill_owner", "slow"), ("exit_and_down", ""), ("close", "full")],
    1: [("sigterm", "slow"), ("crash", "slow"), ("down", "failing")],
    2: [("exit", ""), ("kill_client_and_down", "slow"), ("sigterm", "full")],
}
for seed in range(*map(int, os.environ.get("CHECKPOINT_HISTORY_SEEDS", "0:0").split(":"))):
    generator = random.Random(seed)
    HISTORIES[seed] = [(generator.choice(ENDINGS), generator.choice(FAULTS)) for _ in range(4)]


@pytest.mark.long
@pytest.mark.parametrize("seed", HISTORIES)
def test_next_cluster_has_each_acknowledged_value_or_an_error_was_reported(tmp_path, seed):
    assert HistoryRunner(tmp_path, seed).run_history(HISTORIES[seed]) == []


@pytest.mark.long
def test_planted_loss_is_found(tmp_path):
    (violation,) = HistoryRunner(tmp_path, 0, plants_loss=True).run_history([("close", "")])
    assert violation.startswith("resumed ")


@pytest.mark.parametrize(
    ("fields", "resumed_step", "is_valid"),
    [
        ({}, 3, True),
        ({}, 4, True),
        ({}, 2, False),
        ({}, -1, False),
        ({"is_orderly": False}, 2, True),
        ({"is_orderly": False}, 1, False),
        ({"errors": ["error"], "has_final_error": True, "has_store_failed": True}, 2, True),
        ({"errors": ["error"], "has_final_error": True}, 3, False),
        ({"errors": ["error"], "has_store_failed": True}, 2, False),
    ],
)
def test_checker_accepts_an_earlier_state_only_after_a_crash_or_an_error(fields, resumed_step, is_valid):
    generation = Generation(
        [{"x": step} for step in range(1, 5)], acknowledged_index=2, saved_index=1, **fields
    )
    assert (find_violation(generation, {"x": resumed_step}) is None) == is_valid
