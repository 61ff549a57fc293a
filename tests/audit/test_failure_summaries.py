"""The cause of a failed subprocess must survive the truncation of a long log."""

FAILING_TEST = """
import subprocess, sys

def test_failure():
    subprocess.run([sys.executable, "-c", "raise KeyError('cause'.upper())"], check=True, capture_output=True)
"""


def test_error_of_a_subprocess_is_first_in_the_report_and_in_the_summary(pytester, request, monkeypatch):
    monkeypatch.setenv("REORDER_FAILURE_LOG", str(log_path := pytester.path / "failures"))
    monkeypatch.delenv("PYTEST_XDIST_WORKER", raising=False)
    pytester.makepyfile(FAILING_TEST)
    options = ("-p", "tests.failure_summaries", f"-opythonpath={request.config.rootpath}")
    result = pytester.runpytest_subprocess(*options)
    result.assert_outcomes(failed=1)
    result.stdout.fnmatch_lines(
        ["*_ test_failure _*", "The last error of*: KeyError: 'CAUSE'"], consecutive=True
    )
    assert log_path.read_text().startswith("FAILED") and "KeyError: 'CAUSE'" in log_path.read_text()
