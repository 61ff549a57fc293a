"""Has tasks send the many small requests of a publication, so that their rate is not that of one process.

This is optional: the caller sends each request that no task has confirmed. A task can run twice, or after the
publication has ended, so only a request that is harmless then may be passed here.
See journal/decisions/requests-in-tasks.md.
"""

import io
import pickle
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from functools import partial
from itertools import islice
from typing import Any

import numpy as np
from numpy.typing import NDArray

from reorder.driver.frontend.atomic import call_with_lock
from reorder.driver.frontend.faults import FaultHistory
from reorder.driver.frontend.result_collection import collect_results
from reorder.driver.frontend.session import Session
from reorder.driver.launch import Launch
from reorder.errors import ClusterError
from reorder.files.object_store.bulk_requests import BatchSender
from reorder.files.object_store.event_loop import run_all, wait_for
from reorder.primitives.execution import send_result
from reorder.primitives.payload import pack_object
from reorder.primitives.stage import AxisMap, Operand
from reorder.protocol.grid import encode_chunks

MIN_BATCH_LENGTH = 128
"""One process has so many requests in flight."""
MIN_KEY_COUNT = 4 * MIN_BATCH_LENGTH
"""For fewer keys, a launch takes about as long as it saves."""
MAX_LAUNCH_KEY_COUNT = 16_384
"""Bounds the requests that are repeated after a node's loss or a timeout."""
TASK_SECONDS = 10.0
"""Then a task begins no request, and reports its results. Cancelling it could destroy uploads."""
LAUNCH_TIMEOUT_SECONDS = 60.0

_MAX_BATCH_COUNT = 32
"""Bounds the requests in flight."""
_SESSION_LOCK_TIMEOUT_SECONDS = 1.0
_MAX_GROUP_LENGTH = 512
_MIN_GROUP_SECONDS, _MAX_GROUP_SECONDS = 1.0, 4.0
"""A task sends its requests in groups that take about this long, so that none times out in a slow store."""


def _send_batch(
    send_requests: BatchSender, group_length: int, task_seconds: float, data: NDArray[np.uint8]
) -> None:
    """data holds the pickle of each batch of the task."""
    arguments, results, stream = dict[str, Any](), dict[str, Any](), io.BytesIO(data.tobytes())
    while stream.tell() < data.size:
        arguments.update(pickle.load(stream))
    items, deadline = iter(arguments.items()), time.monotonic() + task_seconds
    with suppress(Exception):  # The error recurs in the client, unless it is transient.
        while group := dict(islice(items, group_length)):
            start_time = time.monotonic()
            wait_for(run_all(send_requests(group, results)))
            if (now := time.monotonic()) >= deadline:
                break
            if now - start_time < _MIN_GROUP_SECONDS:
                group_length = min(4 * group_length, _MAX_GROUP_LENGTH)
            elif now - start_time > _MAX_GROUP_SECONDS:
                group_length = max(1, group_length // 2)
    send_result(pickle.dumps(results))


class _LaunchTimeout:
    """A WaitObserver. The client needs no node to finish a publication, so it limits its wait."""

    def __init__(self, session: Session) -> None:
        self._channel = session.channel

    def update(self, waited_seconds: float) -> None:
        if waited_seconds > LAUNCH_TIMEOUT_SECONDS:
            self._channel.cancel_launches(ClusterError(reason := "the client sends the remaining requests"))
            self._channel.abandon_stalled_work(reason)  # The launch may have finished, and wait to commit.

    def finish(self) -> None:
        pass


def _launch_batches(
    session: Session,
    send_requests: BatchSender,
    keys: list[str],
    arguments: Mapping[str, Any],
    results: dict[str, Any],
) -> None:
    """Hold the lock of session. An error is hidden, so it must not roll back a launch of the program."""
    is_busy = session.inspect_core(lambda core: core.has_uncommitted_launches or core.failure is not None)
    if is_busy or session.queue.has_uncommitted_launches():
        return
    count = max(1, min(_MAX_BATCH_COUNT, session.cluster_shape.executor_count, len(keys) // MIN_BATCH_LENGTH))
    batches = [pickle.dumps({key: arguments[key] for key in keys[index::count]}) for index in range(count)]
    chunks = encode_chunks(map(len, batches))

    def run_launch(begin_launch: Callable[..., Launch]) -> None:
        with begin_launch() as launch:
            stored = launch.upload(np.frombuffer(b"".join(batches), np.uint8), (chunks,))
            operands = [Operand(stored, (AxisMap(0, chunks),))]
            loop = launch.plan_loop((((1, count),),), operands, per_tile=True)
            kernel = pack_object(
                partial(_send_batch, send_requests, max(1, MIN_BATCH_LENGTH // count), TASK_SECONDS)
            )
            launch.add_stage(loop, kernel, operands, ())

    with session.waiter.isolate_errors(FaultHistory(session)):
        session.waiter.observer = _LaunchTimeout(session)
        for data in collect_results(session, "to_zarr", run_launch, is_staging=True):
            results.update(pickle.loads(data))


def send_in_tasks(
    session: Session | None, send_requests: BatchSender, arguments: Mapping[str, Any]
) -> dict[str, Any]:
    """Return the results of the keys of arguments that tasks have finished. Call it in the user's thread."""
    results: dict[str, Any] = {}
    keys = list(arguments)
    with suppress(Exception):  # A lasting failure of the cluster is raised by the next call that needs it.
        while session is not None and len(keys) >= MIN_KEY_COUNT:
            launch_keys, result_count = keys[-MAX_LAUNCH_KEY_COUNT:], len(results)
            launch = partial(_launch_batches, session, send_requests, launch_keys, arguments, results)
            call_with_lock(session.lock, _SESSION_LOCK_TIMEOUT_SECONDS, launch)
            if len(results) == result_count:
                break
            keys[-len(launch_keys) :] = [key for key in launch_keys if key not in results]
    return results
