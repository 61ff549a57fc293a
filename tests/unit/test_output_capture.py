"""OutputCapture takes over process-wide state, so each test runs in its own interpreter."""

import json
import subprocess
import sys
import textwrap

PRELUDE = """
import ctypes, logging, os, pickle, sys, warnings
import numpy as np
from reorder.confinement.effects import confine_executor
from reorder.executor.capture import MAX_CHARACTERS, MAX_RECORDS, TRUNCATION_NOTICE
from reorder.executor.capture import OutputCapture
from reorder.executor.output_files import OutputFiles
from reorder.primitives.execution import PROGRESS_BYTES
from reorder.primitives.stage import Environment
capture = OutputCapture(OutputFiles.create(), memoryview(bytearray(PROGRESS_BYTES)).cast("q"))
confine_executor()
capture.begin(Environment())
"""


def run_captured(program):
    """Return the value that program prints after its last finish."""
    command = [sys.executable, "-c", PRELUDE + textwrap.dedent(program)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert (result.returncode, result.stderr) == (0, "")
    return eval(result.stdout)


def test_python_and_c_output_and_warnings_keep_their_order():
    assert run_captured("""
        print("python")
        ctypes.CDLL(None).printf(b"c\\n")
        print("error", file=sys.stderr)
        os.write(2, b"descriptor\\n")
        for _ in range(3):
            np.ones(1) / 0
            np.ones(2) / 0
        sys.stdout.buffer.write(b"binary")
        print([capture.finish(), capture.finish()])
    """) == [
        [
            ("stdout", "python\nc\n"),
            ("stderr", "error\ndescriptor\n"),
            ("builtins:RuntimeWarning", "divide by zero encountered in divide"),
            ("stdout", "binary"),
        ],
        [],
    ]


def test_log_records_keep_their_position_in_the_output():
    records = run_captured("""
        print("before")
        logging.warning("logged %d", 1)
        print("after")
        print(capture.finish())
    """)
    assert [channel for channel, _ in records] == ["stdout", "log", "stdout"]
    assert json.loads(records[1][1])["msg"] == "logged 1"


def test_state_does_not_reach_the_next_task():
    expected = [("builtins:RuntimeWarning", "divide by zero encountered in divide"), ("stdout", "text\n")]
    assert run_captured("""
        results = []
        for _ in range(2):
            capture.begin(Environment())
            np.ones(1) / 0
            print("text")
            np.seterr(all="raise")
            warnings.simplefilter("error")
            sys.stdout.close()
            sys.stdout = warnings.showwarning = None
            results.append(capture.finish())
        print(results)
    """) == [expected, expected]


def test_environment_makes_conditions_and_warnings_raise():
    assert run_captured("""
        class DriverOnlyWarning(Warning): pass
        actions = {"ignore": DriverOnlyWarning, "error": Warning}
        filters = pickle.dumps([(action, None, category, None, 0) for action, category in actions.items()])
        del DriverOnlyWarning
        names = []
        for environment in (Environment(("raise",) * 4), Environment(warning_filters=filters)):
            capture.begin(environment)
            try:
                np.ones(1) / 0
            except Exception as error:
                names.append(type(error).__name__)
            capture.finish()
        print(names)
    """) == ["FloatingPointError", "RuntimeWarning"]


def test_output_is_bounded_and_says_so():
    assert run_captured("""
        results = []
        for write in (print, lambda text: os.write(1, text.encode()), warnings.warn):
            capture.begin(Environment())
            for index in range(1000):
                write(str(index) * 50)
            *records, notice = capture.finish()
            length = sum(len(text) for _, text in records)
            is_bounded = len(records) <= MAX_RECORDS and length <= MAX_CHARACTERS
            results.append(is_bounded and notice == ("stderr", TRUNCATION_NOTICE))
        print(results)
    """) == [True, True, True]
