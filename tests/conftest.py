import gc
import os
import signal
from contextlib import chdir
from pathlib import Path

import hypothesis
import numpy as np
import pytest

import reorder as ro
from reorder.deploy.resources import get_usable_core_count
from tests.support import connect_to_empty_cluster

pytest_plugins = ["pytester", "tests.cluster_logs", "tests.failure_summaries", "tests.long_cases"]

hypothesis.settings.register_profile(
    "untimed",
    deadline=None,
    derandomize="CI" in os.environ,
    suppress_health_check=[hypothesis.HealthCheck.too_slow],
)
hypothesis.settings.load_profile("untimed")


def pytest_xdist_auto_num_workers():
    """The default ignores control groups and, before Python 3.13, CPU affinity."""
    return get_usable_core_count()


@pytest.fixture(scope="session", autouse=True)
def enable_interrupts():
    """A shell starts a background job with SIGINT ignored, and Python then raises no KeyboardInterrupt."""
    signal.signal(signal.SIGINT, signal.default_int_handler)


@pytest.fixture(scope="module", autouse=True)
def freeze_imported_objects():
    """Otherwise each full garbage collection traverses all imported modules and collected tests.

    The simulator unfreezes them, so the freeze is renewed for each module.
    """
    if not gc.get_freeze_count():
        gc.collect()
        gc.freeze()


@pytest.fixture(autouse=True)
def restore_error_state():
    """An interrupt that is injected into np.errstate.__exit__ would otherwise affect every later test."""
    with np.errstate():
        yield


@pytest.fixture(autouse=True)
def restore_working_directory():
    """The simulator's executors run in this process, and enter the working directory of each task."""
    with chdir("."):
        yield


@pytest.fixture(scope="session")
def shared_cluster():
    with ro.LocalCluster(nodes=3, executors_per_node=2, memory_limit="1GiB") as cluster:
        yield cluster


@pytest.fixture
def client(shared_cluster):
    """A precise-mode client on which even small arrays have many blocks."""
    with connect_to_empty_cluster(shared_cluster, min_block_elements=1) as client:
        yield client


@pytest.fixture(params=["precise", "deferred"])
def any_mode_client(request, shared_cluster):
    with connect_to_empty_cluster(shared_cluster, mode=request.param, min_block_elements=1) as client:
        yield client


@pytest.fixture(scope="session")
def sample_data():
    directory = os.environ.get("REORDER_SAMPLE_DATA")
    if not directory:
        pytest.skip("REORDER_SAMPLE_DATA is not set")
    return Path(directory)
