"""Writes committed arrays from the client, while a launch of the program would delay a checkpoint's tasks."""

import threading
from concurrent.futures import CancelledError, ThreadPoolExecutor
from functools import partial
from typing import Any

from msgspec.structs import replace
from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.driver.channel import WAIT_SLICE_SECONDS, Channel
from reorder.files.captured_reader import Definitions
from reorder.files.checkpoints.arrays import ArrayEntry, BoxReport, CheckpointSink
from reorder.files.checkpoints.restoring import is_checkpoint_source
from reorder.files.checkpoints.source_process import ProcessPayload, SourceProcesses
from reorder.files.checkpoints.writing import CheckpointWrite
from reorder.primitives.block_store import BlockStore
from reorder.primitives.expressions import (
    Expression,
    Reads,
    Source,
    collect_reads,
    evaluate_region,
    is_derived,
)
from reorder.primitives.expressions.traversal import replace_sources
from reorder.protocol.grid import Region, get_cell_region, make_full_region

MAX_CONCURRENT_BOXES = 4


class FileReferenceError(Exception):
    """A read needs the user's code or setup functions, which only an executor provides."""


class ClientWrite(CheckpointWrite):
    """It needs neither the session's lock nor an executor."""

    def __init__(
        self, channel: Channel, store: BlockStore, is_cancelled: threading.Event, has_setups: bool
    ) -> None:
        super().__init__(store, is_incremental=True)
        self._channel, self._is_cancelled = channel, is_cancelled
        self._has_setups, self._processes = has_setups, SourceProcesses(is_cancelled)

    def close(self) -> None:
        self._processes.close()

    def _redirect_file_reads(self, array: Array) -> Expression:
        def redirect_source(source: Source) -> Source:
            if source.scratch_name or is_checkpoint_source(source):
                return source
            if self._has_setups or Definitions.__name__.encode() in source.source.data:
                raise FileReferenceError
            return replace(source, source=ProcessPayload(source.source.data, self._processes))

        if is_derived(expression := array.get_expression()):
            raise FileReferenceError
        return replace_sources(expression, redirect_source)

    def read_array(self, array: Array) -> NDArray[Any]:
        return self._read_region(self._redirect_file_reads(array), make_full_region(array.shape))

    def _read_region(self, expression: Expression, region: Region) -> NDArray[Any]:
        reads: Reads = []
        collect_reads(expression, region, reads)
        request = self._channel.start_committed_read(reads)
        while not request.has_finished.wait(WAIT_SLICE_SECONDS) and not self._is_cancelled.is_set():
            self._channel.check_running()
        if self._is_cancelled.is_set():
            self._channel.post(partial(request.finish, CancelledError()))
            raise CancelledError
        if request.error is not None:
            raise request.error
        return evaluate_region(expression, region, request.reader)

    def _write_distributed_arrays(
        self, items: list[tuple[CheckpointSink, Array]], shared_entries: dict[str, ArrayEntry]
    ) -> list[BoxReport]:
        def write_box(sink: CheckpointSink, expression: Expression, index: int) -> list[BoxReport]:
            box = get_cell_region(sink.layout.boxes, index)
            return sink.write_region(box, self._read_region(expression, box))

        expressions = [self._redirect_file_reads(array) for _, array in items]
        reports = []
        with ThreadPoolExecutor(MAX_CONCURRENT_BOXES, "reorder-checkpoint") as pool:
            for (sink, _), expression in zip(items, expressions, strict=True):
                indices = range(sink.layout.box_count)
                for box_reports in pool.map(partial(write_box, sink, expression), indices):
                    reports += box_reports
        return reports
