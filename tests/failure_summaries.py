"""A pytest plugin that puts the error of a failed subprocess first, and collects a summary of all failures.

If REORDER_FAILURE_LOG is set, the summaries are appended to that file.
"""

import os
import subprocess

import pytest

MAX_SUMMARY_LINES = 40
MAX_LINE_LENGTH = 400


def _get_tail(text, line_count=MAX_SUMMARY_LINES):
    text = text.decode(errors="replace") if isinstance(text, bytes) else text or ""
    return "\n".join(line[:MAX_LINE_LENGTH] for line in text.strip().splitlines()[-line_count:])


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(call):
    report = yield
    error = call.excinfo and call.excinfo.value
    if report.failed and isinstance(error, subprocess.CalledProcessError | subprocess.TimeoutExpired):
        stderr = error.stderr or report.capstderr
        report.longrepr = "\n\n".join(
            [
                f"The last error of the subprocess: {_get_tail(stderr, 1)}",
                str(call.excinfo.getrepr(style="short")),
                f"Its standard output:\n{_get_tail(error.stdout or report.capstdout, 10)}",
                f"Its standard error:\n{_get_tail(stderr, 25)}",
            ]
        )
    return report


def pytest_runtest_logreport(report):
    """With xdist, the controller receives each report too, also that of a crashed worker."""
    path = os.environ.get("REORDER_FAILURE_LOG")
    if report.failed and path and "PYTEST_XDIST_WORKER" not in os.environ:
        with open(path, "a") as file:
            file.write(f"FAILED {report.nodeid}\n{_get_tail(report.longreprtext)}\n\n")
