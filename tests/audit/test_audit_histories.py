"""Fault schedules, briefly. `python -m tests.audit.campaign` runs all of them for longer, with more seeds."""

import pytest

from tests.audit import planted_bugs
from tests.audit.schedules import LARGE_SCALE_SCHEDULES, SCHEDULES
from tests.audit.trial import run_trial
from tests.integration.network_namespaces import require_namespaces

pytestmark = pytest.mark.long

CHOSEN_TRIALS = [
    ("single_failures", "precise", True, 4),
    ("single_failures", "deferred", False, 4),
    ("mass_failure", "precise", False, 0),
    ("mass_failure", "deferred", True, 0),
    ("commit_sweep", "precise", True, 2),
    ("squash_sweep", "deferred", False, 2),
    ("repair_sweep", "deferred", True, 2),
    ("predictions", "precise", False, 0),
    ("observation_sweep", "precise", True, 2),
    ("too_few_nodes", "deferred", False, 0),
    ("drivers", "deferred", True, 2),
    ("hosts", "precise", True, 0),
    ("interrupts", "precise", False, 2),
    ("small_window", "deferred", False, 0),
    ("rolling_node_wipe", "deferred", True, 0),
    ("durable_restart", "precise", False, 0),
    ("both_holders_paused", "precise", True, 0),
    ("restart_after_repair", "deferred", False, 0),
    ("racks", "deferred", True, 0),
    ("allocations", "precise", False, 0),
    ("scratch", "precise", False, 0),
    ("nonblocking_blocks", "precise", False, 2),
]
OTHER_TRIALS = [
    (name, mode, has_hosts, 2)
    for name in SCHEDULES
    if name not in ("no_faults", *LARGE_SCALE_SCHEDULES, *(trial[0] for trial in CHOSEN_TRIALS))
    for mode, has_hosts in (("precise", True), ("deferred", False))
]


@pytest.mark.parametrize(("schedule_name", "mode", "has_hosts", "duration"), CHOSEN_TRIALS + OTHER_TRIALS)
def test_history_keeps_every_promise(tmp_path, schedule_name, mode, has_hosts, duration):
    if SCHEDULES[schedule_name].requires_namespace:
        require_namespaces()
    report = run_trial(tmp_path, schedule_name, mode, has_hosts, seed=0, duration=duration)
    assert report.violations == [], f"the history and the logs are in {tmp_path}"
    assert report.counts["verified_reads"] > 0
    assert any(name.startswith("fault.") for name in report.counts)


@pytest.mark.parametrize("bug_name", planted_bugs.PLANTED_BUGS)
def test_planted_bug_is_detected(tmp_path_factory, monkeypatch, bug_name):
    monkeypatch.setenv(planted_bugs.VARIABLE_NAME, bug_name)
    schedule_name, mode = planted_bugs.PLANTED_BUGS[bug_name]
    reports = (
        run_trial(tmp_path_factory.mktemp(bug_name), schedule_name, mode, False, seed, 0)
        for seed in range(12)
    )
    violation = next(report.violations[0] for report in reports if report.violations)
    # A driver that dies after it has seen an uncommitted irreproducible value leaves an array that is lost.
    loss_labels = ["P4"] if bug_name == "observe_irreproducible_launch" else []
    assert violation.startswith(("P2", "output", *loss_labels))
