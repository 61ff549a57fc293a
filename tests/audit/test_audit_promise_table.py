"""docs/internals/promises.md must name only tests and fault schedules that exist."""

import re

from tests.audit.driver_process import REPOSITORY_DIRECTORY
from tests.audit.schedules import SCHEDULES


def test_promise_table_names_existing_tests_and_schedules():
    test_directory = REPOSITORY_DIRECTORY / "tests"
    test_names = set()
    for path in test_directory.rglob("test_*.py"):
        test_names.add(str(path.relative_to(test_directory)))
        test_names.update(re.findall(r"def test_(\w+)", path.read_text()))
    tables = (REPOSITORY_DIRECTORY / "docs/internals/promises.md").read_text().split("## The audit")[0]
    rows = [line.split("|") for line in tables.splitlines() if line.startswith("|")]
    listed_tests = {name for row in rows for name in re.findall("`(.+?)`", row[3])}
    listed_schedules = {name for row in rows for name in re.findall("`(.+?)`", row[4])}
    assert listed_tests and listed_tests - test_names == set()
    assert listed_schedules and listed_schedules - set(SCHEDULES) == set()
