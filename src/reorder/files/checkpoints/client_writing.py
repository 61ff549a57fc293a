"""Writes committed arrays from the client, while a launch of the program would delay a checkpoint's tasks."""

import threading
from concurrent.futures import CancelledError, ThreadPoolExecutor
from functools import partial
from typing import Any

from numpy.typing import NDArray

from reorder.array.core.array import Array
from reorder.driver.channel import WAIT_SLICE_SECONDS, Channel
from reorder.files.checkpoints.arrays import ArrayEntry, BoxReport, CheckpointSink
from reorder.files.checkpoints.restoring import is_checkpoint_source
from reorder.files.checkpoints.writing import CheckpointWrite
from reorder.primitives.block_store import BlockStore
from reorder.primitives.expressions import (
    Expression,
    Reads,
    Source,
    collect_reads,
    evaluate_region,
    is_derived,
    iterate_leaves,
)
from reorder.protocol.grid import Region, get_cell_region, make_full_region

MAX_CONCURRENT_BOXES = 4


class FileReferenceError(Exception):
    """A function of the user, or the library of a file format, must not run beside the program's thread."""


def _check_readable(expression: Expression) -> None:
    if is_derived(expression) or any(
        type(leaf) is Source and not (leaf.scratch_name or is_checkpoint_source(leaf))
        for leaf in iterate_leaves(expression)
    ):
        raise FileReferenceError


class ClientWrite(CheckpointWrite):
    """It needs neither the session's lock nor an executor."""

    def __init__(self, channel: Channel, store: BlockStore, is_cancelled: threading.Event) -> None:
        super().__init__(store, is_incremental=True)
        self._channel, self._is_cancelled = channel, is_cancelled

    def read_array(self, array: Array) -> NDArray[Any]:
        _check_readable(expression := array.get_expression())
        return self._read_region(expression, make_full_region(array.shape))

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

        for _, array in items:
            _check_readable(array.get_expression())
        reports = []
        with ThreadPoolExecutor(MAX_CONCURRENT_BOXES, "reorder-checkpoint") as pool:
            for sink, array in items:
                indices = range(sink.layout.box_count)
                for box_reports in pool.map(partial(write_box, sink, array.get_expression()), indices):
                    reports += box_reports
        return reports
