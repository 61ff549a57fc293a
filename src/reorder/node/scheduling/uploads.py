"""Stores the blocks that the driver offers. An offer may arrive before or after its launch."""

from collections.abc import Callable
from functools import partial
from typing import cast

from reorder.node.scheduling.table import TaskTable
from reorder.node.scheduling.task import UploadTask
from reorder.protocol.bulk import MAX_READ_ATTEMPTS, BulkRead, LeasedRegion, Upload
from reorder.protocol.grid import is_empty_region
from reorder.protocol.identifiers import SequenceNumber
from reorder.protocol.messages import TaskSummary
from reorder.protocol.version import BlockKey
from reorder.storage.interface import Buffer, StorageFullError


class UploadReceiver:
    def __init__(self, table: TaskTable) -> None:
        self._table = table
        self._uploads: dict[BlockKey, Upload] = {}
        self._waiting_tasks: dict[BlockKey, UploadTask] = {}

    def handle_upload(self, upload: Upload) -> None:
        if not self._table.backlog.is_closed(upload.sequence):
            self._uploads[upload.key] = upload
            if task := self._waiting_tasks.pop(upload.key, None):
                self._table.resolved.append(task)

    def start_task(self, task: UploadTask) -> None:
        (key,) = task.get_output_keys()
        if is_empty_region(task.stage.outputs[0].version.get_block_region(task.block)):
            self._table.finish_task(task, TaskSummary(), [])
            return
        if (upload := self._uploads.pop(key, None)) is None:
            self._waiting_tasks[key] = task
            return
        try:
            task.allocate_outputs()
        except StorageFullError as error:
            self._table.fail_allocation(task, error)
            return
        buffer = task.output_buffers.pop()  # A read can outlive task.
        if isinstance(upload.source, LeasedRegion):
            self._start_read(task, upload, buffer, 1)
        else:
            task.launch.context.store.get_memory(buffer)[:] = upload.source
            self._finish_task(task, buffer)

    def discard_blocks(self, is_obsolete: Callable[[SequenceNumber], bool]) -> None:
        """Forget the offers whose sequence number is_obsolete, and the cancelled tasks."""
        self._uploads = {key: item for key, item in self._uploads.items() if not is_obsolete(item.sequence)}
        self._waiting_tasks = {
            key: task for key, task in self._waiting_tasks.items() if not task.is_cancelled
        }

    def _start_read(self, task: UploadTask, upload: Upload, buffer: Buffer, attempt_count: int) -> None:
        context = task.launch.context
        task.read = BulkRead(
            cast(str, context.view.driver),
            upload.access_key,
            cast(LeasedRegion, upload.source),
            buffer.location,
            partial(self._finish_read, task, upload, buffer, attempt_count),
        )
        context.bulk.start_read(task.read)

    def _finish_read(
        self, task: UploadTask, upload: Upload, buffer: Buffer, attempt_count: int, error: OSError | None
    ) -> None:
        context = task.launch.context
        task.read = None
        if task.is_cancelled:
            context.store.release(buffer)
        elif error is None:
            self._finish_task(task, buffer)
        elif attempt_count < MAX_READ_ATTEMPTS:
            context.tree.statistics["transfers_retried"] += 1
            self._start_read(task, upload, buffer, attempt_count + 1)
        else:
            # The task stays open, so that its launch cannot complete before the new epoch replays it.
            context.store.release(buffer)
            context.request_epoch(f"an upload failed {attempt_count} times: {error}")

    def _finish_task(self, task: UploadTask, buffer: Buffer) -> None:
        task.output_buffers.append(buffer)
        self._table.name_outputs(task)
        self._table.finish_task(task, TaskSummary(), [])
