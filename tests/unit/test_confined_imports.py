"""The system calls that common libraries make on import are no external effects."""

import signal
import uuid

import pytest

from tests.unit.test_executor_confinement import run_confined


def test_time_based_uuids_are_distinct_and_have_the_node_of_the_host(tmp_path):
    program = "import uuid; print(uuid.getnode(), *[uuid.uuid1() for _ in range(100)])"
    result = run_confined(program, tmp_path)
    assert (result.returncode, result.stderr) == (0, "")
    node, *texts = result.stdout.split()
    assert len(set(texts)) == 100
    assert {(value.version, value.node) for value in map(uuid.UUID, texts)} == {(1, int(node))}


def test_joblib_imports_and_a_real_semaphore_is_still_stopped(tmp_path):
    pytest.importorskip("joblib")
    program = """
import joblib, multiprocessing
print(joblib._multiprocessing_helpers.mp is multiprocessing, flush=True)
multiprocessing.Lock()
"""
    result = run_confined(program, tmp_path)
    assert (result.returncode, result.stdout) == (-signal.SIGSYS, "True\n")
