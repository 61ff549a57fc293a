"""Makes runahead deterministic in tests: no outcome depends on how long a fork or a launch takes."""

import threading
import time
from contextlib import contextmanager

import psutil

from reorder.driver.runahead.predictor import MAX_DEPTH
from tests.support import wait_until


def force_runahead(client, lead_timeout=60.0):
    """Fork in every wait that has no fork, and hold the real driver until the fork can go no further."""
    controller = client.session.runahead
    controller.repetition.record_launch = lambda entry: False

    def start_fork_and_wait(entry, line, heap_bytes):
        type(controller)._start_fork(controller, entry, line, heap_bytes)
        if not controller.is_child:
            attempt, deadline = controller._attempt, time.monotonic() + lead_timeout
            wait_until(
                lambda: (
                    attempt.is_drained
                    or attempt.predictor.predicted_ordinal - entry.ordinal >= MAX_DEPTH
                    or time.monotonic() > deadline
                )
            )

    # A short launch can complete before the driver starts to wait for it.
    controller._can_fork = lambda entry, is_done: type(controller)._can_fork(controller, entry, lambda: False)
    controller._wait_until_fork_is_due = lambda line, start, is_done: 0
    controller._start_fork = start_fork_and_wait


def list_forks(pid=None):
    """Return the children that run the same command as the process, including unreaped ones."""
    parent = psutil.Process(pid)
    forks = []
    for child in parent.children():
        try:
            if child.status() == psutil.STATUS_ZOMBIE or child.cmdline() == parent.cmdline():
                forks.append(child)
        except psutil.NoSuchProcess:
            continue
    return forks


def make_gated_kernel(release_path, error=None):
    """Return a kernel that adds 1. Tile 0 first waits for release_path to exist, and then raises error."""

    def kernel(block, block_id=None):
        while block_id == (0,) and not release_path.exists():
            time.sleep(0.005)
        if block_id == (0,) and error is not None:
            raise error
        return block + 1

    return kernel


@contextmanager
def release_when(predicate, release_path, action=lambda: None):
    """On another thread: wait for predicate, call action, and create release_path."""
    is_satisfied = threading.Event()

    def release():
        try:
            wait_until(predicate)
            action()
            is_satisfied.set()
        finally:
            release_path.touch()

    thread = threading.Thread(target=release)
    thread.start()
    try:
        yield
    finally:
        thread.join()
        assert is_satisfied.is_set()
