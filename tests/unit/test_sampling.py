"""The plugin that runs fewer cases on a small machine."""

import pkgutil

import pytest

from tests import sampling

SOURCE = """
import pytest

@pytest.mark.parametrize("seed", range(5))
def test_listed(seed): ...

@pytest.mark.parametrize("seed", range(5))
def test_unlisted(seed): ...
"""


@pytest.mark.parametrize(("core_count", "expected_count"), [(2, 7), (8, 10)])
def test_only_listed_tests_are_sampled_and_only_on_few_cores(
    pytester, monkeypatch, core_count, expected_count
):
    monkeypatch.setattr(sampling, "SAMPLING_STEPS", {"test_cases.py::test_listed": 3})
    monkeypatch.setattr(sampling, "get_usable_core_count", lambda: core_count)
    pytester.makepyfile(test_cases=SOURCE)
    pytester.runpytest("--sample-below-cores=8", plugins=[sampling]).assert_outcomes(passed=expected_count)


def test_listed_tests_exist():
    for node_id in sampling.SAMPLING_STEPS:
        assert callable(pkgutil.resolve_name(node_id.replace(".py::", ":").replace("/", ".")))
