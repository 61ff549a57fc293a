"""Leases the large results of tasks to the driver, so that they do not travel up the retire tree."""

from contextlib import suppress
from functools import partial
from typing import Any

from reorder.node.scheduling.backlog import LaunchBacklog
from reorder.node.scheduling.task import Task
from reorder.node.transfer.serving import needs_lease
from reorder.node.transfer.unnamed_buffers import BufferExchange
from reorder.protocol.block_bytes import copy_bytes
from reorder.protocol.messages import RESULT_CHANNEL, ResultLease, TaskOutput
from reorder.storage.interface import Buffer, StorageFullError

MAX_LEASED_BYTES = 64 << 20


class OutputReporter:
    """For one epoch. A launch stays open until the driver has read its results, so a node loss replays it."""

    def __init__(self, exchange: BufferExchange, backlog: LaunchBacklog) -> None:
        self._exchange = exchange
        self._backlog = backlog
        self._leased_bytes = 0

    @property
    def is_full(self) -> bool:
        """Whether no task should start until the driver has read some results."""
        return self._leased_bytes > MAX_LEASED_BYTES

    def report_output(self, task: Task, channel: str, data: Any) -> None:
        context = task.launch.context
        if channel == RESULT_CHANNEL and not isinstance(data, str) and needs_lease(len(data), False):
            with suppress(StorageFullError):  # A full node can still report the result.
                buffer = context.store.allocate(len(data))
                self._backlog.open_task(task)
                self._leased_bytes += len(data)
                context.tree.record_late_result(task.key)
                on_end = partial(self._lease_result, task, buffer)
                context.store.start_job(lambda targets: copy_bytes(targets[0], data), [buffer], on_end)
                return
        context.tree.outputs.append(TaskOutput(task.key, channel, data))

    def _end_lease(self, task: Task, nbytes: int) -> None:
        self._leased_bytes -= nbytes
        self._backlog.close_task(task)

    def _lease_result(self, task: Task, buffer: Buffer, _: None) -> None:
        context = task.launch.context
        if not context.is_current:
            context.store.release(buffer)
            return
        request_id = self._exchange.hold_buffers([buffer], partial(self._end_lease, task, buffer.nbytes))
        context.tree.result_leases.append(
            ResultLease(
                context.epoch,
                task.key,
                context.member.address,
                request_id,
                buffer.location,
                context.bulk.access_key,
            )
        )
