"""A pytest plugin that keeps `make test` short on a small machine.

Every test function runs, and every case that runs is unchanged. A function in SAMPLING_STEPS, whose cases
are seeds or samples of one check, runs only every n-th of them. Without the option, all cases run.
"""

from collections import defaultdict
from itertools import count

from reorder.deploy.resources import get_usable_core_count

SAMPLING_STEPS = {
    "tests/audit/test_audit_checker.py::test_checker_rejects_each_broken_promise": 2,
    "tests/audit/test_audit_histories.py::test_history_keeps_every_promise": 6,
    "tests/audit/test_audit_histories.py::test_planted_bug_is_detected": 3,
    "tests/faults/test_xarray_scenarios.py::test_climatology_of_three_times_the_memory": 2,
    "tests/integration/test_array_indexing.py::test_random_keys_select_and_assign_like_numpy": 2,
    "tests/integration/test_array_reductions.py::test_axes_and_dtypes": 2,
    "tests/integration/test_array_routines.py::test_result_equals_numpy": 5,
    "tests/integration/test_benchmarks.py::test_benchmark_writes_a_report": 5,
    "tests/integration/test_documentation.py::test_python_blocks_run": 4,
    "tests/integration/test_file_expression_programs.py::test_random_program": 4,
    "tests/integration/test_random_programs.py::test_random_program": 5,
    "tests/integration/test_runahead.py::test_random_program_matches_numpy": 4,
    "tests/integration/test_transport_namespaces.py::test_large_cluster_outlasts_a_silent_network": 2,
    "tests/integration/test_xarray_operations.py::test_grouped_mean": 3,
    "tests/integration/test_xarray_operations.py::test_grouped_reduction": 3,
    "tests/integration/test_xarray_random_cases.py::test_groups_windows_and_regions": 3,
    "tests/simulation/test_coordinator_consensus.py::test_planted_bug_is_detected": 3,
    "tests/simulation/test_coordinator_consensus.py::test_record_is_linearizable_and_makes_progress": 3,
    "tests/simulation/test_system.py::test_planted_bug_is_detected": 5,
    "tests/simulation/test_system.py::test_random_programs_under_random_faults": 6,
    "tests/simulation/test_system.py::test_scenario": 5,
}


def pytest_addoption(parser):
    parser.addoption(
        "--sample-below-cores",
        type=int,
        default=0,
        metavar="N",
        help="with fewer than N usable cores, run only some cases of the tests in tests/sampling.py",
    )


def is_sampling(config):
    return get_usable_core_count() < config.option.sample_below_cores


def pytest_collection_modifyitems(config, items):
    if not is_sampling(config):
        return
    case_indices = defaultdict(count)
    selected, deselected = [], []
    for item in items:
        name = item.nodeid.partition("[")[0]
        is_selected = next(case_indices[name]) % SAMPLING_STEPS.get(name, 1) == 0
        (selected if is_selected else deselected).append(item)
    items[:] = selected
    config.hook.pytest_deselected(items=deselected)


def pytest_terminal_summary(config, terminalreporter):
    if is_sampling(config):
        terminalreporter.write_line(
            f"On {get_usable_core_count()} cores, {len(SAMPLING_STEPS)} tests ran only some of their cases. "
            "`make test-all` runs every case."
        )
